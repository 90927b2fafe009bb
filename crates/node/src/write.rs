//! W1: a write returns once its position is in force, and only then.

use std::time::Duration;

use bytes::Bytes;
use inforce_api::{Administration, Problem, RequestId, WriteRequest};
use inforce_ledger::{Objection, Outcome, Request};
use inforce_log::ProposeError;
use inforce_protocol::node::InForce;
use inforce_protocol::{Census, MAX_LEASE, Position, Token};
use inforce_rights::{Act, Actor, Refusal};
use inforce_scim::Operation;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::command::{Command, Provision};
use crate::{Node, objection};

/// A majority that is up needs one lease. Beyond this, it is not up.
const IN_FORCE_WAIT: Duration = MAX_LEASE.saturating_mul(4);

/// A request, encoded for the log.
#[derive(Clone, Debug)]
pub struct Proposal {
    command: Bytes,
    changes: usize,
    /// Whether it has an id under which it applies only once.
    repeatable: bool,
}

impl Proposal {
    /// Encodes `request`. For a large one that takes too long for an async thread.
    pub fn write(node: &Node, actor: &Actor, request: &WriteRequest) -> Self {
        let changes = request.weight();
        let command = Command::Write { credential: actor.credential, sighting: node.sighting() };
        let command = command.encode_with(&(Request::new(request, &actor.name), &request.refuse));
        Self { command, changes, repeatable: true }
    }

    /// Puts an objection to this write into words. That decodes the whole request again.
    pub(crate) fn explain(&self, objection: Objection) -> Problem {
        let rest = postcard::take_from_bytes::<(Command, Command)>(&self.command).ok();
        let request = rest.and_then(|(_, rest)| Request::decode(rest).ok());
        let changes = request.map(|request| request.changes).unwrap_or_default();
        objection::problem(objection, changes.get(objection.change as usize))
    }

    /// Encodes a request about the service itself.
    pub fn act(node: &Node, act: Act) -> Self {
        let command = Command::Act(Box::new(act), node.sighting()).encode_with(&node.min_retention);
        Self { command, changes: 0, repeatable: false }
    }

    /// Encodes an identity provider's request, which `arrived` when the log was at that position.
    pub(crate) fn provision(
        node: &Node,
        actor: &Actor,
        operation: &Operation,
        arrived: Position,
    ) -> Self {
        let (id, sighting) = (RequestId::random(), node.sighting());
        let provision = Provision { actor: actor.clone(), id, sighting, arrived };
        let command =
            [Command::Provision(Box::new(provision)).encode(), operation.encode().into()].concat();
        Self { command: command.into(), changes: operation.members(), repeatable: false }
    }
}

/// What became of a request, once that was in force.
#[derive(Clone, Debug)]
pub struct Written {
    /// Whether it applied, if its actor had the right.
    pub outcome: Result<Outcome, Refusal>,
    /// Its position; for a retry, that of the first attempt.
    pub token: Token,
    /// The caches that have applied it, and those that were fenced out instead.
    pub census: Census,
}

/// Why a request has no outcome. All of these may be retried under the same id.
#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    /// Nothing was applied.
    #[error("more changes are on their way than the servers can take")]
    Overloaded,
    /// Nothing was applied. A node that is leaving would never learn that the write is in force.
    #[error("this node is joining the cluster or has left it; use another")]
    OffTheRoster,
    /// The error says whether anything may have been applied.
    #[error(transparent)]
    Log(#[from] ProposeError),
    /// It is applied, but some servers may still answer from before it.
    #[error("position {0} is committed, but a majority of the nodes has not vouched for it")]
    NotInForce(Position),
}

impl Node {
    /// Commits a request and waits until it is in force. A retry, and a request that changes
    /// nothing, are decided at a position of their own and wait in the same way.
    ///
    /// In between, `committed` is told the position, unless the request was turned down there.
    pub async fn write(
        &self,
        proposal: Proposal,
        committed: impl FnOnce(Position),
    ) -> Result<Written, WriteError> {
        let mut committed = Some(committed);
        let mut tell = |outcome: &Result<Outcome, Refusal>, position| {
            if let Ok(Outcome::Applied | Outcome::Repeated { .. }) = outcome
                && let Some(committed) = committed.take()
            {
                committed(position);
            }
        };
        let (outcome, position, census) = match self.commit(proposal.clone(), &mut tell).await {
            // The leader was lost with the request. Asking its successor spares the client a retry
            // that it might well send to the lost leader.
            Err(WriteError::Log(ProposeError::Unknown))
                if proposal.repeatable && self.log.status().leader.is_some() =>
            {
                let again = self.commit(proposal, tell).await.ok();
                // A failure or a refusal now says nothing about the first attempt.
                again.filter(|(outcome, ..)| outcome.is_ok()).ok_or(ProposeError::Unknown)?
            }
            first => first?,
        };
        let position = if let Ok(Outcome::Repeated { first }) = outcome { first } else { position };
        Ok(Written { outcome, token: Token { origin: self.leases.origin(), position }, census })
    }

    /// The reply to a proposal, once its position is in force.
    pub(crate) async fn commit<Reply: DeserializeOwned>(
        &self,
        proposal: Proposal,
        committed: impl FnOnce(&Reply, Position),
    ) -> Result<(Reply, Position, Census), WriteError> {
        if self.is_off_the_roster() {
            return Err(WriteError::OffTheRoster);
        }
        let room = self.room.take(proposal.changes, self.leases.leaseholders()).await;
        let _room = room.ok_or(WriteError::Overloaded)?;
        let (position, reply) = self.decide(proposal).await?;
        committed(&reply, position);
        let InForce { census, .. } = self.wait_until_in_force(position).await?;
        Ok((reply, position, census))
    }

    /// Enters in the audit trail what `actor` is about to do outside the log, and judges their right
    /// at that position. It changes no answer, so it waits for no cache.
    pub(crate) async fn announce(
        &self,
        actor: Actor,
        deed: Administration,
    ) -> Result<Result<(), Refusal>, WriteError> {
        let act = Act { actor, id: None, reason: None, deed, secret_hash: None };
        let (_, outcome) = self.decide::<Result<Outcome, _>>(Proposal::act(self, act)).await?;
        Ok(outcome.map(drop))
    }

    async fn decide<Reply: DeserializeOwned>(
        &self,
        proposal: Proposal,
    ) -> Result<(Position, Reply), WriteError> {
        let (position, reply) = self.log.propose(proposal.command).await?;
        let reply = postcard::from_bytes(&reply).map_err(|_| WriteError::NotInForce(position))?;
        Ok((position, reply))
    }

    /// Waits until no check can be answered from before `position`.
    pub(crate) async fn wait_until_in_force(
        &self,
        position: Position,
    ) -> Result<InForce, WriteError> {
        let waited = timeout(IN_FORCE_WAIT, self.leases.once_in_force(position)).await;
        waited.ok().and_then(Result::ok).ok_or(WriteError::NotInForce(position))
    }
}
