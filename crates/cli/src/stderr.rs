//! Standard error, which must never hold up a member: a stalled collector leaves its pipe full.
//!
//! Once [`start_queue`] has been called, a thread of its own does the writing. Lines that find the
//! queue full are dropped and counted.
#![expect(clippy::disallowed_methods, reason = "this module owns standard error")]

use std::cell::Cell;
use std::io::{self, IsTerminal, Write};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Mutex, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

const QUEUED_LINES: usize = 4_096;

/// How long a process that is ending waits for its last words to be taken.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// How long those words wait for the lines ahead of them.
const BACKLOG_TIMEOUT: Duration = Duration::from_millis(500);
const FLUSH_POLL: Duration = Duration::from_millis(1);

static QUEUE: OnceLock<SyncSender<Vec<u8>>> = OnceLock::new();

/// The queue's other end, which its thread holds only while it waits for a line.
static BACKLOG: Mutex<Option<Receiver<Vec<u8>>>> = Mutex::new(None);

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
    _ = BACKLOG.lock().map(|mut backlog| *backlog = Some(lines));
    thread::Builder::new().name("stderr".into()).spawn(drain)?;
    QUEUE.get_or_init(|| queue);
    Ok(())
}

/// Waits until the queue is empty, but not for long.
pub(crate) fn flush() {
    await_empty(FLUSH_TIMEOUT);
}

/// Call it before saying why the process ends. That would be dropped if the queue were full, and
/// never reached if it were long, so a backlog that is not soon written is dropped instead.
pub(crate) fn make_room() {
    await_empty(BACKLOG_TIMEOUT);
    if let Ok(Some(lines)) = BACKLOG.try_lock().as_deref() {
        let dropped = lines.try_iter().take(QUEUED_LINES).count();
        DROPPED.fetch_add(dropped, SeqCst);
        UNWRITTEN.fetch_sub(dropped, SeqCst);
    }
}

fn await_empty(limit: Duration) {
    let began = Instant::now();
    while UNWRITTEN.load(SeqCst) > 0 && began.elapsed() < limit {
        thread::sleep(FLUSH_POLL);
    }
}

fn drain() {
    MAY_BLOCK.set(true);
    for line in std::iter::from_fn(|| BACKLOG.lock().ok()?.as_ref()?.recv().ok()) {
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
