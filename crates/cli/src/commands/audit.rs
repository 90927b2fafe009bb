//! `inforce audit`: what has changed.

pub(super) mod show;
mod verify;

use anyhow::Result;
use inforce_api::client::Client;
use inforce_api::{
    AuditEntry, AuditQuery, ExplainQuery, Name, PageSize, PastQuery, Reason, TrimRequest,
};

use self::show::CHANGES_SHOWN;
use super::query::Check;
use crate::connection::Connection;
use crate::output::{self, Output};
use crate::times::When;
use crate::wording;

/// Show who changed what, when and why, newest first
#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    after_help = "Examples:
  inforce audit --subject ana --since 7d --cluster demo
  inforce audit --actor maria --resource ward/4 --limit 500 --json --cluster demo"
)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// Show at most this many entries.
    #[arg(long, value_name = "N", default_value = "50")]
    limit: usize,
    #[command(flatten)]
    search: Search,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write out the trail, oldest first: as CSV with a row for each change, or as JSON lines
    #[command(after_help = "Example:
  inforce audit export --since 2030-01-01T00:00:00Z --cluster demo > audit.csv")]
    Export(Search),
    /// Say whether a check would have been allowed at a past time, and why
    #[command(after_help = "Example:
  inforce audit explain ana read chart/17 --at 2030-01-31T03:15:00Z --cluster demo")]
    Explain {
        #[command(flatten)]
        check: Check,
        /// How long ago, such as 2h, or a time in RFC 3339.
        #[arg(long, value_name = "WHEN")]
        at: When,
        #[command(flatten)]
        connection: Connection,
    },
    Verify(verify::Args),
    /// Delete the oldest part of the trail on every node, for good
    #[command(
        after_help = "Example:\n  inforce audit trim --before 6years --reason retention --cluster demo"
    )]
    Trim {
        /// Nothing from this time on is deleted: how long ago, or a time in RFC 3339. It must be
        /// at least the nodes' --audit-min-retention ago.
        #[arg(long, value_name = "WHEN")]
        before: When,
        /// Why, for the part of the trail that stays.
        #[arg(long)]
        reason: Option<Reason>,
        #[command(flatten)]
        connection: Connection,
    },
}

#[derive(clap::Args)]
struct Search {
    /// Only changes that name this subject, group or tuple's user, or are about this administrator.
    #[arg(long, value_name = "NAME")]
    subject: Option<Name>,
    /// Only changes that name this resource or tuple's object.
    #[arg(long, value_name = "NAME")]
    resource: Option<Name>,
    /// Only what this administrator asked for, or was asked for with a token that they issued.
    #[arg(long, value_name = "NAME")]
    actor: Option<Name>,
    /// Only from this time on: how long ago, such as 7d, or a time in RFC 3339.
    #[arg(long, value_name = "WHEN")]
    since: Option<When>,
    /// Only before this time.
    #[arg(long, value_name = "WHEN")]
    until: Option<When>,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    match args.command {
        None => list(args.search, args.limit, output).await,
        Some(Command::Export(search)) => export(search, output).await,
        Some(Command::Explain { check, at, connection }) => {
            let check = ExplainQuery::from(check);
            let ExplainQuery { subject, action, resource, store, model, links, .. } = check.clone();
            let client = connection.client()?;
            let at = at.ago(&client).await?;
            let query = PastQuery { subject, action, resource, store, model, links, at };
            let explanation = client.explain_past(&query).await?;
            output.show(&explanation, wording::explanation(&check.names(), &explanation))
        }
        Some(Command::Verify(args)) => verify::run(args, output).await,
        Some(Command::Trim { before, reason, connection }) => {
            let client = connection.client()?;
            let before = before.ago(&client).await?;
            let reply = client.trim_audit(&TrimRequest { before, reason }).await?;
            output.confirm(&reply, format!("deleted the segments that end before {before:.0}"));
            Ok(())
        }
    }
}

async fn list(search: Search, most: usize, output: Output) -> Result<()> {
    let (client, mut query) = search.begin().await?;
    query.limit = most.try_into().unwrap_or(PageSize::MAX);
    query.changes_each = (output == Output::Text).then_some(CHANGES_SHOWN + 1);
    each_entry(&client, query, most, |entry| {
        output.show(entry, show::describe(entry, CHANGES_SHOWN))
    })
    .await
}

async fn export(search: Search, output: Output) -> Result<()> {
    let (client, query) = search.begin().await?;
    let query = AuditQuery { oldest_first: true, limit: PageSize::MAX, ..query };
    if output == Output::Json {
        return each_entry(&client, query, usize::MAX, |entry| output.show(entry, "")).await;
    }
    let mut file = csv::Writer::from_writer(output::data());
    file.write_record(show::COLUMNS)?;
    each_entry(&client, query, usize::MAX, |entry| show::write_rows(&mut file, entry)).await?;
    Ok(file.flush()?)
}

async fn each_entry(
    client: &Client,
    mut query: AuditQuery,
    mut most: usize,
    mut visit: impl FnMut(&AuditEntry) -> Result<()>,
) -> Result<()> {
    loop {
        let page = client.audit(&query).await?;
        if query.after.is_none() {
            wording::note_spellings(&page.subjects);
            wording::note_spellings(&page.resources);
        }
        page.entries.iter().take(most).try_for_each(&mut visit)?;
        query.after = page.next;
        most = most.saturating_sub(page.entries.len());
        if query.after.is_none() || most == 0 {
            return Ok(());
        }
    }
}

impl Search {
    async fn begin(self) -> Result<(Client, AuditQuery)> {
        let Self { subject, resource, actor, since, until, connection } = self;
        let client = connection.client()?;
        let time = async |when: Option<When>| match when {
            Some(when) => when.ago(&client).await.map(Some),
            None => Ok(None),
        };
        let since = time(since).await?;
        let until = time(until).await?;
        let query = AuditQuery { subject, resource, actor, since, until, ..AuditQuery::default() };
        Ok((client, query))
    }
}
