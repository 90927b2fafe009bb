//! A request as the log takes it, and what it asks of the scheduler.
//!
//! What a request costs depends on the state at its position. So it is first given the fuel that its
//! size suggests, then the most that an entry may have, and if that runs out too, it is staged.

use std::sync::Arc;

use bytes::Bytes;
use inforce_api::{Change, Ulid, WriteRequest};
use inforce_ledger::{Op, Request};
use inforce_protocol::Position;
use inforce_rights::{Act, Actor, Credential};
use inforce_scim::{Id, Kind, Operation};
use inforce_state::command::{self, Command, FirstSent, MAX_FUEL, MAX_UNSTAGED_BYTES, Write};

use super::Writer;
use super::scheduler::{Demand, Lane, work_of};
use super::stopwatch::Stopwatch;

/// A request of more work is no small write.
const SMALL: usize = 100;

/// The fuel that counts as one change of work.
const FUEL_A_CHANGE: usize = 25;

/// The fuel of a first attempt, and what each change adds to that.
const FIRST_FUEL: usize = 500;
const FIRST_FUEL_A_CHANGE: usize = 100;

/// What a removal's second attempt gets more: about 3 ms. A longer search runs beside the log.
const SEARCH_FUEL: u32 = 15_000;

/// How a request is logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Attempt {
    First,
    WithMostFuel,
    Staged,
}

/// A request, encoded for the log. Clones are cheap.
#[derive(Clone, Debug)]
pub(crate) struct Proposal {
    pub(super) command: Bytes,
    pub(super) caller: Arc<str>,
    /// Its lane if it is small. Any but [`Lane::Ordinary`] says that it only takes access away.
    urgency: Lane,
    changes: usize,
    /// Whether it is one change to a store or a model.
    stands_alone: bool,
    attempt: Attempt,
    /// The deactivation that it includes, to send ahead if the rest must be staged.
    lock_out: Option<Arc<Self>>,
    /// Whether it could be a removal or a lock-out, which only a receipt can verify.
    pub(crate) needs_receipt: bool,
    /// Whether it has a `join` or a binding, which under some models can lift a block.
    pub(crate) has_joins: bool,
    /// Whether its sender means to lift blocks and lock-outs.
    pub(crate) lets_in: bool,
    /// Whether the request has an idempotency key, so that a retry applies only once.
    pub(super) repeatable: bool,
    /// L6: a provider's resource, for which an earlier entry may have taken the access away.
    pub(crate) follows_up: Option<Id>,
    /// L6: whether it may change a binding, so that scoped servers load afresh and never apply it.
    pub(super) may_rebind: bool,
    /// Whether its sender may count on this node's having applied it, once it has returned.
    pub(super) awaits_this_node: bool,
    /// Whether its sender must hear that it has committed before it is in force.
    pub(super) is_watched: bool,
    pub(crate) stopwatch: Stopwatch,
}

impl Proposal {
    fn new(command: Bytes, actor: &Actor, urgency: Lane, changes: usize) -> Self {
        let is_large = command.len() > MAX_UNSTAGED_BYTES;
        Self {
            command,
            caller: actor.name.as_str().into(),
            urgency,
            changes,
            stands_alone: false,
            attempt: if is_large { Attempt::Staged } else { Attempt::First },
            lock_out: None,
            needs_receipt: false,
            has_joins: false,
            lets_in: false,
            repeatable: false,
            follows_up: None,
            may_rebind: false,
            awaits_this_node: is_large,
            is_watched: true,
            stopwatch: Stopwatch::default(),
        }
    }

    /// Encodes `request`. For a large one that takes too long for an async thread.
    pub(crate) fn write(
        writer: &Writer,
        actor: &Actor,
        request: &WriteRequest,
        first_sent: FirstSent,
    ) -> Self {
        let changes = || request.changes.iter();
        let unix_ms = writer.peers.wall_clock.unix_ms();
        let needs_receipt = changes().any(|it| Op::from(it).needs_receipt(unix_ms));
        let has_joins =
            changes().any(|it| matches!(it, Change::Join { .. } | Change::BindGroups { .. }));
        let locks_out = |it: &_| matches!(it, Change::Suspend { .. } | Change::RevokeAll { .. });
        let urgency = if !changes().all(Change::is_protective) {
            Lane::Ordinary
        } else if changes().any(locks_out) {
            Lane::LockOut
        } else {
            Lane::Revocation
        };
        let command = command::write_sent(actor, request, writer.stamp(), Some(first_sent));
        let proposal = Self::new(command, actor, urgency, request.weight());
        let stands_alone = matches!(&request.changes[..], [it] if Op::from(it).stands_alone());
        let may_rebind = changes()
            .any(|it| matches!(it, Change::BindGroups { .. } | Change::DeleteStore { .. }));
        let lets_in = request.lets_in();
        Self {
            needs_receipt,
            has_joins,
            lets_in,
            stands_alone,
            may_rebind,
            repeatable: true,
            ..proposal
        }
    }

    /// Encodes a request about the service itself. One with an idempotency key needs `first_sent`.
    pub(crate) fn act(writer: &Writer, act: Act, first_sent: Option<FirstSent>) -> Self {
        let urgency = if act.action.is_protective() { Lane::LockOut } else { Lane::Ordinary };
        let actor = act.actor.clone();
        let command = Command::Act(Box::new(act), writer.stamp(), first_sent)
            .encode_with(&writer.min_retention);
        let proposal = Self::new(command, &actor, urgency, 0);
        Self { awaits_this_node: urgency == Lane::Ordinary, ..proposal }
    }

    /// The same, for an act that is idempotent and whose sender may have few rights. It always waits
    /// for this node, which must know of a certificate's revocation before it hands out the next.
    pub(crate) fn limited_act(writer: &Writer, act: Act, first_sent: Option<FirstSent>) -> Self {
        Self { repeatable: true, awaits_this_node: true, ..Self::act(writer, act, first_sent) }
    }

    /// Encodes an identity provider's request, which `arrived` when the log was at that position.
    pub(crate) fn provision(
        writer: &Writer,
        actor: &Actor,
        operation: &Operation,
        arrived: Position,
    ) -> Self {
        let encode = |operation: &Operation| {
            let urgency = match operation.kind() {
                _ if !operation.is_protective() => Lane::Ordinary,
                Kind::User => Lane::LockOut,
                Kind::Group => Lane::Revocation,
            };
            let command = command::provision(actor, operation, arrived, writer.stamp());
            Self::new(command, actor, urgency, operation.members())
        };
        let lock_out = operation.lock_out().filter(|it| it.encode() != operation.encode());
        let follows_up = match *operation {
            Operation::Create(..) => None,
            Operation::Revise(id, _) | Operation::Delete(id) => Some(id),
        };
        Self { lock_out: lock_out.map(|it| encode(&it).into()), follows_up, ..encode(operation) }
    }

    /// Its sender need not hear of it until it is in force, which spares waking their task twice.
    pub(crate) fn unwatched(self) -> Self {
        Self { is_watched: false, ..self }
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
        self.stands_alone.then(|| self.request().created(position))?
    }

    pub(super) fn is_staged(&self) -> bool {
        self.attempt == Attempt::Staged
    }

    /// The entry for its present attempt.
    pub(super) fn entry(&self) -> Bytes {
        match self.attempt {
            Attempt::First => command::fueled(self.first_fuel(), &self.command),
            Attempt::WithMostFuel => command::fueled(self.most_fuel(), &self.command),
            Attempt::Staged => self.command.clone(),
        }
    }

    /// What that entry asks of the scheduler.
    pub(super) fn demand(&self) -> Demand {
        let size = self.size();
        let lane = match self.urgency {
            small if size <= SMALL => small,
            Lane::LockOut | Lane::Revocation => Lane::Revocation,
            Lane::Ordinary | Lane::Bulk => Lane::Bulk,
        };
        let work = match self.attempt {
            Attempt::First => size,
            Attempt::WithMostFuel | Attempt::Staged => size.max(MAX_FUEL as usize / FUEL_A_CHANGE),
        };
        Demand { lane, caller: self.caller.clone(), entries: 1, work, pacing: None }
    }

    /// Its entry has run out of fuel. Returns whether there is another attempt.
    pub(super) fn ask_for_more(&mut self) -> bool {
        self.attempt = match self.attempt {
            Attempt::First if self.first_fuel() < MAX_FUEL => Attempt::WithMostFuel,
            Attempt::First | Attempt::WithMostFuel => Attempt::Staged,
            Attempt::Staged => return false,
        };
        true
    }

    /// The deactivation that it includes, once it must be staged. The rest then locks nobody out.
    pub(super) fn split_off_lock_out(&mut self) -> Option<Self> {
        let is_staged = self.is_staged();
        let lock_out = self.lock_out.take_if(|_| is_staged)?;
        self.urgency = Lane::Revocation;
        Some(Arc::unwrap_or_clone(lock_out))
    }

    fn size(&self) -> usize {
        work_of(self.changes, self.command.len())
    }

    fn most_fuel(&self) -> u32 {
        if self.needs_receipt { MAX_FUEL.min(self.first_fuel() + SEARCH_FUEL) } else { MAX_FUEL }
    }

    fn first_fuel(&self) -> u32 {
        (FIRST_FUEL + FIRST_FUEL_A_CHANGE * self.size()).min(MAX_FUEL as usize) as u32
    }
}
