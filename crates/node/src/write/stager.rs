//! Logs the requests that are too large or too costly for one entry, on the leader.
//!
//! A [`Job`] holds the rules of staging, and does no I/O. This carries out what it asks for. A job
//! plans its request beside the log. If the result is small, one entry applies it, so many such jobs
//! run at once. Otherwise it needs the stage, which one job has at a time.
//!
//! The leader has the whole request before it begins, so the sender may die. If the leader does, the
//! stage dies with it and has changed no answer, and the request is sent to its successor.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use inforce_http::{Payer, Quotas};
use inforce_index::UsualPriority;
use inforce_log::ProposeError::NotApplied;
use inforce_state::command::Command;
use inforce_state::stage::{self, Job, Next, StageCommand, Step};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::intake::{Batch, Intake, Logged, Unlogged};
use super::scheduler::{Demand, Lane, PACING, PIECE};
use super::{Writer, wait_until_in_force};
use crate::shared_state::SharedState;

/// A request that has waited this long for its turn is refused, while its sender still listens.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// How often the leader looks for a stage that was left open.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Ten times what a piece takes.
const SLOW_ENTRY: Duration = Duration::from_millis(20);

/// The jobs that may run without the stage, each of which can keep a core busy: of one caller, of
/// those that only take access away, and of the rest.
const JOBS_A_CALLER: usize = 2;
const PROTECTIVE_JOBS: usize = 64;
const OTHER_JOBS: usize = 4;

/// The way to the thread that runs the jobs.
pub(super) struct Stager {
    shared: Arc<Shared>,
    /// Its own, since a job waits for the state's lock.
    runtime: Handle,
}

struct Shared {
    writer: Arc<Writer>,
    state: SharedState,
    intake: Intake,
    /// Each of these pairs has a line for ordinary requests, and one for protective ones.
    to_run: [Line; 2],
    /// Each lets one through, so the two kinds have the stage in turn.
    to_stage: [Line; 2],
    stage: Semaphore,
    /// For draining the log.
    drain: Semaphore,
    /// Lets one entry through that cannot be staged, and that no fuel bounds. Shared with the task
    /// that waits until a slow one is in force.
    to_log_whole: Arc<Semaphore>,
    /// A job is locked after the state.
    running: Mutex<Vec<Weak<Mutex<Job>>>>,
}

/// Lets so many through at a time. Callers take turns.
struct Line {
    callers: Quotas,
    all: Semaphore,
}

impl Line {
    fn new(each: usize, all: usize) -> Self {
        Self { callers: Quotas::new(each), all: Semaphore::new(all) }
    }

    async fn pass(&self, caller: Payer) -> impl Send + use<'_> {
        (self.callers.acquire(caller, 1).await, self.all.acquire().await)
    }
}

impl Stager {
    pub(super) fn start(
        writer: Arc<Writer>,
        state: SharedState,
        intake: Intake,
    ) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            writer,
            state,
            intake,
            to_run: [OTHER_JOBS, PROTECTIVE_JOBS].map(|all| Line::new(JOBS_A_CALLER, all)),
            to_stage: [(); 2].map(|()| Line::new(1, 1)),
            stage: Semaphore::new(1),
            drain: Semaphore::new(1),
            to_log_whole: Semaphore::new(1).into(),
            running: Mutex::default(),
        });
        let runtime = crate::runtimes::runtime("stager", 1)?;
        runtime.spawn(shared.clone().abort_abandoned_stages());
        Ok(Self { shared, runtime })
    }

    pub(super) fn push(&self, batch: Batch) {
        let shared = self.shared.clone();
        self.runtime.spawn(async move {
            let mut unanswered = Some(batch);
            if let (Err(why), Some(batch)) = (shared.run(&mut unanswered).await, unanswered) {
                batch.refuse(why);
            }
        });
    }

    /// G6: for each of `entries`, whether it must wait until a staged request has applied.
    pub(super) fn holds_back(&self, entries: &[Bytes]) -> Vec<bool> {
        let mut held_back = vec![false; entries.len()];
        self.shared.running.lock().retain(|job| {
            let Some(job) = job.upgrade() else { return false };
            let job = job.lock();
            held_back.iter_mut().zip(entries).for_each(|(is, entry)| *is |= job.holds_back(entry));
            true
        });
        held_back
    }
}

impl Shared {
    /// A job that fails, or whose leader does, leaves its pieces behind.
    async fn abort_abandoned_stages(self: Arc<Self>) {
        loop {
            sleep(POLL_INTERVAL).await;
            if let Ok(_stage) = self.stage.try_acquire()
                && self.writer.leads()
                && self.state.lock().has_open_stage()
            {
                _ = self.intake.propose(Demand::of_node(Lane::Bulk, 1), stage::abort()).await;
            }
        }
    }

    /// Waits for a `turn`, and then looks whether the request may still go on.
    async fn admit<T>(
        &self,
        batch: Option<&Batch>,
        turn: impl Future<Output = T>,
    ) -> Result<T, Unlogged> {
        let turn = timeout(LONGEST_WAIT, turn).await.map_err(|_| Unlogged::Overloaded)?;
        self.writer.leads().then_some(()).ok_or(Unlogged::Log(NotApplied))?;
        batch.and_then(|it| it.objection(&self.writer)).map_or(Ok(turn), Err)
    }

    /// Runs a request's job to its end, and takes the request out to answer it as soon as it can.
    async fn run(&self, unanswered: &mut Option<Batch>) -> Result<(), Unlogged> {
        let batch = unanswered.as_ref().expect("it has just come");
        let paced_until = Instant::now() + PACING;
        let demand = batch.note.demand.clone();
        let kind = usize::from(demand.lane <= Lane::Revocation);
        let caller = Payer::Caller(demand.caller.clone());
        let mut turn = Some(self.admit(Some(batch), self.to_run[kind].pass(caller.clone())).await?);
        let job = Arc::new(Mutex::new(Job::new(batch.commands[0].clone(), rand::random())));
        self.running.lock().push(Arc::downgrade(&job));
        let mut _stage = None;
        let mut drained = None;
        let mut pending = FuturesUnordered::<BoxFuture<'_, bool>>::new();
        loop {
            let next = self.next(&job);
            if !matches!(next, Next::Finish(_)) && drained.take().is_some() {
                self.intake.resume();
            }
            match next {
                Next::Stage => {
                    drop(turn.take());
                    let line = self.to_stage[kind].pass(caller.clone());
                    let stage = async { (line.await, self.stage.acquire().await) };
                    _stage = Some(self.admit(unanswered.as_ref(), stage).await?);
                }
                Next::Propose(piece) => {
                    let proposed = self.intake.propose(demand_of(&piece, paced_until), piece);
                    pending.push(Box::pin(async { proposed.await.is_ok() }));
                }
                Next::Plan(planner) => {
                    let job = job.clone();
                    let planning = spawn_blocking(move || {
                        let _priority = UsualPriority::take();
                        let plan = planner.run();
                        job.lock().planned(plan);
                    });
                    pending.push(Box::pin(async { planning.await.is_ok() }));
                }
                // Pieces change no answer, so whatever has become of them, nothing has applied.
                Next::Wait => {
                    while let Some(is_done) = pending.next().await {
                        is_done.then_some(()).ok_or(Unlogged::Log(NotApplied))?;
                    }
                }
                Next::Drain => {
                    drained = Some(self.drain.acquire().await);
                    self.intake.drain().await;
                }
                Next::Finish(entry) => {
                    let (position, reply) = match drained.take() {
                        Some(_drain) => {
                            self.intake.resume_with(entry).await.map_err(Unlogged::Log)?
                        }
                        None => self.log_whole(unanswered.as_ref(), demand.clone(), entry).await?,
                    };
                    if let Some(batch) = unanswered.take_if(|_| !reply.is_empty()) {
                        job.lock().finished();
                        batch.answer(&[Ok((position, reply))]);
                    }
                }
                Next::Done => return Ok(()),
            }
        }
    }

    /// Logs a change to a store's models, or a provider's request that moves many facts. If that was
    /// slow to apply, the caches may need as long, and the next such waits until they are done.
    async fn log_whole(&self, batch: Option<&Batch>, demand: Demand, entry: Bytes) -> Logged {
        let turn = self.admit(batch, self.to_log_whole.clone().acquire_owned()).await?;
        let began = Instant::now();
        let (position, reply) = self.intake.propose(demand, entry).await.map_err(Unlogged::Log)?;
        if began.elapsed() > SLOW_ENTRY {
            let leases = self.writer.leases.clone();
            tokio::spawn(async move {
                _ = wait_until_in_force(&leases, position).await;
                drop(turn);
            });
        }
        Ok((position, reply))
    }

    fn next(&self, job: &Mutex<Job>) -> Next {
        let state = self.state.lock();
        job.lock().next(&state)
    }
}

/// All of a stage's entries take one caller's turns, which keeps them in order. No name has a NUL.
fn demand_of(piece: &[u8], paced_until: Instant) -> Demand {
    let work = match Command::decode(piece) {
        // The request's bytes are only stored, and no cache gets them.
        Ok((Command::Stage(StageCommand::Step { step: Step::Bytes, .. }), _)) => PIECE / 16,
        Ok((Command::Stage(StageCommand::Open { .. } | StageCommand::Abort), _)) => 1,
        _ => PIECE,
    };
    Demand {
        caller: "\0".into(),
        paced_until: Some(paced_until.into_std()),
        ..Demand::of_node(Lane::Bulk, work)
    }
}
