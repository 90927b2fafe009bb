//! The messages of OpenID AuthZEN 1.0. Unknown fields are ignored, as it demands, and so are
//! `properties` and `context`: a decision here depends on three names and nothing else.

use inforce_protocol::Position;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::{Grant, MAX_CHECKS, Name, Problem, ProblemKind, TypedId, bounded};

/// A subject or a resource. A search leaves out the id of what it looks for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Entity {
    /// Such as `user` or `ward`. It has no slash.
    #[serde(rename = "type")]
    pub kind: String,
    /// Which one.
    pub id: String,
}

/// What a subject does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Action {
    /// An action or a role.
    pub name: String,
}

/// May this subject do this action to this resource?
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize, ToSchema)]
pub struct Evaluation {
    /// Who acts.
    pub subject: Option<Entity>,
    /// What they do.
    pub action: Option<Action>,
    /// What they do it to.
    pub resource: Option<Entity>,
}

/// Many evaluations, all answered at one position or all refused.
#[derive(Clone, Debug, Deserialize, ToSchema)]
pub struct Evaluations {
    /// For the evaluations that have none.
    pub subject: Option<Entity>,
    /// For the evaluations that have none.
    pub action: Option<Action>,
    /// For the evaluations that have none.
    pub resource: Option<Entity>,
    /// With none, the request is a single evaluation. A malformed one spoils only itself.
    #[serde(default, deserialize_with = "bounded::list::<MAX_CHECKS, _, _>")]
    #[schema(value_type = Vec<Evaluation>, max_items = 1_000)]
    pub evaluations: Vec<Box<RawValue>>,
    /// When to stop.
    #[serde(default)]
    pub options: Options,
}

/// How to go through many evaluations.
#[derive(Clone, Copy, Debug, Default, Deserialize, ToSchema)]
pub struct Options {
    /// When to stop.
    #[serde(default)]
    pub evaluations_semantic: Semantic,
}

/// Which decision is the last to be listed.
#[derive(Clone, Copy, Debug, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Semantic {
    /// That of the last evaluation.
    #[default]
    ExecuteAll,
    /// The first `false`.
    DenyOnFirstDeny,
    /// The first `true`.
    PermitOnFirstPermit,
}

/// An answer. A refusal is not one: it is a 503.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Decision {
    /// Whether the subject may.
    pub decision: bool,
    /// How it came about.
    pub context: Context,
}

/// How a decision came about.
#[derive(Clone, Debug, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Context {
    /// It was made at this position.
    #[schema(value_type = u64)]
    Position(Position),
    /// One of many evaluations was malformed, which makes it `false`.
    Error {
        /// What its status would have been alone.
        status: u16,
        /// What is wrong with it.
        message: String,
    },
}

/// The answer to [`Evaluations`].
#[derive(Clone, Debug, Serialize, ToSchema)]
#[serde(untagged)]
pub enum Decisions {
    /// It listed none.
    One(Decision),
    /// It listed some.
    Many {
        /// In the same order.
        evaluations: Vec<Decision>,
    },
}

/// For which subjects, resources or actions would an evaluation be `true`?
#[derive(Clone, Debug, Deserialize, ToSchema)]
pub struct Search {
    /// Who acts.
    pub subject: Entity,
    /// What they do. A search for actions has none.
    #[serde(default)]
    pub action: Action,
    /// What they do it to.
    pub resource: Entity,
    /// Which results to list.
    #[serde(default)]
    pub page: PageRequest,
}

/// Which results to list.
#[derive(Clone, Debug, Default, Deserialize, ToSchema)]
pub struct PageRequest {
    /// The `next_token` of the page before.
    pub token: Option<String>,
    /// The most results on the page: 1,000 unless told, and 10,000 at most.
    pub limit: Option<usize>,
}

/// One page of what a search found, in byte order.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Results {
    /// How to go on.
    pub page: Page,
    /// The position that this page is as of.
    pub context: Context,
    /// What was found.
    pub results: Vec<Found>,
}

/// How to go on with a search.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Page {
    /// Empty on the last page.
    pub next_token: String,
}

/// One result of a search.
#[derive(Clone, Debug, Serialize, ToSchema)]
#[serde(untagged)]
pub enum Found {
    /// A subject or a resource.
    Entity(Entity),
    /// An action.
    Action(Action),
}

impl Entity {
    /// The subject that it stands for.
    pub fn subject(&self) -> Result<Name, Problem> {
        self.typed().subject().map_err(|error| malformed("subject", error))
    }

    /// The resource that it stands for.
    pub fn resource(&self) -> Result<Name, Problem> {
        self.typed().resource().map_err(|error| malformed("resource", error))
    }

    /// The type to search among.
    pub fn sought(&self) -> Result<&str, Problem> {
        let kind = Some(self.kind.as_str()).filter(|kind| !kind.is_empty());
        kind.ok_or_else(|| malformed("type", "it is missing"))
    }

    fn typed(&self) -> TypedId<'_> {
        TypedId { kind: &self.kind, id: &self.id }
    }
}

impl From<TypedId<'_>> for Found {
    fn from(TypedId { kind, id }: TypedId<'_>) -> Self {
        Self::Entity(Entity { kind: kind.to_owned(), id: id.to_owned() })
    }
}

impl Action {
    /// The action that it stands for.
    pub fn action(&self) -> Result<Name, Problem> {
        self.name.parse().map_err(|error| malformed("action", error))
    }
}

impl Evaluation {
    /// The check that one `item` of a batch stands for, with these as its defaults.
    pub fn check_item(&self, item: &RawValue) -> Result<Grant, Problem> {
        let item: Self = serde_json::from_str(item.get()).map_err(|it| malformed("item", it))?;
        item.check(self)
    }

    /// The check that it stands for, taking from `defaults` the parts that it lacks.
    pub fn check(&self, defaults: &Self) -> Result<Grant, Problem> {
        fn given<'a, T>(what: &str, parts: [&'a Option<T>; 2]) -> Result<&'a T, Problem> {
            parts.into_iter().flatten().next().ok_or_else(|| malformed(what, "it is missing"))
        }
        Ok(Grant {
            subject: given("subject", [&self.subject, &defaults.subject])?.subject()?,
            action: given("action", [&self.action, &defaults.action])?.action()?,
            resource: given("resource", [&self.resource, &defaults.resource])?.resource()?,
        })
    }
}

impl Semantic {
    /// Whether nothing is listed after this decision.
    pub fn stops_at(self, decision: bool) -> bool {
        matches!(
            (self, decision),
            (Self::DenyOnFirstDeny, false) | (Self::PermitOnFirstPermit, true)
        )
    }
}

fn malformed(what: &str, why: impl std::fmt::Display) -> Problem {
    Problem::new(ProblemKind::BadRequest, format!("{what}: {why}"))
}
