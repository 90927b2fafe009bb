//! One node, one write after another, and a server that does what harm it can in an adaptive fleet.

use std::time::Duration;

use inforce_protocol::node::{Grantor, SURVEY_EVERY};
use inforce_protocol::policy::Suppression;
use inforce_protocol::{
    Author, Health, Incarnation, LeaseLength, LeaseReply, LeaseRequest, LogPrefix, MAX_LEASE, Mark,
    Moment, Pause, Position, Renewal, Withheld,
};

use crate::stage::{Stage, log_of, request, server};

const HONEST_SERVERS: u8 = 3;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

struct Scene {
    now: Moment,
    history: LogPrefix,
    node: Grantor,
    /// For how long the last write has waited, and the same for each one before it.
    waiting: Duration,
    waits: Vec<Duration>,
}

impl Scene {
    fn new(policy: Suppression) -> Self {
        let mut node = Grantor::with_policy(Moment::ZERO, policy);
        node.confirm_read_index(Position(1));
        let now = Moment::ZERO + MAX_LEASE;
        let history = LogPrefix::default();
        let mut scene = Self { now, history, node, waiting: Duration::ZERO, waits: Vec::new() };
        scene.run(ms(1_000), |_| {});
        scene
    }

    /// The honest servers apply and renew in every step, and then the rogue makes its `moves`.
    fn run(&mut self, span: Duration, mut moves: impl FnMut(&mut Self)) {
        for _ in 0..span.div_duration_f64(SURVEY_EVERY) as u32 {
            self.now = self.now + SURVEY_EVERY;
            if self.waiting.is_zero() {
                self.history.append(Author::Leader { term: 1, run_id: 7 });
                self.node.advance(self.now, self.history.clone());
            }
            for cache in 0..HONEST_SERVERS {
                let mut asked = request(cache, self.history.mark(), LeaseLength::clamped(ms(100)));
                asked.health.renewal = Renewal::Relayed;
                let reply = self.node.request(self.now, server(&format!("web-{cache}")), asked);
                assert_eq!((reply.floor.err(), reply.length), (None, asked.length));
            }
            moves(self);
            self.node.survey(self.now);
            match self.node.vouch(self.now) {
                Some(_) => self.waits.push(std::mem::take(&mut self.waiting)),
                None => self.waiting += SURVEY_EVERY,
            }
        }
    }

    /// One of the rogue's incarnations claims to be old, and to have been given the longest lease.
    fn reply_to(&mut self, incarnation: u32, applied: Mark) -> LeaseReply {
        let request = LeaseRequest {
            incarnation: Incarnation((u128::from(incarnation) + 1).to_be_bytes()),
            health: Health { running_for: ms(3_600_000), ..Health::default() },
            ..request(0, applied, LeaseLength::MAX)
        };
        self.node.request(self.now, server("rogue"), request)
    }

    /// The same, for the length of the lease that it gets.
    fn ask(&mut self, incarnation: u32, applied: Mark) -> Option<Duration> {
        let reply = self.reply_to(incarnation, applied);
        reply.floor.is_ok().then(|| reply.length.get())
    }

    /// The incarnation keeps up for `span`. Returns its last lease.
    fn behave(&mut self, incarnation: u32, span: Duration) -> Option<Duration> {
        let mut lease = None;
        self.run(span, |it| lease = it.ask(incarnation, it.history.mark()));
        lease
    }
}

#[test]
fn incarnations_that_take_a_lease_and_vanish_delay_nothing_and_do_not_pile_up() {
    let mut scene = Scene::new(Suppression::default());
    let mut invented = 0..;
    scene.run(ms(30_000), |it| _ = it.ask(invented.next().unwrap(), it.history.mark()));
    assert_eq!(scene.waits.iter().max(), Some(&Duration::ZERO));
    scene.run(ms(4_000), |_| {});
    assert_eq!(scene.node.caches(scene.now).count(), 128 + usize::from(HONEST_SERVERS));
}

#[test]
fn a_first_lease_takes_keeping_up_for_a_fifth_of_its_length() {
    let mut scene = Scene::new(Suppression::default());
    scene.run(ms(1_000), |it| _ = it.ask(0, Mark::default()));
    assert_eq!(scene.behave(0, ms(390)), None);
    assert_eq!(scene.behave(0, ms(30)), Some(MAX_LEASE));
}

#[test]
fn a_server_that_abandons_a_long_lease_gets_twice_the_fleets_until_it_has_earned_more() {
    let mut scene = Scene::new(Suppression::default());
    for incarnation in 0..10 {
        assert!(scene.behave(incarnation, ms(5_000)).is_some(), "promise 18");
        scene.run(ms(2_500), |_| {});
    }
    scene.waits.retain(|wait| !wait.is_zero());
    assert!(scene.waits[0] > ms(1_900) && scene.waits[1] < ms(300), "{:?}", scene.waits);
    assert!(scene.waits[2..].iter().all(|&wait| wait <= ms(200)), "{:?}", scene.waits);
    assert_eq!(scene.behave(10, ms(520_000)), Some(MAX_LEASE));
}

/// It renews without applying, for too short a time to be suppressed, and then vanishes.
#[test]
fn a_server_without_credit_cannot_prolong_a_wait_by_renewing() {
    let mut scene = Scene::new(Suppression::default());
    for incarnation in 0..10 {
        assert!(scene.behave(incarnation, ms(3_000)).is_some());
        let stuck = scene.history.mark();
        scene.run(ms(700), |it| _ = it.ask(incarnation, stuck));
        scene.run(ms(2_500), |_| {});
    }
    scene.waits.retain(|wait| !wait.is_zero());
    assert!(scene.waits.len() >= 10, "{:?}", scene.waits);
    assert!(scene.waits[2..].iter().all(|&wait| wait <= ms(280)), "{:?}", scene.waits);
}

/// Each lease has all but run out before the cache is late, and no stall is long enough for an outage.
#[test]
fn a_server_that_runs_for_a_fifth_of_the_time_on_short_leases_soon_stops_delaying_writes() {
    let mut scene = Scene::new(Suppression::default());
    for stall in 0..50 {
        scene.run(ms(40), |it| {
            let mut asked = request(9, it.history.mark(), LeaseLength::clamped(ms(100)));
            asked.health.renewal = Renewal::Relayed;
            it.node.request(it.now, server("rogue"), asked);
        });
        scene.waits.clear();
        scene.run(ms(160), |_| {});
        let is_delayed = scene.waits.iter().any(|wait| !wait.is_zero());
        assert!(if stall == 0 { is_delayed } else { stall < 10 || !is_delayed }, "stall {stall}");
    }
}

/// It renews without applying, as it does while its feeder is frozen.
#[test]
fn one_stall_holds_a_write_for_under_a_second_and_only_a_third_stall_outlasts_its_end() {
    let mut scene = Scene::new(Suppression::default());
    let renew = |it: &mut Scene, applied| {
        let mut asked = request(9, applied, LeaseLength::clamped(ms(100)));
        asked.health.renewal = Renewal::Relayed;
        it.node.request(it.now, server("rogue"), asked).floor.err()
    };
    for then in [None, None, Some(Withheld::Suppressed)] {
        scene.run(ms(500), |it| _ = renew(it, it.history.mark()));
        let stuck = scene.history.mark();
        scene.run(ms(1_500), |it| _ = renew(it, stuck));
        assert!(scene.waits.iter().max() < Some(&ms(1_000)), "{:?}", scene.waits.iter().max());
        let caught_up = scene.history.mark();
        assert_eq!(renew(&mut scene, caught_up), then);
    }
}

/// It always trails by a little less than a fixed lease of 2 s tolerates.
#[test]
fn a_long_fixed_lease_is_no_licence_to_delay_every_write() {
    let mut scene = Scene::new(Suppression::default());
    assert_eq!(scene.behave(0, ms(1_000)), Some(MAX_LEASE));
    let mut applied = scene.history.mark();
    let mut trail = |it: &mut Scene| {
        if it.waiting >= ms(240) {
            applied = it.history.mark();
        }
        it.ask(0, applied);
    };
    scene.run(ms(10_000), &mut trail);
    scene.waits.clear();
    scene.run(ms(60_000), &mut trail);
    let delayed: Duration = scene.waits.iter().sum();
    assert!(delayed < ms(60_000) / 4, "{delayed:?}");
}

#[test]
fn a_length_that_the_operator_trusts_is_never_shortened() {
    let mut scene = Scene::new(Suppression::trusting(Some(LeaseLength::MAX)));
    for incarnation in 0..5 {
        assert_eq!(scene.behave(incarnation, ms(5_000)), Some(MAX_LEASE));
        scene.run(ms(2_500), |_| {});
    }
}

/// No one incarnation is ever silent, or late for long enough to be suppressed.
#[test]
fn siblings_that_take_turns_to_be_late_delay_writes_for_a_quarter_of_the_time_at_most() {
    const SIBLINGS: u32 = 16;
    let mut scene = Scene::new(Suppression::default());
    for late in (0..SIBLINGS).cycle().take(200) {
        let stuck = scene.history.mark();
        scene.run(ms(600), |it| {
            for sibling in 0..SIBLINGS {
                it.ask(sibling, if sibling == late { stuck } else { it.history.mark() });
            }
        });
    }
    let delayed: Duration = scene.waits.iter().sum();
    assert!(delayed < ms(600) * 200 / 4, "{delayed:?}");
}

#[test]
fn one_servers_many_lagging_caches_do_not_set_the_fleets_pace() {
    let mut scene = Scene::new(Suppression::default());
    scene.run(ms(500), |it| (0..64).for_each(|cache| _ = it.ask(cache, it.history.mark())));
    let stuck = scene.history.mark();
    scene.run(ms(200), |it| (0..64).for_each(|cache| _ = it.ask(cache, stuck)));
    assert_eq!(scene.node.leaseholders(), 64 + u32::from(HONEST_SERVERS));
    // Were they the fleet, none of them would be late.
    scene.run(ms(800), |it| (0..64).for_each(|cache| _ = it.ask(cache, stuck)));
    assert!((0..64).all(|cache| scene.reply_to(cache, stuck).warning));
    scene.run(ms(600), |it| (0..64).for_each(|cache| _ = it.ask(cache, stuck)));
    assert!((0..64).all(|cache| scene.ask(cache, stuck).is_none()), "all lose their leases");
}

/// The node was frozen while the others elected a leader, and one cache's last report never reached it.
#[test]
fn a_node_that_has_missed_an_election_holds_it_against_no_cache() {
    let mut scene = Scene::new(Suppression::default());
    scene.behave(0, ms(1_000));
    scene.run(ms(20), |_| {});
    let mut later = scene.history.clone();
    later.append(Author::Leader { term: 2, run_id: 8 });
    for _ in 0..500 {
        scene.now = scene.now + SURVEY_EVERY;
        for cache in 0..HONEST_SERVERS {
            let asked = request(cache, later.mark(), LeaseLength::clamped(ms(100)));
            let reply = scene.node.request(scene.now, server(&format!("web-{cache}")), asked);
            assert_eq!(reply.floor.err(), None);
        }
        assert_eq!(scene.reply_to(0, later.mark()).floor.err(), None);
        scene.node.survey(scene.now);
    }
}

#[test]
fn one_server_that_claims_a_later_era_is_judged_by_what_it_is_known_to_have() {
    let mut scene = Scene::new(Suppression::default());
    scene.behave(0, ms(1_000));
    let invented = Mark { position: Position(u64::MAX), hash: 1 };
    scene.run(ms(5_000), |it| _ = it.ask(0, invented));
    scene.waits.clear();
    scene.run(ms(5_000), |it| assert_eq!(it.ask(0, invented), None));
    assert_eq!(scene.waits.iter().max(), Some(&Duration::ZERO));
}

/// It claims to be distant, calls each fault a short cut, and is silent in it, stuck, or of a later era.
#[test]
fn no_lie_holds_a_write_for_over_2_s_or_all_writes_for_over_a_quarter_of_the_time() {
    let spells = [(300, 300), (1_000, 630), (2_100, 900), (3_000, 700), (2_100, 2_500)];
    let cases = spells.into_iter().flat_map(|it| [(it, 100), (it, 2_000)]);
    for (((good, bad), length), fault) in cases.flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let mut scene = Scene::new(Suppression::default());
        let ask = |it: &mut Scene, applied, began: Moment| {
            let mut asked = request(9, applied, LeaseLength::clamped(ms(length)));
            asked.health.renewal = Renewal::Relayed;
            asked.health.distance = Some(Duration::MAX);
            asked.health.pause =
                Some(Pause { age: it.now.since(began), lasted: ms(1), was_cut: true });
            it.node.request(it.now, server("rogue"), asked);
        };
        scene.run(ms(500), |it| ask(it, it.history.mark(), Moment::ZERO));
        let start = scene.now;
        let mut began = start;
        while scene.now.since(start) < ms(60_000) {
            scene.run(ms(good), |it| ask(it, it.history.mark(), began));
            began = scene.now;
            let invented = Mark { position: Position(began.0), hash: 1 };
            let told = [None, Some(scene.history.mark()), Some(invented)][fault];
            scene.run(ms(bad), |it| told.into_iter().for_each(|told| ask(it, told, began)));
        }
        let longest = scene.waits.iter().copied().fold(scene.waiting, Duration::max);
        let all: Duration = scene.waits.iter().sum();
        let case = format!("{longest:?} and {all:?} for fault {fault}, {good}, {bad}, {length} ms");
        assert!(!all.is_zero() && longest <= MAX_LEASE && all < ms(60_000) / 4, "{case}");
    }
}

#[test]
fn a_cache_whose_fixed_lease_is_shortened_renews_in_time() {
    let mut stage = Stage::with_cache(log_of(1, 7).remove(1), LeaseLength::MAX);
    for _ in 0..1_000 {
        let mut replies = stage.grant();
        replies.iter_mut().for_each(|(_, it)| it.length = LeaseLength::clamped(ms(200)));
        stage.deliver(replies);
        stage.wait(ms(5));
        assert!(stage.check().is_some());
        stage.tell_cache(inforce_protocol::cache::Replica::tick);
    }
}
