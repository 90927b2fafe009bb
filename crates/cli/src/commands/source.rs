//! `inforce source`: the databases that feed stores through `inforce sync`.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use inforce_api::{Change, CommitWait, Reason, ServerLsn, SourceName, WriteRequest};

use crate::connection::Connection;
use crate::failure::NOT_VERIFIED;
use crate::output::{Output, count, harmless, warn};

/// A feed that was heard more lately than this is running.
const SILENCE_MS: u64 = 2_000;

/// Wait for a commit of a database that `inforce sync` follows, or stop following it
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Return once a commit is in force on every server
    ///
    /// Exits with 3 if some row of the source gives no tuple although it should, and with 75 if the
    /// feed has not caught up. Any administrator may wait, even one without a right.
    #[command(
        after_help = "Example:\n  inforce source wait rota 16/B374D848@1767225600.123456 --cluster demo"
    )]
    Wait {
        /// The name in the source's file.
        source: SourceName,
        /// What `SELECT pg_current_wal_insert_lsn() || '@' || extract(epoch FROM
        /// pg_postmaster_start_time())` gave after the commit. Without it, wait for all that the
        /// feed's server has committed so far.
        lsn: Option<ServerLsn>,
        #[command(flatten)]
        connection: Connection,
    },
    /// End a source whose feeds have stopped. Its tuples stay, and are anybody's to change again
    #[command(after_help = "Example:\n  inforce source drop rota --cluster demo")]
    Drop {
        /// The name in the source's file.
        source: SourceName,
        /// Why, for the audit trail.
        #[arg(long)]
        reason: Option<Reason>,
        #[command(flatten)]
        connection: Connection,
    },
}

pub(crate) async fn run(command: Command, output: Output) -> Result<ExitCode> {
    match command {
        Command::Wait { source, lsn, connection } => {
            let reply = connection.client()?.wait_for_commit(&CommitWait { source, lsn }).await?;
            output.confirm(&reply, format!("in force up to {}", reply.lsn));
            if reply.bad_rows > 0 {
                let rows = count(reply.bad_rows, "bad row");
                warn(format_args!("warning: the source has {rows}, which the feed's log names"));
                return Ok(NOT_VERIFIED.into());
            }
        }
        Command::Drop { source, reason, connection } => {
            let nodes = connection.client()?;
            let name = harmless(&source);
            let mut sources = nodes.sources().await?.sources.into_iter();
            let runs = sources
                .any(|it| it.name == source && it.heard_ms_ago.is_some_and(|it| it < SILENCE_MS));
            ensure!(
                !runs,
                "a feed of {name} is running, and would claim it again: stop every one first"
            );
            let request =
                WriteRequest { reason, ..WriteRequest::new(vec![Change::DropSource { source }]) };
            let reply = nodes.write(&request).await?;
            output.confirm(
                &reply,
                format!(
                    "dropped {name}. Its database keeps its log until you run:\n  \
                     SELECT pg_drop_replication_slot('inforce_{name}'); DROP PUBLICATION inforce_{name};"
                ),
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}
