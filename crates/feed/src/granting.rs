//! Drives the protocol's grantor with a clock, and passes its vouches upstream.

use std::convert::Infallible;
use std::sync::Arc;

use inforce_protocol::node::{Grantor, SURVEY_EVERY};
use inforce_protocol::policy::Suppression;
use inforce_protocol::{
    CacheName, LeaseReply, LeaseRequest, Moment, NodeName, Position, Report, SignedRecord, Vouch,
};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::clock;
use crate::relayed::Relays;

/// Where vouches go, and what caches have said. No lock of this crate is held during a call.
pub trait Upstream: Send + Sync {
    /// The grantor has vouched. Two threads may call in the opposite order to their vouches.
    fn vouch(&self, vouch: Vouch);

    /// A cache has made this report here alone.
    fn report(&self, report: Report);

    /// N5: puts a request to the other grantors, whose replies go to [`Granting::route`].
    fn relay(&self, server: CacheName, request: LeaseRequest);

    /// `server` got no lease, because the grantor is starting.
    fn turned_away(&self, server: CacheName, request: &LeaseRequest);

    /// H2: whether the history is held.
    fn is_held(&self) -> bool;
}

/// One grantor, shared by all the links of its caches.
pub struct Granting {
    pub(crate) name: NodeName,
    pub(crate) grantor: Mutex<Grantor>,
    pub(crate) relays: Relays,
    pub(crate) upstream: Arc<dyn Upstream>,
    /// The founding records that caches are shown (H1).
    pub(crate) records: watch::Sender<Vec<SignedRecord>>,
}

impl Granting {
    /// A grantor called `name` that has just started (N4). Run [`Self::keep_time`] beside it.
    pub fn new(name: NodeName, policy: Suppression, upstream: Arc<dyn Upstream>) -> Self {
        let grantor = Mutex::new(Grantor::with_policy(clock::now(), policy));
        Self {
            name,
            grantor,
            relays: Relays::default(),
            upstream,
            records: watch::Sender::default(),
        }
    }

    /// Looks at the grantor.
    pub fn read<T>(&self, look: impl FnOnce(&Grantor, Moment) -> T) -> T {
        look(&self.grantor.lock(), clock::now())
    }

    /// Changes the grantor and vouches for what then can be, in one step (N1). The clock is read
    /// under the lock: a lease must not be timed from before a pause that preceded its grant.
    pub fn update<T>(&self, change: impl FnOnce(&mut Grantor, Moment) -> T) -> T {
        let mut grantor = self.grantor.lock();
        let now = clock::now();
        let result = change(&mut grantor, now);
        let vouch = grantor.vouch(now);
        drop(grantor);
        if let Some(vouch) = vouch {
            self.upstream.vouch(vouch);
        }
        result
    }

    /// Whether the grantor has got over its start (N4).
    pub fn is_granting(&self) -> bool {
        self.grantor.lock().is_granting()
    }

    /// The log is about to be applied up to `position`.
    pub fn expect(&self, position: Position) {
        self.grantor.lock().expect(clock::now(), position);
    }

    /// Shows these founding records to every cache, now and on each new link (H1).
    pub fn show(&self, records: Vec<SignedRecord>, serves_caches: bool) {
        self.grantor.lock().set_serves_caches(serves_caches);
        self.records.send_replace(records);
    }

    /// The records that it shows.
    pub fn shown(&self) -> Vec<SignedRecord> {
        self.records.borrow().clone()
    }

    /// Says whether replies should tell caches to prefer another feeder.
    pub fn set_slow(&self, slow: bool) {
        self.grantor.lock().set_slow(slow);
    }

    /// Keeps the replies of the node that proved to be `from`, each for the cache that asked (N5).
    pub fn route(&self, from: NodeName, replies: Vec<LeaseReply>) {
        self.relays.route(from, replies);
    }

    /// How many subscribers get their leases with the feed.
    pub fn relayed_caches(&self) -> usize {
        self.relays.count()
    }

    /// Vouches as leases run out, which no message announces. Leases carry the time in `unix_ms` (C8).
    pub async fn keep_time(self: Arc<Self>, unix_ms: impl Fn() -> u64) -> Infallible {
        loop {
            self.update(|grantor, now| {
                grantor.set_wall_clock(now, unix_ms());
                grantor.survey(now);
            });
            let now = clock::now();
            let expiry = self.grantor.lock().next_vouch_by_time(now);
            sleep(expiry.map_or(SURVEY_EVERY, |expiry| expiry.since(now).min(SURVEY_EVERY))).await;
        }
    }

    /// Takes note of what a cache has told this grantor alone, and passes it on.
    pub(crate) fn report(&self, report: Report) {
        self.upstream.report(report);
        self.update(|grantor, now| grantor.report(now, report));
    }
}
