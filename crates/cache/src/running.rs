//! Starts and stops a cache's threads, and reports the cache's progress.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use inforce_protocol::{ClockTrust, FoundingRecord, NodeAddress, Position, RelayId};
use tokio::runtime::Builder;
use tokio::sync::{oneshot, watch};
use tokio_util::sync::CancellationToken;

use crate::holds::Desk;
use crate::records::board::{self, Board};
use crate::supervisor::Supervisor;
use crate::{Config, Reach};

/// Idle threads for bursts, snapshots and checkpoints exit soon: a machine may run many caches.
const SPARE_THREAD_KEEP_ALIVE: Duration = Duration::from_millis(200);

/// Why a cache has stopped. Its workers refuse from then on.
#[derive(Debug, thiserror::Error)]
pub enum CacheError {
    /// The region could not be made or written. A mere lack of shared memory stops no cache.
    #[error(transparent)]
    Region(#[from] inforce_index::WriteError),
    /// The cache's threads could not be started, or another cache owns its directory.
    #[error("cannot start the cache: {0}")]
    Start(#[from] io::Error),
    /// A bug.
    #[error("the cache panicked")]
    Panicked,
}

/// A cache's progress, for metrics. Only a check can tell whether the cache answers.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    /// The founding record of the history that it has loaded last.
    pub record: Option<FoundingRecord>,
    /// The nodes that its log names, and its other seeds.
    pub nodes: Vec<NodeAddress>,
    /// The position that workers can see.
    pub position: Position,
    /// The relay that its leases and the log come from.
    pub relay: Option<RelayId>,
    /// The length of its last lease.
    pub lease: Duration,
    /// Snapshots downloaded since the start.
    pub snapshots: u64,
    /// How often the nodes have turned out to have another history (H1).
    pub foreign_histories: u64,
    /// Bytes of log received since the start.
    pub feed_bytes: u64,
    /// The clock that its checks go by.
    pub clock: ClockTrust,
    /// The round trips that checks have waited for (C10).
    pub round_trips: u64,
    /// How long the last of those took.
    pub last_round_trip: Duration,
    /// Which relays and nodes answer its workers' datagrams (Q6). With a steady clock, none is asked.
    pub reach: Vec<(RelayId, Reach)>,
    /// The size of the region.
    pub region_bytes: u64,
}

/// A running cache. Dropping the handle stops the cache as [`Self::leave`] does.
#[derive(Debug)]
pub struct RunningCache {
    thread: Option<JoinHandle<Result<(), CacheError>>>,
    stop: Arc<CancellationToken>,
    progress: watch::Receiver<Progress>,
    holds: Desk,
    process: u32,
}

impl RunningCache {
    /// Starts a cache, which refuses until it has loaded the state and been given leases.
    pub fn start(config: Config) -> Result<Self, CacheError> {
        let board = config.layout.path().map(board::beside);
        Self::start_with_board(config, board)
    }

    /// The same, for a private cache, which has no path beside which to post its notice (K2).
    pub fn start_with_board(config: Config, board: Option<Board>) -> Result<Self, CacheError> {
        // The addresses in a checkpoint are those of the old nodes, after a restore to new ones.
        let config = Config { dialer: config.dialer.with_fallbacks(&config.nodes), ..config };
        let is_agent = config.layout.path().is_some();
        let runtime = Builder::new_current_thread()
            .enable_all()
            .thread_name("inforce-spare")
            .thread_keep_alive(SPARE_THREAD_KEEP_ALIVE)
            .on_thread_start(move || prepare_spare_thread(is_agent))
            .build()?;
        let stop = Arc::new(CancellationToken::new());
        let (publish, progress) =
            watch::channel(Progress { clock: config.clock.trust(), ..Progress::default() });
        let holds = Desk::default();
        let supervisor = Supervisor {
            config,
            board,
            stop: Arc::clone(&stop),
            progress: publish,
            holds: holds.clone(),
        };
        let tasks = runtime.handle().clone();
        let (finish, finished) = oneshot::channel::<()>();
        let errands = thread::Builder::new().name("inforce-errands".into()).spawn(move || {
            runtime.block_on(finished).ok();
            // A checkpoint or a load that is still under way is of no more use.
            runtime.shutdown_background();
        })?;
        let thread = thread::Builder::new().name("inforce-cache".into()).spawn(move || {
            if let Err(error) = inforce_index::prefer_short_slices() {
                tracing::debug!(%error, "the cache runs with the usual time slices");
            }
            let ended = tasks.block_on(supervisor.run());
            drop(finish);
            errands.join().map_err(|_| CacheError::Panicked).and(ended)
        })?;
        Ok(Self { thread: Some(thread), stop, progress, holds, process: std::process::id() })
    }

    /// Watches the cache's progress. The channel also wakes its receivers whenever a round is
    /// confirmed, and closes when the cache has stopped.
    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.progress.clone()
    }

    /// Where to take and end holds.
    pub fn holds(&self) -> Desk {
        self.holds.clone()
    }

    /// Returns once the cache has stopped by itself. [`Self::leave`] then says why.
    pub async fn stopped(&self) {
        self.stop.cancelled().await;
    }

    /// Gives up the leases, so that no write waits for this cache (C5), and ends the thread.
    pub fn leave(mut self) -> Result<(), CacheError> {
        self.stop_thread()
    }

    fn stop_thread(&mut self) -> Result<(), CacheError> {
        let Some(thread) = self.thread.take() else { return Ok(()) };
        if std::process::id() != self.process {
            // C7: a forked child has no such thread, and never leaves for its parent. Any lock
            // that the thread held at the fork is held for ever, so nothing shared is touched.
            std::mem::forget((
                thread,
                self.stop.clone(),
                self.progress.clone(),
                self.holds.clone(),
            ));
            return Ok(());
        }
        self.stop.cancel();
        thread.join().unwrap_or(Err(CacheError::Panicked))
    }
}

/// An agent's spare threads let checks and renewals go first. A private cache's do not, since one
/// that waited while it held the host's allocator lock would stall the host.
fn prepare_spare_thread(is_agent: bool) {
    if is_agent && let Err(error) = inforce_index::prefer_long_slices() {
        tracing::debug!(%error, "a spare thread runs with the usual time slices");
    }
}

impl Drop for RunningCache {
    fn drop(&mut self) {
        if let Err(error) = self.stop_thread() {
            tracing::error!(%error, "the cache had stopped");
        }
    }
}
