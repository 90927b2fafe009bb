//! Reading the state: as this node has it, or with every write that has been acknowledged.

use std::sync::Arc;
use std::time::Duration;

use inforce_ledger::Pin;
use inforce_log::ProposeError;
use inforce_protocol::Position;
use inforce_rights::Register;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::machine::State;
use crate::{Node, WriteError};

/// A node that takes longer to apply a committed entry had better send its client to another.
const APPLY_WAIT: Duration = Duration::from_secs(8);

/// A vouch that another node had heard before a request was sent has come here after this long.
const VOUCH_WAIT: Duration = Duration::from_millis(200);

impl Node {
    /// The administrators as this node has applied them so far, and the position that is.
    pub(crate) fn register(&self) -> (Position, Arc<Register>) {
        let standing = self.register.borrow();
        (standing.applied, standing.register.clone())
    }

    /// Returns once [`register`](Self::register) holds every change acknowledged before the call.
    /// Rights are judged by nodes alone, so unlike a [`read`](Self::read) it waits for no cache.
    pub(crate) async fn refresh_register(&self) -> Result<(), WriteError> {
        self.apply_through(self.log.barrier().await?).await
    }

    /// The same as far as the other nodes' vouches can tell, which adds no entry to the log.
    pub(crate) async fn catch_up_with_vouches(&self) -> Result<(), WriteError> {
        sleep(VOUCH_WAIT).await;
        let vouched = self.leases.highest_vouch_of_majority().ok_or(ProposeError::NotApplied)?;
        self.apply_through(vouched).await
    }

    async fn apply_through(&self, position: Position) -> Result<(), WriteError> {
        let mut register = self.register.subscribe();
        let caught_up = timeout(APPLY_WAIT, register.wait_for(|it| it.applied >= position));
        caught_up.await.map(drop).map_err(|_| WriteError::NotInForce(position))
    }

    /// The grants at one position, which is in force and includes every write acknowledged before
    /// the call. Writes go on while it is read.
    pub async fn pin(&self) -> Result<Pin, WriteError> {
        self.read(|state| state.ledger.pin()).await
    }

    /// Takes something from the state, at such a position as [`pin`](Self::pin) describes.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        take: fn(&State) -> T,
    ) -> Result<T, WriteError> {
        let barrier = self.log.barrier().await?;
        self.wait_until_in_force(barrier).await?;
        let (position, taken) =
            self.with_state(move |state| (state.ledger.position(), take(state))).await;
        self.wait_until_in_force(position).await?;
        Ok(taken)
    }

    /// Looks at the state as this node has applied it so far. The log waits meanwhile.
    pub(crate) async fn with_state<T: Send + 'static>(
        &self,
        look: impl FnOnce(&State) -> T + Send + 'static,
    ) -> T {
        let state = self.state.clone();
        spawn_blocking(move || look(&state.lock())).await.expect("a panic stops the node")
    }
}
