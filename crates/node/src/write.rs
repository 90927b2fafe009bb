//! The write path: proposes a request to the log, and returns once its position is in force (W1).

pub(crate) mod admission;
pub(crate) mod dry_run;
pub(crate) mod founding_wait;
pub(crate) mod housekeeping;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use inforce_api::{Administration, Name, Rights, Ulid, WriteRequest};
use inforce_audit::InForceStamp;
use inforce_http::{Charge, Payer};
use inforce_ledger::{Op, Outcome, Request};
use inforce_link::Credentials;
use inforce_log::{Cost, Log, ProposeError, SHORT_COMMAND_BYTES};
use inforce_protocol::node::InForce;
use inforce_protocol::{
    Census, FOUNDING_WAIT, MAX_LEASE, NodeName, Origin, Position, Roster, Token,
};
use inforce_rights::{Act, Actor, Credential, Refusal};
use inforce_scim::Operation;
use inforce_state::command::{self, Command, FirstSent, Write};
use inforce_state::provision::Answer;
use serde::de::DeserializeOwned;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::admission::{Admission, Demand, Permit, Purpose};
use crate::audit::Stamper;
use crate::leases::Leases;
use crate::pauses::requests::drop_if_held_up;
use crate::peers::Peers;
use crate::shared_state::SharedRights;

/// A majority that is up vouches within 1 lease, so after 4 there is none.
const IN_FORCE_TIMEOUT: Duration = MAX_LEASE.saturating_mul(4);

/// How long a node that is still starting holds a request, before the client tries another that may
/// be ready. With no wait at all, retries would take the CPU from loading.
const START_TIMEOUT: Duration = Duration::from_millis(250);

/// How long a small write waits for this node to apply it, which its receipt needs. After that it takes
/// the leader's word that it is in force, or a node that lags would miss promise 5's 2 s.
const PATIENCE: Duration = Duration::from_millis(1_500);

/// A request, encoded for the log.
#[derive(Clone, Debug)]
pub(crate) struct Proposal {
    command: Bytes,
    demand: Demand,
    /// The most that its kind of request may cost. The `demand` begins with less.
    most: Cost,
    /// The deactivation that it includes, to send ahead if the rest turns out to be costly.
    lock_out: Option<Box<Self>>,
    /// Whether it could be a removal or a lock-out, which only a receipt can verify.
    pub(crate) may_restrict: bool,
    /// Whether the request has an idempotency key, so that a retry applies only once.
    repeatable: bool,
    /// Whether its sender may count on this node's having applied it, once it has returned.
    awaits_this_node: bool,
}

impl Proposal {
    fn new(command: Bytes, demand: Demand) -> Self {
        let most = demand.cost;
        // The permit of a long command is what keeps more such from a node that lags.
        let awaits_this_node = command.len() > SHORT_COMMAND_BYTES;
        Self {
            command,
            demand,
            most,
            lock_out: None,
            may_restrict: false,
            repeatable: false,
            awaits_this_node,
        }
    }

    /// Few of the requests that may be costly are, and the rest must not wait their turn among those.
    /// So a short one is first tried as a brief one.
    fn tried_as_brief(mut self) -> Self {
        if self.is_short() {
            self.demand.cost = self.demand.cost.min(Cost::Brief);
        }
        self
    }

    /// Nothing holds a dry run to its cost, so it must be let in at the most that it may cost.
    fn at_full_cost(mut self) -> Self {
        self.demand.cost = self.most;
        self
    }

    /// Encodes `request`. For a large one that takes too long for an async thread.
    pub(crate) fn write(
        writer: &Writer,
        (actor, rights): (&Actor, &Rights),
        request: &WriteRequest,
        first_sent: FirstSent,
    ) -> Self {
        let now = inforce_api::time(writer.peers.wall_clock.unix_ms());
        let may_restrict = request.changes.iter().any(|it| it.may_restrict(now));
        let command = command::write_sent(actor, request, writer.stamp(), Some(first_sent));
        let demand = Demand::of_write(actor, rights.change, request, command.len());
        let proposal = Self { may_restrict, repeatable: true, ..Self::new(command, demand) };
        // What a change to a store's models costs is known only once it has been judged.
        let stands_alone = request.changes.iter().any(|it| Op::from(it).stands_alone());
        if stands_alone { proposal } else { proposal.tried_as_brief() }
    }

    /// Reads a [write](Self::write) back. For a large one that takes too long for an async thread.
    pub(crate) fn decode(&self) -> (Credential, Write<'_>) {
        let decoded = Command::decode(&self.command).ok();
        let write = decoded
            .and_then(|(command, rest)| command.credential().zip(postcard::from_bytes(rest).ok()));
        write.expect("this node has just encoded the write")
    }

    /// The request of that write.
    pub(crate) fn request(&self) -> Request<'_> {
        let (_, write) = self.decode();
        write.request
    }

    /// The id of the store or the model that this write has created at `position`.
    pub(crate) fn created(&self, position: Position) -> Option<Ulid> {
        (self.demand.changes == 1).then(|| self.request().created(position))?
    }

    /// Encodes a request about the service itself. One with an idempotency key needs `first_sent`.
    pub(crate) fn act(writer: &Writer, act: Act, first_sent: Option<FirstSent>) -> Self {
        let purpose =
            if act.action.is_protective() { Purpose::Emergency } else { Purpose::Ordinary };
        let command = Command::Act(Box::new(act), writer.stamp(), first_sent)
            .encode_with(&writer.min_retention);
        let bytes = command.len();
        let demand = Demand { purpose, changes: 0, bytes, limited: None, cost: Cost::Usual };
        let awaits_this_node = purpose == Purpose::Ordinary;
        Self { awaits_this_node, ..Self::new(command, demand) }
    }

    /// The same, for an act that is idempotent and whose sender may have few rights. It always waits
    /// for this node, which must know of a certificate's revocation before it hands out the next.
    pub(crate) fn limited_act(writer: &Writer, act: Act, first_sent: Option<FirstSent>) -> Self {
        let limited = Some(payer(&act.actor));
        let act = Self::act(writer, act, first_sent);
        Self {
            demand: Demand { limited, ..act.demand },
            repeatable: true,
            awaits_this_node: true,
            ..act
        }
    }

    /// Encodes an identity provider's request, which `arrived` when the log was at that position.
    pub(crate) fn provision(
        writer: &Writer,
        actor: &Actor,
        operation: &Operation,
        arrived: Position,
    ) -> Self {
        let encode = |operation: &Operation| {
            let command = command::provision(actor, operation, arrived, writer.stamp());
            let demand = Demand::of_provision(actor, operation, command.len());
            Self::new(command, demand).tried_as_brief()
        };
        let whole = encode(operation);
        let lock_out = operation.lock_out().filter(|_| whole.most != Cost::Usual);
        Self { lock_out: lock_out.map(|it| encode(&it).into()), ..whole }
    }

    /// That request gives a user the name that they have, so it costs what any other change does.
    pub(crate) fn renames_nobody(&mut self) {
        self.demand.cost = Cost::Usual;
    }

    /// Whether many such are let into the log at once, so that each must turn out to be cheap.
    fn is_held_to_its_cost(&self) -> bool {
        self.demand.cost <= Cost::Brief && self.is_short()
    }

    fn is_short(&self) -> bool {
        self.command.len() <= SHORT_COMMAND_BYTES
    }

    /// It has turned out to cost more than it was taken to.
    fn raise_cost(&mut self) {
        let sender = self.sender().map(|it| Payer::Caller(it.as_str().into()));
        let Demand { cost, limited, .. } = &mut self.demand;
        *cost = match (*cost, self.most) {
            (Cost::Usual, _) => Cost::Brief,
            (_, Cost::Search) => Cost::Search,
            _ => Cost::OpenEnded,
        };
        *limited = limited.take().or(sender);
    }

    /// The administrator who is charged for it.
    fn sender(&self) -> Option<Name> {
        Command::decode(&self.command).ok().and_then(|(it, rest)| it.sender(rest))
    }
}

fn payer(actor: &Actor) -> Payer {
    Payer::Caller(actor.name.as_str().into())
}

/// Why a request has no outcome. All of these may be retried under the same idempotency key.
#[derive(Debug, thiserror::Error)]
pub(crate) enum WriteError {
    /// Nothing was applied.
    #[error("more changes are on their way than the servers can take")]
    Overloaded,
    /// Nothing was applied.
    #[error("you have used your allowance of the log and the audit trail, which refills with time")]
    Overdrawn,
    /// Nothing was applied. A node that is leaving would never learn that the write is in force.
    #[error("this node is joining the cluster or has left it; use another")]
    OffTheRoster,
    /// Nothing was applied, since old nodes may still be feeding servers (H4).
    #[error(
        "a new cluster takes no request until all its running nodes have served for {} s: \
         `inforce status` shows any that is still starting",
        FOUNDING_WAIT.as_secs()
    )]
    JustFounded,
    /// Nothing was applied, since the servers follow another history (H5).
    #[error(
        "this node has retired, because the history {0} has replaced its own; use the new nodes"
    )]
    Retired(Origin),
    /// Nothing was applied, since its sender may have given up on it (N7).
    #[error(
        "this node was paused, and drops what may have waited for it: send it again, or to another"
    )]
    Paused,
    /// The error says whether anything may have been applied.
    #[error(transparent)]
    Log(#[from] ProposeError),
    /// It is applied, but some servers may still answer from before it.
    #[error("position {0} is committed, but a majority of the nodes has not vouched for it")]
    NotInForce(Position),
}

/// A proposal that the log has applied.
struct Proposed {
    position: Position,
    reply: Bytes,
    /// To hold until it is in force.
    _capacity: Vec<OwnedSemaphorePermit>,
}

impl Proposed {
    /// Whether a provider's request was turned down for its sender, or for the cluster's mode.
    fn is_refused(&self) -> bool {
        matches!(postcard::from_bytes::<Answer>(&self.reply), Ok(Err(_)))
    }
}

/// Takes a request through admission control and the log, and waits until it is in force.
pub(crate) struct Writer {
    pub(crate) name: NodeName,
    pub(crate) credentials: Credentials,
    pub(crate) log: Log,
    pub(crate) leases: Arc<Leases>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) stamper: Arc<Stamper>,
    pub(crate) min_retention: Duration,
    pub(crate) rights: SharedRights,
    pub(crate) admission: Admission,
    /// Whether the [founding wait](founding_wait) is over, or is known to be needless.
    pub(crate) has_waited: AtomicBool,
}

impl Writer {
    /// Whether the roster is known, and this node is joining it or has left it.
    pub(crate) fn is_off_the_roster(&self) -> bool {
        let Roster(roster) = &self.leases.membership().roster;
        !roster.is_empty() && !roster.contains(&self.name)
    }

    pub(crate) fn leads(&self) -> bool {
        self.log.status().leader == Some(self.name)
    }

    fn stamp(&self) -> InForceStamp {
        self.stamper.latest(&self.leases)
    }

    /// Commits a request and waits until it is in force. A retry, and a request that changes
    /// nothing, are decided at a position of their own and wait in the same way. A retry's token
    /// is that of the first attempt.
    ///
    /// In between, `committed` is told the position, unless the request was turned down there.
    pub(crate) async fn write(
        &self,
        proposal: Proposal,
        committed: impl FnOnce(Position),
    ) -> Result<(Result<Outcome, Refusal>, Token, Census), WriteError> {
        let mut committed = Some(committed);
        let mut tell = |outcome: &Result<Outcome, Refusal>, position| {
            if let Ok(Outcome::Applied | Outcome::Repeated { .. }) = outcome
                && let Some(committed) = committed.take()
            {
                committed(position);
            }
            // It will be sent again, and a slow cache must delay it only once.
            !matches!(outcome, Ok(outcome) if outcome.must_wait())
        };
        let (outcome, position, census) = match self.commit(proposal.clone(), &mut tell).await {
            // The leader was lost with the request. Asking its successor spares the client a retry
            // that it might well send to the lost leader.
            Err(WriteError::Log(ProposeError::Unknown))
                if proposal.repeatable && self.log.status().leader.is_some() =>
            {
                let again = self.commit(proposal, tell).await.ok();
                // A failure, a refusal or a call to wait now says nothing about the first attempt.
                let settles = |outcome: &Outcome| !outcome.must_wait();
                again.filter(|it| it.0.as_ref().is_ok_and(settles)).ok_or(ProposeError::Unknown)?
            }
            first => first?,
        };
        let position = if let Ok(Outcome::Repeated { first }) = outcome { first } else { position };
        Ok((outcome, Token { origin: self.leases.origin(), position }, census))
    }

    /// The reply to a proposal, once its position is in force. `committed` sees it before that, and
    /// says whether it is worth the wait.
    pub(crate) async fn commit<Reply: DeserializeOwned>(
        &self,
        mut proposal: Proposal,
        committed: impl FnOnce(&Reply, Position) -> bool,
    ) -> Result<(Reply, Position, Census), WriteError> {
        let patient_until = Instant::now() + PATIENCE;
        self.await_start().await?;
        let proposed = self.decide(&mut proposal).await?;
        let (position, reply) = decode((proposed.position, proposed.reply))?;
        if !committed(&reply, position) {
            return Ok((reply, position, Census::default()));
        }
        let elsewhere = async {
            sleep_until(patient_until).await;
            self.leases.once_in_force_at(|| self.log.leader(), position).await
        };
        let InForce { census, .. } = tokio::select! {
            biased;
            here = wait_until_in_force(&self.leases, position) => here?,
            elsewhere = elsewhere, if !proposal.awaits_this_node => elsewhere,
        };
        refuse_if_retired(&self.leases).map_err(|_| ProposeError::Unknown)?;
        Ok((reply, position, census))
    }

    /// Proposes it until it is let in at a cost that it keeps to. A costly one may have to wait long
    /// for its turn, so the deactivation that it includes goes ahead by itself.
    async fn decide(&self, proposal: &mut Proposal) -> Result<Proposed, WriteError> {
        loop {
            let proposed = self.propose(proposal).await?;
            if !(proposed.reply.is_empty() && proposal.is_held_to_its_cost()) {
                return Ok(proposed);
            }
            proposal.raise_cost();
            if let Some(mut lock_out) =
                proposal.lock_out.take_if(|_| proposal.demand.cost > Cost::Brief)
            {
                let ahead = Box::pin(self.decide(&mut lock_out)).await?;
                // The rest locks nobody out any more, and no failure of it means that nothing applied.
                proposal.demand.purpose = Purpose::Revocation;
                let rest = Box::pin(self.decide(proposal)).await.ok();
                let is_true = |rest: &Proposed| !rest.is_refused() || ahead.is_refused();
                return rest.filter(is_true).ok_or(ProposeError::Unknown.into());
            }
        }
    }

    /// Takes a proposal through admission control and the log. One that is taken for cheap gets an
    /// empty reply if it is not.
    async fn propose(&self, proposal: &Proposal) -> Result<Proposed, WriteError> {
        if self.awaits_servers() {
            return Err(WriteError::JustFounded);
        }
        let Permit { capacity, quota } = self.admit(proposal).await?;
        drop_if_held_up().await?;
        let claim = proposal.demand.claim();
        let command = if proposal.is_held_to_its_cost() {
            command::within(proposal.demand.cost, &proposal.command)
        } else {
            proposal.command.clone()
        };
        // The entry stays in the log's queue if the client hangs up, so a task keeps its permit.
        let log = self.log.clone();
        let charge = Charge::current();
        let proposing = tokio::spawn(async move {
            let _held = (quota, charge);
            let (position, reply) = match claim {
                Some(claim) => log.propose_costly(command, claim).await?,
                None => log.propose(command).await?,
            };
            Ok(Proposed { position, reply, _capacity: capacity })
        });
        proposing.await.map_err(|_| ProposeError::Unknown)?
    }

    /// A large request must pass here before it is parsed. After a power cut its retries would take
    /// the CPU from loading, and the caches would have to apply it too before they could answer.
    pub(crate) async fn await_recovery(&self) -> Result<(), WriteError> {
        self.await_start().await?;
        self.leases.await_caches().await;
        Ok(())
    }

    async fn await_start(&self) -> Result<(), WriteError> {
        if self.is_off_the_roster() {
            return Err(WriteError::OffTheRoster);
        }
        if !self.leases.is_granting() {
            sleep(START_TIMEOUT).await;
            self.leases.is_granting().then_some(()).ok_or(ProposeError::NotApplied)?;
        }
        refuse_if_retired(&self.leases)
    }

    async fn admit(&self, proposal: &Proposal) -> Result<Permit, WriteError> {
        let caches = self.leases.leaseholders();
        let permit = self.admission.acquire(&proposal.demand, caches);
        let permit = permit.await.ok_or(WriteError::Overloaded)?;
        // Last, so that the sender's requests that were ahead in the line have been charged.
        self.check_account(proposal)?;
        Ok(permit)
    }

    /// Keeps an entry out of the log if its sender has used their allowance.
    fn check_account(&self, proposal: &Proposal) -> Result<(), WriteError> {
        let Some(sender) = proposal.sender() else { return Ok(()) };
        let now_ms = self.peers.wall_clock.unix_ms();
        let is_protective = proposal.demand.purpose != Purpose::Ordinary;
        let may_log = self.rights.get().may_log(&sender, is_protective, now_ms);
        may_log.then_some(()).ok_or(WriteError::Overdrawn)
    }

    /// Enters in the audit trail what `actor` is about to do outside the log, and judges their right
    /// at that position. It changes no answer, so it waits for no cache.
    pub(crate) async fn announce(
        &self,
        actor: Actor,
        action: Administration,
    ) -> Result<Result<(), Refusal>, WriteError> {
        let mut proposal = Proposal::act(self, Act::new(actor, action, None), None);
        let Proposed { position, reply, .. } = self.decide(&mut proposal).await?;
        let (_, outcome) = decode::<Result<Outcome, _>>((position, reply))?;
        Ok(outcome.map(drop))
    }
}

fn decode<Reply: DeserializeOwned>(
    (position, reply): (Position, Bytes),
) -> Result<(Position, Reply), WriteError> {
    let reply = postcard::from_bytes(&reply).map_err(|_| WriteError::NotInForce(position))?;
    Ok((position, reply))
}

/// H5. What a retired node holds can still be backed up, exported and audited.
pub(crate) fn refuse_if_retired(leases: &Leases) -> Result<(), WriteError> {
    leases.retired_by().map_or(Ok(()), |replacer| Err(WriteError::Retired(replacer)))
}

/// Waits until no check can be answered from before `position`.
pub(crate) async fn wait_until_in_force(
    leases: &Leases,
    position: Position,
) -> Result<InForce, WriteError> {
    let waited = timeout(IN_FORCE_TIMEOUT, leases.once_in_force(position)).await;
    waited.ok().and_then(Result::ok).ok_or(WriteError::NotInForce(position))
}
