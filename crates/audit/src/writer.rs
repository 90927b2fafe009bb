//! The thread that writes the audit trail, asynchronously behind the log's state machine.
//!
//! Nothing is lost by lagging: until a snapshot holds the trail, the log holds what it is made
//! from, and a snapshot waits for the writer.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::thread::{self, Thread};
use std::time::Duration;

use inforce_index::{Lowered, UsualPriority};
use inforce_protocol::Position;
use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;

use crate::record::TrailInput;
use crate::{Reader, SegmentStore, Trail};

/// Backpressure: past this, writes wait for the trail's disk rather than fill the memory.
const MAX_BACKLOG_BYTES: usize = 256 << 20;

/// The thread rests for this long after its work, unless somebody waits for it. Waking it for each write
/// would cost several times what the writing does.
const REST: Duration = Duration::from_millis(50);

/// The state machine's end of the trail. Its calls take effect in the order that they were made.
pub struct TrailWriter {
    jobs: mpsc::Sender<Job>,
    backlog: Arc<Backlog>,
    thread: Thread,
    lowered: Lowered,
}

/// The readers' end of the trail.
#[derive(Clone)]
pub struct SharedTrail {
    trail: watch::Receiver<Trail>,
    store: SegmentStore,
    backlog: Arc<Backlog>,
    thread: Thread,
}

enum Job {
    Record { inputs: Vec<TrailInput>, through: Position, weight: usize },
    Copy(mpsc::Sender<Trail>),
    Replace(Box<Trail>),
    Call(Box<dyn FnOnce() + Send>),
}

#[derive(Default)]
struct Backlog {
    queued_bytes: AtomicUsize,
    /// The trail's position.
    written: AtomicU64,
    /// Every write takes this lock, so the thread takes it only when the backlog is full.
    state: Mutex<BacklogState>,
    drained: Condvar,
}

#[derive(Default)]
struct BacklogState {
    /// How far it has been given inputs, and the furthest that a reader has asked for.
    given: Position,
    wanted: Position,
    /// Why the writer has stopped.
    failure: Option<String>,
}

impl TrailWriter {
    /// Starts on an empty trail, with its segments in `dir`.
    pub fn start(dir: &Path) -> io::Result<(Self, SharedTrail)> {
        let (jobs, queue) = mpsc::channel();
        let (publish, trail) = watch::channel(Trail::default());
        let store = SegmentStore::open(dir)?;
        let backlog = Arc::<Backlog>::default();
        let its_store = store.clone();
        let its_backlog = Arc::clone(&backlog);
        let (started, lowered) = mpsc::channel();
        let thread = thread::Builder::new().name("audit".into()).spawn(move || {
            let priority = UsualPriority::take();
            _ = started.send(priority.lowered());
            if let Err(error) = work(&queue, &publish, &its_store, &its_backlog) {
                its_backlog.state.lock().failure = Some(error.to_string());
                its_backlog.drained.notify_all();
            }
        })?;
        let thread = thread.thread().clone();
        let lowered = lowered.recv().map_err(io::Error::other)?;
        let writer = Self { jobs, backlog: Arc::clone(&backlog), thread: thread.clone(), lowered };
        Ok((writer, SharedTrail { trail, store, backlog, thread }))
    }

    /// Hands over all the inputs up to position `through`.
    pub fn record(&self, inputs: Vec<TrailInput>, through: Position) {
        let weight = size_of::<Job>() + inputs.iter().map(TrailInput::weight).sum::<usize>();
        let Backlog { queued_bytes, state, drained, .. } = &*self.backlog;
        let is_full = || queued_bytes.load(SeqCst) > MAX_BACKLOG_BYTES;
        if is_full() {
            let must_wait = |it: &mut BacklogState| is_full() && it.failure.is_none();
            self.lowered.hurry(|| drained.wait_while(&mut state.lock(), must_wait));
        }
        queued_bytes.fetch_add(weight, SeqCst);
        let mut state = state.lock();
        // Under the lock, so that a reader who is not seen here wakes the thread after this job has come.
        _ = self.jobs.send(Job::Record { inputs, through, weight });
        if std::mem::replace(&mut state.given, through) < state.wanted {
            self.thread.unpark();
        }
    }

    /// Whether the trail has been written up to `position`. It never waits.
    pub fn has_written(&self, position: Position) -> bool {
        self.backlog.written.load(SeqCst) >= position.0
    }

    /// Waits until all so far is written.
    pub fn flush(&self) -> io::Result<()> {
        self.lowered.hurry(|| self.copy()().map(drop))
    }

    /// Has the thread run `call` once it has written all so far, and before it writes any more.
    pub fn then(&self, call: impl FnOnce() + Send + 'static) {
        self.send(Job::Call(Box::new(call)));
    }

    /// The trail as of now, for a snapshot. The function waits until its segments are durable.
    pub fn copy(&self) -> impl FnOnce() -> io::Result<Trail> + Send + use<> {
        let (reply, copy) = mpsc::channel();
        self.send(Job::Copy(reply));
        let backlog = Arc::clone(&self.backlog);
        move || copy.recv().map_err(|_| backlog.failure())
    }

    /// Goes on from a snapshot's trail.
    pub fn replace(&self, trail: Trail) {
        self.send(Job::Replace(Box::new(trail)));
    }

    /// A writer that has stopped says so through [`SharedTrail::stopped`], and fails every snapshot.
    fn send(&self, job: Job) {
        _ = self.jobs.send(job);
        self.thread.unpark();
    }
}

fn work(
    queue: &mpsc::Receiver<Job>,
    publish: &watch::Sender<Trail>,
    store: &SegmentStore,
    backlog: &Backlog,
) -> io::Result<()> {
    let mut trail = Trail::default();
    let after_a_rest = |_| {
        thread::park_timeout(REST);
        queue.recv()
    };
    while let Ok(job) = queue.try_recv().or_else(after_a_rest) {
        match job {
            Job::Record { inputs, through, weight } => {
                trail.advance(inputs, through, store)?;
                if backlog.queued_bytes.fetch_sub(weight, SeqCst) > MAX_BACKLOG_BYTES {
                    let _state = backlog.state.lock();
                    backlog.drained.notify_all();
                }
            }
            Job::Call(call) => call(),
            Job::Copy(reply) => drop(reply.send(trail.clone())),
            Job::Replace(restored) => {
                trail = *restored;
                store.discard_through(trail.trimmed().position)?;
            }
        }
        backlog.written.store(trail.position.0, SeqCst);
        publish.send_replace(trail.clone());
    }
    Ok(())
}

impl Backlog {
    fn failure(&self) -> io::Error {
        let why =
            self.state.lock().failure.clone().unwrap_or_else(|| "its thread has ended".into());
        io::Error::other(format!("cannot write the audit trail: {why}"))
    }
}

impl SharedTrail {
    /// The trail as far as it has been written.
    pub fn latest(&self) -> Reader {
        Reader::new(self.trail.borrow().clone(), self.store.clone())
    }

    /// The trail once it has been written up to `position`.
    pub async fn through(&self, position: Position) -> io::Result<Reader> {
        {
            let wanted = &mut self.backlog.state.lock().wanted;
            *wanted = position.max(*wanted);
        }
        if self.trail.borrow().position < position {
            self.thread.unpark();
        }
        let written = self.trail.clone().wait_for(|trail| trail.position >= position).await.is_ok();
        if written { Ok(self.latest()) } else { Err(self.backlog.failure()) }
    }

    /// Returns if the trail can no longer be written, as when the disk is full.
    pub async fn stopped(&self) -> io::Error {
        let mut trail = self.trail.clone();
        while trail.changed().await.is_ok() {
            // Waking for every write would cost more than noticing a little later.
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        if self.backlog.state.lock().failure.is_none() {
            // It was only dropped, as when the log stops, and must not hide the reason for that.
            std::future::pending::<()>().await;
        }
        self.backlog.failure()
    }

    /// The sealed segments.
    pub fn store(&self) -> &SegmentStore {
        &self.store
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};
    use std::time::Instant;

    use rustix::process::{getpriority_process, setpriority_process};

    use super::*;

    /// Without the privilege to raise it, every priority is the usual one.
    #[test]
    fn the_thread_has_its_priority_back_for_as_long_as_the_machine_waits_for_it() {
        let nice = || getpriority_process(None).unwrap();
        let fill = |writer: &TrailWriter| {
            let weight = MAX_BACKLOG_BYTES + 1;
            writer.backlog.queued_bytes.fetch_add(weight, SeqCst);
            writer.send(Job::Record { inputs: Vec::new(), through: Position(1), weight });
            writer.record(Vec::new(), Position(2));
        };
        let waits: [fn(&TrailWriter); 2] = [fill, |writer| writer.flush().unwrap()];
        let machine = thread::spawn(move || {
            _ = setpriority_process(None, -5);
            let raised = nice();
            for wait in waits {
                let dir = tempfile::tempdir().unwrap();
                let (writer, _) = TrailWriter::start(dir.path()).unwrap();
                let (tell, told) = mpsc::channel();
                let tell_again = tell.clone();
                writer.then(move || {
                    let began = Instant::now();
                    while nice() != raised && began.elapsed() < Duration::from_secs(10) {
                        thread::sleep(Duration::from_millis(1));
                    }
                    tell.send(nice()).unwrap();
                });
                wait(&writer);
                writer.then(move || tell_again.send(nice()).unwrap());
                assert_eq!(Vec::from_iter(told), [raised, raised.max(0)]);
            }
        });
        machine.join().unwrap();
    }

    #[test]
    fn a_writer_that_is_dropped_has_not_failed() {
        let dir = tempfile::tempdir().unwrap();
        let (_, shared) = TrailWriter::start(dir.path()).unwrap();
        while shared.trail.has_changed().is_ok() {
            std::thread::yield_now();
        }
        let mut context = Context::from_waker(Waker::noop());
        assert!(pin!(shared.stopped()).poll(&mut context).is_pending());
    }
}
