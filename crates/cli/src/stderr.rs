//! Standard error, which must never hold up a member: a stalled collector leaves its pipe full.
//!
//! Once [`start_queue`] has been called, a thread of its own does the writing. Lines that find the
//! queue full are dropped and counted.
#![expect(clippy::disallowed_methods, reason = "this module owns standard error")]

use std::cell::Cell;
use std::io::{self, IsTerminal, Write};
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

const QUEUED_LINES: usize = 4_096;

/// How long a process that is ending waits for its last words to be taken.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
const FLUSH_POLL: Duration = Duration::from_millis(1);

static QUEUE: OnceLock<SyncSender<Vec<u8>>> = OnceLock::new();

/// The lines that are in the queue or are being written.
static UNWRITTEN: AtomicUsize = AtomicUsize::new(0);
static DROPPED: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// The queue's own thread goes past it, so that the count of dropped lines is never dropped.
    static MAY_BLOCK: Cell<bool> = const { Cell::new(false) };
}

/// Takes whole lines, each in one write.
pub(crate) struct Stderr;

impl Write for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let Some(queue) = QUEUE.get().filter(|_| !MAY_BLOCK.get()) else {
            return io::stderr().write(line);
        };
        UNWRITTEN.fetch_add(1, SeqCst);
        if queue.try_send(line.to_vec()).is_err() {
            DROPPED.fetch_add(1, SeqCst);
            UNWRITTEN.fetch_sub(1, SeqCst);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) fn is_terminal() -> bool {
    io::stderr().is_terminal()
}

/// From now on no write blocks, and the process must [`flush`] before it ends.
pub(crate) fn start_queue() -> io::Result<()> {
    let (queue, lines) = sync_channel(QUEUED_LINES);
    thread::Builder::new().name("stderr".into()).spawn(move || drain(&lines))?;
    QUEUE.get_or_init(|| queue);
    Ok(())
}

/// Waits until the queue is empty, but not for long.
pub(crate) fn flush() {
    let began = Instant::now();
    while UNWRITTEN.load(SeqCst) > 0 && began.elapsed() < FLUSH_TIMEOUT {
        thread::sleep(FLUSH_POLL);
    }
}

fn drain(lines: &Receiver<Vec<u8>>) {
    MAY_BLOCK.set(true);
    for line in lines {
        // That nobody is listening any more is no reason to fail.
        _ = io::stderr().write_all(&line);
        if UNWRITTEN.load(SeqCst) <= QUEUED_LINES / 2
            && let dropped @ 1.. = DROPPED.swap(0, SeqCst)
        {
            tracing::warn!("left out {dropped} lines, since standard error was not being read");
        }
        UNWRITTEN.fetch_sub(1, SeqCst);
    }
}
