//! A separate relay's copy of the state, from which it cuts snapshots for its site.
//!
//! No grant waits for it. It is downloaded once the relay knows its history, and then follows the
//! window at leisure, many ranges at a time.

use std::convert::Infallible;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use inforce_cache::parts::{Download, Records, State};
use inforce_feed::{PART_BYTES, PinnedState};
use inforce_index::{Pinned, UsualPriority};
use inforce_protocol::{Head, Position, Scopes, ServerScope};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::Relay;
use crate::past::Next;

const APPLY_EVERY: Duration = Duration::from_millis(100);

/// Each try is a download over the site's line.
const LOAD_AGAIN_AFTER: Duration = Duration::from_secs(1);
const LOAD_AGAIN_AFTER_FAILURE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Region {
    /// Locked while a range is applied, so never lock it on an async thread.
    state: Mutex<Option<State>>,
    /// The head of that state.
    head: Mutex<Option<Head>>,
    pub(super) bytes: AtomicU64,
    pub(super) downloads: AtomicU64,
}

/// Why a copy is of no more use.
#[derive(Debug, thiserror::Error)]
enum Loss {
    #[error("the relay follows another history now, or has another scope")]
    Foreign,
    #[error("the log no longer reaches back to it")]
    Compacted,
    #[error(transparent)]
    Write(#[from] inforce_index::WriteError),
}

pub(super) struct PinnedRegion(Head, Pinned);

impl PinnedState for PinnedRegion {
    fn head(&self) -> Head {
        self.0.clone()
    }

    fn write(self: Box<Self>, scope: Option<&ServerScope>, out: &mut dyn Write) -> io::Result<()> {
        let _priority = UsualPriority::take();
        self.1.write_snapshot_for(scope, out).map_err(io::Error::other)
    }
}

impl Region {
    /// The state as it is now. Blocks.
    pub(super) fn pin(&self) -> Option<PinnedRegion> {
        self.state.lock().as_ref().map(|it| PinnedRegion(it.head.clone(), it.writer.pin()))
    }

    pub(super) fn position(&self) -> Option<Position> {
        self.head.lock().as_ref().map(|head| head.history.position())
    }

    /// The relay's newest scopes, if this is a copy of the history that it follows, and that is not
    /// held (H2).
    pub(super) fn scopes_to_lend_by(&self, relay: &Relay) -> Option<Arc<Scopes>> {
        let origin = self.head.lock().as_ref()?.history.origin();
        let hub = relay.hub.lock();
        let Head { history, membership } = hub.upstream.head()?;
        (history.origin() == origin && !membership.held).then(|| membership.scopes.clone())
    }

    /// Downloads the state, keeps it up with the window, and starts again whenever that fails.
    pub(super) async fn keep_up(self: Arc<Self>, relay: Arc<Relay>) -> Infallible {
        loop {
            while relay.past.extent().is_none() {
                sleep(APPLY_EVERY).await;
            }
            let from = Vec::from_iter(relay.nodes().into_iter().map(Into::into));
            let download = Download {
                dialer: &relay.dialer,
                from: &from,
                path: None,
                share: None,
                outdated: None,
            };
            // The upper half judges the histories, so these records start empty each time.
            let state = match download.run(&mut Records::new(relay.dialer.clone())).await {
                Ok(state) => state,
                Err(error) => {
                    tracing::error!(%error, "this relay can give no snapshots for now");
                    sleep(LOAD_AGAIN_AFTER_FAILURE).await;
                    continue;
                }
            };
            tracing::info!(position = %state.head.history.position(), "downloaded a snapshot");
            self.downloads.fetch_add(1, Relaxed);
            let region = self.clone();
            let relay = relay.clone();
            let following = spawn_blocking(move || region.follow(&relay, state));
            let error = following.await.expect("a panic stops the relay");
            tracing::warn!("loading the state again: {error}");
            let is_failure = matches!(error, Loss::Write(_));
            sleep(if is_failure { LOAD_AGAIN_AFTER_FAILURE } else { LOAD_AGAIN_AFTER }).await;
        }
    }

    fn follow(&self, relay: &Relay, state: State) -> Loss {
        let _priority = UsualPriority::take();
        *self.state.lock() = Some(state);
        loop {
            let mut state = self.state.lock();
            match self.advance(relay, state.as_mut().expect("only this thread takes it")) {
                Ok(has_more) => {
                    parking_lot::MutexGuard::unlock_fair(state);
                    if !has_more {
                        std::thread::sleep(APPLY_EVERY);
                    }
                }
                Err(loss) => {
                    *self.head.lock() = None;
                    self.bytes.store(0, Relaxed);
                    *state = None;
                    return loss;
                }
            }
        }
    }

    /// Applies the next stretch of the window, and says whether there may be more.
    fn advance(&self, relay: &Relay, state: &mut State) -> Result<bool, Loss> {
        *self.head.lock() = Some(state.head.clone());
        self.bytes.store(state.writer.bytes(), Relaxed);
        if relay.past.extent().is_some_and(|(origin, _)| origin != state.head.history.origin()) {
            return Err(Loss::Foreign);
        }
        let position = state.head.history.position();
        let next = match relay.past.next_after(position, Position(u64::MAX), PART_BYTES) {
            Next::Stretch(next) => next,
            Next::Later => return Ok(false),
            Next::Compacted => return Err(Loss::Compacted),
        };
        state.head = state.head.after(&next.range).map_err(|_| Loss::Foreign)?;
        state.writer.apply(&next.range.into_own_delta(), state.head.history.position())?;
        Ok(true)
    }
}
