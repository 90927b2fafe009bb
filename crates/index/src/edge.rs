//! The state as a graph: names have ids, and edges join them.

use inforce_model::{Object, Tuple};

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
    /// Subjects and groups, and the objects of tuples.
    Subject,
    /// Actions and roles, and under reserved names the records of [plans](crate::relate::plan).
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
/// except for those of [`Relation::TWO_WAY`].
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
    /// From a plain user to the objects of its tuples. This is those tuples' home.
    Objects,
    /// From an object to the usersets and wildcards of its tuples. This is those tuples' home.
    Usersets,
    /// Mirrors the `Objects` that `from` follows, at the object.
    Links,
    /// Mirrors the `Usersets` that nest a group in its own relation, at the inner group.
    Nestings,
    /// The entries of a store, a model or a definition: see [`plan`](crate::relate::plan).
    Plan,
    /// The reverse of `Objects`.
    Users,
    /// The reverse of `Usersets`.
    Shares,
    /// From a record among the actions to the pieces of its [`text`](crate::relate::text).
    Text,
    /// Beside a tuple at its home, which then grants nothing and still blocks whom it blocked.
    Tombstones,
    /// Holds only [`Edge::CLOCK`].
    Clock,
    /// Holds only [`Edge::DEPARTING`].
    Departing,
    /// What is known of a label: its [`Edge::denial`], [`Edge::wildcard`] and [`Edge::supplied`].
    Traits,
    /// A subject's [`Edge::departure`], and the [`Edge::renewal`] of each tuple written since.
    Departures,
    /// Holds only [`Edge::COMMITTED`].
    Committed,
    /// Only a scoped copy has these, which say what it lacks.
    Withheld,
    /// Holds an [`Edge::person`], and each [`Edge::spelling`] of that person's name.
    Spellings,
    /// From a subject to that record, if the person has several: [`Edge::spelling_of`].
    Person,
}

impl Relation {
    /// Every relation, in order.
    pub const ALL: [Self; 26] = [
        Self::Grants,
        Self::Groups,
        Self::Suspended,
        Self::Roles,
        Self::Parents,
        Self::Holders,
        Self::Members,
        Self::Actions,
        Self::Children,
        Self::Objects,
        Self::Usersets,
        Self::Links,
        Self::Nestings,
        Self::Plan,
        Self::Users,
        Self::Shares,
        Self::Text,
        Self::Tombstones,
        Self::Clock,
        Self::Departing,
        Self::Traits,
        Self::Departures,
        Self::Committed,
        Self::Withheld,
        Self::Spellings,
        Self::Person,
    ];

    /// The relations whose reverses every region holds too. Checks walk roles both ways, and
    /// filters walk down from a parent and up from a userset. No set of these ever ends whole.
    pub const TWO_WAY: [Self; 3] = [Self::Roles, Self::Parents, Self::Usersets];

    /// The space that its edges leave from.
    pub const fn space(self) -> Space {
        match self {
            Self::Grants | Self::Groups | Self::Suspended | Self::Members => Space::Subject,
            Self::Objects | Self::Usersets | Self::Links | Self::Nestings => Space::Subject,
            Self::Users | Self::Shares | Self::Tombstones | Self::Departures => Space::Subject,
            Self::Departing | Self::Traits | Self::Committed | Self::Withheld => Space::Action,
            Self::Roles | Self::Actions | Self::Plan | Self::Text | Self::Clock => Space::Action,
            Self::Parents | Self::Holders | Self::Children => Space::Resource,
            Self::Spellings => Space::Action,
            Self::Person => Space::Subject,
        }
    }

    /// Whether caches hold it, and not only the nodes' reverse index.
    pub const fn is_forward(self) -> bool {
        use Relation::{Actions, Children, Holders, Members, Shares, Users};
        !matches!(self, Holders | Members | Actions | Children | Users | Shares)
    }

    /// Whether its edges are tuples: `to` is then a label, and `action` is the other end.
    pub const fn holds_tuples(self) -> bool {
        use Relation::{Links, Nestings, Objects, Shares, Users, Usersets};
        matches!(self, Objects | Usersets | Links | Nestings | Users | Shares)
    }

    /// The set that is a tuple's home, whose record has that, and the tuple's other end.
    pub fn home_of(Tuple { user, object, .. }: Tuple<'_>) -> (Self, [Object<'_>; 2]) {
        if user.relation.is_some() || user.is_wildcard() {
            (Self::Usersets, [object, user.object])
        } else {
            (Self::Objects, [user.object, object])
        }
    }

    const fn reversed(self) -> Option<Self> {
        match self {
            Self::Suspended | Self::Links | Self::Nestings | Self::Plan | Self::Text => None,
            Self::Tombstones | Self::Departing | Self::Traits | Self::Departures => None,
            Self::Withheld | Self::Spellings | Self::Person => None,
            Self::Clock | Self::Committed => Some(self),
            Self::Objects => Some(Self::Users),
            Self::Usersets => Some(Self::Shares),
            Self::Users => Some(Self::Objects),
            Self::Shares => Some(Self::Usersets),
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
    /// The action or role of a grant. For [tuples](Relation::holds_tuples), their other end.
    pub action: Id,
}

impl Edge {
    /// Its [expiry](crate::Expiry) is the state's clock. It mentions no name, and is its own
    /// reverse, since the reverse index needs the clock too.
    pub const CLOCK: Self = Self::link(Relation::Clock, Id(0), Id(0));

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

    /// `subject` is locked out by the suspension of its typed name, as `ana` is by that of
    /// `user:ana`. This is an edge of its own, so that each suspension can end without the other.
    pub const fn covering_suspension(subject: Id) -> Self {
        Self::link(Relation::Suspended, subject, Id(1))
    }

    /// Says that the store has no tuple of `label`, since each question brings those that it needs.
    pub const fn supplied(label: Id) -> Self {
        Self::link(Relation::Traits, label, Id(2))
    }

    /// The same fact, seen from its other end. A suspension has no other end.
    pub fn reversed(self) -> Option<Self> {
        let relation = self.relation.reversed()?;
        Some(if relation.holds_tuples() {
            Self::tuple(relation, self.action, self.to, self.from)
        } else {
            Self { relation, from: self.to, to: self.from, action: self.action }
        })
    }

    /// A tuple in the record of `from`. Its label comes first, so a label's tuples lie together.
    pub const fn tuple(relation: Relation, from: Id, label: Id, other_end: Id) -> Self {
        Self { relation, from, to: label, action: other_end }
    }

    /// The mirror of a tuple that is at its home.
    pub const fn mirrored(self) -> Option<Self> {
        match self.relation {
            Relation::Objects => {
                Some(Self::tuple(Relation::Links, self.action, self.to, self.from))
            }
            Relation::Usersets => {
                Some(Self::tuple(Relation::Nestings, self.action, self.to, self.from))
            }
            _ => None,
        }
    }

    /// The tuple that this edge mirrors or reverses, or else the edge itself.
    #[must_use]
    pub const fn at_home(self) -> Self {
        match self.relation {
            Relation::Links | Relation::Users => {
                Self::tuple(Relation::Objects, self.action, self.to, self.from)
            }
            Relation::Nestings | Relation::Shares => {
                Self::tuple(Relation::Usersets, self.action, self.to, self.from)
            }
            _ => self,
        }
    }

    /// The edge that makes a tombstone of a tuple that is at its home. The tuple's own edges stay.
    #[must_use]
    pub const fn tombstone(self) -> Self {
        Self { relation: Relation::Tombstones, ..self }
    }

    pub(crate) const fn key(self) -> Key {
        Key::new(self.to, self.action)
    }

    pub(crate) const fn with_key(relation: Relation, from: Id, key: Key) -> Self {
        Self { relation, from, to: key.to(), action: key.action() }
    }
}

/// The names that an edge keeps in use.
pub fn mentioned_by(edge: Edge) -> impl Iterator<Item = (Space, Id)> {
    use Space::{Action, Resource, Subject};
    let spaces: &[Space] = match edge.relation {
        Relation::Grants => &[Subject, Resource, Action],
        Relation::Holders => &[Resource, Subject, Action],
        Relation::Suspended | Relation::Departures => &[Subject],
        Relation::Groups | Relation::Members => &[Subject, Subject],
        Relation::Roles | Relation::Actions => &[Action, Action],
        Relation::Parents | Relation::Children => &[Resource, Resource],
        Relation::Objects
        | Relation::Usersets
        | Relation::Links
        | Relation::Nestings
        | Relation::Users
        | Relation::Shares
        | Relation::Tombstones => &[Subject, Action, Subject],
        Relation::Plan => &[Action],
        Relation::Clock | Relation::Departing | Relation::Traits | Relation::Committed => &[],
        Relation::Spellings if edge == Edge::person(edge.from) => &[Action],
        Relation::Withheld | Relation::Spellings | Relation::Person => &[],
        Relation::Text => &[Action, Action],
    };
    // The target of a text's edge is only a number.
    let second = if edge.relation == Relation::Text { edge.action } else { edge.to };
    spaces.iter().copied().zip([edge.from, second, edge.action])
}

/// An edge within the set of its owner and relation. Keys sort by target, then by action.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(pub(crate) u64);

impl Key {
    pub(crate) const FIRST: Self = Self(0);

    pub(crate) const fn new(to: Id, action: Id) -> Self {
        Self((to.0 as u64) << 32 | action.0 as u64)
    }

    pub(crate) const fn successor(self) -> Self {
        Self(self.0 + 1)
    }

    pub(crate) const fn to(self) -> Id {
        Id((self.0 >> 32) as u32)
    }

    pub(crate) const fn action(self) -> Id {
        Id(self.0 as u32)
    }
}
