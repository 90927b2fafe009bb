//! `inforce strike-off`: an operator's word that a missing server has no session left (L8).

use anyhow::Result;
use inforce_api::{Reason, StrikeOffRequest};
use inforce_protocol::CacheName;

use crate::connection::Connection;
use crate::output::Output;

/// Say that a missing server has no session open, so that removals are verified again
///
/// A server that falls silent while it may have sessions is missing in `inforce status`, until its
/// agent reports again. Strike it off only if its applications have stopped, or the machine is gone:
/// no receipt will count its sessions. It needs the right `operate`, and goes into the audit trail.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  inforce strike-off web-7 --reason \"scrapped\" --cluster demo")]
pub(crate) struct Args {
    /// The server's name.
    #[arg(value_name = "NAME")]
    server: CacheName,
    /// Why, for the audit trail.
    #[arg(long)]
    reason: Option<Reason>,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(Args { server, reason, connection }: Args, output: Output) -> Result<()> {
    let reply = connection.client()?.strike_off(&StrikeOffRequest { server, reason }).await?;
    output.confirm(&reply, format!("struck off {server}, in force at position {}", reply.position));
    Ok(())
}
