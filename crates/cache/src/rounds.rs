//! What a cache does for its checks on a machine whose clock may stop (C10, C11).
//!
//! It begins a round as soon as a check waits for one and its relay has answered the last, so the
//! checks that arrive during one round trip share the next. If the host offers its clock, it also
//! reads that before anything is sent, and most checks then need no round.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{io, thread};

use inforce_index::machine::{HostAnchor, HostClock, HostWatch, MachineClock, fresh_nonce};
use inforce_index::{Gate, boottime};
use inforce_protocol::cache::Replica;
use inforce_protocol::{ClockTrust, Incarnation, Moment, Round};

use crate::inbox::Door;
use crate::state::new_incarnation;

/// A round begins this often even if nobody asks, if the cache is awake anyway. It costs no message,
/// and lets ordinary renewals answer a check whose call was lost.
const LONGEST_ROUND: Duration = Duration::from_millis(20);

/// Two readings that lie further apart than this are taken again, or a thread that lost its core
/// between them would take that for a pause of the machine.
const TOGETHER: Duration = Duration::from_millis(1);

/// How long after its last usable lease a cache that trusts no clock still counts as well.
const WELL_FOR: Duration = Duration::from_millis(100);

/// What to publish for a `deadline` that has just been set.
///
/// Where no clock is trusted, every check needs a confirmed round, and the deadline only tells it
/// whether one is to be expected (K5). So a lease that is short or empty is a sign of life too.
pub(crate) fn published_deadline(clock: ClockTrust, now: Moment, deadline: Moment) -> Moment {
    let is_sign_of_life = clock == ClockTrust::None && deadline != Moment::ZERO;
    if is_sign_of_life { deadline.max(now + WELL_FOR) } else { deadline }
}

/// Shows `watch` both clocks.
pub(crate) fn read_host(host: &dyn HostClock, watch: &mut HostWatch) -> Option<HostAnchor> {
    let read = || (boottime(), host.read());
    let first = Some(read()).filter(|(then, _)| boottime().since(*then) < TOGETHER);
    let (now, reading) = first.unwrap_or_else(read);
    watch.observe(now, reading)
}

/// One incarnation's rounds.
pub(crate) struct Rounds {
    /// The newest round that a check has waited for.
    awaited: Arc<AtomicU64>,
    /// The newest round that was put to a relay at once.
    served: u64,
    /// The oldest such round that is not confirmed, and when it began.
    timed: Option<(u64, Moment)>,
    current: u64,
    began_at: Moment,
    host: Option<(Arc<dyn HostClock>, HostWatch)>,
}

impl Rounds {
    /// Listens for checks until the region is closed. A steady clock needs no rounds.
    pub(crate) fn start(
        clock: &MachineClock,
        watch: HostWatch,
        gate: &Gate,
        door: Door,
    ) -> io::Result<Option<Self>> {
        if clock.trust() == ClockTrust::Steady {
            return Ok(None);
        }
        let awaited = Arc::new(AtomicU64::new(0));
        let told = Arc::clone(&awaited);
        let bell = gate.bell();
        let listen = move || {
            bell.listen(|round| {
                told.store(round, Ordering::Release);
                door.ring();
            });
        };
        thread::Builder::new().name("inforce-bell".into()).spawn(listen)?;
        let host = clock.host().map(|host| (host, watch));
        Ok(Some(Self { awaited, served: 0, timed: None, current: 0, began_at: Moment::ZERO, host }))
    }

    /// How long checks have waited for `round`, which is now confirmed, if any have.
    pub(crate) fn note_confirmed(&mut self, round: u64) -> Option<Duration> {
        let (_, began_at) = self.timed.take_if(|(timed, _)| *timed <= round)?;
        Some(boottime().since(began_at))
    }

    /// Call it after each batch of events, and before the replica's effects are carried out.
    /// If the replica had to be renamed, this returns the incarnation that it was.
    pub(crate) fn watch_host(&mut self, gate: &Gate, replica: &mut Replica) -> Option<Incarnation> {
        let (host, watch) = self.host.as_mut()?;
        gate.set_host_anchor(read_host(&**host, watch));
        let now = boottime();
        watch.take_break(now).then(|| replica.rename(now, new_incarnation()))
    }

    /// When [`watch_host`](Self::watch_host) is due, if nothing else wakes the cache.
    pub(crate) fn next_wake(&self) -> Option<Moment> {
        self.host.as_ref()?.1.next_reading()
    }

    /// Call it before each of the replica's ticks.
    pub(crate) fn begin_if_due(&mut self, gate: &Gate, replica: &mut Replica) {
        let now = boottime();
        let is_awaited = self.awaited.load(Ordering::Acquire) > self.served;
        if is_awaited && replica.can_begin_round(now) || now >= self.began_at + LONGEST_ROUND {
            self.current += 1;
            self.began_at = now;
            if is_awaited {
                self.served = self.current;
                self.timed.get_or_insert((self.current, now));
            }
            gate.begin_round(self.current);
            let round = Round { number: self.current, nonce: fresh_nonce() };
            replica.begin_round(now, round, is_awaited);
        }
    }
}
