//! `inforce import`: a grants file of any size, checked whole and then sent in batches.

mod bookmark;
mod memberships;
mod order;
mod plain_rows;
mod source;

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesOrdered;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use inforce_api::client::{self, Client};
use inforce_api::{
    Change, ChangesReply, ProblemKind, Reason, Safeguard, StoreName, StoresQuery, Timestamp,
    WriteRequest, WriteVerdict,
};
use inforce_protocol::{Position, Token};
use serde::Serialize;

use self::bookmark::Bookmark;
use self::order::Order;
use self::source::Batch;
pub(super) use self::source::{Source, context_bytes};
use super::change::receipt::warnings;
use crate::connection::Connection;
use crate::failure::{BadInput, NOT_VERIFIED, Unfinished};
use crate::output::{Output, count, warn};
use crate::times::system_time;

/// Enough to keep parsing, replication and applying all busy, and too few to crowd out other writers.
const BATCHES_IN_FLIGHT: usize = 4;

/// Add the grants in a CSV file, or what `inforce export` wrote
///
/// The file has the header subject,action,resource, or else a change in JSON on each line. All of it is checked before anything is
/// changed. It is then sent in batches, each of which comes into force by itself. Removals and lock-outs are for `inforce apply`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  inforce import grants.csv --cluster demo
  inforce export --cluster old | inforce import - --cluster new")]
pub(crate) struct Args {
    /// The grants, or - for standard input.
    file: PathBuf,
    /// Go on where an interrupted import of this very file stopped, so that what has been revoked
    /// since is not granted again. It refuses if that is no longer certain, as after 1 hour.
    #[arg(long)]
    resume: bool,
    /// Exit with 0 even if a change lifts a block, as a block that expires does.
    #[arg(long)]
    lift_lockout: bool,
    /// Why, for the audit trail.
    #[arg(long)]
    reason: Option<Reason>,
    #[command(flatten)]
    connection: Connection,
}

/// An import that is in force.
#[derive(Serialize)]
pub(super) struct Imported {
    grants: u64,
    position: Position,
    token: Token,
    /// Whether a change that restricts access, such as a block, may have left some.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    unverified: bool,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<ExitCode> {
    let started = Instant::now();
    let client = args.connection.client()?;
    let source = check(&args.file)?;
    let noun = if source.has_changes { "change" } else { "grant" };
    let waive = args.lift_lockout.then_some(Safeguard::LiftsLockout);
    let imported = send(source, &client, args.reason, args.resume, waive).await?;
    let grants = count(imported.grants, noun);
    let seconds = started.elapsed().as_secs_f64();
    let position = imported.position;
    let text = format!("{grants} in force after {seconds:.1} s (position {position})");
    output.confirm(&imported, text);
    Ok(if imported.unverified { NOT_VERIFIED.into() } else { ExitCode::SUCCESS })
}

/// Reads the whole file once, to find a bad row before anything is changed.
pub(super) fn check(file: &Path) -> Result<Source> {
    let bar = progress_bar("checking {wide_bar} {bytes}/{total_bytes}");
    Source::check(file, &bar).with_context(|| file.display().to_string()).context(BadInput)
}

/// Sends a checked file, and returns once all of it is in force.
pub(super) async fn send(
    source: Source,
    client: &Client,
    reason: Option<Reason>,
    resume: bool,
    waive: Option<Safeguard>,
) -> Result<Imported> {
    // An empty write names the cluster's history, which a bookmark is only good for.
    let mut last = client.write(&WriteRequest::new(Vec::new())).await?;
    // Another may have lost the earlier batches, and with them what blocks the later ones.
    let client = &client.in_history(last.token.origin);
    if !resume {
        source.memberships.ensure_they_grant_nothing(client).await?;
    }
    let sender = client.whoami().await?.name;
    let bookmark = Bookmark::open(source.digest, last.token.origin, sender, resume)?;
    let grants = source.grants;
    let skipped = bookmark.grants_done;
    let bar = progress_bar("importing {wide_bar} {human_pos}/{human_len} grants, {eta} left");
    bar.set_length(grants);
    bar.set_position(skipped);
    let has_changes = source.has_changes;
    let is_judged = has_changes && !source.is_export;
    let run =
        Run { client, reason, waive, is_judged, has_changes, bookmark: RefCell::new(bookmark) };
    let mut note = |reply: Result<(u64, Vec<ChangesReply>)>| {
        let mut bookmark = run.bookmark.borrow_mut();
        let (end, replies) = reply.map_err(|error| stopped(error, bookmark.stop(), grants))?;
        bookmark.fell_short |=
            is_judged && replies.iter().any(|it| it.verdict != WriteVerdict::Verified);
        bookmark.advance(end);
        bar.set_position(end);
        for reply in replies {
            if reply.write.position >= last.position {
                last = reply.write;
            }
        }
        anyhow::Ok(())
    };
    let mut batches = source.batches(skipped);
    let mut order = Order::default();
    let mut in_flight = FuturesOrdered::new();
    loop {
        let batch = tokio::select! {
            Some(reply) = in_flight.next() => {
                note(reply)?;
                continue;
            }
            batch = batches.recv(), if in_flight.len() < BATCHES_IN_FLIGHT => batch,
        };
        let alone = match batch {
            Some(Ok(batch)) if order.is_free(client, &batch.changes).await => {
                in_flight.push_back(run.send(batch, true));
                continue;
            }
            alone => alone,
        };
        while let Some(reply) = in_flight.next().await {
            note(reply)?;
        }
        match alone {
            Some(Ok(batch)) => note(run.send(batch, false).await)?,
            Some(Err(error)) => note(Err(error.context("the file changed during the import")))?,
            None => break,
        }
    }
    let mut bookmark = run.bookmark.borrow_mut();
    anyhow::ensure!(bookmark.grants_done == grants, "the file changed during the import");
    bookmark.discard();
    let unverified = bookmark.fell_short;
    Ok(Imported { grants, position: last.position, token: last.token, unverified })
}

/// Says what has become of an import that `error` has stopped after `done` of its `grants`.
fn stopped(error: anyhow::Error, done: u64, grants: u64) -> anyhow::Error {
    let fate = match error.downcast_ref().and_then(client::Error::kind) {
        Some(ProblemKind::Gone) => format!("after {done} of {grants} grants, and cannot go on"),
        _ => format!("with the first {done} of {grants} grants in force; go on with --resume"),
    };
    error.context(Unfinished(format!("stopped {fate}")))
}

/// What the batches of one import share.
struct Run<'a> {
    client: &'a Client,
    reason: Option<Reason>,
    waive: Option<Safeguard>,
    /// Changes that somebody wrote by hand get the safeguard and the verdict of `inforce apply`.
    is_judged: bool,
    has_changes: bool,
    bookmark: RefCell<Bookmark>,
}

impl Run<'_> {
    /// Returns the batch's end and the replies to its requests, once it is in force. One that
    /// [is free](Order::is_free) goes in parts, unless it has been sent whole before.
    async fn send(&self, batch: Batch, is_free: bool) -> Result<(u64, Vec<ChangesReply>)> {
        let end = batch.end;
        let (first_sent, is_parted) = self.bookmark.borrow_mut().begin(end, is_free);
        let in_parts = if self.has_changes { is_parted } else { self.bookmark.borrow().has_parts };
        let parts = if in_parts { batch.parts() } else { vec![batch] };
        let replies =
            try_join_all(parts.into_iter().map(|it| self.send_part(it, first_sent))).await?;
        Ok((end, replies.into_iter().flatten().collect()))
    }

    /// Leaves out each change that would only shorten what stands, which it finds by halving. The nodes
    /// repeat a refusal under its key, so an import that is resumed makes the same requests.
    async fn send_part(&self, part: Batch, first_sent: Timestamp) -> Result<Vec<ChangesReply>> {
        let key = format!("import-{}-{}", self.bookmark.borrow().run, part.end);
        let mut replies = Vec::new();
        let mut unsent = vec![(key.clone(), 0, part.changes)];
        while let Some((id, start, changes)) = unsent.pop() {
            let mut request = WriteRequest {
                id: id.parse()?,
                reason: self.reason.clone(),
                refuse: [Safeguard::Shortens].into(),
                waive: self.waive.into_iter().collect(),
                ..WriteRequest::new(changes)
            };
            match self.write(&request, first_sent).await {
                Ok(reply) => replies.push(reply),
                Err(error) if !adds_nothing(&error) => return Err(error),
                Err(_) if request.changes.len() == 1 => {
                    let change = serde_json::to_string(&request.changes[0])?;
                    warn(format_args!("warning: left out {change}: {}", Safeguard::ADDS_NOTHING));
                }
                Err(_) => {
                    let half = request.changes.len() / 2;
                    let second = request.changes.split_off(half);
                    for (start, changes) in [(start + half, second), (start, request.changes)] {
                        unsent.push((format!("{key}-{start}-{}", changes.len()), start, changes));
                    }
                }
            }
        }
        Ok(replies)
    }

    async fn write(&self, request: &WriteRequest, first_sent: Timestamp) -> Result<ChangesReply> {
        let reply =
            self.client.first_sent_at(system_time(first_sent)).write_with_receipt(request).await?;
        if self.is_judged && reply.verdict != WriteVerdict::Verified {
            for warning in warnings(&reply, &request.changes) {
                warn(format_args!("warning: {warning}"));
            }
        }
        if let [Change::BindGroups { store, .. }] = &request.changes[..] {
            wait_for_copy(self.client, store).await?;
        }
        Ok(reply)
    }
}

fn adds_nothing(error: &anyhow::Error) -> bool {
    let problem = error.downcast_ref();
    matches!(problem, Some(client::Error::Problem(it)) if it.detail.ends_with(Safeguard::ADDS_NOTHING))
}

/// A block may reach people through a bound group, so no tuple may grant before they are all in it.
async fn wait_for_copy(client: &Client, store: &StoreName) -> Result<()> {
    let query = StoresQuery { store: Some(store.clone()), ..StoresQuery::default() };
    loop {
        let page = client.stores(&query).await?;
        if !page.stores.iter().flat_map(|it| &it.groups).any(|it| it.is_copying) {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Drawn only on a terminal.
fn progress_bar(template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is well formed");
    ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear)
}
