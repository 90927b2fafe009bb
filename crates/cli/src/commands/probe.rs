//! `inforce probe`: tests the main promise in production, for as long as it runs.

use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use inforce_agent::ProbeReport;
use inforce_api::client::{self, Client};
use inforce_api::{Change, Grant, Reason, WriteReply, WriteRequest};
use inforce_worker::{Cache, CheckError, Decision, Demand, Position, Unanswerable};
use serde::Serialize;
use tokio::time::{MissedTickBehavior, interval};

use crate::connection::Connection;
use crate::failure::BadInput;
use crate::output::{Output, warn};
use crate::runtime::interrupted;

/// The canary's resource, and the start of its subjects.
const NAME: &str = "inforce-probe";
const ACTION: &str = "probe";

/// A probe that is killed between its grant and its revoke leaves the canary for this long.
const CANARY_LIFETIME: Duration = Duration::from_secs(60 * 60);

/// Keep changing a canary grant, and raise the alarm at any stale answer
///
/// Run it on a server. Each round grants a made-up subject the canary and revokes it again, and
/// checks the server's cache the moment that each change is acknowledged. A stale answer ends the
/// probe with exit code 1; refusals and failed writes are reported, and it goes on. Its token needs
/// no right but `--change-under inforce-probe`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  inforce probe --cluster demo --rounds 10
  inforce probe --cache /dev/shm/inforce/cache --url https://node-1.example:7401 --json")]
pub(crate) struct Args {
    /// The regions to check [default: those of every server in --cluster]
    #[arg(long = "cache", value_name = "PATH", value_delimiter = ',')]
    caches: Vec<PathBuf>,
    /// The time between rounds.
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = humantime::parse_duration)]
    every: Duration,
    /// Stop after this many rounds, and fail unless some check was answered.
    #[arg(long, value_name = "N")]
    rounds: Option<u64>,
    /// Keep what it finds in this file, for the agent's --probe-report and so for Prometheus.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

struct Probe {
    client: Client,
    caches: Vec<(PathBuf, Cache)>,
    report: Option<PathBuf>,
    output: Output,
    answered: usize,
}

/// One change, and what the caches made of it.
#[derive(Serialize)]
struct Step<'a> {
    op: &'static str,
    position: Position,
    waited_ms: u64,
    answered: usize,
    refused: Vec<&'a PathBuf>,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let caches = regions(&args).context(BadInput)?;
    let caches = caches.into_iter().map(|path| (path.clone(), Cache::open(path))).collect();
    let client = args.connection.client()?;
    if args.rounds.is_none() {
        args.connection.follow_config_file("probe");
    }
    let mut probe = Probe { client, caches, report: args.report, output, answered: 0 };
    probe.report(ProbeReport::Well);
    let mut interrupted = pin!(interrupted()?);
    let mut rounds = interval(args.every.max(Duration::from_millis(1)));
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    for _ in 0..args.rounds.unwrap_or(u64::MAX) {
        tokio::select! {
            biased;
            _ = &mut interrupted => return Ok(()),
            _ = rounds.tick() => {}
        }
        match probe.round().await {
            Err(error) if error.downcast_ref().is_some_and(client::Error::is_retryable) => {
                warn(format_args!("warning: a round failed: {error:#}"));
            }
            outcome => outcome?,
        }
    }
    ensure!(probe.answered > 0, "no check was answered, so nothing was shown");
    Ok(())
}

fn regions(args: &Args) -> Result<Vec<PathBuf>> {
    if !args.caches.is_empty() {
        return Ok(args.caches.clone());
    }
    let cluster = args.connection.cluster_file()?.ok_or(anyhow!("give --cache, or --cluster"))?;
    Ok(cluster.servers.into_iter().filter_map(|server| server.cache).collect())
}

impl Probe {
    /// Each round has its own subject, so a write of unknown outcome cannot land in a later one.
    async fn round(&mut self) -> Result<()> {
        let subject = format!("{NAME}-{}", inforce_api::RequestId::random());
        let canary = Grant::new(&subject, ACTION, NAME)?;
        let Grant { subject, action, resource } = canary.clone();
        let expires_at = Some(self.client.time().await? + CANARY_LIFETIME);
        let answered_before = self.answered;
        let granted = self.write(Change::Grant { subject, action, resource, expires_at }).await?;
        self.check(&canary, granted, true)?;
        let revoked = self.write(canary.clone().revoke()).await?;
        self.check(&canary, revoked, false)?;
        if self.answered == answered_before + 2 * self.caches.len() {
            self.report(ProbeReport::Well);
        }
        Ok(())
    }

    /// A report that cannot be written grows old, which raises an alert too.
    fn report(&self, report: ProbeReport) {
        if let Some(file) = &self.report
            && let Err(error) = report.write(file)
        {
            warn(format_args!("warning: cannot write {}: {error}", file.display()));
        }
    }

    async fn write(&self, change: Change) -> Result<WriteReply> {
        let reason = Some(Reason::new("canary")?);
        Ok(self.client.write(&WriteRequest { reason, ..WriteRequest::new(vec![change]) }).await?)
    }

    /// Passes no token: that would make a stale cache refuse, and hide it.
    fn check(&mut self, canary: &Grant, write: WriteReply, expected: bool) -> Result<()> {
        let op = if expected { "grant" } else { "revoke" };
        let WriteReply { position, waited_ms, .. } = write;
        let mut step = Step { op, position, waited_ms, answered: 0, refused: Vec::new() };
        for (path, cache) in &self.caches {
            let answer = match cache.check(&canary.subject, &canary.action, &canary.resource) {
                // A server without plain grants is not sent the canary, but must have its position.
                Err(CheckError::Unanswerable(Unanswerable::OutOfScope)) => cache
                    .check_many(&[], &mut [], Demand::default())
                    .map(|answered| (expected, answered.token.position)),
                answer => answer.map(|Decision { allowed, position, .. }| (allowed, position)),
            };
            match answer {
                Ok((allowed, at)) if allowed != expected || at < position => {
                    self.report(ProbeReport::Stale);
                    bail!(
                        "STALE ANSWER: {} answered from position {at}, after the {op} at position \
                         {position} was acknowledged. Take that server out of service.",
                        path.display()
                    );
                }
                Ok(_) => step.answered += 1,
                Err(_) => step.refused.push(path),
            }
        }
        self.answered += step.answered;
        let answered = step.answered;
        let refused = step.refused.len();
        let text =
            format!("{op:6} at {position} in {waited_ms} ms: {answered} right, {refused} refused");
        self.output.show(&step, text)
    }
}
