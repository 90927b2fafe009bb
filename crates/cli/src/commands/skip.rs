//! `inforce skip`: goes on without a log entry that crashes every node (S1).

use anyhow::Result;
use inforce_log::{Skip, Skipped};
use inforce_protocol::{NodeName, Position};
use serde_json::json;

use crate::operator::Operator;
use crate::output::Output;

/// Go on without a log entry that crashes every node
///
/// The nodes' logs name the position. One node rebuilds the state from every other entry, and all
/// nodes and caches load that state, as after a restore. The audit trail records the skip. A node
/// that has not crashed stops once, so keep the nodes under a supervisor that restarts them.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce skip 81234 --tls tls/operator \\
    --peer node-1=10.0.0.1:7400 --peer node-2=10.0.0.2:7400 --peer node-3=10.0.0.3:7400")]
pub(crate) struct Args {
    /// The entries' positions. A node must have crashed on each.
    #[arg(value_name = "POSITION", required = true)]
    positions: Vec<u64>,
    /// Go on even if an entry may have been acknowledged, or used by a server. Its change is then lost.
    #[arg(long)]
    accept_loss: bool,
    /// A member that is stopped and cannot be started.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    without: Vec<NodeName>,
    #[command(flatten)]
    operator: Operator,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let skip = Skip {
        positions: args.positions.into_iter().map(Position).collect(),
        without: args.without.into_iter().collect(),
        accept_loss: args.accept_loss,
    };
    let give = async |dialer: &_, nodes: &_| inforce_log::skip(dialer, nodes, &skip).await;
    let skipped = args.operator.command(give).await?;
    let lines = skip.positions.iter().map(|position| {
        let found = skipped.iter().find(|it| it.position == *position);
        found.map_or_else(
            || format!("Position {} needs no skipping any more.", position.0),
            describe,
        )
    });
    let text = lines.collect::<Vec<_>>().join("\n") + "\nThe nodes are starting.";
    output.show(&json!({"skipped": skipped}), text)
}

fn describe(Skipped { position, maybe_acknowledged, node, file, .. }: &Skipped) -> String {
    let consequence = if *maybe_acknowledged {
        "It MAY HAVE BEEN ACKNOWLEDGED, or used by a server: if it revoked access, revoke that again \
         now. Later entries were judged again without it, so look in `inforce audit` for any that \
         are now turned down."
    } else {
        "It was never acknowledged."
    };
    format!("Skipped position {}; {node} keeps it as {}. {consequence}", position.0, file.display())
}
