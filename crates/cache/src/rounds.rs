//! What a cache does for its checks on a machine whose clock may stop (C10, C11, Q6).
//!
//! It tells the workers whom to ask for their own proofs. For a worker that cannot, because its
//! datagrams are blocked, it counts rounds, which its renewals confirm. If the
//! host offers its clock, it also reads that before anything is sent, and most checks then need neither.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{io, thread};

use inforce_index::machine::{HostAnchor, HostClock, HostWatch, fresh_nonce};
use inforce_index::{Gate, boottime};
use inforce_protocol::cache::Replica;
use inforce_protocol::proof::{Contacts, MAX_CONTACTS};
use inforce_protocol::{ClockTrust, Head, Incarnation, Membership, Moment, RelayId, Round};

use crate::inbox::Door;
use crate::passes::{Passes, Reach};
use crate::witnesses::Witnesses;
use crate::{Config, Upstream};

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
    passes: Passes,
    witnesses: Witnesses,
    /// What was last published, and for which nodes.
    contacts: Option<(Arc<Membership>, Contacts)>,
    is_stale: bool,
}

impl Rounds {
    /// Listens for checks until the region is closed. A steady clock needs no rounds.
    pub(crate) fn start(
        Config { clock, dialer, .. }: &Config,
        watch: HostWatch,
        gate: &Gate,
        door: Door,
    ) -> io::Result<Option<Self>> {
        if clock.trust() == ClockTrust::Steady {
            return Ok(None);
        }
        let passes = Passes::new(dialer.clone(), door.clone());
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
        Ok(Some(Self {
            awaited,
            served: 0,
            timed: None,
            current: 0,
            began_at: Moment::ZERO,
            host,
            passes,
            witnesses: Witnesses::default(),
            contacts: None,
            is_stale: false,
        }))
    }

    /// Names the relays and the nodes that workers are to ask.
    pub(crate) fn keep_passes(&mut self, from: impl Iterator<Item = Upstream>) {
        self.passes.keep(&Vec::from_iter(from));
        self.is_stale = true;
    }

    /// Has the passes of revoked certificates withdrawn, and says who answers.
    pub(crate) fn review_passes(&mut self) -> Vec<(RelayId, Reach)> {
        self.is_stale = true;
        self.passes.reach()
    }

    /// Q6d: call it before each effect, with the replica's [provable](Replica::provable) head.
    pub(crate) fn publish_contacts(&mut self, gate: &Gate, head: Option<&Head>) {
        let Some(head) = head else {
            self.contacts.take().inspect(|_| gate.set_contacts(&Contacts::default()));
            return;
        };
        let is_current = self.contacts.as_ref().is_some_and(|(membership, contacts)| {
            contacts.era == head.history.mark().hash && Arc::ptr_eq(membership, &head.membership)
        });
        if is_current && !self.is_stale && !self.passes.have_changed() {
            return;
        }
        let kept = self.contacts.take().filter(|_| is_current);
        let mut contacts = kept.map_or_else(|| Contacts::at(head), |(_, contacts)| contacts);
        let mut found = self.passes.contacts(&head.membership.roster);
        if self.host.is_none() {
            self.witnesses.seat(&mut found, &self.passes.witnesses());
        }
        contacts.list = found.into_iter().map(|(_, contact)| contact).take(MAX_CONTACTS).collect();
        gate.set_contacts(&contacts);
        self.contacts = Some((Arc::clone(&head.membership), contacts));
        self.is_stale = false;
    }

    /// Q2: call it once the effects have been carried out, before anything is sent.
    pub(crate) fn publish_warrant(&mut self, gate: &Gate, replica: &Replica) {
        self.witnesses.publish(gate, replica);
    }

    /// How long checks have waited for `round`, which is now confirmed, if any have.
    pub(crate) fn note_confirmed(&mut self, round: u64) -> Option<Duration> {
        let (_, began_at) = self.timed.take_if(|(timed, _)| *timed <= round)?;
        Some(boottime().since(began_at))
    }

    /// Call it after each batch of events, and before the replica's effects are carried out.
    /// If the replica had to be renamed, this returns the incarnation that it was.
    pub(crate) fn watch_host(&mut self, gate: &Gate, replica: &mut Replica) -> Option<Incarnation> {
        let Some((host, watch)) = &mut self.host else {
            self.witnesses.attend(replica);
            return None;
        };
        gate.set_host_anchor(read_host(&**host, watch));
        let now = boottime();
        watch.take_break(now).then(|| {
            tracing::info!(
                "the machine may have been paused, moved or reverted: asking for new leases"
            );
            replica.rename(now, replica.next_name(fresh_nonce()))
        })
    }

    /// When [`watch_host`](Self::watch_host) is due, if nothing else wakes the cache.
    pub(crate) fn next_wake(&self) -> Option<Moment> {
        self.host.as_ref().map_or(self.witnesses.next_wake(), |(_, watch)| watch.next_reading())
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
