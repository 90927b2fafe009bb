//! A copy of the state on local disk, so that a restart fetches only the log after it.
//!
//! It is never synced. Everything in it is checksummed, so the worst that a power cut, an old disk
//! or a damaged one can cost is a download.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use inforce_index::{Pinned, Writer};
use inforce_protocol::Head;
use tokio::task::{JoinHandle, spawn_blocking};
use xxhash_rust::xxh3::xxh3_64;

use crate::state::State;

/// The last byte is the format's version.
const MAGIC: [u8; 8] = *b"infckpt1";

const MAX_HEAD_BYTES: u64 = 1 << 20;

/// A checkpoint is due once about this much log would have to be replayed after a restart. Each
/// cache adds up to as much again, so that a fleet does not write all at once.
const REPLAY_BYTES: usize = 2 << 20;

/// What a range costs to replay besides its delta, as if in bytes.
const RANGE_OVERHEAD: usize = 64;

/// After a checkpoint, the next waits this many times as long as that one took.
const REST_FACTOR: u32 = 4;

/// One incarnation's checkpoints.
pub(crate) struct Checkpoints {
    file: Option<PathBuf>,
    bytes_until_due: usize,
    /// Ends when the last checkpoint is written and the rest after it is over.
    busy: Option<JoinHandle<()>>,
}

impl Checkpoints {
    /// Without a folder there are none. Unless one is loaded, the first is due at once.
    pub(crate) fn new(folder: Option<&Path>) -> Self {
        Self {
            file: folder.map(|folder| folder.join("checkpoint")),
            bytes_until_due: 0,
            busy: None,
        }
    }

    /// Loads the checkpoint into a new region, if there is a sound one.
    pub(crate) async fn load(&mut self, place: Option<&Path>) -> Option<State> {
        let (file, place) =
            (self.file.clone().filter(|file| file.exists())?, place.map(Path::to_owned));
        let loaded = spawn_blocking(move || read(&file, place.as_deref())).await.ok()?;
        let state =
            loaded.inspect_err(|error| tracing::warn!(%error, "ignoring the checkpoint")).ok()?;
        self.postpone();
        Some(state)
    }

    /// Counts a range that the checkpoint lacks.
    pub(crate) fn note_range(&mut self, delta_bytes: usize) {
        self.bytes_until_due = self.bytes_until_due.saturating_sub(delta_bytes + RANGE_OVERHEAD);
    }

    /// Starts writing a checkpoint in the background, if one is due. `head` describes `writer`.
    pub(crate) fn write_if_due(&mut self, head: &Head, writer: &Writer) {
        let due =
            self.bytes_until_due == 0 && self.busy.as_ref().is_none_or(JoinHandle::is_finished);
        let Some(file) = self.file.clone().filter(|_| due) else { return };
        self.postpone();
        let (head, pinned, began) = (head.clone(), writer.pin(), Instant::now());
        self.busy = Some(tokio::spawn(async move {
            if let Ok(Err(error)) = spawn_blocking(move || write(&file, &head, &pinned)).await {
                tracing::warn!(%error, "could not write a checkpoint: a restart will take longer");
            }
            tokio::time::sleep(began.elapsed() * REST_FACTOR).await;
        }));
    }

    /// Removes the checkpoint, once any that is being written has landed.
    pub(crate) async fn discard(self) {
        if let Some(busy) = self.busy {
            busy.await.ok();
        }
        self.file.and_then(|file| fs::remove_file(file).ok());
    }

    fn postpone(&mut self) {
        self.bytes_until_due = rand::random_range(REPLAY_BYTES..2 * REPLAY_BYTES);
    }
}

fn write(file: &Path, head: &Head, state: &Pinned) -> io::Result<()> {
    let draft = file.with_extension("draft");
    file.parent().map_or(Ok(()), fs::create_dir_all)?;
    let mut out = BufWriter::new(File::create(&draft)?);
    let head = postcard::to_stdvec(head).map_err(io::Error::other)?;
    for field in
        [&MAGIC[..], &(head.len() as u64).to_le_bytes(), &xxh3_64(&head).to_le_bytes(), &head]
    {
        out.write_all(field)?;
    }
    state.write_snapshot(&mut out).map_err(io::Error::other)?;
    out.flush()?;
    fs::rename(draft, file)
}

fn read(file: &Path, place: Option<&Path>) -> io::Result<State> {
    let mut from = BufReader::new(File::open(file)?);
    let mut fields = [[0; 8]; 3];
    from.read_exact(fields.as_flattened_mut())?;
    let [magic, length, checksum] = fields;
    if magic != MAGIC {
        return Err(io::Error::other("it is not a checkpoint, or one in another release's format"));
    }
    let mut head = Vec::new();
    from.by_ref().take(u64::from_le_bytes(length).min(MAX_HEAD_BYTES)).read_to_end(&mut head)?;
    if xxh3_64(&head).to_le_bytes() != checksum {
        return Err(io::Error::other("its head is damaged"));
    }
    let head = postcard::from_bytes(&head).map_err(io::Error::other)?;
    State::load(place, head, from).map_err(io::Error::other)
}
