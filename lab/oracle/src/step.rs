//! The steps that a history is made of. Each makes sense in any state, so any can be left out.

use std::fmt::{self, Display};

use strum::{IntoStaticStr, VariantNames};

use crate::model::Model;
use crate::names::{Action, Entity, Grant, Link, Name, Relation, StoreName, Tuple};

/// How far [`Step::Wait`] moves the clock, and how long emergency access lasts.
pub(crate) const WAIT_MINUTES: i64 = 10;

#[derive(Clone, Debug, IntoStaticStr, VariantNames)]
#[strum(serialize_all = "snake_case", prefix = "step: ")]
pub(crate) enum Step {
    /// An administrator's request, first as a dry run.
    Write(Request),
    /// A request's job begins. It goes on during the next steps, of which so many come `between` this
    /// and its commit.
    Stage {
        request: Request,
        between: u64,
        trouble: Trouble,
    },
    /// That job ends. It counts as its request's [`Step::Write`].
    Commit,
    Provision(Provision),
    /// OpenFGA's Write, with `on_duplicate: ignore`.
    WriteUnlessThere(NewTuple),
    BreakGlass(Emergency),
    /// One request has a `revoke_all`, and then imports a tombstone.
    OffboardAndBury(Name, NewTuple),
    Wait,
    /// The node and its cache start again from snapshots.
    Restart,
    /// The store is exported, deleted and imported.
    Reimport(StoreName),
    /// Another store has the same name for a while.
    Namesake(StoreName),
}

/// What befalls a staged request, besides the steps before its commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Trouble {
    /// If a wait comes and any of its facts can expire, it is abandoned.
    #[default]
    None,
    /// It is committed all the same.
    Lapses,
    /// Its sender is dismissed just before its last entry.
    Dismissal,
    /// It is one entry after so many plans.
    FewPlans(u32),
}

#[derive(Clone, Debug)]
pub(crate) struct Request {
    pub(crate) changes: Vec<Change>,
    /// Otherwise it waives the safeguard `lifts_lockout`.
    pub(crate) is_guarded: bool,
}

/// Each variant is named for its `op`.
#[derive(Clone, Debug, IntoStaticStr, VariantNames)]
#[strum(serialize_all = "snake_case", prefix = "op: ")]
pub(crate) enum Change {
    Grant(Grant, Lifetime),
    Revoke(Grant),
    Join(Link),
    Leave(Link),
    DefineRole {
        role: Action,
        actions: Vec<Action>,
    },
    SetParent(Link),
    UnsetParent(Link),
    Suspend(Name),
    Resume(Name),
    RevokeAll(Name),
    WriteTuple(NewTuple),
    DeleteTuple(StoreName, Tuple),
    CreateStore(StoreName),
    DeleteStore(StoreName),
    WriteModel(StoreName, Model),
    /// Retires the oldest model.
    RetireModel(StoreName),
    BindGroups {
        store: StoreName,
        is_bound: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lifetime {
    Permanent,
    /// From the request's own time. It may be over already.
    Minutes(i64),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct NewTuple {
    pub(crate) store: StoreName,
    pub(crate) tuple: Tuple,
    pub(crate) condition: Option<Shift>,
    pub(crate) lifetime: Lifetime,
}

/// A person takes `reader` on a resource, or on that object in a store.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Emergency {
    pub(crate) person: Entity,
    pub(crate) resource: Name,
    pub(crate) store: Option<StoreName>,
    /// The relation whose tuple is written.
    pub(crate) via: Relation,
}

/// The condition `on_shift`, with the tuple's own context.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Shift {
    pub(crate) until: Option<i64>,
}

/// A request of the identity provider's. A resource is given by the name that it has at the time.
#[derive(Clone, Copy, Debug, IntoStaticStr, VariantNames)]
#[strum(serialize_all = "snake_case", prefix = "scim: ")]
pub(crate) enum Provision {
    Create(Entity),
    Delete(Entity),
    Rename { old: Entity, new: Entity },
    Activate(Entity),
    Deactivate(Entity),
    AddMember(Link<Entity>),
    RemoveMember(Link<Entity>),
}

/// The names that a change or a fact has as its subjects and groups, and as its resources.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mentions {
    pub(crate) subjects: Vec<Entity>,
    pub(crate) resources: Vec<Entity>,
}

impl Step {
    pub(crate) fn mentions(&self, entity: Entity) -> bool {
        let has = |it: Mentions| it.subjects.contains(&entity) || it.resources.contains(&entity);
        match *self {
            Self::Write(ref request) => request.changes.iter().map(Change::mentions).any(has),
            Self::Provision(
                Provision::Rename { new: other, .. }
                | Provision::AddMember(Link { below: other, .. }),
            ) if other == entity => true,
            Self::Provision(provision) => provision.target() == entity,
            Self::WriteUnlessThere(new) => new.tuple.mentions(entity),
            Self::BreakGlass(emergency) => emergency.person == entity,
            Self::OffboardAndBury(name, new) => name.entity == entity || new.tuple.mentions(entity),
            Self::Wait | Self::Restart | Self::Reimport(_) | Self::Namesake(_) => false,
            Self::Stage { .. } | Self::Commit => false,
        }
    }
}

impl Change {
    pub(crate) fn expires(&self) -> bool {
        use Lifetime::Minutes;
        matches!(
            self,
            Self::Grant(_, Minutes(_)) | Self::WriteTuple(NewTuple { lifetime: Minutes(_), .. })
        )
    }

    /// The same change, as it would be spelled so many `minutes` later.
    pub(crate) fn age(&mut self, minutes: i64) {
        use Lifetime::Minutes;
        if let Self::Grant(_, Minutes(left))
        | Self::WriteTuple(NewTuple { lifetime: Minutes(left), .. }) = self
        {
            *left -= minutes;
        }
    }

    pub(crate) fn mentions(&self) -> Mentions {
        let of = |subjects: &[Name], resources: &[Name]| Mentions {
            subjects: subjects.iter().map(|it| it.entity).collect(),
            resources: resources.iter().map(|it| it.entity).collect(),
        };
        match *self {
            Self::Grant(it, _) | Self::Revoke(it) => of(&[it.subject], &[it.resource]),
            Self::Join(it) | Self::Leave(it) => of(&[it.below, it.above], &[]),
            Self::SetParent(it) | Self::UnsetParent(it) => of(&[], &[it.below, it.above]),
            Self::Suspend(it) | Self::Resume(it) | Self::RevokeAll(it) => of(&[it], &[]),
            Self::WriteTuple(NewTuple { tuple, .. }) | Self::DeleteTuple(_, tuple) => {
                of(tuple.user.subject().as_slice(), &[tuple.object.plain()])
            }
            _ => Mentions::default(),
        }
    }

    pub(crate) fn op(&self) -> &'static str {
        <&str>::from(self).trim_start_matches("op: ")
    }
}

impl Emergency {
    /// The check of grants that says whether the person may.
    pub(crate) fn right(self) -> Grant {
        let action =
            if self.via == Relation::Reader { Action::TakeReader } else { Action::TakeTreats };
        Grant { subject: self.person.plain(), action, resource: self.resource }
    }
}

impl Lifetime {
    pub(crate) fn end(self, now_ms: u64) -> Option<u64> {
        match self {
            Self::Permanent => None,
            Self::Minutes(minutes) => Some(now_ms.saturating_add_signed(minutes * 60_000)),
        }
    }
}

impl Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = <&str>::from(self).trim_start_matches("step: ");
        match self {
            Self::Write(Request { changes, is_guarded }) => {
                let changes =
                    Vec::from_iter(changes.iter().map(Change::to_string)).join(";\n     ");
                write!(f, "{changes}{}", if *is_guarded { "" } else { " (waive: lifts_lockout)" })
            }
            Self::Provision(provision) => write!(f, "SCIM: {provision:?}"),
            Self::WriteUnlessThere(new) => write!(f, "{kind} {new}"),
            Self::BreakGlass(emergency) => write!(f, "{emergency:?}"),
            Self::OffboardAndBury(name, new) => write!(f, "{kind} {name}, {new}"),
            Self::Stage { request, trouble, .. } => {
                write!(f, "{kind} ({trouble:?}) {}", Self::Write(request.clone()))
            }
            Self::Wait | Self::Restart | Self::Commit => f.write_str(kind),
            Self::Reimport(store) | Self::Namesake(store) => write!(f, "{kind} {store}"),
        }
    }
}

impl Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ", self.op())?;
        match self {
            Self::Grant(grant, lifetime) => write!(f, "{grant}{lifetime}"),
            Self::Revoke(grant) => write!(f, "{grant}"),
            Self::Join(link)
            | Self::Leave(link)
            | Self::SetParent(link)
            | Self::UnsetParent(link) => {
                write!(f, "{} {}", link.below, link.above)
            }
            Self::DefineRole { role, actions } => write!(f, "{role} {actions:?}"),
            Self::Suspend(name) | Self::Resume(name) | Self::RevokeAll(name) => write!(f, "{name}"),
            Self::WriteTuple(new) => write!(f, "{new}"),
            Self::DeleteTuple(store, tuple) => write!(f, "{store}: {tuple}"),
            Self::CreateStore(store) | Self::DeleteStore(store) | Self::RetireModel(store) => {
                write!(f, "{store}")
            }
            Self::WriteModel(store, model) => write!(f, "{store}{model}"),
            Self::BindGroups { store, is_bound } => {
                write!(f, "{store} {}", if *is_bound { "member" } else { "(none)" })
            }
        }
    }
}

impl Display for NewTuple {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}{}", self.store, self.tuple, self.lifetime)?;
        self.condition.map_or(Ok(()), |shift| write!(f, " with {shift:?}"))
    }
}

impl Display for Lifetime {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Permanent => Ok(()),
            Self::Minutes(minutes) => write!(f, " for {minutes} min"),
        }
    }
}
