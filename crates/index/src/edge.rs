//! The state as a graph: names have ids, and edges join them.

/// The longest name of a subject, an action or a resource.
pub const MAX_NAME_BYTES: usize = 1024;

/// Stands for a name within its [`Space`]. Ids are handed out from zero upwards, and reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub u32);

impl Id {
    /// Every id is below this, so that two of them always fit in a word.
    pub const LIMIT: u32 = 1 << 28;
}

/// A family of names. The same text in two spaces names two things.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Space {
    /// Subjects and groups.
    Subject,
    /// Actions and roles.
    Action,
    /// Resources, parents among them.
    Resource,
}

impl Space {
    /// Every space, in order.
    pub const ALL: [Self; 3] = [Self::Subject, Self::Action, Self::Resource];
}

/// For each space, a number above every id that has been used.
pub(crate) type IdLimits = [u32; Space::ALL.len()];

/// What an edge says. Checks follow the forward relations; only nodes keep the reverse ones,
/// except for `Actions`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Relation {
    /// From a subject to a resource on which it holds an action.
    Grants,
    /// From a subject to a group that it has joined.
    Groups,
    /// From a subject that is locked out, to nothing.
    Suspended,
    /// From an action to a role that includes it.
    Roles,
    /// From a resource to a parent.
    Parents,
    /// The reverse of `Grants`.
    Holders,
    /// The reverse of `Groups`.
    Members,
    /// The reverse of `Roles`. A region that holds those holds these too, since checks need both.
    Actions,
    /// The reverse of `Parents`.
    Children,
}

impl Relation {
    /// Every relation, in order.
    pub const ALL: [Self; 9] = [
        Self::Grants,
        Self::Groups,
        Self::Suspended,
        Self::Roles,
        Self::Parents,
        Self::Holders,
        Self::Members,
        Self::Actions,
        Self::Children,
    ];

    /// The space that its edges leave from.
    pub const fn space(self) -> Space {
        match self {
            Self::Grants | Self::Groups | Self::Suspended | Self::Members => Space::Subject,
            Self::Roles | Self::Actions => Space::Action,
            Self::Parents | Self::Holders | Self::Children => Space::Resource,
        }
    }

    /// Whether it is a fact of its own, and not the reverse of one.
    pub const fn is_forward(self) -> bool {
        (self as u8) < Self::Holders as u8
    }

    const fn reversed(self) -> Option<Self> {
        match self {
            Self::Suspended => None,
            Self::Grants => Some(Self::Holders),
            Self::Groups => Some(Self::Members),
            Self::Roles => Some(Self::Actions),
            Self::Parents => Some(Self::Children),
            Self::Holders => Some(Self::Grants),
            Self::Members => Some(Self::Groups),
            Self::Actions => Some(Self::Roles),
            Self::Children => Some(Self::Parents),
        }
    }
}

/// One fact. Every id that it mentions must have a name for as long as the edge exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Edge {
    /// What kind of fact it is.
    pub relation: Relation,
    /// Whose record holds it.
    pub from: Id,
    /// Where it leads.
    pub to: Id,
    /// The action or role of a grant. Zero in other relations.
    pub action: Id,
}

impl Edge {
    /// `subject` may do `action` on `resource`.
    pub const fn grant(subject: Id, action: Id, resource: Id) -> Self {
        Self { relation: Relation::Grants, from: subject, to: resource, action }
    }

    /// An edge that carries no action: a membership, a part of a role or a parent.
    pub const fn link(relation: Relation, from: Id, to: Id) -> Self {
        Self { relation, from, to, action: Id(0) }
    }

    /// `subject` is locked out.
    pub const fn suspension(subject: Id) -> Self {
        Self::link(Relation::Suspended, subject, Id(0))
    }

    /// The same fact, seen from its other end. A suspension has no other end.
    pub fn reversed(self) -> Option<Self> {
        let relation = self.relation.reversed()?;
        Some(Self { relation, from: self.to, to: self.from, action: self.action })
    }

    pub(crate) const fn key(self) -> Key {
        Key::new(self.to, self.action)
    }

    pub(crate) const fn with_key(relation: Relation, from: Id, key: Key) -> Self {
        Self { relation, from, to: key.to(), action: key.action() }
    }
}

/// An edge within the set of its owner and relation. Keys sort by target, then by action.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(pub(crate) u64);

impl Key {
    pub(crate) const FIRST: Self = Self(0);

    pub(crate) const fn new(to: Id, action: Id) -> Self {
        Self((to.0 as u64) << 32 | action.0 as u64)
    }

    pub(crate) const fn to(self) -> Id {
        Id((self.0 >> 32) as u32)
    }

    pub(crate) const fn action(self) -> Id {
        Id(self.0 as u32)
    }
}
