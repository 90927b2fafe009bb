//! A cache that is far from the nodes, where each round trip uses up much of the grace period.

use std::time::Duration;

use inforce_protocol::{GRACE_PERIOD, LeaseLength};

use crate::line::Line;
use crate::relayed::ms;

/// The longest lapse that the loss of its feeder causes, at several phases and with several pauses.
fn worst_lapse_of<const NODES: usize>(
    settled: impl Fn() -> Line<NODES>,
    also_frozen: Option<usize>,
) -> Duration {
    let cases = [(0, 0), (130, 0), (260, 0), (390, 0), (0, 300), (0, 1_000)];
    let lapses = cases.map(|(phase, pause)| {
        let mut line = settled();
        line.run(ms(phase));
        line.frozen.extend(also_frozen);
        line.lose_feeder(ms(pause))
    });
    lapses.into_iter().max().unwrap()
}

fn worst_lapse(lease: Option<LeaseLength>, round_trip: u64) -> Duration {
    worst_lapse_of(|| Line::settled(lease, round_trip, false), None)
}

/// The same if another of 5 nodes freezes with the feeder, whichever that is.
fn worst_lapse_without_two(round_trip: u64) -> Duration {
    let settled = || Line::<5>::of_any_size(None, round_trip, false);
    (0..5).map(|other| worst_lapse_of(settled, Some(other))).max().unwrap()
}

/// The longest lapse while there is a write in every `gap`, and nothing fails.
fn lapse_under_writes(mut line: Line, gap: u64) -> Duration {
    let lapses = (0..30).map(|_| {
        line.write();
        line.run(ms(gap))
    });
    lapses.max().unwrap()
}

#[test]
fn a_distant_cache_refuses_nothing_when_its_feeder_freezes() {
    let adaptive = [20, 60, 90, 100, 160, 400, 600, 700, 800].map(|it| (None, it));
    let fixed = [(500, 160), (1_000, 400), (2_000, 700)];
    let fixed = fixed.map(|(lease, it)| (Some(LeaseLength::clamped(ms(lease))), it));
    for (lease, round_trip) in adaptive.into_iter().chain(fixed) {
        let lapse = worst_lapse(lease, round_trip);
        assert!(lapse < GRACE_PERIOD, "{lapse:?} at {round_trip} ms, with {lease:?}");
    }
}

#[test]
fn nor_does_one_at_400_ms_when_a_second_node_freezes_too() {
    let lapse = worst_lapse_without_two(400);
    assert!(lapse < GRACE_PERIOD, "{lapse:?}");
}

#[test]
#[should_panic(expected = "its lapse outlasted the grace period")]
fn known_issue_a_cache_at_1_s_refuses_when_its_feeder_freezes() {
    let lapse = worst_lapse(None, 1_000);
    assert!(lapse < GRACE_PERIOD, "its lapse outlasted the grace period: {lapse:?}");
}

#[test]
#[should_panic(expected = "its lapse outlasted the grace period")]
fn known_issue_a_cache_at_500_ms_refuses_when_a_second_node_freezes_too() {
    let lapse = worst_lapse_without_two(500);
    assert!(lapse < GRACE_PERIOD, "its lapse outlasted the grace period: {lapse:?}");
}

/// A reply that withholds the lease tells it no length, and each doubling would take a round trip.
#[test]
fn a_distant_cache_asks_for_a_lease_that_it_can_use_as_soon_as_it_knows_its_distance() {
    let mut line = Line::<3>::new(None, 400, false);
    let lapse = line.run(ms(10_000));
    assert!(lapse < 4 * line.round_trip, "{lapse:?}");
}

#[test]
fn a_distant_cache_keeps_a_sound_feeder_and_its_lease_whether_there_are_writes_or_none() {
    for lease in [None, Some(LeaseLength::MAX)] {
        for (round_trip, gap) in [(160, 50), (400, 50), (400, 1_000), (700, 50), (700, 1_000)] {
            let mut line = Line::settled(lease, round_trip, false);
            let mut longest = line.run(ms(15_000));
            for _ in 0..(5_000 / gap).min(90) {
                line.write();
                longest = longest.max(line.run(ms(gap)));
            }
            assert_eq!((line.follows, longest), (0, ms(0)), "{round_trip} ms, {gap} ms, {lease:?}");
        }
    }
}

/// Grants queue behind the range, so nothing else comes on the feed meanwhile.
#[test]
fn a_distant_cache_keeps_a_feeder_whose_range_comes_in_flights_a_round_trip_apart() {
    for round_trip in [400, 600, 700] {
        let mut line = Line::settled(None, round_trip, false);
        let subscription = line.subscription.take();
        line.run(ms(round_trip / 2));
        for _ in 0..6 {
            line.stage.cache.bytes_arrived();
            line.run(ms(round_trip));
        }
        assert!(subscription.is_some() && line.follows == 0, "it left at {round_trip} ms");
    }
}

#[test]
fn a_cache_that_always_has_requests_under_way_finds_a_feeder_before_the_first_write() {
    assert!(Line::settled(None, 700, false).link.is_some());
    assert!(Line::settled(Some(LeaseLength::clamped(ms(1_000))), 400, false).link.is_some());
}

#[test]
fn a_minute_of_slow_replies_does_not_pass_for_distance_and_a_longer_route_does_in_the_end() {
    let mut line = Line::settled(None, 10, false);
    line.round_trip = ms(400);
    line.run(ms(60_000));
    assert!(!line.stage.cache.is_distant());
    line.run(ms(60_000));
    assert!(line.stage.cache.is_distant());
}

/// The next direct request is 10 s away, and until then its lease would be that of a distant cache.
#[test]
fn a_cache_whose_first_replies_were_slow_is_near_as_soon_as_its_feed_is_quick() {
    let mut line = Line::<3>::new(None, 300, false);
    line.run(ms(6_000));
    assert!(line.stage.cache.is_distant());
    line.round_trip = ms(10);
    line.run(ms(1_000));
    assert!(!line.stage.cache.is_distant());
}

/// The other nodes' answers come quickly through the feeder, although they are far away.
fn near_only_its_feeder(round_trip: u64) -> Line {
    let mut line = Line::<3>::new(None, round_trip, false);
    line.near = Some(0);
    line.run(ms(20_000));
    assert_eq!(line.link, line.near);
    line
}

#[test]
fn a_cache_that_is_near_only_its_feeder_refuses_nothing_when_that_freezes() {
    for round_trip in [100, 400, 700] {
        for phase in (0..1_200).step_by(100) {
            let mut line = near_only_its_feeder(round_trip);
            line.run(ms(phase));
            let lapse = line.lose_feeder(ms(0));
            assert!(lapse < GRACE_PERIOD, "{lapse:?} at {round_trip} ms, after {phase} ms");
        }
    }
}

#[test]
fn a_cache_that_is_near_only_its_feeder_asks_each_far_node_at_most_once_a_second() {
    let mut line = near_only_its_feeder(100);
    line.requests = [0; 3];
    assert_eq!(line.run(ms(10_000)), ms(0));
    assert!(line.stage.cache.is_distant());
    assert!(
        line.requests[0] <= 1 && line.requests.iter().all(|&it| it <= 10),
        "{:?}",
        line.requests
    );
}

/// It holds up one write for over a second, which is its feeder's fault.
#[test]
fn a_distant_cache_among_near_ones_refuses_nothing_when_its_feeder_freezes() {
    let lapse = worst_lapse_of(|| Line::settled(None, 400, true), None);
    assert!(lapse < GRACE_PERIOD, "{lapse:?}");
}

#[test]
fn a_distant_cache_among_near_ones_may_delay_every_write_if_the_operator_trusts_its_lease() {
    for (round_trip, gap) in [(100, 100), (160, 100), (160, 1_000), (600, 100), (600, 1_000)] {
        let line = Line::settled(None, round_trip, true).trusted();
        assert_eq!(lapse_under_writes(line, gap), ms(0), "{round_trip} ms, {gap} ms");
    }
    for round_trip in [600, 800] {
        let lapse = worst_lapse_of(|| Line::settled(None, round_trip, true).trusted(), None);
        assert!(lapse < GRACE_PERIOD, "{lapse:?} at {round_trip} ms");
    }
}

/// It is late for every write, and the nodes cannot tell that from a server that dawdles on purpose.
#[test]
#[should_panic(expected = "its lapse outlasted the grace period")]
fn known_issue_a_distant_cache_among_near_ones_is_suppressed_unless_its_lease_is_trusted() {
    let lapse = lapse_under_writes(Line::settled(None, 160, true), 1_000);
    assert!(lapse < GRACE_PERIOD, "its lapse outlasted the grace period: {lapse:?}");
}
