//! A server whose line is thin, or is slow only for a while or only to some relays.

use std::time::Duration;

use inforce_protocol::{CacheView, DEFAULT_LONGEST_LEASE, GRACE_PERIOD};

use crate::waits::fleet;
use crate::world::{At, BURST, Message, PROMPT, World, ms};

/// How often a cache changes homes in 20 s, while bytes of a long range come `every` so many ms.
fn moves_during_a_range(every: u64) -> usize {
    let mut world = fleet(1);
    world.hold(|_, to, it| to == At::Cache(0) && it.is_range());
    world.commit(40 * BURST);
    let mut home = world.home(0);
    let mut moves = 0;
    let mut quiet_for = 0;
    for _ in 0..2_000 {
        world.run(ms(10));
        quiet_for += 10;
        if std::mem::replace(&mut home, world.home(0)) != home {
            moves += 1;
            quiet_for = 0;
        } else if quiet_for >= every {
            let relay = world.relays[home].id;
            world.tell_cache(0, |replica, now| replica.bytes_arrived(now, relay));
            quiet_for = 0;
        }
    }
    moves
}

#[test]
fn a_cache_keeps_its_home_for_as_long_as_a_long_range_trickles_in() {
    assert_eq!(moves_during_a_range(50), 0);
}

#[test]
fn a_range_with_long_pauses_is_borne_in_the_end_and_one_that_has_stopped_is_still_given_up() {
    let [pausing, stopped] = [600, u64::MAX].map(moves_during_a_range);
    assert!(pausing <= 4 && stopped >= 7, "{pausing} and {stopped} moves");
}

/// Whether a range arrives in 60 s that needs 8 spurts from one home, on a line that carries nothing at
/// all for `pause` ms between them.
fn arrives_in_spurts(pause: u64) -> bool {
    let mut world = fleet(1);
    let is_range = |_, to, it: &Message| to == At::Cache(0) && it.is_range();
    world.hold(is_range);
    world.commit(40 * BURST);
    let mut home = None;
    let mut spurts = 0;
    for elapsed in (0..60_000).step_by(10) {
        match (elapsed % (pause + 50), home) {
            (0, _) => {
                world.hold(is_range);
                world.release_member(At::Cache(0));
            }
            (40, Some(relay)) => {
                world.tell_cache(0, |replica, now| replica.bytes_arrived(now, relay));
                spurts += 1;
            }
            (50, _) => world.hold(|_, to, _| to == At::Cache(0)),
            _ => {}
        }
        world.run(ms(10));
        if std::mem::replace(&mut home, world.caches[0].replica.home()) != home {
            spurts = 0;
        } else if spurts == 8 {
            return true;
        }
    }
    false
}

#[test]
fn a_long_range_arrives_over_a_line_that_keeps_pausing() {
    let lost =
        [150, 300, 600, 1_000, 1_500, 1_900].into_iter().filter(|&it| !arrives_in_spurts(it));
    assert_eq!(Vec::from_iter(lost), [0; 0], "with these pauses it never arrives");
}

#[test]
fn a_range_is_not_begun_anew_for_ever_whatever_pauses_a_living_link_makes() {
    for pause in [150, 300, 1_000, 1_500, 1_900] {
        let moves = moves_during_a_range(pause);
        assert!(moves <= 7, "{moves} moves, with pauses of {pause} ms");
    }
}

#[test]
fn a_cache_that_is_near_only_its_home_refuses_nothing_when_that_freezes() {
    for round_trip in [100, 400, 700] {
        let mut world = World::new(3);
        world.distances.extend([At::Cache(0), At::Relay(0)].map(|it| (it, ms(round_trip) / 2)));
        world.add_caches(1, &[]);
        world.settle_for(ms(15_000));
        assert_eq!(world.home(0), 0);
        world.freeze_machine(0);
        world.keep_writing(ms(25), ms(6_000));
        let lapse = world.longest_lapse([0]);
        assert!(lapse < GRACE_PERIOD, "{lapse:?} at {round_trip} ms");
    }
}

#[test]
fn a_cache_whose_first_replies_were_slow_soon_has_a_near_ones_lease() {
    for caches in [1, 4] {
        let mut world = World::new(3);
        world.distances.insert(At::Cache(0), ms(150));
        world.add_caches(caches, &[]);
        world.settle();
        world.distances.clear();
        world.run(ms(4_000));
        world.freeze([At::Cache(0)]);
        let wait = world.write();
        assert!(wait <= DEFAULT_LONGEST_LEASE + PROMPT, "{wait:?} with {caches} caches");
    }
}

#[test]
fn after_a_burst_status_shows_how_long_a_write_would_wait_for_a_cache() {
    for pause in [30, 100, 200] {
        let mut world = fleet(4);
        world.caches.iter_mut().for_each(|it| it.apply_takes = ms(300));
        let burst = world.commit(20 * BURST);
        world.wait_for(burst);
        world.caches.iter_mut().for_each(|it| it.apply_takes = Duration::ZERO);
        world.run(ms(pause));
        world.freeze([At::Cache(0)]);
        let CacheView { lease, lease_left: left, .. } = world.views()[0];
        let wait = world.write();
        for shown in [lease, world.views()[0].lease] {
            assert!(wait <= shown + PROMPT, "{wait:?}, with a lease of {shown:?}");
        }
        assert!((ms(200)..=left + PROMPT).contains(&wait), "{wait:?}, with {left:?} left");
    }
}
