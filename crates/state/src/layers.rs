//! A node's snapshot as a base and the deltas since, so that each writes only what has changed (D12).
//!
//! A [layer] is a file that never changes, and an attachment of the snapshot. The first is the
//! *base*, which has the whole state. Each snapshot adds a *delta*, and its own file only lists the
//! layers. So the log's one rename still decides which state a disk holds, and the layers travel to
//! other nodes and into backups as any attachment does. Once the deltas weigh half as much as the base,
//! a thread writes the state of that snapshot as a new base. Snapshots go on meanwhile, so the replay
//! stays short, and the first one afterwards lists the new base and the deltas since its position.
//!
//! A delta follows from the one before it, so none may be left out. Each snapshot therefore hands its
//! [`Stack`] to the next only when it is written, and one that is handed none writes a base.

mod chunks;
mod layer;

use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, TryRecvError, sync_channel};
use std::thread;

use inforce_audit::Trail;
use inforce_ledger::{Journal, Ledger, Regions};
use inforce_log::{Extras, Occasion, Saving};
use inforce_protocol::Position;
use inforce_scim::Directory;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::chunks::{Chunks, Digest};
use self::layer::{Contents, Layer, Layout};
use crate::State;

/// No whole snapshot begins with its first byte.
const TAG: &[u8; 8] = b"Layers\0\x01";

/// Deltas that weigh this part of the base call for a new one. So a state that grows is written 3 times.
const BASE_PER_DELTAS: u64 = 2;

/// Lighter deltas are not worth a thread, however small the base is.
const LEAST_DELTAS: u64 = 64 << 10;

/// So do this many, since each is an open file.
const MOST_DELTAS: usize = 256;

/// What follows the tag in a snapshot's own file.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// Of the first attachments, from the base on. The others hold idempotency keys.
    layers: Vec<Layout>,
    /// The pieces of the state's small parts, in order.
    chunks: Vec<Digest>,
}

/// Saves and restores one state, and remembers what its last snapshot holds.
#[derive(Default)]
pub struct Layers(Arc<Mutex<Option<Stack>>>);

/// The layers of a snapshot, and what they add up to.
struct Stack {
    layers: Vec<Layer>,
    position: Position,
    contents: Contents,
    next_base: Option<NextBase>,
}

/// A base that a thread is writing. Dropping it stops the thread.
struct NextBase {
    /// How many layers it takes the place of.
    replaces: usize,
    written: Receiver<io::Result<Layer>>,
    is_dropped: Arc<AtomicBool>,
}

impl Drop for NextBase {
    fn drop(&mut self) {
        self.is_dropped.store(true, Relaxed);
    }
}

impl Layers {
    /// Pins `state`, cheaply. `trail` gives the audit trail at the same position.
    pub fn save(
        &mut self,
        state: &mut State,
        trail: impl FnOnce() -> io::Result<Trail> + Send + 'static,
        Occasion { is_anew, ask_again }: Occasion,
    ) -> Saving {
        let earlier = std::mem::take(self);
        let keys = state.attachments();
        let journal = state.ledger.turn_journal().filter(|_| !is_anew);
        let position = state.ledger.position();
        let ledger = state.ledger.snapshot();
        let directory = state.directory.clone();
        let after_ledger = state.after_ledger(Directory::default(), trail);
        let next = self.0.clone();
        let (listed, manifest) = sync_channel(1);
        let attachments = move |dir: &Path| {
            let mut small = Vec::new();
            let (regions, tables) = ledger.split(&mut small)?;
            after_ledger(&mut small)?;
            let contents = Contents { tables, directory, chunks: Chunks::of(small.into()) };
            let earlier = earlier.0.lock().take();
            let stack = match earlier.zip(journal) {
                Some((mut stack, journal)) => {
                    let has_moved = stack.position < position;
                    stack.push(dir, position, journal, contents)?;
                    if has_moved && stack.needs_base() {
                        stack.begin_base(dir, regions, ask_again)?;
                    }
                    stack
                }
                None => {
                    let base = Layer::base(dir, regions, &contents, &AtomicBool::new(false))?;
                    Stack { layers: vec![base], position, contents, next_base: None }
                }
            };
            _ = listed.send(stack.manifest());
            let mut files = Vec::from_iter(stack.layers.iter().map(|it| it.file.clone()));
            files.append(&mut keys(dir)?);
            *next.lock() = Some(stack);
            Ok(files)
        };
        Saving {
            attachments: Box::new(attachments),
            state: Box::new(move |out| {
                let manifest: Manifest = manifest.try_recv().map_err(io::Error::other)?;
                out.write_all(TAG)?;
                postcard::to_io(&manifest, out).map(drop).map_err(io::Error::other)
            }),
        }
    }

    /// Reads a snapshot of any release. The next one builds on it, if it is in layers.
    pub fn restore(&mut self, from: impl Read, mut extras: Extras) -> io::Result<(State, Trail)> {
        *self = Self::default();
        let mut from = BufReader::new(from);
        if from.fill_buf()?.first() != TAG.first() {
            return State::read_whole(from, extras);
        }
        let Manifest { layers, chunks } = Manifest::read(from)?;
        if layers.is_empty() || layers.len() > extras.attachments.len() {
            return Err(damaged("some of the snapshot's layers are missing"));
        }
        let files = extras.attachments.drain(..layers.len());
        let layers = Vec::from_iter(files.zip(layers).map(|(file, layout)| Layer { file, layout }));
        let (regions, contents) = layer::load(&layers, &chunks)?;
        let mut small = contents.chunks.bytes();
        let ledger = Ledger::join(&mut small, contents.tables.clone(), regions);
        let ledger = ledger.map_err(io::Error::other)?;
        let position = ledger.position();
        let directory = Some(contents.directory.clone());
        let restored = State::read_after_ledger(ledger, directory, small, extras)?;
        *self.0.lock() = Some(Stack { layers, position, contents, next_base: None });
        Ok(restored)
    }
}

impl Manifest {
    fn read(mut from: impl Read) -> io::Result<Self> {
        let mut bytes = Vec::new();
        from.read_to_end(&mut bytes)?;
        match bytes.strip_prefix(TAG).map(postcard::take_from_bytes) {
            Some(Ok((manifest, []))) => Ok(manifest),
            _ => Err(damaged("the snapshot is damaged, or a newer release has written it")),
        }
    }
}

impl Stack {
    /// Adds the delta that leads to `contents`, and puts a new base in its place if one is ready.
    fn push(
        &mut self,
        dir: &Path,
        position: Position,
        journal: Journal,
        contents: Contents,
    ) -> io::Result<()> {
        self.layers.push(Layer::delta(dir, journal, &self.contents, &contents)?);
        self.position = position;
        self.contents = contents;
        let Some(next) = &self.next_base else { return Ok(()) };
        match next.written.try_recv() {
            Err(TryRecvError::Empty) => return Ok(()),
            Err(TryRecvError::Disconnected) => return Err(io::Error::other("no base was written")),
            Ok(base) => _ = self.layers.splice(..next.replaces, [base?]),
        }
        self.next_base = None;
        Ok(())
    }

    fn needs_base(&self) -> bool {
        let (base, deltas) = self.layers.split_first().expect("there is a base");
        let weight: u64 = deltas.iter().map(|it| it.layout.weight).sum();
        let is_heavy = weight >= LEAST_DELTAS.max(base.layout.weight / BASE_PER_DELTAS);
        self.next_base.is_none() && (is_heavy || deltas.len() >= MOST_DELTAS)
    }

    /// The `regions` must be those of the last layer's position.
    fn begin_base(
        &mut self,
        dir: &Path,
        regions: Regions,
        when_written: Box<dyn FnOnce() + Send>,
    ) -> io::Result<()> {
        let (done, written) = sync_channel(1);
        let is_dropped = Arc::<AtomicBool>::default();
        let stop = is_dropped.clone();
        let dir = dir.to_owned();
        let contents = self.contents.clone();
        thread::Builder::new().name("base".into()).spawn(move || {
            if done.send(Layer::base(&dir, regions, &contents, &stop)).is_ok() {
                when_written();
            }
        })?;
        self.next_base = Some(NextBase { replaces: self.layers.len(), written, is_dropped });
        Ok(())
    }

    fn manifest(&self) -> Manifest {
        let layers = self.layers.iter().map(|it| it.layout).collect();
        Manifest { layers, chunks: self.contents.chunks.digests().collect() }
    }
}

fn damaged(why: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}
