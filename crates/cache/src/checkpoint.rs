//! The checkpoint: a copy of the state on local disk, so that a restart fetches only newer log.
//!
//! An old or damaged disk costs at most a download. The file is synced all the same, since a power
//! cut hits every server at once.

mod conveyor;
mod format;
mod impatient;

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_files::AtomicFile;
use inforce_index::Writer;
use inforce_protocol::{CertificateId, Head, NodeAddress};
use tokio::sync::Mutex;
use tokio::task::{JoinHandle, spawn_blocking};

use self::conveyor::Conveyor;
use self::format::{decode, encode};
use self::impatient::ImpatientFile;
pub(crate) use self::impatient::unless_hung;
use crate::seeds::may_lead_elsewhere;
use crate::state::State;

/// A checkpoint is due once about this much log would have to be replayed after a restart. Each
/// cache adds up to 100% of jitter, so that a fleet does not write all at once.
const REPLAY_BYTES: usize = 2 << 20;

/// The fixed cost of replaying a range, in bytes of delta that would take as long.
const RANGE_OVERHEAD: usize = 64;

/// The cooldown after a checkpoint, as a multiple of the time that writing it took.
const COOLDOWN_FACTOR: u32 = 4;

/// A disk that takes this long over one step of a start is taken to have hung.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);

/// The checkpoint in one data directory, which this process owns.
#[derive(Default)]
pub(crate) struct Checkpoints {
    file: Option<PathBuf>,
    _lock: Option<File>,
    seeds: Arc<[NodeAddress]>,
    /// Keeps writing and deleting the file in the order in which they were asked for.
    disk: Arc<Mutex<()>>,
    /// How long a load waits for the disk at a time.
    patience: Duration,
    /// Set once a checkpoint has proved useless: on a read-only disk it is still there.
    discarded: bool,
    bytes_until_due: usize,
    /// Ends when the last checkpoint is written and its cooldown is over.
    busy: Option<JoinHandle<()>>,
}

impl Checkpoints {
    /// No directory means no checkpoints. Unless one is loaded, the first is due at once.
    ///
    /// Fails if another cache has locked the directory. A bad disk only disables checkpoints.
    pub(crate) async fn open(
        directory: Option<&Path>,
        seeds: Vec<NodeAddress>,
    ) -> io::Result<Self> {
        let Some(directory) = directory else { return Ok(Self::default()) };
        let owned = directory.to_owned();
        let lock = move || {
            inforce_files::lock_dir(&owned).inspect(|_| _ = inforce_files::remove_drafts(&owned))
        };
        match unless_hung(PATIENCE, lock).await {
            Ok(lock) => Ok(Self {
                file: Some(directory.join("checkpoint")),
                _lock: Some(lock),
                seeds: seeds.into(),
                patience: PATIENCE,
                ..Self::default()
            }),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(error),
            Err(error) => {
                tracing::warn!(%error, ?directory, "no checkpoints: a restart will take longer");
                Ok(Self::default())
            }
        }
    }

    /// Loads the checkpoint into a new region, if the file exists and passes its checksum.
    pub(crate) async fn load(&mut self, path: Option<&Path>) -> Option<State> {
        let file = self.file.clone().filter(|_| !self.discarded)?;
        let file = ImpatientFile::open(file, self.patience);
        let path = path.map(Path::to_owned);
        let seeds = Arc::clone(&self.seeds);
        let loaded = spawn_blocking(move || read(file, path.as_deref(), &seeds)).await.ok()?;
        match &loaded {
            Ok(_) => self.postpone(),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(%error, "ignoring the checkpoint"),
        }
        loaded.ok()
    }

    /// Counts a range that the checkpoint lacks.
    pub(crate) fn note_range(&mut self, delta_bytes: usize) {
        self.bytes_until_due = self.bytes_until_due.saturating_sub(delta_bytes + RANGE_OVERHEAD);
    }

    /// Starts writing a checkpoint in the background, if one is due. `head` describes `writer`.
    pub(crate) fn write_if_due(
        &mut self,
        head: &Head,
        suppliers: Vec<CertificateId>,
        writer: &Writer,
    ) {
        let due =
            self.bytes_until_due == 0 && self.busy.as_ref().is_none_or(JoinHandle::is_finished);
        let Some(file) = self.file.clone().filter(|_| due) else { return };
        self.postpone();
        let head = head.clone();
        let pinned = writer.pin();
        let seeds = Arc::clone(&self.seeds);
        let disk = Arc::clone(&self.disk);
        let began = Instant::now();
        self.busy = Some(tokio::spawn(async move {
            let (loader, conveyor) = conveyor::new(pinned.footprint());
            spawn_blocking(move || encode(loader, &head, &seeds, &suppliers, pinned));
            if let Err(error) = on_disk(&disk, move || write(&file, conveyor)).await {
                tracing::warn!(%error, "could not write a checkpoint: a restart will take longer");
            }
            tokio::time::sleep(began.elapsed() * COOLDOWN_FACTOR).await;
        }));
    }

    /// The directory, if this process has been able to lock it.
    pub(crate) fn directory(&self) -> Option<&Path> {
        self.file.as_deref()?.parent()
    }

    /// Deletes the checkpoint, and makes the next one due at once.
    pub(crate) fn discard(&mut self) {
        self.discarded = true;
        self.make_due();
        let Some(file) = self.file.clone() else { return };
        let disk = Arc::clone(&self.disk);
        tokio::spawn(async move { on_disk(&disk, || fs::remove_file(file)).await });
    }

    pub(crate) fn make_due(&mut self) {
        self.bytes_until_due = 0;
    }

    fn postpone(&mut self) {
        self.bytes_until_due = rand::random_range(REPLAY_BYTES..2 * REPLAY_BYTES);
    }
}

/// Does `work` on a spare thread, since the disk may hang, once all earlier work is done.
async fn on_disk(
    disk: &Mutex<()>,
    work: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let _turn = disk.lock().await;
    spawn_blocking(work).await?
}

fn write(file: &Path, conveyor: Conveyor) -> io::Result<()> {
    let mut out = AtomicFile::create(file)?;
    conveyor.unload(&mut out)?;
    out.commit()
}

/// Loads a checkpoint for a cache that has been given `seeds`.
fn read(file: impl Read, path: Option<&Path>, seeds: &[NodeAddress]) -> io::Result<State> {
    let (state, old_seeds) = decode(file, path)?;
    Ok(State { is_doubtful: may_lead_elsewhere(seeds, &old_seeds), ..state })
}

#[cfg(test)]
mod tests {
    use inforce_index::{Delta, Id, Space};
    use inforce_protocol::{Author, Incarnation, LogPrefix, Origin};

    use super::*;

    /// A checkpoint of a state with one `name` in it, cut between its head and its state.
    fn halves(file: &Path, entries: usize, name: &str) -> (Vec<u8>, Vec<u8>) {
        let mut history = LogPrefix::default();
        (0..entries).for_each(|_| history.append(Author::Leader { term: 1, run_id: 1 }));
        let mut writer = Writer::create(None, history.origin(), Incarnation([0; 16])).unwrap();
        let mut delta = Delta::default();
        delta.set_name(Space::Subject, Id(0), Some(name));
        writer.apply(&delta.encode(), history.position()).unwrap();
        let pinned = writer.pin();
        let (loader, conveyor) = conveyor::new(pinned.footprint());
        encode(loader, &Head { history, membership: Default::default() }, &[], &[], pinned)
            .unwrap();
        write(file, conveyor).unwrap();
        assert!(read(File::open(file).unwrap(), None, &[]).is_ok());
        let mut head = fs::read(file).unwrap();
        let state = head.split_off(head.windows(8).position(|it| it == b"inforceS").unwrap());
        (head, state)
    }

    #[tokio::test]
    async fn a_useless_checkpoint_is_not_loaded_again_although_the_disk_keeps_it() {
        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().join("checkpoint");
        let mut checkpoints = Checkpoints::open(Some(directory.path()), Vec::new()).await.unwrap();
        let (head, state) = halves(&file, 1, "ana");
        assert!(checkpoints.load(None).await.is_some());
        checkpoints.discard();
        while file.exists() {
            tokio::task::yield_now().await;
        }
        fs::write(&file, [head, state].concat()).unwrap();
        assert!(checkpoints.load(None).await.is_none());
    }

    /// Opening a named pipe waits for a writer.
    #[tokio::test]
    async fn a_checkpoint_on_a_hung_disk_holds_up_no_load() {
        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().join("checkpoint");
        rustix::fs::mkfifoat(rustix::fs::CWD, &file, rustix::fs::Mode::RWXU).unwrap();
        let checkpoints = Checkpoints::open(Some(directory.path()), Vec::new()).await.unwrap();
        let mut checkpoints = Checkpoints { patience: Duration::from_millis(50), ..checkpoints };
        let loaded = tokio::time::timeout(Duration::from_secs(30), checkpoints.load(None)).await;
        File::options().read(true).write(true).open(file).unwrap();
        assert!(loaded.expect("it waits for the disk").is_none());
    }

    /// An address without a port fails as a name that does not resolve would, and asks no server.
    #[tokio::test]
    async fn a_checkpoint_is_in_doubt_if_no_seed_resolves() {
        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().join("checkpoint");
        let lost = NodeAddress { name: 1.into(), address: "lost".into() };
        let found = NodeAddress { name: 2.into(), address: "127.0.0.1:1".into() };
        let writer = Writer::create(None, LogPrefix::default().origin(), Incarnation([0; 16]));
        let writer = writer.unwrap();
        let pinned = writer.pin();
        let (loader, conveyor) = conveyor::new(pinned.footprint());
        encode(loader, &Head::default(), &[lost.clone(), found.clone()], &[], pinned).unwrap();
        write(&file, conveyor).unwrap();
        for (given, is_doubtful) in [(vec![&lost, &found], false), (vec![&lost], true)] {
            let seeds = crate::config::locate(given.into_iter()).await;
            let state = read(File::open(&file).unwrap(), None, &seeds).unwrap();
            assert_eq!(state.is_doubtful, is_doubtful);
        }
    }

    #[test]
    fn a_new_head_over_an_old_state_is_not_loaded() {
        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().join("checkpoint");
        let (_, old_state) = halves(&file, 1, "ana");
        let (new_head, _) = halves(&file, 2, "bo");
        fs::write(&file, [new_head, old_state].concat()).unwrap();
        let error = read(File::open(file).unwrap(), None, &[])
            .err()
            .expect("it would skip the changes in between");
        assert!(error.to_string().contains("is not that of its state"), "{error}");
    }

    /// The test holds the disk, as a system call that never returns would.
    #[tokio::test]
    async fn a_hung_disk_neither_fills_the_region_nor_holds_up_a_reload() {
        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().join("checkpoint");
        let mut checkpoints = Checkpoints::open(Some(directory.path()), Vec::new()).await.unwrap();
        halves(&file, 1, "ana");
        let mut writer = Writer::create(None, Origin(1), Incarnation([0; 16])).unwrap();
        let rename_all = |writer: &mut Writer| {
            let mut delta = Delta::default();
            let position = writer.position().next();
            for id in 0..4_000 {
                let name = format!("{:x<1000}", format!("{position}-{id}"));
                delta.set_name(Space::Subject, Id(id), Some(&name));
            }
            writer.apply(&delta.encode(), position).unwrap();
        };
        rename_all(&mut writer);

        let _hang = Arc::clone(&checkpoints.disk).lock_owned().await;
        checkpoints.write_if_due(&Head::default(), Vec::new(), &writer);
        (0..3).for_each(|_| rename_all(&mut writer));
        let began = Instant::now();
        while writer.is_pinned() {
            assert!(began.elapsed() < Duration::from_secs(60), "the pin is still held");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        checkpoints.discard();
        assert!(file.exists(), "the cache's own thread has touched the disk");
    }
}
