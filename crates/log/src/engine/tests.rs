//! The real disk and the real applier, under openraft's own suite for storage among others.

use std::io::{self, Read};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use openraft::storage::{
    IOFlushed, RaftLogStorage, RaftLogStorageExt, RaftSnapshotBuilder, RaftStateMachine,
};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, StorageError};
use parking_lot::Mutex;
use tempfile::TempDir;

use super::Applier;
use super::applier::RaftSnapshot;
use super::backlog::Backlog;
use crate::disk::{DataDir, Disk, Header};
use crate::error::Halt;
use crate::history::HistoryId;
use crate::poison::Marker;
use crate::types::{Addresses, Entry, Types, log_id};
use crate::{Attachment, Committed, Extras, Machine, Occasion, Saving};

pub(crate) struct Stateless;

impl Machine for Stateless {
    fn apply(&mut self, entries: &[Committed], _: &dyn Fn()) -> io::Result<Vec<Bytes>> {
        Ok(vec![Bytes::new(); entries.len()])
    }

    fn snapshot(&mut self, _: Occasion) -> Saving {
        Saving::of(|_| Ok(()))
    }

    fn restore(&mut self, _: &mut dyn Read, _: Extras) -> io::Result<()> {
        Ok(())
    }
}

impl StoreBuilder<Types, Disk, Applier, TempDir> for Stateless {
    async fn build(&self) -> Result<(TempDir, Disk, Applier), StorageError<Types>> {
        let dir = TempDir::new().unwrap();
        let (_, disk) = DataDir::open(dir.path().into(), Halt::default()).unwrap();
        let marker = Marker::open(dir.path(), Default::default()).unwrap();
        let applier =
            Applier::start(Box::new(Self), disk.clone(), marker.into(), <_>::default()).unwrap();
        Ok((dir, disk, applier))
    }
}

#[tokio::test]
async fn the_storage_passes_the_suite_of_openraft() {
    Suite::test_all(Stateless).await.unwrap();
}

#[tokio::test]
async fn a_founding_snapshot_that_is_taken_anew_founds_nothing_a_second_time() {
    let (dir, disk, mut applier) = Stateless.build().await.unwrap();
    let old = Header { last: Some(log_id(1, 4)), ..Header::default() };
    let members = Addresses::from([(1.into(), "127.0.0.1:1".to_owned())]);
    let header = old.refounded(members, HistoryId::after(1, 1));
    assert!(header.founding().is_some());
    let snapshot = disk.draft().unwrap().fill(header.clone(), Box::new(|_| Ok(()))).unwrap();
    disk.start_from(snapshot).await.unwrap();
    applier.load().await.unwrap().await.unwrap();

    std::fs::remove_file(dir.path().join("log-1/snapshot")).unwrap();
    disk.verified_snapshot().unwrap_err();
    applier.get_snapshot_builder().await.build_snapshot().await.unwrap();
    let taken = disk.verified_snapshot().unwrap().unwrap().header;
    assert_eq!(taken.last, header.last);
    assert!(taken.founding().is_none());
}

#[tokio::test]
async fn entries_that_would_leave_a_gap_are_refused_and_never_read_back() {
    for indices in [[2, 3], [1, 3], [0, 1]] {
        let (_dir, mut disk, _) = Stateless.build().await.unwrap();
        let blank = |index| Entry { log_id: log_id(1, index), payload: EntryPayload::Blank };
        disk.blocking_append([blank(0)]).await.unwrap();
        disk.append(indices.map(blank), IOFlushed::noop()).await.unwrap_err();
        assert_eq!(disk.contents().entries(0..9).count(), 1, "{indices:?}");
    }
}

/// Reads only a state of no bytes.
struct Choosy;

impl Machine for Choosy {
    fn apply(&mut self, entries: &[Committed], used: &dyn Fn()) -> io::Result<Vec<Bytes>> {
        Stateless.apply(entries, used)
    }

    fn snapshot(&mut self, occasion: Occasion) -> Saving {
        Stateless.snapshot(occasion)
    }

    fn restore(&mut self, from: &mut dyn Read, _: Extras) -> io::Result<()> {
        (from.read(&mut [0])? == 0).then_some(()).ok_or(io::ErrorKind::InvalidData.into())
    }
}

#[tokio::test]
async fn a_snapshot_that_cannot_be_decoded_does_not_replace_a_good_one() {
    let dir = TempDir::new().unwrap();
    let (_lock, disk) = DataDir::open(dir.path().into(), Halt::default()).unwrap();
    let marker = Marker::open(dir.path(), Default::default()).unwrap();
    let mut applier =
        Applier::start(Box::new(Choosy), disk.clone(), marker.into(), <_>::default()).unwrap();
    for (index, state) in [(4, ""), (9, "junk")] {
        let header = Header { last: Some(log_id(1, index)), ..Header::default() };
        let write = Box::new(move |out: &mut dyn io::Write| out.write_all(state.as_bytes()));
        let sent = RaftSnapshot::from(disk.draft().unwrap().fill(header, write).unwrap());
        let installed = applier.install_snapshot(&sent.meta, sent.snapshot).await;
        assert_eq!(installed.is_ok(), state.is_empty());
        assert_eq!(disk.verified_snapshot().unwrap().unwrap().header.last, Some(log_id(1, 4)));
    }
}

/// Adds a file with each snapshot, and drops all but the first `irreplaceable` to begin anew.
struct Layered {
    files: Arc<Mutex<Vec<Attachment>>>,
    irreplaceable: usize,
}

impl Machine for Layered {
    fn apply(&mut self, entries: &[Committed], used: &dyn Fn()) -> io::Result<Vec<Bytes>> {
        Stateless.apply(entries, used)
    }

    fn snapshot(&mut self, occasion: Occasion) -> Saving {
        let files = self.files.clone();
        if occasion.is_anew {
            files.lock().truncate(self.irreplaceable);
        }
        let attachments = Box::new(move |dir: &std::path::Path| {
            let mut files = files.lock();
            files.push(Attachment::create(dir, |to| to.write_all(b"good"))?);
            Ok(files.clone())
        });
        Saving { attachments, ..Stateless.snapshot(occasion) }
    }

    fn restore(&mut self, from: &mut dyn Read, extras: Extras) -> io::Result<()> {
        Stateless.restore(from, extras)
    }
}

/// Spoils the first file, takes snapshots until one more is asked for, and takes that.
async fn after_damage(irreplaceable: usize) -> io::Result<()> {
    let dir = TempDir::new().unwrap();
    let (_lock, disk) = DataDir::open(dir.path().into(), Halt::default()).unwrap();
    let marker = Marker::open(dir.path(), Default::default()).unwrap();
    let machine = Box::new(Layered { files: Arc::default(), irreplaceable });
    let backlog = Backlog::default();
    let mut applier =
        Applier::start(machine, disk.clone(), marker.into(), backlog.clone()).unwrap();
    applier.get_snapshot_builder().await.build_snapshot().await.unwrap();
    assert!(!backlog.calls_for_snapshot());

    let files = std::fs::read_dir(dir.path().join("log-1")).unwrap();
    let is_attachment =
        |it: &std::fs::DirEntry| it.file_name().to_string_lossy().contains("attach");
    let base = files.map(Result::unwrap).find(is_attachment).unwrap();
    std::fs::write(base.path(), "evil").unwrap();
    let began = Instant::now();
    while !backlog.calls_for_snapshot() {
        assert!(began.elapsed() < Duration::from_secs(30), "the damage goes unnoticed");
        tokio::time::sleep(began.elapsed()).await;
        applier.get_snapshot_builder().await.build_snapshot().await.unwrap();
    }
    applier.get_snapshot_builder().await.build_snapshot().await.unwrap();
    assert!(!backlog.calls_for_snapshot() && !disk.is_snapshot_lost(), "it would never end");
    disk.snapshot().unwrap().unwrap().verify()
}

#[tokio::test]
async fn a_base_that_goes_bad_is_replaced_although_nobody_asks_for_the_snapshot() {
    after_damage(0).await.unwrap();
}

#[tokio::test]
async fn finding_a_bad_file_that_memory_cannot_replace_does_not_stop_the_node() {
    after_damage(1).await.unwrap_err();
}

#[tokio::test]
async fn a_base_that_is_not_read_back_as_it_was_written_replaces_nothing() {
    let (_dir, disk, _) = Stateless.build().await.unwrap();
    let save = |index, is_spoilt: bool| {
        let attachments = Box::new(move |dir: &std::path::Path| {
            let fill = |to: &mut dyn io::Write| {
                to.write_all(b"good").and_then(|()| to.flush())?;
                let files = std::fs::read_dir(dir)?.map(|it| it.unwrap().path());
                let mut drafts = files.filter(|it| std::fs::read(it).is_ok_and(|it| it == b"good"));
                drafts
                    .try_for_each(|it| std::fs::write(it, if is_spoilt { "evil" } else { "good" }))
            };
            let old = |to: &mut dyn io::Write| to.write_all(b"old");
            Ok(vec![if index == 4 {
                Attachment::create(dir, old)
            } else {
                Attachment::create(dir, fill)
            }?])
        });
        let header = Header { last: Some(log_id(1, index)), ..Header::default() };
        let snapshot =
            disk.draft()?.save(header, Saving { attachments, ..Saving::of(|_| Ok(())) })?;
        disk.publish_taken(&snapshot, false)
    };
    let sound = || disk.verified_snapshot().unwrap().unwrap().header.last.unwrap().index;
    save(4, false).unwrap();
    save(9, true).unwrap_err();
    assert_eq!(sound(), 4);
    save(9, false).unwrap();
    assert_eq!(sound(), 9);
}
