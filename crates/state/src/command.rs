//! The commands that a log entry can hold. The order of the variants is part of the disk format.

use bytes::Bytes;
use inforce_api::{Name, RequestId, Safeguard, WriteRequest};
use inforce_audit::InForceStamp;
pub use inforce_ledger::Edition;
use inforce_ledger::{KEPT_SECONDS, Outcome, Request};
use inforce_protocol::{AgentId, CacheName, Origin, Position, Stint, Version};
use inforce_rights::{Act, Actor, Credential, Refusal};
use inforce_scim::Operation;
use serde::{Deserialize, Serialize};

use crate::FoundingKind;
pub use crate::first_edition::Cost;
use crate::provision::Answer;
use crate::second_edition::SecondSearch;
use crate::shortfalls::RanOut;
use crate::stage::{Search, StageCommand};

/// The most fuel that an entry gets: 2,000 changes, or a few milliseconds of searching. A change
/// costs 10, each edge that it comes to 5, and each edge that is read 1.
pub const MAX_FUEL: u32 = 50_000;

/// A longer entry goes to a [job](crate::stage::Job) at once.
pub const MAX_UNSTAGED_BYTES: usize = 128 << 10;

/// The content of a log entry, after its [`Edition`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    /// An administrator's changes, which follow this as a [`Write`].
    Write {
        /// How the request's actor proved their name.
        credential: Credential,
        /// For the audit trail.
        in_force: InForceStamp,
        /// `None` if nothing can have held it up.
        first_sent: Option<FirstSent>,
    },
    /// Revokes the grants that have expired both by the leader's clock and by this time, in Unix
    /// milliseconds, which the other nodes' clocks have witnessed.
    Expire(InForceStamp, u64),
    /// Records that the roster change at this position is in force (R1).
    Settle(Position),
    /// A request about the service itself. The minimum retention of the node that took it may follow.
    Act(Box<Act>, InForceStamp, Option<FirstSent>),
    /// An identity provider's request, which follows this as an [`inforce_scim::Operation`].
    Provision(Box<Provision>),
    /// Tells the audit trail when its last entry was in force, as no request has come to do that.
    Stamp(InForceStamp),
    /// Raises the cluster version, since every node and relay speaks this one (V1).
    Upgrade(Version),
    /// Does the next piece of the work on deleted stores, and on tuples that a model waits for.
    Sweep(InForceStamp),
    /// The command that follows this, unless that would cost more. Then nothing is applied, and the
    /// reply is empty. Only release 0.1 wrote it.
    Within(Cost),
    /// Records that this history has replaced those others (H1). Only release 0.1 wrote it.
    Replace(Vec<Origin>),
    /// The first command after an `init`, with the histories that it replaces (H1, H4).
    Found(FoundingKind, Vec<Origin>),
    /// The command that follows this, unless that needs more than this fuel. Then nothing is applied,
    /// and the reply is empty.
    Fueled(u32),
    /// [`Searched`](Self::Searched), as release 0.2 wrote it.
    SearchedInSecond(Box<SecondSearch>),
    /// A part of a request that is too large for one entry.
    Stage(StageCommand),
    /// The write that follows this, whose search the leader has done. If that may be out of date,
    /// nothing is applied, and the reply is empty.
    Searched(Box<Search>),
    /// The request at this position was turned down, with the reply that follows this, or else ran out of
    /// fuel and was given up. Its sender is told only once this is committed, so that no skip of an earlier
    /// entry can let it apply (S1). That includes a retry which was told that an earlier attempt had applied.
    Declined(Position),
    /// An agent goes on record as having sessions, or off it (L8).
    Holds {
        /// The name that it has proved.
        server: CacheName,
        /// Its process.
        agent: AgentId,
        /// Which it does.
        stint: Stint,
    },
    /// Has these writes forgotten, and says for a skip that they had run out of fuel (S1).
    Forget(RanOut),
}

/// A reading of the log's clock from no later than the first attempt under a request's idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstSent(pub u32);

impl FirstSent {
    /// Refuses the request if an earlier attempt can have been forgotten by `log_seconds`. This is
    /// judged at the request's position, so it does not matter where on the way it was held up.
    pub fn admit(self, log_seconds: u32) -> Result<(), Refusal> {
        (log_seconds.saturating_sub(self.0) <= KEPT_SECONDS).then_some(()).ok_or(Refusal::HeldUp)
    }
}

/// An administrator's changes, as the log holds them.
#[derive(Serialize, Deserialize)]
pub struct Write<'a> {
    #[serde(borrow)]
    /// The changes, with their sender, key and preconditions.
    pub request: Request<'a>,
    /// The safeguards that apply.
    pub refuse: Vec<Safeguard>,
}

impl<'a> Write<'a> {
    /// Borrows from `request`.
    pub fn new(actor: &'a Actor, request: &'a WriteRequest) -> Self {
        Self { request: Request::new(request, &actor.name), refuse: request.safeguards() }
    }
}

/// Who sent an [`inforce_scim::Operation`], as the log holds it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Provision {
    /// The provider.
    pub actor: Actor,
    /// SCIM has no idempotency keys, so the node that takes the request makes one up.
    pub id: RequestId,
    /// For the audit trail.
    pub in_force: InForceStamp,
    /// See [`inforce_scim::LogEntry::arrived`].
    pub arrived: Position,
}

impl Command {
    /// How its sender proved their name, if it is a write or an act.
    pub fn credential(&self) -> Option<Credential> {
        match self {
            Self::Write { credential, .. } => Some(*credential),
            Self::Act(act, ..) => Some(act.actor.credential),
            _ => None,
        }
    }

    /// The administrator who is charged for it, given what follows it. A node's own command has none.
    pub fn sender(&self, rest: &[u8]) -> Option<Name> {
        match self {
            Self::Write { credential: Credential::Root, .. } => None,
            Self::Write { .. } => Name::new(Request::actor_of(rest).ok()?).ok(),
            Self::Act(act, ..) => Some(act.actor.name.clone()),
            Self::Provision(provision) => Some(provision.actor.name.clone()),
            Self::Expire(..)
            | Self::Settle(_)
            | Self::Stamp(_)
            | Self::Upgrade(_)
            | Self::Sweep(_)
            | Self::Replace(_)
            | Self::Found(..)
            | Self::Within(_)
            | Self::Fueled(_)
            | Self::Searched(_)
            | Self::SearchedInSecond(_)
            | Self::Declined(_)
            | Self::Forget(_)
            | Self::Holds { .. }
            | Self::Stage(_) => None,
        }
    }

    /// Reads an entry's command, and returns it with what follows it. An unknown edition is an error.
    pub fn decode(entry: &[u8]) -> postcard::Result<(Self, &[u8])> {
        let ((_, command), rest) = postcard::take_from_bytes::<(Edition, _)>(entry)?;
        Ok((command, rest))
    }

    /// Encodes a command that nothing follows.
    pub fn encode(&self) -> Bytes {
        self.encode_with(&())
    }

    /// Encodes the edition, the command, and what follows the command.
    pub fn encode_with(&self, rest: &impl Serialize) -> Bytes {
        let entry = (Edition::NAMED, self, rest);
        // Most entries fit, and growing to that from nothing would take 5 allocations.
        let bytes = Vec::with_capacity(128);
        postcard::to_extend(&entry, bytes).expect("commands suit postcard").into()
    }
}

/// The entry for `actor`'s changes, which nothing can have held up.
pub fn write(actor: &Actor, request: &WriteRequest, in_force: InForceStamp) -> Bytes {
    write_sent(actor, request, in_force, None)
}

/// The same, for changes that a client has sent.
pub fn write_sent(
    actor: &Actor,
    request: &WriteRequest,
    in_force: InForceStamp,
    first_sent: Option<FirstSent>,
) -> Bytes {
    let command = Command::Write { credential: actor.credential, in_force, first_sent };
    command.encode_with(&Write::new(actor, request))
}

/// The entry that has `command` applied only if this `fuel` is enough.
pub fn fueled(fuel: u32, command: &[u8]) -> Bytes {
    [&Command::Fueled(fuel.min(MAX_FUEL)).encode(), command].concat().into()
}

/// The entry that must follow `command` at `position`, if its `reply` turns it down.
pub fn declined(command: &[u8], position: Position, reply: &[u8]) -> Option<Bytes> {
    let outcome = || postcard::from_bytes::<Result<Outcome, Refusal>>(reply).ok();
    let is_declined = match Command::decode(command).ok()?.0 {
        Command::Provision(_) => !matches!(postcard::from_bytes::<Answer>(reply).ok()?, Ok(Ok(_))),
        Command::Act(..) => !matches!(outcome()?, Ok(Outcome::Applied | Outcome::Repeated { .. })),
        // Nothing else in the log tells a write that was sent again from one that ran out of fuel.
        _ => outcome()? != Ok(Outcome::Applied),
    };
    is_declined.then(|| [&Command::Declined(position).encode(), reply].concat().into())
}

/// The entry that has `command` applied only if it costs no more than `cost`.
pub fn within(cost: Cost, command: &[u8]) -> Bytes {
    [&Command::Within(cost).encode(), command].concat().into()
}

/// The entry for an identity provider's request, which `arrived` when the log was at that position.
pub fn provision(
    actor: &Actor,
    operation: &Operation,
    arrived: Position,
    in_force: InForceStamp,
) -> Bytes {
    let provision = Provision { actor: actor.clone(), id: RequestId::random(), in_force, arrived };
    [Command::Provision(Box::new(provision)).encode(), operation.encode().into()].concat().into()
}
