//! The servers' side of a benchmark: the agents and workers on one machine.

mod faults;
mod recorder;
mod server;
mod stalls;
mod trace;

use std::collections::HashSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use inforce_link::{Authority, NodeAddress};
use inforce_local::{Node, Port, Process, Relay};
use inforce_protocol::{ClockSetting, Moment};
use parking_lot::Mutex;
use rustix::process::Signal;

pub(crate) use self::recorder::{Checks, Counts, SLOT, Violations};
use self::recorder::{Source, record};
use self::server::Server;
pub(crate) use self::stalls::Stalls;
pub(crate) use self::trace::{Shares, Trace};
use crate::bench::board::{Board, Count, Mark, Shards, Tally};
use crate::bench::clock::{self, poll};
use crate::bench::news::{Audience, Cue, News};
use crate::bench::scenario::{FaultKind, Scenario, Victim};
use crate::bench::sites::Site;
use crate::bench::size::Size;
use crate::bench::usage::{Meter, Pids, Role};
use crate::binaries::Build;

const TIMEOUT: Duration = Duration::from_secs(300);

/// A scenario begins once no worker has refused for this long.
const CALM: Duration = Duration::from_secs(1);

/// If the fleet is never calm, it is measured all the same: its refusals are a result.
const CALM_TIMEOUT: Duration = Duration::from_secs(20);
const VERDICT_TIMEOUT: Duration = Duration::from_secs(60);
const STARTING_THREADS: usize = 8;

/// The workers of a paused agent check this often, so that its return is timed to a millisecond.
const FINE_TICK: Duration = Duration::from_millis(5);

/// Where the servers of one machine live.
pub(crate) struct Home {
    /// Which of the fleet's servers these are.
    pub servers: Range<usize>,
    pub build: Build,
    pub authority: PathBuf,
    pub nodes: Vec<NodeAddress>,
    /// A node that must be dialled through a proxy, and the proxy's address.
    pub route: Option<NodeAddress>,
    /// Those of the whole fleet.
    pub sites: Vec<Site>,
    pub disk: PathBuf,
    /// A directory in shared memory, for the regions and the board.
    pub memory: PathBuf,
    pub logs: PathBuf,
}

impl Home {
    /// Each has a directory of its own, as on a real server. An agent watches that directory, so in
    /// one for all, the kernel would tell every agent of each look by a worker that waits.
    fn region(&self, server: usize) -> PathBuf {
        self.memory.join(format!("server-{}/cache", server + 1))
    }

    fn process(
        &self,
        size: &Size,
        program: &Path,
        log: &str,
        args: impl Iterator<Item = String>,
    ) -> Process {
        // Not a flag, which a private cache's worker does not have.
        let clock = size.server_clock.iter().map(|it| format!("{}={it}", ClockSetting::VARIABLE));
        let environment = clock.flat_map(|clock| ["/usr/bin/env".to_owned(), clock]);
        let argv = environment.chain([program.display().to_string()]).chain(args).collect();
        Process::new(argv, self.logs.join(format!("{log}.log")))
    }
}

/// The nodes and relays that run on this machine.
#[derive(Clone, Copy, Default)]
pub(crate) struct Upstream<'a> {
    /// The leader comes first.
    pub nodes: &'a [Arc<Node>],
    pub relays: &'a [Arc<Relay>],
}

/// Dropping it kills every agent and worker.
pub(crate) struct Servers {
    size: Size,
    first: usize,
    servers: Vec<Server>,
    board: Arc<Board>,
    regions: Vec<PathBuf>,
    /// The ids of the processes that a fault has frozen, which the end of a stall must not thaw.
    frozen: Mutex<HashSet<Option<u32>>>,
    /// Where each agent answers its neighbours, if it does.
    _ports: Vec<Port>,
}

/// Takes in the news for the servers of this machine.
pub(crate) struct Noticeboard {
    board: Arc<Board>,
    cues: Sender<Cue>,
}

impl Audience for Noticeboard {
    fn tell(&self, news: News) -> Result<()> {
        match news {
            News::InForce { toggles, position, settled } => {
                self.board.history.record(&toggles, position, settled)
            }
            News::Cue(cue) => self.cues.send(cue).context("the servers have stopped"),
        }
    }
}

impl Servers {
    /// Prepares servers that can play `scenarios`, and starts nothing.
    pub(crate) fn plan(home: &Home, size: &Size, scenarios: &[Scenario]) -> Result<Self> {
        let board = Board::create(&home.memory, size, home.servers.len() * size.workers)?;
        let faults = scenarios.iter().flat_map(|scenario| scenario.faults(size));
        let cut_off: Vec<_> =
            faults.filter(|f| f.harm == FaultKind::CutOff).map(|f| f.victim).collect();
        let pauses = scenarios.iter().filter(|scenario| **scenario == Scenario::AgentPaused);
        let paused: Vec<_> = pauses.flat_map(|scenario| scenario.faults(size)).collect();
        let authority = Authority::open(&home.authority)?;
        std::fs::create_dir_all(&home.logs)?;
        let ports = home.servers.clone().filter(|_| size.fallback).map(|_| Port::any());
        let ports = ports.collect::<Result<Vec<_>>>()?;
        let servers = home.servers.clone().map(|number| {
            let victim = Victim::Server(number);
            let tick =
                if paused.iter().any(|it| it.victim == victim) { FINE_TICK } else { size.tick };
            let size = Size { tick, ..size.clone() };
            Server::plan(home, &size, &authority, number, cut_off.contains(&victim), &ports)
        });
        let servers = servers.collect::<Result<_>>()?;
        let size = size.clone();
        let first = home.servers.start;
        let board = Arc::new(board);
        let regions = home.servers.clone().map(|number| home.region(number)).collect();
        Ok(Self { size, first, servers, board, regions, frozen: Mutex::default(), _ports: ports })
    }

    /// Also returns the cues that will be heard there.
    pub(crate) fn noticeboard(&self) -> (Noticeboard, Receiver<Cue>) {
        let (cues, heard) = mpsc::channel();
        (Noticeboard { board: self.board.clone(), cues }, heard)
    }

    /// Returns once every worker has had an answer. The grants must be in force by now.
    pub(crate) fn start(&self) -> Result<()> {
        thread::scope(|scope| {
            let shares = self.servers.chunks(self.servers.len().div_ceil(STARTING_THREADS));
            let start = |share: &[Server]| {
                share.iter().flat_map(Server::processes).try_for_each(Process::start)
            };
            let starters: Vec<_> = shares.map(|share| scope.spawn(move || start(share))).collect();
            starters.into_iter().try_for_each(|starter| starter.join().expect("it does not panic"))
        })?;
        self.answering_since(Moment::ZERO)?;
        self.calm_down();
        Ok(())
    }

    /// Plays this machine's part in a scenario, and returns once the servers are well again.
    /// `throttle` is told when the scenario begins, and injects the faults that slow the nodes
    /// down, take cores or cut a site off.
    pub(crate) fn play(
        &self,
        scenario: Scenario,
        cues: &Receiver<Cue>,
        upstream: Upstream<'_>,
        throttle: impl FnOnce(Instant) -> Result<()> + Send,
    ) -> Result<Checks> {
        let faults = scenario.faults(&self.size);
        let local_faults = self.aim(&faults, upstream);
        ensure!(cues.recv() == Ok(Cue::Begin), "the load stopped before {scenario} began");
        let begin = Instant::now();
        let began = clock::now();
        let is_over = AtomicBool::new(false);
        let (mut checks, answered, meter) = thread::scope(|scope| {
            let meter = scope.spawn(|| Meter::start(&self.pids(upstream)));
            let faults = scope.spawn(|| self.inject(&local_faults, begin));
            let throttle = scope.spawn(|| throttle(begin));
            let source = Source { tallies: &self.board.tallies, shards: Shards::of(&self.size) };
            let trace = || Trace::record(self.first, &self.regions, &is_over);
            let trace = self.size.trace.then(|| scope.spawn(trace));
            let checks = record(source, &self.tallies_by_site(), cues, begin);
            let answered = self.answered();
            is_over.store(true, Ordering::Relaxed);
            let mut checks = checks?;
            checks
                .traces
                .extend(trace.map(|it| it.join().expect("it does not panic")).transpose()?);
            faults.join().expect("injecting does not panic")?;
            throttle.join().expect("throttling does not panic")?;
            anyhow::Ok((checks, answered, meter.join().expect("metering does not panic")))
        })?;
        checks.servers = self.servers.len();
        checks.usage = meter.read(&self.pids(upstream));
        let unjudged = self.await_verdicts(&answered);
        self.answering_since(clock::now())?;
        self.calm_down();
        checks.recovery = self.recovery(&local_faults, began);
        checks.violations = Violations::take(&self.board.tallies);
        checks.violations.unverified += unjudged;
        Ok(checks)
    }

    /// How many answers each worker has had. Ask as a scenario ends: soon after, the leader logs
    /// an entry of its own, and answers from there cannot be judged before the next write.
    fn answered(&self) -> Vec<u64> {
        self.board.tallies.all().map(|tally| tally.count(Count::Answered)).collect()
    }

    /// Waits until that many answers have been judged, and returns how many were not.
    fn await_verdicts(&self, answered: &[u64]) -> u64 {
        let tallies = &self.board.tallies;
        let left = |(tally, answered): (Tally<'_>, &u64)| {
            answered.saturating_sub(tally.count(Count::Judged))
        };
        let unjudged = || tallies.all().zip(answered).map(left).sum::<u64>();
        poll(VERDICT_TIMEOUT, || unjudged() == 0);
        unjudged()
    }

    fn answering_since(&self, since: Moment) -> Result<()> {
        let silent =
            || self.board.tallies.all().filter(|t| t.mark(Mark::LastAnswer) <= since).count();
        poll(TIMEOUT, || silent() == 0 || self.all_alive().is_err());
        self.all_alive()?;
        ensure!(silent() == 0, "{} workers have had no answer for {TIMEOUT:?}", silent());
        Ok(())
    }

    /// Waits for refusals to stop, and ends every excuse.
    fn calm_down(&self) {
        let tallies = &self.board.tallies;
        let calm = |tally: Tally<'_>| tally.mark(Mark::LastRefusal) + CALM < clock::now();
        poll(CALM_TIMEOUT, || tallies.all().all(calm));
        tallies.all().for_each(|tally| tally.set(Mark::ExcusedUntil, Moment::ZERO));
    }

    fn all_alive(&self) -> Result<()> {
        for process in self.servers.iter().flat_map(Server::processes) {
            if let Some(status) = process.exit_status() {
                let argv = process.argv().join(" ");
                bail!("`{argv}` ended with {status}:\n{}", process.log_tail());
            }
        }
        Ok(())
    }

    fn pids(&self, Upstream { nodes, relays }: Upstream<'_>) -> Pids {
        let agents = self.servers.iter().flat_map(|server| &server.agent);
        let workers = self.servers.iter().flat_map(|server| &server.workers);
        let mut pids = Pids::from([
            (Role::Nodes, nodes.iter().filter_map(|node| node.pid()).collect()),
            (Role::Relays, relays.iter().filter_map(|relay| relay.pid()).collect()),
            (Role::Agents, agents.filter_map(Process::pid).collect()),
            (Role::Workers, workers.filter_map(Process::pid).collect()),
            (Role::Driver, vec![std::process::id()]),
        ]);
        pids.retain(|_, pids| !pids.is_empty());
        pids
    }

    /// The tallies of each site's workers, as far as those are on this machine.
    fn tallies_by_site(&self) -> Vec<Range<usize>> {
        let numbers = Vec::from_iter(self.first..self.first + self.servers.len());
        let edge = |site| numbers.partition_point(|&it| self.size.site_of(it) < Some(site));
        let tallies = |site| edge(site) * self.size.workers..edge(site + 1) * self.size.workers;
        (0..self.size.geography.sites).map(tallies).collect()
    }

    fn server(&self, number: usize) -> Option<&Server> {
        self.servers.get(number.checked_sub(self.first)?)
    }
}

impl Drop for Servers {
    /// Lets them all die side by side, before each is waited for in turn.
    fn drop(&mut self) {
        self.servers.iter().flat_map(Server::processes).for_each(|one| one.signal(Signal::KILL));
    }
}
