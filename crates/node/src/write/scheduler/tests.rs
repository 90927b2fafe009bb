//! The scheduler in front of a model of the log and of one site's line.

use std::collections::VecDeque;

use super::*;

const MS: Duration = Duration::from_millis(1);
const STEP: Duration = Duration::from_micros(100);

fn demand(lane: Lane, caller: &str, work: usize) -> Demand {
    Demand { lane, caller: caller.into(), entries: 1, work, pacing: None }
}

/// Works off what it is given in order, and delivers it a fixed time later.
struct Stretch {
    work_a_second: f64,
    delay: Duration,
    free_at: Instant,
    on_the_way: VecDeque<(Instant, Entry, Slip)>,
}

impl Stretch {
    fn send(&mut self, now: Instant, entry: Entry, slip: Slip) {
        let takes = Duration::from_secs_f64(entry.work as f64 / self.work_a_second);
        self.free_at = self.free_at.max(now) + takes;
        self.on_the_way.push_back((self.free_at + self.delay, entry, slip));
    }

    fn arrived(&mut self, now: Instant) -> Option<(Entry, Slip)> {
        self.on_the_way.pop_front_if(|it| it.0 <= now).map(|(_, entry, slip)| (entry, slip))
    }
}

struct Entry {
    caller: &'static str,
    work: usize,
    sent: Instant,
}

struct World {
    now: Instant,
    scheduler: Scheduler<Entry>,
    log: Stretch,
    site: Stretch,
    /// Whether most servers are elsewhere, and have each entry at once.
    is_site_a_minority: bool,
    /// Each entry that is in force, and how long that took.
    done: Vec<(Entry, Duration)>,
    sent: usize,
}

impl World {
    /// The log applies 800,000 changes a second.
    fn new(round_trip: Duration, changes_a_second: f64) -> Self {
        let now = Instant::now();
        let stretch = |work_a_second, delay| Stretch {
            work_a_second,
            delay,
            free_at: now,
            on_the_way: VecDeque::new(),
        };
        let log = stretch(800_000.0, MS);
        let site = stretch(changes_a_second, round_trip);
        Self {
            now,
            scheduler: Scheduler::default(),
            log,
            site,
            is_site_a_minority: false,
            done: Vec::new(),
            sent: 0,
        }
    }

    fn send(&mut self, count: usize, lane: Lane, caller: &'static str, work: usize) {
        for _ in 0..count {
            let entry = Entry { caller, work, sent: self.now };
            self.scheduler.push(self.now, &demand(lane, caller, work), entry);
        }
        self.sent += count;
    }

    fn step(&mut self) {
        self.now += STEP;
        let now = self.now;
        while let Some((entry, slip)) = self.scheduler.pop(now) {
            self.log.send(now, entry, slip);
        }
        while let Some((entry, mut slip)) = self.log.arrived(now) {
            self.scheduler.applied(now, &slip);
            if self.is_site_a_minority {
                self.scheduler.reached_half(now, &mut slip);
            }
            self.site.send(now, entry, slip);
        }
        while let Some((entry, slip)) = self.site.arrived(now) {
            self.scheduler.ended(now, slip);
            let took = now - entry.sent;
            self.done.push((entry, took));
        }
    }

    fn pass(&mut self, time: Duration) {
        (0..time.as_micros() / STEP.as_micros()).for_each(|_| self.step());
    }

    /// Runs until all is in force, while root sends a lock-out every 10 ms for as long as any waits.
    fn finish(&mut self) {
        while self.done.len() < self.sent {
            if !self.scheduler.is_idle() {
                self.send(1, Lane::LockOut, "root", 1);
            }
            self.pass(10 * MS);
        }
    }

    /// So many requests of 20 pieces arrive at once, and have the stage in turn. Returns how long that takes.
    fn import(&mut self, requests: usize) -> Duration {
        let arrived = self.now;
        for _ in 0..requests {
            let pacing = Some(Pacing::new(arrived, self.now));
            for _ in 0..20 {
                let entry = Entry { caller: "import", work: PIECE, sent: self.now };
                let demand = Demand { pacing, ..demand(Lane::Bulk, "import", PIECE) };
                self.scheduler.push(self.now, &demand, entry);
                self.sent += 1;
            }
            while !self.scheduler.is_idle() {
                self.send(1, Lane::LockOut, "root", 1);
                self.pass(MS);
            }
        }
        self.now - arrived
    }

    /// The longest wait of the caller's entries since this was last asked.
    fn longest(&mut self, caller: &str) -> Duration {
        let waits = Vec::from_iter(self.done.extract_if(.., |it| it.0.caller == caller));
        self.sent -= waits.len();
        waits.into_iter().map(|it| it.1).max().expect("the caller has sent nothing")
    }
}

#[test]
fn a_lock_out_passes_the_largest_request_which_still_gets_most_of_the_log() {
    let mut world = World::new(MS, 1_500_000.0);
    world.send(250, Lane::Bulk, "import", PIECE);
    world.finish();
    assert!(world.longest("root") <= 10 * MS);
    assert!(world.longest("import") <= 400 * MS, "the log alone takes 320 ms");
}

#[test]
fn pieces_do_not_crawl_to_a_distant_site() {
    let mut world = World::new(150 * MS, 1_500_000.0);
    world.send(20, Lane::Bulk, "burst", PIECE);
    world.finish();
    assert!(world.longest("burst") <= 250 * MS);
    world.send(250, Lane::Bulk, "import", PIECE);
    world.finish();
    assert!(world.longest("import") <= 1_000 * MS, "four pieces at a time would take 9 s");
    assert!(world.longest("root") <= 160 * MS);
}

/// Reports come back in rounds, so most pieces are late although nothing queues.
#[test]
fn pieces_do_not_crawl_when_the_delay_jitters() {
    let mut world = World::new(MS, 1_500_000.0);
    world.send(250, Lane::Bulk, "import", PIECE);
    for round in 0..1_000 {
        world.site.delay = MS * (round * 7 % 30);
        world.pass(3 * MS);
    }
    let took = world.longest("import");
    assert!(world.scheduler.is_idle() && took <= 750 * MS, "{took:?}");
}

/// The line carries about 8 Mbit a second. The first request finds that out.
#[test]
fn pieces_do_not_fill_a_thin_line_ahead_of_a_lock_out() {
    for round_trip in [MS, 150 * MS] {
        let mut world = World::new(round_trip, 30_000.0);
        world.send(100, Lane::Bulk, "import", PIECE);
        world.finish();
        assert!(world.longest("root") <= 1_000 * MS);
        world.longest("import");
        world.send(250, Lane::Bulk, "import", PIECE);
        world.finish();
        let waited = world.longest("root");
        assert!(waited <= 2 * round_trip + 120 * MS, "{waited:?}, where a piece takes 34 ms");
        assert!(world.longest("import") <= 10_000 * MS, "the line alone takes 8.5 s");
    }
}

#[test]
fn a_thin_line_holds_up_a_staged_request_and_the_next_only_for_a_while() {
    let mut world = World::new(MS, 30_000.0);
    let pacing = Some(Pacing::new(world.now, world.now));
    for _ in 0..250 {
        let entry = Entry { caller: "stage", work: PIECE, sent: world.now };
        let demand = Demand { pacing, ..demand(Lane::Bulk, "stage", PIECE) };
        world.scheduler.push(world.now, &demand, entry);
    }
    world.pass(PACING - MS);
    assert!(world.site.on_the_way.len() <= 5, "it was not paced");
    world.pass(400 * MS);
    assert!(world.scheduler.is_idle(), "the line alone would take 8.5 s");
    world.send(1, Lane::Bulk, "import", PIECE);
    world.pass(10 * MS);
    assert!(!world.scheduler.is_idle(), "other bulk is no longer paced");
}

/// The lines carry about 1 MB a second. A lease waits on them as long as a lock-out does.
#[test]
fn a_queue_of_staged_requests_waits_for_the_lines_of_most_servers() {
    for round_trip in [MS, 150 * MS] {
        let mut world = World::new(round_trip, 40_000.0);
        let took = world.import(10);
        world.finish();
        let waited = world.longest("root");
        assert!(waited <= 1_000 * MS, "a lock-out waited {waited:?}");
        assert!(took <= 5_500 * MS, "{took:?}, where the line alone takes 5.1 s");
    }
}

#[test]
fn neither_distance_nor_a_slow_minority_holds_up_a_queue_of_staged_requests() {
    for (round_trip, rate, is_minority) in [(150 * MS, 1_500_000.0, false), (MS, 10_000.0, true)] {
        let mut world = World::new(round_trip, rate);
        world.is_site_a_minority = is_minority;
        let took = world.import(100);
        assert!(took <= PACING + 2_600 * MS, "{took:?}, where the log alone takes 2.6 s");
    }
}

/// The server keeps each entry out of force for two thirds of what promise 5 allows it.
#[test]
fn no_write_waits_twice_for_a_server_that_has_turned_slow() {
    let mut world = World::new(MS, 1_500_000.0);
    world.send(50, Lane::Bulk, "import", PIECE);
    world.finish();
    world.site.delay = 1_333 * MS;
    world.send(20, Lane::Bulk, "burst", PIECE);
    world.send(20_000, Lane::Revocation, "singles", 1);
    world.pass(10 * MS);
    world.send(1, Lane::Ordinary, "ana", PIECE);
    world.send(2, Lane::Bulk, "bo", PIECE);
    world.finish();
    for caller in ["burst", "singles", "ana", "bo"] {
        assert!(world.longest(caller) <= 1_500 * MS, "{caller} waited for the slow server twice");
    }
}

#[test]
fn a_flood_in_any_lane_puts_little_ahead_of_the_others_and_starves_none() {
    let lanes = Lane::ALL;
    for (flooded, work) in lanes.into_iter().flat_map(|it| [(it, 100), (it, PIECE)]) {
        let mut world = World::new(MS, 1_500_000.0);
        world.send(1_000_000 / work, flooded, "flood", work);
        world.pass(100 * MS);
        lanes.into_iter().for_each(|lane| world.send(1, lane, "ana", 1));
        world.send(20, Lane::Bulk, "burst", PIECE);
        world.finish();
        assert!(world.longest("ana").max(world.longest("root")) <= 20 * MS, "{flooded:?}");
        assert!(world.longest("burst") <= 150 * MS, "{flooded:?}");
    }
}

#[test]
fn lanes_go_by_urgency_and_callers_take_turns_by_their_work() {
    let mut scheduler = Scheduler::default();
    let now = Instant::now();
    let entries = [(Lane::Bulk, "piece", PIECE)].into_iter();
    let entries = entries.chain([(Lane::Ordinary, "long", 100); 3]);
    let entries = entries.chain([(Lane::Ordinary, "short", 46); 4]);
    for (lane, caller, work) in entries.chain([(Lane::Revocation, "r", 1), (Lane::LockOut, "l", 1)])
    {
        scheduler.push(now, &demand(lane, caller, work), caller);
    }
    let order = Vec::from_iter(std::iter::from_fn(|| scheduler.pop(now)).map(|it| it.0));
    let turns = ["long", "short", "short", "long", "short", "short", "long"];
    assert_eq!(order, [&["l", "r"][..], &turns, &["piece"]].concat());
}

#[test]
fn a_lock_out_and_a_backlog_are_pressing_and_a_few_small_writes_are_not() {
    let few = [(Lane::Revocation, 100, false), (Lane::Ordinary, 100, false)];
    for (lane, count, is_pressing) in
        [(Lane::LockOut, 1, true), (Lane::Revocation, 250, true)].into_iter().chain(few)
    {
        let mut scheduler = Scheduler::default();
        (0..count).for_each(|_| scheduler.push(Instant::now(), &demand(lane, "ana", 1), ()));
        assert_eq!(scheduler.is_pressing(), is_pressing, "{count} in {lane:?}");
    }
}

#[test]
fn a_stuck_log_takes_bounded_work_and_what_waits_for_it_is_turned_away() {
    let mut scheduler = Scheduler::default();
    let began = Instant::now();
    for lane in [Lane::Ordinary, Lane::Bulk] {
        (0..1_000).for_each(|_| scheduler.push(began, &demand(lane, "ana", PIECE), lane));
    }
    let early = began + LONGEST_WAIT - MS;
    let late = began + LONGEST_WAIT;
    let mut slips = Vec::new();
    for now in [began, early] {
        slips.extend(std::iter::from_fn(|| scheduler.pop(now)).map(|it| it.1));
    }
    assert_eq!(slips.len(), 2 * BURST / PIECE);
    let is_small = |lane: &Lane| *lane != Lane::Bulk;
    assert!(scheduler.turn_away(early, is_small).is_empty());
    assert_eq!(scheduler.turn_away(late, is_small), [Lane::Ordinary; 1_000 - BURST / PIECE]);
    slips.into_iter().for_each(|slip| scheduler.lost(slip));
    assert!(scheduler.pop(late).is_some());
}
