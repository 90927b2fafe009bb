//! `inforce sync`: where a store differs from the tables of a PostgreSQL database.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use inforce_api::Timestamp;
use inforce_sync::{BadRow, Comparison, Difference, Fact, Source};

use crate::connection::Connection;
use crate::failure::{BadInput, NOT_VERIFIED};
use crate::output::{Output, count, harmless, one_line};

/// Show where a store differs from the PostgreSQL tables that its tuples come from
///
/// The file maps tables to tuples. Exits with 0 if the store agrees with the tables, and with 3 if
/// it does not or a row cannot become a tuple. The password may be in PGPASSWORD.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce sync rota.toml --dry-run --cluster demo")]
pub(crate) struct Args {
    /// The source: its database, its store and its tables.
    file: PathBuf,
    /// Change nothing. This release can only compare, so the flag is required.
    #[arg(long, required = true)]
    dry_run: bool,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<ExitCode> {
    let read = || inforce_files::read_text(&args.file)?.parse::<Source>();
    let source = read().with_context(|| args.file.display().to_string()).context(BadInput)?;
    let comparison = inforce_sync::compare(&source, &args.connection.client()?).await?;
    output.show(&comparison, describe(&comparison))?;
    let agrees = comparison.differences.is_empty() && comparison.bad_rows.is_empty();
    Ok(if agrees { ExitCode::SUCCESS } else { NOT_VERIFIED.into() })
}

fn describe(Comparison { rows, same, differences, bad_rows }: &Comparison) -> String {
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
