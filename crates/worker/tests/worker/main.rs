//! The worker's handle against real regions, with the tests playing the agent.

mod freezes;
mod grace;
mod handle;
mod namespaces;
mod neighbours;
mod pauses;
mod stress;

use std::path::{Path, PathBuf};
use std::process::Command;

use inforce_index::{Delta, Edge, Id, Space, Writer};
use inforce_protocol::{Incarnation, Moment, Origin, Position};

const FOREVER: Moment = Moment(u64::MAX);

/// Says which part a copy of this test binary is to play.
const ROLE: &str = "INFORCE_TEST_ROLE";
/// Says where that copy finds the cache.
const CACHE_PATH: &str = "INFORCE_TEST_PLACE";

/// Installs a region at `position` in which Ana may, or may not, read the chart.
fn agent(path: &Path, origin: u64, position: u64, granted: bool) -> Writer {
    let mut writer = Writer::create(Some(path), Origin(origin), Incarnation([0; 16])).unwrap();
    set_grant(&mut writer, position, granted);
    writer.gate().set_deadline(FOREVER);
    writer.install().unwrap();
    writer
}

fn set_grant(writer: &mut Writer, position: u64, granted: bool) {
    let mut delta = Delta::default();
    for (space, name) in Space::ALL.into_iter().zip(["ana", "read", "chart"]) {
        delta.set_name(space, Id(0), Some(name));
    }
    delta.set_edge(Edge::grant(Id(0), Id(0), Id(0)), granted);
    writer.apply(&delta.encode(), Position(position)).unwrap();
}

/// A path for a cache, which is free until the directory is dropped.
fn temp_path() -> (PathBuf, tempfile::TempDir) {
    let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
    let directory = tempfile::Builder::new().permissions(private).tempdir().unwrap();
    (directory.path().join("cache"), directory)
}

/// Runs the calling test again in another process, under `wrapper`, where [`role`] tells it apart.
fn this_test(wrapper: &[&str], role: &str, path: &Path) -> Command {
    let mut command = Command::new("env");
    command.args(wrapper).arg(std::env::current_exe().unwrap());
    command.args(["--exact", std::thread::current().name().unwrap(), "--nocapture"]);
    command.env(ROLE, role).env(CACHE_PATH, path);
    command
}

fn role() -> Option<(String, PathBuf)> {
    Some((std::env::var(ROLE).ok()?, std::env::var_os(CACHE_PATH)?.into()))
}
