//! Seeded histories of starts, rosters and gossip, in which a minority's clocks are wrong.

use inforce_protocol::{NodeAddress, Roster};

use super::*;

const NODES: usize = 7;
const SEEDS: u64 = 10_000;
const MAX_DELAY_MS: u64 = 1_500;
const ERRORS_MS: [i64; 9] = [0, -900_000, -6_000, -4_000, 1_000, 4_500, 6_000, 900_000, 900_000];

struct Dice(u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.0 >> 33) as usize % bound
    }
}

fn name(node: usize) -> NodeName {
    (node as u64).into()
}

/// Any membership in which the first `wrong` nodes are a minority of the voters and of the members.
fn membership(dice: &mut Dice, wrong: usize) -> Membership {
    loop {
        let voters = [1, 3, 3, 5][dice.below(4)];
        let mut others = Vec::from_iter(0..NODES);
        let members = (0..voters + dice.below(3)).map(|_| others.remove(dice.below(others.len())));
        let members = Vec::from_iter(members);
        let is_minority = |of: &[usize]| 2 * of.iter().filter(|&&it| it < wrong).count() < of.len();
        if is_minority(&members[..voters]) && is_minority(&members) {
            let address = |&it| NodeAddress { name: name(it), address: String::new() };
            return Membership {
                nodes: members.iter().map(address).collect(),
                roster: Roster(members[..voters].iter().copied().map(name).collect()),
                ..Membership::default()
            };
        }
    }
}

struct Node {
    clock: WallClock,
    /// How many of the log's memberships it has applied.
    applied: usize,
    error_ms: i64,
}

impl Node {
    fn start(node: usize, error_ms: i64) -> Self {
        Self { clock: WallClock::of(name(node)), applied: 0, error_ms }
    }
}

struct Cluster {
    dice: Dice,
    /// The nodes before this one may have wrong clocks.
    wrong: usize,
    nodes: Vec<Node>,
    log: Vec<Membership>,
    now: Instant,
    true_ms: u64,
}

impl Cluster {
    fn new(seed: u64, wrong: usize) -> Self {
        let mut dice = Dice(seed);
        let log = vec![membership(&mut dice, wrong)];
        let error_ms = ERRORS_MS[dice.below(ERRORS_MS.len())];
        let nodes = (0..NODES).map(|it| Node::start(it, if it < wrong { error_ms } else { 0 }));
        Self { dice, wrong, nodes: nodes.collect(), log, now: Instant::now(), true_ms: 1 << 30 }
    }

    fn latest(&self) -> &Membership {
        self.log.last().unwrap()
    }

    fn is_member(&self, node: usize) -> bool {
        self.latest().nodes.iter().any(|it| it.name == name(node))
    }

    fn reads(&self, node: usize) -> u64 {
        self.true_ms.saturating_add_signed(self.nodes[node].error_ms)
    }

    fn pass(&mut self, ms: u64) {
        self.now += Duration::from_millis(ms);
        self.true_ms += ms;
    }

    fn apply(&mut self, node: usize) -> bool {
        let node = &mut self.nodes[node];
        let next = self.log.get(node.applied).inspect(|it| node.clock.follow(it));
        node.applied += usize::from(next.is_some());
        next.is_some()
    }

    /// A node listens to the members that it knows of, and a last message may follow a removal.
    fn gossip(&self, from: usize, to: usize, delay_ms: u64) {
        let mut known = self.log[..self.nodes[to].applied].iter().rev().take(2);
        if from != to && known.any(|it| it.nodes.iter().any(|it| it.name == name(from))) {
            let sent = self.nodes[from].clock.0.lock().report(self.reads(from), self.now);
            let borrowed_ms = sent.borrowed_ms.map(|it| it - delay_ms);
            let report = ClockReport { local_ms: sent.local_ms - delay_ms, borrowed_ms };
            self.nodes[to].clock.0.lock().hear_report(name(from), report, self.reads(to), self.now);
        }
    }

    fn witnessed(&self, node: usize) -> Option<u64> {
        let mut readings = self.nodes[node].clock.0.lock();
        let own = readings.report(self.reads(node), self.now).unix_ms();
        readings.witnessed(own, self.now)
    }

    /// Something happens to `node`. Gossip that is not picked is lost, as is that of a dead node.
    fn step(&mut self, node: usize) {
        match self.dice.below(40) {
            0 => self.log.push(membership(&mut self.dice, self.wrong)),
            1 => self.nodes[node] = Node::start(node, self.nodes[node].error_ms),
            2 | 3 => {
                let clock = self.dice.below(NODES).min(self.dice.below(NODES));
                let error_ms = ERRORS_MS[self.dice.below(ERRORS_MS.len())];
                self.nodes[clock].error_ms = if clock < self.wrong { error_ms } else { 0 };
            }
            4..12 => _ = self.apply(node),
            12..20 => {
                let ms = self.dice.below(2_500);
                self.pass(ms as u64);
            }
            _ => {
                let from = self.dice.below(NODES);
                let delay = self.dice.below(2);
                self.gossip(from, node, delay as u64 * MAX_DELAY_MS);
            }
        }
    }
}

/// Every node asks for the time, but acts on it only as a member that has caught up with the log.
#[test]
fn the_time_that_ends_grants_is_never_ahead() {
    let mut early = Vec::new();
    for seed in 0..SEEDS {
        let mut cluster = Cluster::new(seed, 1 + seed as usize % 3);
        let node = cluster.dice.below(4);
        for step in 0..200 {
            cluster.step(node);
            let lead_ms = cluster.witnessed(node).unwrap_or(0).saturating_sub(cluster.true_ms);
            let acts = cluster.is_member(node) && cluster.nodes[node].applied == cluster.log.len();
            if acts && lead_ms > 0 {
                early.push((seed, step, lead_ms));
                break;
            }
        }
    }
    let first = &early[..early.len().min(12)];
    assert!(early.is_empty(), "{} histories, with (seed, step, ms early) {first:?}", early.len());
}

/// Whatever has gone before, and whichever of the learners are dead.
#[test]
fn it_keeps_up_once_the_clocks_are_right_and_a_majority_of_the_voters_is_heard() {
    for seed in 0..SEEDS {
        let mut cluster = Cluster::new(seed, seed as usize % 3);
        let node = cluster.dice.below(NODES);
        for _ in 0..60 {
            cluster.step(node);
            cluster.witnessed(node);
        }
        cluster.nodes.iter_mut().for_each(|it| it.error_ms = 0);
        while cluster.apply(node) {}
        cluster.pass(MAX_SILENCE.as_millis() as u64);
        let Membership { roster, .. } = cluster.latest().clone();
        let is_voter = |it: usize| roster.0.contains(&name(it));
        let mut spare = roster.0.len() - roster.majority();
        let mut heard = 0;
        for peer in Vec::from_iter((0..NODES).filter(|&it| it != node && cluster.is_member(it))) {
            if cluster.dice.below(2) == 0 && (!is_voter(peer) || spare > 0) {
                spare -= usize::from(is_voter(peer));
            } else {
                heard += 1;
                cluster.gossip(peer, node, 0);
            }
        }
        // The last readings of the dead run on while nobody at all is heard.
        if cluster.is_member(node) && (heard > 0 || cluster.wrong == 0) {
            let lag_ms = if heard > 0 { 0 } else { MAX_DELAY_MS };
            let witnessed_ms = cluster.witnessed(node).unwrap_or(0);
            assert!((cluster.true_ms - lag_ms..=cluster.true_ms).contains(&witnessed_ms), "{seed}");
            let readings = cluster.nodes[node].clock.0.lock();
            assert!(readings.hears_majority(), "{seed}");
            assert_eq!(readings.latest(cluster.true_ms, cluster.now), cluster.true_ms, "{seed}");
        }
    }
}
