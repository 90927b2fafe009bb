//! Forwards a request to the current leader, and retries if the leader changes.

use std::time::Duration;

use bytes::Bytes;
use inforce_link::NodeAddress;
use inforce_protocol::Backoff;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep_until, timeout};

use super::router::LEADER_TIMEOUT;
use super::{Done, Leader, LeaderRequest, Submission};
use crate::ProposeError::{NotApplied, Unknown};
use crate::net::{CallError, MAX_CALLS, Reply, Request};
use crate::run::Run;
use crate::{ChangeError, MAX_COMMAND_BYTES, ProposeError};

/// How long a request waits for a slot, and for the answer of a leader that is alive but busy.
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);

/// A refused request is tried again when the leader changes, or after this backoff.
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(5), Duration::from_millis(160));

/// A request takes one slot for itself and one for each of these, so at most 256 MiB are in flight.
const SLOT_BYTES: usize = 8 << 10;
const _: () = assert!(MAX_COMMAND_BYTES / SLOT_BYTES < MAX_CALLS);

/// A longer request takes a millisecond or more to send.
const LONG_BYTES: usize = 256 << 10;

/// The attempts of one request to reach the leader. They begin within 5 s.
pub struct Route<'a> {
    run: &'a Run,
    _slots: SemaphorePermit<'a>,
    deadline: Instant,
    last_asked: Option<Leader>,
    retries: u32,
}

impl Route<'_> {
    /// Waits until an attempt is worth making. After an error there is to be none.
    pub async fn await_leader(&mut self) -> Result<(), ProposeError> {
        let Run { router, halt, watchdog, name, .. } = self.run;
        if let Some(asked) = self.last_asked.take() {
            _ = timeout(BACKOFF.delay(self.retries), router.find(|known| *known != asked)).await;
            self.retries += 1;
        }
        if Instant::now() >= self.deadline {
            return Err(NotApplied);
        }
        let leader = tokio::select! {
            biased;
            _ = halt.stopped() => return Err(NotApplied),
            leader = router.find(|_| true) => leader,
            () = sleep_until(self.deadline) => return Err(NotApplied),
            () = router.until_cut_off(None) => return Err(NotApplied),
        };
        // The caller would wait for this node's disk to apply the entry. Another node is quicker.
        if leader.node.name != *name && watchdog.stalled().is_some() {
            return Err(NotApplied);
        }
        Ok(())
    }

    /// Hands a submission to the leader's intake once, and returns its answer. There is none if
    /// nothing of it has been appended, so that another attempt may follow.
    pub async fn submit(&mut self, submission: Submission) -> Result<Option<Bytes>, ProposeError> {
        match self.attempt(LeaderRequest::Submit(submission)).await {
            Ok(done) => Ok(Some(done.answer)),
            Err(ChangeError::Unanswered(NotApplied)) => Ok(None),
            Err(error) => Err(error.of_proposal()),
        }
    }

    async fn attempt(&mut self, request: LeaderRequest) -> Result<Done, ChangeError> {
        let Self { run, last_asked, .. } = self;
        let leader = last_asked.insert(run.router.current().ok_or(NotApplied)?);
        tokio::select! {
            biased;
            outcome = run.deliver(&leader.node, request) => outcome,
            _ = timeout(BUSY_TIMEOUT, run.router.abandon(leader)) => Err(Unknown.into()),
        }
    }
}

impl Run {
    /// Carries out `request` if this node leads, and never forwards it.
    pub(crate) async fn lead(&self, request: LeaderRequest) -> Result<Done, ChangeError> {
        let leader = self.router.current().filter(|it| it.node.name == self.name);
        let leader = leader.ok_or(NotApplied)?;
        tokio::select! {
            biased;
            outcome = self.execute(request) => outcome,
            _ = timeout(BUSY_TIMEOUT, self.router.abandon(&leader)) => Err(Unknown.into()),
        }
    }

    /// Has the leader carry out `request`. Retries only where that cannot do anything twice.
    pub(crate) async fn route(&self, request: LeaderRequest) -> Result<Done, ChangeError> {
        let mut route = self.open_route(request.weight()).await?;
        loop {
            route.await_leader().await?;
            match (route.attempt(request.clone()).await, &request) {
                (Err(ChangeError::Unanswered(NotApplied)), _) => {}
                // A leader that has handed over is often abandoned before it can say so.
                (Err(ChangeError::Unanswered(Unknown)), LeaderRequest::HandOver(_)) => {}
                (outcome, _) => return outcome,
            }
        }
    }

    /// Waits for room for a request of this `weight`.
    pub(crate) async fn open_route(&self, weight: usize) -> Result<Route<'_>, ChangeError> {
        if weight > MAX_COMMAND_BYTES {
            return Err(ChangeError::Refused("the command is too long".into()));
        }
        let slots = self.router.slots.acquire_many(1 + (weight / SLOT_BYTES) as u32);
        let slots = timeout(BUSY_TIMEOUT, slots).await.ok().and_then(Result::ok);
        Ok(Route {
            run: self,
            _slots: slots.ok_or(NotApplied)?,
            deadline: Instant::now() + LEADER_TIMEOUT,
            last_asked: None,
            retries: 0,
        })
    }

    async fn deliver(
        &self,
        leader: &NodeAddress,
        request: LeaderRequest,
    ) -> Result<Done, ChangeError> {
        if leader.name == self.name {
            return self.execute(request).await;
        }
        let reply = {
            let mut client = self.router.clients[usize::from(request.weight() > LONG_BYTES)].lock();
            client.take_if(|client| client.peer() != leader);
            client
                .get_or_insert_with(|| self.spare_or_new_client(leader.clone()))
                .call(Request::Leader(request))
        };
        match reply.await {
            Ok(Reply::Executed(outcome)) => outcome,
            Err(CallError::NotSent(_) | CallError::Refused) => Err(NotApplied.into()),
            Ok(_) | Err(CallError::Lost) => Err(Unknown.into()),
        }
    }
}
