//! Which caches a write's reply counts as fenced, as caches fall silent and others arrive.

use std::time::Duration;

use inforce_protocol::node::Grantor;
use inforce_protocol::{Author, LeaseLength, LogPrefix, MAX_LEASE, Moment, Position};

use crate::stage::{request, server};

const STEP: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Cache {
    number: u8,
    server: &'static str,
    is_agent: bool,
}

fn agent(number: u8, server: &'static str) -> Cache {
    Cache { number, server, is_agent: true }
}

fn private(number: u8, server: &'static str) -> Cache {
    Cache { number, server, is_agent: false }
}

/// In each phase the caches that it lists keep up for 5 s. Returns how many are fenced in the end.
fn fenced_after(phases: &[&[Cache]]) -> u32 {
    let mut node = Grantor::new(Moment::ZERO);
    node.confirm_read_index(Position(1));
    let mut now = Moment::ZERO + MAX_LEASE;
    let mut history = LogPrefix::default();
    let mut vouch = None;
    for caches in phases.iter().flat_map(|caches| [caches; 50]) {
        now = now + STEP;
        history.append(Author::Leader { term: 1, run_id: 7 });
        node.advance(now, history.clone());
        for cache in *caches {
            let mut asked = request(cache.number, history.mark(), LeaseLength::DEFAULT);
            asked.health.is_agent = cache.is_agent;
            node.request(now, server(cache.server), asked);
        }
        node.survey(now);
        vouch = node.vouch(now);
    }
    let census = vouch.expect("no lease holds the last write back").census;
    assert_eq!(node.caches(now).count() as u32, census.caches + census.fenced, "`status` agrees");
    census.fenced
}

#[test]
fn an_agent_that_its_server_has_replaced_is_not_counted() {
    let [first, second, third] = [1, 2, 3].map(|number| agent(number, "web"));
    assert_eq!(fenced_after(&[&[first], &[]]), 1);
    assert_eq!(fenced_after(&[&[first], &[second]]), 0);
    assert_eq!(fenced_after(&[&[first], &[second], &[third]]), 0);
    assert_eq!(fenced_after(&[&[first], &[second], &[]]), 1);
}

#[test]
fn only_an_agent_of_the_same_name_replaces_an_agent() {
    assert_eq!(fenced_after(&[&[agent(1, "web-1")], &[agent(2, "web-2")]]), 1);
    assert_eq!(fenced_after(&[&[agent(1, "web")], &[private(2, "web")]]), 1);
}

#[test]
fn a_private_cache_is_counted_whoever_arrives_beside_it() {
    assert_eq!(fenced_after(&[&[private(1, "web")], &[private(2, "web"), agent(3, "web")]]), 1);
}

#[test]
fn machines_that_share_a_name_are_counted_one_by_one() {
    let [first, second, third] = [1, 2, 3].map(|number| agent(number, "web"));
    assert_eq!(fenced_after(&[&[first], &[first, second], &[second]]), 1);
    assert_eq!(fenced_after(&[&[first, second], &[third]]), 1);
    // The first had only been cut off.
    assert_eq!(fenced_after(&[&[first], &[second], &[first, second], &[second]]), 1);
}
