//! The administrator: sends requests at a steady rate to any node, and records every attempt.

mod reads;
mod schedule;
mod stores;
mod trail;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use inforce_api::{
    ChangesReply, ProblemKind, WriteReply, WriteRequest,
    client::{Client, Error},
};
use inforce_checker::{
    history::{Attempt, Event, Moment, Outcome, Position, Request},
    holds::HoldsReceipt,
    store::{StoreOp, Tuple},
    ward::{Op, TRIPLES, Triple, Ward},
};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::{
    sync::oneshot,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::chance::{self, random_range, random_ratio};
use crate::verify::{clock::Clock, event_log::EventLog, names, notice::Publisher};

/// How many decided requests are kept to be sent again.
const MEMORY: usize = 256;
/// An id is promised to be remembered for an hour; this leaves time for the attempt itself.
const OLDEST_REPEAT: Duration = Duration::from_secs(55 * 60);
const RETRY_BACKOFF: Duration = Duration::from_millis(100);
/// Longer than any write may wait while the nodes are well.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the last requests have to come to an outcome.
const CLOSING_TIME: Duration = Duration::from_secs(30);

/// What the administrator sends.
#[derive(Clone, Copy, Debug, clap::Args)]
pub(crate) struct Load {
    /// Requests a second, whether or not earlier ones have been answered
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) writes: u32,
    /// Changes in the large batch that is sent every few seconds
    #[arg(long, default_value_t = 2_000)]
    pub(crate) burst: usize,
    /// Changes in a request that is sent every 20 s, while the small ones go on [default: none]
    #[arg(long)]
    pub(crate) large: Option<usize>,
    /// Independent sets of names, of up to twenty grants and links each
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(1..Ward::FIRST_STORE.into()))]
    pub(crate) wards: u32,
    /// Stores, whose tuples and models change besides
    #[arg(long, default_value_t = 4)]
    pub(crate) stores: u8,
}

/// A request as the checker knows it and as the API does.
struct Submission {
    id: u64,
    aim: (Ward, Triple),
    body: WriteRequest,
    written: Instant,
}

pub(crate) struct Administrator {
    pub(crate) publisher: Publisher,
    clock: Clock,
    event_log: EventLog,
    client: Mutex<Client>,
    decided: Mutex<Vec<Arc<Submission>>>,
    /// When the youngest of the acknowledged requests was first sent.
    youngest_success: Mutex<Moment>,
    watched: Mutex<Vec<(Position, Option<u64>)>>,
    is_closing: AtomicBool,
    never_gives_up: AtomicBool,
}

impl Administrator {
    pub(crate) fn new(
        client: Client,
        publisher: Publisher,
        clock: Clock,
        event_log: EventLog,
    ) -> Arc<Self> {
        Arc::new(Self {
            publisher,
            clock,
            event_log,
            client: client.into(),
            decided: Default::default(),
            youngest_success: Default::default(),
            watched: Default::default(),
            is_closing: Default::default(),
            never_gives_up: Default::default(),
        })
    }

    /// Talks to these nodes from now on.
    pub(crate) fn turn_to(&self, client: Client) {
        *self.client.lock() = client;
    }

    /// Sends every request until it is decided, as the product's own client does.
    pub(crate) fn never_give_up(&self) {
        self.never_gives_up.store(true, Ordering::Relaxed);
    }

    pub(crate) fn has_succeeded_since(&self, moment: Moment) -> bool {
        *self.youngest_success.lock() > moment
    }

    /// Works until `closing` completes, then sees its requests through and exports once more.
    /// Grants expire only if `timed`, since judging them takes a clock shared with the nodes.
    pub(crate) async fn work<T>(
        self: &Arc<Self>,
        load: Load,
        seed: u64,
        timed: bool,
        closing: impl Future<Output = T>,
    ) -> T {
        let watcher = tokio::spawn(self.clone().watch());
        // On a task of its own, because `closing` may block this one to start and kill processes.
        let (stop, stopped) = oneshot::channel();
        let schedule = tokio::spawn(self.clone().keep_schedule(load, seed, timed, stopped));
        let mut stores: JoinSet<()> =
            (0..load.stores).map(|store| self.clone().keep_models(store, seed)).collect();
        if load.stores > 0 {
            stores.spawn(self.clone().keep_tuples(load, seed));
        }
        let result = closing.await;
        _ = stop.send(());
        self.is_closing.store(true, Ordering::Relaxed);
        let mut tasks = schedule.await.expect("the schedule panicked");
        tasks.spawn(async { _ = stores.join_all().await });
        self.close(tasks).await;
        watcher.abort();
        self.publisher.announce(|notice| notice.over = true);
        result
    }

    async fn close(&self, tasks: JoinSet<()>) {
        // The checker reports each request that this leaves without an outcome.
        drop(timeout(CLOSING_TIME, tasks.join_all()).await);
        let last_export = async {
            while self.export().await.is_err() {
                sleep(RETRY_BACKOFF).await;
            }
        };
        if timeout(CLOSING_TIME, last_export).await.is_err() {
            self.event_log.record(&Event::Failure(self.clock.now(), "no last export".into()));
        }
        self.close_trail().await;
    }

    /// Sends a request until its fate is known. Some go to two nodes at once, and some are given
    /// up after "not applied", so that the word is put to the test. Returns whether it was decided.
    async fn pursue(self: Arc<Self>, request: Request) -> bool {
        let body = names::request(&request, self.clock);
        let written = Instant::now();
        let submission = Arc::new(Submission { id: request.id, aim: aim(&request), body, written });
        self.event_log.record(&Event::Request(request));
        self.publisher.announce(|notice| notice.set_pending(submission.aim));
        let began = self.clock.now();
        let mut in_doubt = false;
        loop {
            let copies = if random_ratio(1, 20) { 2 } else { 1 };
            let outcomes = join_all((0..copies).map(|_| self.attempt(&submission, false))).await;
            if outcomes.iter().any(|outcome| matches!(outcome, Outcome::InForce(_))) {
                let mut youngest = self.youngest_success.lock();
                *youngest = began.max(*youngest);
                break;
            }
            if outcomes.contains(&Outcome::PreconditionFailed) {
                break;
            }
            in_doubt |= outcomes.iter().any(|outcome| *outcome != Outcome::NotApplied);
            if !in_doubt && !self.never_gives_up.load(Ordering::Relaxed) && random_ratio(1, 2) {
                return false;
            }
            sleep(RETRY_BACKOFF).await;
        }
        self.remember(submission);
        true
    }

    /// Seldom replaces an old request, so that some stay for minutes.
    fn remember(&self, submission: Arc<Submission>) {
        let mut decided = self.decided.lock();
        if decided.len() < MEMORY {
            decided.push(submission);
        } else if random_ratio(1, 50) {
            decided[random_range(0..MEMORY)] = submission;
        }
    }

    /// Sends an old request again, as it was or with one more change.
    async fn repeat(self: Arc<Self>) {
        let old = self.decided.lock().choose(&mut chance::generator()).cloned();
        if let Some(submission) =
            old.filter(|submission| submission.written.elapsed() < OLDEST_REPEAT)
        {
            self.attempt(&submission, random_ratio(1, 4)).await;
        }
    }

    async fn attempt(&self, submission: &Submission, altered: bool) -> Outcome {
        let mut body = submission.body.clone();
        let is_for_stores = submission.aim.0.scope().is_some();
        if altered && is_for_stores {
            // A change to a store or a model must be alone in its request.
            body.changes.clear();
        }
        body.changes
            .extend(altered.then(|| names::grant(submission.aim.0, submission.aim.1).grant()));
        let node = self.any_node();
        let told = self.publisher.latest().told();
        let from = self.clock.now();
        let reply = node.write_once_with_receipt(0, &body).await;
        let span = self.clock.until_now(from);
        if let Ok(ChangesReply { write, holds: Some(holds), .. }) = reply {
            self.event_log.record(&Event::HoldsReceipt(HoldsReceipt {
                position: write.position.0,
                at: span.to,
                closed: holds.closed,
                unconfirmed: holds.unconfirmed - holds.revoked_earlier.unwrap_or(0),
                // A missing server has told its sessions long ago, and so excuses nothing.
                unheard_end_within_ms: holds
                    .unheard_end_within_ms
                    .filter(|_| holds.servers_unheard > holds.servers_missing.unwrap_or(0)),
            }));
        }
        let reply = reply.map(|reply| reply.write);
        if let Ok(reply) = &reply {
            self.publisher.announce(|notice| {
                if reply.position.0 > notice.told() {
                    notice.set_acknowledged(reply.token, submission.aim);
                }
            });
        }
        let outcome = outcome(reply, is_for_stores);
        let attempt =
            Attempt { request: submission.id, altered, told, span, outcome: outcome.clone() };
        self.event_log.record(&Event::Attempt(attempt));
        outcome
    }

    fn any_node(&self) -> Client {
        self.client.lock().only(random_range(0..=u16::MAX).into()).with_timeout(ATTEMPT_TIMEOUT)
    }
}

/// A question whose answer the request is likely to change.
fn aim(request: &Request) -> (Ward, Triple) {
    let any = Triple(random_range(0..TRIPLES));
    match request.changes.last() {
        Some(&(ward, Op::Grant { grant, .. } | Op::Revoke { grant })) => (ward, grant),
        Some((ward, Op::Store(StoreOp::WriteModel(it)))) => (ward.pinned(Some(it.number)), any),
        Some((ward, Op::Store(StoreOp::RetireModel(it)))) => (ward.pinned(Some(*it)), any),
        Some(&(ward, Op::Store(StoreOp::WriteTuple(it) | StoreOp::DeleteTuple(it)))) => {
            let Tuple(_, user, object) = it;
            (ward, Triple::new(user, any.action(), object))
        }
        Some(&(ward, _)) => (ward, any),
        None => Default::default(),
    }
}

fn outcome(reply: Result<WriteReply, Error>, is_for_stores: bool) -> Outcome {
    let error = match reply {
        Ok(reply) if reply.token.position == reply.position => {
            return Outcome::InForce(reply.position.0);
        }
        Ok(reply) => return Outcome::Absurd(format!("{reply:?}")),
        Err(error) => error,
    };
    match (error.kind(), error.outcome()) {
        (Some(ProblemKind::IdReused), _) => Outcome::Conflict,
        (Some(ProblemKind::PreconditionFailed), _) => Outcome::PreconditionFailed,
        (Some(ProblemKind::NotFound | ProblemKind::Conflict | ProblemKind::InvalidTuple), _)
            if is_for_stores =>
        {
            Outcome::PreconditionFailed
        }
        _ if !error.is_retryable() => Outcome::Absurd(error.to_string()),
        (_, inforce_api::Outcome::NotApplied) => Outcome::NotApplied,
        (_, inforce_api::Outcome::Unknown) => Outcome::Unknown,
    }
}
