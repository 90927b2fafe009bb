//! One node, one write after another, and a server on which caches keep failing.

use std::collections::BTreeMap;
use std::time::Duration;

use inforce_protocol::node::{Grantor, SURVEY_EVERY};
use inforce_protocol::policy::PauseDetector;
use inforce_protocol::{
    Author, Incarnation, LeaseLength, LeaseRequest, LogPrefix, MAX_LEASE, Mark, Moment, Position,
    Report,
};

use crate::stage::{LEASE, request, server};

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Incarnations from here on are on healthy servers, and those below on the ward's.
const ELSEWHERE: u8 = 200;

/// The running caches apply each write at once, and renew every tenth step.
struct Ward {
    now: Moment,
    history: LogPrefix,
    node: Grantor,
    /// Whether the last write is still waiting, and with it the administrator.
    held_up: bool,
    /// The caches that are running, and whether each got a lease when it last asked.
    running: BTreeMap<u8, bool>,
    /// Each cache is a process of its own, which starts when it first runs.
    pauses: BTreeMap<u8, PauseDetector>,
}

impl Ward {
    fn with(caches: impl IntoIterator<Item = u8>) -> Self {
        let mut node = Grantor::new(Moment::ZERO);
        node.confirm_read_index(Position(1));
        let running = (ELSEWHERE..ELSEWHERE + 40).chain(caches).map(|it| (it, false)).collect();
        let now = Moment::ZERO + MAX_LEASE;
        let history = LogPrefix::default();
        let pauses = [].into();
        let mut ward = Self { now, history, node, held_up: false, running, pauses };
        ward.run(ms(5_000));
        ward
    }

    /// Returns for how much of the `span` writes were held up.
    fn run(&mut self, span: Duration) -> Duration {
        let mut held_up = Duration::ZERO;
        for step in 0..span.div_duration_f64(SURVEY_EVERY) as u32 {
            self.now = self.now + SURVEY_EVERY;
            if !self.held_up {
                self.history.append(Author::Leader { term: 1, run_id: 7 });
                self.node.advance(self.now, self.history.clone());
            }
            self.hear_caches(step % 10 == 0);
            self.node.survey(self.now);
            self.held_up = self.node.vouch(self.now).is_none();
            if self.held_up {
                held_up += SURVEY_EVERY;
            }
        }
        held_up
    }

    fn hear_caches(&mut self, renewing: bool) {
        for (&cache, leased) in &mut self.running {
            let pauses = self
                .pauses
                .entry(cache)
                .or_insert_with(|| PauseDetector::new(self.now, LeaseLength::DEFAULT));
            pauses.present(self.now);
            let request = LeaseRequest {
                health: pauses.health(self.now),
                ..request(cache, self.history.mark(), LeaseLength::DEFAULT)
            };
            self.node.report(self.now, Report::Applied(request.incarnation, request.applied));
            if renewing {
                let name = if cache < ELSEWHERE { "ward".into() } else { format!("other-{cache}") };
                *leased = self.node.request(self.now, server(&name), request).floor.is_ok();
            }
        }
    }

    /// `before` falls silent, and `after` runs once the `outage` is over.
    fn fail(&mut self, before: u8, outage: Duration, after: u8) -> Duration {
        self.running.remove(&before);
        let held_up = self.run(outage);
        self.running.insert(after, false);
        held_up
    }

    /// It goes on running, but its feed is broken and its turns go to other nodes.
    fn lose_feed(&mut self, cache: u8, span: Duration) {
        for _ in 0..span.div_duration_f64(SURVEY_EVERY) as u32 {
            self.fail(cache, SURVEY_EVERY, cache);
            self.pauses.entry(cache).and_modify(|it| it.present(self.now));
        }
    }

    /// The node hears only the `island` for a `span`, and then everybody but cache 0.
    fn cut_off_with(&mut self, island: &[u8], span: Duration) {
        let mut everybody = self.running.clone();
        self.running.retain(|cache, _| island.contains(cache));
        self.run(span);
        everybody.remove(&0);
        self.running = everybody;
    }

    fn time_to_lease(&mut self, cache: u8) -> Duration {
        let start = self.now;
        while !self.running[&cache] {
            assert!(self.now.since(start) < ms(10_000), "it is never let in");
            self.run(SURVEY_EVERY);
        }
        self.now.since(start)
    }
}

#[test]
fn an_agent_that_crashes_every_few_seconds_stops_delaying_writes() {
    let mut ward = Ward::with([0]);
    for incarnation in 0..20 {
        let held_up = ward.fail(incarnation, ms(1_000), incarnation + 1) + ward.run(ms(3_000));
        assert_eq!(
            held_up.is_zero(),
            incarnation >= 3,
            "incarnation {incarnation} cost {held_up:?}"
        );
    }
}

#[test]
fn so_does_one_that_is_restarted_at_once_and_leaves_for_its_predecessor() {
    let mut ward = Ward::with([0]);
    for incarnation in 0..30 {
        let held_up = ward.fail(incarnation, ms(150), incarnation + 1);
        ward.node.report(ward.now, Report::Left(Incarnation([incarnation; 16])));
        assert!(
            incarnation < 15 || held_up.is_zero(),
            "incarnation {incarnation} cost {held_up:?}"
        );
        ward.run(ms(2_200));
    }
}

#[test]
fn a_cache_that_flaps_with_long_good_spells_stops_delaying_writes() {
    for outage in [ms(400), ms(550), ms(1_000)] {
        let mut ward = Ward::with([0]);
        for flap in 0..20 {
            let held_up = ward.fail(0, outage, 0) + ward.run(ms(3_000));
            assert!(flap < 4 || held_up.is_zero(), "flap {flap} cost {held_up:?}");
        }
    }
}

#[test]
fn so_in_the_end_does_one_whose_pauses_are_well_under_half_a_lease() {
    let mut ward = Ward::with([0]);
    for flap in 0..30 {
        let held_up = ward.fail(0, ms(200), 0) + ward.run(ms(3_000));
        assert!(flap < 10 || held_up.is_zero(), "flap {flap} cost {held_up:?}");
    }
    assert!(ward.time_to_lease(0) < ms(2_000));
}

/// A node takes the longer ones for silences, which it charges to the server's name.
#[test]
fn short_and_long_pauses_add_up() {
    let mut ward = Ward::with([0]);
    for flap in 0..20 {
        let pause = if flap < 10 { ms(400) } else { ms(600) };
        let held_up = ward.fail(0, pause, 0) + ward.run(ms(3_400) - pause);
        assert!(flap < 4 || held_up.is_zero(), "flap {flap} cost {held_up:?}");
    }
}

#[test]
fn a_pause_that_has_been_judged_is_not_blamed_for_later_lateness() {
    let mut ward = Ward::with([0]);
    for _ in 0..3 {
        ward.fail(0, ms(1_000), 0);
        ward.run(ms(3_000));
    }
    ward.fail(0, ms(5_000), 0);
    ward.run(ms(50));
    ward.lose_feed(0, ms(150));
    assert_eq!(ward.time_to_lease(0), SURVEY_EVERY);
}

#[test]
fn a_cache_that_is_late_but_was_running_all_along_is_not_charged() {
    let mut ward = Ward::with([0]);
    for _ in 0..20 {
        ward.lose_feed(0, ms(400));
        ward.run(ms(100));
        assert!(ward.running[&0]);
        ward.run(ms(3_000));
    }
}

#[test]
fn a_cache_with_short_pauses_and_short_good_spells_stops_delaying_writes() {
    for spell in [ms(1_000), ms(1_900)] {
        let mut ward = Ward::with([0]);
        for flap in 0..20 {
            let held_up = ward.fail(0, ms(400), 0) + ward.run(spell);
            assert!(flap < 4 || held_up.is_zero(), "flap {flap} cost {held_up:?}");
        }
    }
}

#[test]
fn an_incarnation_that_never_catches_up_does_not_let_its_successor_in() {
    let mut ward = Ward::with([0]);
    for incarnation in 0..3 {
        ward.fail(incarnation, ms(1_000), incarnation + 1);
        ward.run(ms(3_000));
    }
    ward.running.remove(&3);
    ward.run(ms(1_000));
    let stuck = request(4, Mark::default(), LeaseLength::DEFAULT);
    assert!(ward.node.request(ward.now, server("ward"), stuck).floor.is_err());
    ward.fail(4, ms(4_000), 5);
    ward.run(ms(3_000));
    assert!(!ward.running[&5]);

    let held_up = ward.fail(5, ms(1_000), 6) + ward.run(ms(3_000)) + ward.fail(6, ms(1_000), 7);
    assert!(held_up.is_zero());
}

/// Its fault ended before it found that it had to reload, so the five seconds are already running.
#[test]
fn a_reload_is_not_taken_for_another_crash() {
    let mut ward = Ward::with([0]);
    for _ in 0..3 {
        ward.fail(0, ms(1_000), 0);
        ward.run(ms(3_000));
    }
    ward.pauses.insert(1, PauseDetector::new(Moment::ZERO, LeaseLength::DEFAULT));
    ward.fail(0, ms(5_000), 1);
    assert_eq!(ward.time_to_lease(1), SURVEY_EVERY);
}

#[test]
fn the_suppression_follows_the_third_crash_ends_within_five_seconds_and_decays() {
    let mut ward = Ward::with([0]);
    let crash = |ward: &mut Ward, incarnation| {
        ward.fail(incarnation, LEASE, incarnation + 1);
        let away = LEASE + ward.time_to_lease(incarnation + 1);
        ward.run(ms(500));
        away
    };
    let away: Vec<_> = (0..10).map(|incarnation| crash(&mut ward, incarnation)).collect();
    assert_eq!(away[..2], [LEASE + SURVEY_EVERY; 2]);
    assert!(away[2] > ms(4_000), "{away:?}");
    assert!(away.iter().all(|&it| it < ms(5_000) - LEASE / 2), "{away:?}");

    ward.run(ms(40_000));
    assert_eq!(crash(&mut ward, 10), away[0]);
}

#[test]
fn a_private_cache_keeps_its_leases_while_its_sibling_keeps_crashing() {
    const SIBLING: u8 = 100;
    let mut ward = Ward::with([0, SIBLING]);
    for incarnation in 0..10 {
        // The successor appears before its predecessor is missed.
        ward.fail(incarnation, ms(50), incarnation + 1);
        for _ in 0..30 {
            let held_up = ward.run(ms(100));
            assert!(
                ward.running[&SIBLING] && (incarnation < 4 || held_up.is_zero()),
                "incarnation {incarnation}"
            );
        }
    }
}

#[test]
fn private_caches_do_not_add_up_each_others_short_pauses() {
    let mut ward = Ward::with(0..8);
    for cache in (0..8).cycle().take(80) {
        ward.fail(cache, ms(200), cache);
        assert_eq!(ward.time_to_lease(cache), SURVEY_EVERY);
        ward.run(ms(2_300));
    }
}

#[test]
fn two_short_pauses_cost_nothing() {
    let mut ward = Ward::with([0]);
    for _ in 0..2 {
        ward.fail(0, ms(200), 0);
        assert_eq!(ward.time_to_lease(0), SURVEY_EVERY);
        ward.run(ms(2_500));
    }
}

#[test]
fn a_new_process_on_a_server_that_has_recovered_is_let_in_at_once() {
    let mut ward = Ward::with([0]);
    for _ in 0..3 {
        ward.run(ms(3_000));
        ward.fail(0, ms(1_000), 0);
    }
    ward.run(ms(5_000));
    ward.running.insert(1, false);
    assert_eq!(ward.time_to_lease(1), SURVEY_EVERY);
}

#[test]
fn a_pause_that_the_node_shared_is_not_held_against_a_cache() {
    let mut ward = Ward::with([0]);
    for _ in 0..10 {
        // The cache is the last to report when the whole machine stalls.
        ward.fail(0, SURVEY_EVERY, 0);
        ward.now = ward.now + ms(400);
        assert_eq!(ward.time_to_lease(0), SURVEY_EVERY);
        ward.run(ms(2_500));
    }
}

#[test]
fn private_caches_that_are_killed_together_are_one_outage() {
    let mut ward = Ward::with(0..8);
    ward.running.retain(|&cache, _| cache >= ELSEWHERE);
    ward.fail(0, LEASE, 8);
    assert_eq!(ward.time_to_lease(8), SURVEY_EVERY);
}

#[test]
fn a_node_that_keeps_hearing_nobody_blames_nobody() {
    let mut ward = Ward::with([0]);
    for _ in 0..10 {
        // The cache is the last to report when the node is cut off, and the last to find it again.
        ward.fail(0, SURVEY_EVERY, 0);
        let running = std::mem::take(&mut ward.running);
        ward.run(ms(600));
        ward.running = running;
        ward.fail(0, ms(100), 0);
        assert!(ward.time_to_lease(0) <= ms(200));
        ward.run(ms(2_500));
    }
}

/// Other nodes may fail next, and then no server can do without this one's lease.
#[test]
fn a_node_that_was_cut_off_does_not_blame_a_cache_whose_links_come_back_last() {
    for island in [&[][..], &[ELSEWHERE]] {
        let mut ward = Ward::with([0]);
        ward.cut_off_with(island, ms(4_000));
        // The cache asks once over its own link, well before its feeder reaches the node again.
        ward.fail(0, ms(700), 0);
        ward.run(SURVEY_EVERY);
        ward.fail(0, ms(450), 0);
        assert_eq!(ward.time_to_lease(0), SURVEY_EVERY, "with {island:?}");
    }
}

#[test]
fn a_node_that_keeps_being_cut_off_with_one_server_does_not_blame_the_rest() {
    let mut ward = Ward::with([0]);
    for cut in 0..10 {
        ward.cut_off_with(&[ELSEWHERE], ms(1_000));
        ward.running.insert(0, false);
        assert!(ward.time_to_lease(0) <= ms(20), "cut {cut}");
        ward.run(ms(4_000));
    }
}

#[test]
fn a_node_that_was_cut_off_judges_again_once_its_links_are_back() {
    let mut ward = Ward::with([0]);
    ward.cut_off_with(&[ELSEWHERE], ms(1_000));
    ward.running.insert(0, false);
    ward.run(ms(3_100));
    for flap in 0..10 {
        let held_up = ward.fail(0, ms(1_000), 0) + ward.run(ms(3_000));
        assert_eq!(held_up.is_zero(), flap >= 3, "flap {flap} cost {held_up:?}");
    }
}

/// The node must find this out by itself: nothing that such a server says of itself can be believed.
#[test]
fn a_server_that_invents_incarnations_and_claims_an_old_process_stops_delaying_writes() {
    let mut ward = Ward::with([0]);
    for incarnation in 0..60 {
        ward.pauses.insert(incarnation + 1, PauseDetector::new(Moment::ZERO, LeaseLength::DEFAULT));
        let held_up = ward.fail(incarnation, ms(0), incarnation + 1) + ward.run(ms(300));
        assert!(
            incarnation < 15 || held_up.is_zero(),
            "incarnation {incarnation} cost {held_up:?}"
        );
    }
}

/// Suppressed now, and again when its feeder next fails, it could be out for over 5 s.
#[test]
fn one_outage_is_forgiven_even_if_a_request_from_before_it_arrives_ahead_of_the_cache() {
    let mut ward = Ward::with([0]);
    let delayed = request(0, ward.history.mark(), LeaseLength::DEFAULT);
    ward.running.remove(&0);
    ward.run(ms(4_000));
    ward.node.request(ward.now, server("ward"), delayed);
    ward.fail(0, ms(600), 0);
    assert_eq!(ward.time_to_lease(0), SURVEY_EVERY);
}

/// No suppression may last until the next of them, so it would refuse checks and spare no write.
#[test]
fn faults_that_are_far_apart_never_add_up() {
    for outage in [ms(200), ms(450), ms(1_000)] {
        let mut ward = Ward::with([0]);
        for flap in 0..20 {
            ward.fail(0, outage, 0);
            assert_eq!(ward.time_to_lease(0), SURVEY_EVERY, "flap {flap} of {outage:?}");
            ward.run(ms(5_000) - outage);
        }
    }
}

#[test]
fn the_suppression_is_in_proportion_to_what_the_earlier_outages_cost() {
    let away_after_three = |pause| {
        let mut ward = Ward::with([0]);
        for _ in 0..2 {
            ward.fail(0, pause, 0);
            ward.run(ms(2_500));
        }
        ward.fail(0, pause, 0);
        (pause + ward.time_to_lease(0)).as_millis()
    };
    // The node measures a pause up to the step after it, and the first 500 ms are free.
    let away = [240, 250, 260, 270].map(|pause| away_after_three(ms(pause)));
    assert!(away[0] <= 250 && away[3] < 3_000, "{away:?}");
    assert!(away[1..].windows(2).all(|it| (700..=900).contains(&(it[1] - it[0]))), "{away:?}");
}

#[test]
fn it_takes_three_faults_however_close_together_they_are() {
    let faults: [fn(&mut Ward, u8, Duration) -> u8; 3] = [
        |ward, cache, span| (ward.fail(cache, span, cache), cache).1,
        |ward, cache, span| (ward.fail(cache, span, cache + 1), cache + 1).1,
        |ward, cache, span| (ward.lose_feed(cache, span), cache).1,
    ];
    for (kind, fault) in faults.into_iter().enumerate() {
        for (span, gap) in
            [600, 1_000].into_iter().flat_map(|it| [(it, 200), (it, 1_000), (it, 1_800)])
        {
            let mut ward = Ward::with([0]);
            let mut cache = 0;
            for count in 1..=3 {
                cache = fault(&mut ward, cache, ms(span));
                ward.running.insert(cache, false);
                let away = ward.time_to_lease(cache);
                let case =
                    format!("{away:?} after {count} of kind {kind}, {span} ms, gaps of {gap} ms");
                assert!(if count < 3 { away == SURVEY_EVERY } else { away >= ms(1_900) }, "{case}");
                ward.run(ms(gap));
            }
        }
    }
}

#[test]
fn one_outage_is_forgiven_however_long_and_a_third_soon_after_it_is_not() {
    let mut ward = Ward::with([0]);
    for outage in [ms(59_000), ms(1_000)] {
        ward.run(ms(5_000));
        ward.fail(0, outage, 0);
        assert_eq!(ward.time_to_lease(0), SURVEY_EVERY);
    }
    // The third earns 4.5 s from its start.
    for away in [SURVEY_EVERY..2 * SURVEY_EVERY, ms(3_400)..ms(3_600)] {
        ward.run(ms(1_000));
        ward.fail(0, ms(1_000), 0);
        assert!(away.contains(&ward.time_to_lease(0)));
    }
}

#[test]
fn rare_hiccups_never_add_up_and_frequent_ones_keep_a_cache_out() {
    // A cache is late only once it has trailed its peers for about 65 ms.
    for (hiccup, is_frequent) in [(ms(85), false), (ms(210), true)] {
        let mut ward = Ward::with([0]);
        for second in 1..1_000 {
            ward.lose_feed(0, hiccup);
            ward.run(ms(1_000) - hiccup);
            assert!(is_frequent && second < 10 || ward.running[&0] != is_frequent, "{second} s");
        }
    }
}

/// A cache is late for a moment when its feeder fails, through no fault of its own.
#[test]
fn a_feeder_that_fails_after_a_bad_spell_does_not_keep_a_cache_out_past_five_seconds() {
    for good_spell in (100..30_000).step_by(100).map(ms) {
        let mut ward = Ward::with([0]);
        for _ in 0..3 {
            ward.run(ms(100));
            ward.lose_feed(0, ms(450));
        }
        ward.run(SURVEY_EVERY);
        assert!(!ward.running[&0], "the bad spell has it suppressed");
        ward.run(good_spell);
        ward.lose_feed(0, ms(460));
        let away = ward.time_to_lease(0);
        let limit = ms(5_000).saturating_sub(good_spell + ms(470)).max(SURVEY_EVERY);
        assert!(away <= limit, "the feeder failed after {good_spell:?}");
    }
}

#[test]
fn crashes_and_cuts_that_are_far_apart_never_add_up_either() {
    for every in [ms(5_000), ms(8_000), ms(11_000)] {
        let mut crashing = Ward::with([0]);
        let mut cut = Ward::with([0]);
        for fault in 0..10 {
            crashing.fail(fault, ms(1_000), fault + 1);
            cut.lose_feed(0, ms(600));
            assert_eq!(crashing.time_to_lease(fault + 1), SURVEY_EVERY, "crash {fault}");
            cut.running.insert(0, false);
            assert_eq!(cut.time_to_lease(0), SURVEY_EVERY, "cut {fault}");
            crashing.run(every - ms(1_000));
            cut.run(every - ms(600));
        }
    }
}

/// The simulation's seed 314154. The cache's own faults have ended, but it still has their penalty
/// when its feeder lags, and it has to leave and load again.
#[test]
fn a_reload_behind_a_lagging_feeder_does_not_keep_a_cache_out_past_five_seconds() {
    for good_spell in (0..4_500).step_by(100).map(ms) {
        let mut ward = Ward::with([0]);
        for _ in 0..3 {
            ward.run(ms(1_000));
            ward.fail(0, ms(1_000), 0);
        }
        let fault_ended = ward.now;
        ward.run(good_spell);
        ward.lose_feed(0, ms(200));
        ward.running.remove(&0);
        ward.node.report(ward.now, Report::Left(Incarnation([0; 16])));
        let process = ward.pauses.remove(&0).unwrap();
        ward.pauses.insert(1, process);
        ward.running.insert(1, false);
        ward.time_to_lease(1);
        let away = ward.now.since(fault_ended);
        assert!(away < ms(5_000), "it was out for {away:?} after a good spell of {good_spell:?}");
    }
}

/// The simulation's seeds 89067 and 100507. It leaves before it has told this node of its pause.
#[test]
fn a_cache_that_has_to_reload_after_each_pause_stops_delaying_writes() {
    let mut ward = Ward::with([0]);
    for flap in 0..12 {
        let held_up = ward.fail(flap, ms(400), flap + 1);
        ward.node.report(ward.now, Report::Left(Incarnation([flap; 16])));
        let process = ward.pauses.remove(&flap).unwrap();
        ward.pauses.insert(flap + 1, process);
        ward.run(ms(3_000));
        assert!(flap < 4 || held_up.is_zero(), "flap {flap} cost {held_up:?}");
    }
}

#[test]
fn so_does_one_whose_reloads_take_a_second() {
    let mut ward = Ward::with([0]);
    for flap in 0..12 {
        ward.running.remove(&flap);
        let held_up = ward.run(ms(400));
        let mut paused = ward.pauses.remove(&flap).unwrap();
        paused.present(ward.now);
        ward.node.report(ward.now, Report::Left(Incarnation([flap; 16])));
        ward.run(ms(1_000));
        let mut successor = PauseDetector::new(Moment::ZERO, LeaseLength::DEFAULT);
        successor.last_pause = paused.untold();
        ward.pauses.insert(flap + 1, successor);
        ward.running.insert(flap + 1, false);
        ward.run(ms(2_000));
        assert!(flap < 4 || held_up.is_zero(), "flap {flap} cost {held_up:?}");
    }
}
