//! One process's buffers, and the thread that empties them into the files.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread::{self, Thread};
use std::time::Duration;

use inforce_index::UnforkedFlag;

use crate::line::Line;
use crate::rotation::{Files, write_to_stderr};

/// A caller that finds a buffer locked or full tries the next. Together they hold 40,000 checks.
const BUFFERS: usize = 32;
const BUFFER_BYTES: usize = 256 << 10;

/// Room for the line that fills a buffer, so that recording does not allocate.
const SLACK_BYTES: usize = 32 << 10;

/// A process that is killed loses this much. Waking the writer for each line would cost a check
/// a system call.
const FLUSH_INTERVAL: Duration = Duration::from_millis(100);

/// How long the writer waits for standard error, which a stalled collector may never read.
const COMPLAINT_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Sink {
    ours: UnforkedFlag,
    source: Vec<u8>,
    buffers: [Buffer; BUFFERS],
    dropped: AtomicU64,
    writer: Mutex<Writer>,
    thread: OnceLock<Thread>,
}

/// Each has a cache line to itself, or threads would slow one another.
#[repr(align(128))]
struct Buffer(Mutex<Vec<u8>>);

struct Writer {
    files: Files,
    spare: Vec<u8>,
    /// How many of the dropped lines the log itself has told of.
    reported: u64,
    is_failing: bool,
    complaints: Complaints,
}

impl Sink {
    pub(crate) fn new(files: Files) -> io::Result<Self> {
        let ours = UnforkedFlag::new()?;
        let buffer = || Vec::with_capacity(BUFFER_BYTES + SLACK_BYTES);
        ours.raise();
        Ok(Self {
            ours,
            source: Line::source(),
            buffers: std::array::from_fn(|_| Buffer(Mutex::new(buffer()))),
            dropped: AtomicU64::new(0),
            writer: Mutex::new(Writer {
                files,
                spare: buffer(),
                reported: 0,
                is_failing: false,
                complaints: Complaints::default(),
            }),
            thread: OnceLock::new(),
        })
    }

    /// False in a forked child.
    #[inline]
    pub(crate) fn is_ours(&self) -> bool {
        self.ours.is_raised()
    }

    /// The thread ends with the sink. If none can be had, the buffers fill up and drops are counted.
    pub(crate) fn spawn_writer(self: &Arc<Self>) {
        let sink = Arc::downgrade(self);
        let spawned = thread::Builder::new().name("inforce-log".into()).spawn(move || {
            while sink.upgrade().map(|sink| sink.flush()).is_some() {
                thread::park_timeout(FLUSH_INTERVAL);
            }
        });
        match spawned {
            Ok(writer) => _ = self.thread.set(writer.thread().clone()),
            Err(error) => write_to_stderr(&complaint(&error)),
        }
    }

    pub(crate) fn record(&self, event: &str, fields: impl FnOnce(&mut Line)) {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static FIRST: usize = THREADS.fetch_add(1, Relaxed) % BUFFERS);
        let (later, first) = self.buffers.split_at(FIRST.with(|first| *first));
        let mut unlocked = first.iter().chain(later).filter_map(|it| it.0.try_lock().ok());
        let Some(mut buffer) = unlocked.find(|buffer| buffer.len() < BUFFER_BYTES) else {
            return self.count_dropped(1);
        };
        Line::append(&mut buffer, &self.source, event, fields);
        if buffer.len() >= BUFFER_BYTES {
            drop(buffer);
            self.thread.get().map(Thread::unpark);
        }
    }

    pub(crate) fn count_dropped(&self, lines: u64) {
        self.dropped.fetch_add(lines, Relaxed);
    }

    pub(crate) fn dropped(&self) -> u64 {
        self.dropped.load(Relaxed)
    }

    /// Writes every line so far, and then how many were dropped. No buffer is locked during I/O.
    pub(crate) fn flush(&self) {
        let mut writer = self.writer.lock().unwrap_or_else(PoisonError::into_inner);
        for Buffer(buffer) in &self.buffers {
            if let Some(mut lines) = buffer.lock().ok().filter(|lines| !lines.is_empty()) {
                std::mem::swap(&mut *lines, &mut writer.spare);
                drop(lines);
                self.count_dropped(writer.write_spare());
            }
        }
        let dropped = self.dropped();
        let reported = writer.reported;
        if dropped > reported {
            let count = |line: &mut Line| _ = line.number("count", dropped - reported);
            Line::append(&mut writer.spare, &self.source, "dropped", count);
            if writer.write_spare() == 0 {
                writer.reported = dropped;
            }
        }
    }
}

impl Writer {
    /// Empties the spare buffer, and returns how many of its lines were lost.
    fn write_spare(&mut self) -> u64 {
        let failure = self.files.append(&self.spare).err();
        if let Some(error) = failure.as_ref().filter(|_| !self.is_failing) {
            let message = complaint(error);
            self.complaints.make(move || write_to_stderr(&message));
        }
        self.is_failing = failure.is_some();
        let lost = failure.map_or(0, |_| self.spare.iter().filter(|&&it| it == b'\n').count());
        self.spare.clear();
        lost as u64
    }
}

fn complaint(error: &io::Error) -> Vec<u8> {
    let mut message = Vec::new();
    _ = writeln!(message, "inforce: the decision log is dropping lines: {error}");
    message
}

/// Complains from a thread that can be left behind. Holds a channel that closes when that one ends.
#[derive(Default)]
struct Complaints(Option<Receiver<()>>);

impl Complaints {
    /// Does nothing while the last complaint is still stuck.
    fn make(&mut self, say: impl FnOnce() + Send + 'static) {
        if self.0.as_ref().is_none_or(|last| last.try_recv() != Err(TryRecvError::Empty)) {
            let (saying, said) = mpsc::channel();
            _ = thread::Builder::new().spawn(move || {
                say();
                drop(saying);
            });
            _ = self.0.insert(said).recv_timeout(COMPLAINT_TIMEOUT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_complaint_that_is_stuck_holds_up_nothing_and_is_not_joined_by_more() {
        let mut complaints = Complaints::default();
        let (unstick, stuck) = mpsc::channel::<()>();
        let (say, heard) = mpsc::channel();
        let again = say.clone();
        complaints.make(move || {
            _ = stuck.recv_timeout(Duration::from_secs(20));
            say.send("first").unwrap();
        });
        complaints.make(move || again.send("second").unwrap());
        drop(unstick);
        assert_eq!(Vec::from_iter(heard), ["first"]);
    }
}
