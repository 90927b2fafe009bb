//! `inforce init`: creates a cluster, which nothing else ever does (D3).

use std::fs;

use anyhow::Result;
use inforce_local::NEW_AUTHORITY_FILE;
use inforce_node::{FoundingKind, Plan};
use serde_json::json;

use crate::operator::Operator;
use crate::output::Output;

/// Create a cluster out of running nodes whose logs are all empty
///
/// A node never makes a cluster by itself, since an empty disk may just be a lost one. Run this
/// once, after starting the nodes. It is refused if any of them has a log. It then listens for
/// servers for 4 s, and is refused if one holds a history: such nodes need `inforce restore`. It
/// succeeds once all of the nodes have joined, one leads, and they have served for 10 s, in which
/// they take no request while any server hears of them.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce init --tls tls/operator \\
    --peer node-1=10.0.0.1:7400 --peer node-2=10.0.0.2:7400 --peer node-3=10.0.0.3:7400")]
pub(crate) struct Args {
    /// Go on even if servers hold a history. They drop it, and deny every check until there are
    /// grants. It is still refused while other nodes serve them.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    operator: Operator,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    // Whoever has just made the authority leaves this note, and removing it lets it count only once.
    let plan = if fs::remove_file(args.operator.tls.join(NEW_AUTHORITY_FILE)).is_ok() {
        Plan::of_init(FoundingKind::First, Vec::new())
    } else {
        let listening = args.operator.command(async |dialer, nodes| {
            inforce_node::histories_to_replace(dialer, nodes, args.force, None).await
        });
        Plan::of_init(FoundingKind::Ordinary, listening.await?)
    };
    args.operator
        .command(async |dialer, nodes| inforce_node::init(dialer, nodes, &plan).await)
        .await?;
    let names: Vec<&str> = args.operator.peers.iter().map(|peer| peer.name.as_str()).collect();
    output.show(&json!({"nodes": names}), format!("created a cluster of {}", names.join(", ")))
}
