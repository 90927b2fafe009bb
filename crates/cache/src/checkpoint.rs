//! The checkpoint: a copy of the state on local disk, so that a restart fetches only newer log.
//!
//! It is a *base*, which is a whole snapshot, and the deltas that the cache has applied since. Those are
//! kept in memory until they are worth a sync, and then appended to a second file, so what a server
//! writes follows the changes and not the size of the state. One job at a time has the disk, on a spare
//! thread. Deltas are appended only where the files end with the very state that they were applied to.
//! After any failure, or any delta that was not kept, the next job therefore writes a new base.
//!
//! An old or damaged disk costs at most a download. The files are synced all the same, since a power
//! cut hits every server at once.

mod conveyor;
mod due;
mod files;
mod format;
mod impatient;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_index::{Pinned, Writer};
use inforce_protocol::{CertificateId, Head, NodeAddress};
use tokio::sync::Mutex;
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::task::spawn_blocking;

use self::due::Due;
use self::files::{Files, Saved, Unsaved};
use self::format::{Label, encode};
pub(crate) use self::impatient::unless_hung;
use crate::seeds::may_lead_elsewhere;
use crate::state::State;

/// After a base has failed, the next waits this long, and so many times as long as that one took.
const RETRY_AFTER: Duration = Duration::from_secs(10);
const RETRY_FACTOR: u32 = 4;

/// A disk that takes this long over one step of a start is taken to have hung.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);

/// The checkpoint in one data directory, which this process owns.
#[derive(Default)]
pub(crate) struct Checkpoints {
    files: Option<Files>,
    _lock: Option<File>,
    seeds: Vec<NodeAddress>,
    /// Keeps writing and deleting the files in the order in which they were asked for.
    disk: Arc<Mutex<()>>,
    /// How long a load waits for the disk at a time.
    patience: Duration,
    /// Set once a checkpoint has proved useless: on a read-only disk it is still there.
    discarded: bool,
    /// What the files held when the last job ended, if that is known.
    saved: Option<Saved>,
    /// All deltas since the last job began or the state was loaded, or else none.
    unsaved: Option<Unsaved>,
    job: Option<oneshot::Receiver<Outcome>>,
    due: Due,
    /// Whether the next base is not to wait for its deltas to grow.
    wants_base: bool,
    no_base_until: Option<Instant>,
}

/// How a job has left the files.
#[derive(Default)]
struct Outcome {
    saved: Option<Saved>,
    /// Set if it could not write a base.
    no_base_until: Option<Instant>,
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
                files: Some(Files::within(directory)),
                _lock: Some(lock),
                seeds,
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

    /// Loads the checkpoint into a new region, if its base exists and passes its checksum. Every
    /// incarnation begins with this, so no delta of the last one is kept.
    pub(crate) async fn load(&mut self, path: Option<&Path>) -> Option<State> {
        self.unsaved = None;
        let files = self.files.clone().filter(|_| !self.discarded)?;
        // A job of the last incarnation may yet add to the files, and they would not end with this state.
        let stay_as_read = self.is_idle();
        let path = path.map(Path::to_owned);
        let patience = self.patience;
        let seeds = self.seeds.clone();
        let read = move || {
            let (state, label, saved) = files.read(path.as_deref(), patience)?;
            let is_doubtful = may_lead_elsewhere(&seeds, &label.seeds);
            io::Result::Ok((State { is_doubtful, suppliers: label.suppliers, ..state }, saved))
        };
        match spawn_blocking(read).await.ok()? {
            Ok((state, saved)) => {
                self.saved = Some(saved);
                self.unsaved = stay_as_read.then(Unsaved::default);
                return Some(state);
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(%error, "ignoring the checkpoint"),
        }
        None
    }

    /// Keeps a delta of so many `sections` that `writer` is about to apply.
    pub(crate) fn note_range(&mut self, delta: &[u8], sections: usize, writer: &Writer) {
        let weight = due::weight_of(delta, sections);
        self.due.note_delta(weight);
        let most = conveyor::most_held(writer.bytes());
        self.unsaved.take_if(|it| it.deltas.len() as u64 > most);
        if let Some(unsaved) = &mut self.unsaved {
            unsaved.deltas.extend_from_slice(delta);
            unsaved.weight += weight;
        }
    }

    /// Starts writing in the background, if anything is due. `head` describes `writer`.
    pub(crate) fn write_if_due(
        &mut self,
        head: &Head,
        suppliers: Vec<CertificateId>,
        writer: &Writer,
    ) {
        if self.files.is_none() || !self.is_idle() {
            return;
        }
        let now = Instant::now();
        self.due.tick(now);
        let whole = self.saved.zip(self.unsaved.as_ref());
        let is_base_due = (self.wants_base || whole.is_none_or(|it| self.due.base(&it.0)))
            && self.no_base_until.is_none_or(|until| now >= until);
        if is_base_due || whole.is_some_and(|it| self.due.appending(it.1.weight)) {
            let label = Label { head: head.clone(), seeds: self.seeds.clone(), suppliers };
            self.start_job(label, is_base_due.then(|| writer.pin()));
        }
    }

    /// The directory, if this process has been able to lock it.
    pub(crate) fn directory(&self) -> Option<&Path> {
        self.files.as_ref()?.base.parent()
    }

    /// Deletes the checkpoint, and makes the next one due at once.
    pub(crate) fn discard(&mut self) {
        self.discarded = true;
        self.unsaved = None;
        let Some(files) = self.files.clone() else { return };
        let disk = Arc::clone(&self.disk);
        tokio::spawn(async move { on_disk(&disk, move || files.remove()).await });
    }

    /// Makes a new base due at once.
    pub(crate) fn make_due(&mut self) {
        self.wants_base = true;
    }

    /// Takes the outcome of a job that has ended.
    fn is_idle(&mut self) -> bool {
        let outcome = match self.job.as_mut().map(oneshot::Receiver::try_recv) {
            None => return true,
            Some(Err(TryRecvError::Empty)) => return false,
            Some(ended) => ended.unwrap_or_default(),
        };
        self.job = None;
        self.saved = outcome.saved;
        self.wants_base |= outcome.no_base_until.is_some();
        self.no_base_until = outcome.no_base_until.or(self.no_base_until);
        true
    }

    /// Appends the deltas even before a new `base`, which takes long and may fail.
    fn start_job(&mut self, label: Label, base: Option<Pinned>) {
        let Some(files) = self.files.clone() else { return };
        let appendable = self.saved.take().zip(self.unsaved.replace(Unsaved::default()));
        self.wants_base &= base.is_none();
        let disk = Arc::clone(&self.disk);
        let (done, outcome) = oneshot::channel();
        self.job = Some(outcome);
        tokio::spawn(async move {
            let conveyor = base.map(|pinned| {
                let (loader, conveyor) = conveyor::new(pinned.footprint());
                let label = label.clone();
                spawn_blocking(move || encode(loader, &label, pinned));
                conveyor
            });
            let work = move || {
                let began = Instant::now();
                let saved = appendable
                    .and_then(|(saved, unsaved)| or_warn(files.append(saved, unsaved, label)));
                let Some(conveyor) = conveyor else {
                    return Outcome { saved, no_base_until: None };
                };
                let replaced = or_warn(files.replace_base(conveyor));
                let retry = Instant::now() + RETRY_AFTER.max(began.elapsed() * RETRY_FACTOR);
                let no_base_until = replaced.is_none().then_some(retry);
                Outcome { saved: replaced.or(saved), no_base_until }
            };
            done.send(on_disk(&disk, work).await.unwrap_or_default())
        });
    }
}

fn or_warn(written: io::Result<Saved>) -> Option<Saved> {
    let warn = |error: &io::Error| {
        tracing::warn!(%error, "could not write a checkpoint: a restart will take longer");
    };
    written.inspect_err(warn).ok()
}

/// Does `work` on a spare thread, since the disk may hang, once all earlier work is done.
async fn on_disk<T: Send + 'static>(
    disk: &Mutex<()>,
    work: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let _turn = disk.lock().await;
    spawn_blocking(work).await.ok()
}
