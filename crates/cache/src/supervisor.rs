//! A cache's supervisor: loads the state, runs an incarnation, and starts the next when one ends.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_index::machine::HostWatch;
use inforce_index::{Predecessor, RESTART_WAIT, Reader, WriteError, boottime, close_abandoned};
use inforce_protocol::Token;
use inforce_protocol::cache::Reload;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::checkpoint::Checkpoints;
use crate::driver::{Driver, Surroundings};
use crate::handover::Handover;
use crate::holds::{Clerk, Desk};
use crate::lapses::Lapses;
use crate::load::Download;
use crate::region_dir::RegionDir;
use crate::rounds::read_host;
use crate::state::State;
use crate::{Board, CacheError, Config, Layout, Progress, links};

/// A killed agent keeps its lock until the kernel has torn it down, which a restart can outrun.
const LOCK_ATTEMPTS: u32 = 100;
const LOCK_BACKOFF: Duration = Duration::from_millis(20);

/// How often the supervisor checks that the region's file is still at its path.
const PATH_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Each try to fit the state into shared memory is a download, and a whole fleet may be trying.
const FIRST_PAUSE_FOR_ROOM: Duration = Duration::from_secs(1);
const LONGEST_PAUSE_FOR_ROOM: Duration = Duration::from_secs(60);

/// How often a cache that has no room looks whether some has been made.
const ROOM_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// What all of a process's incarnations share.
pub(crate) struct Supervisor {
    pub(crate) config: Config,
    pub(crate) board: Option<Board>,
    pub(crate) stop: Arc<CancellationToken>,
    pub(crate) progress: watch::Sender<Progress>,
    pub(crate) holds: Desk,
}

impl Supervisor {
    /// Runs until told to stop. It blocks its thread while it serves, so it must have one to itself.
    pub(crate) async fn run(self) -> Result<(), CacheError> {
        let _tell_owner = self.stop.drop_guard_ref();
        let mut dir = self.config.layout.path().map(RegionDir::of).transpose()?;
        let mut handover = Handover::new(&self.config);
        if let Some(path) = self.config.layout.path() {
            handover.succeed(self.leave_for_predecessor(path).await?);
            self.holds.inherit(path).await;
        }
        let seeds = self.config.seeds().await;
        let mut checkpoints = Checkpoints::open(self.config.data.as_deref(), seeds.clone()).await?;
        if let Some(directory) = checkpoints.directory() {
            handover.recall_revocations(directory, &self.config).await;
            handover.records.keep_in(directory.to_owned(), seeds).await;
        }
        handover.records.post_on(self.board.clone());
        let _clerk = self.config.layout.path().map(|_| self.start_clerk(checkpoints.directory()));
        let mut lapses = Lapses::new(boottime());
        let mut pause = FIRST_PAUSE_FOR_ROOM;
        loop {
            lapses.loading(boottime());
            if let Some(dir) = &mut dir {
                self.stop.run_until_cancelled(dir.ensure()).await;
                handover.records.post();
            }
            let began = Instant::now();
            let ended = self.run_incarnation(&mut checkpoints, &mut handover, &mut lapses).await;
            if !matches!(ended, Ok(Some(Reload::Compacted | Reload::Rescoped))) {
                handover.downloaded = None;
            }
            if let Err(CacheError::Region(error @ WriteError::NoRoom { needed_mb })) = ended {
                if began.elapsed() > LONGEST_PAUSE_FOR_ROOM {
                    pause = FIRST_PAUSE_FOR_ROOM;
                }
                tracing::error!(%error, "refusing checks, and trying again in about {pause:?}");
                // The log since the checkpoint leads through the state that did not fit.
                checkpoints.discard();
                handover.predecessor = None;
                self.wait_for_room(pause, needed_mb * 1_000_000).await?;
                pause = (pause * 2).min(LONGEST_PAUSE_FOR_ROOM);
                continue;
            }
            if matches!(ended, Err(CacheError::Region(_)))
                && dir.as_ref().is_some_and(RegionDir::is_gone)
            {
                tracing::warn!("the region's directory was deleted: loading the state again");
                continue;
            }
            match (ended?, self.config.layout.path()) {
                (Some(reload), path) => {
                    handover.succeed(path.and_then(|path| close_abandoned(path).ok()?));
                    tracing::warn!("loading the state again: {reload}");
                    let is_foreign = u64::from(reload == Reload::Foreign);
                    self.progress.send_modify(|progress| progress.foreign_histories += is_foreign);
                    checkpoints.discard();
                }
                (None, Some(path)) if !self.stop.is_cancelled() => {
                    tracing::warn!(?path, "the region was deleted or replaced: making a new one");
                    // Fails if another agent owns the path, so the two never alternate.
                    handover.succeed(self.leave_for_predecessor(path).await?);
                }
                (None, _) => {
                    handover.records.close().await;
                    return Ok(());
                }
            }
        }
    }

    fn start_clerk(&self, directory: Option<&Path>) -> AbortOnDropHandle<()> {
        let clerk = Clerk {
            desk: self.holds.clone(),
            dialer: self.config.dialer.clone(),
            progress: self.progress.subscribe(),
            directory: directory.map(Path::to_owned),
        };
        AbortOnDropHandle::new(tokio::spawn(clerk.run()))
    }

    /// Loads the state and serves it, until told to stop or until it must be loaded again.
    async fn run_incarnation(
        &self,
        checkpoints: &mut Checkpoints,
        handover: &mut Handover,
        lapses: &mut Lapses,
    ) -> Result<Option<Reload>, CacheError> {
        // C11: from before the incarnation is named, since a snapshot may be taken while it loads.
        handover.host_watch = HostWatch::default();
        self.config.clock.host().and_then(|host| read_host(&*host, &mut handover.host_watch));
        let loading = self.stop.run_until_cancelled(self.load(checkpoints, handover));
        let Some(mut state) = loading.await.transpose()? else { return Ok(None) };
        state.writer.set_clock(&self.config.clock);
        let end = self.stop.child_token();
        if let Some(predecessor) = &handover.predecessor {
            state.writer.gate().succeed(predecessor.lapse());
            lapses.wait_until(predecessor.lapse() + RESTART_WAIT);
        }
        let _watch = self.publish(&state, &end)?;
        handover.predecessor = None;
        let Self { config, progress, holds, .. } = self;
        let around = Surroundings { config, progress, holds, checkpoints, handover, lapses };
        Driver::new(around, state)?.run(&end)
    }

    /// Frees the last region, and leaves time for somebody to remove data or to add memory.
    async fn wait_for_room(&self, pause: Duration, needed: u64) -> Result<(), CacheError> {
        let path = self.config.layout.path();
        if let Some(path) = path {
            self.leave_for_predecessor(path).await?;
        }
        let jittered = pause.mul_f64(rand::random_range(0.5..1.0));
        let waiting = await_room(jittered, needed, || path.and_then(free_bytes));
        self.stop.run_until_cancelled(waiting).await;
        Ok(())
    }

    /// Lets workers find the region, and cancels `end` once new ones no longer can. An unlinked
    /// file cannot be linked again, so only a new incarnation can restore the path.
    fn publish(
        &self,
        state: &State,
        end: &CancellationToken,
    ) -> Result<Option<AbortOnDropHandle<()>>, CacheError> {
        let region = state.writer.reader();
        match &self.config.layout {
            Layout::Shared(path) => {
                state.writer.install()?;
                let watch = watch_path(region, path.clone(), end.clone());
                Ok(Some(AbortOnDropHandle::new(tokio::spawn(watch))))
            }
            Layout::Private(attach) => {
                attach(region);
                Ok(None)
            }
        }
    }

    /// A dead agent's workers would go on answering, and writes waiting, until its leases ran out.
    /// The successor takes the region's lock, zeroes the deadline and leaves in its name (C5, C6).
    async fn leave_for_predecessor(&self, path: &Path) -> Result<Option<Predecessor>, CacheError> {
        let mut closed = close_abandoned(path);
        for _ in 1..LOCK_ATTEMPTS {
            if !matches!(closed, Err(WriteError::Busy)) {
                break;
            }
            sleep(LOCK_BACKOFF).await;
            closed = close_abandoned(path);
        }
        let closed = closed?;
        if let Some(predecessor) = closed.as_ref().and_then(Predecessor::incarnation) {
            let Config { dialer, nodes, .. } = &self.config;
            let has_relays = self.config.relays().next().is_some();
            let nodes = nodes.iter().filter(|_| !has_relays).cloned().map(Into::into);
            for relay in self.config.relays().chain(nodes) {
                tokio::spawn(links::tell_left(dialer.clone(), relay, predecessor));
            }
        }
        Ok(closed)
    }

    async fn load(
        &self,
        checkpoints: &mut Checkpoints,
        handover: &mut Handover,
    ) -> Result<State, CacheError> {
        let path = self.config.layout.path();
        let mut checkpoint = handover.while_checks_wait(checkpoints.load(path)).await;
        // A crash may have undone the removal of a checkpoint whose history the cache had left (H1).
        let is_barred = |state: &mut State| match state.is_doubtful {
            true => !handover.records.foundings().allows(state.head.history.origin()),
            false => !handover.records.admit(&state.head),
        };
        if checkpoint.take_if(is_barred).is_some() {
            checkpoints.discard();
        }
        if let Some(state) = checkpoint {
            tracing::info!(position = %state.head.history.position(), "loaded the checkpoint");
            if state.is_doubtful {
                tracing::info!(
                    "other nodes were given then: refusing until one of these confirms it"
                );
            } else {
                handover.suppliers.resume(&state.suppliers, &state.head.membership.revoked);
            }
            return Ok(state);
        }
        let from = Vec::from_iter(
            self.config.relays().chain(handover.nodes.iter().cloned().map(Into::into)),
        );
        let download = Download {
            dialer: &self.config.dialer,
            from: &from,
            path,
            share: self.config.share,
            outdated: handover.downloaded,
        };
        let state = download.run(&mut handover.records).await?;
        tracing::info!(position = %state.head.history.position(), "downloaded a snapshot");
        let history = &state.head.history;
        handover.downloaded =
            Some(Token { origin: history.origin(), position: history.position() });
        self.progress.send_modify(|progress| progress.snapshots += 1);
        Ok(state)
    }
}

async fn watch_path(region: Reader, path: PathBuf, end: CancellationToken) {
    while region.is_at(&path) {
        sleep(PATH_POLL_INTERVAL).await;
    }
    end.cancel();
}

/// Waits for `pause`, or until the bytes that are `free` have risen to those `needed`. If they were
/// enough all along, something else is short, such as a container's memory.
async fn await_room(pause: Duration, needed: u64, free: impl Fn() -> Option<u64>) {
    let rise = async {
        for is_enough in [false, true] {
            while free().map(|free| free >= needed) != Some(is_enough) {
                sleep(ROOM_POLL_INTERVAL).await;
            }
        }
    };
    timeout(pause, rise).await.ok();
}

fn free_bytes(region: &Path) -> Option<u64> {
    let system = rustix::fs::statvfs(std::path::absolute(region).ok()?.parent()?).ok()?;
    Some(system.f_bavail.saturating_mul(system.f_frsize))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use tokio::time::Instant;

    use super::*;
    use crate::test_authority::TestAuthority;

    /// How many seconds a cache that needs 10 bytes waits, if what is free changes after 7 s.
    async fn seconds_waited(before: u64, after: u64) -> u64 {
        let began = Instant::now();
        let free = || Some(if began.elapsed().as_secs() < 7 { before } else { after });
        await_room(LONGEST_PAUSE_FOR_ROOM, 10, free).await;
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn room_that_is_made_ends_the_pause_and_nothing_else_does() {
        assert_eq!(seconds_waited(0, 10).await, 7);
        assert_eq!(seconds_waited(0, 9).await, 60);
        assert_eq!(seconds_waited(10, 10).await, 60);
    }

    /// A link stands for the region's directory, and leads from a full file system to one with room.
    #[tokio::test(start_paused = true)]
    async fn the_supervisor_watches_the_file_system_of_its_region_while_it_waits() {
        let dir = tempfile::tempdir().unwrap();
        let link = dir.path().join("memory");
        symlink("/proc", &link).unwrap();
        let authority = TestAuthority::new();
        let config = authority.config(Layout::Shared(link.join("cache")));
        let supervisor = Supervisor {
            config,
            board: None,
            stop: Arc::default(),
            progress: Default::default(),
            holds: Desk::default(),
        };
        let began = Instant::now();
        let make_room = async {
            sleep(Duration::from_millis(6_900)).await;
            std::fs::remove_file(&link).and_then(|()| symlink(dir.path(), &link)).unwrap();
        };
        tokio::join!(supervisor.wait_for_room(LONGEST_PAUSE_FOR_ROOM, 1), make_room).0.unwrap();
        assert_eq!(began.elapsed().as_secs(), 7);
    }

    #[test]
    fn room_is_that_of_the_file_system_on_which_the_region_is_to_be() {
        let dir = tempfile::tempdir().unwrap();
        assert!(free_bytes(&dir.path().join("cache")).is_some_and(|it| it > 1 << 20));
        assert!(free_bytes(Path::new("cache")).is_some());
        assert_eq!(free_bytes(Path::new("/proc/cache")), Some(0));
    }
}
