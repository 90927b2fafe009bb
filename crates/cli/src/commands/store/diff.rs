//! `inforce model diff`: who would gain or lose access under another model.

use std::path::PathBuf;

use anyhow::{Context, Result};
use inforce_api::{
    Affected, ModelDiff, ModelDiffRequest, Orphans, RelationChange, RelationDiff, StoreName,
};

use crate::connection::{self, Connection};
use crate::failure::BadInput;
use crate::output::{Output, harmless};

/// Say who would gain or lose access under a model, and which tuples it would orphan
///
/// Nothing is changed. In a large store it compares a sample of the users, and says so.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  inforce model diff hospital model.json --cluster demo")]
pub(crate) struct Args {
    /// The store's id or name.
    store: StoreName,
    /// The proposed model, in OpenFGA's JSON.
    file: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

pub(super) async fn run(Args { store, file, connection }: Args, output: Output) -> Result<()> {
    let parsed = connection::read(&file).context(BadInput)?.parse();
    let definition = parsed.context("cannot read the model").context(BadInput)?;
    let diff = connection.client()?.diff_model(&ModelDiffRequest { store, definition }).await?;
    output.show(&diff, describe(&diff).join("\n"))
}

fn describe(diff: &ModelDiff) -> Vec<String> {
    let mut lines =
        vec![format!("compared with model {} at position {}", diff.model, diff.position)];
    lines.extend(diff.relations.iter().flat_map(describe_relation));
    lines.extend(diff.orphans.iter().flat_map(describe_orphans));
    if diff.orphans.is_empty() {
        lines.push("no tuple would be orphaned".into());
    }
    lines.push(format!("{} cannot change", counted(diff.unchanged.len() as u64, "relation")));
    if diff.is_sampled {
        lines.push("this is only a sample: others may gain or lose access too".into());
    }
    lines
}

fn describe_relation(diff: &RelationDiff) -> Vec<String> {
    let change = match diff.change {
        RelationChange::Added => "added",
        RelationChange::Removed => "removed, so its checks would be errors",
        RelationChange::Changed => "changed",
    };
    let mut lines = vec![format!("{}: {change}", harmless(&diff.relation))];
    let findings = [
        ("gained", &diff.gained),
        ("lost", &diff.lost),
        ("undecided without a context or a link", &diff.undecided),
    ];
    let findings = findings.into_iter().filter(|(_, affected)| affected.checks > 0);
    lines.extend(findings.flat_map(|(what, affected)| describe_affected(what, affected)));
    let is_sampled = diff.users_compared < diff.users;
    if lines.len() == 1 {
        let is_whole = !is_sampled && diff.left_out.is_empty();
        lines.push(if is_whole { "  nobody gains or loses" } else { "  nothing was found" }.into());
    }
    if is_sampled {
        let users = counted(diff.users, "user");
        lines.push(format!("  sampled: {} of {users} were fully compared", diff.users_compared));
    }
    let left_out =
        |it: &String| format!("  left out: access through the supplied {}", harmless(it));
    lines.extend(diff.left_out.iter().map(left_out));
    lines
}

fn describe_affected(what: &str, affected: &Affected) -> Vec<String> {
    let users = counted(affected.users, "user");
    let heading = format!("  {what}: {} of {users}, such as", counted(affected.checks, "check"));
    let examples = affected.examples.iter();
    let examples =
        examples.map(|it| format!("    {} on {}", harmless(&it.user), harmless(&it.object)));
    [heading].into_iter().chain(examples).collect()
}

fn describe_orphans(orphans: &Orphans) -> Vec<String> {
    let blocks = if orphans.stops_blocking { ", which would stop blocking" } else { "" };
    let tuples = counted(orphans.tuples, "tuple");
    let heading = format!("orphaned: {tuples} of {}{blocks}, such as", harmless(&orphans.kind));
    let examples = orphans.examples.iter().map(|it| {
        format!("    {} {} {}", harmless(&it.user), harmless(&it.relation), harmless(&it.object))
    });
    [heading].into_iter().chain(examples).collect()
}

fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
