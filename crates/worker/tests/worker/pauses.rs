//! Checks that keep their first reading of the clock, and checks on a machine that may be paused.

use std::path::Path;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use inforce_index::machine::{HostClock, HostReading, HostWatch, MachineClock};
use inforce_index::{Writer, boottime};
use inforce_protocol::{MAX_LEASE, Moment};
use inforce_worker::{
    Began, Cache, CheckError, Demand, Neighbour, NoReply, Question, Reason, Refusal, Reply, Via,
    Wait,
};

use crate::{agent, set_grant, temp_path};

const UNCONFIRMED: Result<bool, CheckError> = Err(CheckError::NotCurrent(Refusal::Unconfirmed));
const MS: Duration = Duration::from_millis(1);
const PATIENCE: Duration = Duration::from_secs(5);

fn attempt(cache: &Cache, began: &mut Began) -> Result<bool, CheckError> {
    let mut allowed = [false];
    let demand = Demand { at_least: None, wait: Wait::NonBlocking };
    cache.attempt(&[Question::new("ana", "read", "chart")], &mut allowed, demand, began)?;
    Ok(allowed[0])
}

fn guest(path: &Path, clock: &MachineClock) -> Writer {
    let mut writer = agent(path, 1, 5, true);
    writer.set_clock(clock);
    writer
}

#[test]
fn a_lease_that_has_already_ended_answers_the_checks_that_began_within_it() {
    let (path, _directory) = temp_path();
    let writer = agent(&path, 1, 5, true);
    let cache = Cache::open(&path);
    writer.gate().set_deadline(Moment::ZERO);
    let mut began = Began::default();
    attempt(&cache, &mut began).unwrap_err();
    let end = boottime() + MS;
    thread::sleep(2 * MS);
    writer.gate().set_deadline(end);
    assert_eq!(attempt(&cache, &mut began), Ok(true));
    assert!(attempt(&cache, &mut began).is_err(), "the next check began too late");
}

#[test]
fn a_check_needs_a_round_that_began_after_it_whatever_the_deadline_says() {
    let (path, _directory) = temp_path();
    let mut writer = guest(&path, &MachineClock::Untrusted);
    let gate = writer.gate();
    let cache = Cache::open(&path);
    gate.begin_round(1);
    let mut checks = [Began::default(); 2];
    checks.iter_mut().for_each(|began| assert_eq!(attempt(&cache, began), UNCONFIRMED));
    gate.set_confirmed(1);
    assert_eq!(attempt(&cache, &mut checks[0]), UNCONFIRMED);
    assert!(cache.status().is_ok(), "such a cache is well");

    gate.begin_round(2);
    set_grant(&mut writer, 6, false);
    gate.set_confirmed(2);
    checks.iter_mut().for_each(|began| assert_eq!(attempt(&cache, began), Ok(false)));
    assert_eq!(attempt(&cache, &mut checks[0]), UNCONFIRMED);
}

#[test]
fn a_round_of_one_region_counts_for_nothing_in_the_next() {
    let (path, _directory) = temp_path();
    let first = guest(&path, &MachineClock::Untrusted);
    let cache = Cache::open(&path);
    first.gate().begin_round(900);
    let mut began = Began::default();
    assert_eq!(attempt(&cache, &mut began), UNCONFIRMED);
    drop(first);
    let second = guest(&path, &MachineClock::Untrusted);
    assert_eq!(attempt(&cache, &mut began), UNCONFIRMED);
    second.gate().begin_round(1);
    second.gate().set_confirmed(1);
    assert_eq!(attempt(&cache, &mut began), Ok(true));
}

/// A wake-up costs more than a hundred checks, and an overloaded server may have thousands that wait.
#[test]
#[cfg(target_os = "linux")]
fn a_check_that_waits_long_for_its_round_sleeps_through_the_earlier_ones() {
    let sleeps = || {
        let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
        let count = status.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse::<u128>().unwrap()
    };
    let (path, _directory) = temp_path();
    let writer = guest(&path, &MachineClock::Untrusted);
    let gate = writer.gate();
    let cache = Cache::open(&path);
    gate.begin_round(30);
    let mut began = Began::default();
    assert_eq!(attempt(&cache, &mut began), UNCONFIRMED);
    let agent = thread::spawn(move || {
        gate.begin_round(31);
        for round in 1..=31 {
            thread::sleep(30 * MS);
            gate.set_confirmed(round);
        }
    });
    let start = boottime();
    let before = sleeps();
    cache.conclude(&[], &mut [], Demand::default(), &mut began).unwrap();
    let allowed = 8 + boottime().since(start).as_millis() / 250;
    assert!(sleeps() - before <= allowed, "{} wake-ups", sleeps() - before);
    agent.join().unwrap();
}

struct Unwanted;

impl Neighbour for Unwanted {
    fn ask(&self, _: &[Question], _: &mut [bool]) -> Result<Reply, NoReply> {
        panic!("a neighbour was asked although the cache is well")
    }
}

/// Nothing but a check's call begins a round here, and a call that was lost would take 10 s.
#[test]
fn read_only_workers_wake_the_cache_and_are_answered_however_little_they_would_wait() {
    let (path, _directory) = temp_path();
    let writer = guest(&path, &MachineClock::Untrusted);
    let gate = writer.gate();
    let (call, calls) = mpsc::channel();
    let bell = gate.bell();
    thread::spawn(move || bell.listen(|round| _ = call.send(round)));
    let cache = Cache::open(&path).with_grace(Duration::ZERO);
    let cache = cache.with_neighbours(vec![Box::new(Unwanted)]);
    thread::scope(|scope| {
        scope.spawn(move || {
            while let Ok(round) = calls.recv_timeout(PATIENCE) {
                gate.begin_round(round);
                gate.set_confirmed(round);
            }
            gate.close();
        });
        let workers = [Wait::Grace, Wait::For(Duration::ZERO), Wait::NonBlocking].map(|wait| {
            let cache = &cache;
            scope.spawn(move || {
                for _ in 0..1_000 {
                    let demand = Demand { at_least: None, wait };
                    let decision = cache.check_with("ana", "read", "chart", demand).unwrap();
                    assert_eq!((decision.allowed, decision.via), (true, Via::Cache));
                }
            })
        });
        workers.into_iter().for_each(|worker| worker.join().unwrap());
        writer.gate().close();
    });
}

#[test]
fn a_round_trip_that_never_ends_is_a_lapse_once_the_lease_is_over() {
    let (path, _directory) = temp_path();
    let writer = guest(&path, &MachineClock::Untrusted);
    writer.gate().explain(Reason::NoMajority);
    writer.gate().set_deadline(boottime() + 50 * MS);
    let refusal = Cache::open(&path).with_grace(Duration::ZERO).check("ana", "read", "chart");
    assert_eq!(refusal, Err(Refusal::Lapsed(Reason::NoMajority).into()));
}

/// A host whose clock the test sets, in a guest whose own clock does not matter.
#[derive(Debug)]
struct Host(Mutex<Option<HostReading>>);

impl HostClock for Host {
    fn read(&self) -> Option<HostReading> {
        *self.0.lock().unwrap()
    }
}

struct HostedGuest {
    host: Arc<Host>,
    watch: HostWatch,
    writer: Writer,
    /// Shares the agent's host clock.
    cache: Cache,
    booted: Moment,
}

const NOON: HostReading = HostReading { unix_ns: 1_800_000_000_000_000_000, marker: 7 };

fn after(span: Duration) -> HostReading {
    HostReading { unix_ns: NOON.unix_ns + span.as_nanos() as u64, ..NOON }
}

impl HostedGuest {
    fn at(path: &Path) -> Self {
        let host = Arc::new(Host(Mutex::new(Some(NOON))));
        let writer = guest(path, &MachineClock::Host(host.clone()));
        let cache = Cache::detached();
        cache.attach(writer.reader());
        let mut this =
            Self { host, watch: HostWatch::default(), writer, cache, booted: boottime() };
        this.agent_looks(Duration::ZERO, NOON);
        this
    }

    fn agent_looks(&mut self, by_own_clock: Duration, host: HostReading) {
        let anchor = self.watch.observe(self.booted + by_own_clock, Some(host));
        self.writer.gate().set_host_anchor(anchor);
    }

    fn check(&self, host: Option<HostReading>) -> Result<bool, CheckError> {
        *self.host.0.lock().unwrap() = host;
        attempt(&self.cache, &mut Began::default())
    }
}

#[test]
fn the_hosts_clock_saves_the_round_trip_unless_it_shows_a_pause_or_a_move() {
    let (path, _directory) = temp_path();
    let guest = HostedGuest::at(&path);
    assert_eq!(guest.check(Some(NOON)), Ok(true));
    let paused = after(Duration::from_secs(3_600));
    let gone_back = HostReading { unix_ns: NOON.unix_ns - 1_000_000, ..NOON };
    let moved = HostReading { marker: 9, ..NOON };
    let without_vmclock = HostReading { marker: 0, ..NOON };
    for host in [Some(paused), Some(gone_back), Some(moved), Some(without_vmclock), None] {
        assert_eq!(guest.check(host), UNCONFIRMED, "{host:?}");
    }
}

#[test]
fn a_pause_that_is_too_short_to_matter_otherwise_still_counts_towards_the_deadline() {
    let (path, _directory) = temp_path();
    let guest = HostedGuest::at(&path);
    for _ in 0..100 {
        let deadline = boottime() + 5 * MS;
        guest.writer.gate().set_deadline(deadline);
        assert!(guest.check(Some(after(deadline.since(guest.booted)))).is_err());
    }
}

#[test]
fn after_a_break_checks_take_round_trips_until_the_cache_has_dropped_its_leases() {
    let paused = after(Duration::from_secs(3_600));
    let gone_back = HostReading { unix_ns: NOON.unix_ns - 1, ..NOON };
    for host in [paused, gone_back, HostReading { marker: 9, ..NOON }] {
        let (path, _directory) = temp_path();
        let mut guest = HostedGuest::at(&path);
        assert!(!guest.watch.take_break(guest.booted));
        for _ in 0..2 {
            guest.agent_looks(Duration::ZERO, host);
            assert_eq!(guest.check(Some(host)), UNCONFIRMED, "{host:?}");
        }
        assert!(guest.watch.take_break(guest.booted));
        guest.agent_looks(Duration::ZERO, host);
        assert_eq!(guest.check(Some(host)), Ok(true), "{host:?}");

        let moved_again = HostReading { marker: 11, ..host };
        guest.agent_looks(Duration::ZERO, moved_again);
        assert!(!guest.watch.take_break(guest.booted), "an erratic clock would cost handshakes");
        assert_eq!(guest.check(Some(moved_again)), UNCONFIRMED);
        assert!(guest.watch.take_break(guest.booted + 2 * MAX_LEASE));
    }
}

#[test]
fn a_pause_may_have_come_while_the_hosts_clock_could_not_be_read() {
    let mut watch = HostWatch::default();
    assert_eq!(watch.observe(Moment::ZERO, None), None);
    assert!(!watch.take_break(Moment::ZERO), "new leases would be no better yet");
    assert_eq!(watch.observe(Moment::ZERO, Some(NOON)), None);
    assert!(watch.take_break(Moment::ZERO));
}

#[test]
fn a_revert_that_moves_the_guests_clock_forward_shows_as_a_gap_in_the_agents_readings() {
    for (marker, gap, is_doubted) in [(0, 100, false), (0, 300, true), (7, 300, false)] {
        let mut watch = HostWatch::default();
        let anchor = watch.observe(Moment::ZERO, Some(HostReading { marker, ..NOON })).unwrap();
        let now = Moment::ZERO + gap * MS;
        let host = HostReading { marker, ..after(gap * MS) };
        assert_eq!(anchor.correct(now, host).is_none(), is_doubted, "a check, {marker} {gap}");
        assert_eq!(watch.observe(now, Some(host)).is_none(), is_doubted, "{marker} {gap}");
        assert_eq!(watch.take_break(now), is_doubted, "{marker} {gap}");
    }
}

#[test]
fn pauses_that_are_each_too_short_for_a_break_add_up() {
    let (path, _directory) = temp_path();
    let mut guest = HostedGuest::at(&path);
    // The guest's readings lie in the past, so that the last of them is now.
    guest.booted = boottime() - 1_100 * MS;
    guest.watch = HostWatch::default();
    for nth in 0..100_000 {
        guest.agent_looks(nth * MS / 100, after(nth * 5 * MS));
    }
    guest.agent_looks(1_100 * MS, after(500_000 * MS));
    assert!(!guest.watch.take_break(guest.booted));
    assert_eq!(guest.check(Some(after(500_000 * MS))), UNCONFIRMED);
}

#[test]
fn a_short_pause_counts_for_as_long_as_a_lease_from_before_it_may_run() {
    let mut watch = HostWatch::default();
    watch.observe(Moment::ZERO, Some(NOON));
    for passed in (1..=100).map(|nth| nth * MAX_LEASE / 100) {
        let now = Moment::ZERO + passed;
        let host = after(passed + 5 * MS);
        let anchor = watch.observe(now, Some(host)).unwrap();
        assert_eq!(anchor.correct(now, host), Some(now + 5 * MS), "after {passed:?}");
    }
}

/// If this machine has a host's clock, that is not the agent's, which is as good as none.
#[test]
fn a_worker_that_cannot_read_the_agents_host_clock_takes_the_round_trip() {
    let (path, _directory) = temp_path();
    let guest = HostedGuest::at(&path);
    let cache = Cache::open(&path);
    let mut began = Began::default();
    assert_eq!(attempt(&cache, &mut began), UNCONFIRMED);
    guest.writer.gate().begin_round(1);
    guest.writer.gate().set_confirmed(1);
    assert_eq!(attempt(&cache, &mut began), Ok(true));
}
