//! `inforce init`: creates a cluster, which nothing else ever does (D3).

use std::time::{Duration, Instant};

use anyhow::Result;
use inforce_log::OperateError;
use serde_json::json;

use crate::operator::Operator;
use crate::output::Output;

const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Create a cluster out of running nodes whose logs are all empty
///
/// A node never makes a cluster by itself, since an empty disk may just be a lost one. Run this
/// once, after starting the nodes. It is refused if any of them has a log.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce init --tls tls/operator \\
    --peer node-1=10.0.0.1:7400 --peer node-2=10.0.0.2:7400 --peer node-3=10.0.0.3:7400")]
pub(crate) struct Args {
    #[command(flatten)]
    operator: Operator,
    /// How long to wait for nodes that are still starting.
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let dialer = args.operator.dialer()?;
    let started = Instant::now();
    loop {
        match inforce_log::init(&dialer, &args.operator.peers).await {
            Err(OperateError::Unreachable { .. }) if started.elapsed() < args.timeout => {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            outcome => break outcome?,
        }
    }
    let names: Vec<&str> = args.operator.peers.iter().map(|peer| peer.name.as_str()).collect();
    output.show(&json!({"nodes": names}), format!("created a cluster of {}", names.join(", ")))
}
