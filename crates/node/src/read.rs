//! Reads of the replicated state: local ones that may lag, and linearizable ones behind a barrier.

use std::sync::Arc;
use std::time::Duration;

use inforce_ledger::Pin;
use inforce_log::{Log, ProposeError};
use inforce_protocol::Position;
use inforce_rights::Administrators;
use inforce_state::{FoundingKind, State};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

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
    /// The last read index, and when it was asked for.
    pub(crate) read_index: Arc<Mutex<Option<(Instant, Position)>>>,
}

impl StateReader {
    /// H6.
    pub(crate) fn is_rehearsal(&self) -> bool {
        self.rights.get().founding_kind == FoundingKind::Rehearsal
    }

    /// The administrators as this node has applied them so far.
    pub(crate) fn administrators(&self) -> Arc<Administrators> {
        self.rights.get().administrators
    }

    /// The same, and the position that they are as of.
    pub(crate) fn administrators_as_of(&self) -> (Position, Arc<Administrators>) {
        let rights = self.rights.get();
        (rights.applied, rights.administrators)
    }

    /// Returns once the rights include every change acknowledged before the call.
    /// Rights are judged by nodes alone, so unlike a [`read`](Self::read) it waits for no cache.
    pub(crate) async fn refresh_rights(&self) -> Result<(), WriteError> {
        self.apply_through(self.log.barrier().await?).await
    }

    /// The same with no entry in the log, for requests that anybody can cause. One read index is on
    /// its way at a time, and serves all the calls that came before it was asked for.
    pub(crate) async fn refresh_rights_unlogged(&self) -> Result<(), WriteError> {
        let called = Instant::now();
        let turn = timeout(TURN_TIMEOUT, self.read_index.lock()).await;
        let mut last = turn.map_err(|_| ProposeError::NotApplied)?;
        let position = match *last {
            Some((asked, position)) if asked > called => position,
            _ => last.insert((Instant::now(), self.log.read_index().await?)).1,
        };
        drop(last);
        self.apply_through(position).await
    }

    /// Waits until this node has applied `position`.
    pub(crate) async fn apply_through(&self, position: Position) -> Result<(), WriteError> {
        let caught_up = timeout(APPLY_TIMEOUT, self.rights.wait_for(position));
        caught_up.await.map_err(|_| WriteError::NotInForce(position))
    }

    /// The grants at one position, which is in force and includes every write acknowledged before
    /// the call. Writes go on while it is read.
    pub(crate) async fn pin(&self) -> Result<Pin, WriteError> {
        self.read(|state| state.ledger.pin()).await
    }

    /// Takes something from the state, at such a position as [`pin`](Self::pin) describes.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        take: fn(&State) -> T,
    ) -> Result<T, WriteError> {
        self.catch_up().await?;
        let (position, taken) =
            with_state(self.state.clone(), move |state| (state.ledger.position(), take(state)))
                .await;
        wait_until_in_force(&self.leases, position).await?;
        Ok(taken)
    }

    /// Waits until all that has committed so far is in force, and returns its position.
    pub(crate) async fn catch_up(&self) -> Result<Position, WriteError> {
        let barrier = self.log.barrier().await?;
        wait_until_in_force(&self.leases, barrier).await.map(|_| barrier)
    }
}
