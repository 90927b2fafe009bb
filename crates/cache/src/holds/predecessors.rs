//! The file in which an agent notes who may be on record, for the agent that follows a reboot (L9).
//!
//! A reboot ends every session, and takes the [register](super::register) with it. Within one boot the file
//! shows nothing, and neither does a copy of it, whose original may be in use.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use inforce_index::machine::boot_id;
use inforce_protocol::AgentId;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::checkpoint::PATIENCE;

/// In the agent's directory. Each line has an agent, its boot, and the directory's inode.
const FILE: &str = "on-record";

/// A hold waits no longer for a slow disk. Without the file, a power cut leaves the server missing.
const DISK_TIMEOUT: Duration = Duration::from_millis(500);

/// An agent that is struck off stays in the file until the next boot.
const MOST_AGENTS: usize = 1_000;

/// The boot in which an agent ran, and the directory in which it was noted.
#[derive(Clone, Copy)]
struct Place {
    boot: u64,
    directory: u64,
}

/// The agents that have run with one directory, and may be on record.
#[derive(Default)]
pub(super) struct Predecessors {
    file: Option<(PathBuf, Place)>,
    /// Each with its boot, oldest first.
    agents: Mutex<Vec<(AgentId, u64)>>,
}

impl Predecessors {
    pub(super) async fn in_directory(directory: Option<PathBuf>) -> Self {
        let Some(directory) = directory else { return Self::default() };
        let read = move || {
            let here = Place { boot: boot_id()?, directory: fs::metadata(&directory)?.ino() };
            let file = directory.join(FILE);
            let text = String::from_utf8_lossy(&unless_absent(fs::read(&file))?).into_owned();
            let agents = text.lines().filter_map(|line| parse(line, here)).collect();
            Ok(Self { file: Some((file, here)), agents: Mutex::new(agents) })
        };

        on_disk(PATIENCE, read).await.unwrap_or_default()
    }

    /// Those whose sessions have ended with their boot, unless this disk is a copy.
    pub(super) async fn of_earlier_boots(&self) -> Vec<AgentId> {
        let is_earlier = |boot| self.file.as_ref().is_some_and(|(_, here)| here.boot != boot);
        self.agents.lock().await.iter().filter(|it| is_earlier(it.1)).map(|it| it.0).collect()
    }

    /// Notes whether `agent`, of this boot if it is new, may be on record.
    pub(super) async fn note(&self, agent: AgentId, may_be_on_record: bool) {
        let Some((file, here)) = self.file.clone() else { return };
        let mut agents = self.agents.lock().await;
        if agents.iter().any(|it| it.0 == agent) == may_be_on_record {
            return;
        }
        agents.retain(|it| it.0 != agent);
        agents.extend(may_be_on_record.then_some((agent, here.boot)));
        let latest = &agents[agents.len().saturating_sub(MOST_AGENTS)..];
        let line = |(agent, boot): &_| format!("{agent} {boot:x} {:x}\n", here.directory);
        let text = String::from_iter(latest.iter().map(line));
        let write = move || match text.is_empty() {
            true => unless_absent(fs::remove_file(file)),
            false => inforce_files::write(&file, text),
        };
        on_disk(DISK_TIMEOUT, write).await;
    }
}

/// Release 0.4 wrote only the agent, which may have run in this boot.
fn parse(line: &str, here: Place) -> Option<(AgentId, u64)> {
    let numbers = line.split(' ').map(|it| u64::from_str_radix(it, 16).ok());
    match numbers.collect::<Option<Vec<u64>>>()?[..] {
        [agent] => Some((AgentId(agent), here.boot)),
        [agent, boot, directory] if directory == here.directory => Some((AgentId(agent), boot)),
        _ => None,
    }
}

fn unless_absent<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        other => other,
    }
}

/// A failure only leaves the server missing after a power cut, so it stops no hold.
async fn on_disk<T: Send + 'static>(
    patience: Duration,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Option<T> {
    let done = timeout(patience, spawn_blocking(work)).await.ok()?.ok()?;
    let warn =
        |error: &_| tracing::warn!(%error, "cannot use the file {FILE:?} in the agent's directory");
    done.inspect_err(warn).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_an_agent_of_another_boot_and_this_very_directory_has_gone_with_its_sessions() {
        let directory = tempfile::tempdir().unwrap();
        let inode = directory.path().metadata().unwrap().ino();
        let boot = boot_id().unwrap();
        let lines = format!("1\n2 {boot:x} {inode:x}\n3 0 {inode:x}\n4 0 {:x}\n", inode + 1);
        fs::write(directory.path().join(FILE), lines).unwrap();
        for _ in 0..2 {
            let found = Predecessors::in_directory(Some(directory.path().into())).await;
            assert_eq!(found.of_earlier_boots().await, [AgentId(3)]);
            found.note(AgentId(5), true).await;
        }
    }
}
