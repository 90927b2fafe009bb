//! The facts around a name as they were entered, and what suspending some subjects would do.

use inforce_protocol::Position;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{HeldGrant, ListedTuple, MAX_CHANGES, Name, bounded};

/// The most items that a [`Sample`] shows.
pub const SAMPLE_SIZE: usize = 100;

/// Where the counts of a [`Reach`] stop.
pub const MAX_REACH_COUNTED: usize = 10_000;

/// Part of a list that may be too long to send.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Sample<T> {
    /// The length of the whole list.
    pub total: usize,
    /// All of the list, or 100 of it.
    pub some: Vec<T>,
}

impl<T> Default for Sample<T> {
    fn default() -> Self {
        Self { total: 0, some: Vec::new() }
    }
}

/// `GET /v1/profile`: what has been said about this name?
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ProfileQuery {
    /// What the name is.
    #[param(inline)]
    pub kind: ProfileKind,
    /// The name. One that nothing mentions has an empty profile.
    pub name: Name,
}

/// The things that have a profile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProfileKind {
    /// A person, a service or a group.
    Subject,
    /// A thing acted on.
    Resource,
    /// An action or a role. Its profile lists no grants.
    Action,
}

/// The facts around one subject or resource, with no group, role or parent spelled out.
///
/// What follows from tuples is not here: `/v1/permissions` and `/v1/holders` list that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Profile {
    /// The position that this is as of.
    pub position: Position,
    /// The subject itself, or else the nearest group of it, that is suspended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub suspended: Option<Name>,
    /// Its other spelling, if anything mentions that. It has a profile of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub also_spelled: Option<Name>,
    /// Its own groups, parents, or the roles that list it.
    pub above: Sample<Name>,
    /// Its own members, children, or actions.
    pub below: Sample<Name>,
    /// The grants that name it, and then those that name anything above it, however far.
    pub grants: Sample<HeldGrant>,
    /// The same grants, grouped. Suspensions are not taken into account.
    pub reach: Sample<Reach>,
    /// The tuples of every store that have this subject as their user. Those that can deny are first.
    pub tuples: Sample<ListedTuple>,
}

/// The grants of one action that one subject holds, or that are on one resource.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Reach {
    /// The profile's own name, or the group or parent of it that the grants name.
    pub through: Name,
    /// The action or role granted.
    pub action: Name,
    /// The actions that this role includes, at any depth. The count stops at 10,000.
    pub includes: Sample<Name>,
    /// The grants' other ends: resources in a subject's profile, and subjects in a resource's.
    pub granted: Sample<Name>,
    /// How many more resources lie under those, or members in those. The count stops at 10,000.
    pub inherited: usize,
}

/// `POST /v1/impact`: what would suspending these subjects do? It changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImpactRequest {
    /// People, services or groups.
    #[serde(deserialize_with = "bounded::list::<MAX_CHANGES, _, _>")]
    #[schema(max_items = 250_000)]
    pub subjects: Vec<Name>,
}

/// Who and what a suspension would reach.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Impact {
    /// The position that this is as of.
    pub position: Position,
    /// Those who would be locked out, however deeply nested, and have no members of their own.
    pub people: Sample<Name>,
    /// How many of those are locked out already.
    pub already_suspended: usize,
    /// The groups that would be locked out.
    pub groups: Sample<Name>,
    /// How many grants they all hold, themselves or through any group.
    pub grants: usize,
    /// What those grants are on.
    pub resources: Sample<Name>,
    /// How many tuples, in all stores, have one of them or of their groups as the user.
    pub tuples: usize,
    /// The objects of those tuples, by their names as subjects.
    pub objects: Sample<Name>,
    /// Those of them that tuples give members, whom a suspension does not reach.
    pub teams: Sample<Name>,
    /// The subjects asked about that nothing mentions, as a misspelled one would be.
    pub unknown: Sample<Name>,
}
