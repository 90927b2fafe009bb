//! Overloaded nodes: what a cache spares them.

use std::time::Duration;

use inforce_protocol::cache::{Effect, Replica};
use inforce_protocol::node::Grantor;
use inforce_protocol::{
    Head, Incarnation, LeaseLength, MAX_LEASE, Membership, Moment, NodeAddress, NodeName,
    NodeReply, ToFeeder, ToGrantor,
};

use crate::relayed::{RelayedStage, ms};
use crate::stage::{Stage, log_of, node, roster, server};

/// Runs for `span` with a silent feed, while each node takes its `delay` over a direct request.
/// Returns the nodes that were asked, in order.
fn asked_during(
    stage: &mut Stage,
    span: Duration,
    delay: impl Fn(NodeName) -> Duration,
) -> Vec<NodeName> {
    let mut asked = Vec::new();
    let mut replies = Vec::new();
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
    for RelayedStage { mut stage, .. } in RelayedStage::at_every_phase() {
        let feeder = stage.cache.feeder().unwrap();
        let asked = asked_during(&mut stage, ms(600), |_| ms(240));
        assert!(asked.len() == 2 && !asked.contains(&feeder), "{asked:?}");
        assert_eq!(stage.cache.feeder(), Some(feeder));
        assert!(stage.check().is_some());
    }
}

#[test]
fn a_feeder_that_alone_is_silent_is_left_a_round_after_the_rescue() {
    for RelayedStage { mut stage, .. } in RelayedStage::at_every_phase() {
        let feeder = stage.cache.feeder().unwrap();
        asked_during(&mut stage, ms(50 + 125), |node| ms(if node == feeder { 3_000 } else { 0 }));
        assert_ne!(stage.cache.feeder(), Some(feeder));
    }
}

/// A node that was asked any later might have vouched beyond the cache, so that its lease is no use.
#[test]
fn a_rescue_finds_a_majority_of_five_although_another_node_fails_with_the_feeder() {
    let mut now = Moment::ZERO + MAX_LEASE;
    let nodes = (0..5).map(|number| NodeAddress { name: node(number), address: String::new() });
    let membership =
        Membership { nodes: nodes.collect(), roster: roster(0..5), ..Membership::default() };
    let head = Head { membership: membership.into(), ..log_of(1, 7).remove(1) };
    let mut grantor = Grantor::new(Moment::ZERO);
    grantor.advance(now, head.history.clone());
    grantor.confirm_read_index(head.history.position());
    let mut cache = Replica::new(now, Moment::ZERO, Incarnation([0; 16]), None, head);
    (0..5).for_each(|number| cache.connected(now, node(number)));

    // One grantor answers for all nodes, and every 10 ms the feeder relays that.
    let mut grants = Vec::new();
    for _ in 0..100 {
        now = now + ms(10);
        cache.grants(now, &grants);
        while let Some(effect) = cache.next_effect() {
            let mut grant = |request| grantor.request(now, server("ward"), request);
            match effect {
                Effect::Tell(node, ToGrantor::Request(it)) => {
                    cache.lease_reply(now, node, grant(it))
                }
                Effect::Report(ToFeeder::Renew(request)) => {
                    let reply = grant(request);
                    grants = (0..5).map(|number| NodeReply { node: node(number), reply }).collect();
                }
                _ => {}
            }
        }
    }

    cache.tick(cache.next_tick());
    let mut unasked = roster(0..5).0;
    while let Some(effect) = cache.next_effect() {
        unasked.retain(|&node| !matches!(effect, Effect::Tell(asked, _) if asked == node));
    }
    assert_eq!(Vec::from_iter(unasked), [cache.feeder().unwrap()]);
}
