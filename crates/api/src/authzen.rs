//! The messages of OpenID AuthZEN 1.0. Unknown fields are ignored, as it demands. So are
//! `properties` and `context`, unless a store answers: its conditions read them.

mod objects;

use inforce_model::User;
use inforce_protocol::Position;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use serde_json::{Map, Value};
use utoipa::ToSchema;

use crate::{
    Check, ChecksReply, Grant, MAX_CHECKS, Name, Problem, TypedId, Verdict, bounded, or_default,
};

/// A subject or a resource. A search leaves out the id of what it looks for.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, remote = "Self")]
pub struct Entity {
    /// Such as `user` or `ward`. It has no slash.
    #[serde(rename = "type")]
    pub kind: String,
    /// Which one.
    #[serde(deserialize_with = "or_default")]
    pub id: String,
    /// For a store's conditions, where each is the parameter `subject_KEY` or `resource_KEY`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub properties: Option<Box<RawValue>>,
}

/// What a subject does.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, remote = "Self")]
pub struct Action {
    /// An action or a role.
    pub name: String,
    /// For a store's conditions, where each is the parameter `action_KEY`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub properties: Option<Box<RawValue>>,
}

/// May this subject do this action to this resource?
#[derive(Clone, Debug, Default, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct Evaluation {
    /// Who acts.
    pub subject: Option<Entity>,
    /// What they do.
    pub action: Option<Action>,
    /// What they do it to.
    pub resource: Option<Entity>,
    /// Parameters for a store's conditions. They override the properties.
    #[schema(value_type = Option<Object>)]
    pub context: Option<Box<RawValue>>,
}

/// Many evaluations, all answered at one position or all refused.
#[derive(Clone, Debug, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct Evaluations {
    /// For the evaluations that have none.
    pub subject: Option<Entity>,
    /// For the evaluations that have none.
    pub action: Option<Action>,
    /// For the evaluations that have none.
    pub resource: Option<Entity>,
    /// For the evaluations that have none.
    #[schema(value_type = Option<Object>)]
    pub context: Option<Box<RawValue>>,
    /// With none, the request is a single evaluation. A malformed one spoils only itself.
    #[serde(default, deserialize_with = "evaluations")]
    #[schema(value_type = Vec<Evaluation>, max_items = 1_000)]
    pub evaluations: Vec<Box<RawValue>>,
    /// When to stop.
    #[serde(default, deserialize_with = "or_default")]
    pub options: Options,
}

fn evaluations<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Box<RawValue>>, D::Error> {
    #[derive(Default, Deserialize)]
    #[serde(transparent)]
    struct Listed(
        #[serde(deserialize_with = "bounded::list::<MAX_CHECKS, _, _>")] Vec<Box<RawValue>>,
    );
    or_default(from).map(|Listed(all)| all)
}

/// How to go through many evaluations.
#[derive(Clone, Copy, Debug, Default, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct Options {
    /// When to stop.
    #[serde(default, deserialize_with = "or_default")]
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

impl Decision {
    /// The answer to the only check of a request.
    pub fn of(reply: &ChecksReply) -> Self {
        let decision = reply.decisions[0] == Verdict::Allow;
        Self { decision, context: Context::Position(reply.position) }
    }

    /// Stands for one of many evaluations that has failed by itself.
    pub fn failed(Problem { status, detail: message, .. }: Problem) -> Self {
        Self { decision: false, context: Context::Error { status, message } }
    }
}

/// How a decision came about.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Context {
    /// It was made at this position.
    Position(Position),
    /// One of many evaluations was malformed or has no answer, which makes it `false`.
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
#[serde(remote = "Self")]
pub struct Search {
    /// Who acts.
    pub subject: Entity,
    /// What they do. A search for actions has none.
    #[serde(default, deserialize_with = "or_default")]
    pub action: Action,
    /// What they do it to.
    pub resource: Entity,
    /// Which results to list.
    #[serde(default, deserialize_with = "or_default")]
    pub page: PageRequest,
}

/// Which results to list.
#[derive(Clone, Debug, Default, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct PageRequest {
    /// The `next_token` of the page before.
    pub token: Option<String>,
    /// The most results on the page: 1,000 unless told, and 10,000 at most.
    pub limit: Option<usize>,
}

/// One page of what a search found, in byte order.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
pub struct Results {
    /// How to go on.
    pub page: Page,
    /// The position that this page is as of.
    pub context: Context,
    /// What was found.
    pub results: Vec<Found>,
}

/// How to go on with a search.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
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

/// What a search finds has no properties.
impl PartialEq for Found {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Entity(one), Self::Entity(other)) => {
                one.kind == other.kind && one.id == other.id
            }
            (Self::Action(one), Self::Action(other)) => one.name == other.name,
            _ => false,
        }
    }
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

    /// The object of a model that it stands for.
    fn object(&self, what: &str) -> Result<Name, Problem> {
        let object = format!("{}:{}", self.kind, self.id);
        // A guest's id has a `#` too, and is read as no userset.
        let is_userset = self.id.contains('#')
            && !User::parse_known(&object, &|_| false).is_ok_and(|it| it.relation.is_none());
        if self.kind.contains(':') || is_userset {
            return Err(malformed(what, "a type may have no `:`, and an id no `#`"));
        }
        object.parse().map_err(|error| malformed(what, error))
    }

    fn typed(&self) -> TypedId<'_> {
        TypedId { kind: &self.kind, id: &self.id }
    }
}

impl From<TypedId<'_>> for Found {
    fn from(TypedId { kind, id }: TypedId<'_>) -> Self {
        Self::Entity(Entity { kind: kind.to_owned(), id: id.to_owned(), properties: None })
    }
}

impl Action {
    /// The action that it stands for.
    pub fn action(&self) -> Result<Name, Problem> {
        self.name.parse().map_err(|error| malformed("action", error))
    }
}

impl Evaluation {
    /// Reads one item of a batch.
    pub fn of_item(item: &RawValue) -> Result<Self, Problem> {
        serde_json::from_str(item.get()).map_err(|it| malformed("item", it))
    }

    /// The check of grants that it stands for, taking from `defaults` the parts that it lacks.
    pub fn check(&self, defaults: &Self) -> Result<Grant, Problem> {
        let (subject, action, resource) = self.parts(defaults)?;
        Ok(Grant {
            subject: subject.subject()?,
            action: action.action()?,
            resource: resource.resource()?,
        })
    }

    /// The same under a model, with the context that OpenFGA would give it. It lacks its store.
    pub fn relation_check(&self, defaults: &Self) -> Result<Check, Problem> {
        let (subject, action, resource) = self.parts(defaults)?;
        let sources = [
            ("subject_", subject.properties.as_deref()),
            ("resource_", resource.properties.as_deref()),
            ("action_", action.properties.as_deref()),
            ("", self.context.as_deref().or(defaults.context.as_deref())),
        ];
        let context = merge(sources).map_err(|error| malformed("context and properties", error))?;
        let subject = subject.object("subject")?;
        let resource = resource.object("resource")?;
        Ok(Check { context, ..Grant { subject, action: action.action()?, resource }.into() })
    }

    fn parts<'a>(
        &'a self,
        defaults: &'a Self,
    ) -> Result<(&'a Entity, &'a Action, &'a Entity), Problem> {
        fn given<'a, T>(what: &str, parts: [&'a Option<T>; 2]) -> Result<&'a T, Problem> {
            parts.into_iter().flatten().next().ok_or_else(|| malformed(what, "it is missing"))
        }
        Ok((
            given("subject", [&self.subject, &defaults.subject])?,
            given("action", [&self.action, &defaults.action])?,
            given("resource", [&self.resource, &defaults.resource])?,
        ))
    }
}

/// One context from JSON objects, each with a prefix for its keys. The last value of a key wins.
fn merge(sources: [(&str, Option<&RawValue>); 4]) -> serde_json::Result<crate::Context> {
    let mut merged = Map::new();
    for (prefix, json) in sources {
        let bounded: crate::Context = json.map_or("null", RawValue::get).parse()?;
        let values: Map<String, Value> = serde_json::from_str(&bounded)?;
        merged.extend(values.into_iter().map(|(key, value)| (format!("{prefix}{key}"), value)));
    }
    merged.try_into()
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
    Problem::bad_request(format!("{what}: {why}"))
}
