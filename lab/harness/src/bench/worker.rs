//! A worker process, which stands for an application that checks permissions.
//!
//! Its flags and the board are all that a driver knows of it. Keep both as they are, so that a
//! newer driver can measure an older build.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{slice, thread};

use anyhow::{Context, Result};
use inforce_link::NodeAddress;
use inforce_protocol::{Moment, SiteName};
use inforce_worker::{
    Answered, Began, Cache, CheckError, Demand, Fallback, PrivateCache, PrivateConfig, Question,
    Site,
};
use signal_hook::consts::SIGTERM;

use crate::bench::board::Board;
use crate::bench::clock;
use crate::bench::data::{Data, Names};
use crate::bench::probe::{Probe, Reply};
use crate::binaries::ensure_readable;

/// Steps of the golden ratio spread the ticks of any run of workers evenly.
const SPREAD: f64 = 0.618_033_988_749_895;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The directory of the board
    #[arg(long)]
    board: PathBuf,
    /// This worker's place on the board
    #[arg(long)]
    tally: usize,
    /// The histogram of its latencies, if the driver tells sites apart
    #[arg(long)]
    shard: Option<usize>,
    /// With --grants, decides the data
    #[arg(long)]
    seed: u64,
    #[arg(long)]
    grants: u64,
    /// Checks a second
    #[arg(long)]
    rate: f64,
    /// The checks in each request, which share one proof
    #[arg(long, default_value_t = 1)]
    checks_per_request: u16,
    /// The time between batches of checks
    #[arg(long, value_parser = humantime::parse_duration)]
    tick: Duration,
    /// The agent's region. Without it the worker runs a cache of its own, by the flags below
    #[arg(long, required_unless_present = "tls")]
    cache: Option<PathBuf>,
    /// Agents to ask when that region refuses
    #[arg(long)]
    fallback: Vec<String>,
    #[arg(long)]
    tls: Option<PathBuf>,
    #[arg(long)]
    node: Vec<NodeAddress>,
    #[arg(long)]
    route: Vec<NodeAddress>,
    /// The private cache's site
    #[arg(long, requires = "relay")]
    site: Option<SiteName>,
    /// A relay of that site, as NAME=HOST:PORT; repeat it for each
    #[arg(long, requires = "site")]
    relay: Vec<NodeAddress>,
    #[arg(long, value_parser = humantime::parse_duration)]
    lease: Option<Duration>,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let stop = Arc::new(AtomicBool::new(false));
    signal_hook::flag::register(SIGTERM, stop.clone())?;
    match &args.cache {
        Some(path) => {
            let fallback = Fallback { urls: args.fallback.clone(), ..Fallback::default() };
            check_until(&stop, args, &Cache::open(path).with_fallback(&fallback)?)
        }
        None => {
            let cache = PrivateCache::start(private_config(args)?)?;
            check_until(&stop, args, &cache)?;
            Ok(cache.leave()?)
        }
    }
}

fn check_until(stop: &AtomicBool, args: &Args, cache: &Cache) -> Result<()> {
    let board = Board::open(&args.board)?;
    board.ring(args.tally).prefault();
    let mut probe = Probe::new(Data::new(args.seed, args.grants), &board, args.tally);
    args.shard.into_iter().for_each(|shard| probe.time_in(shard));

    let phase = args.tick.mul_f64((args.tally as f64 * SPREAD).fract());
    let now = clock::now();
    let mut due = Moment(now.0 - now.0 % args.tick.as_nanos() as u64) + args.tick + phase;
    let mut owed = 0.0;
    while !stop.load(Ordering::Relaxed) {
        thread::sleep(due.since(clock::now()));
        owed += args.rate * args.tick.as_secs_f64();
        while owed >= f64::from(args.checks_per_request) {
            probe.check(due, args.checks_per_request.into(), |names, allowed| {
                ask(cache, names, allowed)
            })?;
            owed -= f64::from(args.checks_per_request);
        }
        probe.judge();
        due = due + args.tick;
    }
    Ok(())
}

fn private_config(args: &Args) -> Result<PrivateConfig> {
    let tls = args.tls.clone().context("--tls is missing")?;
    let nodes = args.node.clone();
    let routes = args.route.clone();
    Ok(PrivateConfig {
        tls,
        nodes,
        site: args.site.map(|name| Site { name, relays: args.relay.clone() }),
        routes,
        lease: args.lease.map(TryInto::try_into).transpose()?,
    })
}

/// The checks of a request are calls of their own, which share one proof.
fn ask(cache: &Cache, names: &[Names], allowed: &mut [bool]) -> Result<Reply> {
    if let [only] = names {
        return ask_one(cache, only, &mut allowed[0], Began::default());
    }
    let proof = cache.prove();
    let each =
        names.iter().zip(allowed).map(|(it, allowed)| ask_one(cache, it, allowed, proof.began()));
    each.collect::<Result<_>>().map(Reply::Each)
}

fn ask_one(cache: &Cache, names: &Names, allowed: &mut bool, mut began: Began) -> Result<Reply> {
    let question = [Question::new(&names.subject, names.action, &names.resource)];
    let outcome =
        cache.conclude(&question, slice::from_mut(allowed), Demand::default(), &mut began);
    Ok(match outcome {
        Ok(Answered { token, via }) => Reply::Answered { position: token.position, via },
        Err(CheckError::NotCurrent(refusal)) => {
            ensure_readable(refusal)?;
            Reply::Refused(cache.explain(refusal))
        }
        Err(error) => Reply::Failed(error.to_string()),
    })
}

#[cfg(test)]
mod tests {
    use std::fs::{File, Permissions};
    use std::os::unix::fs::{FileExt, PermissionsExt};

    use inforce_index::Writer;
    use inforce_protocol::{Incarnation, Origin};

    use super::*;
    use crate::bench::data::Key;

    #[test]
    fn a_region_of_another_format_ends_the_worker_and_a_missing_one_does_not() {
        let private = Permissions::from_mode(0o700);
        let dir = tempfile::Builder::new().permissions(private).tempdir_in("/dev/shm").unwrap();
        let path = dir.path().join("region");
        let names = [Data::new(1, 20).names(Key(0))];
        let ask = || ask(&Cache::open(&path), &names, &mut [false]);
        assert!(matches!(ask(), Ok(Reply::Refused(_))));

        let writer = Writer::create(Some(&path), Origin(1), Incarnation([0; 16])).unwrap();
        writer.install().unwrap();
        let file = File::options().write(true).open(&path).unwrap();
        file.write_all_at(&99_u64.to_ne_bytes(), 8).unwrap();
        let error = ask().err().unwrap().to_string();
        assert!(error.contains("format 99") && error.contains("own inforce-lab"), "{error}");
    }
}
