//! Runs the product's own commands, as an operator does.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use inforce_local::{Fleet, Node};
use serde_json::Value;

/// Runs a command against the HTTP API of `nodes`, as root.
pub(crate) async fn administer(fleet: &Fleet, nodes: &[Arc<Node>], args: &[&str]) -> Result<Value> {
    let token = fleet.dir().join("operator-token");
    std::fs::write(&token, fleet.token())?;
    let mut args = Vec::from_iter(args.iter().map(ToString::to_string));
    args.extend(nodes.iter().map(|node| format!("--url={}", node.url)));
    args.push(format!("--token-file={}", token.display()));
    run(fleet, args).await
}

pub(crate) async fn run(fleet: &Fleet, args: Vec<String>) -> Result<Value> {
    let mut command = tokio::process::Command::new(&fleet.config().binary);
    command.args(&args).arg("--json").kill_on_drop(true);
    let output = tokio::time::timeout(fleet.config().timeout, command.output()).await;
    let output = output.with_context(|| format!("`inforce {}` did not end", args[0]))??;
    let words = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`inforce {}` failed: {words}", args[0]);
    Ok(serde_json::from_slice(&output.stdout)?)
}
