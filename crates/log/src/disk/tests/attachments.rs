//! An attachment is written once, lasts as long as a snapshot lists it, and travels with that.

use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;

use super::*;
use crate::Attachment;

/// Publishes a snapshot at `index` that lists `kept`, and a new attachment with these `contents`.
fn publish(disk: &Disk, index: u64, kept: &[Attachment], contents: &'static [u8]) -> Snapshot {
    try_publish(disk, index, kept, contents).unwrap()
}

fn try_publish(
    disk: &Disk,
    index: u64,
    kept: &[Attachment],
    contents: &'static [u8],
) -> io::Result<Snapshot> {
    let kept = kept.to_vec();
    let draft = disk.draft()?.attach(Box::new(move |dir| {
        Ok([kept, vec![Attachment::create(dir, |to| to.write_all(contents))?]].concat())
    }))?;
    let header = Header { last: Some(log_id(1, index)), ..Header::default() };
    let snapshot = draft.fill(header, Box::new(|to| to.write_all(STATE)))?;
    disk.publish(&snapshot).map(|()| snapshot)
}

/// The contents of each attachment's file, and its path.
fn on_disk(dir: &Path) -> Vec<(String, PathBuf)> {
    let all = fs::read_dir(dir.join("log-1")).unwrap().map(|file| file.unwrap().path());
    let files = all.filter(|it| it.file_name().unwrap().to_string_lossy().starts_with("attach"));
    let mut found = Vec::from_iter(files.map(|it| (fs::read_to_string(&it).unwrap(), it)));
    found.sort();
    found
}

fn contents(snapshot: &Snapshot) -> Vec<Vec<u8>> {
    snapshot.verify().unwrap();
    let mut all = vec![Vec::new()];
    snapshot.body().read_to_end(&mut all[0]).unwrap();
    for attachment in &snapshot.attachments {
        all.push(vec![0; attachment.length() as usize]);
        attachment.read_at(all.last_mut().unwrap(), 0).unwrap();
    }
    all
}

#[test]
fn a_file_is_shared_by_the_snapshots_that_list_it_and_goes_with_the_last() {
    let (dir, _) = written();
    let disk = open(dir.path());
    let inode = || fs::metadata(&on_disk(dir.path())[0].1).unwrap().ino();
    let first = publish(&disk, 5, &[], b"a");
    let before = inode();
    let second = publish(&disk, 6, &first.attachments, b"bb");
    assert_eq!(inode(), before);
    publish(&disk, 7, &second.attachments[1..], b"ccc");
    assert_eq!(contents(&second), [STATE, b"a", b"bb"], "it stays readable");
    disk.close();
    drop((disk, first, second));

    fs::write(dir.path().join("log-1/attachment-of-a-crash"), "dddd").unwrap();
    let reopened = open(dir.path()).snapshot().unwrap().unwrap();
    assert_eq!(contents(&reopened), [STATE, b"bb", b"ccc"]);
    assert!(on_disk(dir.path()).iter().map(|it| &it.0).eq(["bb", "ccc"]));
}

#[test]
fn they_reach_another_node_in_pieces_of_any_size_and_a_backup_as_one_file() {
    let (dir, _) = written();
    let disk = open(dir.path());
    let snapshot = publish(&disk, 6, &publish(&disk, 5, &[], b"first").attachments, b"second");
    let whole = contents(&snapshot);
    for (piece, flipped) in [(1, None), (4, None), (1_000, None), (1, Some(7))] {
        let other = TempDir::new().unwrap();
        let other = open(other.path());
        let mut draft = other.draft().unwrap().expecting(snapshot.listed()).unwrap();
        for offset in (0..snapshot.size()).step_by(piece) {
            let mut bytes = snapshot.bytes(offset, piece as u64).unwrap();
            bytes[0] ^= u8::from(flipped == Some(offset));
            draft.write_all(&bytes).unwrap();
        }
        let arrived = draft.finish().and_then(|it| other.publish(&it));
        assert_eq!(arrived.is_err(), flipped.is_some());
        assert_eq!(
            other.snapshot().unwrap().map(|it| contents(&it)).is_some_and(|it| it == whole),
            arrived.is_ok()
        );
    }
    let mut file = tempfile::tempfile().unwrap();
    let length = io::copy(&mut snapshot.whole(), &mut file).unwrap();
    assert_eq!(contents(&Snapshot::within(file, length).unwrap()), whole);
}

#[test]
fn one_that_is_deleted_is_written_again_and_one_that_is_damaged_costs_the_log() {
    let (dir, _) = written();
    let disk = open(dir.path());
    let first = publish(&disk, 5, &[], b"a");
    fs::remove_file(&on_disk(dir.path())[0].1).unwrap();
    disk.verified_snapshot().unwrap_err();
    let second = publish(&disk, 5, &first.attachments, b"bb");
    assert_eq!(contents(&disk.verified_snapshot().unwrap().unwrap()), [STATE, b"a", b"bb"]);

    fs::write(&on_disk(dir.path())[1].1, "bB").unwrap();
    disk.verified_snapshot().unwrap_err();
    try_publish(&disk, 6, &second.attachments, b"ccc").unwrap_err();
    disk.close();
    drop(disk);
    assert_eq!(open(dir.path()).contents().last(), None);
}
