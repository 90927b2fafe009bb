//! `inforce apply`: a file of changes, at one position or not at all.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use inforce_api::{Change, MAX_CHANGES, Precondition, Reason, RequestId, Safeguard, WriteRequest};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Deserializer;

use super::change::Guarded;
use crate::failure::BadInput;
use crate::output::Output;

/// Make all the changes in a file at once, or none of them
///
/// The file is JSON: a request as POST /v1/changes takes it (its id may be left out), a list of
/// changes, or one change to a line.
#[derive(clap::Args)]
#[command(after_help = r#"Example:
  inforce apply - --cluster demo <<END
  {"op": "revoke", "subject": "ana", "action": "read", "resource": "ward/4"}
  {"op": "grant",  "subject": "ana", "action": "read", "resource": "ward/5"}
  END"#)]
pub(crate) struct Args {
    /// The changes, or - for standard input.
    file: PathBuf,
    #[command(flatten)]
    write: Guarded,
}

/// A request whose id may be left out.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Draft {
    id: Option<RequestId>,
    reason: Option<Reason>,
    #[serde(default)]
    preconditions: Vec<Precondition>,
    #[serde(default)]
    refuse: BTreeSet<Safeguard>,
    #[serde(default)]
    dry_run: bool,
    changes: Vec<Change>,
}

/// Just enough of an object to tell a request from a change.
#[derive(Deserialize)]
struct Glance {
    changes: Option<IgnoredAny>,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<ExitCode> {
    let draft = read(&args.file).with_context(|| args.file.display().to_string());
    let Draft { id, reason, preconditions, refuse, dry_run, changes } = draft.context(BadInput)?;
    let request =
        WriteRequest { reason, preconditions, refuse, dry_run, ..WriteRequest::new(changes) };
    args.write.or_id(id).send(request, output).await
}

fn read(file: &Path) -> Result<Draft> {
    let stdin = || io::read_to_string(io::stdin());
    let request = parse(&if file == "-" { stdin() } else { std::fs::read_to_string(file) }?)?;
    ensure!(request.changes.len() <= MAX_CHANGES, "a request holds at most {MAX_CHANGES} changes");
    Ok(request)
}

fn parse(text: &str) -> Result<Draft> {
    if text.trim_start().starts_with('[') {
        return Ok(Draft { changes: serde_json::from_str(text)?, ..Draft::default() });
    }
    let first: Glance =
        Deserializer::from_str(text).into_iter().next().context("it is empty")??;
    if first.changes.is_some() {
        return Ok(serde_json::from_str(text)?);
    }
    let changes = Deserializer::from_str(text).into_iter().collect::<Result<_, _>>()?;
    Ok(Draft { changes, ..Draft::default() })
}
