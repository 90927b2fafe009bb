//! The few people, groups and things of the small world, and how the product spells them.

use std::fmt::{self, Display};
use std::str::FromStr;

use anyhow::{Context, Error, Result};
use strum::{Display, EnumString, IntoStaticStr, VariantArray};

use self::Entity::{
    Adoptable, Ana, Bo, Cy, Day, Deactivated, Locums, Night, Nurses, Patient17, Patient18, Staff,
    Stranger, Ward,
};

/// Anything that has a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
pub(crate) enum Entity {
    Ana,
    Bo,
    Cy,
    /// Nothing ever mentions this user, who so has just what `user:*` gives.
    Stranger,
    Nurses,
    Staff,
    Locums,
    Night,
    Day,
    Ward,
    Patient17,
    Patient18,
    Deactivated,
    Adoptable,
}

pub(crate) const PEOPLE: [Entity; 3] = [Ana, Bo, Cy];
pub(crate) const GROUPS: [Entity; 3] = [Nurses, Staff, Locums];

/// The type of an [`Entity`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Display, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Type {
    User,
    Group,
    Team,
    Ward,
    Patient,
    Scim,
}

impl Entity {
    pub(crate) fn all_of(kind: Type) -> impl Iterator<Item = Self> + Clone {
        Self::VARIANTS.iter().copied().filter(move |it| it.kind() == kind)
    }

    pub(crate) fn kind(self) -> Type {
        match self {
            Ana | Bo | Cy | Stranger => Type::User,
            Nurses | Staff | Locums => Type::Group,
            Night | Day => Type::Team,
            Ward => Type::Ward,
            Patient17 | Patient18 => Type::Patient,
            Deactivated | Adoptable => Type::Scim,
        }
    }

    pub(crate) fn id(self) -> &'static str {
        self.typed().as_str().split_once(':').expect("it has a type").1
    }

    /// As in `ana` and `group/nurses`.
    pub(crate) const fn plain(self) -> Name {
        Name { entity: self, is_typed: false }
    }

    /// As in `user:ana` and `group:nurses`.
    pub(crate) const fn typed(self) -> Name {
        Name { entity: self, is_typed: true }
    }
}

/// One of the 2 spellings of an entity. To grants, those are different names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Name {
    pub(crate) entity: Entity,
    pub(crate) is_typed: bool,
}

/// The names that can be given a grant or a group.
pub(crate) const SUBJECTS: [Name; 9] = [
    Ana.plain(),
    Bo.plain(),
    Cy.plain(),
    Nurses.plain(),
    Staff.plain(),
    Locums.plain(),
    Night.plain(),
    Ana.typed(),
    Nurses.typed(),
];

pub(crate) const RESOURCES: [Name; 4] =
    [Ward.plain(), Patient17.plain(), Patient18.plain(), Patient17.typed()];

impl Name {
    pub(crate) fn as_str(self) -> &'static str {
        let [plain, typed] = match self.entity {
            Ana => ["ana", "user:ana"],
            Bo => ["bo", "user:bo"],
            Cy => ["cy", "user:cy"],
            Stranger => ["stranger", "user:stranger"],
            Nurses => ["group/nurses", "group:nurses"],
            Staff => ["group/staff", "group:staff"],
            Locums => ["group/locums", "group:locums"],
            Night => ["team/night", "team:night"],
            Day => ["team/day", "team:day"],
            Ward => ["ward/4", "ward:4"],
            Patient17 => ["patient/17", "patient:17"],
            Patient18 => ["patient/18", "patient:18"],
            Deactivated => ["scim/deactivated", "scim:deactivated"],
            Adoptable => ["scim/adoptable", "scim:adoptable"],
        };
        if self.is_typed { typed } else { plain }
    }

    /// Whether a lock-out of this name covers `other`.
    pub(crate) fn covers(self, other: Self) -> bool {
        self == other || self.entity.plain() == other
    }
}

/// An action or a role.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Display,
    EnumString,
    IntoStaticStr,
    VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Action {
    Reader,
    Nurse,
    #[strum(serialize = "break-glass:reader")]
    TakeReader,
    #[strum(serialize = "break-glass:treats")]
    TakeTreats,
}

/// A grant, or a check of grants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Grant {
    pub(crate) subject: Name,
    pub(crate) action: Action,
    pub(crate) resource: Name,
}

impl Grant {
    pub(crate) fn parse(subject: &str, action: &str, resource: &str) -> Result<Self> {
        Ok(Self { subject: subject.parse()?, action: action.parse()?, resource: resource.parse()? })
    }

    /// Every check of grants that there is.
    pub(crate) fn all() -> impl Iterator<Item = Self> + Clone {
        SUBJECTS.into_iter().flat_map(|subject| {
            Action::VARIANTS.iter().flat_map(move |&action| {
                RESOURCES.map(|resource| Self { subject, action, resource })
            })
        })
    }
}

/// A member and its group, or a resource and its parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Link<T = Name> {
    pub(crate) below: T,
    pub(crate) above: T,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Display,
    EnumString,
    IntoStaticStr,
    VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum StoreName {
    Hospital,
    Clinic,
    Cafe,
    Pharmacy,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Display, EnumString, IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Relation {
    Member,
    Unit,
    Treats,
    Blocked,
    Reader,
    Auditor,
}

/// The user of a tuple.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum User {
    One(Entity),
    /// The userset `type:id#member`.
    Members(Entity),
    /// The user whose id is a typed name, as in `user:user:ana`. Only a binding writes such a tuple.
    Literal(Entity),
    /// The wildcard `user:*`.
    Everybody,
}

impl User {
    /// The users whose checks are compared.
    pub(crate) fn all() -> impl Iterator<Item = Self> + Clone {
        let sets = Entity::all_of(Type::Group).chain(Entity::all_of(Type::Team));
        Entity::all_of(Type::User).map(Self::One).chain(sets.map(Self::Members))
    }

    pub(crate) fn entity(self) -> Option<Entity> {
        match self {
            Self::One(entity) | Self::Members(entity) => Some(entity),
            Self::Literal(_) | Self::Everybody => None,
        }
    }

    /// The name that it has among grants and groups.
    pub(crate) fn subject(self) -> Option<Name> {
        if let Self::Literal(entity) = self {
            Some(entity.typed())
        } else {
            self.entity().map(Entity::plain)
        }
    }
}

/// A tuple, or a check under a model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tuple {
    pub(crate) object: Entity,
    pub(crate) relation: Relation,
    pub(crate) user: User,
}

impl Tuple {
    pub(crate) fn parse(user: &str, relation: &str, object: &str) -> Result<Self> {
        let object = object.parse::<Name>()?.entity;
        Ok(Self { object, relation: relation.parse()?, user: user.parse()? })
    }

    pub(crate) fn mentions(self, entity: Entity) -> bool {
        self.object == entity || self.user.entity() == Some(entity)
    }
}

impl FromStr for Name {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut names = Entity::VARIANTS.iter().flat_map(|it| [it.plain(), it.typed()]);
        names.find(|it| it.as_str() == text).with_context(|| format!("nobody is called {text}"))
    }
}

impl FromStr for User {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match text.strip_suffix("#member") {
            Some(set) => Self::Members(set.parse::<Name>()?.entity),
            None if text == "user:*" => Self::Everybody,
            None if text.matches(':').count() > 1 => {
                Self::Literal(text["user:".len()..].parse::<Name>()?.entity)
            }
            None => Self::One(text.parse::<Name>()?.entity),
        })
    }
}

impl Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Display::fmt(self, f)
    }
}

impl Display for Grant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} {}", self.subject, self.action, self.resource)
    }
}

impl Display for User {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::One(entity) => write!(f, "{}", entity.typed()),
            Self::Members(entity) => write!(f, "{}#member", entity.typed()),
            Self::Literal(entity) => write!(f, "user:{}", entity.typed()),
            Self::Everybody => f.write_str("user:*"),
        }
    }
}

impl Display for Tuple {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} {}", self.user, self.relation, self.object.typed())
    }
}
