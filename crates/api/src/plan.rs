//! `POST /v1/plan` on an agent.

use inforce_model::filter::{BadTable, Column, Columns, Dialect, Field, Filter, Sql, Table};
use inforce_model::{Context, ContextualTuple, Given, Links, MAX_CONTEXTUAL_TUPLES};
use inforce_protocol::{Position, Token};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::ToSchema;

use crate::{Name, Problem, bounded, check};

/// On which rows of one type may this subject do this action?
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PlanRequest {
    /// Who acts.
    pub subject: Name,
    /// What they do.
    pub action: Name,
    /// The type of the rows, such as `chart`. Without a store, the prefix that makes a resource of
    /// a row's id, such as `chart/`.
    #[serde(rename = "type")]
    pub kind: String,
    /// The columns in which the rows name other objects, by names of your choice.
    #[serde(default, deserialize_with = "bounded::columns")]
    #[schema(value_type = std::collections::BTreeMap<String, Column>)]
    pub columns: Columns,
    /// A store's id or name. Its model then answers.
    pub store: Option<Name>,
    /// The id of one of that store's models. By default, the newest.
    pub model: Option<Name>,
    /// Values for the parameters of that model's conditions.
    #[serde(default)]
    pub context: Context,
    /// Tuples that count for this plan alone.
    #[serde(default, deserialize_with = "bounded::list::<MAX_CONTEXTUAL_TUPLES, _, _>")]
    #[schema(max_items = 100)]
    pub contextual_tuples: Vec<ContextualTuple>,
    /// Links that count in place of stored ones, as in a check. Those of the rows are `columns`.
    #[serde(default)]
    pub links: Links,
    /// A write's token: the plan is refused unless it reflects that write.
    #[schema(value_type = Option<String>)]
    pub at_least: Option<Token>,
    /// How long to wait for the cache to become current, as in a check.
    pub wait_ms: Option<u32>,
    /// The form of the reply.
    #[serde(default)]
    pub format: PlanFormat,
    /// Where `id` and each column are in the database. By default, text under the same name.
    #[serde(default, deserialize_with = "bounded::columns")]
    #[schema(value_type = std::collections::BTreeMap<String, Field>)]
    pub table: Table,
    /// The first placeholder of the SQL: `$1` (or a later number), `?` or `%s`.
    pub placeholder: Option<String>,
}

impl PlanRequest {
    /// What it asserts, if that goes with its having a store or none.
    pub fn given(&self) -> Result<Given, Problem> {
        let given = Given {
            context: self.context.clone(),
            contextual_tuples: self.contextual_tuples.clone(),
            links: self.links.clone(),
            ..Given::default()
        };
        check::fit(self.store.is_some(), self.model.is_some(), &given).map(|()| given)
    }

    /// The reply that has `filter` in the form that was asked for.
    pub fn reply(&self, filter: &Filter, token: Token) -> Result<PlanReply, Problem> {
        let Self { format, columns, table, placeholder, .. } = self;
        let rendered = format.render(filter, columns, table, placeholder.as_deref());
        let (filter, sql) = match rendered.map_err(Problem::bad_request)? {
            Rendered::Tree(tree) => (tree, None),
            Rendered::Sql(sql) => (json!(filter), Some(sql)),
        };
        let position = token.position;
        Ok(PlanReply { position, token, filter, sql, unanswerable: None, replaces: Vec::new() })
    }
}

/// A form that a filter can be given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PlanFormat {
    /// A tree of `and`, `or`, `in` and `not_in`, or else `false`.
    #[default]
    Tree,
    /// The tree that Cerbos's adapters take.
    Cerbos,
    /// SQL, each of whose parameters is an array of strings.
    Postgresql,
    /// SQL, each of whose parameters is a string.
    Sqlite,
}

/// A filter in some [`PlanFormat`].
#[derive(Serialize)]
#[serde(untagged)]
#[expect(missing_docs, reason = "the formats explain them")]
pub enum Rendered {
    Tree(Value),
    Sql(Sql),
}

impl PlanFormat {
    /// Gives this form to a `filter` that was planned for `columns`.
    pub fn render(
        self,
        filter: &Filter,
        columns: &Columns,
        table: &Table,
        placeholder: Option<&str>,
    ) -> Result<Rendered, BadTable> {
        let dialect = match self {
            Self::Tree => return Ok(Rendered::Tree(json!(filter))),
            Self::Cerbos => return filter.cerbos(columns, table).map(Rendered::Tree),
            Self::Postgresql => Dialect::Postgresql,
            Self::Sqlite => Dialect::Sqlite,
        };
        let placeholder = placeholder.map(str::parse).transpose()?;
        filter.sql(dialect, columns, table, placeholder).map(Rendered::Sql)
    }
}

/// The rows on which a check would allow the action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PlanReply {
    /// The position that it was planned at.
    pub position: Position,
    /// The same as a token.
    #[schema(value_type = String)]
    pub token: Token,
    /// `false`, `{"and": […]}`, `{"or": […]}`, `{"column", "in": […]}` or `{"column", "not_in": […]}`,
    /// unless the format is `cerbos`. No list is empty. A column with no value satisfies `not_in`.
    /// With `"any_case": true`, a `not_in` ignores case, and how accents are composed.
    pub filter: Value,
    /// The same as a condition for `WHERE`, if the format is a database's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sql: Option<Sql>,
    /// Only for a worker that falls back: why there is no filter there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unanswerable: Option<String>,
    /// Only for a worker that falls back: the histories that the token's has replaced.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaces: Vec<String>,
}
