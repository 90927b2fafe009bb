//! Plans, as JSON both ways: a binding keeps a plan's text, and hands it back to have it rendered.

use inforce_api::PlanFormat;
use inforce_worker::filter::{Columns, Filter, Table};
use inforce_worker::{Began, FilterQuestion, Plan, Token};
use serde::{Deserialize, Serialize};

use crate::{Failure, Handle, demand, will_ask_again};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Asked {
    subject: String,
    action: String,
    #[serde(rename = "type")]
    kind: String,
    #[serde(default)]
    columns: Columns,
}

/// It keeps its columns, since rendering must know which of them are `many`.
#[derive(Serialize, Deserialize)]
struct Planned {
    position: u64,
    token: Token,
    filter: Filter,
    columns: Columns,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Rendering {
    format: PlanFormat,
    #[serde(default)]
    table: Table,
    placeholder: Option<String>,
}

/// Takes a `subject`, an `action`, a `type` and `columns`, as `POST /v1/plan` does, and gives a
/// `position`, a `token` and a `filter`. The other arguments are those of [`check`](crate::check).
pub fn plan(
    handle: &Handle,
    question: &[u8],
    at_least: Option<&str>,
    wait_ms: u32,
    began: &mut Began,
) -> Result<String, Failure> {
    let Asked { subject, action, kind, columns } =
        serde_json::from_slice(question).map_err(Failure::bad_setting)?;
    let question = FilterQuestion {
        subject: &subject,
        action: &action,
        kind: &kind,
        columns: &columns,
        scope: handle.store_scope(),
    };
    let cache = &*handle.cache;
    let demand = demand(at_least, wait_ms)?;
    handle.begin(began);
    let planned = if will_ask_again(wait_ms) {
        cache.attempt_plan(&question, demand, began)
    } else {
        cache.conclude_plan(&question, demand, began)
    };
    let Plan { filter, token, .. } = planned.map_err(|error| Failure::of(cache, error))?;
    Ok(json(&Planned { position: token.position.0, token, filter, columns }))
}

/// Takes what [`plan`] gave, and a `format`, a `table` and a `placeholder` as `POST /v1/plan` does.
/// Gives SQL's `text` and `params`, or else the tree.
pub fn render(plan: &[u8], rendering: &[u8]) -> Result<String, Failure> {
    let Planned { filter, columns, .. } =
        serde_json::from_slice(plan).map_err(Failure::bad_setting)?;
    let Rendering { format, table, placeholder } =
        serde_json::from_slice(rendering).map_err(Failure::bad_setting)?;
    let rendered = format.render(&filter, &columns, &table, placeholder.as_deref());
    Ok(json(&rendered.map_err(Failure::bad_setting)?))
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("every key is a string")
}
