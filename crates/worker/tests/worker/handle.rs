//! A worker's handle while its agent starts, stops, restarts and changes origin.

use std::mem::MaybeUninit;
use std::time::{Duration, Instant};

use inforce_index::Writer;
use inforce_protocol::{Incarnation, Moment, Origin};
use inforce_worker::{
    BadName, Cache, CheckError, Demand, OpenError, Position, Question, Reason, Refusal, Token, Wait,
};
use rustix::fs::inotify;

use crate::{FOREVER, agent, set_grant, temp_path};

type Answer = Result<(bool, u64), CheckError>;

fn ask(cache: &Cache) -> Answer {
    ask_with(cache, Demand::default())
}

fn ask_with(cache: &Cache, demand: Demand) -> Answer {
    cache.check_with("ana", "read", "chart", demand).map(|it| (it.allowed, it.position.0))
}

fn at_least(origin: u64, position: u64) -> Demand {
    let token = Token { origin: Origin(origin), position: Position(position) };
    Demand { at_least: Some(token), ..Demand::default() }
}

fn behind(position: u64, needed: u64) -> Answer {
    Err(Refusal::Behind { position: Position(position), needed: Position(needed) }.into())
}

#[test]
fn it_rides_out_an_absent_agent_and_a_restart() {
    let (path, _directory) = temp_path();
    let cache = Cache::open(&path);
    assert_eq!(ask(&cache), Err(Refusal::NoCache.into()));
    let first = agent(&path, 1, 5, true);
    assert_eq!(ask(&cache), Ok((true, 5)));
    drop(first);
    assert_eq!(cache.status(), Err(Refusal::Lapsed(Reason::Closed)));
    let _second = agent(&path, 1, 6, false);
    assert_eq!(ask(&cache), Ok((false, 6)));
}

#[test]
fn it_moves_to_a_successor_without_refusing_once() {
    let (path, _directory) = temp_path();
    let first = agent(&path, 1, 5, true);
    let cache = Cache::open(&path);
    let _second = agent(&path, 1, 6, false);
    first.gate().close();
    assert_eq!(ask(&cache), Ok((false, 6)));
}

#[test]
fn it_never_answers_from_before_an_earlier_answer() {
    let (path, _directory) = temp_path();
    let cache = Cache::open(&path);
    let first = agent(&path, 1, 9, false);
    assert_eq!(ask(&cache), Ok((false, 9)));
    drop(first);
    let mut second = agent(&path, 1, 8, true);
    assert_eq!(ask(&cache), behind(8, 9), "K2");
    set_grant(&mut second, 9, false);
    assert_eq!(ask(&cache), Ok((false, 9)));
}

#[test]
fn another_origin_starts_positions_afresh_and_voids_tokens() {
    let (path, _directory) = temp_path();
    let cache = Cache::open(&path);
    let first = agent(&path, 1, 9, false);
    assert_eq!(ask(&cache), Ok((false, 9)));
    drop(first);
    let _restored = agent(&path, 2, 3, true);
    assert_eq!(ask(&cache), Ok((true, 3)));
    assert_eq!(ask_with(&cache, at_least(1, 2)), Err(Refusal::OtherOrigin.into()), "H1");
}

#[test]
fn a_log_that_has_lost_its_end_starts_positions_afresh() {
    let (path, _directory) = temp_path();
    let cache = Cache::open(&path);
    let first = agent(&path, 1, 9, false);
    assert_eq!(ask(&cache), Ok((false, 9)));
    first.gate().close();
    first.gate().mark_diverged();
    drop(first);
    let shortened = agent(&path, 1, 3, true);
    assert_eq!(ask(&cache), Ok((true, 3)), "H1");
    drop(shortened);
    let _restarted = agent(&path, 1, 2, false);
    assert_eq!(ask(&cache), behind(2, 3), "K2");
}

#[test]
fn a_token_refuses_until_its_position_is_applied() {
    let (path, _directory) = temp_path();
    let mut writer = agent(&path, 1, 5, true);
    let cache = Cache::open(&path);
    assert_eq!(ask_with(&cache, at_least(1, 5)), Ok((true, 5)));
    assert_eq!(ask_with(&cache, at_least(1, 6)), behind(5, 6));
    set_grant(&mut writer, 6, false);
    assert_eq!(ask_with(&cache, at_least(1, 6)), Ok((false, 6)));
}

#[test]
fn a_waiting_check_returns_when_the_cache_is_current_or_time_is_up() {
    let (path, _directory) = temp_path();
    let cache = Cache::open(&path);
    let began = Instant::now();
    let short = Duration::from_millis(30);
    let short_wait = Demand { wait: Wait::For(short), ..Demand::default() };
    assert_eq!(ask_with(&cache, short_wait), Err(Refusal::NoCache.into()));
    assert!(began.elapsed() >= short);

    let long_wait = Demand { wait: Wait::For(Duration::from_secs(60)), ..at_least(1, 6) };
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| ask_with(&cache, long_wait));
        let mut writer = agent(&path, 1, 5, true);
        std::thread::sleep(Duration::from_millis(20));
        set_grant(&mut writer, 6, false);
        assert_eq!(waiting.join().unwrap(), Ok((false, 6)));
    });
}

#[test]
fn a_refused_page_of_checks_allows_nothing() {
    let (path, _directory) = temp_path();
    let _writer = agent(&path, 1, 5, true);
    let cache = Cache::open(&path);
    let page = ["chart", "other"].map(|resource| Question::new("ana", "read", resource));
    let mut allowed = [false, true];
    let answered = cache.check_many(&page, &mut allowed, Demand::default()).unwrap();
    assert_eq!(answered.token.position, Position(5));
    assert_eq!(allowed, [true, false]);
    assert!(cache.check_many(&page, &mut allowed, at_least(1, 6)).is_err());
    assert_eq!(allowed, [false, false]);
}

#[test]
fn a_bad_name_is_neither_denied_nor_worth_retrying() {
    let cache = Cache::detached();
    for name in ["", "a\0", &"a".repeat(1025)] {
        let error = cache.check("ana", "read", name).unwrap_err();
        assert_eq!(error, BadName { field: "resource" }.into());
        assert!(!error.is_retryable());
    }
    assert!(cache.check("ana", "read", &"a".repeat(1024)).unwrap_err().is_retryable());
}

#[test]
fn a_file_that_is_no_cache_is_refused() {
    let (path, directory) = temp_path();
    for contents in [&b""[..], b"inforce", &[0xff; 10_000]] {
        std::fs::write(&path, contents).unwrap();
        assert_eq!(Cache::open(&path).status(), Err(Refusal::Unreadable(OpenError::NotARegion)));
    }
    assert!(matches!(Cache::open(directory.path()).status(), Err(Refusal::Unreadable(_))));
}

#[test]
fn attached_regions_obey_the_same_rules() {
    let private = |position, granted| {
        let mut writer = Writer::create(None, Origin(1), Incarnation([0; 16])).unwrap();
        set_grant(&mut writer, position, granted);
        writer.gate().set_deadline(FOREVER);
        writer
    };
    let cache = Cache::detached();
    let newer = private(9, false);
    let older = private(8, true);
    assert_eq!(ask(&cache), Err(Refusal::NoCache.into()));
    cache.attach(newer.reader());
    assert_eq!(ask(&cache), Ok((false, 9)));
    cache.attach(older.reader());
    assert_eq!(ask(&cache), behind(8, 9), "K2");
}

#[test]
fn checks_allocate_nothing() {
    let (path, _directory) = temp_path();
    let writer = agent(&path, 1, 5, true);
    let cache = Cache::open(&path);
    // A thread's first check registers the thread.
    assert_eq!(ask(&cache), Ok((true, 5)));
    let counted = allocation_counter::measure(|| {
        assert_eq!(ask(&cache), Ok((true, 5)));
        assert!(!cache.check("bo", "read", "chart").unwrap().allowed);
        assert_eq!(ask_with(&cache, at_least(1, 6)), behind(5, 6));
        writer.gate().set_deadline(Moment::ZERO);
        assert!(ask(&cache).is_err());
    });
    assert_eq!(counted.count_total, 0);
}

/// Each look opens the region's file, to see whether its agent is dead.
#[test]
fn a_flood_of_refusals_seldom_looks_for_another_agent_and_still_finds_one_at_once() {
    let (path, _directory) = temp_path();
    let first = agent(&path, 1, 5, true);
    let cache = Cache::open(&path).with_grace(Duration::ZERO);
    first.gate().explain(Reason::NoMajority);
    first.gate().set_deadline(Moment::ZERO);
    let watch = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
    // The kernel would merge equal events that follow each other.
    let events = inotify::WatchFlags::OPEN | inotify::WatchFlags::CLOSE;
    inotify::add_watch(&watch, &path, events).unwrap();

    let began = Instant::now();
    for _ in 0..2_000 {
        assert_eq!(ask(&cache), Err(Refusal::Lapsed(Reason::NoMajority).into()));
    }
    let allowed = began.elapsed().as_millis() as usize / 19 + 1;
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let mut reader = inotify::Reader::new(&watch, &mut buffer);
    let looks = std::iter::from_fn(|| reader.next().ok().map(drop)).count() / 2;
    assert!((1..=allowed).contains(&looks), "{looks} looks, where {allowed} are allowed");

    let _second = agent(&path, 1, 6, false);
    first.gate().close();
    assert_eq!(ask(&cache), Ok((false, 6)));
}
