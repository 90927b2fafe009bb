//! Overloaded nodes: what a cache spares them, and what they put first.

use std::time::Duration;

use inforce_protocol::cache::Replica;
use inforce_protocol::policy::FleetLag;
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

/// One node, whose only cache has yet to apply a write.
struct Congested(Stage);

impl Congested {
    fn since(lag: Duration) -> Self {
        let mut congested = Self(Stage::new());
        congested.ask(1, Renewal::Relayed, ms(1_500));
        congested.after(Duration::ZERO);
        congested.0.commit();
        congested.after(lag);
        congested
    }

    fn ask(&mut self, applied: usize, way: Renewal, length: Duration) {
        let mut asked =
            request(1, self.0.log[applied].history.mark(), LeaseLength::clamped(length));
        asked.condition.renewal = way;
        assert!(self.0.nodes[0].request(self.0.now, server("ward"), asked).floor.is_ok());
    }

    fn after(&mut self, span: Duration) -> FleetLag {
        self.0.wait(span);
        self.0.nodes[0].survey(self.0.now);
        self.0.nodes[0].policy().fleet_lag()
    }
}

#[test]
fn feeds_yield_to_a_rescue_but_one_server_cannot_keep_them_waiting() {
    let mut node = Congested::since(ms(60));
    let mut rescue = || {
        node.ask(1, Renewal::Direct, ms(200));
        node.after(ms(10)).rescuing
    };
    assert!(rescue());
    assert!((0..50).all(|_| !rescue()));
}

#[test]
fn a_range_is_held_until_the_last_has_arrived_but_not_for_ever() {
    let mut node = Congested::since(ms(200));
    let (lag, write) = (node.after(ms(10)), node.0.log[2].history.position());
    assert!(lag.holds_back(write, ms(200)) && !lag.holds_back(write, ms(330)));
    node.ask(2, Renewal::Relayed, ms(1_500));
    assert!(!node.after(ms(10)).holds_back(write, ms(200)));
}

#[test]
fn a_peak_of_lag_lengthens_leases_for_under_a_second() {
    let mut node = Congested::since(ms(300));
    node.ask(2, Renewal::Relayed, ms(1_500));
    let intervals: Vec<_> = (0..100).map(|_| node.after(ms(10)).batch_interval()).collect();
    assert!(intervals[20] > ms(100), "{:?}", intervals[20]);
    assert_eq!(intervals[99], Duration::ZERO);
}
