//! Faults on an agent while it serves a snapshot to other agents.
//!
//! A state this small is sent in a millisecond, so no wave would share it by chance. The wave is
//! therefore let through to one node only, and the link of its first agent, the *source*, is choked.
//! Those whom the node sends to the source then stick halfway, for as long as the nemesis needs.
//! A fault of another lane can spoil that, and the wave is then begun again at the next node.

use std::{fs, ops::Range, time::Duration};

use anyhow::Result;
use inforce_checker::{
    RECOVERY_TIME,
    history::{Event, Sharing},
};
use inforce_faults::Wipe;
use inforce_local::{Node, Server};
use rand::{
    RngExt,
    seq::{IteratorRandom, SliceRandom},
};
use tokio::time::{Instant, sleep};

use super::{ActiveFault, Lane, LinkFault, Partition, ProcessFault};
use crate::verify::{
    nemesis::{POLL, links::Links},
    testbed::Testbed,
};

/// A source and the two that it supplies. In a larger wave, those supply others in turn.
pub(super) const LEAST_WAVE: usize = 3;
const LARGEST_WAVE: usize = 5;

/// What an agent logs when a node has answered it, as it deals with its source, and in the end.
const ANSWERED: &str = "sharing a snapshot";
const BEGAN: &str = "loading from another server";
const FINISHED: &str = "all of the snapshot came from another server";
const GAVE_UP: &str = "loading from the node, not this server";
const LOADED: &str = "downloaded a snapshot";

/// A first guess at what lets a handshake and a snapshot's head through, but not all of its parts.
const CHOKE_BYTES: usize = 4 << 10;
/// How long an agent is given to start and be answered, before another node is tried.
const STARTING: Duration = Duration::from_secs(2);
/// How long the wave is begun again for. Far longer than any fault of the nodes lasts.
const TRYING: Duration = Duration::from_secs(60);

/// What happens to the source.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SourceFault {
    None,
    ProcessFault(ProcessFault),
    /// From every node.
    Cut,
}

impl Lane<'_> {
    pub(super) fn choose_sharers(&mut self) -> Vec<usize> {
        let mut hosts = self.testbed.wired_sharers().sample(&mut self.random, LARGEST_WAVE);
        hosts.shuffle(&mut self.random);
        hosts
    }

    /// Until the end the wave reaches one node at most, so it must refuse while that one is isolated.
    pub(super) async fn share_a_snapshot(
        &mut self,
        mut fault: ActiveFault<'_>,
        hosts: &[usize],
        source_fault: SourceFault,
    ) -> Result<()> {
        let testbed = self.testbed;
        let nodes = self.testbed.fleet.nodes();
        let caches: Vec<_> = hosts.iter().flat_map(|&host| testbed.caches(host)).collect();
        let mut wave = Wave {
            servers: hosts.iter().map(|&host| &*testbed.hosts[host].server).collect(),
            nodes: nodes.iter().map(|node| &**node).collect(),
            testbed,
            hosts,
            links: self.links,
            partitions: Vec::new(),
            choke_bytes: CHOKE_BYTES,
        };
        wave.nodes.rotate_left(self.random.random_range(0..nodes.len()));
        let fired = ProcessFault::Kill.inject(&caches).await;
        let outcome = fault.hold(fired, wave.share(source_fault)).await?;
        testbed.event_log.record(&Event::Sharing(outcome));
        wave.lift_partitions();
        for agent in caches {
            if agent.is_running() { agent.thaw() } else { agent.start()? }
        }
        fault.over();
        Ok(())
    }
}

struct Wave<'a> {
    /// The source comes first.
    servers: Vec<&'a Server>,
    /// So does the one that the wave is let through to.
    nodes: Vec<&'a Node>,
    testbed: &'a Testbed,
    hosts: &'a [usize],
    links: &'a Links<'a>,
    partitions: Vec<Partition>,
    choke_bytes: usize,
}

impl<'a> Wave<'a> {
    /// Once a fault has struck, the wave is never begun again.
    async fn share(&mut self, source_fault: SourceFault) -> Result<Sharing> {
        let mut outcome =
            Sharing { disturbed: source_fault != SourceFault::None, whole: 0, part: 0 };
        let until = Instant::now() + TRYING;
        while Instant::now() < until {
            self.obstruct(self.servers.len(), 1..self.nodes.len(), LinkFault::Refused);
            let began = self.testbed.clock.now();
            let mut is_done = false;
            if let Some(loaders) = self.line_up().await?
                && self.strike(source_fault).await
            {
                let is_over =
                    |run: &AgentRun| run.has_said(&[FINISHED]) || run.has_said(&[GAVE_UP]);
                within(RECOVERY_TIME, || loaders.iter().all(is_over)).await;
                let count = |words| loaders.iter().filter(|it| it.has_said(&[words])).count();
                outcome.whole = count(FINISHED) as u64;
                outcome.part = count(GAVE_UP) as u64;
                is_done = outcome.disturbed || outcome.whole > 0;
            }
            let node = self.nodes[0].name.clone();
            let held = self.testbed.clock.until_now(began);
            self.testbed.event_log.record(&Event::OneNodeLeft(self.hosts.to_vec(), node, held));
            if is_done {
                break;
            }
            self.servers.iter().for_each(|server| server.kill());
            self.lift_partitions();
            self.nodes.rotate_left(1);
            sleep(POLL).await;
        }
        Ok(outcome)
    }

    /// Starts the agents. Returns those that load from the source, if they are now stuck halfway.
    async fn line_up(&mut self) -> Result<Option<Vec<AgentRun<'a>>>> {
        self.obstruct(1, 0..1, LinkFault::Choked(self.choke_bytes));
        let mut runs = Vec::new();
        for server in &self.servers {
            let run = AgentRun::begin_with_an_empty_disk(server)?;
            let is_in_vain = || !self.nodes[0].is_running();
            if !within(STARTING, || run.has_said(&[ANSWERED]) || is_in_vain()).await {
                return Ok(None);
            }
            runs.push(run);
        }
        let source = runs.remove(0);
        let is_sent_there = |run: &AgentRun| run.has_said(&[ANSWERED, &source.server.name]);
        let loaders: Vec<_> = runs.into_iter().filter(is_sent_there).collect();
        let have_begun = || loaders.iter().all(|run| run.has_said(&[BEGAN]));
        let is_too_wide = || source.has_said(&[LOADED]);
        let is_in_vain = || is_too_wide() || !self.nodes[0].is_running();
        if !within(STARTING, || have_begun() || is_in_vain()).await {
            self.choke_bytes += self.choke_bytes / 2;
        } else if is_too_wide() {
            self.choke_bytes /= 2;
        } else if have_begun() && !loaders.iter().any(|run| run.has_said(&[GAVE_UP])) {
            return Ok((!loaders.is_empty()).then_some(loaders));
        }
        Ok(None)
    }

    async fn strike(&mut self, source_fault: SourceFault) -> bool {
        match source_fault {
            SourceFault::None => {
                self.partitions.pop().iter().for_each(|choke| self.links.lift(choke))
            }
            SourceFault::ProcessFault(process_fault) => {
                return process_fault.inject(&[self.servers[0]]).await;
            }
            SourceFault::Cut => self.obstruct(1, 0..1, LinkFault::Cut),
        }
        true
    }

    /// Comes between the first so many `servers` and some of the nodes.
    fn obstruct(&mut self, servers: usize, nodes: Range<usize>, fault: LinkFault) {
        let victims = self.servers[..servers].iter().map(|it| it.name.clone()).collect();
        let others = self.nodes[nodes].iter().map(|it| it.name.clone()).collect();
        let partition = Partition { victims, others, fault };
        self.links.raise(&partition);
        self.partitions.push(partition);
    }

    fn lift_partitions(&mut self) {
        self.partitions.drain(..).for_each(|partition| self.links.lift(&partition));
    }
}

async fn within(time: Duration, has_happened: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + time;
    while !has_happened() && Instant::now() < deadline {
        sleep(POLL).await;
    }
    has_happened()
}

/// One run of an agent, as its log tells it.
struct AgentRun<'a> {
    server: &'a Server,
    earlier_bytes: usize,
}

impl<'a> AgentRun<'a> {
    fn begin_with_an_empty_disk(server: &'a Server) -> Result<Self> {
        server.wipe()?;
        let earlier_bytes = fs::read(server.log())?.len();
        server.start()?;
        Ok(Self { server, earlier_bytes })
    }

    /// Whether one line has all of these.
    fn has_said(&self, words: &[&str]) -> bool {
        let log = fs::read(self.server.log()).unwrap_or_default();
        let log = String::from_utf8_lossy(log.get(self.earlier_bytes..).unwrap_or_default());
        log.lines().any(|line| words.iter().all(|words| line.contains(words)))
    }
}
