//! Waves of agents that pass a snapshot on, and mishaps to the one that is passing it.
//!
//! A state this small is sent in a millisecond, so no wave would share it by chance. The wave is
//! therefore let through to one node only, and the link of its first agent, the *source*, is choked.
//! Those whom the node sends to the source then stick halfway, for as long as the saboteur needs.
//! A fault of another lane can spoil that, and the wave is then begun again at the next node.

use std::{fs, ops::Range, time::Duration};

use anyhow::Result;
use inforce_checker::{
    CONVALESCENCE,
    history::{Event, Sharing},
};
use inforce_local::{Node, Server};
use rand::{
    RngExt,
    seq::{IteratorRandom, SliceRandom},
};
use tokio::time::{Instant, sleep};

use super::{Blow, Injury, Lane, Obstacle, Trouble};
use crate::verify::saboteur::{POLL, links::Links};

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
pub(super) enum Mishap {
    None,
    Blow(Blow),
    /// From every node.
    Cut,
}

impl Lane<'_> {
    pub(super) fn choose_sharers(&mut self) -> Vec<usize> {
        let mut hosts = self.stage.wired_sharers().sample(&mut self.random, LARGEST_WAVE);
        hosts.shuffle(&mut self.random);
        hosts
    }

    /// Until the end the wave reaches one node at most, so it must refuse throughout.
    pub(super) async fn share_a_snapshot(
        &mut self,
        mut injury: Injury<'_>,
        hosts: &[usize],
        mishap: Mishap,
    ) -> Result<()> {
        let (stage, nodes) = (self.stage, self.stage.fleet.nodes());
        let caches: Vec<_> = hosts.iter().flat_map(|&host| stage.caches(host)).collect();
        let mut wave = Wave {
            servers: hosts.iter().map(|&host| &*stage.hosts[host].server).collect(),
            nodes: nodes.iter().map(|node| &**node).collect(),
            links: self.links,
            obstacles: Vec::new(),
            choke_bytes: CHOKE_BYTES,
        };
        wave.nodes.rotate_left(self.random.random_range(0..nodes.len()));
        let fired = Blow::Kill.deal(&caches).await;
        let outcome = injury.hold(fired, wave.share(mishap)).await?;
        stage.scribe.record(&Event::Sharing(outcome));
        wave.lift_obstacles();
        for agent in caches {
            if agent.is_running() { agent.thaw() } else { agent.start()? }
        }
        injury.over();
        Ok(())
    }
}

struct Wave<'a> {
    /// The source comes first.
    servers: Vec<&'a Server>,
    /// So does the one that the wave is let through to.
    nodes: Vec<&'a Node>,
    links: &'a Links<'a>,
    obstacles: Vec<Obstacle>,
    choke_bytes: usize,
}

impl<'a> Wave<'a> {
    /// Once a mishap has struck, the wave is never begun again.
    async fn share(&mut self, mishap: Mishap) -> Result<Sharing> {
        let mut outcome = Sharing { disturbed: mishap != Mishap::None, whole: 0, part: 0 };
        let until = Instant::now() + TRYING;
        while Instant::now() < until {
            if let Some(loaders) = self.line_up().await?
                && self.strike(mishap).await
            {
                let is_over = |life: &Life| life.has_said(&[FINISHED]) || life.has_said(&[GAVE_UP]);
                within(CONVALESCENCE, || loaders.iter().all(is_over)).await;
                let count = |words| loaders.iter().filter(|it| it.has_said(&[words])).count();
                (outcome.whole, outcome.part) = (count(FINISHED) as u64, count(GAVE_UP) as u64);
                if outcome.disturbed || outcome.whole > 0 {
                    break;
                }
            }
            self.servers.iter().for_each(|server| server.kill());
            self.lift_obstacles();
            self.nodes.rotate_left(1);
            sleep(POLL).await;
        }
        Ok(outcome)
    }

    /// Starts the agents. Returns those that load from the source, if they are now stuck halfway.
    async fn line_up(&mut self) -> Result<Option<Vec<Life<'a>>>> {
        self.obstruct(self.servers.len(), 1..self.nodes.len(), Trouble::Refused);
        self.obstruct(1, 0..1, Trouble::Choked(self.choke_bytes));
        let mut lives = Vec::new();
        for server in &self.servers {
            let life = Life::begin_with_an_empty_disk(server)?;
            let is_in_vain = || !self.nodes[0].is_running();
            if !within(STARTING, || life.has_said(&[ANSWERED]) || is_in_vain()).await {
                return Ok(None);
            }
            lives.push(life);
        }
        let source = lives.remove(0);
        let is_sent_there = |life: &Life| life.has_said(&[ANSWERED, &source.server.name]);
        let loaders: Vec<_> = lives.into_iter().filter(is_sent_there).collect();
        let have_begun = || loaders.iter().all(|life| life.has_said(&[BEGAN]));
        let is_too_wide = || source.has_said(&[LOADED]);
        let is_in_vain = || is_too_wide() || !self.nodes[0].is_running();
        if !within(STARTING, || have_begun() || is_in_vain()).await {
            self.choke_bytes += self.choke_bytes / 2;
        } else if is_too_wide() {
            self.choke_bytes /= 2;
        } else if have_begun() && !loaders.iter().any(|life| life.has_said(&[GAVE_UP])) {
            return Ok((!loaders.is_empty()).then_some(loaders));
        }
        Ok(None)
    }

    async fn strike(&mut self, mishap: Mishap) -> bool {
        match mishap {
            Mishap::None => self.obstacles.pop().iter().for_each(|choke| self.links.lift(choke)),
            Mishap::Blow(blow) => return blow.deal(&[self.servers[0]]).await,
            Mishap::Cut => self.obstruct(1, 0..1, Trouble::Cut),
        }
        true
    }

    /// Comes between the first so many `servers` and some of the nodes.
    fn obstruct(&mut self, servers: usize, nodes: Range<usize>, trouble: Trouble) {
        let victims = self.servers[..servers].iter().map(|it| it.name.clone()).collect();
        let others = self.nodes[nodes].iter().map(|it| it.name.clone()).collect();
        let obstacle = Obstacle { victims, others, trouble };
        self.links.raise(&obstacle);
        self.obstacles.push(obstacle);
    }

    fn lift_obstacles(&mut self) {
        self.obstacles.drain(..).for_each(|obstacle| self.links.lift(&obstacle));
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
struct Life<'a> {
    server: &'a Server,
    earlier_bytes: usize,
}

impl<'a> Life<'a> {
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
