//! `inforce sync`: keeps a store as the tables of a PostgreSQL database are.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use inforce_api::{Divergence, Timestamp};
use inforce_sync::{BadRow, Comparison, Difference, Fact, Source};

use crate::connection::Connection;
use crate::failure::{BadInput, NOT_VERIFIED};
use crate::output::{Output, count, harmless, one_line, warn};
use crate::runtime::block_on;
use crate::startup::{become_member, told_to_stop};

/// Keep a store's tuples as the rows of PostgreSQL's tables are
///
/// The file maps tables to tuples. The command copies the rows, and then follows every commit until
/// it is stopped. A second one with the same file stands by. The password may be in PGPASSWORD.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  inforce sync rota.toml --dry-run --cluster demo
  inforce sync rota.toml --cluster demo")]
pub(crate) struct Args {
    /// The source: its database, its store and its tables.
    file: PathBuf,
    /// Show where the store differs from the tables, and change nothing. Exits with 3 if it does,
    /// or a row cannot become a tuple.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) fn run(args: Args, output: Output) -> Result<ExitCode> {
    let read = || inforce_files::read_text(&args.file)?.parse::<Source>();
    let source = read().with_context(|| args.file.display().to_string()).context(BadInput)?;
    if args.dry_run {
        return block_on(compare(&source, &args.connection, output));
    }
    become_member(output)?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let ended = runtime.block_on(async {
        let stop = told_to_stop()?;
        let nodes = args.connection.client()?;
        args.connection.follow_config_file("sync");
        tokio::select! {
            Err(error) = inforce_sync::follow(&source, &nodes) => Err(error),
            () = stop => Ok(ExitCode::SUCCESS),
        }
    });
    runtime.shutdown_background();
    ended
}

async fn compare(source: &Source, connection: &Connection, output: Output) -> Result<ExitCode> {
    let comparison = inforce_sync::compare(source, &connection.client()?).await?;
    output.show(&comparison, describe(&comparison))?;
    if let Some(Divergence { server, .. }) = &comparison.divergence {
        warn(format_args!(
            "warning: the database lacks commits that have been in force, so the feed holds these \
             changes back. They may undo revocations: repeat those in the database first. Then run:\n  \
             inforce source accept {} {server}",
            source.name()
        ));
    }
    let agrees = comparison.differences.is_empty() && comparison.bad_rows.is_empty();
    Ok(if agrees { ExitCode::SUCCESS } else { NOT_VERIFIED.into() })
}

fn describe(Comparison { rows, same, differences, bad_rows, .. }: &Comparison) -> String {
    let bad = bad_rows.iter().map(|BadRow { table, key, cause }| {
        one_line(&format!("bad row of {table}, with {key}: {cause}"))
    });
    let totals = format!(
        "{} read: {} the same, {}, {}; nothing was changed",
        count(rows, "row"),
        count(same, "tuple"),
        count(differences.len(), "difference"),
        count(bad_rows.len(), "bad row")
    );
    Vec::from_iter(differences.iter().map(line).chain(bad).chain([totals])).join("\n")
}

fn line(difference: &Difference) -> String {
    let until = |end: &Option<Timestamp>| end.map_or(String::new(), |it| format!(" until {it}"));
    let (verb, Fact { user, relation, object }, note) = match difference {
        Difference::Add { tuple, expires_at } => ("add", tuple, until(expires_at)),
        Difference::Rewrite { tuple, expires_at } => ("rewrite", tuple, until(expires_at)),
        Difference::Remove { tuple, can_deny: false } => ("remove", tuple, String::new()),
        Difference::Remove { tuple, can_deny: true } => {
            ("remove", tuple, ", which may lift a block".to_owned())
        }
    };
    format!("{verb} {} {} {}{note}", harmless(user), harmless(relation), harmless(object))
}
