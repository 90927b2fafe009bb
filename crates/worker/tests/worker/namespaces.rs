//! What containers do to a cache: a shifted clock, and too little shared memory.
//!
//! These tests need `unshare`, and either root or unprivileged user namespaces.

use std::fs;
use std::io::{self, Write};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Command;

use inforce_index::{Delta, Edge, Id, Space, WriteError, Writer};
use inforce_protocol::{Incarnation, Origin, Position};
use inforce_worker::{Cache, Refusal};

use crate::{agent, role, temp_path, this_test};

/// Runs the calling test in new namespaces. Where the machine forbids that, the test prints a
/// notice past the harness's capture, or fails in CI.
fn run_in(namespaces: &[&str], path: &Path) {
    let wrapper = [&["unshare", "--map-root-user", "--fork"], namespaces].concat();
    let allowed = Command::new("env").args(&wrapper).arg("true").output().unwrap().status.success();
    if !allowed && std::env::var_os("CI").is_none() {
        writeln!(std::io::stderr(), "NOT TESTED: this machine refuses {wrapper:?}").ok();
        return;
    }
    let output = this_test(&wrapper, "inside", path).output().unwrap();
    let ran = String::from_utf8_lossy(&output.stdout).contains("1 passed");
    assert!(ran, "{}", String::from_utf8_lossy(&output.stderr));
}

fn mount_tmpfs(cache: &Path, options: &str) {
    let mut mount = Command::new("mount");
    mount.args(["-t", "tmpfs", "-o", options, "tmpfs"]).arg(cache.parent().unwrap());
    assert!(mount.status().unwrap().success());
}

/// A region in which one subject's grants fill many pages.
fn large_region(path: &Path) -> Writer {
    let mut writer = agent(path, 1, 5, true);
    let mut grants = Delta::default();
    (1..200_000).for_each(|id| grants.set_edge(Edge::grant(Id(0), Id(0), Id(id * 997)), true));
    writer.apply(&grants.encode(), Position(6)).unwrap();
    writer
}

/// Pauses whoever writes a snapshot to it, in the midst of a record, as a worker may be in a check.
struct PauseFor<F>(Option<F>);

impl<F: FnOnce()> Write for PauseFor<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.take_if(|_| bytes.len() > 1_000).into_iter().for_each(|meanwhile| meanwhile());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_deadline_from_another_time_namespace_is_not_trusted() {
    if let Some((_, path)) = role() {
        return assert_eq!(Cache::open(path).status(), Err(Refusal::ForeignClock), "K3");
    }
    let (path, _directory) = temp_path();
    let _writer = agent(&path, 1, 5, true);
    assert!(Cache::open(&path).status().is_ok());
    run_in(&["--time", "--boottime=-1"], &path);
}

#[test]
fn a_full_file_system_is_an_error_that_says_how_much_is_needed() {
    let Some((_, path)) = role() else {
        let (path, _directory) = temp_path();
        return run_in(&["--mount"], &path);
    };
    let mount = |options: &str| mount_tmpfs(&path, options);
    let create = |path| Writer::create(path, Origin(1), Incarnation([0; 16])).unwrap();
    let mut large = Delta::default();
    (1..200_000).for_each(|id| large.set_name(Space::Subject, Id(id), Some(&format!("{id:020}"))));
    let mut source = create(None);
    let mut snapshot = Vec::new();
    source.apply(&large.encode(), Position(1)).unwrap();
    source.pin().write_snapshot(&mut snapshot).unwrap();

    mount("size=3m");
    let mut writer = agent(&path, 1, 5, true);
    assert!(matches!(writer.apply(&large.encode(), Position(6)), Err(WriteError::NoRoom { .. })));
    let decision = Cache::open(&path).check("ana", "read", "chart").unwrap();
    assert_eq!((decision.allowed, decision.position), (true, Position(5)));

    mount("size=3m");
    let loaded = create(Some(&path)).load(&snapshot[..], Position(1));
    let Err(WriteError::NoRoom { needed_mb }) = loaded else { panic!("{loaded:?}") };
    assert!(needed_mb * 1_000_000 < 2 * source.bytes(), "{needed_mb} MB is far too much");
    mount(&format!("size={}", needed_mb * 1_000_000));
    create(Some(&path)).load(&snapshot[..], Position(1)).unwrap();
}

#[test]
fn a_reader_outlives_its_region_being_freed_on_a_full_file_system() {
    let Some((_, path)) = role() else {
        let (path, _directory) = temp_path();
        return run_in(&["--mount"], &path);
    };
    mount_tmpfs(&path, "size=16m");
    let writer = large_region(&path);
    let pinned = writer.pin();
    let cache = Cache::open(&path);
    assert!(cache.check("ana", "read", "chart").unwrap().allowed);
    let free_and_fill = || {
        writer.gate().close();
        drop(writer);
        fs::write(path.with_file_name("filler"), vec![1; 16 << 20]).unwrap_err();
    };
    let read = pinned.write_snapshot(PauseFor(Some(free_and_fill)));
    assert!(matches!(read, Err(WriteError::Freed)), "{read:?}");
    assert!(cache.check("ana", "read", "chart").is_err());
}

/// Zeroes in a region that still answers could hide a suspension.
#[test]
fn any_other_sigbus_is_left_to_the_host() {
    const SIGBUS: i32 = 7;
    let Some((_, path)) = role() else {
        let (path, _directory) = temp_path();
        let ended = this_test(&["prlimit", "--core=0"], "inside", &path).output().unwrap();
        return assert_eq!(ended.status.signal(), Some(SIGBUS), "{ended:?}");
    };
    let writer = large_region(&path);
    fs::File::options().write(true).open(&path).unwrap().set_len(4_096).unwrap();
    writer.pin().write_snapshot(Vec::new()).ok();
}
