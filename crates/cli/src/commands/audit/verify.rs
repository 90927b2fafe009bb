//! `inforce audit verify`: every node recomputes its own copy of the chain, and they must agree.

use anyhow::{Context, Result, ensure};
use inforce_api::Verification;
use inforce_api::client::Client;
use inforce_protocol::Position;
use serde_json::json;

use crate::connection::Connection;
use crate::output::{Output, count};

/// Check that no entry of the trail has been altered, removed or reordered, on any node
///
/// It prints an anchor. Keep that where the nodes' administrators cannot change it, and pass it to
/// a later run: then not even all the nodes together can rewrite what came before it unnoticed.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  inforce audit verify --cluster demo
  inforce audit verify --anchor \"$(cat anchor.txt)\" --cluster demo")]
pub(super) struct Args {
    /// What an earlier run printed, which must still be in the chain.
    #[arg(long, value_name = "POSITION:HASH", value_parser = anchor)]
    anchor: Option<(Position, String)>,
    #[command(flatten)]
    connection: Connection,
}

pub(super) async fn run(args: Args, output: Output) -> Result<()> {
    let client = args.connection.client()?;
    if let Some((position, hash)) = args.anchor {
        let found = intact(&client, 0, Some(position)).await?;
        ensure!(
            found.hash == hash,
            "the trail has been rewritten at or before position {position}"
        );
    }
    let first = intact(&client, 0, None).await?;
    ensure_starts_at_a_trim(&first)?;
    for node in 1..client.urls().len() {
        let other = intact(&client, node, Some(first.position)).await?;
        let urls = client.urls();
        ensure!(other.hash == first.hash, "{} and {} have different trails", urls[0], urls[node]);
        if other.trimmed_through != first.trimmed_through {
            // A trim may have come in between.
            let whole = intact(&client, node, None).await?;
            ensure_starts_at_a_trim(&whole).with_context(|| format!("at {}", urls[node]))?;
        }
    }
    let nodes = client.urls().len();
    let anchor = format!("{}:{}", first.position, first.hash);
    let trimmed = match first.trimmed_through {
        Position::ZERO => String::new(),
        last => format!(", but all through position {last} has been trimmed away"),
    };
    let text = format!(
        "the chain of {} entries is intact on {}{trimmed}\nanchor: {anchor}",
        first.entries,
        count(nodes, "node")
    );
    let Verification { entries, trimmed_through: trimmed, .. } = first;
    let found =
        json!({"entries": entries, "trimmed_through": trimmed, "nodes": nodes, "anchor": anchor});
    output.show(&found, text)
}

async fn intact(client: &Client, node: usize, through: Option<Position>) -> Result<Verification> {
    let url = &client.urls()[node];
    let found =
        client.only(node).verify_audit(through).await.with_context(|| format!("at {url}"))?;
    let faults = found.faults.join("\n");
    ensure!(faults.is_empty(), "the trail at {url} is not whole:\n{faults}");
    Ok(found)
}

fn ensure_starts_at_a_trim(whole: &Verification) -> Result<()> {
    let last = whole.trimmed_through;
    ensure!(
        last == Position::ZERO || whole.shows_trim,
        "the entries through position {last} have been removed, and no trim accounts for that"
    );
    Ok(())
}

fn anchor(text: &str) -> Result<(Position, String)> {
    let (position, hash) = text.split_once(':').context("an anchor is POSITION:HASH")?;
    Ok((Position(position.parse()?), hash.to_owned()))
}
