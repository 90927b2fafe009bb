//! `inforce apply`: a file of changes, each of whose requests applies at one position or not at all.

pub(super) mod repeats;

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use inforce_api::{MAX_CHANGES, Precondition, Reason, RequestId, Safeguard, WriteRequest};
use inforce_files::{read_text, text_of};
use inforce_node::{id_of_repeat, is_naming};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Deserializer;
use serde_json::value::RawValue;

use self::repeats::{Chain, End};
use super::change::Guarded;
use crate::failure::{BadInput, Unfinished};
use crate::json_file;
use crate::output::Output;

/// Make all the changes in a file at once, or none of them
///
/// The file is JSON: a request as POST /v1/changes takes it (its id may be left out), a list of
/// changes, or one change to a line. There, a line {"request":"end"} ends a request, as does the
/// one that `restore --left-out` writes. Such requests apply in turn, until one fails.
#[derive(clap::Args)]
#[command(after_help = r#"Example:
  inforce apply - --cluster demo <<END
  {"op": "revoke", "subject": "ana", "action": "read", "resource": "ward/4"}
  {"op": "grant",  "subject": "ana", "action": "read", "resource": "ward/5"}
  END"#)]
pub(crate) struct Args {
    /// The changes, or - for standard input.
    file: PathBuf,
    /// Repeat the identity provider's requests in a file from `restore` even after an edit. A rename
    /// then still moves what you have deleted, and misses what you have added.
    #[arg(long)]
    allow_edits: bool,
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
    #[serde(skip)]
    end: End,
}

/// Just enough of an object to tell a request from a change.
#[derive(Deserialize)]
struct Glance {
    changes: Option<IgnoredAny>,
}

/// One request of a file.
struct Part<'a> {
    /// The byte of the file at which its first change starts.
    offset: usize,
    id: Option<RequestId>,
    request: WriteRequest,
    lines: Vec<&'a RawValue>,
    end: End,
}

pub(crate) async fn run(
    Args { file, allow_edits, write }: Args,
    output: Output,
) -> Result<ExitCode> {
    let name = || file.display().to_string();
    let text = read(&file).with_context(name).context(BadInput)?;
    let mut parts = parts(&text).with_context(name).context(BadInput)?;
    if let Some(offset) = key_repeats(&mut parts, &write).await?.filter(|_| !allow_edits) {
        let why = anyhow!(
            "nothing was sent. The request at line {} is the identity provider's, and is right only \
             after all that `restore` wrote before it, but some of that is changed, added to, or \
             not applied. It could bring back what you meant to undo. To undo a request, restore again \
             with --without and its position",
            line_of(&text[offset..], &text)
        );
        return Err(why.context(name()).context(BadInput));
    }
    match <[Part<'_>; 1]>::try_from(parts) {
        Ok([Part { id, request, .. }]) => write.or_id(id).send(request, output).await,
        Err(parts) => send_in_turn(parts, &text, write, output).await,
    }
}

/// Gives their keys to the requests that a restore has left out. Returns the offset of the first that is
/// the provider's, and is not [intact](repeats).
async fn key_repeats(parts: &mut [Part<'_>], write: &Guarded) -> Result<Option<usize>> {
    let Some(first) = parts.iter().find(|it| it.end.is_repeat()) else { return Ok(None) };
    let mut chain = Chain::before(&first.end, &write.connection().client()?).await?;
    let mut first_unsafe = None;
    for part in parts {
        let key = chain.key_for(&part.end, part.lines.iter().map(|it| it.get()));
        if !part.end.is_repeat() {
            continue;
        }
        if key.is_none() && (part.end.is_providers() || part.request.changes.iter().any(is_naming))
        {
            first_unsafe.get_or_insert(part.offset);
        }
        part.id = Some(key.unwrap_or_else(id_of_repeat));
    }
    Ok(first_unsafe)
}

async fn send_in_turn(
    parts: Vec<Part<'_>>,
    text: &str,
    mut write: Guarded,
    output: Output,
) -> Result<ExitCode> {
    if write.is_for_one_request() {
        let why = anyhow!("--id and --dry-run take one request, and the file has {}", parts.len());
        return Err(why.context(BadInput));
    }
    let mut exit = ExitCode::SUCCESS;
    for Part { offset, id, request, .. } in parts {
        write.set_id(id);
        let code = write.send(request, output).await.with_context(|| {
            let line = line_of(&text[offset..], text);
            Unfinished(format!(
                "all before line {line} is in force, so leave that out when you go on; \
                 the request that starts there failed, and no later one was sent"
            ))
        })?;
        if code != ExitCode::SUCCESS {
            exit = code;
        }
    }
    Ok(exit)
}

fn read(file: &Path) -> Result<String> {
    Ok(if file == "-" { text_of(io::stdin()) } else { read_text(file) }?)
}

fn parts(text: &str) -> Result<Vec<Part<'_>>> {
    parse(text)?.into_iter().map(|draft| part(draft, text)).collect()
}

fn part<'a>(draft: Draft<'a>, text: &str) -> Result<Part<'a>> {
    let Draft { id, reason, preconditions, refuse, waive, dry_run, changes, end } = draft;
    ensure!(changes.len() <= MAX_CHANGES, "a request holds at most {MAX_CHANGES} changes");
    let offset = changes.first().map_or(0, |it| offset_of(it.get(), text));
    let change = |json: &&RawValue| json_file::change(json.get(), || line_of(json.get(), text));
    let plain = WriteRequest::new(changes.iter().map(change).collect::<Result<Vec<_>>>()?);
    let request = WriteRequest { reason, preconditions, refuse, waive, dry_run, ..plain };
    Ok(Part { offset, id, request, lines: changes, end })
}

fn parse(text: &str) -> Result<Vec<Draft<'_>>> {
    if text.trim_start().starts_with('[') {
        return Ok(vec![Draft { changes: serde_json::from_str(text)?, ..Draft::default() }]);
    }
    let changes = values(text)?;
    let first = changes.first().context("it is empty")?;
    if serde_json::from_str(first.get()).is_ok_and(|it: Glance| it.changes.is_some()) {
        return Ok(vec![serde_json::from_str(text)?]);
    }
    let is_end = |it: &&RawValue| End::of(it.get()).is_some();
    let drafts = changes.split_inclusive(is_end).map(|lines| {
        let mut changes = lines.to_vec();
        let end = changes.pop_if(|it| is_end(it)).and_then(|it| End::of(it.get()));
        Draft { changes, end: end.unwrap_or_default(), ..Draft::default() }
    });
    Ok(drafts.filter(|it| !it.changes.is_empty()).collect())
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
    text[..offset_of(part, text)].split('\n').count()
}

fn offset_of(part: &str, text: &str) -> usize {
    part.as_ptr().addr() - text.as_ptr().addr()
}
