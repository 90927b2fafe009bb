//! Real followers and grantors through a series of bursts, which one cache is slow to apply.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use inforce_protocol::cache::{Effect, Replica};
use inforce_protocol::node::Grantor;
use inforce_protocol::{
    Author, Head, Incarnation, LeaseLength, MAX_LEASE, Membership, Moment, NodeAddress, Position,
    Report, ToFeeder, ToGrantor,
};

use crate::stage::{node, roster, server};

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

struct Cache {
    number: u8,
    replica: Replica,
    takes: Duration,
    done_at: Option<Moment>,
    deadline: Moment,
}

impl Cache {
    fn new(now: Moment, number: u8, head: &Head, takes: Duration) -> Self {
        let start = now + ms(13) * number.into();
        let incarnation = Incarnation([number; 16]);
        let mut replica =
            Replica::new(start, start, incarnation, Some(LeaseLength::DEFAULT), head.clone());
        head.membership.nodes.iter().for_each(|it| replica.connected(now, it.name));
        Self { number, replica, takes, done_at: None, deadline: Moment::ZERO }
    }

    /// Every node hears its reports, but only the one that is asked hears a request.
    fn step(&mut self, now: Moment, nodes: &mut [Grantor]) {
        if self.done_at.take_if(|at| *at <= now).is_some() {
            self.replica.published();
        }
        self.replica.tick(now);
        while let Some(effect) = self.replica.next_effect() {
            match effect {
                Effect::Apply { .. } => self.done_at = Some(now + self.takes),
                Effect::SetDeadline(deadline) => self.deadline = deadline,
                Effect::Report(ToFeeder::Applied(mark)) => {
                    let report = Report::Applied(Incarnation([self.number; 16]), mark);
                    nodes.iter_mut().for_each(|it| it.report(now, report));
                }
                Effect::Tell(name, ToGrantor::Request(request)) => {
                    let asked = (0..nodes.len()).find(|&it| node(it) == name).unwrap();
                    let server = server(&format!("server-{}", self.number));
                    let reply = nodes[asked].request(now, server, request);
                    assert!(reply.floor.is_ok(), "{server} at {now:?}: {reply:?}");
                    self.replica.lease_reply(now, name, reply);
                }
                _ => {}
            }
        }
    }
}

/// For a minute, no cache may be refused a lease, or refuse a check.
fn play(size: usize, peers_take: Duration, straggler_takes: Duration, burst_every_ms: u64) {
    let nodes = (0..size).map(|it| NodeAddress { name: node(it), address: String::new() });
    let membership = Arc::new(Membership {
        nodes: nodes.collect(),
        roster: roster(0..size),
        ..Membership::default()
    });
    let mut head = Head { membership, ..Head::default() };
    let author = Author::Leader { term: 1, run_id: 7 };
    head.history.append(author);
    let start = Moment::ZERO + MAX_LEASE;
    let mut nodes: Vec<_> = (0..size).map(|_| Grantor::new(Moment::ZERO)).collect();
    for grantor in &mut nodes {
        grantor.advance(start, head.history.clone());
        grantor.confirm_read_index(Position(1));
    }
    let takes = |number| if number == 0 { straggler_takes } else { peers_take };
    let mut caches: Vec<_> = (0..8).map(|it| Cache::new(start, it, &head, takes(it))).collect();
    for elapsed in 1..60_000 {
        let now = start + ms(elapsed);
        if elapsed % burst_every_ms == 0 {
            let before = head.clone();
            head.history.append(author);
            nodes.iter_mut().for_each(|it| it.advance(now, head.history.clone()));
            let range = head.range_since(&before, Bytes::new());
            caches.iter_mut().for_each(|it| it.replica.range(now, range.clone()));
        }
        caches.iter_mut().for_each(|it| it.step(now, &mut nodes));
        for grantor in &mut nodes {
            if elapsed % 10 == 0 {
                grantor.survey(now);
            }
            grantor.vouch(now);
        }
        assert!(caches.iter().all(|it| now < it.deadline), "a check is refused at {now:?}");
    }
}

/// Renewing in turn, it is not heard by some nodes for over half a lease, which once passed for an absence.
#[test]
fn a_cache_that_renews_on_time_while_it_applies_bursts_is_not_charged() {
    for size in [3, 5] {
        for (peers, straggler) in [(300, 400), (300, 500), (300, 600), (200, 400), (100, 250)] {
            for every in [700, 1_010, 1_130, 2_010, 3_010] {
                play(size, ms(peers), ms(straggler), every);
            }
        }
    }
}
