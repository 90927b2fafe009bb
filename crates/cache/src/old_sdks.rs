//! Notices that an SDK of release 0.3 uses this server's region, and tells the nodes.
//!
//! Such an SDK lacks fixes to filters and held sessions, and says nothing to its agent. But it opens the
//! region by its first name, where later ones take a second name of the same file, and inotify says which
//! name was opened. That needs no right over the worker, and reaches into other containers. The kernel merges
//! events that repeat, so no count could say when the last such worker has gone: a sighting stands for as
//! long as this agent runs.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::future::join_all;
use inforce_link::{Dialer, LinkError, Purpose};
use inforce_protocol::{NodeAddress, RecordRequest, Version};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::Progress;
use crate::backoff::dial;
use crate::state::THIS_AGENT;

/// The kernel queues 16,384 events meanwhile.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A node keeps a sighting only in memory. Each telling costs it a handshake, and just after an upgrade
/// every server has an old SDK.
const TELL_EVERY: Duration = Duration::from_secs(120);
const RETRY_AFTER: Duration = Duration::from_secs(15);
const TELLING_TIMEOUT: Duration = Duration::from_secs(5);

/// Whether the agent of `region` has seen an SDK of release 0.3 open it.
pub fn has_seen_old_sdk(region: &Path) -> bool {
    note_beside(region).exists()
}

fn note_beside(region: &Path) -> PathBuf {
    let mut path = OsString::from(region);
    path.push(".old-sdk");
    path.into()
}

/// The watch on the directory of one region.
pub(crate) struct Lookout {
    region: PathBuf,
    events: OwnedFd,
}

impl Lookout {
    /// Forgets what an earlier agent has seen, since every worker will open this one's region.
    pub(crate) fn of(region: &Path) -> io::Result<Self> {
        fs::remove_file(note_beside(region)).ok();
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        Ok(Self { region: std::path::absolute(region)?, events })
    }

    /// Call it before each incarnation, since its directory may have been made anew.
    pub(crate) fn watch(&self) -> io::Result<()> {
        let flags = WatchFlags::OPEN | WatchFlags::MOVED_TO | WatchFlags::EXCL_UNLINK;
        Ok(inotify::add_watch(&self.events, self.region.with_file_name(""), flags).map(drop)?)
    }

    /// Reads the events so far. A predecessor's region may have had no second name, so nothing counts
    /// until one of this agent's `is_installed`.
    fn sees_old_sdk(&self, is_installed: &mut bool) -> bool {
        let name = self.region.file_name().map(OsStrExt::as_bytes);
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&self.events, &mut buffer);
        while let Ok(event) = events.next() {
            if event.file_name().map(|it| it.to_bytes()) == name {
                if *is_installed && event.events().contains(ReadFlags::OPEN) {
                    return true;
                }
                *is_installed |= event.events().contains(ReadFlags::MOVED_TO);
            }
        }
        false
    }

    pub(crate) async fn run(&self, dialer: &Dialer, progress: watch::Receiver<Progress>) {
        let mut is_installed = false;
        while !self.sees_old_sdk(&mut is_installed) {
            sleep(LOOK_EVERY).await;
        }
        tracing::warn!("an application uses an SDK of release 0.3, which lacks fixes: upgrade it");
        File::create_new(note_beside(&self.region)).ok();
        loop {
            let nodes = progress.borrow().nodes.clone();
            let tellings = nodes.iter().map(|node| timeout(TELLING_TIMEOUT, tell(dialer, node)));
            let told = join_all(tellings).await;
            let has_told_all = !told.is_empty() && told.iter().all(|it| matches!(it, Ok(Ok(()))));
            let pause = if has_told_all { TELL_EVERY } else { RETRY_AFTER };
            sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
        }
    }
}

async fn tell(dialer: &Dialer, node: &NodeAddress) -> Result<(), LinkError> {
    let mut link = dial(dialer, &node.clone().into(), Purpose::Records, 0).await?;
    if link.version() >= Version::FOURTH {
        link.send(&RecordRequest::OldSdk(*THIS_AGENT)).await?;
        link.receive::<bool>().await?;
    }
    Ok(())
}
