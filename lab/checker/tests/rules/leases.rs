//! Runs in which leases adapt, which are judged by what the nodes granted.

use inforce_checker::{Rule, history::*};

use crate::history::*;

const NODES: [&str; 3] = ["node-1", "node-2", "node-3"];

/// The sound history, with a look at each node every 20 ms. `left_ms` takes the node, the server and the time.
fn adaptive(left_ms: impl Fn(usize, Server, u64) -> u16) -> History {
    let mut history = History::sound();
    history.events[0] = Event::Staged(Stage { lease: None, nodes: 3, servers: 2 });
    for (number, node) in NODES.into_iter().enumerate() {
        for ms in (20..30_000).step_by(20) {
            let left = |server| if ms < 5_000 { 400 } else { left_ms(number, server, ms) };
            let left_ms = Some(vec![left(0), left(1)]);
            let leases = Leases { node: node.into(), span: span(ms - 20, ms), left_ms };
            history.events.push(Event::Leases(leases));
        }
    }
    history
}

/// The second server is cut off at 10 s, and the first answer that breaks `Refuse` is at `ms`.
#[track_caller]
fn must_refuse_from(mut history: History, ms: u64) {
    history.check(1, ms - 2, 30, Reply::Deny(0));
    history.passes();
    history.check(1, ms, 30, Reply::Deny(0));
    history.breaks(&[Rule::Refuse]);
}

fn silenced(left_ms: impl Fn(usize, Server, u64) -> u16) -> History {
    let mut history = adaptive(left_ms);
    history.fault(Reach::Silenced(vec![1]), span(10_000, 14_000));
    history
}

#[test]
fn a_server_must_refuse_after_its_own_lease_whatever_others_hold() {
    must_refuse_from(silenced(|_, server, _| if server == 1 { 100 } else { 1_500 }), 10_120);
}

#[test]
fn a_long_lease_counts_only_if_a_majority_granted_it_and_only_until_it_ends() {
    let long_from =
        |nodes| move |node, _, ms| if node < nodes && ms == 9_500 { 1_000 } else { 100 };
    must_refuse_from(silenced(long_from(1)), 10_120);
    must_refuse_from(silenced(long_from(2)), 10_500);
}

#[test]
fn a_lease_that_is_granted_later_excuses_no_earlier_answer() {
    must_refuse_from(silenced(|_, _, ms| if ms > 10_400 { 1_500 } else { 100 }), 10_120);
}

#[test]
fn no_node_can_excuse_more_than_the_longest_adaptive_lease() {
    must_refuse_from(silenced(|_, _, _| 5_000), 11_500);
}

#[test]
fn a_server_with_one_node_left_may_answer_until_that_node_is_isolated() {
    let mut history = adaptive(|_, _, _| 100);
    history.fault(Reach::Relayed(vec![1]), span(10_000, 14_000));
    history.events.extend([
        Event::OneNodeLeft(vec![1], NODES[0].into(), span(10_000, 14_000)),
        Event::Isolated(NODES[1].into(), span(10_000, 11_000)),
        Event::Isolated(NODES[0].into(), span(12_000, 15_000)),
    ]);
    history.check(1, 10_900, 30, Reply::Deny(0));
    history.check(1, 14_001, 30, Reply::Deny(0));
    must_refuse_from(history, 12_120);
}

#[test]
fn an_unreachable_server_may_cost_a_write_its_own_lease_and_no_other() {
    for reach in [Reach::Silenced(vec![1]), Reach::Relayed(vec![1])] {
        let mut history = adaptive(|_, server, _| if server == 1 { 100 } else { 1_500 });
        history.fault(reach, span(10_000, 14_000));
        history.write(40, span(10_000, 10_370), vec![]);
        history.passes();
        history.write(50, span(11_000, 11_371), vec![]);
        history.breaks(&[Rule::Wait]);
    }
}
