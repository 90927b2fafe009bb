//! `inforce apply`: a file of changes, at one position or not at all.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use inforce_api::{MAX_CHANGES, Precondition, Reason, RequestId, Safeguard, WriteRequest};
use inforce_files::{read_text, text_of};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Deserializer;
use serde_json::value::RawValue;

use super::change::Guarded;
use crate::failure::BadInput;
use crate::json_file;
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

/// A request whose id may be left out. Its changes are parsed one by one, so that each has a line.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Draft<'a> {
    id: Option<RequestId>,
    reason: Option<Reason>,
    #[serde(default)]
    preconditions: Vec<Precondition>,
    #[serde(default)]
    refuse: BTreeSet<Safeguard>,
    #[serde(default)]
    waive: BTreeSet<Safeguard>,
    #[serde(default)]
    dry_run: bool,
    #[serde(borrow)]
    changes: Vec<&'a RawValue>,
}

/// Just enough of an object to tell a request from a change.
#[derive(Deserialize)]
struct Glance {
    changes: Option<IgnoredAny>,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<ExitCode> {
    let read = read(&args.file).with_context(|| args.file.display().to_string());
    let (id, request) = read.context(BadInput)?;
    args.write.or_id(id).send(request, output).await
}

fn read(file: &Path) -> Result<(Option<RequestId>, WriteRequest)> {
    let text = if file == "-" { text_of(io::stdin()) } else { read_text(file) }?;
    let Draft { id, reason, preconditions, refuse, waive, dry_run, changes } = parse(&text)?;
    ensure!(changes.len() <= MAX_CHANGES, "a request holds at most {MAX_CHANGES} changes");
    let change = |json: &&RawValue| json_file::change(json.get(), || line_of(json.get(), &text));
    let changes = changes.iter().map(change).collect::<Result<Vec<_>>>()?;
    Ok((
        id,
        WriteRequest {
            reason,
            preconditions,
            refuse,
            waive,
            dry_run,
            ..WriteRequest::new(changes)
        },
    ))
}

fn parse(text: &str) -> Result<Draft<'_>> {
    if text.trim_start().starts_with('[') {
        return Ok(Draft { changes: serde_json::from_str(text)?, ..Draft::default() });
    }
    let changes = values(text)?;
    let first = changes.first().context("it is empty")?;
    if serde_json::from_str(first.get()).is_ok_and(|it: Glance| it.changes.is_some()) {
        return Ok(serde_json::from_str(text)?);
    }
    Ok(Draft { changes, ..Draft::default() })
}

/// The values of JSON that follow one another in `text`.
fn values(text: &str) -> Result<Vec<&RawValue>> {
    let mut values = Vec::new();
    let mut rest = text;
    while let Some(value) = Deserializer::from_str(rest).into_iter::<&RawValue>().next() {
        let value = value.map_err(|error| json_file::located(&error, line_of(rest, text)))?;
        rest = rest.trim_start()[value.get().len()..].trim_start_matches(json_file::is_space);
        values.push(value);
    }
    Ok(values)
}

/// The line on which `part` starts, which must be a slice of `text`.
fn line_of(part: &str, text: &str) -> usize {
    text[..part.as_ptr().addr() - text.as_ptr().addr()].split('\n').count()
}
