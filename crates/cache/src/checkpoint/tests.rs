//! Checkpoints on a real disk, with cuts, damage and failures at each step.

use std::fs;

use inforce_index::{Delta, Id, Space};
use inforce_protocol::{Author, Incarnation, Position};
use tempfile::TempDir;

use super::*;

/// A cache's state and its checkpoints. At each position it names one more subject.
struct Cache {
    directory: TempDir,
    files: Files,
    checkpoints: Checkpoints,
    head: Head,
    writer: Writer,
    suppliers: Vec<CertificateId>,
}

fn name_at(position: u64) -> String {
    format!("subject-{position}")
}

impl Cache {
    /// It has written its first base.
    async fn start(seeds: Vec<NodeAddress>) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let checkpoints = Checkpoints::open(Some(directory.path()), seeds).await.unwrap();
        let mut head = Head::default();
        head.history.append(Author::Leader { term: 1, run_id: 1 });
        let mut writer = Writer::create(None, head.history.origin(), Incarnation([0; 16])).unwrap();
        writer.apply(&[], head.history.position()).unwrap();
        let files = Files::within(directory.path());
        let mut this = Self { directory, files, checkpoints, head, writer, suppliers: Vec::new() };
        this.save().await;
        this
    }

    /// Its range has so many sections that it weighs about `megabytes`.
    fn apply(&mut self, megabytes: usize) {
        self.head.history.append(Author::Leader { term: 1, run_id: 1 });
        let position = self.head.history.position();
        let mut delta = Delta::default();
        delta.set_name(Space::Subject, Id(position.0 as u32), Some(&name_at(position.0)));
        self.checkpoints.note_range(&delta.encode(), megabytes * 44_000, &self.writer);
        self.writer.apply(&delta.encode(), position).unwrap();
    }

    fn start_saving(&mut self) {
        self.checkpoints.write_if_due(&self.head, self.suppliers.clone(), &self.writer);
    }

    async fn save(&mut self) {
        self.start_saving();
        while !self.checkpoints.is_idle() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    /// Goes on from the checkpoint, and gives its position, having seen that it holds just that state.
    async fn load(&mut self) -> Option<u64> {
        let State { head, writer, suppliers, .. } = self.checkpoints.load(None).await?;
        let Position(position) = head.history.position();
        assert_eq!(writer.position(), Position(position));
        for at in 2..20 {
            let id = writer.view().id(Space::Subject, &name_at(at));
            assert_eq!(id, (at <= position).then_some(Id(at as u32)), "at position {position}");
        }
        self.head = head;
        self.writer = writer;
        self.suppliers = suppliers;
        Some(position)
    }

    async fn apply_and_save(&mut self, times: usize) {
        for _ in 0..times {
            self.apply(2);
            self.save().await;
        }
    }

    fn base(&self) -> Vec<u8> {
        fs::read(&self.files.base).unwrap()
    }
}

#[tokio::test]
async fn deltas_are_appended_until_they_are_heavy_and_then_make_way_for_a_base() {
    let mut cache = Cache::start(Vec::new()).await;
    let first = cache.base();
    cache.apply(0);
    cache.save().await;
    assert!(!cache.files.deltas.exists());
    cache.apply_and_save(1).await;
    assert_eq!(cache.load().await, Some(3));
    cache.apply_and_save(1).await;
    assert_eq!((cache.load().await, cache.base()), (Some(4), first.clone()));
    cache.save().await;
    assert!(cache.base() != first && !cache.files.deltas.exists());
    cache.apply_and_save(1).await;
    assert_eq!(cache.load().await, Some(5));
}

#[tokio::test]
async fn a_cut_or_damage_anywhere_in_the_deltas_leaves_an_earlier_state_that_goes_on() {
    let mut cache = Cache::start(Vec::new()).await;
    cache.apply_and_save(1).await;
    let first_end = fs::read(&cache.files.deltas).unwrap().len();
    cache.apply_and_save(1).await;
    let whole = fs::read(&cache.files.deltas).unwrap();
    for at in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 1 << (at % 8);
        let expected = if at < first_end { 1 } else { 2 };
        for damaged in [&whole[..at], &flipped] {
            fs::write(&cache.files.deltas, damaged).unwrap();
            assert_eq!(cache.load().await, Some(expected), "at byte {at}");
        }
        if at % 16 == 0 {
            cache.apply(0);
            cache.apply_and_save(1).await;
            assert_eq!(cache.load().await, Some(expected + 2), "at byte {at}");
        }
    }
}

/// A crash, or release 0.3, leaves old deltas beside a new base. A disk that goes back does the opposite.
#[tokio::test]
async fn deltas_count_only_for_their_own_base() {
    let mut cache = Cache::start(Vec::new()).await;
    cache.apply_and_save(2).await;
    let old = [cache.base(), fs::read(&cache.files.deltas).unwrap()];
    cache.apply(0);
    cache.save().await;
    cache.apply_and_save(1).await;
    let new = [cache.base(), fs::read(&cache.files.deltas).unwrap()];
    for (base, deltas, position) in
        [(&old, &old, 3), (&new, &old, 4), (&old, &new, 1), (&new, &new, 5)]
    {
        fs::write(&cache.files.base, &base[0]).unwrap();
        fs::write(&cache.files.deltas, &deltas[1]).unwrap();
        assert_eq!(cache.load().await, Some(position));
    }
}

#[tokio::test]
async fn no_delta_is_appended_after_one_that_could_not_be() {
    let mut cache = Cache::start(Vec::new()).await;
    fs::create_dir(&cache.files.deltas).unwrap();
    cache.apply_and_save(1).await;
    fs::remove_dir(&cache.files.deltas).unwrap();
    cache.apply_and_save(1).await;
    assert_eq!(cache.load().await, Some(3));
}

#[tokio::test]
async fn a_base_that_somebody_has_deleted_is_written_again() {
    let mut cache = Cache::start(Vec::new()).await;
    fs::remove_file(&cache.files.base).unwrap();
    cache.apply_and_save(2).await;
    assert_eq!(cache.load().await, Some(3));
}

/// The state that is downloaded instead has position 2, which no delta brought.
#[tokio::test]
async fn the_deltas_of_a_downloaded_state_are_not_appended_to_the_last_ones_files() {
    let mut cache = Cache::start(Vec::new()).await;
    let away = cache.directory.path().join("away");
    fs::rename(&cache.files.base, &away).unwrap();
    assert_eq!(cache.load().await, None);
    fs::rename(&away, &cache.files.base).unwrap();
    let checkpoints = std::mem::take(&mut cache.checkpoints);
    cache.apply(0);
    cache.checkpoints = checkpoints;
    cache.apply_and_save(1).await;
    assert_eq!(cache.load().await, Some(3));
}

/// The new incarnation's ranges end elsewhere than the last one's, so the files would go backwards.
#[tokio::test]
async fn a_job_that_outlasts_its_incarnation_is_not_appended_to() {
    let mut cache = Cache::start(Vec::new()).await;
    let hang = Arc::clone(&cache.checkpoints.disk).lock_owned().await;
    (0..3).for_each(|_| cache.apply(0));
    cache.apply(2);
    cache.start_saving();
    assert_eq!(cache.load().await, Some(1));
    drop(hang);
    cache.save().await;
    cache.apply_and_save(1).await;
    assert_eq!(cache.load().await, Some(2));
}

/// Otherwise a relay could be revoked, and what it has supplied would stay.
#[tokio::test]
async fn the_suppliers_of_the_deltas_are_kept_with_them() {
    let mut cache = Cache::start(Vec::new()).await;
    let relay = vec![CertificateId([7; _])];
    cache.suppliers.clone_from(&relay);
    cache.apply_and_save(1).await;
    assert_eq!((cache.load().await, cache.suppliers), (Some(2), relay));
}

#[tokio::test]
async fn a_useless_checkpoint_is_not_loaded_again_although_the_disk_keeps_it() {
    let mut cache = Cache::start(Vec::new()).await;
    cache.apply_and_save(1).await;
    let base = cache.base();
    assert!(cache.load().await.is_some());
    cache.checkpoints.discard();
    while cache.files.base.exists() || cache.files.deltas.exists() {
        tokio::task::yield_now().await;
    }
    fs::write(&cache.files.base, base).unwrap();
    assert!(cache.load().await.is_none());
}

/// Opening a named pipe waits for a writer.
#[tokio::test]
async fn a_checkpoint_on_a_hung_disk_holds_up_no_load() {
    let mut cache = Cache::start(Vec::new()).await;
    let Files { base, deltas } = cache.files.clone();
    for (file, patience, expected) in [(deltas, 2_000, Some(1)), (base, 50, None)] {
        _ = fs::remove_file(&file);
        rustix::fs::mkfifoat(rustix::fs::CWD, &file, rustix::fs::Mode::RWXU).unwrap();
        cache.checkpoints.patience = Duration::from_millis(patience);
        let loaded = tokio::time::timeout(Duration::from_secs(30), cache.load()).await;
        File::options().read(true).write(true).open(file).unwrap();
        assert_eq!(loaded.expect("it waits for the disk"), expected);
    }
}

/// An address without a port fails as a name that does not resolve would, and asks no server.
#[tokio::test]
async fn a_checkpoint_is_in_doubt_if_no_seed_resolves() {
    let lost = NodeAddress { name: 1.into(), address: "lost".into() };
    let found = NodeAddress { name: 2.into(), address: "127.0.0.1:1".into() };
    let mut cache = Cache::start(vec![lost.clone(), found.clone()]).await;
    for (given, is_doubtful) in [(vec![&lost, &found], false), (vec![&lost], true)] {
        cache.checkpoints.seeds = crate::config::locate(given.into_iter()).await;
        assert_eq!(cache.checkpoints.load(None).await.unwrap().is_doubtful, is_doubtful);
    }
}

#[tokio::test]
async fn a_new_head_over_an_old_state_is_not_loaded() {
    let mut cache = Cache::start(Vec::new()).await;
    let state_at = |base: &[u8]| base.windows(8).position(|it| it == b"inforceS").unwrap();
    let old = cache.base();
    cache.apply(0);
    cache.checkpoints.make_due();
    cache.save().await;
    let new = cache.base();
    fs::write(&cache.files.base, [&new[..state_at(&new)], &old[state_at(&old)..]].concat())
        .unwrap();
    let error =
        cache.files.read(None, PATIENCE).err().expect("it would skip the changes in between");
    assert!(error.to_string().contains("is not that of its state"), "{error}");
}

/// The test holds the disk, as a system call that never returns would.
#[tokio::test]
async fn a_hung_disk_fills_no_memory_and_holds_up_no_reload() {
    let mut cache = Cache::start(Vec::new()).await;
    let Cache { checkpoints, writer, head, .. } = &mut cache;
    let rename_all = |checkpoints: &mut Checkpoints, writer: &mut Writer| {
        let mut delta = Delta::default();
        let position = writer.position().next();
        for id in 0..4_000 {
            let name = format!("{:x<1000}", format!("{position}-{id}"));
            delta.set_name(Space::Subject, Id(id), Some(&name));
        }
        checkpoints.note_range(&delta.encode(), 1, writer);
        writer.apply(&delta.encode(), position).unwrap();
    };
    rename_all(checkpoints, writer);

    let _hang = Arc::clone(&checkpoints.disk).lock_owned().await;
    checkpoints.make_due();
    checkpoints.write_if_due(head, Vec::new(), writer);
    (0..3).for_each(|_| rename_all(checkpoints, writer));
    assert!(checkpoints.unsaved.is_none(), "the deltas are still kept");
    let began = Instant::now();
    while writer.is_pinned() {
        assert!(began.elapsed() < Duration::from_secs(60), "the pin is still held");
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    checkpoints.discard();
    assert!(cache.files.base.exists(), "the cache's own thread has touched the disk");
}
