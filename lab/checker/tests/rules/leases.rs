//! Runs in which leases adapt, which are judged by what the nodes granted.

use inforce_checker::{Rule, history::*, ward::Op};

use crate::history::*;

const NODES: [&str; 3] = ["node-1", "node-2", "node-3"];

fn adaptive(left_ms: impl Fn(usize, Server, u64) -> u16) -> History {
    tiers(left_ms, |_, _, _| 200)
}

/// The sound history, with a look at each node every 20 ms. The functions take the node, the server
/// or the relay, and the time.
fn tiers(
    left_ms: impl Fn(usize, Server, u64) -> u16,
    relay_left_ms: impl Fn(usize, Relay, u64) -> u16,
) -> History {
    let mut history = History::sound();
    history.events[0] =
        Event::Staged(Stage { lease: None, nodes: 3, servers: 2, ..Stage::default() });
    for (number, node) in NODES.into_iter().enumerate() {
        for ms in (20..30_000).step_by(20) {
            let left = |server| if ms < 5_000 { 400 } else { left_ms(number, server, ms) };
            let left_ms = Some(vec![left(0), left(1)]);
            let leases = Leases { node: node.into(), span: span(ms - 20, ms), left_ms };
            let left_ms = Some([0, 1].map(|relay| relay_left_ms(number, relay, ms)).into());
            history.events.push(Event::RelayLeases(Leases { left_ms, ..leases.clone() }));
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
fn a_lease_that_no_look_saw_is_no_longer_than_the_default_cap() {
    must_refuse_from(silenced(|_, _, _| 25), 10_110);
}

#[test]
fn a_server_that_is_cut_off_while_no_node_answers_may_hold_the_longest_lease() {
    let mut history = silenced(|_, _, _| 25);
    let is_lost = |it: &Leases| (at(9_700)..at(12_000)).contains(&it.span.to);
    history.events.retain(|event| !matches!(event, Event::Leases(it) if is_lost(it)));
    must_refuse_from(history, 11_500);
}

#[test]
fn a_servers_long_lease_counts_if_any_node_saw_it_and_only_until_it_ends() {
    let seen_by_one = |node, _, ms| if node == 0 && ms == 9_500 { 1_000 } else { 100 };
    must_refuse_from(silenced(seen_by_one), 10_500);
}

/// The second relay and the second server lose the nodes at 10 s.
fn cut_site(relay_left_ms: impl Fn(usize, Relay, u64) -> u16) -> History {
    let mut history = tiers(|_, _, _| 25, relay_left_ms);
    let fault = RelayFault { relays: vec![1], cut_off: vec![1], ..RelayFault::default() };
    history.fault(Reach::Relays(fault), span(10_000, 14_000));
    history.write(40, span(13_000, 13_010), vec![]);
    history
}

#[test]
fn a_site_must_refuse_after_the_lease_of_its_own_relays() {
    must_refuse_from(cut_site(|_, relay, _| if relay == 1 { 400 } else { 2_000 }), 10_420);
}

#[test]
fn a_relays_long_lease_counts_only_if_a_majority_granted_it_and_only_until_it_ends() {
    let long_from =
        |nodes| move |node, _, ms| if node < nodes && ms == 9_500 { 1_000 } else { 100 };
    must_refuse_from(cut_site(long_from(1)), 10_120);
    must_refuse_from(cut_site(long_from(2)), 10_500);
}

#[test]
fn a_cut_site_may_cost_a_write_its_relays_lease_and_no_refusal_elsewhere() {
    let cut = || cut_site(|_, relay, _| if relay == 1 { 400 } else { 2_000 });
    let mut history = cut();
    history.write(35, span(10_000, 10_670), vec![]);
    history.passes();
    history.write(36, span(11_000, 11_671), vec![]);
    history.breaks(&[Rule::Wait]);

    let mut history = cut();
    history.check(0, 11_000, 30, Reply::Refused(None));
    history.breaks(&[Rule::Available]);
}

#[test]
fn a_server_whose_relays_are_dead_must_answer_and_only_its_checks_may_travel() {
    let detoured = || {
        let mut history = adaptive(|_, _, _| 25);
        let Event::Staged(stage) = &mut history.events[0] else { unreachable!() };
        stage.travel = std::time::Duration::from_millis(100);
        let fault = RelayFault { relays: vec![1], detoured: vec![1], ..RelayFault::default() };
        history.fault(Reach::Relays(fault), span(10_000, 14_000));
        history.write(40, span(13_000, 13_010), vec![]);
        history
    };
    for (server, took_ms, broken) in [(1, 900, false), (1, 901, true), (0, 301, true)] {
        let mut history = detoured();
        history.check(server, 11_000, 30, Reply::Deny(0)).took = took_ms * 1_000;
        history.breaks(if broken { &[Rule::Available] } else { &[] });
    }
    for (slowest_ms, took_ms, broken) in
        [(900, 1_000, false), (901, 1_000, true), (900, 1_001, true)]
    {
        let mut history = detoured();
        let round = history.check(1, 11_000, 30, Reply::Deny(0));
        round.replies.push(Reply::Deny(0));
        round.took = took_ms * 1_000;
        round.slowest = Some(span(11_050, 11_050 + slowest_ms));
        history.breaks(if broken { &[Rule::Available] } else { &[] });
    }
    // By then its own fault is over 10 s past, so it need not dial.
    for (took_ms, broken) in [(600, false), (601, true)] {
        let mut history = detoured();
        history.check(1, 13_100, 30, Reply::Deny(0)).took = took_ms * 1_000;
        history.breaks(if broken { &[Rule::Available] } else { &[] });
    }
    let mut history = detoured();
    history.check(1, 11_000, 30, Reply::Refused(None));
    history.breaks(&[Rule::Available]);
}

#[test]
fn nodes_that_die_without_a_word_leave_a_relay_only_what_a_fixed_lease_calls_for() {
    let mut history = adaptive(|_, _, _| 500);
    let lease = Some(std::time::Duration::from_millis(500));
    history.events[0] = Event::Staged(Stage { lease, nodes: 3, servers: 2, ..Stage::default() });
    for event in &mut history.events {
        if let Event::RelayLeases(look) = event {
            look.left_ms.take_if(|_| look.span.to >= at(10_000));
        }
    }
    history.fault(Reach::Outage, span(10_000, 14_000));
    must_refuse_from(history, 10_824);
}

#[test]
fn a_lease_that_is_granted_later_excuses_no_earlier_answer() {
    must_refuse_from(silenced(|_, _, ms| if ms > 10_400 { 1_500 } else { 100 }), 10_120);
}

#[test]
fn a_late_grant_to_a_silenced_server_counts_from_its_request_even_after_an_election() {
    let mut history = silenced(|_, _, ms| if ms == 10_500 { 100 } else { 1 });
    history.fault(Reach::Leaderless, span(9_000, 10_400));
    history.check(1, 10_598, 30, Reply::Deny(0));
    history.breaks(&[Rule::Refuse]);
}

#[test]
fn no_node_can_excuse_more_than_the_longest_adaptive_lease() {
    must_refuse_from(silenced(|_, _, _| 5_000), 11_500);
}

#[test]
fn a_server_with_one_node_left_may_answer_until_that_node_is_isolated() {
    let mut history = tiers(|_, _, _| 25, |_, _, _| 100);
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

#[test]
fn a_burst_has_time_for_its_receipt_and_gives_none_to_the_writes_beside_it() {
    let beside_a_burst = |burst_ends, small_ends| {
        let mut history = adaptive(|_, _, _| 25);
        history.write(40, span(10_000, burst_ends), vec![Op::Revoke { grant: CHART }; 2_000]);
        history.write(41, span(10_000, small_ends), vec![]);
        history
    };
    let mut fixed = History::sound();
    fixed.write(40, span(10_000, 10_751), vec![Op::Revoke { grant: CHART }; 2_000]);
    fixed.breaks(&[Rule::Wait]);
    beside_a_burst(10_750, 10_360).passes();
    beside_a_burst(10_751, 10_360).breaks(&[Rule::Wait]);
    beside_a_burst(10_750, 10_361).breaks(&[Rule::Wait]);
}
