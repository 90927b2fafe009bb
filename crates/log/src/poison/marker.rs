//! A small file that says which entries the machine is applying, so that the next start knows what
//! the process died of, even if the kernel killed it for its memory.
//!
//! The file is never synced. The page cache outlives a process, and after a reboot the file is
//! ignored.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::io;
use std::mem::take;
use std::ops::RangeInclusive;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use inforce_protocol::Position;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::Integrity;
use crate::{Body, Committed, Machine};

pub(crate) const FILE: &str = "applying";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// Fewer crashes in one place could be chance, as when a node is killed during a large entry.
const MAX_CRASHES: u32 = 3;

/// What a node knows that bears on skipping an entry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Evidence {
    /// This node has let nobody use an entry past this one, by a reply or in any other way.
    pub(crate) used: Position,
    /// Except that any entry up to this one may have been used before its disk was replaced.
    pub(crate) unknown_through: Position,
    /// How often the process has ended while it applied each of these entries alone.
    pub(crate) crashes: BTreeMap<Position, u32>,
}

impl Evidence {
    /// Whether the node is sure that it has let nobody use the entry at `position`.
    pub(super) fn clears(&self, position: Position) -> bool {
        position > self.used.max(self.unknown_through)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Note {
    boot: String,
    applying: Option<RangeInclusive<Position>>,
    /// The highest entry that any run has begun to apply.
    reached: Position,
    /// Whether this run has begun to apply entries, and has got no further than the earlier runs.
    replaying: bool,
    /// The runs in a row that have crashed while they were replaying.
    failed_runs: u32,
    /// The run was asked to stop, so its end says nothing about any entry.
    stopped: bool,
    parked: bool,
    evidence: Evidence,
}

/// Applies entries, and leaves a note of each batch.
pub(crate) struct Marker {
    /// Locked while it is written, which may block, so readers of the note never take this lock.
    file: Mutex<File>,
    path: PathBuf,
    note: Mutex<Note>,
    /// These entries are applied one at a time, to tell which of them ends the process.
    suspects: RangeInclusive<Position>,
    /// The entries that have ended a run, if the last one crashed while it replayed. Only then is a
    /// crash likely to recur, and worth holding up the start for the machine's other threads.
    relapses: Option<BTreeSet<Position>>,
    run: Mutex<Run>,
    applied: Mutex<Position>,
}

/// How far this run has come.
#[derive(Clone, Copy)]
enum Run {
    NotBegun,
    Replaying { through: Position },
    CaughtUp,
}

impl Marker {
    /// Reads the note of the last run, beside a log that ends at `last`. Blocks.
    pub(crate) fn open(dir: &Path, last: Position) -> io::Result<Self> {
        let path = dir.join(FILE);
        let boot = fs::read_to_string(BOOT_ID).unwrap_or_default();
        let mut note = read(&path).filter(|note| note.boot == boot && !boot.is_empty());
        let note = note.get_or_insert_with(|| {
            let unknown_through = Position(u64::MAX);
            let evidence = Evidence { used: last, unknown_through, ..Evidence::default() };
            Note { boot, reached: last, evidence, ..Note::default() }
        });
        let crashed = !take(&mut note.stopped);
        note.failed_runs += u32::from(take(&mut note.replaying) && crashed);
        let suspects = match note.applying.take() {
            Some(entries) if crashed => note.blame(entries),
            _ => Position::ZERO..=Position::ZERO,
        };
        // What an entry leaves for the machine's other threads can end the process much later.
        let suspect_all = note.failed_runs >= MAX_CRASHES;
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        // It holds no names, so a file system that refuses this is no obstacle.
        _ = file.set_permissions(Permissions::from_mode(0o600));
        let marker = Self {
            file: Mutex::new(file),
            path,
            suspects: if suspect_all { Position::ZERO..=note.reached } else { suspects },
            relapses: (note.failed_runs > 0)
                .then(|| note.evidence.crashes.keys().copied().collect()),
            note: Mutex::new(take(note)),
            run: Mutex::new(Run::NotBegun),
            applied: Mutex::default(),
        };
        marker.update(|_| ());
        Ok(marker)
    }

    pub(crate) fn evidence(&self) -> Evidence {
        self.note.lock().evidence.clone()
    }

    /// The last entry that this run has applied. Raft hears of it a little later.
    pub(crate) fn applied(&self) -> Position {
        *self.applied.lock()
    }

    /// If the disk has gone back, so may its note. A parked node's watermark names no entry, but
    /// its note should then say that it is parked. Blocks.
    pub(crate) fn note_disk(&self, integrity: Integrity) {
        if integrity == Integrity::KnownBad || integrity == Integrity::Parked && !self.is_parked() {
            self.update(|note| note.evidence.unknown_through = Position(u64::MAX));
        }
    }

    /// The repaired log ends at `last`, so no earlier disk has held a committed entry past it. Blocks.
    pub(crate) fn note_repair(&self, last: Position) {
        self.update(|Note { evidence, .. }| {
            evidence.unknown_through = evidence.unknown_through.min(last);
        });
    }

    /// The run was asked to stop, and may end in the middle of any entry. Blocks.
    pub(crate) fn note_clean_stop(&self) {
        self.update(|note| note.stopped = true);
    }

    pub(crate) fn is_parked(&self) -> bool {
        self.note.lock().parked
    }

    /// Blocks.
    pub(crate) fn set_parked(&self, parked: bool) {
        self.update(|note| note.parked = parked);
    }

    /// Has `machine` apply `entries`. No reply may leave before this returns. Blocks.
    pub(crate) fn apply(
        &self,
        machine: &mut dyn Machine,
        entries: &[Committed],
    ) -> io::Result<Vec<Bytes>> {
        let mut run = self.run.lock();
        if let Run::NotBegun = *run {
            self.update(|note| note.replaying = true);
            *run = Run::Replaying { through: self.note.lock().reached };
        }
        let is_suspect = |Committed { position, .. }: &Committed| {
            self.suspects.contains(position)
                || self.relapses.as_ref().is_some_and(|it| it.contains(position))
        };
        let mut replies = Vec::with_capacity(entries.len());
        for batch in entries.chunk_by(|one, next| !is_suspect(one) && !is_suspect(next)) {
            let last = batch[batch.len() - 1].position;
            let isolated = self.relapses.is_some() && is_suspect(&batch[0]);
            let note_use = |note: &mut Note| note.evidence.used = note.evidence.used.max(last);
            replies.extend(self.attempt(machine, batch, isolated, &|| self.update(note_use))?);
            self.update(|note| {
                note.applying = None;
                note_use(note);
            });
            *self.applied.lock() = last;
            // Until the replay's other work is done, a crash still counts against the replay.
            if matches!(*run, Run::Replaying { through } if last > through && machine.try_flush(through))
            {
                self.update(|note| {
                    note.replaying = false;
                    note.failed_runs = 0;
                    note.evidence.crashes.clear();
                });
                *run = Run::CaughtUp;
            }
        }
        Ok(replies)
    }

    /// Has `machine` apply one entry while the node serves nobody. Blocks.
    pub(crate) fn replay(&self, machine: &mut dyn Machine, entry: Committed) -> io::Result<()> {
        let has_command = matches!(entry.body, Body::Proposed { command: Some(_), .. });
        self.attempt(machine, &[entry], has_command, &|| ())?;
        self.update(|note| note.applying = None);
        Ok(())
    }

    /// With `isolated`, no work for another entry goes on meanwhile.
    fn attempt(
        &self,
        machine: &mut dyn Machine,
        batch: &[Committed],
        isolated: bool,
        before_use: &dyn Fn(),
    ) -> io::Result<Vec<Bytes>> {
        let entries = batch[0].position..=batch[batch.len() - 1].position;
        if isolated {
            machine.flush();
        }
        self.update(|note| {
            note.reached = note.reached.max(*entries.end());
            note.applying = Some(entries.clone());
        });
        let replies = machine
            .apply(batch, before_use)
            .map_err(|error| io::Error::other(format!("{error}. {}", advice(&entries))))?;
        if isolated {
            machine.flush();
        }
        Ok(replies)
    }

    /// A note that cannot be written is emptied, since an old one would understate what was used.
    fn update(&self, change: impl FnOnce(&mut Note)) {
        let file = self.file.lock();
        let mut note = self.note.lock();
        change(&mut note);
        let bytes = postcard::to_stdvec(&*note).expect("a note is plain data");
        drop(note);
        let sealed = postcard::to_stdvec(&(xxh3_64(&bytes), bytes)).expect("so are bytes");
        let write = || file.write_all_at(&sealed, 0).or_else(|_| file.set_len(0));
        _ = inforce_files::timed(&self.path, write);
    }
}

impl Note {
    /// The last run ended while it applied `entries`.
    fn blame(&mut self, entries: RangeInclusive<Position>) -> RangeInclusive<Position> {
        tracing::warn!(
            "the last run ended abruptly, by a crash or a kill (for memory, see `dmesg`). {}",
            advice(&entries)
        );
        if entries.start() == entries.end() {
            let crashes = self.evidence.crashes.entry(*entries.start()).or_default();
            *crashes += 1;
            self.parked |= *crashes >= MAX_CRASHES;
        }
        entries
    }
}

fn read(path: &Path) -> Option<Note> {
    let file = fs::read(path).ok()?;
    let (checksum, bytes): (u64, &[u8]) = postcard::from_bytes(&file).ok()?;
    postcard::from_bytes(bytes).ok().filter(|_| checksum == xxh3_64(bytes))
}

fn advice(entries: &RangeInclusive<Position>) -> String {
    let first = entries.start().0;
    let last = entries.end().0;
    if first == last {
        format!(
            "The node was applying the entry at position {first}. If every node keeps crashing \
             there, see the runbook, and run `inforce skip {first}`"
        )
    } else {
        format!(
            "The node was applying positions {first} to {last}. It takes them one at a time \
             after a restart, to name the entry for `inforce skip`"
        )
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;
    use crate::{Extras, Occasion, Saving};

    const POISON: Position = Position(7);

    /// Dies without cleaning up, like a process that is killed: in the poison entry, or some time
    /// later.
    struct Crashing {
        late: bool,
        poisoned: bool,
    }

    impl Machine for Crashing {
        fn apply(&mut self, entries: &[Committed], _: &dyn Fn()) -> io::Result<Vec<Bytes>> {
            self.poisoned |= entries.iter().any(|entry| entry.position == POISON);
            assert!(self.late || !self.poisoned);
            Ok(vec![Bytes::new(); entries.len()])
        }

        fn flush(&mut self) {
            assert!(!self.poisoned);
        }

        fn snapshot(&mut self, _: Occasion) -> Saving {
            Saving::of(|_| Ok(()))
        }

        fn restore(&mut self, _: &mut dyn io::Read, _: Extras) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_silent_death_is_traced_to_its_entry_even_if_it_comes_later() {
        let entry = |at| Committed { position: Position(at), term: 1, body: Body::Blank };
        let entries: Vec<_> = (1..=10).map(entry).collect();
        for late in [false, true] {
            let dir = tempfile::tempdir().unwrap();
            let mut runs = (0..10).map(|_| Marker::open(dir.path(), Position::ZERO).unwrap());
            let parked = runs.find(|marker| {
                let mut machine = Crashing { late, poisoned: false };
                marker.is_parked() || {
                    _ = catch_unwind(AssertUnwindSafe(|| marker.apply(&mut machine, &entries)));
                    false
                }
            });
            let evidence = parked.expect("the node is parked").evidence();
            assert_eq!(evidence.crashes, [(POISON, MAX_CRASHES)].into());
            assert_eq!(evidence.used >= POISON, late);
        }
    }

    #[test]
    fn a_note_that_may_have_gone_back_clears_no_entry() {
        let clears = |is_parked, integrity| {
            let dir = tempfile::tempdir().unwrap();
            let marker = Marker::open(dir.path(), Position::ZERO).unwrap();
            marker.note_repair(Position::ZERO);
            marker.set_parked(is_parked);
            marker.note_disk(integrity);
            marker.note_repair(POISON);
            marker.evidence().clears(POISON)
        };
        assert!(clears(false, Integrity::Intact) && clears(true, Integrity::Parked));
        assert!(!clears(true, Integrity::KnownBad) && !clears(false, Integrity::Parked));
    }

    /// Has work for an old entry that lasts as long as the test wants.
    struct Busy(bool);

    impl Machine for Busy {
        fn apply(&mut self, entries: &[Committed], _: &dyn Fn()) -> io::Result<Vec<Bytes>> {
            Ok(vec![Bytes::new(); entries.len()])
        }

        fn flush(&mut self) {
            assert!(!self.0, "the log waits for another thread");
        }

        fn try_flush(&mut self, _: Position) -> bool {
            !self.0
        }

        fn snapshot(&mut self, _: Occasion) -> Saving {
            Saving::of(|_| Ok(()))
        }

        fn restore(&mut self, _: &mut dyn io::Read, _: Extras) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_start_waits_for_no_other_thread_even_after_a_kill_in_the_middle_of_an_entry() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Marker::open(dir.path(), Position::ZERO).unwrap();
        let entry = |at| [Committed { position: Position(at), term: 1, body: Body::Blank }];
        let killed = open();
        let mut machine = Crashing { late: false, poisoned: false };
        killed.apply(&mut machine, &entry(6)).unwrap();
        catch_unwind(AssertUnwindSafe(|| killed.apply(&mut machine, &entry(7)))).unwrap_err();

        let marker = open();
        (6..10).for_each(|at| _ = marker.apply(&mut Busy(true), &entry(at)).unwrap());
        assert!(marker.note.lock().replaying, "a crash in that work would go unnoticed");
        marker.apply(&mut Busy(false), &entry(10)).unwrap();
        assert!(!marker.note.lock().replaying);
    }

    #[test]
    fn a_clean_stop_in_the_middle_of_an_entry_is_no_crash_and_excuses_no_later_one() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Marker::open(dir.path(), POISON).unwrap();
        let end_in_entry = |marker: Marker| {
            let entries = [Committed { position: POISON, term: 1, body: Body::Blank }];
            let mut machine = Crashing { late: false, poisoned: false };
            catch_unwind(AssertUnwindSafe(|| marker.apply(&mut machine, &entries))).unwrap_err();
        };
        for _ in 0..MAX_CRASHES {
            let marker = open();
            marker.note_clean_stop();
            end_in_entry(marker);
        }
        let marker = open();
        assert_eq!(marker.suspects, Position::ZERO..=Position::ZERO);
        assert!(marker.evidence().crashes.is_empty());
        end_in_entry(marker);
        assert_eq!(open().evidence().crashes, [(POISON, 1)].into());
    }
}
