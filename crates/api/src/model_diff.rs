//! `POST /v1/model/diff`: what a model would change, before it is written.

use inforce_protocol::Position;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{HeldTuple, ModelJson, StoreName, Ulid};

/// A model to compare with a store's newest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ModelDiffRequest {
    /// The store's id or name.
    pub store: StoreName,
    /// The proposed model.
    pub definition: ModelJson,
}

/// What writing the proposed model would do, with the tuples as they are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ModelDiff {
    /// The position that it is as of.
    pub position: Position,
    /// The model that answers now.
    pub model: Ulid,
    /// Whether some relation was only sampled. Its counts are then minimums.
    pub is_sampled: bool,
    /// The relations whose rules differ, or those of a relation that they read.
    pub relations: Vec<RelationDiff>,
    /// The other relations, whose answers cannot change.
    pub unchanged: Vec<String>,
    /// The kinds of tuple that the present model admits, and the proposed one does not.
    pub orphans: Vec<Orphans>,
}

/// How the answers for one relation would change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RelationDiff {
    /// Such as `chart#reader`.
    pub relation: String,
    /// Which of the models have it.
    pub change: RelationChange,
    /// The checks that would become allowed.
    pub gained: Affected,
    /// The checks that would stop being allowed.
    pub lost: Affected,
    /// The checks that have no answer under one of the models, as when a condition needs a context.
    pub undecided: Affected,
    /// How many users have a tuple that could matter. A wildcard counts as one.
    pub users: u64,
    /// How many of them were compared on every object. If they are fewer, this is a sample.
    pub users_compared: u64,
    /// The supplied relations that it reads. Access through those is in no count.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<String>,
}

/// Which of two models have a relation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RelationChange {
    /// Only the proposed one.
    Added,
    /// Only the present one, so its checks would be errors.
    Removed,
    /// Both.
    Changed,
}

/// Some checks of one relation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Affected {
    /// How many there are.
    pub checks: u64,
    /// How many users they are of.
    pub users: u64,
    /// One check each, for the first few of those users.
    pub examples: Vec<AffectedCheck>,
}

/// A check of the relation in question.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AffectedCheck {
    /// Such as `user:ana`, or `user:*` for everybody whom no tuple names.
    pub user: String,
    /// Such as `chart:17`.
    pub object: String,
}

/// The tuples of one kind that would be kept, and give nobody access.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Orphans {
    /// Such as `chart#blocked@user`.
    pub kind: String,
    /// How many there are. This is never a sample.
    pub tuples: u64,
    /// Whether they can block somebody now, and would stop doing so.
    pub stops_blocking: bool,
    /// The first few.
    pub examples: Vec<HeldTuple>,
}
