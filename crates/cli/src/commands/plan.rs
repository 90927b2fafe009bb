//! `inforce plan`: the filter that an application would put into its own query.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use inforce_api::{Links, Name, PlanFormat, PlanRequest};
use inforce_worker::filter::{Column, Columns, Table};
use inforce_worker::{Cache, CheckError, Demand, FilterQuestion, Scope, Token, Wait};
use serde_json::json;

use super::check::{NO_ANSWER, Neighbours};
use crate::failure::{BadInput, TRY_AGAIN};
use crate::output::Output;

/// Ask a server's cache on which rows a subject may do an action
///
/// Prints a filter for the application's own query. Exits with 0 even if that selects no row, with
/// 2 for bad usage or a question that has no answer, and with 75 if the cache refuses.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  inforce plan user:ana can_read chart --store ehr --link ward --cache /dev/shm/inforce/cache
  inforce plan ana read chart/ --link ward,kind=ward/ --format sqlite --cache /dev/shm/inforce/cache")]
pub(crate) struct Args {
    /// Who acts.
    subject: Name,
    /// What they do.
    action: Name,
    /// The type of the rows. Without --store, the prefix that makes a resource of a row's id.
    #[arg(value_name = "TYPE")]
    kind: String,
    /// Ask this store's model.
    #[arg(long)]
    store: Option<Name>,
    /// Pin the plan to one of the store's models [default: the newest]
    #[arg(long, value_name = "ID", requires = "store")]
    model: Option<Name>,
    /// Values for the parameters of the model's conditions, as a JSON object.
    #[arg(long, value_name = "JSON", requires = "store")]
    context: Option<inforce_api::Context>,
    /// A column of the rows: NAME or NAME=RELATION, and then any of ",kind=KIND", ",via=NAME" and
    /// ",many". Repeat it for each.
    #[arg(long = "link", value_name = "COLUMN", value_parser = column)]
    columns: Vec<(String, Column)>,
    /// The form of the filter.
    #[arg(long, value_name = "tree|cerbos|postgresql|sqlite", value_parser = format)]
    #[arg(default_value = "tree")]
    format: PlanFormat,
    /// Where the columns are in the database, as in {"id": {"sql": "c.id", "type": "integer"}}.
    #[arg(long, value_name = "JSON", value_parser = table)]
    table: Option<Table>,
    /// The region that this server's agent keeps.
    #[arg(long, value_name = "PATH", required_unless_present = "urls")]
    cache: Option<PathBuf>,
    /// Refuse unless the filter reflects the write that returned this token.
    #[arg(long, value_name = "TOKEN")]
    at_least: Option<Token>,
    /// Wait this long for the cache to become current, as for `inforce check`.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    wait: Option<Duration>,
    /// Record the plan in this directory, as a JSON line.
    #[arg(long, value_name = "DIR")]
    decision_log: Option<PathBuf>,
    #[command(flatten)]
    neighbours: Neighbours,
}

pub(crate) fn run(args: Args, output: Output) -> Result<ExitCode> {
    let cache = args.cache.as_ref().map_or_else(Cache::detached, Cache::open);
    let cache = cache.with_decision_log(args.decision_log.clone());
    let cache = args.neighbours.serve(cache).context(BadInput)?;
    let demand = Demand { at_least: args.at_least, wait: args.wait.map_or(Wait::Grace, Wait::For) };
    let request = args.request().context(BadInput)?;
    let given = request.given().context(BadInput)?;
    let PlanRequest { subject, action, kind, columns, store, model, .. } = &request;
    let scope = Scope::of_request(store.as_deref(), model.as_deref(), &given);
    let (decision, reason, detail, code) = match cache
        .plan(&FilterQuestion { subject, action, kind, columns, scope }, demand)
    {
        Ok(plan) => {
            let reply = request.reply(&plan.filter, plan.token).context(BadInput)?;
            let sql = reply.sql.as_ref().map(|it| format!("{}\n{}", it.text, json!(it.params)));
            output.show(&reply, sql.unwrap_or_else(|| reply.filter.to_string()))?;
            return Ok(ExitCode::SUCCESS);
        }
        Err(CheckError::NotCurrent(why)) => ("refused", why.code(), cache.explain(why), TRY_AGAIN),
        Err(CheckError::BadName(why)) => ("error", "bad_request", why.to_string(), NO_ANSWER),
        Err(CheckError::Unanswerable(why)) => ("error", why.code(), why.to_string(), NO_ANSWER),
    };
    let retryable = code == TRY_AGAIN;
    let failure =
        json!({"decision": decision, "reason": reason, "detail": detail, "retryable": retryable});
    output.confirm(&failure, format_args!("{decision}: {detail}"));
    Ok(code.into())
}

impl Args {
    fn request(self) -> Result<PlanRequest> {
        let mut columns = Columns::new();
        for (name, column) in self.columns {
            if columns.insert(name.clone(), column).is_some() {
                bail!("the column {name:?} is named twice");
            }
        }
        Ok(PlanRequest {
            subject: self.subject,
            action: self.action,
            kind: self.kind,
            columns,
            store: self.store,
            model: self.model,
            context: self.context.unwrap_or_default(),
            contextual_tuples: Vec::new(),
            links: Links::default(),
            at_least: self.at_least,
            wait_ms: None,
            format: self.format,
            table: self.table.unwrap_or_default(),
            placeholder: None,
        })
    }
}

fn column(text: &str) -> Result<(String, Column)> {
    let mut parts = text.split(',');
    let first = parts.next().unwrap_or_default();
    let (name, link) = first.split_once('=').unwrap_or((first, first));
    let mut column = Column::link(link);
    for part in parts {
        match part.split_once('=') {
            Some(("kind", kind)) => column.kind = Some(kind.to_owned()),
            Some(("via", via)) => column.via = Some(via.to_owned()),
            None if part == "many" => column.many = true,
            _ => return Err(anyhow!("{part:?} is none of kind=KIND, via=NAME and many")),
        }
    }
    Ok((name.to_owned(), column))
}

fn format(text: &str) -> Result<PlanFormat> {
    Ok(serde_json::from_value(text.into())?)
}

fn table(json: &str) -> Result<Table> {
    Ok(serde_json::from_str(json)?)
}
