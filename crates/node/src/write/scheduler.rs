//! Decides which of a node's waiting entries go to the log, and when. It does no I/O and reads no clock.
//!
//! The log applies entries in order, and so do the caches, so a lock-out waits for all the work that
//! is ahead of it. Work therefore waits here, where it can still be passed. It waits in one of four
//! [lanes](Lane), which go in the order of their urgency. Each lane has [windows](window) of its
//! own, so none waits for another's backlog, and none can starve. One window bounds the work that
//! the log has yet to apply, and one the work that is not yet in force. Within a lane, callers take
//! [turns], so each gets as much of the lane as any other.
//!
//! No one server may hold up a staged request for long, so [after a while](Pacing) its pieces pass the
//! second window. They then keep to a third, which bounds the bulk that most servers still lack.
//!
//! Work is counted in changes. An entry is given fuel in proportion to the work that it is let in
//! with, and applies nothing if that runs out, so no cost needs predicting.

#[cfg(test)]
mod tests;
mod turns;
mod window;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use self::turns::Turns;
use self::window::{Bounds, Share, Window};

/// The work of one piece of a staged request: a millisecond or two.
pub(crate) const PIECE: usize = 1_024;

/// An entry costs the log as much as this many changes, besides those that it holds.
const ENTRY: usize = 8;

/// A change is taken to have this many bytes, so a long one counts as several.
const CHANGE_BYTES: usize = 64;

/// The small writes of a lane that may be waiting for the caches. A whole burst fits, so that a
/// slow server delays it once. A cache on a link of 1 MB a second must get this much within a lease.
const BURST: usize = 24 * PIECE;

/// What a lane may have in the log: about 100 ms of work at most, however slow the disks and links.
const UNAPPLIED: Bounds = Bounds {
    least: 4 * PIECE,
    blind: 64 * PIECE,
    most: 64 * PIECE,
    queue: Duration::from_millis(3),
};

/// The bulk that may be waiting for the caches. Their ranges and reports go in rounds, so its delay
/// varies by some milliseconds with nothing queued.
const NOT_IN_FORCE: Bounds =
    Bounds { least: 2 * PIECE, blind: BURST, most: 256 * PIECE, queue: Duration::from_millis(20) };

/// The bulk that most servers may lack. Their leases queue behind it, and last 500 ms in a burst.
const LACKED_BY_MOST: Bounds = Bounds { queue: Duration::from_millis(100), ..NOT_IN_FORCE };

/// Promise 5 lets no server delay a staged request for much longer than this.
const PACING: Duration = Duration::from_secs(1);

/// What has waited this long for its turn is turned away.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(5);

/// What an entry is for, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Lane {
    /// What cannot wait even for a burst of revocations: a lock-out, an expiry, breaking the glass.
    LockOut,
    /// Any other small request that only takes access away.
    Revocation,
    /// Any other small request.
    Ordinary,
    /// Requests of many changes, and the pieces of staged requests and of sweeps.
    Bulk,
}

impl Lane {
    pub(crate) const ALL: [Self; 4] = [Self::LockOut, Self::Revocation, Self::Ordinary, Self::Bulk];
}

/// What the scheduler is told of some entries that go together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Demand {
    pub(crate) lane: Lane,
    /// Whose turn they take. The node's own name is empty.
    pub(crate) caller: Arc<str>,
    pub(crate) entries: usize,
    /// That of all the entries.
    pub(crate) work: usize,
    /// Only a piece has this.
    #[serde(skip)]
    pub(crate) pacing: Option<Pacing>,
}

/// Until when a staged request waits for which servers. After that the log alone paces it, and a server
/// that falls too far behind refuses.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pacing {
    by_slowest: Instant,
    by_median: Instant,
}

impl Pacing {
    /// A request that has waited for the stage has waited for the slowest server already. But it is one of
    /// a queue, whose overruns would add up until most servers refused, so it waits longer for those.
    pub(crate) fn new(arrived: Instant, got_stage: Instant) -> Self {
        let queued = (got_stage - arrived).min(PACING);
        Self { by_slowest: arrived + PACING, by_median: got_stage + PACING + queued }
    }
}

impl Demand {
    /// That of one entry which no client has asked for.
    pub(crate) fn of_node(lane: Lane, work: usize) -> Self {
        Self { lane, caller: "".into(), entries: 1, work, pacing: None }
    }

    /// What the entries cost the log.
    pub(crate) fn load(&self) -> usize {
        self.entries * ENTRY + self.work
    }
}

/// The work of an entry that holds so many changes and bytes.
pub(crate) fn work_of(changes: usize, bytes: usize) -> usize {
    changes.max(bytes / CHANGE_BYTES).max(1)
}

/// An entry's place in its lane's windows. The scheduler must be told when the entry has been
/// [applied](Scheduler::applied) and then when it has [ended](Scheduler::ended), or else that it was
/// [lost](Scheduler::lost).
#[must_use]
pub(crate) struct Slip {
    pub(crate) lane: Lane,
    unapplied: Share,
    not_in_force: Share,
    /// Only bulk has this, and only until it has [reached half](Scheduler::reached_half) of the servers.
    lacked_by_most: Option<Share>,
}

impl Slip {
    /// What its entries cost the log.
    pub(crate) fn load(&self) -> usize {
        self.unapplied.work
    }
}

/// Holds entries of type `T` until it is their turn.
pub(crate) struct Scheduler<T> {
    lines: [Line<T>; 4],
    lacked_by_most: Window,
}

/// One lane.
struct Line<T> {
    waiting: Turns<Waiting<T>>,
    /// The [`Demand::pacing`] of each piece that waits.
    deadlines: VecDeque<Pacing>,
    unapplied: Window,
    not_in_force: Window,
}

struct Waiting<T> {
    entry: T,
    load: usize,
    work: usize,
    since: Instant,
    is_piece: bool,
}

impl<T> Default for Scheduler<T> {
    fn default() -> Self {
        let small = || Line::new(UNAPPLIED, Bounds { least: BURST, most: BURST, ..NOT_IN_FORCE });
        let bulk = Line::new(UNAPPLIED, NOT_IN_FORCE);
        Self {
            lines: [small(), small(), small(), bulk],
            lacked_by_most: Window::new(LACKED_BY_MOST),
        }
    }
}

impl<T> Scheduler<T> {
    pub(crate) fn push(&mut self, now: Instant, demand: &Demand, entry: T) {
        let is_piece = demand.pacing.is_some();
        let waiting =
            Waiting { entry, load: demand.load(), work: demand.work, since: now, is_piece };
        let line = &mut self.lines[demand.lane as usize];
        line.deadlines.extend(demand.pacing);
        line.waiting.push(&demand.caller, demand.load(), waiting);
    }

    /// The next entry that may go to the log. Room also comes with time alone, so this must be
    /// asked again soon [while any waits](Self::is_idle).
    pub(crate) fn pop(&mut self, now: Instant) -> Option<(T, Slip)> {
        let most_keep_up = self.lacked_by_most.has_room(now);
        let is_ready = |&lane: &Lane| self.lines[lane as usize].is_ready(now, most_keep_up);
        let lane = Lane::ALL.into_iter().find(is_ready)?;
        let line = &mut self.lines[lane as usize];
        let Waiting { entry, load, work, is_piece, .. } = line.waiting.pop()?;
        line.deadlines.pop_front_if(|_| is_piece);
        let unapplied = line.unapplied.take(now, load);
        let not_in_force = line.not_in_force.take(now, work);
        let lacked_by_most = (lane == Lane::Bulk).then(|| self.lacked_by_most.take(now, work));
        Some((entry, Slip { lane, unapplied, not_in_force, lacked_by_most }))
    }

    /// Whether no entry waits.
    pub(crate) fn is_idle(&self) -> bool {
        self.lines.iter().all(|line| line.waiting.is_empty())
    }

    /// Whether gathering more would hold up a lock-out, or leave the log idle beside plenty of work.
    pub(crate) fn is_pressing(&self) -> bool {
        let mut load = 0;
        let mut waiting = self.lines.iter().flat_map(|line| line.waiting.iter());
        !self.lines[Lane::LockOut as usize].waiting.is_empty()
            || waiting.any(|it| {
                load += it.load;
                load >= 2 * PIECE
            })
    }

    /// Removes the entries that have waited too long, of those that `may_be_refused`.
    pub(crate) fn turn_away(&mut self, now: Instant, may_be_refused: fn(&T) -> bool) -> Vec<T> {
        let is_overdue =
            |it: &Waiting<T>| now - it.since >= LONGEST_WAIT && may_be_refused(&it.entry);
        let overdue = self.lines.iter_mut().flat_map(|line| line.waiting.remove(is_overdue));
        overdue.map(|it| it.entry).collect()
    }

    pub(crate) fn applied(&mut self, now: Instant, slip: &Slip) {
        self.lines[slip.lane as usize].unapplied.arrive(now, slip.unapplied);
    }

    /// Whether it has any use for being told what has [reached half](Self::reached_half) of the servers.
    pub(crate) fn awaits_half(&self) -> bool {
        !self.lacked_by_most.is_empty()
    }

    /// Half of the servers have the entry.
    pub(crate) fn reached_half(&mut self, now: Instant, slip: &mut Slip) {
        if let Some(share) = slip.lacked_by_most.take() {
            self.lacked_by_most.arrive(now, share);
        }
    }

    /// The entry is in force, or has been waited for long enough.
    pub(crate) fn ended(&mut self, now: Instant, mut slip: Slip) {
        self.reached_half(now, &mut slip);
        self.lines[slip.lane as usize].not_in_force.arrive(now, slip.not_in_force);
    }

    /// The entry was not proposed after all, or the log did not answer.
    pub(crate) fn lost(&mut self, slip: Slip) {
        let line = &mut self.lines[slip.lane as usize];
        line.unapplied.lose(slip.unapplied);
        line.not_in_force.lose(slip.not_in_force);
        slip.lacked_by_most.into_iter().for_each(|share| self.lacked_by_most.lose(share));
    }
}

impl<T> Line<T> {
    fn new(unapplied: Bounds, not_in_force: Bounds) -> Self {
        let [unapplied, not_in_force] = [unapplied, not_in_force].map(Window::new);
        Self { waiting: Turns::default(), deadlines: VecDeque::new(), unapplied, not_in_force }
    }

    fn is_ready(&self, now: Instant, most_keep_up: bool) -> bool {
        let deadline = |it: &Pacing| if most_keep_up { it.by_slowest } else { it.by_median };
        let is_overdue = self.deadlines.front().is_some_and(|it| deadline(it) <= now);
        !self.waiting.is_empty()
            && self.unapplied.has_room(now)
            && (is_overdue || self.not_in_force.has_room(now))
    }
}
