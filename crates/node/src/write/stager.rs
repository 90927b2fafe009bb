//! Logs the requests that are too large or too costly for one entry, on the leader.
//!
//! A [`Job`] holds the rules of staging, and does no I/O. This carries out what it asks for. A job
//! plans its request beside the log. If the result is small, one entry applies it, so many such jobs
//! run at once. Otherwise it needs the stage, which one job has at a time.
//!
//! If the leader dies, the stage dies with it and has changed no answer, and the request is sent to its
//! successor. If the node that sent it falls silent, its client may give up, so it is not finished (N7).

mod holds;
mod lines;
mod pace;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use inforce_index::UsualPriority;
use inforce_log::ProposeError::NotApplied;
use inforce_state::command::Command;
use inforce_state::stage::{self, Job, Next, StageCommand, Step};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub(super) use self::holds::Holds;
use self::lines::Lines;
use self::pace::Pace;
use super::intake::{Batch, Intake, Logged, Unlogged};
use super::scheduler::{Demand, Lane, PIECE, Pacing};
use super::{HELD_BACK_PAUSE, Writer, wait_until_in_force};
use crate::shared_state::SharedState;

/// A request that has waited this long for its turn is refused, while its sender still listens.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// How often the leader looks for a stage that was left open.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Ten times what a piece takes.
const SLOW_ENTRY: Duration = Duration::from_millis(20);

/// The work of a part of a request's bytes or of a guard. It is only stored, and no cache gets it.
const STORED: usize = PIECE / 8;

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
    lines: Lines,
    /// Lets one entry through that cannot be staged, and that no fuel bounds. Shared with the task
    /// that waits until a slow one is in force.
    to_log_whole: Arc<Semaphore>,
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
            lines: Lines::default(),
            to_log_whole: Semaphore::new(1).into(),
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
}

impl Shared {
    /// A job that fails, or whose leader does, leaves its pieces behind.
    async fn abort_abandoned_stages(self: Arc<Self>) {
        loop {
            sleep(POLL_INTERVAL).await;
            if let Some(_stage) = self.lines.free_stage()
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
        let arrived = Instant::now().into_std();
        let demand = batch.note.demand.clone();
        let mut turn = Some(self.admit(Some(batch), self.lines.to_run(&demand)).await?);
        batch.take_ration(&self.writer)?;
        let mut job = Job::new(batch.commands[0].clone(), rand::random());
        let notice = self.intake.holds.notice();
        let mut stage = None;
        let mut pieces =
            Pieces { pace: Pace::new(Instant::now()), pending: FuturesUnordered::new() };
        let mut planning = None;
        loop {
            let next = job.next(|| self.state.lock());
            notice.show(&job);
            let (position, reply) = match next {
                Next::Stage => {
                    drop(turn.take());
                    let turn =
                        self.admit(unanswered.as_ref(), self.lines.to_stage(&demand)).await?;
                    stage = Some((turn, Pacing::new(arrived, Instant::now().into_std())));
                    continue;
                }
                Next::Propose(piece) => {
                    let demand = match stage {
                        Some((_, pacing)) => demand_of(&piece, pacing),
                        None => Demand { work: STORED, ..demand.clone() },
                    };
                    pieces.propose(&self.intake, demand, piece).await?;
                    continue;
                }
                Next::Plan(planner) => {
                    let is_awaited = job.hold().is_some();
                    planning = Some(spawn_blocking(move || {
                        let _priority = (!is_awaited).then(UsualPriority::take);
                        planner.run()
                    }));
                    continue;
                }
                // Pieces change no answer, so whatever has become of them, nothing has applied.
                Next::Wait => {
                    while pieces.await_one().await? {}
                    if let Some(planning) = planning.take() {
                        job.planned(planning.await.map_err(|_| Unlogged::Log(NotApplied))?);
                    }
                    continue;
                }
                Next::Yield => {
                    sleep(2 * HELD_BACK_PAUSE).await;
                    continue;
                }
                // The longer it waits, the more can spoil its plan, so it passes all bulk.
                Next::Finish(entry) => {
                    let lane = demand.lane.min(Lane::Ordinary);
                    let demand = Demand { lane, work: PIECE, ..demand.clone() };
                    self.intake.finish(unanswered.as_ref(), demand, entry).await?
                }
                Next::FinishWhole(entry) => {
                    self.log_whole(unanswered.as_ref(), demand.clone(), entry).await?
                }
                Next::Done => return Ok(()),
            };
            if let Some(batch) = unanswered.take_if(|_| !reply.is_empty()) {
                batch.answer(&[Ok((position, job.finished(reply)))]);
            }
        }
    }

    /// Logs a change to a store's models, a burst of revocations, or a request that has no plan left.
    /// If that was slow to apply, the caches may need as long, and the next such waits until they are done.
    async fn log_whole(&self, batch: Option<&Batch>, demand: Demand, entry: Bytes) -> Logged {
        let turn = self.admit(batch, self.to_log_whole.clone().acquire_owned()).await?;
        let began = Instant::now();
        let (position, reply) = self.intake.finish(batch, demand, entry).await?;
        if began.elapsed() > SLOW_ENTRY {
            let leases = self.writer.leases.clone();
            tokio::spawn(async move {
                _ = wait_until_in_force(&leases, position).await;
                drop(turn);
            });
        }
        Ok((position, reply))
    }
}

/// The pieces of one job that are on their way.
struct Pieces {
    pace: Pace,
    /// Each gives its work and how long it took, unless it failed.
    pending: FuturesUnordered<BoxFuture<'static, Option<(usize, Duration)>>>,
}

impl Pieces {
    /// Waits until the pace allows it.
    async fn propose(
        &mut self,
        intake: &Intake,
        demand: Demand,
        piece: Bytes,
    ) -> Result<(), Unlogged> {
        while !self.pace.has_room() && self.await_one().await? {}
        if self.pace.due > Instant::now() {
            sleep_until(self.pace.due).await;
        }
        let sent = Instant::now();
        let work = demand.work;
        self.pace.sent(sent, work);
        let proposed = intake.propose(demand, piece);
        self.pending
            .push(Box::pin(async move { proposed.await.ok().map(|_| (work, sent.elapsed())) }));
        Ok(())
    }

    /// Says whether there was one to wait for.
    async fn await_one(&mut self) -> Result<bool, Unlogged> {
        let Some(applied) = self.pending.next().await else { return Ok(false) };
        let (work, trip) = applied.ok_or(Unlogged::Log(NotApplied))?;
        self.pace.applied(work, trip);
        Ok(true)
    }
}

/// All of a stage's entries take one caller's turns, which keeps them in order. No name has a NUL.
fn demand_of(piece: &[u8], pacing: Pacing) -> Demand {
    let work = match Command::decode(piece) {
        Ok((
            Command::Stage(
                StageCommand::Step { step: Step::Bytes, .. } | StageCommand::Guard { .. },
            ),
            _,
        )) => STORED,
        Ok((
            Command::Stage(StageCommand::Open { .. } | StageCommand::Abort | StageCommand::Nothing),
            _,
        )) => 1,
        _ => PIECE,
    };
    Demand { caller: "\0".into(), pacing: Some(pacing), ..Demand::of_node(Lane::Bulk, work) }
}
