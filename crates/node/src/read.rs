//! Reads of the replicated state: local ones that may lag, and linearizable ones.
//!
//! A linearizable read adds nothing to the log. It asks the leader for a read index, waits until this
//! node has applied that, and takes what it needs from the state. Then it waits until the position
//! that it took that at is in force, or a list could show access as gone while a server allows it.
//! On a quiet log, only the first step takes any time.

use std::sync::{Arc, Weak};
use std::time::Duration;

use inforce_ledger::Pin;
use inforce_log::{Log, ProposeError};
use inforce_protocol::Position;
use inforce_rights::Administrators;
use inforce_state::{FoundingKind, State};
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::leases::Leases;
use crate::peers::Peers;
use crate::shared_state::{SharedRights, SharedState, with_state};
use crate::write::{WriteError, wait_until_in_force};

/// A node that takes longer to apply a committed entry had better send its client to another.
const APPLY_TIMEOUT: Duration = Duration::from_secs(8);

/// How long a request waits for its turn to ask for a read index.
const TURN_TIMEOUT: Duration = Duration::from_secs(5);

/// Reads this node's copy of the state. Clones are cheap.
#[derive(Clone)]
pub(crate) struct StateReader {
    pub(crate) log: Log,
    pub(crate) leases: Arc<Leases>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) state: SharedState,
    pub(crate) rights: SharedRights,
    pub(crate) turns: Arc<Turns>,
}

type ReadIndex = Result<Position, ProposeError>;

/// Readers take turns at each step, and one's result serves all those that it is recent enough for.
/// So the leader and the state's lock each have one of them to deal with, however many there are.
#[derive(Default)]
pub(crate) struct Turns {
    /// Held while the leader is asked for a read index.
    asking: Mutex<()>,
    /// Where the read index will come that is to be asked for next.
    next_read_index: parking_lot::Mutex<Option<watch::Receiver<Option<ReadIndex>>>>,
    /// The last pin, while it waits to be in force. A pin that was kept would hold memory.
    pinned: Mutex<Weak<Pinned>>,
}

/// The grants at one position.
#[derive(Clone)]
pub(crate) struct Pinned {
    pub(crate) pin: Pin,
    /// When the first of them expires, in Unix milliseconds.
    pub(crate) next_expiry: Option<u64>,
}

impl StateReader {
    /// H6.
    pub(crate) fn is_rehearsal(&self) -> bool {
        self.rights.get().founding_kind == FoundingKind::Rehearsal
    }

    /// The administrators as this node has applied them so far.
    pub(crate) fn administrators(&self) -> Arc<Administrators> {
        self.rights.get().administrators.clone()
    }

    /// The same, and the position that they are as of.
    pub(crate) fn administrators_as_of(&self) -> (Position, Arc<Administrators>) {
        let rights = self.rights.get();
        (rights.applied, rights.administrators.clone())
    }

    /// Returns once the rights include every change acknowledged before the call.
    /// Rights are judged by nodes alone, so unlike a [`read`](Self::read) it waits for no cache.
    pub(crate) async fn refresh_rights(&self) -> Result<(), WriteError> {
        self.apply_acknowledged().await.map(drop)
    }

    /// Waits until this node has applied all that had committed before the call, and says how far that is.
    async fn apply_acknowledged(&self) -> Result<Position, WriteError> {
        let position = self.read_index().await?;
        self.apply_through(position).await.map(|()| position)
    }

    /// A position no lower than any that had committed before the call. All who call while the leader
    /// is being asked share the next question.
    pub(crate) async fn read_index(&self) -> ReadIndex {
        let ask = || {
            let (answer, answered) = watch::channel(None);
            tokio::spawn(self.clone().ask_in_turn(answer));
            answered
        };
        let mut next = self.turns.next_read_index.lock().get_or_insert_with(ask).clone();
        let answer = next.wait_for(Option::is_some).await;
        answer.ok().and_then(|it| *it).unwrap_or(Err(ProposeError::NotApplied))
    }

    async fn ask_in_turn(self, answer: watch::Sender<Option<ReadIndex>>) {
        let turn = self.unless_cut_off(TURN_TIMEOUT, self.turns.asking.lock()).await;
        // Before the question, whose answer may be too old for anybody who calls after that.
        self.turns.next_read_index.lock().take();
        if turn.is_some() {
            answer.send_replace(Some(self.log.read_index().await));
        }
    }

    /// Waits until this node has applied `position`.
    pub(crate) async fn apply_through(&self, position: Position) -> Result<(), WriteError> {
        let caught_up = self.unless_cut_off(APPLY_TIMEOUT, self.rights.wait_for(position));
        caught_up.await.ok_or(WriteError::NotInForce(position))
    }

    /// Gives up a `wait` that needs the leader, at the `limit` or once this node is cut off.
    async fn unless_cut_off<T>(&self, limit: Duration, wait: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            outcome = timeout(limit, wait) => outcome.ok(),
            () = self.log.until_cut_off() => None,
        }
    }

    /// The grants at one position, which is in force and includes every write acknowledged before
    /// the call. Writes go on while it is read.
    pub(crate) async fn pin(&self) -> Result<Pin, WriteError> {
        self.pinned().await.map(|it| it.pin)
    }

    /// The same, with the next expiry.
    pub(crate) async fn pinned(&self) -> Result<Pinned, WriteError> {
        let wanted = self.apply_acknowledged().await?;
        let mut last = self.turns.pinned.lock().await;
        let pinned = match last.upgrade().filter(|it| it.pin.position() >= wanted) {
            Some(pinned) => pinned,
            None => Arc::new(self.pin_applied().await),
        };
        *last = Arc::downgrade(&pinned);
        drop(last);
        wait_until_in_force(&self.leases, pinned.pin.position()).await?;
        Ok(Arc::unwrap_or_clone(pinned))
    }

    /// Whatever the reverse index still has to do is waited for outside the state's lock.
    pub(crate) async fn pin_applied(&self) -> Pinned {
        let take = |state: &State| (state.ledger.pin_later(), state.ledger.next_expiry());
        let at_once = self.state.try_lock().map(|state| take(&state));
        let (pin, next_expiry) = match at_once {
            Some(taken) => taken,
            None => with_state(self.state.clone(), take).await,
        };
        let pin = if pin.is_ready() {
            pin.wait()
        } else {
            spawn_blocking(|| pin.wait()).await.expect("a panic stops the node")
        };
        Pinned { pin, next_expiry }
    }

    /// Takes something from the state, at such a position as [`pin`](Self::pin) describes.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        take: fn(&State) -> T,
    ) -> Result<T, WriteError> {
        self.apply_acknowledged().await?;
        let (position, taken) =
            with_state(self.state.clone(), move |state| (state.ledger.position(), take(state)))
                .await;
        wait_until_in_force(&self.leases, position).await?;
        Ok(taken)
    }

    /// Commits a barrier, and waits until this node has applied it. Unlike a read, this adds an entry.
    pub(crate) async fn lengthen_log(&self) -> Result<(), WriteError> {
        self.apply_through(self.log.barrier().await?).await
    }

    /// Commits a barrier, waits until that is in force, and returns its position.
    pub(crate) async fn catch_up(&self) -> Result<Position, WriteError> {
        let barrier = self.log.barrier().await?;
        wait_until_in_force(&self.leases, barrier).await.map(|_| barrier)
    }
}
