//! Random histories, whose trail must tell what the ledger said at the time.

use std::num::NonZeroUsize;
use std::path::Path;

use inforce_api::{
    Administration, ApiToken, AuditOutcome, AuditQuery, Change, Grant, Name, Verdict, WriteRequest,
    time,
};
use inforce_audit::{
    Event, EventKind, InForceStamp, ReadError, Reader, SharedTrail, Trail, TrailInput, TrailWriter,
};
use inforce_ledger::{Ledger, Request};
use inforce_protocol::Position;
use inforce_rights::{Act, Actor};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const NAMES: u32 = 4;
const STEPS: u64 = 60;

/// A segment ends with the day, so this makes one of every eight steps.
const STEP_MS: u64 = 3 * 3_600_000;

struct World {
    ledger: Ledger,
    writer: TrailWriter,
    shared: SharedTrail,
    /// The answer to every check, at each position.
    answers: Vec<Vec<Verdict>>,
}

fn name(number: u32) -> Name {
    Name::new(format!("name-{number}")).unwrap()
}

fn checks() -> impl Iterator<Item = Grant> {
    (0..NAMES.pow(3)).map(|number| {
        let [subject, action, resource] =
            [0, 1, 2].map(|digit| name(number / NAMES.pow(digit) % NAMES));
        Grant { subject, action, resource }
    })
}

fn change(random: &mut StdRng, now_ms: u64) -> Change {
    let [subject, action, resource] = std::array::from_fn(|_| name(random.random_range(0..NAMES)));
    let expires_at = Some(time(now_ms + random.random_range(0..4) * STEP_MS));
    match random.random_range(0..16) {
        0..3 => Change::Grant { subject, action, resource, expires_at: None },
        3..5 => Change::Grant { subject, action, resource, expires_at },
        5 => Change::Revoke { subject, action, resource },
        6 => Change::RevokeAll { subject },
        7 => Change::Suspend { subject },
        8..11 => Change::Resume { subject },
        11 => Change::Join { subject, group: action },
        12 => Change::Leave { subject, group: action },
        13 => Change::DefineRole { role: subject, actions: vec![action, resource] },
        14 => Change::SetParent { resource, parent: action },
        _ => Change::UnsetParent { resource, parent: action },
    }
}

impl World {
    fn live(seed: u64, dir: &Path) -> Self {
        Self::of(Ledger::new().unwrap(), seed, dir)
    }

    fn of(ledger: Ledger, seed: u64, dir: &Path) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let (writer, shared) = TrailWriter::start(dir).unwrap();
        let answers = vec![checks().map(|_| Verdict::Deny).collect()];
        let mut world = Self { ledger, writer, shared, answers };
        for step in 1..=STEPS {
            let position = Position(step);
            let now_ms = step * STEP_MS;
            let kind = if step % 5 == 0 {
                world.ledger.expire(position, now_ms).unwrap();
                EventKind::Expiry(world.ledger.take_effects())
            } else if step % 7 == 0 && world.ledger.needs_sweep() {
                world.ledger.sweep(position).unwrap();
                EventKind::Expiry(world.ledger.take_effects())
            } else {
                let changes = (0..random.random_range(0..6)).map(|_| change(&mut random, now_ms));
                let request = WriteRequest {
                    id: step.to_string().parse().unwrap(),
                    ..WriteRequest::new(changes.collect())
                };
                let request = Request::new(&request, "root");
                world.ledger.apply(position, now_ms, &request).unwrap();
                EventKind::Write(request.encode().into(), world.ledger.take_effects())
            };
            world.record(step, kind);
            let now = world.ledger.pin();
            world.answers.push(checks().map(|check| now.explain(&check).decision).collect());
        }
        world
    }

    /// Each position is seen in force a millisecond after it, and that is told two steps later.
    fn record(&self, step: u64, kind: EventKind) {
        let position = Position(step);
        let seen = step.saturating_sub(2);
        let in_force = InForceStamp { position: Position(seen), unix_ms: seen * STEP_MS + 1 };
        let event = Event {
            position,
            unix_ms: step * STEP_MS,
            doubt_ms: None,
            in_force,
            outcome: AuditOutcome::Applied,
            kind,
            api_token: None,
        };
        self.writer.record(vec![event.into()], position);
    }

    fn snapshot(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.writer.copy()().unwrap().write(&mut bytes).unwrap();
        bytes
    }

    fn trail(&self) -> Reader {
        // A copy waits for all that was handed over before it.
        self.snapshot();
        self.shared.latest()
    }

    fn assert_remembers(&self, trail: &Reader, step: u64) {
        let present = self.ledger.pin();
        let at = time(step * STEP_MS + 1);
        // A fifth of the checks at each step, and another fifth at the next.
        let checks = checks().zip(&self.answers[step as usize]).skip(step as usize % 5).step_by(5);
        for (check, &answer) in checks {
            let past = trail.explain_at(&check, at, &present).unwrap();
            assert_eq!((past.position, past.decision), (Position(step), answer), "{check:?}");
        }
    }
}

#[test]
fn the_past_is_what_the_ledger_said_at_the_time() {
    compare_the_past(World::live);
}

#[test]
fn a_large_removal_is_in_the_trail_where_it_took_effect() {
    compare_the_past(|seed, dir| {
        let mut ledger = Ledger::new().unwrap();
        ledger.limit_removals(NonZeroUsize::MIN);
        World::of(ledger, seed, dir)
    });
}

fn compare_the_past(live: fn(u64, &Path) -> World) {
    let mut allowed = 0;
    for seed in 0..12 {
        println!("seed {seed}");
        let dir = tempfile::tempdir().unwrap();
        let world = live(seed, dir.path());
        let trail = world.trail();
        (0..=STEPS).for_each(|step| world.assert_remembers(&trail, step));
        allowed += world.answers.iter().flatten().filter(|&&it| it == Verdict::Allow).count();
    }
    assert!(allowed > 5_000, "only {allowed} checks were allowed");
}

#[test]
fn trimming_costs_only_the_answers_before_it() {
    let dir = tempfile::tempdir().unwrap();
    let world = World::live(1, dir.path());
    let action = Administration::Trim { before: time(30 * STEP_MS) };
    let act = Act::new(Actor::root(), action, None);
    world.record(STEPS + 1, EventKind::Act(Box::new(act)));

    let trail = world.trail();
    let found = trail.verify(Position::ZERO, trail.position()).unwrap();
    assert_eq!(
        (found.trimmed_through.0, found.entries, found.faults),
        (23, STEPS + 1 - 23, vec![])
    );
    (23..=STEPS).for_each(|step| world.assert_remembers(&trail, step));
    let too_early =
        trail.explain_at(&checks().next().unwrap(), time(22 * STEP_MS), &world.ledger.pin());
    assert!(matches!(too_early, Err(ReadError::Trimmed(_))));
}

#[test]
fn a_search_fails_if_a_trim_overtakes_it() {
    let dir = tempfile::tempdir().unwrap();
    let world = World::live(1, dir.path());
    let act = Act::new(Actor::root(), Administration::Trim { before: time(30 * STEP_MS) }, None);
    world.record(STEPS + 1, EventKind::Act(Box::new(act)));
    let page = |after: Option<u64>| {
        let query =
            AuditQuery { after: after.map(Position), oldest_first: true, ..AuditQuery::default() };
        world.trail().search_widely(&query, &[], &[]).map(|it| it.entries[0].position.0)
    };
    assert!(matches!([None, Some(0), Some(23)].map(page), [Ok(24), Ok(24), Ok(24)]));
    assert!(matches!(page(Some(22)), Err(ReadError::Trimmed(_))), "its pages have a hole");
}

#[test]
fn no_time_is_explained_that_an_entry_may_have_come_before_or_after() {
    let dir = tempfile::tempdir().unwrap();
    let mut world = World::live(1, dir.path());
    let position = Position(STEPS + 1);
    let unix_ms = (STEPS + 9) * STEP_MS;
    let token = ApiToken { id: Position(1), expires_at: time(0), issued_by: vec![name(1)] };
    let act = Act::new(Actor::root(), Administration::Backup {}, None);
    let event = Event {
        position,
        unix_ms,
        doubt_ms: Some(4_000),
        in_force: InForceStamp::default(),
        outcome: AuditOutcome::Applied,
        kind: EventKind::Act(Box::new(act)),
        api_token: Some(token.clone()),
    };
    world.writer.record(vec![event.into()], position);
    let request =
        Request { id: "", actor: "root", reason: None, preconditions: vec![], changes: vec![] };
    world.ledger.apply(position, 0, &request).unwrap();

    let trail = world.trail();
    let explain = |ms_before: u64| {
        let at = time(unix_ms - ms_before);
        trail.explain_at(&checks().next().unwrap(), at, &world.ledger.pin()).map(drop)
    };
    assert!(matches!([4_001, 0].map(explain), [Ok(()), Ok(())]));
    assert!(matches!(
        [4_000, 1].map(explain),
        [Err(ReadError::Disputed(..)), Err(ReadError::Disputed(..))]
    ));
    assert_eq!(trail.search(&AuditQuery::default()).unwrap().entries[0].api_token, Some(token));
}

#[test]
fn an_in_force_stamp_that_comes_alone_makes_no_entry_and_its_time_stands() {
    let dir = tempfile::tempdir().unwrap();
    let mut world = World::live(3, dir.path());
    let stamp = |seen, unix_ms, at| {
        let stamp = InForceStamp { position: Position(seen), unix_ms };
        world.writer.record(vec![TrailInput::InForceStamp(stamp)], Position(at));
    };
    let entries = |world: &World| world.trail().search(&AuditQuery::default()).unwrap().entries;
    let seen_ms = STEPS * STEP_MS + 7;

    stamp(STEPS - 1, seen_ms - 1, STEPS + 1);
    assert_eq!(entries(&world)[0].in_force_by, None);
    stamp(STEPS, seen_ms, STEPS + 2);
    stamp(STEPS, seen_ms + 1, STEPS + 3);
    let stamped = entries(&world);
    assert_eq!((stamped.len() as u64, stamped[0].in_force_by), (STEPS, Some(time(seen_ms))));

    world.writer.replace(Trail::read(&world.snapshot()[..]).unwrap());
    assert_eq!(world.trail().unstamped(), None);
    let nothing = EventKind::Expiry(world.ledger.take_effects());
    world.record(STEPS + 4, nothing);
    assert_eq!(entries(&world)[1..], stamped);
    assert_eq!(world.trail().unstamped(), Some(Position(STEPS + 4)));
}

#[test]
fn pages_of_any_size_in_either_order_hold_each_match_once() {
    let dir = tempfile::tempdir().unwrap();
    let trail = World::live(2, dir.path()).trail();
    let all = trail.search(&AuditQuery::default()).unwrap().entries;
    assert!(all.iter().map(|entry| entry.position.0).eq((1..=STEPS).rev()));
    for entry in &all[2..] {
        let in_force_ms = inforce_api::unix_ms(entry.in_force_by.unwrap());
        // The last of a segment are told of by the next, which tells of them all at once.
        assert!((1..=1 + STEP_MS).contains(&(in_force_ms - entry.position.0 * STEP_MS)));
    }

    let query = AuditQuery { subject: Some(name(1)), ..AuditQuery::default() };
    let mut matches = trail.search(&query).unwrap().entries;
    assert!((10..all.len()).contains(&matches.len()));
    for oldest_first in [false, true] {
        for size in [1, 3, 8] {
            let mut query =
                AuditQuery { oldest_first, limit: size.try_into().unwrap(), ..query.clone() };
            let mut paged = Vec::new();
            while query.after.is_some() || paged.is_empty() {
                let page = trail.search(&query).unwrap();
                paged.extend(page.entries);
                query.after = page.next;
            }
            assert_eq!(paged, matches);
        }
        matches.reverse();
    }
}

#[test]
fn a_snapshot_says_which_segments_to_fetch_and_no_other_will_do() {
    let dirs: [_; 3] = std::array::from_fn(|_| tempfile::tempdir().unwrap());
    let world = World::live(3, dirs[0].path());
    let other = World::live(4, dirs[1].path());
    let (writer, shared) = TrailWriter::start(dirs[2].path()).unwrap();
    let missing_after = |snapshot: Vec<u8>| {
        writer.replace(Trail::read(&snapshot[..]).unwrap());
        writer.copy()().unwrap();
        shared.latest().missing().unwrap()
    };
    let foreign = missing_after(other.snapshot());
    let missing = missing_after(world.snapshot());
    assert_eq!(missing.len(), 7);
    assert!(matches!(shared.latest().search(&AuditQuery::default()), Err(ReadError::Segment(..))));

    for (meta, foreign) in missing.iter().zip(&foreign) {
        let file = world.shared.store().read_file(meta).unwrap();
        shared.store().accept(meta, &other.shared.store().read_file(foreign).unwrap()).unwrap_err();
        for length in 0..file.len() - 1 {
            shared.store().accept(meta, &file[..length]).unwrap_err();
        }
        shared.store().accept(meta, &file).unwrap();
    }
    let verify = |trail: Reader| trail.verify(Position::ZERO, Position(STEPS)).unwrap();
    assert_eq!(verify(shared.latest()), verify(world.trail()));
}

#[test]
fn a_trail_that_cannot_be_written_fails_the_snapshot_that_would_drop_its_log() {
    let dir = tempfile::tempdir().unwrap();
    let world = World::live(5, dir.path());
    world.snapshot();
    dir.close().unwrap();
    world.record(2 * STEPS, EventKind::Expiry(Default::default()));
    let failure = world.writer.copy()().err().unwrap().to_string();
    assert!(failure.starts_with("cannot write the audit trail: No such file"), "{failure}");
}

/// Records an entry on each of `days`, and returns how many go in a trim up to day 105 on day 500.
fn trimmed_after(days: &[u64]) -> u64 {
    const DAY_MS: u64 = 8 * STEP_MS;
    let dir = tempfile::tempdir().unwrap();
    let (writer, shared) = TrailWriter::start(dir.path()).unwrap();
    let action = Administration::Trim { before: time(105 * DAY_MS) };
    let act = Act::new(Actor::root(), action, None);
    let entries = days.iter().map(|&day| (day, EventKind::Expiry(Default::default())));
    for (position, (day, kind)) in (1..).zip(entries.chain([(500, EventKind::Act(Box::new(act)))]))
    {
        let position = Position(position);
        let unix_ms = day * DAY_MS;
        let in_force = InForceStamp::default();
        let outcome = AuditOutcome::Applied;
        let event =
            Event { position, unix_ms, doubt_ms: None, in_force, outcome, kind, api_token: None };
        writer.record(vec![event.into()], position);
    }
    writer.copy()().unwrap();
    let trail = shared.latest();
    trail.verify(Position::ZERO, trail.position()).unwrap().trimmed_through.0
}

#[test]
fn a_wrong_timestamp_neither_holds_up_a_trim_nor_takes_younger_entries_with_it() {
    for (days, trimmed) in [
        (&[100, 11_000, 101, 102, 106][..], 4),
        (&[100, 300, 301, 101, 106], 4),
        (&[11_000, 101, 106], 2),
        (&[100, 106, 107, 0, 108], 1),
        (&[106, 107, 0, 108], 0),
        (&[100, 110, 140, 104, 140], 1),
        (&[100, 110, 140, 104], 1),
    ] {
        assert_eq!(trimmed_after(days), trimmed, "{days:?}");
    }
}

#[test]
fn a_sealed_segment_is_searched_for_the_issuers_of_its_tokens() {
    let dir = tempfile::tempdir().unwrap();
    let world = World::live(1, dir.path());
    let backup =
        || EventKind::Act(Box::new(Act::new(Actor::root(), Administration::Backup {}, None)));
    let position = Position(STEPS + 1);
    let issued_by = vec!["eve".parse().unwrap()];
    let event = Event {
        position,
        unix_ms: position.0 * STEP_MS,
        doubt_ms: None,
        in_force: InForceStamp::default(),
        outcome: AuditOutcome::Applied,
        kind: backup(),
        api_token: Some(ApiToken { id: Position(1), expires_at: time(0), issued_by }),
    };
    world.writer.record(vec![event.into()], position);
    // Days later, which seals its segment.
    (2..20).for_each(|step| world.record(STEPS + step, backup()));
    let query = AuditQuery { actor: "eve".parse().ok(), ..AuditQuery::default() };
    let found = world.trail().search(&query).unwrap().entries;
    assert_eq!(Vec::from_iter(found.iter().map(|it| it.position)), [position]);
}
