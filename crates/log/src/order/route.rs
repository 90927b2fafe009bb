//! Takes an order to the leader, whoever that is by then.

use std::time::Duration;

use inforce_link::NodeAddress;
use inforce_protocol::NodeName;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Done, Order};
use crate::ProposeError::{NotApplied, Unknown};
use crate::life::Life;
use crate::net::{CallError, Line, MAX_CALLS, Reply, Request};
use crate::{ChangeError, MAX_COMMAND_BYTES};

/// How long an order waits for a leader: several elections.
const LEADER_PATIENCE: Duration = Duration::from_secs(5);

/// How long an order waits for room, and for the answer of a leader that is alive but busy.
const BUSY_PATIENCE: Duration = Duration::from_secs(60);

/// A leader that hands over still answers what it had taken, and is given this long to do so.
const LAST_WORDS: Duration = Duration::from_millis(50);

/// A refused order is tried again when the leader changes, or after a pause that doubles.
const RETRY_PAUSE: std::ops::Range<Duration> = Duration::from_millis(5)..Duration::from_millis(160);

/// An order takes one slot for itself and one for each of these, so at most 256 MiB are in flight.
const SLOT_BYTES: usize = 8 << 10;
const _: () = assert!(MAX_COMMAND_BYTES / SLOT_BYTES < MAX_CALLS);

/// A node that leads in a term.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Leader {
    pub(crate) node: NodeAddress,
    pub(crate) term: u64,
}

/// Knows the leader, and bounds the orders that this node has on their way to it.
pub(crate) struct Router {
    leader: watch::Sender<Option<Leader>>,
    line: Mutex<Option<Line>>,
    slots: Semaphore,
}

impl Default for Router {
    fn default() -> Self {
        Self {
            leader: watch::Sender::default(),
            line: Mutex::default(),
            slots: Semaphore::new(MAX_CALLS),
        }
    }
}

impl Router {
    pub(crate) fn leader(&self) -> Option<NodeName> {
        self.leader.borrow().as_ref().map(|leader| leader.node.name)
    }

    pub(crate) fn follow(&self, leader: Option<Leader>) {
        if *self.leader.borrow() != leader {
            match &leader {
                Some(Leader { node, term }) => tracing::info!("{} leads in term {term}", node.name),
                None => tracing::info!("no leader is known"),
            }
            self.leader.send_replace(leader);
        }
    }

    /// Waits until a leader that is `wanted` is known.
    pub(super) async fn find(&self, wanted: impl Fn(&Leader) -> bool) -> Leader {
        let mut leaders = self.leader.subscribe();
        loop {
            if let Some(leader) = leaders.borrow_and_update().as_ref().filter(|l| wanted(l)) {
                return leader.clone();
            }
            _ = leaders.changed().await;
        }
    }

    /// Returns once `leader` cannot be expected to answer: it is replaced, or long silent.
    async fn abandon(&self, leader: &Leader) {
        loop {
            _ = self.leader.subscribe().wait_for(|known| known.as_ref() != Some(leader)).await;
            match timeout(LEADER_PATIENCE, self.find(|_| true)).await {
                Ok(known) if known == *leader => {}
                _ => return sleep(LAST_WORDS).await,
            }
        }
    }
}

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
