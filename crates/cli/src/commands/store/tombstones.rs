//! `inforce store tombstones`: what offboardings have left in a store, which no other list shows.

use anyhow::Result;
use inforce_api::{ListedTuple, Name, PageSize, StoreName, TuplesQuery};

use crate::connection::Connection;
use crate::output::{Output, harmless};

/// List the tuples of removed people and groups that still block, and grant nothing
///
/// `inforce revoke USER RELATION OBJECT --store STORE` clears one, and so lifts its blocks.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  inforce store tombstones hospital --cluster demo")]
pub(crate) struct Args {
    /// The store's id or name.
    store: StoreName,
    /// Only those on this object, as type:id.
    object: Option<Name>,
    #[command(flatten)]
    connection: Connection,
}

pub(super) async fn run(Args { store, object, connection }: Args, output: Output) -> Result<()> {
    let client = connection.client()?;
    let mut query =
        TuplesQuery { store, object, tombstones: true, after: None, limit: PageSize::default() };
    let mut tombstones = Vec::new();
    loop {
        let page = client.tuples(&query).await?;
        tombstones.extend(page.tuples);
        query.after = page.next;
        if query.after.is_none() {
            break;
        }
    }
    let lines = Vec::from_iter(tombstones.iter().map(line));
    output.show(&tombstones, if lines.is_empty() { "none".to_owned() } else { lines.join("\n") })
}

fn line(ListedTuple { tuple, .. }: &ListedTuple) -> String {
    [&tuple.user, &tuple.relation, &tuple.object].map(|name| harmless(name)).join(" ")
}
