//! Where other threads take and end holds. It outlasts the cache's incarnations.

use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use inforce_index::relate::Unanswerable;
use inforce_index::{Asks, boottime};
use inforce_protocol::{Blame, GRACE_PERIOD, HOLDS_CURRENT_FOR, Moment, Position};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::leftovers::Leftovers;
use super::owner::{Census, Owner};
use super::parking::Parked;
use super::record::Record;
use super::register::{Inherited, Register};
use crate::inbox::Door;

/// A session has a grace period to notice that its stream has ended, and at most as long to close.
const SESSIONS_END_WITHIN: Duration = GRACE_PERIOD.saturating_mul(2);

/// How long an agent that stops waits for the log. If that is too short, its successor tells the nodes.
const SIGNS_OFF_WITHIN: Duration = Duration::from_secs(3);

/// An agent that stops has the register for a moment longer than its region.
const REGISTER_ATTEMPTS: u32 = 500;
const REGISTER_BACKOFF: Duration = Duration::from_millis(10);

/// Why a hold was revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RevokeReason {
    /// Its check is denied.
    Denied,
    /// The cache has had no lease for the grace period, or has stopped.
    NotCurrent,
    /// It rests on an edge whose expiry is overdue (C8).
    ExpiryOverdue,
    /// Its check has become an error.
    Unanswerable,
    /// There was no time to check it again.
    Overloaded,
}

impl RevokeReason {
    /// Every reason.
    pub const ALL: [Self; 5] =
        [Self::Denied, Self::NotCurrent, Self::ExpiryOverdue, Self::Unanswerable, Self::Overloaded];
}

/// The application must end a session.
#[derive(Clone, Copy, Debug)]
pub struct Revocation {
    /// Its hold.
    pub hold: u64,
    /// As in the hold's terms.
    pub tag: Option<u64>,
    /// The position of the write that took it away, or else the cache's.
    pub position: Position,
    /// Why.
    pub reason: RevokeReason,
}

/// How a hold is to end.
pub struct HoldTerms {
    /// Names the holds that are [abandoned](Desk::abandon) together.
    pub stream: u64,
    /// The application that listens to that stream.
    pub owner: Owner,
    /// Takes its revocation, and is dropped after that.
    pub events: Option<mpsc::UnboundedSender<Revocation>>,
    /// The application's own number for it.
    pub tag: Option<u64>,
    /// How long a write waits for the application to confirm.
    pub close_within: Duration,
}

impl HoldTerms {
    pub(super) fn is_abandoned(&self) -> bool {
        self.events.as_ref().is_none_or(mpsc::UnboundedSender::is_closed)
    }
}

/// The answer to a request for a hold.
#[derive(Clone, Copy, Debug)]
pub struct Taken {
    /// There is none if the check is denied.
    pub hold: Option<u64>,
    /// Where it was checked.
    pub position: Position,
}

/// Why a request for a hold has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HoldError {
    /// The cache is loading, or has stopped.
    NotCurrent,
    /// The server has as many holds as it can keep.
    TooMany,
    /// The check is an error.
    Unanswerable(Unanswerable),
}

pub(super) struct Taking {
    pub(super) asker: Box<dyn Asks>,
    pub(super) terms: HoldTerms,
    pub(super) reply: oneshot::Sender<Result<Taken, HoldError>>,
}

pub(super) enum Request {
    Take(Taking),
    End(Vec<u64>, oneshot::Sender<usize>),
    Abandon(u64),
    Checking(Blame),
    /// The reply comes once no session has any time left, and says whether all have ended.
    WindDown(oneshot::Sender<bool>),
}

#[derive(Default)]
struct Shared {
    /// There is none between two incarnations.
    queue: Mutex<Option<(Door, Vec<Request>)>>,
    leftovers: Mutex<Leftovers>,
    register: Mutex<Register>,
    /// Raised once the earlier agents' sessions are known.
    has_inherited: CancellationToken,
    /// The agent is about to end the streams itself, so their ends show nothing.
    is_hanging_up: AtomicBool,
    parked: Mutex<Option<Parked>>,
    record: Record,
    is_winding_down: AtomicBool,
    position: AtomicU64,
    covered_until: AtomicU64,
    standing: AtomicU64,
    revoked: [AtomicU64; RevokeReason::ALL.len()],
    unconfirmed: AtomicU64,
}

/// A handle on a cache's holds.
#[derive(Clone, Default)]
pub struct Desk(Arc<Shared>);

impl std::fmt::Debug for Desk {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Desk").field("standing", &self.standing()).finish()
    }
}

impl Desk {
    /// Checks a question and, if it is allowed, holds it. This waits without limit for a lease that
    /// covers holds (L1).
    pub async fn take(&self, asker: Box<dyn Asks>, terms: HoldTerms) -> Result<Taken, HoldError> {
        let (reply, taken) = oneshot::channel();
        self.leave(Request::Take(Taking { asker, terms, reply }));
        taken.await.unwrap_or(Err(HoldError::NotCurrent))
    }

    /// The sessions of these holds have ended. Returns zero if none of them was known.
    pub async fn end(&self, holds: Vec<u64>) -> usize {
        self.0.has_inherited.cancelled().await;
        let (reply, ended) = oneshot::channel();
        // The cache may be loading, or may begin to before it has read the request.
        let erase = || holds.iter().filter(|&&hold| self.erase(hold)).count();
        let known = erase();
        self.leave(Request::End(holds.clone(), reply));
        known.max(ended.await.unwrap_or_else(|_| erase()))
    }

    /// L9: answers for the sessions that earlier agents have left beside the `region`, which is now this one's.
    pub(crate) async fn inherit(&self, region: &Path) {
        let mut opened = Register::open(region);
        for _ in 1..REGISTER_ATTEMPTS {
            if !opened.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock) {
                break;
            }
            sleep(REGISTER_BACKOFF).await;
            opened = Register::open(region);
        }
        match opened {
            Ok(register) => *self.register() = register,
            Err(error) => tracing::warn!(%error, "cannot read the sessions beside the region"),
        }
        let inherited = self.register().inherited();
        let mut census = Census::default();
        for Inherited { hold, subject, process } in inherited {
            let owner = Owner { process: Some(process), stream: None };
            match census.has_gone(&owner) {
                true => _ = self.erase(hold),
                false => self.leftovers().add(hold, subject, Position::ZERO, owner),
            }
        }
        self.0.has_inherited.cancel();
    }

    /// L9: there is evidence that the session of `hold` has ended. Returns whether it was known.
    pub(super) fn erase(&self, hold: u64) -> bool {
        self.leftovers().remove(hold);
        self.register().remove(hold)
    }

    /// Whether the application of a session has gone.
    pub(super) fn has_gone(&self, census: &mut Census, owner: &Owner) -> bool {
        census.has_gone(owner) && (owner.process.is_some() || !self.0.is_hanging_up.load(Acquire))
    }

    /// Nobody listens to `stream` any longer, so its holds end. That confirms none of them.
    pub fn abandon(&self, stream: u64) {
        self.leave(Request::Abandon(stream));
    }

    /// L8: revokes every hold, takes no other, and gives their sessions time to end. If all do, the agent
    /// goes off the record, and so is not missed once it has stopped.
    pub async fn wind_down(&self) {
        self.0.is_winding_down.store(true, Relaxed);
        self.end_sessions().await;
        self.0.is_hanging_up.store(true, Release);
    }

    async fn end_sessions(&self) {
        if self.record().is_clear() {
            return;
        }
        let (reply, wound_down) = oneshot::channel();
        self.leave(Request::WindDown(reply));
        let have_ended = timeout(SESSIONS_END_WITHIN + HOLDS_CURRENT_FOR, wound_down).await;
        if have_ended != Ok(Ok(true))
            || timeout(SIGNS_OFF_WITHIN, self.record().until_clear()).await.is_err()
        {
            tracing::warn!(
                "stopping while on record as having sessions: no removal is verified until this \
                 agent starts again and they have ended, or an operator runs `inforce strike-off`"
            );
        }
    }

    pub(super) fn is_winding_down(&self) -> bool {
        self.0.is_winding_down.load(Relaxed)
    }

    pub(super) fn record(&self) -> &Record {
        &self.0.record
    }

    /// Has the cache's thread look at its holds.
    pub(super) fn wake(&self) {
        self.queue().iter().for_each(|(door, _)| door.ring());
    }

    /// L2: a position up to which every revocation has been sent, if holds may be said to stand now.
    pub fn current(&self) -> Option<Position> {
        let covered_until = Moment(self.0.covered_until.load(Acquire));
        (covered_until > Moment::ZERO && boottime() < covered_until + HOLDS_CURRENT_FOR)
            .then(|| Position(self.0.position.load(Acquire)))
    }

    /// The holds that stand.
    pub fn standing(&self) -> u64 {
        self.0.standing.load(Relaxed)
    }

    /// The holds that have been revoked for `reason`.
    pub fn revoked(&self, reason: RevokeReason) -> u64 {
        self.0.revoked[reason as usize].load(Relaxed)
    }

    /// The revoked holds that were not confirmed in time.
    pub fn unconfirmed(&self) -> u64 {
        self.0.unconfirmed.load(Relaxed)
    }

    fn queue(&self) -> MutexGuard<'_, Option<(Door, Vec<Request>)>> {
        self.0.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn leftovers(&self) -> MutexGuard<'_, Leftovers> {
        self.0.leftovers.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn register(&self) -> MutexGuard<'_, Register> {
        self.0.register.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn leave(&self, request: Request) {
        if let Some((door, requests)) = &mut *self.queue() {
            requests.push(request);
            if requests.len() == 1 {
                door.ring();
            }
        }
    }

    pub(super) fn open(&self, door: Door) {
        *self.queue() = Some((door, Vec::new()));
    }

    /// Keeps the requests that have been left so far.
    pub(super) fn change_door(&self, door: Door) {
        let mut queue = self.queue();
        door.ring();
        *queue = Some((door, queue.take().map(|(_, requests)| requests).unwrap_or_default()));
    }

    pub(super) fn parked(&self) -> MutexGuard<'_, Option<Parked>> {
        self.0.parked.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn close(&self) {
        self.publish(Position(self.0.position.load(Relaxed)), Moment::ZERO, 0);
        *self.queue() = None;
    }

    pub(super) fn take_requests(&self) -> Vec<Request> {
        self.queue().as_mut().map(|(_, requests)| std::mem::take(requests)).unwrap_or_default()
    }

    pub(super) fn publish(&self, position: Position, covered_until: Moment, standing: usize) {
        self.0.position.store(position.0, Release);
        self.0.covered_until.store(covered_until.0, Release);
        self.0.standing.store(standing as u64, Relaxed);
    }

    pub(super) fn count_revoked(&self, reason: RevokeReason) {
        self.0.revoked[reason as usize].fetch_add(1, Relaxed);
    }

    pub(super) fn count_unconfirmed(&self) {
        self.0.unconfirmed.fetch_add(1, Relaxed);
    }
}
