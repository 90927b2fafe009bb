//! `inforce permissions`, `holders`, `explain` and `names`: read-only queries.

use std::collections::{BTreeSet, HashSet};

use anyhow::Result;
use inforce_api::{
    Access, AccessPage, Cursor, ExplainQuery, HoldersQuery, LeftOut, Name, NameKind, NamesQuery,
    PageSize, PermissionsQuery, StoreName, Ulid,
};

use super::change::Names;
use crate::connection::Connection;
use crate::output::{Output, harmless, one_line, table, warn};
use crate::wording;

/// The commands that ask the nodes a question.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List what a subject can do, by grants and in every store
    #[command(after_help = "Example:\n  inforce permissions ana --action read --cluster demo")]
    Permissions {
        /// A person, a service or a group.
        subject: Name,
        #[command(flatten)]
        list: List,
    },
    /// List who can reach a resource, by grants and in every store
    #[command(after_help = "Example:\n  inforce holders chart/17 --cluster demo")]
    Holders {
        /// The thing acted on.
        resource: Name,
        #[command(flatten)]
        list: List,
    },
    /// Say why a check is allowed or denied
    #[command(after_help = "Examples:
  inforce explain ana read chart/17 --cluster demo
  inforce explain user:ana reader patient:17 --store hospital --cluster demo")]
    Explain {
        #[command(flatten)]
        check: Check,
        /// A JSON object, for the conditions of tuples.
        #[arg(long, value_name = "JSON", requires = "store")]
        context: Option<String>,
        #[command(flatten)]
        connection: Connection,
    },
    /// List the names in use that start with a prefix, or hold some text
    #[command(
        after_help = "Example:\n  inforce names resource ward/ --cluster demo\n  inforce names subject --contains patel"
    )]
    Names {
        /// One of subject, group, action, role and resource.
        #[arg(value_parser = kind)]
        kind: NameKind,
        /// Without one, every name is listed.
        prefix: Option<String>,
        /// List only the names that hold this text, in upper or lower case.
        #[arg(long, value_name = "TEXT")]
        contains: Option<String>,
        #[command(flatten)]
        connection: Connection,
    },
}

// A check, of grants or under a model.
#[derive(clap::Args)]
pub(crate) struct Check {
    #[command(flatten)]
    names: Names,
    /// Ask this store instead, about a user, a relation and an object.
    #[arg(long)]
    store: Option<StoreName>,
    /// The id of the model that answers [default: the newest]
    #[arg(long, requires = "store")]
    model: Option<Ulid>,
    /// What the resource's row says, such as ward=ward:4, or ward= for none. Repeat it for each.
    #[arg(long = "link", value_name = "[OBJECT#]RELATION=USER", requires = "store")]
    links: Vec<String>,
}

impl From<Check> for ExplainQuery {
    fn from(
        Check { names: Names { subject, action, resource }, store, model, links }: Check,
    ) -> Self {
        let links = (!links.is_empty()).then(|| links.join(" "));
        Self { subject, action, resource, store, model, context: None, links }
    }
}

// The flags of both lists of access.
#[derive(clap::Args)]
pub(crate) struct List {
    /// List only this action.
    #[arg(long)]
    action: Option<Name>,
    /// Leave out what grants allow.
    #[arg(long)]
    only_stores: bool,
    #[command(flatten)]
    connection: Connection,
}

/// Prints whole lists. With `--json`, each page is a line.
pub(crate) async fn run(command: Command, output: Output) -> Result<()> {
    let limit = PageSize::MAX;
    match command {
        Command::Permissions { subject, list: List { action, only_stores, connection } } => {
            let client = connection.client()?;
            let query = PermissionsQuery { subject, action, only_stores, after: None, limit };
            let page = async |after| {
                Ok(client.permissions(&PermissionsQuery { after, ..query.clone() }).await?)
            };
            show_access(page, only_stores, output).await
        }
        Command::Holders { resource, list: List { action, only_stores, connection } } => {
            let client = connection.client()?;
            let query = HoldersQuery { resource, action, only_stores, after: None, limit };
            let page =
                async |after| Ok(client.holders(&HoldersQuery { after, ..query.clone() }).await?);
            show_access(page, only_stores, output).await
        }
        Command::Explain { check, context, connection } => {
            let check = ExplainQuery { context, ..check.into() };
            let explanation = connection.client()?.explain_in(&check).await?;
            output.show(&explanation, wording::explanation(&check.names(), &explanation))
        }
        Command::Names { kind, prefix, contains, connection } => {
            let prefix = prefix.unwrap_or_default();
            let contains = contains.unwrap_or_default();
            let query = NamesQuery { kind, prefix, contains, after: None, limit };
            show_names(query, &connection, output).await
        }
    }
}

async fn show_access(
    page_after: impl AsyncFn(Option<Cursor>) -> Result<AccessPage>,
    only_stores: bool,
    output: Output,
) -> Result<()> {
    let mut after = None;
    let mut rows = 0;
    let mut left_out = HashSet::new();
    let mut with_older_models = BTreeSet::new();
    let last = loop {
        let page = page_after(after).await?;
        if output == Output::Json || !page.access.is_empty() {
            let header = ["SUBJECT", "ACTION", "RESOURCE", "BY GRANT, OR IN STORE"];
            output.show(&page, table(header, page.access.iter().map(row)))?;
        }
        rows += page.access.len();
        with_older_models.extend(page.older_models_not_asked.iter().map(|store| harmless(store)));
        for part in &page.left_out {
            if output == Output::Text && left_out.insert(part.clone()) {
                warn(format_args!("warning: left out: {}", describe_left_out(part)));
            }
        }
        match page.next {
            Some(next) => after = Some(next),
            None => break page,
        }
    };
    if output == Output::Json {
        return Ok(());
    }
    wording::note_spellings(&last.covers);
    for store in with_older_models {
        warn(format_args!("note: store {store} has older models, and only its newest was asked"));
    }
    let scope = if only_stores { " in any store" } else { "" };
    let summary = match &last.suspended {
        _ if !left_out.is_empty() => "this list is incomplete: more may be allowed".to_owned(),
        _ if rows > 0 => return Ok(()),
        Some(suspended) => format!("no access{scope}: {} is suspended", harmless(suspended)),
        None => format!("no access{scope}"),
    };
    output.show(&last, summary)
}

fn row(Access { subject, action, resource, grant, store }: &Access) -> [String; 4] {
    let in_store = store.as_ref().map(|store| format!("in store {}", harmless(store)));
    let because = grant.as_ref().map(wording::held_grant).or(in_store).unwrap_or_default();
    [harmless(subject), harmless(action), harmless(resource), because]
}

fn describe_left_out(LeftOut { store, subject, action, resource, why }: &LeftOut) -> String {
    let what = match (subject, action, resource) {
        (None, None, None) => "everything".to_owned(),
        (None, Some(relation), None) => wording::phrase("the relation", [relation]),
        _ => wording::phrase("the check", [subject, action, resource].into_iter().flatten()),
    };
    format!("{what} in store {} ({why})", harmless(store))
}

async fn show_names(mut query: NamesQuery, connection: &Connection, output: Output) -> Result<()> {
    let client = connection.client()?;
    loop {
        let page = client.names(&query).await?;
        let is_typed = query.prefix.contains(':') || query.contains.contains(':');
        if is_typed && query.after.is_none() && !page.also_sought.is_empty() {
            let others = Vec::from_iter(page.also_sought.iter().map(|text| harmless(text)));
            warn(format_args!("note: this also covers {}", others.join(" ")));
        }
        if output == Output::Json || !page.names.is_empty() {
            let lines = Vec::from_iter(page.names.iter().map(|name| one_line(name)));
            output.show(&page, lines.join("\n"))?;
        }
        query.after = page.next;
        if query.after.is_none() {
            return Ok(());
        }
    }
}

fn kind(text: &str) -> serde_json::Result<NameKind> {
    serde_json::from_value(text.into())
}
