//! A distant cache whose site's relays witness the time (Q1 to Q5).
//!
//! The world's time is the server's. A machine that is paused loses time, so to the server it seems that
//! the clocks of those that ran have leapt.

use std::time::Duration;

use inforce_protocol::cache::Settings;
use inforce_protocol::witness::{Finding, READ_EVERY, Reading, STEP, Warrant};
use inforce_protocol::{ClockTrust, DEFAULT_LONGEST_LEASE, FromRelay, Listed, Moment, RelayId};

use crate::races::deliver_held;
use crate::world::{At, Message, World, fixed, ms};

const CACHE: At = At::Cache(0);
const ALL: [usize; 3] = [0, 1, 2];
const NOON: u64 = 1_800_000_000_000;

struct Site {
    world: World,
    /// What each witness showed at the world's time zero.
    clocks: [Reading; 3],
    nonce: u64,
    /// When the nodes' wall clocks showed noon.
    noon: Moment,
}

impl Site {
    fn new(boots: [u64; 3], round_trip: Duration, settings: Settings) -> Self {
        let mut world = World::with(3, false, DEFAULT_LONGEST_LEASE);
        let noon = world.now;
        world.nodes.iter_mut().for_each(|it| it.grantor.set_wall_clock(noon, NOON));
        let relays = world.add_site(3, round_trip);
        world.add_cache(Settings { clock: ClockTrust::None, ..settings }, &relays);
        let clocks = boots.map(|boot| Reading { boot, start: 1, at: Moment(boot << 40) });
        let mut site = Self { world, clocks, nonce: 0, noon };
        for _ in 0..250 {
            site.round(&ALL);
            site.rename_if_lost();
        }
        site
    }

    /// It has leases of 500 ms.
    fn near() -> Self {
        Self::new([1, 2, 3], ms(1), fixed(ms(500)))
    }

    fn reading(&self, nth: usize) -> Reading {
        let clock = self.clocks[nth];
        Reading { at: Moment(clock.at.0 + self.world.now.0), ..clock }
    }

    fn leap(&mut self, witnesses: &[usize], by: Duration) {
        witnesses.iter().for_each(|&nth| self.clocks[nth].at = self.clocks[nth].at + by);
    }

    fn ask(&mut self) -> u64 {
        self.nonce += 1;
        let nonce = self.nonce;
        self.world.tell_cache(0, |replica, now| replica.ask_witnesses(now, nonce));
        nonce
    }

    fn reply(&mut self, nonce: u64, witnesses: &[usize]) {
        for &nth in witnesses {
            let reading = self.reading(nth);
            self.world.tell_cache(0, |it, now| it.hear_witness(now, nth, nonce, reading));
        }
    }

    fn round(&mut self, answering: &[usize]) {
        self.world.run(READ_EVERY);
        let nonce = self.ask();
        self.reply(nonce, answering);
    }

    fn rounds(&mut self, span: Duration, answering: &[usize]) {
        (0..span.as_millis() / READ_EVERY.as_millis()).for_each(|_| self.round(answering));
    }

    fn is_lost(&self) -> bool {
        self.world.caches[0].replica.has_lost_witnesses()
    }

    fn rename_if_lost(&mut self) {
        if self.is_lost() {
            let name = self.world.new_name();
            self.world.tell_cache(0, |replica, now| replica.regain_witnesses(now, name));
        }
    }

    fn warrant(&self) -> Warrant {
        Warrant::from_words(self.world.caches[0].replica.warrant().to_words())
    }

    /// What a check that begins now makes of these witnesses' replies.
    fn check(&self, witnesses: &[usize]) -> Finding {
        let Some(mut testimony) = self.warrant().testimony(self.world.now) else {
            return Finding::Failed;
        };
        witnesses.iter().for_each(|&nth| _ = testimony.hear(nth, self.reading(nth)));
        testimony.finding()
    }

    fn is_proved(&self, witnesses: &[usize]) -> bool {
        matches!(self.check(witnesses), Finding::Proved { .. })
    }

    /// How much is left of the leases, by the server's own clock.
    fn left(&self) -> Duration {
        self.world.caches[0].deadline.since(self.world.now)
    }

    /// The server is paused `long`, in pieces that keep its witnesses in step. They run on.
    fn pause_in_pieces(&mut self, long: Duration) {
        for _ in 0..long.as_millis() / 5 {
            self.leap(&ALL, ms(5));
            let nonce = self.ask();
            self.reply(nonce, &ALL);
        }
    }
}

#[test]
fn every_check_of_a_distant_site_is_proved_by_any_two_witnesses() {
    for round_trip in [85, 150].map(ms) {
        let mut site = Site::new([1, 2, 3], round_trip, Settings::default());
        for _ in 0..500 {
            let nonce = site.ask();
            site.reply(nonce, &ALL);
            site.world.commit(30);
            for _ in 0..READ_EVERY.as_millis() {
                site.world.run(ms(1));
                assert!([[0, 1], [0, 2], [1, 2]].iter().all(|it| site.is_proved(it)));
            }
        }
    }
}

#[test]
fn one_witness_proves_nothing_however_often_it_replies() {
    assert_eq!(Site::near().check(&[0, 0]), Finding::Pending);
}

#[test]
fn two_witnesses_with_one_boot_id_count_as_one() {
    let site = Site::new([1, 1, 2], ms(1), fixed(ms(500)));
    assert_eq!(site.check(&[0, 1]), Finding::Pending);
    assert!(site.is_proved(&[1, 2]));
    let site = Site::new([1, 1, 1], ms(1), fixed(ms(500)));
    assert!(site.check(&ALL) == Finding::Failed && !site.is_lost());
}

#[test]
fn a_server_that_is_paused_in_pieces_stops_no_later_than_its_lease() {
    let mut site = Site::near();
    site.world.hold(|_, to, _| to == CACHE);
    site.pause_in_pieces(site.left() - ms(40));
    assert!(site.is_proved(&ALL));
    site.leap(&ALL, ms(45));
    assert_eq!(site.check(&ALL), Finding::Failed);
}

#[test]
fn a_lease_counts_from_the_readings_before_its_request() {
    let mut site = Site::near();
    site.world.hold(|_, to, _| to == CACHE);
    site.rounds(ms(300), &ALL);
    site.world.tell_cache(0, |replica, _| replica.hurry());
    site.world.run(ms(2));
    site.pause_in_pieces(ms(500));
    assert!(deliver_held(&mut site.world, |_, to, _| to == CACHE) > 0);
    assert!(site.left() > ms(100), "the server's own clock leaves it some lease");
    assert_eq!(site.check(&ALL), Finding::Failed);
}

#[test]
fn a_lease_whose_floor_is_not_applied_moves_no_bound() {
    let mut site = Site::near();
    let deadline = site.world.caches[0].deadline;
    while site.world.caches[0].deadline == deadline {
        site.round(&ALL);
    }
    site.world.hold(|_, to, _| to == CACHE);
    site.rounds(ms(280), &ALL);
    site.world.commit(30);
    let floor = site.world.head().history.mark();
    for (_, _, message) in &mut site.world.held {
        if let Message::FromRelay(FromRelay::Grant(grant)) = message {
            grant.lease.iter_mut().for_each(|lease| lease.floor = floor);
        }
    }
    assert!(deliver_held(&mut site.world, |_, to, it| to == CACHE && !it.is_range()) > 0);
    assert!(site.is_proved(&ALL));
    site.pause_in_pieces(site.left() + ms(5));
    assert_eq!(site.check(&ALL), Finding::Failed);
}

#[test]
fn witnesses_that_are_paused_without_the_server_prolong_no_lease() {
    let mut site = Site::near();
    site.world.hold(|_, to, _| to == CACHE);
    let readings = ALL.map(|nth| site.reading(nth));
    let deadline = site.world.caches[0].deadline;
    let mut testimony = site.warrant().testimony(deadline - ms(1)).unwrap();
    testimony.hear(0, readings[0]);
    assert!(matches!(testimony.hear(1, readings[1]), Finding::Proved { .. }));
    assert!(site.warrant().testimony(deadline).is_none());
}

#[test]
fn a_reading_that_leaps_goes_back_or_is_of_another_start_does_not_count() {
    let changes: [fn(&mut Reading); 3] =
        [|it| it.at = it.at + STEP, |it| it.at = it.at - ms(1), |it| it.start += 1];
    for change in changes {
        let mut site = Site::near();
        change(&mut site.clocks[1]);
        assert_eq!(site.check(&[0, 1]), Finding::Pending);
        assert!(site.is_proved(&ALL));
    }
}

#[test]
fn a_reverted_server_proves_nothing_until_it_has_a_new_name_and_new_leases() {
    let mut site = Site::near();
    // The first witness is reverted with it.
    site.leap(&[1, 2], ms(200));
    for _ in 0..100 {
        assert!(!site.is_proved(&ALL));
        site.round(&ALL);
        assert!(site.is_lost());
    }
    site.world.hold(|_, to, _| to == CACHE);
    site.rename_if_lost();
    assert!(!site.is_lost() && site.warrant().witnesses().count() == 0);
    site.world.release();
    site.rounds(ms(100), &ALL);
    assert!(site.is_proved(&[1, 2]));
}

#[test]
fn a_new_name_takes_no_new_link_refuses_no_check_and_delays_no_write() {
    for round_trip in [2, 85, 150].map(ms) {
        let mut site = Site::new([1, 2, 3], round_trip, Settings::default());
        let usual = site.world.write();
        site.world.hold(|_, _, message| matches!(message, Message::Dialed));
        site.world.longest_lapse([0]);
        for _ in 0..10 {
            site.leap(&ALL, STEP);
            site.round(&ALL);
            assert!(site.is_lost());
            site.rename_if_lost();
            let position = site.world.commit(30);
            site.rounds(usual + 2 * READ_EVERY, &ALL);
            assert!(site.world.in_force.position >= position, "{round_trip:?}");
            site.rounds(round_trip + READ_EVERY, &ALL);
            assert!(site.is_proved(&ALL), "{round_trip:?}");
        }
        assert_eq!(site.world.longest_lapse([0]), Duration::ZERO, "{round_trip:?}");
        assert_eq!(site.world.views().len(), 1);
    }
}

/// The old name has left, so its leases hold no write back. The witnesses may be paused meanwhile.
#[test]
fn a_warrant_runs_by_no_lease_of_an_earlier_name() {
    let mut site = Site::near();
    site.leap(&ALL, STEP);
    site.round(&ALL);
    site.world.hold(|_, to, _| to == CACHE);
    site.rename_if_lost();
    site.world.run(ms(5));
    assert!(site.left() > ms(200) && !site.warrant().is_running(site.world.now));
    for (_, _, message) in &mut site.world.held {
        if let Message::FromRelay(FromRelay::Grant(grant)) = message {
            grant.lease.iter_mut().for_each(|lease| lease.length = ms(50));
        }
    }
    deliver_held(&mut site.world, |_, to, _| to == CACHE);
    assert!(site.is_proved(&ALL));
    assert!(site.warrant().testimony(site.world.now + ms(50)).is_none());
}

#[test]
fn a_server_that_keeps_losing_its_witnesses_keeps_its_leases_and_takes_few_new_names() {
    let mut site = Site::new([1, 2, 3], ms(85), Settings::default());
    let mut renames = 0;
    let mut rounds_with_a_lease = 0;
    for _ in 0..3_000 {
        site.leap(&ALL, STEP);
        site.round(&ALL);
        if site.world.caches[0].replica.is_new_name_due(site.world.now) {
            site.rename_if_lost();
            renames += 1;
        }
        rounds_with_a_lease += usize::from(!site.left().is_zero());
    }
    assert!(
        (2..10).contains(&renames) && rounds_with_a_lease > 2_900,
        "{renames}, {rounds_with_a_lease}"
    );
}

#[test]
fn a_server_that_flaps_with_good_spells_is_back_with_its_witnesses_within_half_a_second_each_time()
{
    let mut site = Site::new([1, 2, 3], ms(85), Settings::default());
    for _ in 0..10 {
        site.leap(&ALL, STEP);
        let lost = site.world.now;
        while !site.is_proved(&ALL) {
            site.round(&ALL);
            if site.world.caches[0].replica.is_new_name_due(site.world.now) {
                site.rename_if_lost();
            }
            assert!(site.world.now < lost + ms(500));
        }
        site.rounds(ms(200), &ALL);
    }
}

/// The replies are from the run that was undone, and would lead the cache across the gap.
#[test]
fn replies_to_earlier_rounds_and_second_replies_carry_no_cache_across_a_revert() {
    for repeats_the_last in [false, true] {
        let mut site = Site::near();
        let earlier = [site.ask(), site.ask(), site.ask()];
        for nonce in earlier {
            site.leap(&ALL, ms(70));
            if !repeats_the_last {
                site.ask();
            }
            site.reply(if repeats_the_last { earlier[2] } else { nonce }, &ALL);
        }
        assert!(!site.is_proved(&ALL));
    }
}

#[test]
fn a_witness_that_restarts_counts_again_once_a_later_round_is_in_step_with_the_others() {
    let mut site = Site::near();
    let is_counted = |site: &Site| site.warrant().witnesses().any(|nth| nth == 0);
    site.clocks[0].start += 1;
    // The others' readings may be older than a revert, and this one's newer.
    site.round(&ALL);
    site.rounds(ms(40), &[0, 1]);
    site.world.tell_cache(0, |replica, _| replica.hurry());
    site.round(&[0]);
    assert!(!is_counted(&site) && !site.is_lost());
    site.round(&ALL);
    assert!(is_counted(&site) && site.is_proved(&[0, 1]));
}

#[test]
fn a_witness_that_has_been_silent_is_doubted_even_if_its_clock_stood_still() {
    let mut site = Site::near();
    site.rounds(ms(200), &[0, 1]);
    assert_eq!(Vec::from_iter(site.warrant().witnesses()), [0, 1]);
    site.clocks[2].at = site.clocks[2].at - ms(200);
    site.round(&[0, 2]);
    assert!(!site.is_proved(&[0, 2]));
}

#[test]
fn a_short_pause_does_not_delay_an_expiry() {
    let mut site = Site::near();
    site.world.hold(|_, to, _| to == CACHE);
    site.pause_in_pieces(ms(150));
    // The first witness is paused with the server for the rest.
    site.leap(&[1, 2], ms(60));
    let now = NOON + site.world.now.since(site.noon).as_millis() as u64 + 210;
    let Finding::Proved { unix_ms } = site.check(&[0, 1]) else { panic!("the lease runs") };
    assert!((now..now + 50).contains(&unix_ms), "{} ms ahead", unix_ms as i64 - now as i64);
}

#[test]
fn nothing_is_proved_of_a_held_cluster_or_by_a_cache_that_has_left() {
    let mut site = Site::near();
    site.world.describe(|it| it.held = true);
    site.round(&ALL);
    assert_eq!(site.check(&ALL), Finding::Failed);
    let mut site = Site::near();
    site.world.tell_cache(0, |replica, _| replica.leave());
    assert_eq!(site.check(&ALL), Finding::Failed);
}

/// H7. The server's own deadline has not passed, and a new lease has moved the bounds.
#[test]
fn nothing_is_proved_during_a_roll_call() {
    let mut site = Site::near();
    let now = site.world.now;
    let listed = (RelayId::Node("stranger".parse().unwrap()), Listed::Stranger);
    site.world.tell_cache(0, |replica, _| replica.list([listed]));
    site.world.nodes.iter_mut().for_each(|it| it.grantor.set_wall_clock(now, NOON + 60_000));
    site.world.tell_cache(0, |replica, _| replica.hurry());
    site.rounds(ms(60), &ALL);
    assert!(site.left() > ms(100));
    assert_eq!(site.check(&ALL), Finding::Failed);
}
