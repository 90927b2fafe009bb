//! What a cache does for its checks on a machine whose clock may stop (C10, C11).
//!
//! It begins a round as soon as a check waits for one and a majority has answered the last, so the
//! checks that arrive during one round trip share the next. If the host offers its clock, it also
//! reads that before anything is sent, and most checks then need no round.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use inforce_index::machine::{HostAnchor, HostClock, HostWatch, MachineClock, fresh_nonce};
use inforce_index::{Gate, boottime};
use inforce_protocol::cache::Replica;
use inforce_protocol::{ClockTrust, Incarnation, Moment, Round};
use tokio::sync::watch;

use crate::state::new_incarnation;

/// A round begins this often even if nobody asks, if the cache is awake anyway. It costs no message,
/// and lets a cache that reaches only its feeder answer by the renewals that the feeder relays.
const LONGEST_ROUND: Duration = Duration::from_millis(20);

/// Two readings that lie further apart than this are taken again, or a thread that lost its core
/// between them would take that for a pause of the machine.
const TOGETHER: Duration = Duration::from_millis(1);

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
    awaited: watch::Receiver<u64>,
    /// The newest round that was put to the nodes at once.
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
    ) -> io::Result<Option<Self>> {
        if clock.trust() == ClockTrust::Steady {
            return Ok(None);
        }
        let (tell, awaited) = watch::channel(0);
        let bell = gate.bell();
        let listen = move || bell.listen(|round| _ = tell.send_replace(round));
        thread::Builder::new().name("inforce-bell".into()).spawn(listen)?;
        let host = clock.host().map(|host| (host, watch));
        Ok(Some(Self { awaited, served: 0, timed: None, current: 0, began_at: Moment::ZERO, host }))
    }

    /// Returns once a check has called for a round.
    pub(crate) async fn called(rounds: &mut Option<Self>) {
        if let Some(rounds) = rounds
            && rounds.awaited.changed().await.is_ok()
        {
            return;
        }
        pending().await
    }

    /// How long checks have waited for `round`, which is now confirmed, if any have.
    pub(crate) fn note_confirmed(&mut self, round: u64) -> Option<Duration> {
        let (_, began_at) = self.timed.take_if(|(timed, _)| *timed <= round)?;
        Some(boottime().since(began_at))
    }

    /// Call it after each event, and before the replica's effects are carried out.
    /// If the replica had to be renamed, this returns the incarnation that it was.
    pub(crate) fn advance(&mut self, gate: &Gate, replica: &mut Replica) -> Option<Incarnation> {
        let renamed = self.host.as_mut().and_then(|(host, watch)| {
            gate.set_host_anchor(read_host(&**host, watch));
            let now = boottime();
            watch.take_break(now).then(|| replica.rename(now, new_incarnation()))
        });
        self.begin_if_due(gate, replica);
        renamed
    }

    fn begin_if_due(&mut self, gate: &Gate, replica: &mut Replica) {
        let now = boottime();
        let is_awaited = *self.awaited.borrow_and_update() > self.served;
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
