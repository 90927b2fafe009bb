//! Tests of how many clocks may be wrong, as a node learns of the roster and of learners.

use inforce_protocol::{NodeAddress, Roster};

use super::*;

const RIGHT: u64 = 1_000_000;

/// What voter 0 knows once it has `heard` these peers. The learners are numbered after the voters.
fn readings(voters: u64, learners: u64, own: u64, heard: &[(u64, u64)], at: Instant) -> Readings {
    let member = |nth: u64| NodeAddress { name: nth.into(), address: String::new() };
    let clock = WallClock::default();
    clock.follow(&Membership {
        nodes: (0..voters + learners).map(member).collect(),
        roster: Roster((0..voters).map(NodeName::from).collect()),
        ..Membership::default()
    });
    let mut readings = std::mem::take(&mut *clock.0.lock());
    for &(peer, unix_ms) in heard {
        readings.hear(peer.into(), Reading { unix_ms, at }, own);
    }
    readings
}

#[test]
fn a_voter_and_one_of_two_learners_neither_end_a_grant_nor_prolong_one() {
    let at = Instant::now();
    for wrong in [2 * RIGHT, RIGHT + 4_000, RIGHT - 4_000, RIGHT / 2] {
        for (own, peer) in [(wrong, RIGHT), (RIGHT, wrong)] {
            let mut readings = readings(3, 2, own, &[(3, wrong), (1, peer)], at);
            let span = readings.witnessed(own, at).unwrap()..=readings.latest(own, at);
            assert!(span.contains(&RIGHT), "{own} and {peer}: {span:?}");
        }
        let mut readings = readings(3, 2, wrong, &[(3, wrong)], at);
        assert!(!readings.hears_majority() && readings.witnessed(wrong, at).is_none());
    }
}

#[test]
fn right_clocks_of_a_majority_of_the_voters_tell_the_time_whichever_learners_are_heard() {
    let at = Instant::now();
    for (voters, learners) in (1..=5).flat_map(|it| (0..=5).map(move |learners| (it, learners))) {
        for running in 0..=learners {
            let peers = (1..=voters / 2).chain(voters..voters + running);
            let heard = Vec::from_iter(peers.map(|peer| (peer, RIGHT)));
            let mut readings = readings(voters, learners, RIGHT, &heard, at);
            assert!(readings.hears_majority(), "{voters} and {running} of {learners}");
            assert_eq!(readings.witnessed(RIGHT, at), Some(RIGHT));
            assert_eq!(readings.latest(RIGHT, at), RIGHT);
        }
    }
}

/// A node asks for the time from its start on, when it has applied no roster yet.
#[test]
fn a_time_that_was_confirmed_under_a_smaller_roster_lets_no_minority_outvote_another_clock() {
    let clock = WallClock::default();
    assert!(clock.witnessed_ms().is_some());
    let roster = Roster((0..5).map(NodeName::from).collect());
    clock.follow(&Membership { roster, ..Membership::default() });
    let right = WallClock::local_ms() / 2;
    clock.hear(1.into(), WallClock::local_ms());
    clock.hear(2.into(), right);
    assert!(clock.witnessed_ms().unwrap() < right + right / 2, "2 clocks of 5 end grants");
}

#[test]
fn nor_does_one_that_was_settled_under_it_let_a_minority_prolong_a_grant() {
    let clock = WallClock::default();
    clock.hear(1.into(), WallClock::local_ms());
    let roster = Roster((0..5).map(NodeName::from).collect());
    clock.follow(&Membership { roster, ..Membership::default() });
    let right = 2 * WallClock::local_ms();
    clock.hear(2.into(), right);
    assert!(clock.latest_ms() >= right, "2 clocks of 5 keep a grant from being overdue");
}
