//! Writes raft-log's files, byte for byte as raft-log would, on the caller's thread.
//!
//! raft-log reads the files at a start, and encodes each record. Its own writer hands every sync to a
//! second thread, and keeps an index of all entries, which nobody here reads. This keeps only what the
//! first record of the next file needs, and refuses any edit that raft-log would refuse to read back.
//! A file is synced before the next is made, so a crash can harm only the last (D9).

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};

use openraft::LogIdOptionExt;
use raft_log::api::raft_log_writer::RaftLogWriter;
use raft_log::chunked_wal::{ChunkedWal, Config, WalLock};
use raft_log::codeq::{Decode, Encode};
use raft_log::{ChunkId, RaftLog, RaftLogAction, RaftLogRecord, RaftWalTypes};

use super::record::Record;
use super::rewrite::Written;
use super::wal::{Schema, Stored};
use super::{Contents, damaged};
use crate::history::HistoryId;
use crate::types::{LogId, Vote};

/// What begins raft-log's encoding of a [`Summary`].
const SUMMARY_VERSION: u8 = 1;

/// The memory for unwritten records that is kept from one sync to the next.
const BUFFER_BYTES: usize = 1 << 20;

/// The writing end of the files.
pub(super) struct Appender {
    config: Config,
    file: File,
    /// Where that file begins, as an offset in all the files that there have ever been.
    pub(super) file_begins: u64,
    /// Where the last record ends, likewise.
    pub(super) written: u64,
    unwritten: Vec<u8>,
    /// Where each earlier file begins, and the log's last entry when it was full.
    full_files: VecDeque<(ChunkId, Option<LogId>)>,
    summary: Summary,
    /// The first entry of each term, from which the id of any other follows.
    terms: Vec<LogId>,
    _lock: WalLock,
}

/// All that the records so far add up to, but for the entries. Each file begins with one.
struct Summary {
    vote: Option<Vote>,
    last: Option<LogId>,
    committed: Option<LogId>,
    purged: Option<LogId>,
    history: Option<HistoryId>,
}

impl Appender {
    /// Syncs `log`, which holds the entries of `contents`, and goes on where it ends.
    pub(super) fn take_over(mut log: RaftLog<Schema>, contents: &Contents) -> io::Result<Self> {
        // Once its thread has failed, a flush sees only a closed channel.
        let flushed = log.flush(true, None);
        log.wait_worker_idle().and(flushed)?;
        let config = log.config().wal.clone();
        let files = log.stat();
        let state = log.log_state();
        let plain = |id: Option<&Record<LogId>>| id.map(|it| it.0);
        let summary = Summary {
            vote: state.vote().map(|it| it.0),
            last: plain(state.last()),
            committed: plain(state.committed()),
            purged: plain(state.purged()),
            history: state.user_data.as_ref().map(|it| it.0),
        };
        drop(log);
        let full_files = files.closed_chunks.iter();
        let mut appender = Self {
            _lock: ChunkedWal::<RaftWalTypes<Schema>>::acquire_lock(&config)?,
            file: File::options()
                .append(true)
                .open(config.chunk_path(files.open_chunk.chunk_id))?,
            file_begins: files.open_chunk.global_start,
            written: files.open_chunk.global_end,
            unwritten: Vec::new(),
            full_files: full_files.map(|it| (it.chunk_id, plain(it.log_state.last()))).collect(),
            summary,
            terms: Vec::new(),
            config,
        };
        contents.entries(0..u64::MAX).for_each(|entry| appender.note_term(entry.log_id));
        Ok(appender)
    }

    pub(super) fn last(&self) -> Option<LogId> {
        self.summary.last
    }

    pub(super) fn join(&mut self, history: HistoryId) -> io::Result<()> {
        self.summary.history = Some(history);
        self.add(&self.summary.record()?)
    }

    pub(super) fn vote(&mut self, vote: Vote) -> io::Result<()> {
        require(Some(vote) >= self.summary.vote, "a vote is lower than the last")?;
        self.summary.vote = Some(vote);
        self.add(&RaftLogAction::<Schema>::SaveVote(Record(vote)))
    }

    pub(super) fn append(&mut self, id: LogId, entry: Stored) -> io::Result<()> {
        let follows = self.last().is_none_or(|last| last < id && last.index + 1 == id.index);
        require(follows, "an entry does not follow the last")?;
        self.summary.last = Some(id);
        self.note_term(id);
        self.add(&RaftLogAction::<Schema>::Append(Record(id), Record(entry)))
    }

    /// Does nothing unless `id` is past the last commit.
    pub(super) fn commit(&mut self, id: LogId) -> io::Result<()> {
        if Some(id) <= self.summary.committed {
            return Ok(());
        }
        require(Some(id) <= self.last(), "a commit is past the last entry")?;
        self.summary.committed = Some(id);
        self.add(&RaftLogAction::<Schema>::Commit(Record(id)))
    }

    /// Drops the entries from that index on, if there are any.
    pub(super) fn truncate(&mut self, from: u64) -> io::Result<()> {
        let Summary { last, purged, committed, .. } = self.summary;
        if from >= last.next_index() {
            return Ok(());
        }
        require(from >= purged.next_index(), "purged entries are to be dropped")?;
        self.terms.retain(|first| first.index < from);
        let term = self.terms.last().filter(|_| from > purged.next_index());
        let kept = term.map(|&first| LogId { index: from - 1, ..first }).or(purged);
        require(kept >= committed, "committed entries are to be dropped")?;
        self.summary.last = kept;
        self.add(&RaftLogAction::<Schema>::TruncateAfter(kept.map(Record)))
    }

    pub(super) fn purge(&mut self, upto: LogId) -> io::Result<()> {
        if upto.index < self.summary.purged.next_index() {
            return Ok(());
        }
        // openraft leaves a shorter tail of a later term under a snapshot. Its id would stay the last.
        if self.last().is_some_and(|last| last > upto && last.index <= upto.index) {
            self.truncate(self.summary.committed.max(self.summary.purged).next_index())?;
        }
        self.summary.purged = self.summary.purged.max(Some(upto));
        self.summary.last = self.last().max(Some(upto));
        let begun = self.terms.partition_point(|first| first.index <= upto.index);
        self.terms.drain(..begun.saturating_sub(1));
        self.add(&RaftLogAction::<Schema>::PurgeUpto(Record(upto)))
    }

    /// Makes every record so far durable.
    pub(super) fn sync(&mut self) -> io::Result<()> {
        self.file.write_all(&self.unwritten)?;
        self.unwritten.clear();
        self.unwritten.shrink_to(BUFFER_BYTES);
        self.file.sync_data()
    }

    /// Removes the files whose entries have all been purged.
    pub(super) fn remove_purged(&mut self) -> io::Result<()> {
        assert!(self.unwritten.is_empty(), "the purge must be durable first");
        let purged = self.summary.purged;
        let is_purged = |(_, last): &mut (_, Option<LogId>)| purged.is_some() && *last <= purged;
        let before = self.full_files.len();
        while let Some((file, _)) = self.full_files.pop_front_if(is_purged) {
            fs::remove_file(self.config.chunk_path(file))?;
        }
        if self.full_files.len() < before { self.config.sync_dir() } else { Ok(()) }
    }

    /// Opens the files as a start would find them, just after a sync.
    pub(super) fn reopen(&self) -> io::Result<Written> {
        let begins = self.full_files.iter().map(|(file, _)| file.0).chain([self.file_begins]);
        let ends = begins.clone().skip(1).chain([self.written]);
        let files = begins.zip(ends).map(|(begins, ends)| {
            let file = File::open(self.config.chunk_path(ChunkId(begins)))?;
            require(file.metadata()?.len() == ends - begins, "a file has the wrong length")?;
            Ok((file, ends - begins))
        });
        files.collect::<io::Result<_>>().map(Written)
    }

    fn note_term(&mut self, id: LogId) {
        if self.terms.last().is_none_or(|first| first.leader_id != id.leader_id) {
            self.terms.push(id);
        }
    }

    /// The summary must include `record` already.
    fn add(&mut self, record: &impl Encode) -> io::Result<()> {
        self.written += record.encode(&mut self.unwritten)? as u64;
        if self.written - self.file_begins < self.config.chunk_max_size() as u64 {
            return Ok(());
        }
        self.sync()?;
        let next = self.config.chunk_path(ChunkId(self.written));
        self.file = File::options().append(true).create_new(true).open(next)?;
        self.config.sync_dir()?;
        self.full_files.push_back((ChunkId(self.file_begins), self.last()));
        self.file_begins = self.written;
        self.written += self.summary.record()?.encode(&mut self.unwritten)? as u64;
        Ok(())
    }
}

impl Summary {
    /// raft-log lets nobody make one except by decoding it.
    fn record(&self) -> io::Result<RaftLogRecord<Schema>> {
        let mut bytes = vec![SUMMARY_VERSION];
        self.vote.map(Record).encode(&mut bytes)?;
        for id in [self.last, self.committed, self.purged] {
            id.map(Record).encode(&mut bytes)?;
        }
        self.history.map(Record).encode(&mut bytes)?;
        Decode::decode(&bytes[..]).map(RaftLogRecord::Checkpoint)
    }
}

fn require(holds: bool, otherwise: &str) -> io::Result<()> {
    if holds { Ok(()) } else { Err(damaged(otherwise)) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::path::Path;
    use std::sync::Arc;

    use openraft::EntryPayload;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::disk::Edit;
    use crate::types::{Entry, log_id};

    fn open(dir: &Path) -> RaftLog<Schema> {
        let mut config = raft_log::Config::new(dir.to_str().unwrap());
        config.wal.chunk_max_size = Some(400);
        RaftLog::open(Arc::new(config)).unwrap()
    }

    fn take_over(dir: &Path) -> Appender {
        let log = open(dir);
        let entry = |(Record(log_id), _)| Entry { log_id, payload: EntryPayload::Blank };
        let mut contents = Contents::default();
        contents.edit(Edit::Append(log.read(0, u64::MAX).map(|it| entry(it.unwrap())).collect()));
        Appender::take_over(log, &contents).unwrap()
    }

    fn files(dir: &Path) -> BTreeMap<std::ffi::OsString, Vec<u8>> {
        let all = fs::read_dir(dir).unwrap().map(Result::unwrap);
        all.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect()
    }

    proptest! {
            /// It ends at the first edit that raft-log refuses.
            #[test]
            fn it_writes_and_refuses_just_what_raft_log_does(steps in vec((0..16, 0..4u64), 0..80)) {
                let dirs = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
    let mut theirs = open(dirs[0].path());
    let mut ours = take_over(dirs[1].path());
                let mut term = 1;
                for (kind, by) in steps {
                    let next = ours.last().next_index();
                    let near = next.saturating_sub(by);
                    let held = theirs.read(near, near + 1).next().map(|it| it.unwrap().0.0);
                    let (expected, found) = match (kind, held) {
                        (0, _) => {
                            term += by;
                            let vote = Vote::new(term, 1.into());
                            (theirs.save_vote(Record(vote)), ours.vote(vote))
                        }
                        (1, Some(id)) if Some(id) > ours.summary.committed => {
                            (theirs.commit(Record(id)), ours.commit(id))
                        }
                        (2, _) if near < next => (theirs.truncate(near), ours.truncate(near)),
                        (3, _) => {
                            let id = held.unwrap_or(log_id(term, next + by));
                            (theirs.purge(Record(id)), ours.purge(id))
                        }
                        (4, _) => {
                            let history = HistoryId::after(by, 0);
                            (theirs.save_user_data(Some(Record(history))), ours.join(history))
                        }
                        (5, _) => {
                            ours.sync().unwrap();
                            drop(ours);
                            ours = take_over(dirs[1].path());
                            continue;
                        }
                        _ => {
    let id = log_id(term, next);
    let entry = Stored::new(by, crate::disk::payload::StoredPayload::Blank);
                            (theirs.append([(Record(id), Record(entry.clone()))]), ours.append(id, entry))
                        }
                    };
                    prop_assert_eq!(found.is_ok(), expected.is_ok());
                    if found.is_err() {
                        break;
                    }
                }
                theirs.flush(true, None).unwrap();
                drop(theirs);
                ours.sync().and_then(|()| ours.remove_purged()).unwrap();
                prop_assert_eq!(files(dirs[1].path()), files(dirs[0].path()));
            }
        }
}
