//! Each clever computation beside a slow one that is its rule, word for word.

use std::collections::BTreeSet;
use std::time::Duration;

use inforce_protocol::node::{Collector, Grantor};
use inforce_protocol::{
    Author, Census, Incarnation, LogPrefix, MAX_LEASE, Mark, Moment, Position, RelayId,
    RelayRequest, Report, RequestId, Rosters, ToNode, Vouch,
};
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use proptest::sample::select;

use crate::world::{log_of, node, roster};

const RELAYS: u8 = 4;
const NODES: usize = 6;
const MAX_STEPS: usize = 150;

#[derive(Clone, Debug)]
enum Step {
    Wait(Duration),
    NodeApplies,
    /// It may get ahead of the node.
    RelayAdvances(u8),
    Request(u8, Duration),
    Report(u8),
    Leave(u8),
    Survey,
}

fn step() -> impl Strategy<Value = Step> {
    let milliseconds = |choices| select(choices).prop_map(Duration::from_millis);
    let length = milliseconds(&[0, 100, 500, 2_000][..]);
    prop_oneof![
        8 => milliseconds(&[1, 50, 100, 400, 1_500][..]).prop_map(Step::Wait),
        6 => Just(Step::NodeApplies),
        12 => (0..RELAYS).prop_map(Step::RelayAdvances),
        12 => (0..RELAYS, length).prop_map(|(relay, length)| Step::Request(relay, length)),
        6 => (0..RELAYS).prop_map(Step::Report),
        1 => (0..RELAYS).prop_map(Step::Leave),
        3 => Just(Step::Survey),
    ]
}

/// A node that remembers everything, and works each answer out afresh.
#[derive(Default)]
struct SlowNode {
    /// When it applied each position, from 1 on.
    applied: Vec<Moment>,
    /// The relay, the floor and the expiry.
    leases: Vec<(u8, u64, Moment)>,
    reported: [u64; RELAYS as usize],
    vouched: u64,
}

impl SlowNode {
    /// N2, with a read index of 1.
    fn floor(&self, now: Moment, length: Duration) -> u64 {
        let overdue = self.applied.iter().filter(|&&at| at + (MAX_LEASE - length) <= now);
        self.vouched.max(1).max(overdue.count() as u64)
    }

    /// N3 and N4, for a node that started at zero.
    fn may_vouch(&self, now: Moment, position: u64) -> bool {
        let harmless = |&(relay, floor, expiry): &(u8, u64, Moment)| {
            self.reported[usize::from(relay)] >= position || floor >= position || expiry <= now
        };
        now >= Moment::ZERO + MAX_LEASE && self.leases.iter().all(harmless)
    }

    fn vouch(&mut self, now: Moment) -> Option<Position> {
        let mut higher = self.vouched + 1..=self.applied.len() as u64;
        self.vouched = higher.rfind(|&position| self.may_vouch(now, position))?;
        Some(Position(self.vouched))
    }
}

fn report(relay: u8, applied: Mark) -> Report {
    Report {
        incarnation: Incarnation([relay; 16]),
        nonce: 0,
        applied,
        census: Default::default(),
        half_have: Default::default(),
        head: Default::default(),
    }
}

fn request(now: Moment, relay: u8, history: &LogPrefix, applied: Mark, length: Duration) -> ToNode {
    let report = report(relay, applied);
    let origin = Some(history.origin());
    let id = RequestId { number: now.0, ..RequestId::default() };
    ToNode::Request(RelayRequest { report, id, follows: 0, origin, length })
}

fn compare_vouches(steps: Vec<Step>) {
    let log = log_of(3, MAX_STEPS, 7);
    let mut now = Moment::ZERO;
    let mut relays = [0; RELAYS as usize];
    let mut grantor = Grantor::new(now, node(0));
    let mut model = SlowNode::default();
    let who = |relay: u8| RelayId::Node(node(relay.into()));
    grantor.confirm_read_index(Position(1));
    for step in steps {
        let mark_of = |relay: u8| log[relays[usize::from(relay)] as usize].history.mark();
        match step {
            Step::Wait(span) => now = now + span,
            Step::NodeApplies => {
                model.applied.push(now);
                grantor.advance(now, log[model.applied.len()].history.clone());
            }
            Step::RelayAdvances(relay) => relays[usize::from(relay)] += 1,
            Step::Request(relay, length) => {
                let request = request(now, relay, &log[1].history, mark_of(relay), length);
                let Some(grant) = grantor.hear(now, who(relay), None, &request) else { continue };
                model.reported[usize::from(relay)] = relays[usize::from(relay)];
                if let Some(lease) = grant.lease {
                    assert!((length * 15 / 16..=length).contains(&lease.length));
                    assert_eq!(lease.floor.position.0, model.floor(now, length));
                    model.leases.push((relay, lease.floor.position.0, now + lease.length));
                }
            }
            Step::Report(relay) => {
                grantor.hear(now, who(relay), None, &ToNode::Report(report(relay, mark_of(relay))));
                model.reported[usize::from(relay)] = relays[usize::from(relay)];
            }
            Step::Leave(relay) => {
                grantor.hear(now, who(relay), None, &ToNode::Left(Incarnation([relay; 16]), 0));
                model.leases.retain(|&(holder, ..)| holder != relay);
            }
            Step::Survey => grantor.survey(now),
        }
        assert_eq!(grantor.vouch(now).map(|vouch| vouch.position()), model.vouch(now));
    }
}

/// R1. `rosters` has the roster at each position from 1 on.
fn is_in_force(position: usize, rosters: &[BTreeSet<usize>], vouched: &[usize; NODES]) -> bool {
    let roster_at = |position: usize| &rosters[position.max(1) - 1];
    let has_majority = |position: usize| {
        let roster = roster_at(position - 1);
        roster.iter().filter(|&&node| vouched[node] >= position).count() * 2 > roster.len()
    };
    let mut earlier_changes = (2..position).filter(|&at| roster_at(at) != roster_at(at - 1));
    has_majority(position) && earlier_changes.all(has_majority)
}

#[derive(Clone, Debug)]
enum News {
    /// An entry, which may name a roster.
    Entry(Option<BTreeSet<usize>>),
    /// An entry that records what is in force.
    Settle,
    /// A node vouches for this much more.
    Vouch(usize, usize),
}

fn news() -> impl Strategy<Value = News> {
    prop_oneof![
        2 => proptest::option::weighted(0.4, btree_set(0..NODES, 1..6)).prop_map(News::Entry),
        1 => Just(News::Settle),
        8 => (0..NODES, 0..4usize).prop_map(|(node, more)| News::Vouch(node, more)),
    ]
}

fn compare_in_force(all_news: Vec<News>) {
    let log = log_of(3, 4 * MAX_STEPS, 7);
    let mut collector = Collector::default();
    let mut rosters = Rosters::default();
    let mut every_roster = vec![BTreeSet::from([0, 1, 2])];
    let mut vouched = [0; NODES];
    rosters.change(Position(1), roster(0..3));
    let mut in_force = Position::ZERO;
    for news in all_news {
        let latest = every_roster[every_roster.len() - 1].clone();
        match news {
            News::Entry(named) => {
                let next = named.unwrap_or(latest);
                rosters.change(Position(every_roster.len() as u64 + 1), roster(next.clone()));
                every_roster.push(next);
            }
            News::Settle => {
                rosters.settle(in_force);
                every_roster.push(latest);
            }
            News::Vouch(number, more) => {
                vouched[number] += more;
                let mark = log[vouched[number]].history.mark();
                collector.hear(node(number), Vouch { mark, census: Census::default() });
            }
        }
        in_force = collector.in_force(&log[every_roster.len()].history, &rosters).position;
        let slowly = (1..=every_roster.len()).rfind(|&at| is_in_force(at, &every_roster, &vouched));
        assert_eq!(in_force.0 as usize, slowly.unwrap_or(0));
    }
}

fn history_of(run_ids: &[u64]) -> LogPrefix {
    let mut history = LogPrefix::default();
    run_ids.iter().for_each(|&run_id| history.append(Author::Leader { term: 1, run_id }));
    history
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn a_node_vouches_for_exactly_what_n3_allows(steps in vec(step(), 0..MAX_STEPS)) {
        compare_vouches(steps);
    }

    #[test]
    fn exactly_what_r1_allows_is_in_force(all_news in vec(news(), 0..MAX_STEPS)) {
        compare_in_force(all_news);
    }

    #[test]
    fn marks_compare_as_the_whole_logs_would(
        shared in vec(0..2u64, 0..6),
        ours in vec(0..2u64, 0..6),
        theirs in vec(0..2u64, 0..6),
    ) {
let ours = [&shared[..], &ours].concat();
let theirs = [&shared[..], &theirs].concat();
let history = history_of(&ours);
let mark = history_of(&theirs).mark();
        let agreed = ours.iter().zip(&theirs).take_while(|(a, b)| a == b).count();

        prop_assert_eq!(history.contains(mark), ours.starts_with(&theirs));
        prop_assert_eq!(history.contradicts(mark), agreed < theirs.len() && theirs.len() <= ours.len());
        prop_assert!(history.shared_with(mark).0 as usize <= agreed);
    }
}
