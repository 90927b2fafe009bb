//! A cache's supervisor: loads the state, runs an incarnation, and starts the next when one ends.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use inforce_index::{Reader, WriteError, boottime};
use inforce_protocol::NodeAddress;
use inforce_protocol::cache::Reload;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::checkpoint::Checkpoints;
use crate::driver::Driver;
use crate::lapses::Lapses;
use crate::region_dir::RegionDir;
use crate::state::State;
use crate::{CacheError, Config, Layout, Progress, lease_links, load};

/// A killed agent keeps its lock until the kernel has torn it down, which a restart can outrun.
const LOCK_ATTEMPTS: u32 = 100;
const LOCK_BACKOFF: Duration = Duration::from_millis(20);

/// How often the supervisor checks that the region's file is still at its path.
const PATH_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What all of a process's incarnations share.
pub(crate) struct Supervisor {
    pub(crate) config: Config,
    pub(crate) stop: Arc<CancellationToken>,
    pub(crate) progress: watch::Sender<Progress>,
}

impl Supervisor {
    /// Runs until told to stop.
    pub(crate) async fn run(self) -> Result<(), CacheError> {
        let _tell_owner = self.stop.drop_guard_ref();
        let started = boottime();
        if let Some(path) = self.config.layout.path() {
            self.leave_for_predecessor(path).await?;
        }
        let mut checkpoints = Checkpoints::open(self.config.data.as_deref())?;
        let mut known = self.config.nodes.clone();
        let mut dir = self.config.layout.path().map(RegionDir::of).transpose()?;
        let mut lapses = Lapses::new(started);
        loop {
            lapses.loading(boottime());
            let loading = self.stop.run_until_cancelled(async {
                if let Some(dir) = &mut dir {
                    dir.ensure().await;
                }
                self.load(&mut checkpoints, &known).await
            });
            let Some(state) = loading.await.transpose()? else { return Ok(()) };
            let end = self.stop.child_token();
            let _watch = self.publish(&state, &end)?;
            let driver = Driver::new(
                &self.config,
                &end,
                &self.progress,
                started,
                state,
                &mut checkpoints,
                &mut lapses,
            );
            match (driver.run(&mut known).await?, self.config.layout.path()) {
                (Some(reload), _) => {
                    tracing::warn!("loading the state again: {reload}");
                    let is_foreign = u64::from(reload == Reload::Foreign);
                    self.progress.send_modify(|progress| progress.foreign_histories += is_foreign);
                    checkpoints.discard();
                }
                (None, Some(path)) if !self.stop.is_cancelled() => {
                    tracing::warn!(?path, "the region was deleted or replaced: making a new one");
                    // Fails if another agent owns the path, so the two never alternate.
                    self.leave_for_predecessor(path).await?;
                }
                (None, _) => return Ok(()),
            }
        }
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
    async fn leave_for_predecessor(&self, path: &Path) -> Result<(), CacheError> {
        let mut closed = inforce_index::close_abandoned(path);
        for _ in 1..LOCK_ATTEMPTS {
            if !matches!(closed, Err(WriteError::Busy)) {
                break;
            }
            sleep(LOCK_BACKOFF).await;
            closed = inforce_index::close_abandoned(path);
        }
        if let Some(predecessor) = closed? {
            for node in &self.config.nodes {
                tokio::spawn(lease_links::tell_left(
                    self.config.dialer.clone(),
                    node.clone(),
                    predecessor,
                ));
            }
        }
        Ok(())
    }

    async fn load(
        &self,
        checkpoints: &mut Checkpoints,
        nodes: &[NodeAddress],
    ) -> Result<State, CacheError> {
        let path = self.config.layout.path();
        if let Some(state) = checkpoints.load(path).await {
            tracing::info!(position = %state.head.history.position(), "loaded the checkpoint");
            return Ok(state);
        }
        let state = load::download(&self.config, nodes).await?;
        tracing::info!(position = %state.head.history.position(), "downloaded a snapshot");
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
