//! Notices a disk that hangs, and moves the leadership away from it.
//!
//! A hung disk returns no error, and its node goes on sending heartbeats. So a probe syncs one page
//! at a fixed interval. The real writes are timed too, for a hang that is confined to one file, but
//! with a longer timeout, since a large one is slow on any disk.

use std::convert::Infallible;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::engine::applier::Raft;
use crate::run::Run;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_BYTES: usize = 4096;

/// Several times the sync of a disk that is merely overloaded.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

/// The largest group of log writes, about 256 MB, takes this long at 25 MB a second.
const FILE_TIMEOUT: Duration = Duration::from_secs(10);

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The probes of one node's directories. Their threads end when this is dropped.
#[derive(Default)]
pub(crate) struct Watchdog(Mutex<Vec<(PathBuf, Arc<Mutex<Probe>>)>>);

#[derive(Default)]
struct Probe {
    syncing_since: Option<Instant>,
    /// A stall lasts until a sync is prompt again, so that it does not come and go with each sync.
    last_failed: bool,
}

impl Probe {
    fn is_overdue(&self) -> bool {
        self.syncing_since.is_some_and(|since| since.elapsed() > STALL_TIMEOUT)
    }
}

impl Watchdog {
    pub(crate) fn watch(&self, dir: PathBuf) -> io::Result<()> {
        let probe = Arc::default();
        let shared = Arc::downgrade(&probe);
        let path = dir.clone();
        let thread = std::thread::Builder::new().name("disk-probe".into());
        thread.spawn(move || keep_probing(&path, &shared))?;
        self.0.lock().push((dir, probe));
        Ok(())
    }

    /// A directory whose disk hangs or that has been deleted, or a file that hangs.
    pub(crate) fn stalled(&self) -> Option<PathBuf> {
        self.0.lock().iter().find_map(|(dir, probe)| {
            let probe = probe.lock();
            let whole = (probe.last_failed || probe.is_overdue()).then(|| dir.clone());
            whole.or_else(|| inforce_files::overdue(dir, FILE_TIMEOUT))
        })
    }
}

/// Errors are ignored: a disk that fails stops the node at its next real write.
fn keep_probing(dir: &Path, probe: &Weak<Mutex<Probe>>) {
    let mut file = None;
    loop {
        std::thread::sleep(PROBE_INTERVAL);
        let Some(probe) = probe.upgrade() else { return };
        probe.lock().syncing_since = Some(Instant::now());
        file = file.or_else(|| tempfile::tempfile_in(dir).ok());
        if let Some(file) = &file {
            _ = file.write_all_at(&[0; PROBE_BYTES], 0).and_then(|()| file.sync_data());
        }
        // Writes to the open files of a deleted directory succeed, and are lost at the next start.
        let is_gone = !dir.exists();
        let mut probe = probe.lock();
        *probe = Probe { syncing_since: None, last_failed: is_gone || probe.is_overdue() };
    }
}

/// Logs each stall, and hands the leadership over for as long as it lasts.
pub(crate) async fn respond_to_stalls(run: &Run) -> Infallible {
    let mut was_stalled = false;
    loop {
        sleep(CHECK_INTERVAL).await;
        let stalled = run.watchdog.stalled();
        match &stalled {
            Some(dir) if !was_stalled => tracing::error!(
                "the disk under {} has stalled: a write hangs, or the path was deleted. \
                 This node leaves writes to the others until the disk recovers",
                dir.display()
            ),
            None if was_stalled => tracing::info!("the disk has recovered"),
            _ => {}
        }
        was_stalled = stalled.is_some();
        let leading = run.raft.get().filter(|raft| Raft::is_leader(raft));
        if let Some(raft) = leading.filter(|_| was_stalled) {
            _ = timeout(STALL_TIMEOUT, run.hand_over(raft, run.name)).await;
        }
    }
}
