//! Takes an order to the leader, whoever that is by then.

use std::time::Duration;

use inforce_link::NodeAddress;
use tokio::time::{Instant, timeout, timeout_at};

use super::router::LEADER_PATIENCE;
use super::{Done, Order};
use crate::ProposeError::{NotApplied, Unknown};
use crate::life::Life;
use crate::net::{CallError, MAX_CALLS, Reply, Request};
use crate::{ChangeError, MAX_COMMAND_BYTES};

/// How long an order waits for room, and for the answer of a leader that is alive but busy.
const BUSY_PATIENCE: Duration = Duration::from_secs(60);

/// A refused order is tried again when the leader changes, or after a pause that doubles.
const RETRY_PAUSE: std::ops::Range<Duration> = Duration::from_millis(5)..Duration::from_millis(160);

/// An order takes one slot for itself and one for each of these, so at most 256 MiB are in flight.
const SLOT_BYTES: usize = 8 << 10;
const _: () = assert!(MAX_COMMAND_BYTES / SLOT_BYTES < MAX_CALLS);

impl Life {
    /// Has the leader carry out `order`. It is sent again only where it certainly had no effect.
    pub(crate) async fn route(&self, order: Order) -> Result<Done, ChangeError> {
        if order.weight() > MAX_COMMAND_BYTES {
            return Err(ChangeError::Refused("the command is too long".into()));
        }
        let slots = self.router.slots.acquire_many(1 + (order.weight() / SLOT_BYTES) as u32);
        let _slots = timeout(BUSY_PATIENCE, slots).await.map_err(|_| NotApplied)?;
        let deadline = Instant::now() + LEADER_PATIENCE;
        let mut pause = RETRY_PAUSE.start;
        while Instant::now() < deadline {
            let leader = timeout_at(deadline, self.router.find(|_| true));
            let leader = leader.await.map_err(|_| NotApplied)?;
            // The caller would wait for this node's disk to apply the entry. Another node is quicker.
            if leader.node.name != self.name && self.watchdog.stalled().is_some() {
                return Err(NotApplied.into());
            }
            let outcome = tokio::select! {
                biased;
                outcome = self.deliver(&leader.node, order.clone()) => outcome,
                _ = timeout(BUSY_PATIENCE, self.router.abandon(&leader)) => Err(Unknown.into()),
            };
            if !matches!(outcome, Err(ChangeError::Unanswered(NotApplied))) {
                return outcome;
            }
            _ = timeout(pause, self.router.find(|known| *known != leader)).await;
            pause = RETRY_PAUSE.end.min(pause * 2);
        }
        Err(NotApplied.into())
    }

    async fn deliver(&self, leader: &NodeAddress, order: Order) -> Result<Done, ChangeError> {
        if leader.name == self.name {
            return self.obey(order).await;
        }
        let reply = {
            let mut line = self.router.line.lock();
            line.take_if(|line| line.peer() != leader);
            line.get_or_insert_with(|| self.line(leader.clone())).call(Request::Order(order))
        };
        match reply.await {
            Ok(Reply::Obeyed(outcome)) => outcome,
            Err(CallError::NotSent(_) | CallError::Refused) => Err(NotApplied.into()),
            Ok(_) | Err(CallError::Lost) => Err(Unknown.into()),
        }
    }
}
