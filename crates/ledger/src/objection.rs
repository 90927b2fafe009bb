//! Why the ledger refuses a request. Stores and safeguards each judge their own part.

use foldhash::HashSet;
use inforce_api::{MAX_CHANGES, Safeguard};
use inforce_index::{Relation, Space};
use serde::{Deserialize, Serialize};

use crate::{Ledger, Op};

/// What is wrong with a change. The order of the variants is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hazard {
    // Lock-outs and groups.
    /// The change would lock out a name that nothing mentions.
    UnknownSubject,
    /// The change would end a lock-out as a side effect.
    LiftsLockout,
    /// The change might end a lock-out, but there are too many memberships to tell.
    MayLiftLockout,
    /// The change would take somebody out of a group through which a block reaches them.
    LiftsBlock,
    /// The change would give members to an identity provider's user, who could then lock them out.
    NotAGroup,

    // Stores and models.
    /// A change to a store or a model is not the only one of its request.
    NotAlone,
    /// No store answers to that id or name.
    NoStore,
    /// Several stores have that name.
    AmbiguousStore,
    /// Another store answers to that name, or it is spelled like an id.
    NameTaken,
    /// The id is in use.
    IdTaken,
    /// There would be too many stores, or too many labels in one.
    Full,
    /// The store has no such model, or none at all.
    NoModel,
    /// Retiring the newest model would put an older one in force.
    NewestModel,
    /// The model does not compile.
    InvalidModel,
    /// The change must wait for a copy, and is otherwise sound. This outcome is not remembered.
    Copying,
    /// The change cannot be judged until ended tuples have been swept. Nor is this one remembered.
    Sweeping,
    /// That relation cannot follow the directory, or too many stores do.
    CannotBind,
    /// The relation to bind has tuples already.
    HasTuples,

    // Tuples.
    /// The tuple is misspelled.
    MalformedTuple,
    /// The model does not define the tuple's relation for its object's type.
    UnknownRelation,
    /// The relation does not admit that kind of user.
    UserNotAdmitted,
    /// The relation admits that kind of user only with a condition.
    NeedsCondition,
    /// The tuple puts a userset in itself.
    ImplicitTuple,
    /// A strict write found its tuple there.
    TupleExists,
    /// A strict deletion did not find its tuple.
    NoTuple,
    /// The relation does not admit that kind of user with that condition.
    ConditionNotAdmitted,
    /// The tuple's context names something that is no parameter of its condition.
    UnknownParameter,
    /// The tuple's context gives a parameter a value of another type.
    MistypedParameter,
    /// The request writes too many conditions, or too much context.
    TooManyConditions,
    /// The tuple's relation follows the directory.
    Bound,
    /// The tuple exists with a condition, and the write has none.
    DropsCondition,
    /// The tuple exists with another condition, context or expiry, which was to be kept.
    OtherCondition,

    // Roles.
    /// The roles that the request defines have too many actions already.
    TooManyActions,

    // What the state around the ledger objects to.
    /// The change gives something to another spelling of a name that is deactivated.
    DeactivatedSpelling,
    /// The change makes a group of another spelling of a provider's user or group.
    ProvidersSpelling,
    /// A write without an idempotency key is repeated, and would undo somebody else's change.
    UndoesLaterChange,

    // Supplied relations.
    /// The relation cannot be supplied, or could no longer be under this model.
    CannotSupply,
    /// The relation is supplied, so the store keeps none of its tuples.
    Supplied,

    // Going back.
    /// The model to roll back is not the newest, or there is none before it.
    CannotRollBack,

    // Writes that are only to add.
    /// The grant or the tuple exists, and counts whenever the new one would, and more.
    Shortens,

    // Preconditions.
    /// One cannot be judged until an expiry that is due has come. This outcome is not remembered.
    Expiring,

    // Copies.
    /// The store has a model, so applications may be using it.
    CannotClose,
    /// The spellings of a name are not all one person's here.
    NotOnePerson,

    // Roles.
    /// A write that is only to add would take an action from a role.
    DropsAction,

    // Sources.
    /// A claim or a drop is not the only change of its request, or an advance is not the first.
    SourceMisplaced,
    /// The relation belongs to a source, and the request is not that one's.
    Sourced,
    /// A source's request changes something that the source does not own.
    BeyondSource,
    /// The source has been claimed again or dropped since, or has advanced further.
    StaleCursor,
    /// There is no such source.
    NoSource,
    /// The store to claim relations of is not there.
    NoStoreForSource,
    /// The relation to claim has no tuples of its own under any model.
    CannotSource,
    /// There would be too many sources.
    TooManySources,
    /// The source has been claimed with another store, other relations or another mapping.
    OtherMapping,
}

impl Hazard {
    pub(crate) fn is_passing(self) -> bool {
        matches!(self, Self::Copying | Self::Sweeping | Self::Expiring)
    }
}

/// Why a request is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Objection {
    /// What is wrong.
    pub hazard: Hazard,
    /// With which change, counted from 0.
    pub change: u32,
}

impl Ledger {
    /// Why `changes` must be refused, if they must. `is_user` knows the identity provider's users,
    /// past and present. `exists` knows the people who exist even while they hold nothing.
    pub fn objection(
        &self,
        changes: &[Op<'_>],
        safeguards: &[Safeguard],
        is_user: impl Fn(&str) -> bool,
        exists: impl Fn(&str) -> bool,
    ) -> Option<Objection> {
        let adds_to_a_user = |op: &Op<'_>| match *op {
            Op::Join { subject, group } => is_user(group) && !self.is_member(subject, group),
            _ => false,
        };
        let joins = changes.iter().position(adds_to_a_user).map(|it| (Hazard::NotAGroup, it));
        let (hazard, change) = joins
            .or_else(|| self.first_to_replace_too_much(changes))
            .or_else(|| self.first_unfit(changes))
            .or_else(|| self.first_unsafe(changes, safeguards, exists))
            .or_else(|| self.first_to_shorten(changes, safeguards))
            .or_else(|| self.first_to_drop_action(changes, safeguards))
            .or_else(|| Some((Hazard::Copying, self.first_to_await_copy(changes)?)))?;
        Some(Objection { hazard, change: change as u32 })
    }

    /// The first `join` of `changes` that must wait until the bindings have been filled.
    pub fn first_to_await_copy(&self, changes: &[Op<'_>]) -> Option<usize> {
        self.stores.first_to_await_copy(self.index.view(), changes)
    }

    /// Defining a role removes the actions that it had, each from a record of its own. One role
    /// always fits.
    fn first_to_replace_too_much(&self, changes: &[Op<'_>]) -> Option<(Hazard, usize)> {
        let view = self.index.view();
        let mut seen = HashSet::default();
        let mut replaced = 0;
        let change = changes.iter().position(|op| {
            let Op::DefineRole { role, .. } = *op else { return false };
            let role = view.id(Space::Action, role).filter(|&role| seen.insert(role));
            replaced += role.map_or(0, |role| view.edges(Relation::Actions, role).count());
            replaced > MAX_CHANGES
        })?;
        Some((Hazard::TooManyActions, change))
    }
}

pub(crate) fn unless(is_wrong: bool, hazard: Hazard) -> Result<(), Hazard> {
    if is_wrong { Err(hazard) } else { Ok(()) }
}
