//! A handle whose cache refuses asks its neighbours, which the tests play.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use inforce_protocol::{MAX_LEASE, Moment, Origin};
use inforce_worker::{
    Cache, CheckError, Demand, Neighbour, NoReply, Position, Question, Refusal, Reply, Token, Via,
    Wait,
};

use crate::{FOREVER, agent, set_grant, temp_path};

const LONG: Duration = Duration::from_secs(60);
const NO_WAIT: Wait = Wait::For(Duration::ZERO);

/// The other origins in these tests are small numbers, and so are all of one cluster.
const OTHER_CLUSTER: u64 = 1 << 32 | 1;

/// Answers from an origin and a position, or else fails after `SLOW`.
#[derive(Clone, Default)]
struct Fake {
    state: Arc<Mutex<Option<(u64, u64, bool)>>>,
    asked: Arc<AtomicUsize>,
}

const SLOW: Duration = Duration::from_millis(50);

impl Fake {
    fn at(origin: u64, position: u64, granted: bool) -> Self {
        let fake = Self::default();
        fake.set(origin, position, granted);
        fake
    }

    fn set(&self, origin: u64, position: u64, granted: bool) {
        *self.state.lock().unwrap() = Some((origin, position, granted));
    }
}

impl Neighbour for Fake {
    fn ask(&self, _: &[Question], allowed: &mut [bool]) -> Result<Reply, NoReply> {
        self.asked.fetch_add(1, Relaxed);
        let Some((origin, position, granted)) = *self.state.lock().unwrap() else {
            thread::sleep(SLOW);
            return Err(NoReply::Failed("timed out".into()));
        };
        allowed.fill(granted);
        Ok(Token { origin: Origin(origin), position: Position(position) }.into())
    }

    fn says_replaces(&self, history: Origin, earlier: Origin) -> bool {
        history.0 > earlier.0
    }
}

fn beside(cache: Cache, neighbours: &[&Fake]) -> Cache {
    let boxed = neighbours.iter().map(|&fake| Box::new(fake.clone()) as _);
    cache.with_grace(LONG).with_neighbours(boxed.collect())
}

fn behind_at(position: u64, needed: u64) -> Refusal {
    Refusal::Behind { position: Position(position), needed: Position(needed) }
}

fn ask(cache: &Cache, wait: Wait) -> Result<(bool, u64, Via), CheckError> {
    let decision = cache.check_with("ana", "read", "chart", Demand { at_least: None, wait })?;
    Ok((decision.allowed, decision.position.0, decision.via))
}

#[test]
fn neighbours_are_asked_before_any_wait_and_never_after_a_denial() {
    let (path, _directory) = temp_path();
    let writer = agent(&path, 1, 5, false);
    let denying = Fake::at(1, 5, false);
    let allowing = Fake::at(1, 6, true);
    let cache = beside(Cache::open(&path), &[&denying, &allowing]);
    assert_eq!(ask(&cache, Wait::Grace), Ok((false, 5, Via::Cache)));
    writer.gate().set_deadline(Moment::ZERO);
    assert!(ask(&cache, Wait::NonBlocking).is_err());
    let began = Instant::now();
    assert_eq!(ask(&cache, Wait::Grace), Ok((false, 5, Via::Neighbour)));
    assert!(began.elapsed() < LONG / 2);
    assert_eq!([&denying, &allowing].map(|it| it.asked.load(Relaxed)), [1, 0]);
}

#[test]
fn a_handle_never_goes_back_between_its_cache_and_its_neighbours() {
    let (path, _directory) = temp_path();
    let mut writer = agent(&path, 1, 9, false);
    let behind = Fake::at(1, 8, true);
    let ahead = Fake::at(1, 11, true);
    let cache = beside(Cache::open(&path), &[&behind, &ahead]);
    assert_eq!(ask(&cache, NO_WAIT), Ok((false, 9, Via::Cache)));
    writer.gate().set_deadline(Moment::ZERO);
    assert_eq!(ask(&cache, NO_WAIT), Ok((true, 11, Via::Neighbour)), "K2");
    writer.gate().set_deadline(FOREVER);
    assert_eq!(ask(&cache, NO_WAIT), Err(behind_at(9, 11).into()), "K2 and K4");
    thread::scope(|scope| {
        let waiting = scope.spawn(|| ask(&cache, Wait::Grace));
        thread::sleep(SLOW);
        set_grant(&mut writer, 11, true);
        assert!(matches!(waiting.join().unwrap(), Ok((true, 11, Via::Waiting | Via::Cache))));
    });
    assert_eq!(ask(&cache, NO_WAIT), Ok((true, 11, Via::Cache)));
}

#[test]
fn a_false_claim_is_dropped_with_its_neighbour_but_only_after_the_longest_lease() {
    let (path, _directory) = temp_path();
    let writer = agent(&path, 1, 9, false);
    let liar = Fake::at(1, u64::MAX, true);
    let honest = Fake::at(1, 9, false);
    let cache = beside(Cache::open(&path), &[&liar, &honest]);
    writer.gate().set_deadline(Moment::ZERO);
    assert_eq!(ask(&cache, NO_WAIT), Ok((true, u64::MAX, Via::Neighbour)));

    let began = Instant::now();
    writer.gate().set_deadline(FOREVER);
    assert_eq!(ask(&cache, Wait::For(5 * MAX_LEASE)), Ok((false, 9, Via::Waiting)), "K4");
    assert!(began.elapsed() > MAX_LEASE, "K2");

    writer.gate().set_deadline(Moment::ZERO);
    assert_eq!(ask(&cache, NO_WAIT), Ok((false, 9, Via::Neighbour)), "K4");
    assert_eq!(liar.asked.load(Relaxed), 1);
    assert!(cache.explain(Refusal::NoNeighbour).contains("neighbour 1 was dropped"));
}

#[test]
fn an_answer_from_the_own_cache_is_never_overruled() {
    let (path, _directory) = temp_path();
    let mut first = agent(&path, 1, 8, true);
    let cache = beside(Cache::open(&path), &[&Fake::at(1, 9, false)]);
    first.gate().set_deadline(Moment::ZERO);
    assert_eq!(ask(&cache, NO_WAIT), Ok((false, 9, Via::Neighbour)));
    set_grant(&mut first, 9, false);
    first.gate().set_deadline(FOREVER);
    assert_eq!(ask(&cache, NO_WAIT), Ok((false, 9, Via::Cache)));
    drop(first);
    let _restarted = agent(&path, 1, 8, true);
    assert_eq!(ask(&cache, Wait::For(2 * MAX_LEASE)), Err(behind_at(8, 9).into()), "K2");
}

#[test]
fn a_neighbour_of_another_cluster_is_not_believed() {
    let (path, _directory) = temp_path();
    let writer = agent(&path, 1, 9, false);
    let foreign = Fake::at(OTHER_CLUSTER, 20, true);
    let right = Fake::at(1, 9, false);
    let alone = beside(Cache::open(&path), &[&foreign]);
    let cache = beside(Cache::open(&path), &[&foreign, &right]);
    drop(writer);
    assert_eq!(ask(&alone, NO_WAIT), Err(Refusal::OtherOrigin.into()), "K4");
    assert_eq!(ask(&cache, NO_WAIT), Ok((false, 9, Via::Neighbour)), "K4");
}

#[test]
fn a_handle_with_no_cache_stays_in_the_cluster_that_answered_first() {
    let neighbour = Fake::at(1, 9, false);
    let cache = beside(Cache::detached(), &[&neighbour]);
    assert_eq!(ask(&cache, NO_WAIT), Ok((false, 9, Via::Neighbour)));
    neighbour.set(OTHER_CLUSTER, 20, true);
    assert_eq!(ask(&cache, NO_WAIT), Err(Refusal::OtherOrigin.into()), "K4");
    neighbour.set(2, 4, true);
    assert_eq!(ask(&cache, NO_WAIT), Ok((true, 4, Via::Neighbour)), "a restore");
}

#[test]
fn a_check_waits_for_a_neighbour_that_trails_it_but_not_for_a_token_from_the_future() {
    let (path, _directory) = temp_path();
    let writer = agent(&path, 1, 9, false);
    let neighbour = Fake::at(1, 8, true);
    let cache = beside(Cache::open(&path), &[&neighbour]);
    assert!(ask(&cache, NO_WAIT).is_ok());
    drop(writer);
    thread::scope(|scope| {
        let waiting = scope.spawn(|| ask(&cache, Wait::Grace));
        thread::sleep(SLOW);
        neighbour.set(1, 9, false);
        assert_eq!(waiting.join().unwrap(), Ok((false, 9, Via::Neighbour)));
    });
    let began = Instant::now();
    let needed = Position(12);
    let at_least = Some(Token { origin: Origin(1), position: needed });
    let refused = cache.check_with("ana", "read", "chart", Demand { at_least, wait: Wait::Grace });
    assert_eq!(refused, Err(Refusal::Behind { position: Position(9), needed }.into()));
    assert!(began.elapsed() < LONG / 2);
}

#[test]
fn a_neighbour_leads_on_to_a_new_origin_and_never_back() {
    let (path, _directory) = temp_path();
    let old = agent(&path, 1, 9, true);
    let neighbour = Fake::at(2, 4, false);
    let cache = beside(Cache::open(&path), &[&neighbour]);
    assert!(ask(&cache, NO_WAIT).is_ok());
    drop(old);
    assert_eq!(ask(&cache, NO_WAIT), Ok((false, 4, Via::Neighbour)));
    neighbour.set(1, 10, true);
    assert_eq!(ask(&cache, NO_WAIT), Err(Refusal::OtherOrigin.into()), "H1");
    let _restored = agent(&path, 2, 3, true);
    let behind = Refusal::Behind { position: Position(3), needed: Position(4) };
    assert_eq!(cache.status(), Err(behind), "K2");
}

#[test]
fn a_neighbour_in_a_replaced_history_is_not_believed_although_the_handle_was_never_there() {
    let (path, _directory) = temp_path();
    let restored = agent(&path, 2, 4, false);
    let old = Fake::at(1, 9, true);
    let [used, unused] = [(); 2].map(|()| beside(Cache::open(&path), &[&old]));
    assert_eq!(ask(&used, NO_WAIT), Ok((false, 4, Via::Cache)));
    restored.gate().set_deadline(Moment::ZERO);
    assert_eq!(ask(&used, NO_WAIT), Err(Refusal::OtherOrigin.into()), "K2");
    assert_eq!(ask(&unused, NO_WAIT), Err(Refusal::OtherOrigin.into()), "K2");
}

#[test]
fn a_handle_with_no_cache_does_not_follow_a_neighbour_into_a_replaced_history() {
    let neighbour = Fake::at(2, 4, false);
    let cache = beside(Cache::detached(), &[&neighbour]);
    assert_eq!(ask(&cache, NO_WAIT), Ok((false, 4, Via::Neighbour)));
    neighbour.set(1, 9, true);
    assert_eq!(ask(&cache, NO_WAIT), Err(Refusal::OtherOrigin.into()), "K2");
    neighbour.set(2, 4, false);
    assert_eq!(ask(&cache, NO_WAIT), Ok((false, 4, Via::Neighbour)));
}

#[test]
fn no_neighbour_answers_from_a_history_that_the_own_cache_has_left() {
    let (path, _directory) = temp_path();
    let writer = agent(&path, 1, 9, true);
    let neighbour = Fake::at(1, 9, true);
    let before = beside(Cache::open(&path), &[&neighbour]);
    writer.gate().close();
    writer.gate().mark_diverged();
    drop(writer);
    for cache in [before, beside(Cache::open(&path), &[&neighbour])] {
        neighbour.set(1, 9, true);
        assert_eq!(ask(&cache, NO_WAIT), Err(Refusal::OtherOrigin.into()), "H1");
        neighbour.set(2, 4, false);
        assert_eq!(ask(&cache, NO_WAIT), Ok((false, 4, Via::Neighbour)));
    }
}

#[test]
fn a_handle_with_no_region_holds_its_neighbours_to_its_agents_notice() {
    let (path, _directory) = temp_path();
    let posted = inforce_protocol::notice::path_beside(&path);
    let neighbour = Fake::at(1, 9, true);
    let cache = beside(Cache::open(&path), &[&neighbour]);
    for notice in [String::new(), format!("{};{}\n", Origin(2), Origin(1))] {
        std::fs::write(&posted, notice).unwrap();
        assert_eq!(ask(&cache, NO_WAIT), Err(Refusal::OtherOrigin.into()), "K2");
    }
    neighbour.set(3, 4, false);
    assert_eq!(ask(&cache, NO_WAIT), Ok((false, 4, Via::Neighbour)));
}

#[test]
fn no_neighbour_is_believed_while_a_running_agent_has_failed_to_post_its_notice() {
    let (path, _directory) = temp_path();
    let posted = inforce_protocol::notice::path_beside(&path);
    let neighbour = Fake::at(1, 9, true);
    let cache = beside(Cache::open(&path), &[&neighbour]);
    let seal = inforce_index::Seal::on(&posted, &format!("{};{}\n", Origin(2), Origin(1)));
    assert_eq!(ask(&cache, NO_WAIT), Err(Refusal::OtherOrigin.into()), "there is none");
    std::fs::write(&posted, format!("{};\n", Origin(1))).unwrap();
    assert_eq!(ask(&cache, NO_WAIT), Err(Refusal::OtherOrigin.into()), "there is an old one");
    drop(seal);
    assert_eq!(ask(&cache, NO_WAIT), Ok((true, 9, Via::Neighbour)));
}

#[test]
fn an_unreachable_neighbour_is_backed_off_and_then_tried_again() {
    let dead = Fake::default();
    let cache = beside(Cache::detached(), &[&dead]);
    let began = Instant::now();
    for _ in 0..20 {
        assert_eq!(ask(&cache, NO_WAIT), Err(Refusal::NoNeighbour.into()));
    }
    let most = 1.0 + began.elapsed().div_duration_f64(5 * SLOW);
    assert!(dead.asked.load(Relaxed) as f64 <= most);
    assert_eq!(cache.explain(Refusal::NoNeighbour), "no neighbour answered; timed out");
    dead.set(1, 5, true);
    assert_eq!(ask(&cache, Wait::Grace), Ok((true, 5, Via::Neighbour)));
}

/// Refuses whatever is asked about the locum, and allows everybody else.
struct Overdue;

impl Neighbour for Overdue {
    fn ask(&self, questions: &[Question], allowed: &mut [bool]) -> Result<Reply, NoReply> {
        if questions[0].subject == "locum" {
            // A failure would now keep the neighbour from being asked for 4 times as long.
            thread::sleep(SLOW);
            return Err(NoReply::ExpiryOverdue);
        }
        allowed.fill(true);
        Ok(Token { origin: Origin(1), position: Position(5) }.into())
    }
}

#[test]
fn a_neighbour_that_refuses_for_an_overdue_expiry_still_answers_other_checks() {
    let cache = Cache::detached().with_neighbours(vec![Box::new(Overdue)]);
    assert_eq!(cache.check("locum", "read", "chart"), Err(Refusal::ExpiryOverdue.into()));
    assert_eq!(ask(&cache, NO_WAIT), Ok((true, 5, Via::Neighbour)));
}
