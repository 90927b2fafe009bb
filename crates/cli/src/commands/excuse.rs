//! `inforce excuse`: lets nodes finish their repair without a member that is gone (D4).

use anyhow::Result;
use inforce_log::Excused;
use inforce_protocol::NodeName;
use serde_json::json;

use crate::operator::Operator;
use crate::output::Output;

/// Let starting nodes go on without a member that is gone for good, or whose disk is bad
///
/// A node that has rebooted, or lost its disk, cannot tell what it has forgotten. If too few other
/// nodes can tell it, the node waits, and `inforce status` says for whom. Excuse that member only if
/// the disks of the others are intact: otherwise a change that it alone still held is lost.
/// The excuse lasts until the nodes restart, so replace the member next. Without --force, the command
/// first listens to the servers for 4 s.
///
/// The last excuse that is needed starts a new history: servers load the state again, older version
/// tokens stop working, and a node that is running is stopped, and must be started again.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce excuse node-3 --tls tls/operator --peer node-1=10.0.0.1:7400 --peer node-2=10.0.0.2:7400")]
pub(crate) struct Args {
    /// The member that is gone, or one that `inforce status` names for its bad disk.
    member: NodeName,
    /// Go on from the best log that is left, even if a disk or a server shows that it may lack
    /// acknowledged changes, which are then lost.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    operator: Operator,
}

pub(crate) async fn run(Args { member, force, operator }: Args, output: Output) -> Result<()> {
    let Excused { released, awaited, founder } = operator
        .command(async |dialer, nodes| inforce_log::excuse(dialer, nodes, member, force).await)
        .await?;
    let nodes = names(&released);
    let mut text = if !awaited.is_empty() {
        format!("{member} is excused, but {} must be started or excused too.", names(&awaited))
    } else if released.contains(&member) {
        format!("{nodes} will go on.")
    } else {
        format!("{nodes} will go on without {member}. Replace it with `inforce roster replace`.")
    };
    if let Some(founder) = founder {
        let loss = if force {
            "Changes that it lacks are lost"
        } else {
            "If a remaining disk had gone back in time, changes are lost"
        };
        text += &format!(
            "\nA new history begins from the log of {founder}. {loss}: repeat any recent \
             revocations.\nNo removal is verified until you run `inforce strike-off unknown-servers`."
        );
    }
    let json =
        json!({"excused": member, "released": released, "awaited": awaited, "founder": founder});
    output.show(&json, text)
}

fn names<'a>(nodes: impl IntoIterator<Item = &'a NodeName>) -> String {
    nodes.into_iter().map(NodeName::as_str).collect::<Vec<_>>().join(" and ")
}
