//! Trails whose files are damaged, or whose list of segments has been tampered with.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use inforce_api::{Administration, AuditOutcome, AuditQuery, Name, Verification, time};
use inforce_protocol::Position;
use inforce_rights::{Act, Actor};
use tempfile::TempDir;

use crate::{Event, EventKind, InForceStamp, Reader, SegmentStore, Trail};

const DAY_MS: u64 = 86_400_000;

/// A trail with one entry a day, and so one to a segment.
struct Days {
    trail: Trail,
    dir: TempDir,
}

impl Days {
    fn new(days: u64) -> Self {
        let mut this = Self { trail: Trail::default(), dir: TempDir::new().unwrap() };
        (0..days).for_each(|_| this.record(Administration::Backup {}));
        this
    }

    fn record(&mut self, action: Administration) {
        self.record_in_doubt(action, None);
    }

    fn record_in_doubt(&mut self, action: Administration, doubt_ms: Option<u64>) {
        let position = self.trail.position.next();
        let event = Event {
            position,
            unix_ms: position.0 * DAY_MS,
            doubt_ms,
            in_force: InForceStamp::default(),
            outcome: AuditOutcome::Applied,
            kind: EventKind::Act(Box::new(Act::new(Actor::root(), action, None))),
            api_token: None,
        };
        let store = SegmentStore::at(self.dir.path());
        self.trail.advance(vec![event.into()], position, &store).unwrap();
    }

    fn reader(&self) -> Reader {
        Reader::new(self.trail.clone(), SegmentStore::at(self.dir.path()))
    }

    fn verify(&self) -> Verification {
        self.reader().verify(Position::ZERO, self.trail.position).unwrap()
    }

    fn first_file(&self) -> PathBuf {
        self.dir.path().join(self.trail.sealed[0].file_name())
    }
}

#[test]
fn a_search_until_a_time_finds_the_entries_that_a_fast_clock_may_have_dated_after_it() {
    let mut days = Days::new(2);
    // Both may be of the second day's noon.
    for doubt_ms in [DAY_MS / 2, DAY_MS * 3 / 2] {
        days.record_in_doubt(Administration::Backup {}, Some(doubt_ms));
    }
    days.record(Administration::Backup {});
    let found = |until_ms: u64| {
        let query = AuditQuery { until: Some(time(until_ms)), ..AuditQuery::default() };
        Vec::from_iter(days.reader().search(&query).unwrap().entries.iter().map(|it| it.position.0))
    };
    assert_eq!(found(DAY_MS * 5 / 2), [2, 1]);
    assert_eq!(found(DAY_MS * 5 / 2 + 1), [4, 3, 2, 1]);
    assert_eq!(found(DAY_MS * 5), [4, 3, 2, 1]);
}

#[test]
fn a_segment_that_is_taken_off_the_list_breaks_the_chain() {
    for removed in [1, 2] {
        let mut days = Days::new(4);
        assert_eq!(days.verify().faults, [""; 0]);
        days.trail.sealed.remove(removed);
        let faults = days.verify().faults;
        assert!(matches!(&faults[..], [fault] if fault.contains("broken")), "{faults:?}");
    }
}

#[test]
fn a_removal_of_the_first_segments_does_not_pass_for_a_trim() {
    let mut days = Days::new(5);
    days.record(Administration::Trim { before: time(2 * DAY_MS) });
    let trimmed = days.verify();
    assert_eq!((trimmed.trimmed_through, trimmed.shows_trim), (Position(1), true));

    days.trail.sealed.pop_front();
    assert!(!days.verify().shows_trim);
    days.trail.sealed[0].after.unix_ms = DAY_MS;
    assert_ne!(days.verify().faults, [""; 0], "the time of the last record removed was forged");
}

#[test]
fn no_damage_to_a_file_hides_an_entry_from_a_search() {
    let days = Days::new(2);
    let whole = fs::read(days.first_file()).unwrap();
    let by_root = AuditQuery { actor: Some(Name::new("root").unwrap()), ..AuditQuery::default() };
    for index in 0..whole.len() {
        for flipped in [whole[index], !whole[index], 1, 2, 4, 8, 16, 32, 64, 128] {
            let mut bytes = whole.clone();
            bytes[index] ^= flipped;
            fs::write(days.first_file(), bytes).unwrap();
            let found = days.reader().search(&by_root).map(|page| page.entries.len());
            assert!(matches!(found, Ok(2) | Err(_)), "byte {index} ^ {flipped}");
        }
    }
}

#[test]
fn a_segment_on_a_bad_sector_counts_as_missing() {
    let days = Days::new(2);
    fs::remove_file(days.first_file()).unwrap();
    // Nothing is mapped at address 0, so a read of this fails with EIO.
    symlink("/proc/self/mem", days.first_file()).unwrap();
    assert_eq!(days.verify().faults.len(), 1);
    assert_eq!(days.reader().missing().unwrap(), days.reader().sealed());
}
