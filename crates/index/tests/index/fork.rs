//! What a forked child may and may not do with a region that it inherited (C7).

#![expect(unsafe_code, reason = "there is no safe way to fork")]

use std::io::{Read, Write, pipe};
use std::panic::{AssertUnwindSafe, catch_unwind};

use inforce_index::{ReadError, Reason, WriteError};
use inforce_protocol::{Moment, Position};

use crate::{ANA_READS_CHART, FOREVER, ana_reads_chart, apply, check, open_writer};

/// A child that was forked at once, and runs its test only when it is told to.
pub(crate) struct Child {
    pid: libc::pid_t,
    go: std::io::PipeWriter,
}

impl Child {
    pub(crate) fn fork(test: impl FnOnce()) -> Self {
        let (mut wait, go) = pipe().unwrap();
        // SAFETY: the child takes no lock but the allocator's, which the C library resets.
        let pid = unsafe { libc::fork() };
        assert!(pid >= 0);
        if pid == 0 {
            drop(go);
            let passed =
                wait.read_exact(&mut [0]).is_ok() && catch_unwind(AssertUnwindSafe(test)).is_ok();
            // SAFETY: ends the child without running the harness's destructors.
            unsafe { libc::_exit(i32::from(!passed)) }
        }
        Self { pid, go }
    }

    pub(crate) fn run(mut self) {
        self.go.write_all(&[0]).unwrap();
        let mut status = -1;
        // SAFETY: `status` is a valid place for the result.
        unsafe { libc::waitpid(self.pid, &raw mut status, 0) };
        assert_eq!(status, 0, "the child's test failed");
    }
}

#[test]
fn a_child_sees_its_parents_later_changes_and_deadlines() {
    let mut writer = open_writer(None);
    apply(&mut writer, &ana_reads_chart(true));
    let reader = writer.reader();
    assert_eq!(check(&reader, ANA_READS_CHART), Ok(true));
    let denied = Child::fork(|| assert_eq!(check(&reader, ANA_READS_CHART), Ok(false)));
    let closed = Err(ReadError::Lapsed(Reason::Closed));
    let refused = Child::fork(|| assert_eq!(check(&reader, ANA_READS_CHART), closed));

    apply(&mut writer, &ana_reads_chart(false));
    denied.run();
    writer.gate().close();
    refused.run();
}

#[test]
fn a_child_never_renews() {
    let writer = open_writer(None);
    writer.gate().set_deadline(Moment::ZERO);
    Child::fork(|| writer.gate().set_deadline(FOREVER)).run();
    assert!(matches!(check(&writer.reader(), ANA_READS_CHART), Err(ReadError::Lapsed(_))));
}

#[test]
fn a_child_neither_writes_nor_closes() {
    let mut writer = Some(open_writer(None));
    let child = Child::fork(|| {
        let mut writer = writer.take().unwrap();
        let applied = writer.apply(&ana_reads_chart(true).encode(), Position(1));
        assert!(matches!(applied, Err(WriteError::Forked)));
        writer.gate().close();
    });
    child.run();
    assert_eq!(check(&writer.as_ref().unwrap().reader(), ANA_READS_CHART), Ok(false));
}
