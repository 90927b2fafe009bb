//! Carries a checkpoint from the thread that pins the state to the thread that writes the file.
//!
//! A thread that a disk has hung cannot let go of a pin, and a pinned region grows with every change.
//! So the thread with the pin never touches the disk, and gives up once the pin costs too much.

use std::io::{self, Write};
use std::sync::mpsc::{Receiver, SyncSender, TrySendError, sync_channel};
use std::time::Duration;

use inforce_index::Footprint;

use super::format::Base;

const CHUNK_BYTES: usize = 128 << 10;
const CHUNKS_AHEAD: usize = 8;

/// How often a loader that waits for the disk looks again.
const POLL: Duration = Duration::from_millis(1);

/// The pin may keep alive this part of the state's size, or these bytes if they are more.
const HELD_ONE_IN: u64 = 4;
const HELD_AT_LEAST: u64 = 4 << 20;

/// The end is said aloud, so that a checkpoint that was given up never replaces a whole one.
enum Chunk {
    Bytes(Vec<u8>),
    End { checksum: u64 },
}

/// The end that is written to.
pub(super) struct Loader {
    chunks: SyncSender<Chunk>,
    unsent: Vec<u8>,
    pin: Footprint,
}

/// The end at the disk.
pub(super) struct Conveyor(Receiver<Chunk>);

pub(super) fn new(pin: Footprint) -> (Loader, Conveyor) {
    let (chunks, receiver) = sync_channel(CHUNKS_AHEAD);
    (Loader { chunks, unsent: Vec::new(), pin }, Conveyor(receiver))
}

/// The memory that a slow disk may cost a state of so many bytes.
pub(super) fn most_held(state_bytes: u64) -> u64 {
    (state_bytes / HELD_ONE_IN).max(HELD_AT_LEAST)
}

impl Loader {
    pub(super) fn finish(mut self, checksum: u64) -> io::Result<()> {
        self.flush()?;
        self.send(Chunk::End { checksum })
    }

    fn send(&self, mut chunk: Chunk) -> io::Result<()> {
        let most = most_held(self.pin.state_bytes());
        loop {
            match self.chunks.try_send(chunk) {
                Ok(()) => return Ok(()),
                Err(TrySendError::Full(unsent)) if self.pin.held_bytes() <= most => chunk = unsent,
                Err(_) => return Err(io::ErrorKind::BrokenPipe.into()),
            }
            std::thread::sleep(POLL);
        }
    }
}

impl Write for Loader {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.unsent.extend_from_slice(bytes);
        if self.unsent.len() >= CHUNK_BYTES {
            self.flush()?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        let bytes = std::mem::take(&mut self.unsent);
        self.send(Chunk::Bytes(bytes))
    }
}

impl Conveyor {
    /// Writes all that is loaded to `out`. Fails unless the loader finishes.
    pub(super) fn unload(self, out: &mut impl Write) -> io::Result<Base> {
        let mut bytes = 0;
        for chunk in self.0 {
            match chunk {
                Chunk::Bytes(chunk) => {
                    out.write_all(&chunk).map(|()| bytes += chunk.len() as u64)?
                }
                Chunk::End { checksum } => return Ok(Base { bytes, checksum }),
            }
        }
        Err(io::Error::other(
            "it was given up, since the disk was too slow or the state was replaced",
        ))
    }
}
