//! Connections, which end with the process that accepted them, and the ranges that are sent over them.
//!
//! While a link lasts, its messages are still at the mercy of the weather.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use inforce_protocol::Position;

use crate::clock::ms;
use crate::env::Env;
use crate::event::TrueRange;
use crate::network::Lane;
use crate::party::{Party, RelayAt};

pub(crate) const REDIAL_BACKOFF: Duration = ms(100);

/// Numbers connections in the order in which they were made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Link(u64);

/// Which processes are listening. A node and the relay inside it share a port.
#[derive(Default)]
pub(crate) struct Listeners {
    last: Link,
    /// The last link that was made before each began to listen.
    since: [Option<Link>; RelayAt::COUNT],
    /// The links that their dialers have given up, and that lose what was still on its way.
    reset: BTreeSet<Link>,
}

impl Listeners {
    pub(crate) fn set(&mut self, at: RelayAt, is_listening: bool) {
        self.since[at.index()] = is_listening.then_some(self.last);
    }

    pub(crate) fn is_listening(&self, at: RelayAt) -> bool {
        self.since[at.index()].is_some()
    }

    /// Whether the process that accepted `link` is still there.
    pub(crate) fn knows(&self, at: RelayAt, link: Link) -> bool {
        self.since[at.index()].is_some_and(|since| link > since) && !self.reset.contains(&link)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Dial {
    Closed,
    UnderWay,
    Open(Link),
}

/// The links that one process keeps.
#[derive(Clone)]
pub(crate) struct Dials<P>(BTreeMap<P, Dial>);

impl<P> Default for Dials<P> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<P: Copy + Ord> Dials<P> {
    /// Keeps links to exactly these peers. Returns those that are new, and those that were dropped.
    pub(crate) fn keep(&mut self, peers: &[P]) -> (Vec<P>, Vec<P>) {
        let dropped =
            self.0.extract_if(.., |peer, _| !peers.contains(peer)).map(|(peer, _)| peer).collect();
        let new = Vec::from_iter(peers.iter().copied().filter(|peer| !self.0.contains_key(peer)));
        self.0.extend(new.iter().map(|&peer| (peer, Dial::Closed)));
        (new, dropped)
    }

    pub(crate) fn wanted(&self) -> impl Iterator<Item = P> {
        self.0.keys().copied()
    }

    pub(crate) fn under_way(&self) -> impl Iterator<Item = P> {
        self.wanted().filter(|peer| self.0[peer] == Dial::UnderWay)
    }

    pub(crate) fn link(&self, peer: P) -> Option<Link> {
        if let Some(&Dial::Open(link)) = self.0.get(&peer) { Some(link) } else { None }
    }

    pub(crate) fn links(&self) -> impl Iterator<Item = (P, Link)> {
        self.wanted().filter_map(|peer| Some((peer, self.link(peer)?)))
    }

    /// Drops any link to `peer`, who listens `at` this place, and says how long a new one takes.
    pub(crate) fn begin(
        &mut self,
        env: &mut Env,
        here: Party,
        peer: P,
        at: RelayAt,
    ) -> Option<Duration> {
        if env.judge.holds.is_on && env.dice.chance(0.7) {
            env.listeners.reset.extend(self.link(peer));
        }
        let was_under_way =
            std::mem::replace(self.0.get_mut(&peer)?, Dial::UnderWay) == Dial::UnderWay;
        let distance = env.network.wire(here, at.party(), Lane::Control).distance;
        (!was_under_way).then(|| env.latency() + 4 * distance)
    }

    /// Says whether the dial has succeeded, unless nobody waits for it. A handshake needs both directions.
    pub(crate) fn finish(
        &mut self,
        env: &mut Env,
        here: Party,
        peer: P,
        at: RelayAt,
    ) -> Option<bool> {
        let dial = self.0.get_mut(&peer).filter(|dial| **dial == Dial::UnderWay)?;
        let mut is_cut =
            |from, to| from != to && env.network.wire(from, to, Lane::Control).is_cut(env.now);
        let is_cut = is_cut(here, at.party()) || is_cut(at.party(), here);
        env.listeners.last.0 += 1;
        let is_open = !is_cut && env.listeners.knows(at, env.listeners.last);
        *dial = if is_open { Dial::Open(env.listeners.last) } else { Dial::Closed };
        Some(is_open)
    }
}

/// The recent ranges, without a gap.
#[derive(Clone, Default)]
pub(crate) struct Window {
    start: Position,
    ranges: VecDeque<TrueRange>,
}

impl Window {
    pub(crate) fn new(start: Position) -> Self {
        Self { start, ranges: VecDeque::new() }
    }

    pub(crate) fn push(&mut self, range: TrueRange, most: usize) {
        self.ranges.push_back(range);
        while self.ranges.len() > most {
            self.start = self.ranges.pop_front().map_or(self.start, |oldest| oldest.end.position());
        }
    }

    /// The ranges that a copy at `position` lacks, unless some are gone.
    pub(crate) fn after(&self, position: Position) -> Option<impl Iterator<Item = &TrueRange>> {
        let first = self.ranges.partition_point(|range| range.end.position() <= position);
        (position >= self.start).then(|| self.ranges.range(first..))
    }
}
