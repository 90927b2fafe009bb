//! Each clever computation beside a slow one that is its rule, word for word.

use std::collections::BTreeSet;
use std::time::Duration;

use inforce_protocol::node::{Collector, Grantor};
use inforce_protocol::policy::{Cache, Decision, Policy, Suppression};
use inforce_protocol::{
    Author, CacheName, Census, Incarnation, LeaseLength, LeaseRequest, LogPrefix, MAX_LEASE,
    Moment, Position, Report, Rosters, Vouch,
};
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use proptest::sample::select;

use crate::stage::{log_of, node, request, roster, server};

const CACHES: u8 = 4;
const NODES: usize = 6;
const MAX_STEPS: usize = 150;

#[derive(Clone, Debug)]
enum Step {
    Wait(Duration),
    NodeApplies,
    /// It may get ahead of the node.
    CacheApplies(u8),
    Request(u8, LeaseLength),
    Report(u8),
    Leave(u8),
    Survey,
}

fn step() -> impl Strategy<Value = Step> {
    let milliseconds = |choices| select(choices).prop_map(Duration::from_millis);
    let length = milliseconds(&[100, 500, 2_000][..]).prop_map(|it| it.try_into().unwrap());
    prop_oneof![
        8 => milliseconds(&[1, 50, 100, 400, 1_500][..]).prop_map(Step::Wait),
        6 => Just(Step::NodeApplies),
        12 => (0..CACHES).prop_map(Step::CacheApplies),
        12 => (0..CACHES, length).prop_map(|(cache, length)| Step::Request(cache, length)),
        6 => (0..CACHES).prop_map(Step::Report),
        1 => (0..CACHES).prop_map(Step::Leave),
        3 => Just(Step::Survey),
    ]
}

/// A node that remembers everything, and works each answer out afresh.
#[derive(Default)]
struct SlowNode {
    /// When it applied each position, from 1 on.
    applied: Vec<Moment>,
    /// The cache, the floor and the expiry.
    leases: Vec<(u8, u64, Moment)>,
    reported: [u64; CACHES as usize],
    vouched: u64,
}

impl SlowNode {
    /// N2, with a read index of 1.
    fn floor(&self, now: Moment, length: LeaseLength) -> u64 {
        let overdue = self.applied.iter().filter(|&&at| at + (MAX_LEASE - length.get()) <= now);
        self.vouched.max(1).max(overdue.count() as u64)
    }

    /// N3 and N4, for a node that started at zero.
    fn may_vouch(&self, now: Moment, position: u64) -> bool {
        let harmless = |&(cache, floor, expiry): &(u8, u64, Moment)| {
            self.reported[usize::from(cache)] >= position || floor >= position || expiry <= now
        };
        now >= Moment::ZERO + MAX_LEASE && self.leases.iter().all(harmless)
    }

    fn vouch(&mut self, now: Moment) -> Option<Position> {
        let mut higher = self.vouched + 1..=self.applied.len() as u64;
        self.vouched = higher.rfind(|&position| self.may_vouch(now, position))?;
        Some(Position(self.vouched))
    }
}

/// Grants what is asked for, and has each floor rise sooner by the next of these times.
struct RaisingFloors(Vec<Duration>);

impl Policy for RaisingFloors {
    type Account = ();

    fn decide(&mut self, _: Moment, _: CacheName, it: &LeaseRequest, _: Cache<'_, ()>) -> Decision {
        let sooner_if_behind = self.0.pop().unwrap_or_default();
        Decision { length: Ok(it.length), sooner_if_behind, warning: false }
    }
}

fn compare_vouches(steps: Vec<Step>, policy: impl Policy) {
    let log = log_of(MAX_STEPS, 7);
    let mut now = Moment::ZERO;
    let mut caches = [0; CACHES as usize];
    let mut grantor = Grantor::with_policy(now, policy);
    let mut model = SlowNode::default();
    grantor.confirm_read_index(Position(1));
    for step in steps {
        let mut mark_of = |cache: u8| {
            model.reported[usize::from(cache)] = caches[usize::from(cache)];
            log[caches[usize::from(cache)] as usize].history.mark()
        };
        match step {
            Step::Wait(span) => now = now + span,
            Step::NodeApplies => {
                model.applied.push(now);
                grantor.advance(now, log[model.applied.len()].history.clone());
            }
            Step::CacheApplies(cache) => caches[usize::from(cache)] += 1,
            Step::Request(cache, length) => {
                let request = request(cache, mark_of(cache), length);
                let reply = grantor.request(now, server("ward"), request);
                if let Ok(floor) = reply.floor {
                    assert!((length.get() * 5 / 7..=length.get()).contains(&reply.length.get()));
                    let low_for = reply.floor_rises_after.unwrap_or(reply.length);
                    assert!(low_for <= reply.length);
                    assert_eq!(floor.position.0, model.floor(now, low_for));
                    model.leases.push((cache, floor.position.0, now + low_for.get()));
                    // It adds nothing unless the floor rises.
                    let high = model.applied.len() as u64;
                    assert_eq!(reply.latest.position.0, high);
                    model.leases.push((cache, high, now + reply.length.get()));
                }
            }
            Step::Report(cache) => {
                grantor.report(now, Report::Applied(Incarnation([cache; 16]), mark_of(cache)));
            }
            Step::Leave(cache) => {
                grantor.report(now, Report::Left(Incarnation([cache; 16])));
                model.leases.retain(|&(holder, ..)| holder != cache);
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
    let log = log_of(4 * MAX_STEPS, 7);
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
        compare_vouches(steps, Suppression::default());
    }

    #[test]
    fn so_it_does_when_floors_rise(
        steps in vec(step(), 0..MAX_STEPS),
        sooner in vec((0..2_100u64).prop_map(Duration::from_millis), MAX_STEPS),
    ) {
        compare_vouches(steps, RaisingFloors(sooner));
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
