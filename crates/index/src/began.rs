//! When a check began, and whether the region's leases cover that moment (K1, K5).
//!
//! A lease need only have been running when a check began: whatever had been acknowledged by then
//! is in the state. So a check reads the clock once, however often it is attempted. A clock that
//! may have stopped proves nothing by itself. The check then also needs the host's clock to agree,
//! or else a confirmed round that began after the check did, which takes no clock to tell.

use std::time::Duration;

use inforce_protocol::{ClockTrust, Moment, Position};

use crate::error::Damaged;
use crate::machine::HostClock;
use crate::region::header::Header;
use crate::{ReadError, boottime, gate};

/// Later than every deadline.
const UNKNOWN: Moment = Moment(u64::MAX);

/// What a check noted at its first attempt. The default is that of a check that has made none.
///
/// Give every check its own. With an earlier check's, it could miss a change made since that began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Began {
    /// The region of the attempt. In another, the check begins anew.
    pub(crate) region: u64,
    /// By the machine's own clock.
    at: Moment,
    /// By a clock that cannot have stopped.
    at_the_latest: Moment,
    /// Requests of any later round were sent after the check began.
    round: u64,
}

impl Began {
    #[inline]
    pub(crate) fn now(
        region: u64,
        header: Header,
        host: Option<&dyn HostClock>,
    ) -> Result<Self, Damaged> {
        if !header.trusts(ClockTrust::Steady) {
            return Self::after_possible_pause(region, header, host);
        }
        let at = boottime();
        Ok(Self { region, at, at_the_latest: at, round: u64::MAX })
    }

    #[inline(never)]
    fn after_possible_pause(
        region: u64,
        header: Header,
        host: Option<&dyn HostClock>,
    ) -> Result<Self, Damaged> {
        let round = header.round().get()?;
        let anchor = header.host_anchor();
        let at = boottime();
        let by_host = anchor.zip(host).and_then(|(anchor, host)| anchor.correct(at, host.read()?));
        Ok(Self { region, at, at_the_latest: by_host.map_or(UNKNOWN, |it| it.max(at)), round })
    }

    /// The position to answer from. It is loaded last, since one that was loaded earlier could be
    /// older than the one that the deadline or the round was granted for.
    #[inline]
    pub(crate) fn position(&self, header: Header) -> Result<Position, ReadError> {
        let deadline = header.deadline()?;
        if self.at_the_latest >= deadline {
            self.need_round(header, deadline)?;
        }
        Ok(header.position()?)
    }

    /// K5. If the round is yet to be confirmed, this wakes the cache's [`Bell`](crate::Bell).
    #[cold]
    fn need_round(&self, header: Header, deadline: Moment) -> Result<(), ReadError> {
        if self.at < deadline {
            if header.confirmed().get()? > self.round {
                return Ok(());
            }
            if header.awaited().get()? <= self.round {
                header.round().wake();
            }
            // The clock first: a thread that was paused here must not go by the deadline of before.
            if boottime() < header.deadline()? {
                return Err(ReadError::Unconfirmed);
            }
        }
        Err(ReadError::Lapsed(gate::reason(header)))
    }

    /// Sleeps until what the check lacks has moved, or for at most `timeout`.
    pub(crate) fn sleep(&self, header: Header, timeout: Duration) -> Result<(), Damaged> {
        let lapse = header.lapse().acquire();
        let confirmed = header.confirmed().get()?;
        let deadline = header.deadline()?;
        if self.at >= deadline {
            header.lapse().wait(lapse, timeout);
        } else if self.at_the_latest >= deadline && confirmed <= self.round {
            // At the deadline the round trip becomes a lapse, in which neighbours can be asked.
            let left = deadline.since(boottime());
            let timeout = if left.is_zero() { timeout } else { left.min(timeout) };
            header.confirmed().wait(confirmed, timeout);
        }
        Ok(())
    }
}

/// For a binding, whose language keeps it between attempts. The default is all zeroes.
impl From<Began> for [u64; 4] {
    fn from(Began { region, at, at_the_latest, round }: Began) -> Self {
        [region, at.0, at_the_latest.0, round]
    }
}

impl From<[u64; 4]> for Began {
    fn from([region, at, at_the_latest, round]: [u64; 4]) -> Self {
        Self { region, at: Moment(at), at_the_latest: Moment(at_the_latest), round }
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
            let began = Began { region: 1, at: boottime(), at_the_latest: UNKNOWN, round: 0 };
            let read_before = Moment(began.at.0 + 1);
            std::thread::sleep(Duration::from_millis(1));
            writer.gate().set_deadline(UNKNOWN);
            let outcome = began.need_round(writer.region.header().unwrap(), read_before);
            assert_eq!(outcome, Err(ReadError::Unconfirmed));
        };
        // Loom's own stacks are too small for a writer.
        let thread = || loom::thread::Builder::new().stack_size(1 << 15);
        loom::model(move || thread().spawn(check).unwrap().join().unwrap());
    }
}
