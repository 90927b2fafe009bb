//! A cache whose clock may stop: leases that arrive late, rounds and the allowance (K1, C10, C11, N6).

use std::sync::Arc;
use std::time::Duration;

use inforce_protocol::cache::{Effect, Reload, Replica};
use inforce_protocol::{
    ClockTrust, HOST_SKEW, Incarnation, LeaseLength, LeaseReply, MAX_LEASE, Membership, Position,
    Range, Renewal, Report, Round, ToFeeder, ToGrantor,
};

use crate::expiries::ROUNDING_MS;
use crate::stage::{LEASE, ROUND, Stage, node, request, roster, server};

/// Begins a round that checks wait for, and returns the nodes' answers to what it sends.
fn ask(stage: &mut Stage, number: u64) -> Vec<(usize, LeaseReply)> {
    ask_with(stage, Round { number, nonce: 1_000 + number })
}

fn ask_with(stage: &mut Stage, round: Round) -> Vec<(usize, LeaseReply)> {
    let earlier = stage.effects.len();
    stage.tell_cache(|cache, now| cache.begin_round(now, round, true));
    answers_since(stage, earlier)
}

fn answers_since(stage: &Stage, earlier: usize) -> Vec<(usize, LeaseReply)> {
    let answer = |effect: &Effect| {
        let &Effect::Tell(name, ToGrantor::Confirm(cache, id)) = effect else { return None };
        let number = (0..3).find(|&it| node(it) == name)?;
        Some((number, stage.nodes[number].confirm(stage.now, cache, id)))
    };
    stage.effects[earlier..].iter().filter_map(answer).collect()
}

fn confirmed(stage: &Stage) -> u64 {
    let last = stage.effects.iter().rev().find_map(|effect| match effect {
        Effect::SetConfirmed(round) => Some(*round),
        _ => None,
    });
    last.unwrap_or(0)
}

fn leased() -> Stage {
    let mut stage = Stage::new();
    stage.renew();
    stage
}

#[test]
fn leases_that_have_ended_before_they_are_usable_still_move_the_deadline() {
    let mut stage = Stage::new();
    let sent = stage.now;
    let write = stage.commit();
    assert_eq!(stage.in_force(), write);
    let replies = stage.grant();
    stage.deliver(replies);

    stage.wait(LEASE);
    let next_write = stage.commit();
    assert_eq!(stage.in_force(), next_write);
    stage.tell_cache(|cache, now| (0..3).for_each(|it| cache.connected(now, node(it))));
    stage.renew();
    stage.feed(stage.range(1, 2));
    assert!(stage.effects.contains(&Effect::SetDeadline(sent + LeaseLength::DEFAULT.usable())));
    assert_eq!(stage.check(), None);
}

#[test]
fn a_round_takes_a_whole_majority_however_good_the_older_leases_are() {
    let mut stage = leased();
    let replies = ask(&mut stage, 1);
    stage.deliver(vec![replies[0], replies[0]]);
    assert_eq!(confirmed(&stage), 0);
    stage.deliver(vec![replies[2]]);
    assert_eq!(confirmed(&stage), 1);
}

/// The clock stands still throughout, so that only the numbers tell the requests apart.
#[test]
fn replies_to_requests_from_before_a_round_do_not_confirm_it() {
    let mut stage = Stage::new();
    let renewals = stage.grant();
    let first = ask(&mut stage, 1);
    assert_eq!(ask(&mut stage, 2), []);

    let earlier = stage.effects.len();
    stage.deliver([renewals, first].concat());
    assert_eq!(confirmed(&stage), 1);
    stage.deliver(answers_since(&stage, earlier));
    assert_eq!(confirmed(&stage), 2);
}

#[test]
fn a_round_after_a_write_is_confirmed_only_once_the_write_is_applied() {
    let mut stage = leased();
    let write = stage.commit();
    stage.wait(LEASE);
    assert_eq!(stage.in_force(), write);
    let replies = ask(&mut stage, 1);
    stage.deliver(replies);
    assert_eq!(confirmed(&stage), 0);
    stage.feed(stage.range(1, 2));
    assert_eq!(confirmed(&stage), 1);
}

#[test]
fn a_reverted_cache_takes_no_reply_to_its_first_run() {
    let replies = ask_with(&mut leased(), Round { number: 1, nonce: 7 });
    let mut reverted = leased();
    let again = ask_with(&mut reverted, Round { number: 1, nonce: 8 });
    assert_eq!(again[0].1.id.number, replies[0].1.id.number);
    reverted.deliver(replies);
    assert_eq!(confirmed(&reverted), 0);
}

#[test]
fn a_new_roster_and_a_hold_end_the_confirmation_before_they_are_reported() {
    let strangers = Membership { roster: roster(3..6), ..Membership::default() };
    let held = Membership { roster: roster(0..3), held: true, ..Membership::default() };
    for membership in [strangers, held] {
        let mut stage = leased();
        let replies = ask(&mut stage, 1);
        stage.deliver(replies);
        stage.feed(Range { membership: Some(Arc::new(membership)), ..stage.range(1, 2) });
        assert_eq!(confirmed(&stage), 0);
        assert!(matches!(stage.effects.last(), Some(Effect::Report(_))));
    }
}

#[test]
fn an_empty_lease_moves_no_deadline_and_delays_no_write() {
    let mut stage = leased();
    stage.wait(LEASE);
    let replies = ask(&mut stage, 1);
    stage.deliver(replies);
    assert_eq!((confirmed(&stage), stage.check()), (1, None));
    let write = stage.commit();
    assert_eq!(stage.in_force(), write);
}

#[test]
fn a_silent_node_holds_up_no_round_and_is_asked_only_once() {
    let mut stage = leased();
    for round in 1..=5 {
        assert!(stage.cache.can_begin_round(stage.now));
        let replies = ask(&mut stage, round);
        assert!(!stage.cache.can_begin_round(stage.now));
        assert_eq!(replies.len(), if round == 1 { 3 } else { 2 });
        stage.deliver(replies[..2].to_vec());
        assert_eq!(confirmed(&stage), round);
    }
}

#[test]
fn a_round_that_nobody_waits_for_costs_no_message_and_renewals_confirm_it() {
    let mut stage = leased();
    stage.wait(ROUND);
    stage.effects.clear();
    stage.tell_cache(|cache, now| cache.begin_round(now, Round { number: 1, nonce: 7 }, false));
    assert_eq!(stage.effects, []);
    stage.renew();
    assert_eq!(confirmed(&stage), 1);
}

#[test]
fn the_replies_that_confirm_a_round_set_the_clock_for_expiries_and_older_ones_do_not() {
    const NOON: u64 = 1_800_000_000_000;
    const AFTER_THE_PAUSE: u64 = NOON + 3_600_000;
    let mut stage = Stage::new();
    stage.nodes.iter_mut().for_each(|it| it.set_wall_clock(stage.now, NOON));
    stage.tell_cache(Replica::tick);
    let older = stage.grant();
    stage.nodes.iter_mut().for_each(|it| it.set_wall_clock(stage.now, AFTER_THE_PAUSE));
    let replies = ask(&mut stage, 1);
    stage.deliver([replies, older].concat());

    let clocks = stage.effects.iter().enumerate().filter_map(|(nth, effect)| match effect {
        Effect::SetOverdue(clock) => Some((nth, clock.unix_ms(stage.now) - ROUNDING_MS)),
        _ => None,
    });
    let [(nth, shown)] = Vec::from_iter(clocks)[..] else { panic!("{:?}", stage.effects) };
    assert_eq!(shown, AFTER_THE_PAUSE);
    assert!(stage.effects[nth..].contains(&Effect::SetConfirmed(1)));
}

#[test]
fn a_cache_that_was_reverted_to_before_it_left_starts_again() {
    let mut stage = leased();
    stage.nodes.iter_mut().for_each(|it| it.report(stage.now, Report::Left(Incarnation([0; 16]))));
    stage.wait(ROUND);
    stage.renew();
    assert_eq!(stage.effects.last(), Some(&Effect::Reload(Reload::Reverted)));
}

#[test]
fn a_renamed_cache_keeps_no_lease_and_is_waited_for_whatever_it_reported_before_a_revert() {
    let mut stage = Stage::new();
    let late_replies = stage.grant();
    stage.deliver(late_replies.clone());
    let undone = Report::Applied(Incarnation([0; 16]), stage.log[2].history.mark());
    stage.nodes.iter_mut().for_each(|it| it.report(stage.now, undone));

    let name = Incarnation([1; 16]);
    stage.tell_cache(|cache, now| assert_eq!(cache.rename(now, name), Incarnation([0; 16])));
    let Some(Effect::Follow(_, ToFeeder::Follow { incarnation, .. })) = stage.effects.last() else {
        panic!("{:?}", stage.effects)
    };
    assert_eq!(*incarnation, name);
    stage.deliver(late_replies);
    assert_eq!(stage.check(), None);

    stage.tell_cache(|cache, now| (0..3).for_each(|it| cache.connected(now, node(it))));
    stage.renew();
    stage.commit();
    assert_eq!((stage.in_force(), stage.check()), (Position(1), Some(Position(1))));
}

/// How long a write waits for a guest that goes by its host's clock, renews often and falls silent.
fn wait_for_guest(length: LeaseLength, renewal: Renewal) -> (LeaseLength, Duration) {
    let mut stage = Stage::new();
    let mut asked = request(1, stage.log[1].history.mark(), length);
    asked.health.clock = ClockTrust::Host;
    asked.health.renewal = renewal;
    let granted = (0..30).map(|nth| stage.nodes[nth % 3].request(stage.now, server("vm"), asked));
    let granted = granted.map(|reply| reply.length).max().unwrap();
    let began = stage.now;
    stage.commit();
    while stage.in_force() < Position(2) {
        stage.wait(Duration::from_millis(1));
    }
    (granted, stage.now.since(began))
}

#[test]
fn a_node_waits_out_the_skew_between_hosts_too_and_never_more_than_the_longest_lease() {
    let usual = LeaseLength::DEFAULT;
    let allowance = ClockTrust::Host.allowance();
    assert!(allowance * 88 >= HOST_SKEW * 100, "the host's clock may run at 88% of the node's");
    assert_eq!(allowance, Duration::from_millis(60));
    assert_eq!(wait_for_guest(usual, Renewal::Relayed), (usual, usual.get() + allowance));
    let shortened = LeaseLength::clamped(MAX_LEASE - allowance);
    assert_eq!(wait_for_guest(LeaseLength::MAX, Renewal::Fixed), (shortened, MAX_LEASE));
}
