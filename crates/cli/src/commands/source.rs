//! `inforce source`: the databases that feed stores through `inforce sync`.

use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use inforce_api::client::Client;
use inforce_api::{
    Change, CommitWait, Commits, NoServer, ProblemKind, Reason, ServerRun, SourceName,
    SourceStatus, WriteReply, WriteRequest,
};

use crate::connection::Connection;
use crate::failure::{NOT_VERIFIED, report};
use crate::output::{Output, count, harmless, warn};

/// A feed that was heard more lately than this is running.
const SILENCE_MS: u64 = 2_000;

/// An acceptance is refused if the feed has written since the look at its cursor.
const ATTEMPTS: usize = 20;

/// Wait for a commit of a database that `inforce sync` follows, accept its failover, or stop following it
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Return once a commit is in force on every server
    ///
    /// Exits with 3 if some row of the source gives no tuple although it should, a session may still be
    /// open, or no server is named. Exits with 75 if the feed has not caught up. Any administrator may
    /// wait, even one without a right.
    #[command(after_help = "Example:\n  inforce source wait rota 1767225600.123456 --cluster demo")]
    Wait {
        /// The name in the source's file.
        source: SourceName,
        /// What the statement in docs/sync.md gave inside the transaction. With `any_server`, wait for
        /// whichever server the feed follows, which confirms no commit in particular.
        server: Option<Commits>,
        #[command(flatten)]
        connection: Connection,
    },
    /// Have a feed apply what it holds back, although its database lacks commits that were in force
    ///
    /// That can undo revocations. `inforce sync FILE --dry-run` lists the changes, and names the server.
    #[command(
        after_help = "Example:\n  inforce source accept rota 1767225600.123456 --cluster demo"
    )]
    Accept {
        /// The name in the source's file.
        source: SourceName,
        /// The server whose history counts from now on.
        server: ServerRun,
        /// Why, for the audit trail.
        #[arg(long)]
        reason: Option<Reason>,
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
        Command::Wait { source, server, connection } => {
            return wait(&connection.client()?, source, server, output).await;
        }
        Command::Accept { source, server, reason, connection } => {
            let reply = accept(&connection.client()?, &source, server, reason).await?;
            let name = harmless(&source);
            output.confirm(&reply, format!("the feed of {name} now applies the rows of {server}"));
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

async fn wait(
    nodes: &Client,
    source: SourceName,
    server: Option<Commits>,
    output: Output,
) -> Result<ExitCode> {
    let wait = CommitWait { source, server: server.or(Some(Commits::OfAnyServer)) };
    let reply = match nodes.wait_for_commit(&wait).await {
        Err(error) if error.kind() == Some(ProblemKind::PreconditionFailed) => {
            report(&error.into(), output);
            return Ok(NOT_VERIFIED.into());
        }
        reply => reply?,
    };
    if server.is_some() {
        output.confirm(&reply, format!("in force up to {}", reply.lsn));
    } else {
        warn(format_args!(
            "warning: the feed has caught up, but that confirms no commit: {NoServer}"
        ));
    }
    if reply.bad_rows > 0 {
        let rows = count(reply.bad_rows, "bad row");
        warn(format_args!("warning: the source has {rows}, which the feed's log names"));
    }
    Ok(if server.is_some() && reply.bad_rows == 0 {
        ExitCode::SUCCESS
    } else {
        NOT_VERIFIED.into()
    })
}

/// Moves the source's mark into the history of `server`. Its feed sees that, and starts again.
async fn accept(
    nodes: &Client,
    source: &SourceName,
    server: ServerRun,
    reason: Option<Reason>,
) -> Result<WriteReply> {
    let name = harmless(source);
    let mut attempts = 1..ATTEMPTS;
    loop {
        let found = nodes.sources().await?.sources.into_iter().find(|it| it.name == *source);
        let SourceStatus { claim, lsn, divergence, .. } =
            found.with_context(|| format!("there is no source {name}"))?;
        let divergence =
            divergence.with_context(|| format!("the feed of {name} holds nothing back"))?;
        ensure!(
            divergence.server == server,
            "the feed of {name} follows another server: see its rows with `inforce sync FILE --dry-run`"
        );
        let lsn = lsn.unwrap_or_default();
        let mark = Some(divergence.mark);
        let advance = Change::AdvanceSource { source: source.clone(), claim, lsn, mark };
        let request = WriteRequest { reason: reason.clone(), ..WriteRequest::new(vec![advance]) };
        match nodes.write(&request).await {
            Err(error)
                if error.kind() == Some(ProblemKind::PreconditionFailed)
                    && attempts.next().is_some() => {}
            reply => return Ok(reply?),
        }
    }
}
