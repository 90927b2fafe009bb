//! `inforce excuse`: lets nodes finish their repair without a member that is gone (D4).

use anyhow::Result;
use inforce_protocol::NodeName;
use serde_json::json;

use crate::operator::Operator;
use crate::output::Output;

/// Let starting nodes go on without a member that is gone for good
///
/// A node that has rebooted, or lost its disk, cannot tell what it has forgotten. If too few other
/// nodes can tell it, the node waits, and `inforce status` says for whom. Excuse that member only if
/// the disks of the others are intact: otherwise a change that it alone still held is lost.
/// The excuse lasts until the nodes restart, so replace the member next.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce excuse node-3 --tls tls/operator --peer node-1=10.0.0.1:7400 --peer node-2=10.0.0.2:7400")]
pub(crate) struct Args {
    /// The member that is gone.
    member: NodeName,
    /// Go on even though a cache has applied changes that no remaining log holds. They are lost.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    operator: Operator,
}

pub(crate) async fn run(Args { member, force, operator }: Args, output: Output) -> Result<()> {
    let released = operator
        .command(async |dialer, nodes| inforce_log::excuse(dialer, nodes, member, force).await)
        .await?;
    let names: Vec<&str> = released.iter().map(NodeName::as_str).collect();
    let text = format!(
        "{} will go on without {member}. Replace it with `inforce roster replace`.",
        names.join(" and ")
    );
    output.show(&json!({"excused": member, "released": names}), text)
}
