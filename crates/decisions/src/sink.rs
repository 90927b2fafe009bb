//! One process's buffers, and the thread that empties them into the files.

use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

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

/// How long a caller waits for a flush. The disk may hang, and the process must be able to end.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(3);

/// How long the writer waits for standard error, which a stalled collector may never read.
const COMPLAINT_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Sink {
    ours: UnforkedFlag,
    source: Vec<u8>,
    buffers: [Buffer; BUFFERS],
    dropped: AtomicU64,
    writer: Mutex<Writer>,
    thread: OnceLock<Thread>,
    rounds: Arc<Rounds>,
}

/// Counts the thread's flushes, so that a caller can wait for one without touching the disk.
#[derive(Default)]
struct Rounds {
    counts: Mutex<Counts>,
    one_has_ended: Condvar,
}

#[derive(Default)]
struct Counts {
    begun: u64,
    ended: u64,
}

impl Rounds {
    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.counts.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn count<T>(&self, round: impl FnOnce() -> T) -> T {
        self.counts().begun += 1;
        let result = round();
        self.counts().ended += 1;
        self.one_has_ended.notify_all();
        result
    }

    /// Whether the round of this number ends before the `deadline`.
    fn wait_for(&self, round: u64, deadline: Instant) -> bool {
        let left = deadline.saturating_duration_since(Instant::now());
        let waited =
            self.one_has_ended.wait_timeout_while(self.counts(), left, |it| it.ended < round);
        waited.is_ok_and(|(counts, _)| counts.ended >= round)
    }
}

/// Has every line so far written, but gives up on those that are not within [`FLUSH_TIMEOUT`].
pub(crate) fn flush_in_time(sinks: &[Arc<Sink>]) {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    let rounds = Vec::from_iter(sinks.iter().map(|it| it.ask_for_flush()));
    let late =
        sinks.iter().zip(rounds).filter(|(sink, round)| !sink.rounds.wait_for(*round, deadline));
    if late.count() > 0 {
        let error = format!("its disk has not taken them within {FLUSH_TIMEOUT:?}");
        let message = complaint(&io::Error::other(error));
        Complaints::default().make(move || write_to_stderr(&message));
    }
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
            rounds: Arc::default(),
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
        let rounds = self.rounds.clone();
        let spawned = thread::Builder::new().name("inforce-log".into()).spawn(move || {
            // A round lets go of the sink before it ends, so that closing a log frees its file.
            while rounds.count(|| sink.upgrade().map(|sink| sink.flush())).is_some() {
                thread::park_timeout(FLUSH_INTERVAL);
            }
        });
        match spawned {
            Ok(writer) => _ = self.thread.set(writer.thread().clone()),
            Err(error) => write_to_stderr(&complaint(&error)),
        }
    }

    /// Returns the round that will have written every line so far. Without a thread, this writes them.
    fn ask_for_flush(&self) -> u64 {
        let Some(thread) = self.thread.get() else {
            self.flush();
            return 0;
        };
        let round = self.rounds.counts().begun + 1;
        thread.unpark();
        round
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
    use crate::DecisionLog;

    /// A write that hangs holds the writer's lock, as this does.
    #[test]
    fn a_disk_that_hangs_keeps_nobody_from_flushing_or_closing_and_gets_the_lines_afterwards() {
        let directory = tempfile::tempdir().unwrap();
        let [flushed, closed] =
            ["flushed", "closed"].map(|it| DecisionLog::new(directory.path(), it));
        // `flush_all` would meet these in other tests, so they are not registered.
        let sinks = [&flushed, &closed].map(|log| {
            let files = Files::new(log.directory.clone(), log.stream, 1 << 20);
            let sink = Arc::new(Sink::new(files).unwrap());
            sink.spawn_writer();
            log.sink.store(Some(sink.clone()));
            sink
        });
        let hanging = sinks.each_ref().map(|it| it.writer.lock().unwrap());
        [&flushed, &closed].iter().for_each(|it| it.record("check", |_| {}));
        let (done, returned) = mpsc::channel::<()>();
        let first = (sinks[0].clone(), done.clone());
        thread::spawn(move || {
            flush_in_time(&[first.0]);
            drop(first.1);
        });
        thread::spawn(move || drop((closed, done)));
        let waited = returned.recv_timeout(10 * FLUSH_TIMEOUT);
        drop(hanging);
        assert_eq!(waited, Err(mpsc::RecvTimeoutError::Disconnected), "a caller hangs");

        sinks.iter().for_each(|it| it.flush());
        for file in ["flushed-0.jsonl", "closed-0.jsonl"] {
            assert!(directory.path().join(file).metadata().unwrap().len() > 0);
        }
    }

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
