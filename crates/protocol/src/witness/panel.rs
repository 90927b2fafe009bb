//! A cache's side of witnessing: it follows three clocks, and counts its leases on each (Q2, Q4, Q5).

use std::collections::VecDeque;
use std::time::Duration;

use super::warrant::Terms;
use super::{READ_EVERY, Reading, STAMP_AGE, STEP, WITNESSES, Warrant, are_two_machines};
use crate::holding::wall_clock_at;
use crate::time::with_usable;
use crate::{MAX_LEASE, Moment, WallTime, Want};

/// A lease whose stamps are older than these has ended.
const STAMPS_KEPT: usize = (MAX_LEASE.as_millis() / READ_EVERY.as_millis()) as usize;

/// A longer lease is that of a distant site, and allows for a further round trip anyway.
const ROOMY_LEASE: Duration = Duration::from_millis(250);

/// One cache's witnesses. It has one round of readings under way at a time.
#[derive(Clone, Debug, Default)]
pub(crate) struct Panel {
    round: u64,
    nonce: Option<u64>,
    witnesses: [Option<Witness>; WITNESSES],
    /// By the cache's own clock, the latest end of a usable lease of its present name.
    until: Moment,
}

/// An unbroken run of one witness's readings, each in step with the one before.
#[derive(Clone, Debug)]
struct Witness {
    last: Reading,
    /// The round of that reading, and when it was taken in.
    round: u64,
    heard_at: Moment,
    /// Q5: the round in which the run began, until it is known that the server was not reverted before.
    doubted_since: Option<u64>,
    /// Oldest first.
    stamps: VecDeque<Stamp>,
    bound: Moment,
    /// The nodes' wall clock by this witness's, and the request whose reply brought it.
    wall_clock: (Moment, WallTime),
}

/// A reading that was at hand before any request `after` this one was sent.
#[derive(Clone, Copy, Debug)]
struct Stamp {
    after: Moment,
    clock: Moment,
}

impl Panel {
    /// Begins a round, whose `nonce` has just been drawn. Replies to earlier rounds count no longer.
    pub(crate) fn begin_round(&mut self, now: Moment, nonce: u64) {
        self.round += 1;
        self.nonce = Some(nonce);
        // Q4: its next reading could be in step only if its clock had stopped or been put back.
        for witness in &mut self.witnesses {
            witness.take_if(|it| now.since(it.heard_at) >= STEP);
        }
    }

    /// The `nth` witness has replied. `last_request` names the last request for a lease so far.
    pub(crate) fn hear(
        &mut self,
        now: Moment,
        last_request: Moment,
        (nth, nonce): (usize, u64),
        reading: Reading,
    ) {
        let round = self.round;
        let place = &mut self.witnesses[nth];
        if self.nonce != Some(nonce) || place.as_ref().is_some_and(|it| it.round == round) {
            return;
        }
        place.take_if(|it| !reading.follows(it.last));
        let witness = place.get_or_insert_with(|| Witness::doubted(round));
        witness.last = reading;
        witness.round = round;
        witness.heard_at = now;
        witness.stamps.pop_back_if(|it| it.after == last_request);
        witness.stamps.push_back(Stamp { after: last_request, clock: reading.at });
        if witness.stamps.len() > STAMPS_KEPT {
            witness.stamps.pop_front();
        }
        self.take_back();
    }

    /// Q5: two trusted witnesses in step show that the server was not reverted before this round.
    fn take_back(&mut self) {
        let round = self.round;
        if are_two_machines(self.trusted().filter(|it| it.round == round).map(|it| it.last)) {
            for witness in self.witnesses.iter_mut().flatten() {
                witness.doubted_since.take_if(|since| *since < round);
            }
        }
    }

    fn trusted(&self) -> impl Iterator<Item = &Witness> {
        self.witnesses.iter().flatten().filter(|it| it.doubted_since.is_none())
    }

    /// Whether checks can be proved, given a lease.
    pub(crate) fn is_seated(&self) -> bool {
        are_two_machines(self.trusted().map(|it| it.last))
    }

    /// Asks for what the age of its stamps takes from a lease, unless the `last` had that to spare.
    pub(crate) fn lengthen(&self, mut want: Want, last: Duration) -> Want {
        if let Want::Lease { length, least, .. } = &mut want
            && last < ROOMY_LEASE
            && self.is_seated()
        {
            *length += with_usable(STAMP_AGE);
            *least += with_usable(STAMP_AGE);
        }
        want
    }

    /// Q5: whether enough witnesses answer, but only a new incarnation could trust them.
    pub(crate) fn needs_new_name(&self) -> bool {
        let answering = self.witnesses.iter().flatten().filter(|it| it.round == self.round);
        !self.is_seated() && are_two_machines(answering.map(|it| it.last))
    }

    /// Q5: the cache has taken a name that it drew after all readings so far. No run that has been undone
    /// can have reported under that name, and only its leases count.
    pub(crate) fn start_afresh(&mut self) {
        self.until = Moment::ZERO;
        for witness in self.witnesses.iter_mut().flatten() {
            witness.doubted_since = None;
            witness.bound = Moment::ZERO;
        }
    }

    /// C8: the nodes' wall clocks showed `unix_ms` after the request that was `sent` then.
    pub(crate) fn read_wall_clock(&mut self, sent: Moment, unix_ms: u64) {
        for witness in self.witnesses.iter_mut().flatten() {
            if let Some(stamp) = witness.stamp(sent).filter(|_| sent >= witness.wall_clock.0) {
                witness.wall_clock = (sent, wall_clock_at(unix_ms, stamp));
            }
        }
    }

    /// Q2: the lease for the request that was `sent` then is usable, and counts for this `long`.
    pub(crate) fn count_lease(&mut self, sent: Moment, long: Duration) {
        self.count_deadline(sent + long);
        for witness in self.witnesses.iter_mut().flatten() {
            if let Some(stamp) = witness.stamp(sent) {
                witness.bound = witness.bound.max(stamp + long);
            }
        }
    }

    /// Usable leases of the present name last `until` then, by the cache's own clock.
    pub(crate) fn count_deadline(&mut self, until: Moment) {
        self.until = self.until.max(until);
    }

    /// Whether its present name has had a usable lease.
    pub(crate) fn has_counted(&self) -> bool {
        self.until != Moment::ZERO
    }

    /// What checks may go by, if the cache has published this `deadline`.
    pub(crate) fn warrant(&self, deadline: Moment) -> Warrant {
        let terms = self.witnesses.each_ref().map(|witness| {
            let witness = witness.as_ref().filter(|it| it.doubted_since.is_none())?;
            let Witness { last: noted, bound, wall_clock: (_, wall_clock), .. } = *witness;
            (noted.at < bound).then_some(Terms { noted, bound, wall_clock })
        });
        Warrant { until: self.until.min(deadline), terms }
    }
}

impl Witness {
    fn doubted(round: u64) -> Self {
        Self {
            last: Reading::default(),
            round,
            heard_at: Moment::ZERO,
            doubted_since: Some(round),
            stamps: VecDeque::new(),
            bound: Moment::ZERO,
            wall_clock: Default::default(),
        }
    }

    /// Q2: the last reading that was at hand before the request that was `sent` then.
    fn stamp(&self, sent: Moment) -> Option<Moment> {
        self.stamps.iter().rev().find(|it| it.after < sent).map(|it| it.clock)
    }
}
