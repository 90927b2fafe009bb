//! Tells an administrator why the ledger did not apply a request, and what to do instead.

use inforce_api::{DEACTIVATED, MAX_CHANGES, Problem, ProblemKind, Safeguard};
use inforce_model::{ALL_GROUPS, Plan};

use crate::{
    Hazard, MAX_LABELS, MAX_SOURCES, MAX_STORES, Objection, Op, Outcome, TupleKey, fold_subject,
};

impl Outcome {
    /// Whether a request was only told to wait for a [sweep](crate::Ledger::sweep) or an expiry, and to come again.
    pub fn must_wait(self) -> bool {
        matches!(self, Self::Refused(objection) if objection.hazard.is_passing())
    }

    /// Turns an outcome that applies nothing, now or before, into the problem with `changes`.
    pub fn accept(self, changes: &[Op<'_>]) -> Result<(), Problem> {
        match self {
            Self::Applied | Self::Repeated { .. } => Ok(()),
            Self::IdConflict => {
                let detail = "this id was used before, for other changes or preconditions";
                Err(Problem::new(ProblemKind::IdReused, detail))
            }
            Self::PreconditionFailed { index } => {
                let detail = format!("precondition {index} does not hold");
                Err(Problem::new(ProblemKind::PreconditionFailed, detail))
            }
            Self::Refused(Objection { hazard: Hazard::Expiring, .. }) => {
                let detail = "a precondition names a grant whose expiry is overdue; send it again";
                Err(Problem::new(ProblemKind::Unavailable, detail))
            }
            Self::Refused(objection) => {
                Err(problem(objection, changes.get(objection.change as usize)))
            }
        }
    }
}

/// The problem with `op`, the change that the objection points to.
fn problem(Objection { hazard, change }: Objection, op: Option<&Op<'_>>) -> Problem {
    let name = match op {
        Some(Op::Join { group, .. }) => group,
        Some(Op::Suspend { subject } | Op::Resume { subject }) => subject,
        Some(Op::Leave { subject, .. } | Op::RevokeAll { subject }) => subject,
        _ => "",
    };
    let (kind, detail) = match hazard {
        Hazard::UnknownSubject => (
            ProblemKind::UnknownSubject,
            format!("nothing mentions {name:?}, so nobody would be locked out; check the spelling, \
                 and whether the identity provider has renamed the user"),
        ),
        Hazard::LiftsLockout if name == DEACTIVATED => (
            ProblemKind::LiftsLockout,
            "everyone whom the identity provider has deactivated would be let back in".to_owned(),
        ),
        Hazard::LiftsLockout => (
            ProblemKind::LiftsLockout,
            format!(
                "{name:?} is locked out by a suspended group, and would be let back in with all its \
                 members; to prevent that, suspend {name:?} first"
            ),
        ),
        Hazard::LiftsBlock if !name.is_empty() => (
            ProblemKind::LiftsLockout,
            format!("a store's block reaches {name:?} through that group, and would be lifted"),
        ),
        Hazard::MayLiftLockout => (
            ProblemKind::LiftsLockout,
            "there are too many memberships to tell whether a lock-out would end; split the request"
                .to_owned(),
        ),
        Hazard::NotAGroup => (
            ProblemKind::NotAGroup,
            format!("{name:?} is or was a user of the identity provider, so it cannot have members"),
        ),
        Hazard::DeactivatedSpelling => {
            let name = match op {
                Some(Op::Grant { grant, .. }) => grant.subject,
                Some(Op::Join { subject, .. }) => subject,
                _ => op.and_then(Op::tuple).map_or("", |it| it.user),
            };
            let folded = fold_subject(name);
            (ProblemKind::Conflict, format!("{name:?} is another spelling of {folded:?}, who is deactivated; spell it that way"))
        }
        Hazard::ProvidersSpelling => (
            ProblemKind::Conflict,
            format!(
                "{:?} differs only in case from a name of the identity provider, so it cannot have \
                 members; use the provider's spelling of a group, or another name",
                op.and_then(Op::tuple).map_or(name, |it| it.object)
            ),
        ),
        // OpenFGA's clients take a conflict to mean that the tuple is already as they want it.
        Hazard::UndoesLaterChange => (
            ProblemKind::BadRequest,
            "you sent this very request in the last 10 minutes, and it could undo what somebody else \
             has done since; if you mean that, send it with the header `Idempotency-Key`"
                .to_owned(),
        ),
        Hazard::TooManyActions => (
            ProblemKind::BadRequest,
            format!("a request may redefine roles that have {MAX_CHANGES} actions in all; split it"),
        ),
        Hazard::CannotRollBack => (
            ProblemKind::Conflict,
            "only the newest model can be rolled back, and only if an older one still answers".to_owned(),
        ),
        _ => of_source(hazard).or_else(|| of_supply(hazard, op)).unwrap_or_else(|| in_store(hazard, op)),
    };
    Problem::new(kind, format!("change {change}: {detail}"))
}

/// What is wrong with a change to a store, a model or a tuple.
fn in_store(hazard: Hazard, op: Option<&Op<'_>>) -> (ProblemKind, String) {
    use ProblemKind::{BadRequest, Conflict, InvalidModel, NotFound, Unavailable};
    let (kind, detail) = match (hazard, op) {
        (Hazard::NotAlone, _) => {
            (BadRequest, "a change to a store or a model needs a request of its own")
        }
        (Hazard::TooManyConditions, _) => (
            BadRequest,
            "a request may write 4 MiB of context, with about 100 bytes more for each condition and 32 for each value; split it",
        ),
        (Hazard::DropsAction, _) => (Conflict, "it leaves out an action that the role has"),
        (Hazard::Shortens, _) => (Conflict, Safeguard::ADDS_NOTHING),
        (Hazard::NoStore, _) => (NotFound, "there is no such store"),
        (Hazard::AmbiguousStore, _) => {
            (Conflict, "several stores have that name; use an id, or delete the others")
        }
        (Hazard::HasTuples, _) => (
            Conflict,
            "that relation has tuples of its own; delete them, unbind it, or bind another",
        ),
        (Hazard::Bound, _) => return (Conflict, of_bound_tuple(op)),
        (Hazard::Copying, Some(Op::BindGroups { .. } | Op::Bind { .. })) => {
            (Unavailable, "the memberships are being copied or removed; send it again")
        }
        (Hazard::Copying, Some(Op::Join { .. })) => {
            (Unavailable, "memberships are being copied to a store; send it again, or in parts")
        }
        (Hazard::Sweeping, _) => (Unavailable, "a large change is being swept; send it again"),
        (Hazard::LiftsBlock, _) => (
            ProblemKind::LiftsLockout,
            "unbinding removes the memberships from the store, and blocks may depend on them",
        ),
        (Hazard::NoModel, _) => (NotFound, "the store has no model, or none with that id"),
        (Hazard::NewestModel, _) => {
            (Conflict, "the newest model cannot be retired; write another first")
        }
        (Hazard::NameTaken, _) => {
            (Conflict, "another store has that name, or it is spelled like an id")
        }
        (Hazard::IdTaken, _) => {
            (Conflict, "that id is in use, or its store is still being deleted")
        }
        (Hazard::Copying, _) => {
            (Unavailable, "tuples that this model reads are being indexed or copied; send it again")
        }
        (Hazard::CannotBind, Some(Op::Bind { prefix, .. })) if !prefix.starts_with(ALL_GROUPS) => {
            (Conflict, "the prefix of the groups must start with `group/`")
        }
        (Hazard::CannotBind, _) => (
            Conflict,
            "the newest model's type `group` must have that relation, and admit `user` in it; and the store must be bound to no other",
        ),
        (Hazard::Full, _) => {
            return (
                Conflict,
                format!("there may be {MAX_STORES} stores, of {MAX_LABELS} kinds of tuple"),
            );
        }
        (_, Some(Op::WriteModel { definition, .. })) => {
            return (
                InvalidModel,
                Plan::compile(definition).err().map(|it| it.to_string()).unwrap_or_default(),
            );
        }
        _ => {
            return op
                .and_then(Op::tuple)
                .map_or((BadRequest, String::new()), |it| of_tuple(hazard, it));
        }
    };
    (kind, detail.to_owned())
}

/// What is wrong with a change that concerns a supplied relation or a copy, if this is one.
fn of_supply(hazard: Hazard, op: Option<&Op<'_>>) -> Option<(ProblemKind, String)> {
    use ProblemKind::Conflict;
    let (kind, detail) = match (hazard, op) {
        (Hazard::CannotClose, _) => (Conflict, "only a store that has no model yet can be closed"),
        (Hazard::NotOnePerson, _) => (
            Conflict,
            "one of these users has a slash, or differs only in case from a group of this cluster",
        ),
        (Hazard::HasTuples, Some(Op::Supply { .. })) => (
            Conflict,
            "that relation has tuples; have every check bring its links, and then delete them",
        ),
        (Hazard::CannotSupply, Some(Op::WriteModel { .. } | Op::RollBackModel { .. })) => (
            Conflict,
            "a supplied relation may admit no wildcard and no condition; `unsupply` it first",
        ),
        (Hazard::CannotSupply, _) => (
            Conflict,
            "name a relation as `type#relation`; it must take tuples, admit no wildcard and no condition, and not follow the directory",
        ),
        (Hazard::Supplied, _) => (
            Conflict,
            "that relation is supplied: its links live in the application's rows, and come with each check",
        ),
        (Hazard::LiftsBlock, Some(Op::Supply { .. })) => (
            ProblemKind::LiftsLockout,
            "blocks depend on that relation, and a check that brings no link would no longer fail",
        ),
        _ => return None,
    };
    Some((kind, detail.to_owned()))
}

/// The directory knows the tuple's ends by their plain names.
fn of_bound_tuple(op: Option<&Op<'_>>) -> String {
    let ends = op.and_then(Op::ends);
    let names = ends.map(|[user, group]| format!(", for {:?} and {:?}", &*user, &*group));
    let names = names.unwrap_or_default();
    format!("that relation follows the directory; use `join` or `leave` instead{names}")
}

fn of_tuple(hazard: Hazard, key: TupleKey<'_>) -> (ProblemKind, String) {
    use ProblemKind::{Conflict, InvalidTuple};
    let (kind, why) = match (hazard, key.parse()) {
        (_, Err(malformed)) => (InvalidTuple, &*malformed.to_string()),
        (Hazard::TupleExists, _) => (Conflict, "it exists already"),
        (Hazard::DropsCondition, _) => (
            Conflict,
            "it exists with a condition, which this would remove; if that is meant, send `\"old_condition\": \"remove\"` (`grant --remove-condition`)",
        ),
        (Hazard::OtherCondition, _) => {
            (Conflict, "it exists already, with another condition, context or expiry")
        }
        (Hazard::NoTuple, _) => (Conflict, "it does not exist"),
        (Hazard::UnknownRelation, _) => {
            (InvalidTuple, "the model does not define this relation for the object's type")
        }
        (Hazard::NeedsCondition, _) => (InvalidTuple, "the model demands a condition"),
        (Hazard::ConditionNotAdmitted, _) => {
            (InvalidTuple, "the relation does not admit this kind of user with this condition")
        }
        (Hazard::UnknownParameter, _) => {
            (InvalidTuple, "its context names something that is no parameter of its condition")
        }
        (Hazard::MistypedParameter, _) => {
            (InvalidTuple, "a value in its context is not of the type that its condition declares")
        }
        (Hazard::ImplicitTuple, _) => (InvalidTuple, "a userset is in itself without a tuple"),
        _ => (InvalidTuple, "the relation does not admit this kind of user"),
    };
    (kind, format!("the tuple {:?} {:?} {:?}: {why}", key.user, key.relation, key.object))
}

fn of_source(hazard: Hazard) -> Option<(ProblemKind, String)> {
    use ProblemKind::{BadRequest, Conflict, NotFound, PreconditionFailed};
    let (kind, detail) = match hazard {
        Hazard::SourceMisplaced => (
            BadRequest,
            "`advance_source` must be the first change, and `claim_source` or `drop_source` the only one",
        ),
        // OpenFGA's clients take a conflict to mean that the tuple is already as they want it.
        Hazard::Sourced => (
            BadRequest,
            "a source owns that relation, as `inforce status` shows: change the row in its database, \
             or lock the person out with `inforce suspend`",
        ),
        Hazard::BeyondSource => (BadRequest, "a source may change only the tuples that it owns"),
        Hazard::StaleCursor => (
            PreconditionFailed,
            "the source has been dropped, claimed by another feed, or advanced further",
        ),
        Hazard::NoSource => (NotFound, "there is no such source"),
        Hazard::NoStoreForSource => (NotFound, "no one store has that id or name"),
        Hazard::CannotSource => (
            Conflict,
            "each relation must be a `type#relation` that the store's model gives tuples, and \
             neither supplied nor bound to the directory",
        ),
        Hazard::OtherMapping => (
            Conflict,
            "the source was claimed with another store or other tables: stop every feed, and drop it first",
        ),
        Hazard::TooManySources => {
            return Some((Conflict, format!("a cluster may have {MAX_SOURCES} sources")));
        }
        _ => return None,
    };
    Some((kind, detail.to_owned()))
}
