//! Tests of the vote among clocks.

use super::*;

/// The time of a node that has only just heard its `peers` for the first time.
fn agreed(own: u64, peers: Vec<u64>) -> u64 {
    let at = Instant::now();
    let readings = peers.into_iter().map(|unix_ms| Reading { unix_ms, at });
    let peers = (1_u64..).map(NodeName::from).zip(readings).collect();
    Readings { peers, ..Readings::default() }.agreed(own, at)
}

#[test]
fn only_a_majority_outvotes_a_clock() {
    let past = 0;
    let now = 1_000_000;
    let future = 2_000_000;
    assert_eq!(agreed(future, vec![now, now + 1]), now + 1);
    assert_eq!(agreed(past, vec![now, future, now, now]), now);
    assert_eq!(agreed(now, vec![now + MAX_SKEW_MS, future]), now);
    for peers in [vec![], vec![future], vec![past, future], vec![future, future, now]] {
        assert_eq!(agreed(now, peers), now);
    }
}

#[test]
fn one_wrong_clock_does_not_date_an_excuse() {
    let now = WallClock::local_ms();
    for wrong in [0, 2 * now] {
        let median = median_ms([wrong, now].into_iter());
        assert!((now..=WallClock::local_ms()).contains(&median), "{median}");
        assert_eq!(median_ms([wrong, wrong].into_iter()), wrong, "the operator is outvoted");
    }
}

#[test]
fn of_two_halves_that_never_agreed_the_earlier_counts() {
    let now = 1_000_000;
    let future = 2_000_000;
    assert_eq!(agreed(future, vec![now]), now);
    assert_eq!(agreed(future, vec![now, future, now]), now);
}

#[test]
fn of_two_clocks_the_one_that_has_not_jumped_counts() {
    let began = Instant::now();
    let at = began + Duration::from_secs(1);
    let right = 1_001_000;
    for wrong in [0, 2_000_000] {
        for [own, peer] in [[right, wrong], [wrong, right]] {
            let mut readings = Readings::default();
            readings.hear(1.into(), Reading { unix_ms: 1_000_000, at: began }, 1_000_000);
            readings.hear(1.into(), Reading { unix_ms: peer, at }, own);
            assert_eq!(readings.agreed(own, at), right, "{own} against {peer}");
            assert_eq!(readings.latest(own, at), right, "{own} against {peer}");
        }
    }
}

/// A node whose clocks count `own` ms a second hears one that counts `peer`, for 10 minutes.
/// A third node, with a good clock, dies after `third_lives` s. Returns its two times.
fn after_a_drift([own, peer]: [u64; 2], third_lives: u64) -> [u64; 2] {
    let began = Instant::now();
    let at = |second| began + Duration::from_millis(second * own);
    let mut readings = Readings::default();
    for second in 0..=600 {
        let third = (second < third_lives).then_some((2_u64, 1_000));
        for (name, speed) in [(1, peer)].into_iter().chain(third) {
            let reading = Reading { unix_ms: second * speed, at: at(second) };
            readings.hear(name.into(), reading, second * own);
        }
    }
    [readings.agreed(600 * own, at(600)), readings.latest(600 * own, at(600))]
}

#[test]
fn a_clock_of_two_that_drifts_neither_ends_a_grant_nor_prolongs_one() {
    let right = 600_000;
    for speeds in [[1_050, 1_000], [1_000, 1_050], [950, 1_000], [1_000, 950]] {
        for third_lives in [0, 1, 200] {
            let [agreed, latest] = after_a_drift(speeds, third_lives);
            assert!(agreed <= right && right <= latest, "{speeds:?}: {agreed} to {latest}");
        }
    }
}

#[test]
fn nor_does_one_that_goes_wrong_in_steps() {
    let at = Instant::now();
    let right = 1_000_000_u64;
    for step in [-4_000, -3_000, -200, 200, 3_000, 4_000] {
        let mut readings = Readings::default();
        for steps in 0..60 {
            let unix_ms = right.saturating_add_signed(steps * step);
            readings.hear(1.into(), Reading { unix_ms, at }, right);
            let times = readings.agreed(right, at)..=readings.latest(right, at);
            assert!(times.contains(&right), "{steps} steps of {step} ms: {times:?}");
        }
    }
}

#[test]
fn nor_one_whose_error_passes_the_limit_between_two_readings() {
    let at = Instant::now();
    let right = 1_000_000;
    for [own, peer] in [[right, right - MAX_SKEW_MS], [right + MAX_SKEW_MS, right]] {
        let mut readings = Readings { minority: 1, ..Readings::default() };
        readings.hear(1.into(), Reading { unix_ms: peer, at }, own);
        let times = readings.witnessed(own + 1, at).unwrap()..=readings.latest(own + 1, at);
        assert_eq!(times, peer..=own + 1);

        readings.hear(1.into(), Reading { unix_ms: own, at }, peer);
        let times = readings.witnessed(peer - 1, at).unwrap()..=readings.latest(peer - 1, at);
        assert_eq!(times, peer - 1..=own);
    }
}

#[test]
fn a_dead_nodes_wrong_clock_does_not_side_with_the_next_wrong_one() {
    let began = Instant::now();
    let at = |ms| began + Duration::from_millis(ms);
    let ahead = 1_000_000;
    let mut readings = Readings::default();
    let mut hear = |peer: u64, ms, unix_ms, own| {
        readings.hear(peer.into(), Reading { unix_ms, at: at(ms) }, own);
        readings.agreed(own, at(ms))
    };
    hear(1, 0, 0, 0);
    assert_eq!(hear(2, 0, ahead, 0), 0);
    assert_eq!(hear(1, 5_000, 5_000, 5_000), 5_000);
    assert_eq!(hear(1, 5_100, 5_100, ahead + 5_100), 5_100);
}

#[test]
fn one_clock_that_is_behind_dates_nothing_too_early() {
    let at = Instant::now();
    let now = 1_000_000;
    let not_early = |own, peers: &[u64]| {
        let mut readings = Readings::default();
        for (peer, &unix_ms) in (1_u64..).zip(peers) {
            readings.hear(peer.into(), Reading { unix_ms, at }, own);
        }
        readings.not_early(own, at)
    };
    let delayed = now - 20;
    for own in [now - 4_000, now - 60_000] {
        for peers in [&[delayed][..], &[delayed, delayed]] {
            assert!((now..=now + DELAY_MS).contains(&not_early(own, peers)), "{own}");
        }
    }
    for other in [delayed, now - 4_000, now + 4_000, now + 60_000] {
        assert_eq!(not_early(now, &[delayed, other]), now);
    }
}

#[test]
fn a_clock_that_is_behind_from_the_start_delays_an_expiry_but_not_its_being_overdue() {
    let at = Instant::now();
    let right = 1_000_000;
    for [own, peer] in [[right, 0], [0, right]] {
        let mut readings = Readings::default();
        readings.hear(1.into(), Reading { unix_ms: peer, at }, own);
        assert_eq!([readings.agreed(own, at), readings.latest(own, at)], [0, right]);
    }
}

#[test]
fn two_slow_clocks_of_five_keep_the_time_of_a_right_one_that_falls_silent() {
    let began = Instant::now();
    let [slow, right] = [0, 1_000_000];
    let mut readings = Readings::default();
    witness(&mut readings, began, slow, &[slow, right]);
    let at = began + Duration::from_secs(3);
    assert_eq!(witness(&mut readings, at, slow + 3_000, &[slow + 3_000]), None);
    assert_eq!(readings.latest(slow + 3_000, at), right + 3_000);
}

/// Hears `peers` at `at`, and returns the time by which a node of 5 would then end grants.
fn witness(readings: &mut Readings, at: Instant, own: u64, peers: &[u64]) -> Option<u64> {
    readings.minority = 2;
    for (peer, &unix_ms) in (1_u64..).zip(peers) {
        readings.hear(peer.into(), Reading { unix_ms, at }, own);
    }
    readings.witnessed(own, at)
}

#[test]
fn a_clock_that_is_ahead_by_too_little_to_be_outvoted_ends_no_grant() {
    let right = 1_000_000;
    for peers in [&[right; 2][..], &[right; 3], &[right, right, right, right + 3_000]] {
        let time = witness(&mut Readings::default(), Instant::now(), right + 3_000, peers);
        assert_eq!(time, Some(right), "{peers:?}");
    }
}

#[test]
fn two_wrong_clocks_of_five_end_no_grant_while_two_right_ones_are_silent() {
    let began = Instant::now();
    let right = 1_000_000;
    let ahead = 2_000_000;
    let mut readings = Readings::default();
    assert_eq!(witness(&mut readings, began, ahead, &[ahead, right, right, right]), Some(right));
    for ms in [3_000, 4_000, 60_000] {
        let at = began + Duration::from_millis(ms);
        let time = witness(&mut readings, at, ahead + ms, &[ahead + ms, right + ms]);
        assert_eq!(time, Some(right + ms));
    }
}

#[test]
fn one_clock_that_falls_behind_delays_no_expiry_while_two_nodes_of_five_are_silent() {
    let at = Instant::now();
    let right = 1_000_000;
    let mut readings = Readings::default();
    assert_eq!(witness(&mut readings, at, right, &[right, right]), Some(right));
    assert_eq!(witness(&mut readings, at, right, &[right, 0]), Some(right));
    assert_eq!(witness(&mut readings, at, 2 * right, &[2 * right; 2]), Some(2 * right));
}

#[test]
fn two_clocks_of_five_that_are_wrong_from_the_start_do_not_outvote_the_only_other() {
    let at = Instant::now();
    let right = 1_000_000;
    for wrong in [0, 2 * right] {
        for [own, peer] in [[wrong, right], [right, wrong]] {
            let mut readings = Readings::default();
            let earliest = witness(&mut readings, at, own, &[peer, wrong]).unwrap();
            assert!((earliest..=readings.latest(own, at)).contains(&right), "{own}, {wrong}");
            assert!(readings.not_early(own, at) >= right);
        }
    }
}

#[test]
fn one_clock_of_three_that_jumps_ahead_makes_no_expiry_overdue() {
    let at = Instant::now();
    let right = 1_000_000;
    let mut readings = Readings::default();
    witness(&mut readings, at, right, &[right, right]);
    witness(&mut readings, at, right, &[right, 2 * right]);
    assert_eq!(readings.latest(right, at), right);
}

#[test]
fn there_is_no_time_to_expire_by_until_a_majoritys_clocks_have_been_heard() {
    let clock = WallClock::default();
    clock.0.lock().minority = 1;
    assert_eq!(clock.witnessed_ms(), None);
    clock.hear(1.into(), 0);
    assert!(clock.witnessed_ms().unwrap() < WallClock::local_ms() / 2);
    clock.0.lock().minority = 2;
    assert_eq!(clock.witnessed_ms(), None);
}

/// Every way for a minority's clocks to be up to 4 s off, while any majority runs.
#[test]
fn small_errors_neither_end_a_grant_nor_prolong_one_and_delay_it_only_if_too_few_are_right() {
    let at = Instant::now();
    let right = 1_000_000_u64;
    for (minority, running) in [(1, 2), (1, 3), (2, 3), (2, 4), (2, 5)] {
        for scene in 0..5_usize.pow(running) {
            let error = |node| [0, -4_000, -1_000, 1_000, 4_000][scene / 5_usize.pow(node) % 5];
            let clocks = (0..running).map(|node| right.saturating_add_signed(error(node)));
            let clocks: Vec<_> = clocks.collect();
            let good = clocks.iter().filter(|&&it| it == right).count();
            let is_narrow = clocks.iter().all(|a| clocks.iter().all(|b| a.abs_diff(*b) <= 5_000));
            if clocks.len() - good > minority || !is_narrow {
                continue;
            }
            let mut readings = Readings { minority, ..Readings::default() };
            for (peer, &unix_ms) in (1_u64..).zip(&clocks[1..]) {
                readings.hear(peer.into(), Reading { unix_ms, at }, clocks[0]);
            }
            let Times { unix_ms, witnessed_ms } = readings.stamp(clocks[0], at);
            let span = witnessed_ms..=readings.latest(clocks[0], at);
            assert!(span.contains(&right), "{clocks:?}: {span:?}");
            assert!(good <= minority || unix_ms.min(witnessed_ms) == right, "{clocks:?}");
        }
    }
}

/// A minority's clocks drift or jump, together or apart, from nothing to a minute off.
#[test]
fn while_all_nodes_run_no_minority_of_clocks_moves_an_expiry() {
    let began = Instant::now();
    let steps = [0, -6_000, -300, 300, 6_000];
    for (nodes, scene) in [1, 3, 5].into_iter().flat_map(|it| (0..25).map(move |at| (it, at))) {
        let minority = nodes / 2;
        let mut all: Vec<_> =
            (0..nodes).map(|_| Readings { minority, ..Readings::default() }).collect();
        for second in 0..200 {
            let at = began + Duration::from_secs(second);
            let right = 10_000_000 + second * 1_000;
            let clock = |node: usize| {
                let step = if node < minority { steps[[scene % 5, scene / 5][node]] } else { 0 };
                right.saturating_add_signed((step * second as i64).clamp(-60_000, 60_000))
            };
            for (node, readings) in all.iter_mut().enumerate() {
                for peer in (0..nodes).filter(|&it| it != node) {
                    let reading = Reading { unix_ms: clock(peer), at };
                    readings.hear((peer as u64).into(), reading, clock(node));
                }
                assert_eq!(readings.witnessed(clock(node), at), Some(right), "{nodes} {scene}");
                let latest = readings.latest(clock(node), at);
                assert!(latest == right || node < minority && latest > right, "{nodes} {scene}");
            }
        }
    }
}
