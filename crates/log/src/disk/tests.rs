//! A disk must reopen as it was written; after damage, as a prefix of that or empty, never else.

mod attachments;
mod mending;

use std::fs;
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;

use openraft::{EntryPayload, LogIdOptionExt};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use raft_log::codeq::Decode;
use tempfile::TempDir;

use super::data_dir::with_checksum;
use super::record::Record;
use super::{Contents, DataDir, Disk, Draft, Edit, Header, Integrity, Snapshot};
use crate::error::Halt;
use crate::history::HistoryId;
use crate::types::{Entry, LogId, Proposal, Vote, log_id};
use crate::{Stamp, Stopped};

const PAGE: usize = 4096;
const STATE: &[u8] = b"what the machine wrote";

fn open(dir: &Path) -> Disk {
    DataDir::open(dir.into(), Halt::default()).unwrap().1
}

fn entry(term: u64, index: u64) -> Entry {
    let command = Some(format!("command {term}/{index}").into());
    let proposal = Proposal {
        stamp: Stamp { run_id: term, unix_ms: index, lead_ms: 0, steady_ms: 0 },
        command,
    };
    Entry { log_id: log_id(term, index), payload: EntryPayload::Normal(proposal) }
}

fn entries(disk: &Disk) -> Vec<Entry> {
    disk.contents().entries(0..u64::MAX).cloned().collect()
}

fn take_snapshot(disk: &Disk, last: LogId) {
    let header = Header { last: Some(last), ..Header::default() };
    let snapshot = disk.draft().unwrap().fill(header, Box::new(|to| to.write_all(STATE)));
    disk.publish(&snapshot.unwrap()).unwrap();
}

/// Ten entries, of which a snapshot covers five and three are purged.
fn written() -> (TempDir, Vec<Entry>) {
    let dir = TempDir::new().unwrap();
    let disk = open(dir.path());
    let all: Vec<_> = (0..10).map(|index| entry(1, index)).collect();
    disk.write(Edit::Join(HistoryId::after(0, 0)));
    disk.write(Edit::Vote(Vote::new(1, 1.into())));
    disk.write(Edit::Append(all.clone()));
    disk.commit(log_id(1, 4));
    take_snapshot(&disk, log_id(1, 4));
    disk.write(Edit::Purge(log_id(1, 2)));
    disk.close();
    (dir, all)
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let wal = fs::read_dir(dir.join("log-1/wal")).unwrap().map(|file| file.unwrap().path());
    let wal = wal.filter(|path| path.extension().is_some_and(|ending| ending == "wal"));
    wal.chain(["log-1/format", "log-1/snapshot"].map(|file| dir.join(file))).collect()
}

#[derive(Clone, Debug)]
enum Damage {
    Flip(Index, u8),
    Overwrite(Index, Vec<u8>),
    Cut(Index),
    Extend(Vec<u8>),
    Remove,
}

fn damage() -> impl Strategy<Value = Damage> {
    let bytes = || prop_oneof![vec(any::<u8>(), 1..64), vec(Just(0), 1..64)];
    prop_oneof![
        4 => (any::<Index>(), 0..8u8).prop_map(|(at, bit)| Damage::Flip(at, bit)),
        4 => (any::<Index>(), bytes()).prop_map(|(at, bytes)| Damage::Overwrite(at, bytes)),
        2 => any::<Index>().prop_map(Damage::Cut),
        1 => bytes().prop_map(Damage::Extend),
        1 => Just(Damage::Remove),
    ]
}

fn inflict(damage: Damage, file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let length = bytes.len();
    match damage {
        Damage::Flip(at, bit) => bytes[at.index(length)] ^= 1 << bit,
        Damage::Overwrite(at, noise) => {
            bytes[at.index(length)..].iter_mut().zip(noise).for_each(|(old, new)| *old = new);
        }
        Damage::Cut(at) => bytes.truncate(at.index(length)),
        Damage::Extend(noise) => bytes.extend(noise),
        Damage::Remove => return fs::remove_file(file).unwrap(),
    }
    fs::write(file, bytes).unwrap();
}

proptest! {
    #[test]
    fn damage_leaves_an_older_disk_or_an_empty_one(file: Index, damage in damage()) {
        let (dir, all) = written();
        inflict(damage, file.get::<PathBuf>(&files(dir.path())));
        let disk = open(dir.path());
        let (start, end) = {
            let log = disk.contents();
            (log.purged().next_index() as usize, log.last().next_index() as usize)
        };
        prop_assert_eq!(entries(&disk), &all[start..end]);
        let mut state = Vec::new();
        match disk.snapshot().unwrap() {
            Some(snapshot) => _ = snapshot.body().read_to_end(&mut state).unwrap(),
            None => prop_assert_eq!(start, 0),
        }
        prop_assert!(state == STATE || disk.contents().snapshot().last.is_none());
        disk.close();
    }

    #[test]
    fn no_bytes_make_a_record_panic(body in vec(any::<u8>(), 0..200), claimed in 0..220u32) {
        let bytes = [&claimed.to_le_bytes(), &body[..]].concat();
        _ = Record::<Entry>::decode(&bytes[..]);
        _ = Record::<Header>::decode(&bytes[..]);
        _ = Record::<Vote>::decode(&body[..]);
    }
}

#[test]
fn a_disk_reopens_as_it_was_written() {
    let (dir, all) = written();
    let disk = open(dir.path());
    disk.write(Edit::Truncate(8));
    disk.write(Edit::Append(vec![entry(2, 8)]));
    disk.close();

    let disk = open(dir.path());
    assert_eq!(entries(&disk), [&all[3..8], &[entry(2, 8)]].concat());
    let log = disk.contents();
    assert_eq!((log.term(), log.committed()), (1, Some(log_id(1, 4))));
    assert_eq!(log.snapshot().last, Some(log_id(1, 4)));
}

#[test]
fn a_snapshot_that_outran_or_overruled_the_log_replaces_it() {
    for last in [log_id(1, 20), log_id(2, 7)] {
        let (dir, _) = written();
        let disk = open(dir.path());
        take_snapshot(&disk, last);
        disk.close();
        for _ in 0..2 {
            let disk = open(dir.path());
            assert_eq!((entries(&disk), disk.contents().last()), (vec![], Some(last)));
            disk.close();
        }
    }
}

/// openraft leaves such a tail in place until it purges, and the node may stop before that or after.
#[test]
fn a_shorter_tail_of_a_later_term_does_not_outlast_a_snapshot() {
    let last = log_id(2, 20);
    for has_purged in [false, true] {
        let (dir, _) = written();
        let disk = open(dir.path());
        disk.write(Edit::Vote(Vote::new(4, 1.into())));
        disk.write(Edit::Append(vec![entry(3, 10)]));
        take_snapshot(&disk, last);
        if has_purged {
            disk.write(Edit::Purge(last));
        }
        disk.close();

        let disk = open(dir.path());
        assert_eq!((entries(&disk), disk.contents().last()), (vec![], Some(last)));
        disk.write(Edit::Append(vec![entry(2, 21)]));
        disk.close();
        let disk = open(dir.path());
        assert_eq!((entries(&disk), disk.contents().term()), (vec![entry(2, 21)], 4));
    }
}

#[test]
fn a_damaged_log_is_kept_for_the_operator() {
    let (dir, _) = written();
    fs::write(dir.path().join("log-1/snapshot"), "evidence").unwrap();
    assert_eq!(open(dir.path()).contents().last(), None);
    let kept = fs::read_dir(dir.path()).unwrap().map(|file| file.unwrap().path());
    assert!(kept.flat_map(|log| fs::read(log.join("snapshot"))).any(|bytes| bytes == b"evidence"));
}

#[test]
fn a_log_of_another_version_is_refused_and_left_alone() {
    for format in ["inforce log 3", "inforce log 99"] {
        let (dir, _) = written();
        fs::write(dir.path().join("log-1/format"), with_checksum(format)).unwrap();
        let read = || Vec::from_iter(files(dir.path()).iter().map(|it| fs::read(it).unwrap()));
        let before = read();
        let refusal = DataDir::open(dir.path().into(), Halt::default()).err().unwrap();
        assert!(matches!(&refusal, Stopped::Unusable { reason, .. } if reason.contains(format)));
        assert_eq!(read(), before);
    }
}

fn wal_file(dir: &Path) -> PathBuf {
    files(dir).swap_remove(0)
}

fn zero(file: &Path, bytes: Range<usize>) {
    let zeroes = vec![0; bytes.len()];
    let file = fs::File::options().write(true).open(file).unwrap();
    file.write_all_at(&zeroes, bytes.start as u64).unwrap();
}

fn append(dir: &Path, entries: Vec<Entry>) {
    let disk = open(dir);
    disk.write(Edit::Append(entries));
    disk.commit(log_id(1, 9));
    disk.write(Edit::Vote(Vote::new(1, 1.into())));
    disk.close();
}

/// An entry of 4 pages.
fn long_entry(index: u64) -> Entry {
    entry_of(index, 4 * PAGE)
}

fn entry_of(index: u64, bytes: usize) -> Entry {
    // Noise, which no compression shortens.
    let noise = (8..bytes).map(|nth| xxhash_rust::xxh3::xxh3_64(&nth.to_le_bytes()) as u8);
    let command = Some(b"xxxxxxxx".iter().copied().chain(noise).collect());
    let proposal =
        Proposal { stamp: Stamp { run_id: 1, unix_ms: 0, lead_ms: 0, steady_ms: 0 }, command };
    Entry { log_id: log_id(1, index), payload: EntryPayload::Normal(proposal) }
}

#[test]
fn a_torn_last_record_leaves_the_rest_and_is_remembered_until_a_repair_ends() {
    for lost in [PAGE..2 * PAGE, 2 * PAGE..4 * PAGE] {
        let (dir, all) = written();
        append(dir.path(), vec![long_entry(10)]);
        zero(&wal_file(dir.path()), lost);
        let starts = [Integrity::Torn, Integrity::Torn, Integrity::Unknown];
        for (start, expected) in starts.into_iter().enumerate() {
            let disk = open(dir.path());
            assert_eq!(entries(&disk), all[3..]);
            assert_eq!(Integrity::of(&disk.contents(), None), expected);
            disk.close();
            if start == 1 {
                disk.forget_tear().unwrap();
            }
        }
    }
}

/// Appends `entries`, and waits for their sync.
fn append_durably(disk: &Disk, entries: Vec<Entry>) {
    let (done, synced) = mpsc::channel();
    disk.write_then(Edit::Append(entries), Some(Box::new(move || done.send(()).unwrap())));
    synced.recv().unwrap();
}

/// A power cut keeps the pages of one sync in any order, and its entries may be many.
#[test]
fn a_hole_is_a_tear_unless_an_entry_behind_it_was_written_after_its_sync() {
    let huge = |index| entry_of(index, 9 << 20);
    for (fillers, restarts) in [(0, false), (0, true), (2, false)] {
        for is_synced in [false, true] {
            let (dir, _) = written();
            let mut disk = open(dir.path());
            let first = 10 + fillers;
            append_durably(&disk, (10..first).map(huge).collect());
            append_durably(&disk, vec![long_entry(first)]);
            if restarts {
                disk.close();
                disk = open(dir.path());
            }
            let file = files(dir.path()).into_iter().filter(|it| it.extension().is_some()).max();
            let file = file.unwrap();
            assert_eq!(files(dir.path()).len() > 3, fillers > 0, "a new file has begun");
            let end = fs::read(&file).unwrap().len();
            append_durably(&disk, vec![long_entry(first + 1), entry(1, first + 2)]);
            disk.close();

            let hole = (if is_synced { end - 3 * PAGE } else { end }).next_multiple_of(PAGE);
            zero(&file, hole..hole + PAGE);
            let log = open(dir.path()).contents().clone();
            let expected = if is_synced { (None, false) } else { (Some(log_id(1, first)), true) };
            assert_eq!((log.last(), log.is_torn()), expected, "{fillers} {restarts}");
        }
    }
}

#[test]
fn a_flipped_bit_is_no_tear() {
    let edit = |file: &Path, at: fn(&[u8]) -> usize| {
        let mut bytes = fs::read(file).unwrap();
        let at = at(&bytes);
        bytes[at] ^= 0x40;
        fs::write(file, bytes).unwrap();
    };
    let last_entry = |file: &Path| edit(file, |bytes| bytes.len() - PAGE);
    // The first long entry then seems to reach beyond the end of the file.
    let length = |file: &Path| {
        edit(file, |bytes| {
            let command = bytes.windows(8).position(|it| it == b"xxxxxxxx").unwrap();
            (0..command).rfind(|at| bytes[*at..].starts_with(&[0x40, 0, 0])).unwrap() + 1
        });
    };
    for harm in [&last_entry as &dyn Fn(&Path), &length] {
        let (dir, _) = written();
        append(dir.path(), vec![long_entry(10), long_entry(11)]);
        harm(&wal_file(dir.path()));
        assert_eq!(open(dir.path()).contents().last(), None);
    }
}

/// With a flipped length, the record seems to reach beyond the end of the file.
#[test]
fn a_last_record_may_be_cut_anywhere_but_no_flipped_bit_passes_for_a_cut() {
    let (dir, _) = written();
    let file = wal_file(dir.path());
    let start = fs::read(&file).unwrap().len();
    let disk = open(dir.path());
    disk.write(Edit::Append(vec![entry(1, 10)]));
    disk.close();
    let whole = fs::read(&file).unwrap();
    let torn = dir.path().join("torn");
    let passes_for_a_cut = |bytes: &[u8]| {
        fs::write(&file, bytes).unwrap();
        super::tail::rewrite(file.parent().unwrap(), &torn).is_ok()
            && fs::remove_file(&torn).is_err()
    };
    assert!(start < whole.len());
    for at in start..whole.len() {
        assert!(passes_for_a_cut(&whole[..at]));
        assert_eq!(fs::read(&file).unwrap(), whole[..start]);
        for bit in 0..8 {
            let mut flipped = whole.clone();
            flipped[at] ^= 1 << bit;
            assert!(!passes_for_a_cut(&flipped), "bit {bit} of byte {}", at - start);
        }
    }
}

/// The second link stands for the disk's blocks, which lack what the page cache showed.
#[test]
fn a_start_relies_on_no_byte_whose_sync_may_have_failed() {
    let (dir, all) = written();
    append(dir.path(), vec![long_entry(10)]);
    let blocks = dir.path().join("blocks");
    fs::hard_link(wal_file(dir.path()), &blocks).unwrap();
    append(dir.path(), vec![entry(1, 11)]);
    zero(&blocks, PAGE..2 * PAGE);
    assert_eq!(entries(&open(dir.path())), [&all[3..], &[long_entry(10), entry(1, 11)]].concat());
}

#[test]
fn a_snapshot_that_is_overwritten_by_another_after_it_was_opened_fails_its_checksum() {
    let dir = TempDir::new().unwrap();
    let [monday, tuesday] = [1, 2].map(|unix_ms| {
        let path = dir.path().join(unix_ms.to_string());
        let draft =
            Draft::create(&path).unwrap().with_header(Header { unix_ms, ..Header::default() });
        draft.unwrap().seal().unwrap().save_as(&path).unwrap();
        path
    });
    let opened = Snapshot::open(monday.clone()).unwrap().unwrap();
    opened.verify().unwrap();
    fs::copy(tuesday, monday).unwrap();
    assert!(opened.verify().is_err());
}

/// The disk at `dir` as a kill at this moment would leave it.
fn after_a_kill(dir: &Path) -> Contents {
    let copy = TempDir::new().unwrap();
    let copied = Command::new("cp").arg("-aT").args([dir, copy.path()]).status();
    assert!(copied.unwrap().success());
    let disk = open(copy.path());
    disk.close();
    disk.contents().clone()
}

#[tokio::test]
async fn a_slow_vote_holds_up_the_next_election_only_if_somebody_campaigns_in_its_term() {
    let (dir, _) = written();
    let disk = open(dir.path());
    disk.keep_watermark(Box::new(|_| {
        std::thread::sleep(Duration::from_secs(1));
        Ok(())
    }));
    disk.note_campaign(1);
    disk.vote(Vote::new(2, 1.into())).await.unwrap();
    assert!(!disk.is_election_pending(), "the vote has only ended a term");
    assert!(disk.may_campaign(2) && !disk.may_campaign(0), "the former leader goes first");
    disk.note_campaign(2);
    assert!(disk.is_election_pending() && !disk.may_campaign(2));
}

#[test]
fn the_watermark_covers_each_promise_and_never_runs_ahead_of_the_disk() {
    let (dir, _) = written();
    let disk = open(dir.path());
    let path = dir.path().to_owned();
    let (events, seen) = mpsc::channel();
    let stores = events.clone();
    let mut before = None;
    disk.keep_watermark(Box::new(move |watermark| {
        let log = after_a_kill(&path);
        let is_met = |it| Integrity::of(&log, Some(it)) == Integrity::Intact;
        let stored = before.replace(watermark).into_iter().chain([watermark]).all(is_met);
        let event = if stored { "stored" } else { "ahead" };
        stores.send((event, watermark.last)).map_err(std::io::Error::other)
    }));
    let term = disk.contents().term();
    let replacement = Edit::Append(vec![entry(term + 1, 8)]);
    let old = Some(log_id(1, 9));
    let kept = Some(log_id(1, 7));
    let new = Some(log_id(term + 1, 8));
    let vote = |term| Edit::Vote(Vote::new(term, 1.into()));
    for (edit, last) in [(vote(term + 1), old), (Edit::Truncate(8), kept), (replacement, new)] {
        let events = events.clone();
        disk.write_then(edit, Some(Box::new(move || events.send(("promised", None)).unwrap())));
        for expected in [("stored", last), ("promised", None)] {
            assert_eq!(seen.recv_timeout(Duration::from_secs(60)), Ok(expected));
        }
    }
    disk.close();
}

/// A log that stops during a repair drops its copy, or the disk that it was just opening.
#[test]
fn a_disk_that_is_dropped_has_let_go_of_its_files() {
    let dir = TempDir::new().unwrap();
    let disk = open(dir.path());
    let keep_busy = || std::thread::sleep(Duration::from_millis(300));
    disk.write_then(Edit::Vote(Vote::new(7, 1.into())), Some(Box::new(keep_busy)));
    drop(disk);
    assert_eq!(open(dir.path()).contents().term(), 7);
}
