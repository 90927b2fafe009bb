//! H7: a cache or a relay that has been away hears from every address before it serves again.
//!
//! The founding wait (H4) counts on being asked. Whoever was down, stalled or starved meanwhile did not
//! ask, and old nodes that have returned may well be the first to answer. So it uses no lease until each
//! address has answered a new request, has turned a new dial away, or has been waited for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::time::ANSWERED_WITHIN;
use crate::{Moment, WallTime};

/// The founding wait has this much to spare, beside the time to ask and to be answered.
const ABSENCE: Duration = Duration::from_secs(3);

/// A busy machine wakes a thread this late.
const USUAL_LATENESS: Duration = Duration::from_millis(100);

/// How long after the first answer the [familiar](Listed::Familiar) addresses are waited for.
const STRAGGLERS_WITHIN: Duration = Duration::from_millis(250);

/// What an address is to whoever lists it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listed {
    /// A member of its history, or a relay of its site. One is often down, and old nodes keep asking
    /// their members themselves (H5), so it is waited for only briefly.
    Familiar,
    /// A node that its log does not name. Old nodes can serve only while they keep most of their own
    /// addresses, so that is where most of a new cluster is.
    Stranger,
}

/// The addresses of one cache or relay, and the roll call of them that is open, if any.
#[derive(Clone, Debug)]
pub(crate) struct RollCall<Name> {
    listed: BTreeMap<Name, Listed>,
    ticked_at: Moment,
    /// The time for which it has not run when it meant to, less that for which it has run since.
    lost: Duration,
    wall_clock: WallTime,
    open: Option<Open<Name>>,
}

#[derive(Clone, Debug)]
struct Open<Name> {
    since: Moment,
    settled: BTreeSet<Name>,
    /// For how long it has run since, and had when the first answer came.
    waited: Duration,
    first_answer: Option<Duration>,
}

impl<Name: Copy + Ord> RollCall<Name> {
    /// For one that starts, and so has been away. That its predecessor had a lease a moment ago shows
    /// nothing: the clock may have stopped since, and the predecessor may have listed other addresses.
    pub(crate) fn new(now: Moment) -> Self {
        let mut call = Self {
            listed: BTreeMap::new(),
            ticked_at: now,
            lost: Duration::ZERO,
            wall_clock: WallTime::default(),
            open: None,
        };
        call.begin(now);
        call
    }

    pub(crate) fn list(&mut self, listed: impl IntoIterator<Item = (Name, Listed)>) {
        self.listed = listed.into_iter().collect();
    }

    /// Whether leases must not be used.
    pub(crate) fn is_open(&self) -> bool {
        self.open.is_some()
    }

    /// Call it before asking for any lease, with the time at which that was `due`. Returns whether a
    /// roll call has begun or ended.
    pub(crate) fn tick(&mut self, now: Moment, due: Moment) -> bool {
        let late = now.since(due.max(self.ticked_at) + USUAL_LATENESS);
        let ran = now.since(std::mem::replace(&mut self.ticked_at, now)) - late;
        self.lost = self.lost.saturating_sub(ran) + late;
        if self.lost >= ABSENCE {
            self.begin(now);
            return true;
        }
        self.open.iter_mut().for_each(|open| open.waited += ran);
        self.open.take_if(|open| open.is_complete(&self.listed)).is_some()
    }

    /// For a machine whose clock may have stopped, the nodes' `clock` shows an absence. Call it before
    /// using the lease that brought the reading. Returns whether a roll call has begun.
    pub(crate) fn note_wall_clock(&mut self, now: Moment, clock: WallTime) -> bool {
        if clock == WallTime::default() {
            return false;
        }
        let last = std::mem::replace(&mut self.wall_clock, clock);
        let was_away =
            last != WallTime::default() && clock >= last.ahead_by(ABSENCE.as_millis() as u64);
        was_away.then(|| self.begin(now)).is_some()
    }

    /// `name` has answered a request that was `sent` then, and so has shown its founding records.
    pub(crate) fn answered(&mut self, name: Name, sent: Moment) {
        if let Some(open) = self.open.as_mut().filter(|open| sent >= open.since) {
            open.settled.insert(name);
            open.first_answer.get_or_insert(open.waited);
        }
    }

    /// A dial that `began` then has shown that `name` is not at its address.
    pub(crate) fn turned_away(&mut self, name: Name, began: Moment) {
        if let Some(open) = self.open.as_mut().filter(|open| began >= open.since) {
            open.settled.insert(name);
        }
    }

    fn begin(&mut self, now: Moment) {
        self.lost = Duration::ZERO;
        self.open = Some(Open {
            since: now,
            settled: BTreeSet::new(),
            waited: Duration::ZERO,
            first_answer: None,
        });
    }
}

impl<Name: Ord> Open<Name> {
    fn is_complete(&self, listed: &BTreeMap<Name, Listed>) -> bool {
        let is_straggling =
            self.first_answer.is_some_and(|at| self.waited >= at + STRAGGLERS_WITHIN);
        self.waited >= ANSWERED_WITHIN
            || listed.iter().all(|(name, kind)| {
                self.settled.contains(name) || is_straggling && *kind == Listed::Familiar
            })
    }
}
