//! Drives the protocol's grantor with a clock, and passes its vouches on.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use inforce_protocol::node::{Cause, Grantor, Lateness, OwnHistory, SURVEY_EVERY};
use inforce_protocol::proof::Basis;
use inforce_protocol::{
    CacheView, Moment, NodeHolds, NodeName, Origin, Position, RelayId, SignedRecord, SiteName,
    Vouch,
};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::clock;

/// The last answer of a relay that has fallen silent is shown for this long.
const ANSWERS_KEPT_FOR: Duration = Duration::from_secs(3_600);

/// The rest of the node. No lock of the grantor's is held during a call, except in [`Self::holds`].
pub trait Cluster: Send + Sync {
    /// The grantor has vouched. Two threads may call in the opposite order to their vouches.
    fn vouch(&self, vouch: Vouch);

    /// L5: the grantor has news of holds, which must reach every node before any later vouch.
    fn holds(&self, news: NodeHolds);

    /// H2: whether the history is held.
    fn is_held(&self) -> bool;
}

/// What relays are told without having asked.
#[derive(Default)]
pub(crate) struct Notices {
    pub(crate) history: OwnHistory,
    /// The number of the last survey.
    pub(crate) survey: u64,
}

/// One relay's last answer to a survey.
#[derive(Clone, Debug)]
pub struct SurveyedCaches {
    /// Who answered.
    pub relay: RelayId,
    /// Its site, unless it is in a node.
    pub site: Option<SiteName>,
    /// When the answer came.
    pub at: Instant,
    /// Its caches at that time.
    pub caches: Arc<[CacheView]>,
    /// Whether it answers the survey that it is listed in.
    pub is_fresh: bool,
    pub(crate) survey: u64,
}

/// The answers, and how many uplinks each relay has open.
#[derive(Default)]
pub(crate) struct Surveys {
    pub(crate) answers: BTreeMap<(Option<SiteName>, RelayId), SurveyedCaches>,
    pub(crate) linked: BTreeMap<(Option<SiteName>, RelayId), usize>,
    /// Those that have missed a survey and answered none since. No survey waits for them.
    pub(crate) silent: BTreeSet<(Option<SiteName>, RelayId)>,
}

/// One grantor, shared by all the uplinks of its relays.
pub struct Granting {
    pub(crate) grantor: Mutex<Grantor>,
    /// Beside the lock, so that no vouch waits for a thread that answers a worker.
    basis: ArcSwapOption<Basis>,
    /// Beside it too, so that no vouch waits for the slow writes that ask.
    pub(crate) lateness: Mutex<Lateness>,
    cluster: Arc<dyn Cluster>,
    /// What every uplink passes on unasked.
    pub(crate) notices: watch::Sender<Notices>,
    pub(crate) surveys: watch::Sender<Surveys>,
}

impl Granting {
    /// The grantor of the node `name`, which has just started (N4). Run [`Self::keep_time`] beside it.
    pub fn new(name: NodeName, cluster: Arc<dyn Cluster>) -> Self {
        let grantor = Mutex::new(Grantor::new(clock::now(), name));
        Self {
            grantor,
            basis: ArcSwapOption::empty(),
            lateness: Mutex::default(),
            cluster,
            notices: watch::Sender::default(),
            surveys: watch::Sender::default(),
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
        let basis = grantor.basis();
        if basis != self.basis() {
            self.basis.store(basis.map(Arc::new));
        }
        if let Some(news) = grantor.holds_news() {
            self.cluster.holds(news);
        }
        drop(grantor);
        if let Some(vouch) = vouch {
            self.cluster.vouch(vouch);
        }
        result
    }

    /// Q6a: what the node may state to a worker, by [`clock::now`]. It covers every vouch that has left.
    pub fn basis(&self) -> Option<Basis> {
        self.basis.load().as_deref().copied()
    }

    /// Whether the grantor has got over its start (N4).
    pub fn is_granting(&self) -> bool {
        self.grantor.lock().is_granting()
    }

    /// The history that may be passed on, once it is known who is revoked. The state may be far
    /// behind until leases are granted, and a restore may have lost a revocation until the release (H2).
    pub fn fed_history(&self) -> Option<Origin> {
        let served = self.grantor.lock().served();
        served.filter(|_| !self.cluster.is_held())
    }

    /// Shows the records of `history` to every relay, now and on each new link (H1).
    pub fn show(&self, history: OwnHistory) {
        self.update(|grantor, _| grantor.set_serves_caches(history.serves_caches()));
        self.notices.send_modify(|it| it.history = history);
    }

    /// The records that it shows to a member which follows the history `asker`.
    pub fn shown_to(&self, asker: Option<Origin>) -> Vec<SignedRecord> {
        self.notices.borrow().history.shown_to(asker)
    }

    /// Every record that the node holds.
    pub fn records(&self) -> Vec<SignedRecord> {
        self.notices.borrow().history.all().cloned().collect()
    }

    /// Asks every relay for its caches, which costs this node nothing at any other time. One that
    /// does not answer within `patience` is listed with its last answer.
    pub async fn survey(&self, patience: Duration) -> Vec<SurveyedCaches> {
        let mut survey = 0;
        self.notices.send_modify(|it| {
            it.survey += 1;
            survey = it.survey;
        });
        let awaited = |Surveys { answers, linked, silent }: &Surveys| {
            let has_answered = |relay| answers.get(relay).is_some_and(|it| it.survey >= survey);
            let awaited = linked.keys().filter(|it| !has_answered(it) && !silent.contains(it));
            Vec::from_iter(awaited.copied())
        };
        _ = timeout(patience, self.surveys.subscribe().wait_for(|it| awaited(it).is_empty())).await;
        self.surveys.send_modify(|it| {
            it.silent.extend(awaited(it));
            it.answers.retain(|_, answer| answer.at.elapsed() < ANSWERS_KEPT_FOR);
        });
        let list =
            |it: &SurveyedCaches| SurveyedCaches { is_fresh: it.survey >= survey, ..it.clone() };
        self.surveys.borrow().answers.values().map(list).collect()
    }

    /// Whom `position` has waited for, if it has only just come into force.
    pub fn causes_of(&self, position: Position) -> Vec<Cause> {
        self.lateness.lock().of(position)
    }

    /// Vouches as leases run out, which no message announces. Leases carry the time in `unix_ms` (C8).
    pub async fn keep_time(self: Arc<Self>, unix_ms: impl Fn() -> u64) -> Infallible {
        loop {
            let late = self.update(|grantor, now| {
                grantor.set_wall_clock(now, unix_ms());
                grantor.survey(now);
                grantor.late_relays(now)
            });
            let now = clock::now();
            if !late.is_empty() {
                self.lateness.lock().note_relays(now, &late);
            }
            let expiry = self.grantor.lock().next_vouch_by_time(now);
            sleep(expiry.map_or(SURVEY_EVERY, |expiry| expiry.since(now).min(SURVEY_EVERY))).await;
        }
    }
}
