//! Overloaded nodes: what a cache spares them, and what they put first.

use std::time::Duration;

use inforce_protocol::cache::Replica;
use inforce_protocol::{LeaseLength, NodeName, Renewal};

use crate::riding::{Ride, ms};
use crate::stage::{Stage, node, request, server};

/// Runs for `span` with a silent feed, while each node takes its `delay` over a direct request.
/// Returns the nodes that were asked, in order.
fn asked_during(
    stage: &mut Stage,
    span: Duration,
    delay: impl Fn(NodeName) -> Duration,
) -> Vec<NodeName> {
    let (mut asked, mut replies) = (Vec::new(), Vec::new());
    for _ in 0..span.as_millis() {
        stage.wait(ms(1));
        if stage.now >= stage.cache.next_tick() {
            stage.tell_cache(Replica::tick);
        }
        for (number, mut reply) in stage.grant() {
            asked.push(node(number));
            reply.length = reply.length.max(LeaseLength::clamped(delay(node(number)) * 4));
            replies.push((stage.now + delay(node(number)), (number, reply)));
        }
        let due = replies.extract_if(.., |(at, _)| *at <= stage.now);
        let due = due.map(|(_, reply)| reply).collect();
        stage.deliver(due);
    }
    asked
}

#[test]
fn a_cache_asks_slow_nodes_no_more_than_it_must_and_keeps_its_feeder() {
    for Ride { mut stage, .. } in Ride::at_every_phase() {
        let feeder = stage.cache.feeder().unwrap();
        let asked = asked_during(&mut stage, ms(600), |_| ms(240));
        assert!(asked.len() == 2 && !asked.contains(&feeder), "{asked:?}");
        assert_eq!(stage.cache.feeder(), Some(feeder));
        assert!(stage.check().is_some());
    }
}

#[test]
fn a_feeder_that_alone_is_silent_is_left_a_round_after_the_rescue() {
    for Ride { mut stage, .. } in Ride::at_every_phase() {
        let feeder = stage.cache.feeder().unwrap();
        asked_during(&mut stage, ms(50 + 125), |node| ms(if node == feeder { 3_000 } else { 0 }));
        assert_ne!(stage.cache.feeder(), Some(feeder));
    }
}

/// Whether a node's feeds yield, 10 ms after each of these `servers` has asked for a rescue.
fn yields_to(stage: &mut Stage, servers: impl IntoIterator<Item = u8>) -> bool {
    for number in servers {
        let mut asked = request(number, stage.log[1].history.mark(), LeaseLength::clamped(ms(150)));
        asked.condition.renewal = Renewal::Direct;
        stage.nodes[0].request(stage.now, server(&format!("server-{number}")), asked);
    }
    stage.wait(ms(10));
    stage.nodes[0].survey(stage.now);
    stage.nodes[0].policy().fleet_lag().rescuing
}

#[test]
fn feeds_yield_only_to_a_wave_of_servers_in_a_congested_fleet_and_only_once() {
    let mut stage = Stage::new();
    assert!(!yields_to(&mut stage, 1..100));
    stage.commit();
    stage.wait(ms(50));
    assert!(!yields_to(&mut stage, []));
    assert!(!yields_to(&mut stage, [1; 100]));
    assert!(yields_to(&mut stage, 1..100));
    assert!((0..10).all(|_| !yields_to(&mut stage, 1..100)));
}
