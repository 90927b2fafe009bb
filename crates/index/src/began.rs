//! When a check began, and whether the region's leases cover that moment (K1, K5, Q7).
//!
//! A lease need only have been running when a check began: whatever had been acknowledged by then
//! is in the state. So a check reads the clock once, however often it is attempted. A clock that
//! may have stopped proves nothing by itself. The check then also needs the host's clock to agree,
//! or else a [proof](crate::proof) that it has asked for after it began. Where datagrams do not get
//! through, a confirmed round that began after the check did serves instead.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use inforce_protocol::{ClockTrust, Moment, Position};

use crate::error::Damaged;
use crate::proof::{Progress, Readiness, warrant};
use crate::region::header::{Header, LAST_ROUND};
use crate::{ReadError, Reader, boottime, gate};

/// Later than every deadline.
const UNKNOWN: Moment = Moment(u64::MAX);

/// How soon a check that waits for a round looks whether its own proof has become good after all. Each
/// further gap is so many times the check's age, or late workers would take the cores that their answers need.
const LATE_PROOF_POLL: Duration = Duration::from_millis(2);
const TIMES_AGE: u32 = 3;

/// A check that begins later than this after its request's proof makes its own. So a proof that is
/// kept by mistake does no lasting harm.
const SHARED_FOR: Duration = Duration::from_secs(1);

/// A check that has waited this long has taken much of that time from its request.
const LONG_WAIT: Duration = Duration::from_millis(100);

/// In a binding's words, this marks the round of a check that the host's clock does not cover.
const NEEDS_PROOF: u64 = 1 << 63;

/// What a check noted at its first attempt. The default is that of a check that has made none.
///
/// Give every check its own. With an earlier check's, it could miss a change made since that began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Began {
    /// The region of the attempt. In another, the check begins anew.
    pub(crate) region: u64,
    /// By the machine's own clock. It is zero if only a shared [`Proof`] has been noted so far.
    at: Moment,
    /// By a clock that cannot have stopped.
    at_the_latest: Moment,
    /// A proof whose nonce was drawn after this will do. It is `at`, unless the proof is shared.
    since: Moment,
    /// So will any later round.
    round: u64,
}

/// Q7: one proof for all the checks of a request, begun when the request arrived.
///
/// Those checks reflect all that was acknowledged before then. Each also needs a running lease by the
/// machine's own clock, so only a pause of the machine within the request can hide a later change.
/// Where a clock is trusted it is empty, as the default is, and each check stands for itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Proof(Began);

impl Proof {
    pub(crate) fn begin(reader: &Reader, header: Header) -> Option<Self> {
        let began = Began::default().now(reader, header).ok()?;
        (began.at_the_latest == UNKNOWN).then(|| {
            _ = began.position(reader, header);
            Self(Began { at: Moment::ZERO, ..began })
        })
    }

    /// Whether a check shares it that begins `at` that time.
    pub(crate) fn is_good(self, reader: &Reader, at: Moment) -> bool {
        let Began { region, since, .. } = self.0;
        region == reader.id
            && (at < since + SHARED_FOR || reader.reprieve.covers(since, at))
            && has_lease(reader, at)
    }

    /// What one of its checks starts from, in place of the default.
    pub fn began(self) -> Began {
        self.0
    }
}

/// Q7: where no clock is trusted the deadline may outlast the lease (K5), and a write that was
/// acknowledged in between is in neither the state nor an earlier proof. The warrant has the true end.
fn has_lease(reader: &Reader, at: Moment) -> bool {
    warrant::read(&reader.region).is_some_and(|warrant| warrant.is_running(at))
}

/// Q7: the proofs that were good when a long wait began are good for [`SHARED_FOR`] after it. Otherwise a
/// request that had been kept waiting would go on to make a proof for each of its checks, just when the
/// machines are overloaded. A proof that is older than that wait gains nothing by it.
#[derive(Debug, Default)]
pub(crate) struct Reprieve {
    wait_began: AtomicU64,
    wait_ended: AtomicU64,
}

impl Reprieve {
    /// The check that `began` is being attempted again.
    #[cold]
    pub(crate) fn note_wait(&self, began: &Began) {
        let now = boottime();
        if now > began.at + LONG_WAIT {
            self.wait_began.store(began.at.0, Relaxed);
            self.wait_ended.store(now.0, Relaxed);
        }
    }

    fn covers(&self, since: Moment, at: Moment) -> bool {
        let [began, ended] =
            [&self.wait_began, &self.wait_ended].map(|it| Moment(it.load(Relaxed)));
        began < since + SHARED_FOR && at < ended + SHARED_FOR
    }
}

impl Began {
    /// Whether the check has made an attempt on this `region`.
    #[inline]
    pub(crate) fn is_in(&self, region: u64) -> bool {
        self.region == region && self.at != Moment::ZERO
    }

    /// Begins the check, and keeps any proof of this region that it shares.
    #[inline]
    pub(crate) fn now(&self, reader: &Reader, header: Header) -> Result<Self, Damaged> {
        if !header.trusts(ClockTrust::Steady) {
            return self.after_possible_pause(reader, header);
        }
        let at = boottime();
        Ok(Self { region: reader.id, at, at_the_latest: at, since: at, round: LAST_ROUND })
    }

    #[inline(never)]
    fn after_possible_pause(&self, reader: &Reader, header: Header) -> Result<Self, Damaged> {
        let region = reader.id;
        let round = header.round().get()?;
        let anchor = header.host_anchor().zip(reader.host.as_deref());
        let at = boottime();
        Ok(match anchor.and_then(|(anchor, host)| anchor.correct(at, host.read()?)) {
            Some(by_host) => Self { region, at, at_the_latest: by_host.max(at), since: at, round },
            None if Proof(*self).is_good(reader, at) => {
                Self { at, at_the_latest: UNKNOWN, ..*self }
            }
            None => Self { region, at, at_the_latest: UNKNOWN, since: at, round },
        })
    }

    /// The position to answer from. It is loaded last, since one that was loaded earlier could be
    /// older than the one that the deadline, the proof or the round was good for (Q6e).
    #[inline]
    pub(crate) fn position(&self, reader: &Reader, header: Header) -> Result<Position, ReadError> {
        let deadline = header.deadline()?;
        if self.at_the_latest >= deadline {
            self.need_proof(reader, header, deadline)?;
        }
        Ok(header.position()?)
    }

    /// K5. If datagrams bring no proof, this wakes the cache's [`Bell`](crate::Bell) for a round.
    #[cold]
    fn need_proof(
        &self,
        reader: &Reader,
        header: Header,
        deadline: Moment,
    ) -> Result<(), ReadError> {
        if self.at < deadline {
            if header.confirmed().get()? > self.round {
                return Ok(());
            }
            match self.advance(reader, Duration::ZERO) {
                Progress::Proved => return Ok(()),
                Progress::UnderWay(_) => {}
                Progress::Stuck | Progress::Impossible => self.call_for_round(header)?,
            }
            // The clock first: a thread that was paused here must not go by the deadline of before.
            if boottime() < header.deadline()? {
                return Err(ReadError::Unconfirmed);
            }
        }
        Err(ReadError::Lapsed(gate::reason(header)))
    }

    fn advance(&self, reader: &Reader, patience: Duration) -> Progress {
        reader.prover.advance(&reader.region, self.since, patience)
    }

    fn call_for_round(&self, header: Header) -> Result<(), Damaged> {
        if header.awaited().get()? <= self.round {
            header.round().wake();
        }
        Ok(())
    }

    pub(crate) fn readiness(&self, reader: &Reader) -> Option<Readiness> {
        match self.advance(reader, Duration::ZERO) {
            Progress::Proved => Some(Readiness { socket: None, within: Duration::ZERO }),
            Progress::UnderWay(readiness) => Some(readiness),
            Progress::Stuck | Progress::Impossible => {
                _ = reader.region.header().and_then(|header| self.call_for_round(header));
                None
            }
        }
    }

    /// Sleeps until what the check lacks has moved, or for at most `timeout`.
    pub(crate) fn sleep(
        &self,
        reader: &Reader,
        header: Header,
        timeout: Duration,
    ) -> Result<(), Damaged> {
        let lapse = header.lapse().acquire();
        let confirmed = header.confirmed().get()?;
        let deadline = header.deadline()?;
        if self.at >= deadline {
            header.lapse().wait(lapse, timeout);
        } else if self.at_the_latest >= deadline && confirmed <= self.round {
            // At the deadline the round trip becomes a lapse, in which neighbours can be asked.
            let left = deadline.since(boottime());
            let timeout = timeout.min(if left.is_zero() { self.gap() } else { left });
            let timeout = match self.advance(reader, timeout) {
                Progress::Proved | Progress::UnderWay(_) => return Ok(()),
                Progress::Stuck => timeout.min(self.gap()),
                Progress::Impossible => timeout,
            };
            self.call_for_round(header)?;
            header.confirmed().wait_for(self.round + 1, confirmed, timeout);
        }
        Ok(())
    }

    fn gap(&self) -> Duration {
        (TIMES_AGE * boottime().since(self.at)).max(LATE_PROOF_POLL)
    }
}

/// For a binding, whose language keeps it between attempts. The default is all zeroes.
impl From<Began> for [u64; 4] {
    fn from(Began { region, at, at_the_latest, since, round }: Began) -> Self {
        match at_the_latest {
            UNKNOWN => [region, at.0, since.0, round | NEEDS_PROOF],
            _ => [region, at.0, at_the_latest.0, round],
        }
    }
}

impl From<[u64; 4]> for Began {
    fn from([region, at, other, round]: [u64; 4]) -> Self {
        let at = Moment(at);
        let other = Moment(other);
        let (at_the_latest, since) =
            if round & NEEDS_PROOF == 0 { (other, at) } else { (UNKNOWN, other) };
        Self { region, at, at_the_latest, since, round: round & !NEEDS_PROOF }
    }
}

/// These words are also those of its [`began`](Proof::began).
impl From<Proof> for [u64; 4] {
    fn from(Proof(began): Proof) -> Self {
        began.into()
    }
}

impl From<[u64; 4]> for Proof {
    fn from(words: [u64; 4]) -> Self {
        Self(Began { at: Moment::ZERO, ..words.into() })
    }
}

#[cfg(test)]
mod tests {
    use inforce_protocol::{Incarnation, Origin};

    use super::*;
    use crate::Writer;

    #[test]
    fn a_deadline_that_was_read_before_a_pause_is_no_lapse_once_it_has_been_renewed() {
        let check = || {
            let writer = Writer::create(None, Origin(1), Incarnation([1; 16])).unwrap();
            let at = boottime();
            let began = Began { region: 1, at, at_the_latest: UNKNOWN, since: at, round: 0 };
            let read_before = Moment(began.at.0 + 1);
            std::thread::sleep(Duration::from_millis(1));
            writer.gate().set_deadline(UNKNOWN);
            let header = writer.region.header().unwrap();
            let outcome = began.need_proof(&writer.reader(), header, read_before);
            assert_eq!(outcome, Err(ReadError::Unconfirmed));
        };
        // Loom's own stacks are too small for a writer.
        let thread = || loom::thread::Builder::new().stack_size(1 << 15);
        loom::model(move || thread().spawn(check).unwrap().join().unwrap());
    }
}
