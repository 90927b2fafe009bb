//! Reading a space's records on several cores, for a snapshot that somebody waits for.
//!
//! Each thread takes the next run of ids, and joins a queue with the channel on which their words will
//! come. The caller empties the channels in that order. So the bytes are those that one thread would
//! write, and a slow reader holds the threads back.

use std::io::{self, Write};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Mutex, PoisonError};
use std::thread;

use super::frames::{FrameWriter, Groups, Put};
use super::write_records;
use crate::crew::Crew;
use crate::layout::state::State;
use crate::{Space, WriteError};

const IDS_AT_ONCE: u32 = 1 << 11;

/// Fewer ids take one thread a few milliseconds.
const LEAST_IDS: u32 = 1 << 16;

/// A run's words are sent about this many at a time, and so many such pieces may wait.
const PIECE_WORDS: usize = 1 << 14;
const PIECES_AHEAD: usize = 8;

struct Sender {
    unsent: Groups,
    pieces: SyncSender<Result<Groups, WriteError>>,
}

impl Sender {
    fn flush(&mut self) -> io::Result<()> {
        let sent = self.pieces.send(Ok(std::mem::take(&mut self.unsent)));
        sent.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

impl Put for Sender {
    fn put(&mut self, words: impl IntoIterator<Item = u64>) -> io::Result<()> {
        self.unsent.push(words);
        if self.unsent.words() >= PIECE_WORDS { self.flush() } else { Ok(()) }
    }
}

/// Writes the records of the ids below `limit`, with the help of up to so many `threads`.
pub(super) fn write_space(
    state: State,
    space: Space,
    limit: u32,
    threads: usize,
    frames: &mut FrameWriter<impl Write>,
) -> Result<(), WriteError> {
    if limit < LEAST_IDS || threads <= 1 {
        return write_records(state, space, 0..limit, frames);
    }
    let (queue, runs) = sync_channel(2 * threads);
    let unclaimed = Mutex::new(((0..limit).step_by(IDS_AT_ONCE as usize), queue));
    let claim = || {
        let (firsts, queue) = &mut *unclaimed.lock().unwrap_or_else(PoisonError::into_inner);
        let first = firsts.next()?;
        let (pieces, arriving) = sync_channel(PIECES_AHEAD);
        queue.send(arriving).ok()?;
        Some((first..limit.min(first + IDS_AT_ONCE), Sender { unsent: Groups::default(), pieces }))
    };
    let work = || {
        while let Some((ids, mut sender)) = claim() {
            let written = write_records(state, space, ids, &mut sender);
            _ = sender.pieces.send(written.map(|()| sender.unsent));
        }
    };
    thread::scope(|scope| {
        // It is dropped on any return, which ends the crew.
        let runs = runs;
        let crew = Crew::start(scope, threads, &work);
        if crew.is_empty() {
            return write_records(state, space, 0..limit, frames);
        }
        for piece in runs.iter().take(limit.div_ceil(IDS_AT_ONCE) as usize).flatten() {
            frames.put_all(&piece?)?;
        }
        // A thread that has panicked has left its run unfinished.
        crew.join().for_each(drop);
        Ok(())
    })
}
