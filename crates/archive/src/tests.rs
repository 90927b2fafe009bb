//! What a reader makes of archives that are torn, altered, incomplete or of other histories.

use std::fs;
use std::path::{Path, PathBuf};

use inforce_link::{BadSignature, Signature};
use inforce_log::{Body, Committed, Stamp};
use inforce_protocol::{Author, LogPrefix, Position};
use tempfile::TempDir;

use crate::file::{self, Name};
use crate::{Batch, End, Reader, Writer};

/// A log with one entry by each of these runs of a leader.
struct Log(Vec<u64>);

impl Log {
    fn at(&self, position: usize) -> LogPrefix {
        let mut history = LogPrefix::default();
        self.0[..position]
            .iter()
            .for_each(|&run_id| history.append(Author::Leader { term: 1, run_id }));
        history
    }

    fn batch(&self, after: usize, upto: usize) -> Batch {
        let entries = (after..upto).map(|index| {
            let stamp = Stamp { run_id: self.0[index], unix_ms: 0, lead_ms: 0, steady_ms: 0 };
            let body = Body::Proposed { stamp, command: None };
            Committed { position: Position(index as u64 + 1), term: 1, body }
        });
        signed(Batch::new(&self.at(self.0.len()), entries.collect()).unwrap())
    }

    /// One run of an archiver, which writes a batch up to each of the later positions.
    fn archive(&self, dir: &Path, positions: &[usize]) -> PathBuf {
        let mut writer = Writer::open(dir).unwrap();
        positions.windows(2).for_each(|it| writer.append(&self.batch(it[0], it[1])).unwrap());
        Name::list(dir).unwrap().pop().unwrap().path(dir)
    }
}

/// Stands for a node's key, and signs alike each time.
fn signature(hash: &[u8; 32]) -> Signature {
    Signature { chain: vec![b"node".into()], bytes: hash[..4].into() }
}

fn signed(batch: Batch) -> Batch {
    Batch { signature: signature(&batch.hash()), ..batch }
}

/// The position that a replay reaches, and why it stops.
fn replay(dir: &TempDir, backup: LogPrefix) -> std::io::Result<(u64, End)> {
    let mut position = backup.position();
    let mut reader = Reader::open(dir.path(), backup, |hash, found| {
        (*found == signature(hash)).then_some(()).ok_or(BadSignature::Altered)
    })?;
    loop {
        match reader.peek()? {
            Ok(entry) => assert_eq!(entry.position, position.next()),
            Err(end) => return Ok((position.0, end)),
        }
        position = position.next();
        reader.advance();
    }
}

#[test]
fn a_writer_goes_on_after_a_record_that_is_torn_at_any_byte() {
    let log = Log(vec![1; 9]);
    let sample = TempDir::new().unwrap();
    let first_record = fs::read(log.archive(sample.path(), &[1, 3])).unwrap().len();
    let two_records = fs::read(log.archive(sample.path(), &[1, 3, 6])).unwrap().len();
    for kept in first_record + 1..two_records {
        let dir = TempDir::new().unwrap();
        let file = log.archive(dir.path(), &[1, 3, 6]);
        fs::write(&file, &fs::read(&file).unwrap()[..kept]).unwrap();
        assert_eq!(replay(&dir, log.at(2)).unwrap(), (3, End::Damaged(file)));
        assert_eq!(Writer::open(dir.path()).unwrap().end(), Some(log.batch(1, 3).upto));
        log.archive(dir.path(), &[3, 9]);
        (1..=9).for_each(|at| assert_eq!(replay(&dir, log.at(at)).unwrap(), (9, End::Reached)));
    }
}

#[test]
fn no_altered_byte_goes_unnoticed() {
    let log = Log(vec![1; 9]);
    let dir = TempDir::new().unwrap();
    for file in [log.archive(dir.path(), &[1, 3, 6]), log.archive(dir.path(), &[6, 9])] {
        let whole = fs::read(&file).unwrap();
        for index in 0..whole.len() {
            let mut bytes = whole.clone();
            bytes[index] ^= 0x80;
            fs::write(&file, bytes).unwrap();
            if let Ok((position, end)) = replay(&dir, log.at(1)) {
                assert!(position < 9 && end == End::Damaged(file.clone()), "{index}: {end}");
            }
        }
        fs::write(&file, whole).unwrap();
    }
}

/// The positions that a reader which reads on says are lost. It must give all others, unaltered.
fn lost(dir: &TempDir, log: &Log, backup: usize) -> Vec<u64> {
    let mut reader = Reader::open(dir.path(), log.at(backup), |hash, found| {
        (*found == signature(hash)).then_some(()).ok_or(BadSignature::Altered)
    })
    .unwrap();
    let mut position = backup;
    let mut lost = Vec::new();
    loop {
        match reader.peek().unwrap() {
            Ok(entry) => {
                assert_eq!(*entry, log.batch(position, position + 1).entries[0]);
                position += 1;
                reader.advance();
            }
            Err(End::Damaged(_)) => assert!(reader.salvage().unwrap()),
            Err(End::Hole(_, upto) | End::Gap(upto)) => {
                assert_eq!(reader.leap(), Some(upto));
                lost.extend(position as u64 + 1..=upto.0);
                position = upto.0 as usize;
            }
            Err(end) => break assert_eq!((position, end), (log.0.len(), End::Reached)),
        }
    }
    lost
}

#[test]
fn an_altered_byte_costs_at_most_its_own_record() {
    let log = Log(vec![1; 9]);
    let dir = TempDir::new().unwrap();
    let files = [[1, 3, 4], [4, 6, 8]].map(|ends| (log.archive(dir.path(), &ends), ends));
    log.archive(dir.path(), &[8, 9]);
    for (file, ends) in files {
        let whole = fs::read(&file).unwrap();
        let first = file::header([0; 32]).len();
        let second = first + file::record([0; 32], &log.batch(ends[0], ends[1])).unwrap().0.len();
        let bodies = [first + 4..second - 32, second + 4..whole.len() - 32];
        // A file whose first line names another version is refused as such.
        for index in (0.."inforce archive ".len()).chain(first - 32..whole.len()) {
            let mut bytes = whole.clone();
            bytes[index] ^= 0x80;
            fs::write(&file, bytes).unwrap();
            let record = bodies.iter().position(|it| it.contains(&index));
            let own = record.map(|it| Vec::from_iter(ends[it] as u64 + 1..=ends[it + 1] as u64));
            let found = lost(&dir, &log, 1);
            assert!(found.is_empty() || Some(&found) == own.as_ref(), "{index}: {found:?}");
            assert_eq!(lost(&dir, &log, ends[record.unwrap_or(0) + 1]), [0; 0], "{index}");
        }
        fs::write(&file, whole).unwrap();
    }
}

#[test]
fn damage_to_the_first_certificates_does_not_cost_the_whole_file() {
    let log = Log(vec![1; 9]);
    let dir = TempDir::new().unwrap();
    let file = log.archive(dir.path(), &[1, 2, 3, 4, 5, 9]);
    let mut bytes = fs::read(&file).unwrap();
    let certificate = bytes.windows(4).position(|it| it == b"node").unwrap();
    bytes[certificate] ^= 1;
    fs::write(&file, bytes).unwrap();
    assert_eq!(lost(&dir, &log, 1), [2, 3]);
}

#[test]
fn a_check_fails_exactly_if_a_replay_would_stop_early() {
    let log = Log(vec![1; 9]);
    let dir = TempDir::new().unwrap();
    let torn = log.archive(dir.path(), &[1, 3, 4]);
    fs::write(&torn, fs::read(&torn).unwrap().split_last().unwrap().1).unwrap();
    let files = [torn, log.archive(dir.path(), &[3, 5, 6]), log.archive(dir.path(), &[6, 9])];
    let passing = || {
        let passes = |&from: &usize| {
            let checked = Reader::check(dir.path(), Position(from as u64), log.batch(6, 9).upto);
            let is_whole = replay(&dir, log.at(from)).is_ok_and(|(position, _)| position == 9);
            assert_eq!(checked.is_ok(), is_whole, "from {from}: {checked:?}");
            is_whole
        };
        (1..9).filter(passes).count()
    };
    assert_eq!(passing(), 8);
    for file in files {
        let whole = fs::read(&file).unwrap();
        for index in (0..whole.len()).step_by(16) {
            let mut bytes = whole.clone();
            bytes[index] ^= 0x80;
            fs::write(&file, bytes).unwrap();
            passing();
        }
        fs::remove_file(&file).unwrap();
        assert!(passing() < 8);
        fs::write(&file, whole).unwrap();
    }
}

#[test]
fn a_file_that_is_rewritten_with_good_checksums_breaks_the_chain() {
    let log = Log(vec![1; 9]);
    let dir = TempDir::new().unwrap();
    let file = log.archive(dir.path(), &[1, 6]);
    log.archive(dir.path(), &[6, 9]);
    let mut forged = log.batch(1, 6);
    forged.entries[2].body = Body::Blank;
    let forged = signed(forged);
    fs::write(file, [file::header([0; 32]), file::record([0; 32], &forged).unwrap().0].concat())
        .unwrap();
    assert!(replay(&dir, log.at(1)).unwrap_err().to_string().contains("chain breaks"));
}

#[test]
fn a_replay_stops_before_a_record_that_no_node_has_signed() {
    let log = Log(vec![1; 9]);
    let dir = TempDir::new().unwrap();
    let mut forged = log.batch(3, 6);
    forged.entries[2].body = Body::Blank;
    let mut writer = Writer::open(dir.path()).unwrap();
    [log.batch(1, 3), forged, log.batch(6, 9)].iter().for_each(|it| writer.append(it).unwrap());
    let file = Name::list(dir.path()).unwrap()[0].path(dir.path());
    assert_eq!(replay(&dir, log.at(1)).unwrap(), (3, End::Forged(file, BadSignature::Altered)));
}

#[test]
fn a_lost_file_is_a_gap_that_only_a_later_backup_bridges() {
    let log = Log(vec![1; 9]);
    let dir = TempDir::new().unwrap();
    let files = [[2, 4], [4, 6], [6, 9]].map(|batch| log.archive(dir.path(), &batch));
    fs::remove_file(&files[1]).unwrap();
    assert_eq!(replay(&dir, log.at(1)).unwrap(), (1, End::Gap(Position(2))));
    assert_eq!(replay(&dir, log.at(3)).unwrap(), (4, End::Gap(Position(6))));
    assert_eq!(replay(&dir, log.at(5)).unwrap(), (5, End::Gap(Position(6))));
    assert_eq!(replay(&dir, log.at(6)).unwrap(), (9, End::Reached));
}

#[test]
fn entries_of_another_history_are_never_given() {
    let log = Log(vec![1, 1, 1, 2, 2, 2]);
    let dir = TempDir::new().unwrap();
    assert_eq!(log.batch(1, 6), log.batch(1, 3), "a batch ends with its era");
    let file = log.archive(dir.path(), &[1, 3, 5, 6]);
    let rolled_back = Log(vec![1, 1, 1, 3, 3]);
    let stranger = Log(vec![7; 9]);
    for backup in [rolled_back.at(4), rolled_back.at(5), stranger.at(3), stranger.at(9)] {
        let position = backup.position().0;
        assert_eq!(replay(&dir, backup).unwrap(), (position, End::OtherHistory(file.clone())));
    }
    let later = stranger.archive(dir.path(), &[6, 9]);
    assert_eq!(replay(&dir, log.at(2)).unwrap(), (6, End::OtherHistory(later)));
}

#[test]
fn a_backup_of_another_history_is_known_by_its_term() {
    let log = Log(vec![1; 9]);
    let dir = TempDir::new().unwrap();
    log.archive(dir.path(), &[3, 6, 9]);
    let contradicts = |position, term| {
        Reader::contradicts(dir.path(), log.at(9).origin(), Position(position), term).unwrap()
    };
    assert_eq!([3, 5, 20].map(|it| contradicts(it, 1)), [false; 3]);
    assert_eq!([3, 5, 20].map(|it| contradicts(it, 0)), [false, true, true]);
    assert_eq!([3, 5, 20].map(|it| contradicts(it, 2)), [true, true, false]);
}

#[test]
fn golden() {
    let dir = TempDir::new().unwrap();
    let file = fs::read(Log(vec![1; 3]).archive(dir.path(), &[1, 2, 3])).unwrap();
    let golden = inforce_golden::Golden::default();
    golden.shape::<Batch>("a record").bytes("a file", &file).check("archive");
}
