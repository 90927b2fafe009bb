//! A region's lifecycle: its deadline, its one writer, and its succession.

use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::time::Duration;

use inforce_index::{
    Id, OpenError, ReadError, Reader, Reason, Space, WriteError, Writer, boottime, close_abandoned,
};
use inforce_protocol::{Moment, Origin, Position};
use rustix::fs::{FlockOperation, fcntl_lock};

use crate::{
    ANA_READS_CHART, FOREVER, INCARNATION, ana_reads_chart, apply, check, open_writer, snapshot,
};

/// The writer for which a successor at `place` may leave.
fn take_over(place: &std::path::Path) -> Option<inforce_protocol::Incarnation> {
    close_abandoned(place).unwrap()?.incarnation()
}

#[test]
fn a_new_region_refuses_and_says_why() {
    let writer = Writer::create(None, Origin(1), INCARNATION).unwrap();
    assert_eq!(check(&writer.reader(), ANA_READS_CHART), Err(ReadError::Lapsed(Reason::Starting)));
    writer.gate().explain(Reason::CatchingUp);
    assert_eq!(
        check(&writer.reader(), ANA_READS_CHART),
        Err(ReadError::Lapsed(Reason::CatchingUp))
    );
}

/// K1: a cached or coarse clock would still answer.
#[test]
fn the_first_check_after_the_deadline_refuses() {
    let mut writer = open_writer(None);
    apply(&mut writer, &ana_reads_chart(true));
    let gate = writer.gate();
    let reader = writer.reader();
    for _ in 0..200 {
        gate.set_deadline(FOREVER);
        assert_eq!(check(&reader, ANA_READS_CHART), Ok(true));
        let deadline = boottime() + Duration::from_micros(20);
        gate.set_deadline(deadline);
        while boottime() < deadline {}
        assert!(matches!(check(&reader, ANA_READS_CHART), Err(ReadError::Lapsed(_))));
    }
}

#[test]
fn closing_is_final() {
    let writer = open_writer(None);
    writer.gate().close();
    writer.gate().set_deadline(FOREVER);
    writer.gate().explain(Reason::CatchingUp);
    assert_eq!(check(&writer.reader(), ANA_READS_CHART), Err(ReadError::Lapsed(Reason::Closed)));
}

#[test]
fn a_position_never_goes_back() {
    let mut writer = open_writer(None);
    apply(&mut writer, &ana_reads_chart(true));
    let older = snapshot(&writer.pin());
    apply(&mut writer, &ana_reads_chart(false));

    let regrant = ana_reads_chart(true).encode();
    assert!(matches!(writer.apply(&regrant, Position(1)), Err(WriteError::Backwards { .. })));
    assert!(matches!(writer.load(&older[..], Position(1)), Err(WriteError::NotNew)), "C6");
    writer.apply(&regrant, Position(2)).expect("a duplicate is ignored");
    assert_eq!(writer.position(), Position(2));
    assert_eq!(check(&writer.reader(), ANA_READS_CHART), Ok(false));
}

#[test]
fn a_failed_load_publishes_nothing_then_or_later() {
    let mut source = open_writer(None);
    apply(&mut source, &ana_reads_chart(true));
    let bytes = snapshot(&source.pin());

    let mut writer = open_writer(None);
    assert!(writer.load(&bytes[..bytes.len() - 1], Position(1)).is_err());
    assert!(matches!(writer.apply(&[], Position(2)), Err(WriteError::Poisoned)));
    assert_eq!(check(&writer.reader(), ANA_READS_CHART), Ok(false));
}

#[test]
fn a_region_appears_only_when_installed_and_only_to_its_group() {
    let folder = crate::region_dir();
    let place = folder.path().join("cache");
    let writer = Writer::create(Some(&place), Origin(1), INCARNATION).unwrap();
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    writer.install().unwrap();
    writer.install().unwrap();
    assert_eq!(folder.path().read_dir().unwrap().count(), 1);
    assert_eq!(place.metadata().unwrap().permissions().mode() & 0o777, 0o640);
    assert!(Reader::open(&place).unwrap().is_at(&place));
}

#[test]
fn a_region_is_abandoned_only_when_its_writer_and_gates_are_gone() {
    let folder = crate::region_dir();
    let place = folder.path().join("cache");
    assert_eq!(take_over(&place), None);
    let writer = open_writer(Some(&place));
    let gate = writer.gate();
    let reader = writer.reader();
    drop(writer);
    assert!(matches!(close_abandoned(&place), Err(WriteError::Busy)));
    assert_eq!(check(&reader, ANA_READS_CHART), Ok(false));
    drop(gate);
    assert_eq!(check(&reader, ANA_READS_CHART), Err(ReadError::Lapsed(Reason::Closed)));
    assert_eq!(take_over(&place), Some(INCARNATION));
}

#[test]
fn a_copy_of_a_region_neither_answers_nor_speaks_for_its_writer() {
    let folder = crate::region_dir();
    let [place, copy] = ["cache", "copy"].map(|name| folder.path().join(name));
    let writer = open_writer(Some(&place));
    std::fs::copy(&place, &copy).unwrap();
    writer.gate().set_deadline(Moment::ZERO);
    assert_eq!(Reader::open(&copy).err(), Some(OpenError::Copy));
    assert_eq!(take_over(&copy), None);
}

#[test]
fn a_reader_that_idles_keeps_no_memory_of_a_closed_region() {
    for closed_by_its_writer in [true, false] {
        let folder = crate::region_dir();
        let place = folder.path().join("cache");
        let mut writer = open_writer(Some(&place));
        let mut delta = ana_reads_chart(true);
        (1..50_000).for_each(|id| delta.set_name(Space::Subject, Id(id), Some(&id.to_string())));
        apply(&mut writer, &delta);
        let idler = Reader::open(&place).unwrap();
        let pinned = writer.pin();
        assert_eq!(check(&idler, ANA_READS_CHART), Ok(true));
        let blocks = || place.metadata().unwrap().blocks();
        let before = blocks();

        if closed_by_its_writer {
            writer.gate().close();
            drop(writer);
        } else {
            drop(writer);
            close_abandoned(&place).unwrap();
        }
        assert!(blocks() < before / 10, "{} of {before} blocks are kept", blocks());
        assert_eq!(check(&idler, ANA_READS_CHART), Err(ReadError::Lapsed(Reason::Closed)));
        assert!(matches!(pinned.write_snapshot(Vec::new()), Err(WriteError::Freed)));
    }
}

#[test]
fn no_lock_that_a_worker_can_take_keeps_the_next_writer_out() {
    let folder = crate::region_dir();
    let place = folder.path().join("cache");
    drop(open_writer(Some(&place)));
    let worker = std::fs::File::open(&place).unwrap();
    worker.lock().unwrap();
    fcntl_lock(&worker, FlockOperation::NonBlockingLockShared).unwrap();
    fcntl_lock(&worker, FlockOperation::NonBlockingLockExclusive).unwrap_err();
    assert_eq!(take_over(&place), Some(INCARNATION));
}
