//! Reads the witnesses' clocks for the replica, and publishes its warrant (Q2, Q4, Q5).
//!
//! The replies wake nobody. They wait in the socket for the cache's next turn, which comes before any
//! request that they could stamp.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use inforce_index::machine::fresh_nonce;
use inforce_index::{Gate, boottime};
use inforce_protocol::cache::Replica;
use inforce_protocol::proof::{Contact, DATAGRAM_BYTES, Pass, Role};
use inforce_protocol::witness::{READ_EVERY, WITNESSES, Warrant};
use inforce_protocol::{Moment, RelayId};

/// A stranger who floods a socket keeps a turn for no more datagrams than these.
const MOST_READ: usize = 8;

/// A machine that is short of CPU time may lose its witnesses several times a second.
const LOGGED_EVERY: Duration = Duration::from_secs(10);

/// One incarnation's witnesses, each in the place that its warrants give it.
#[derive(Default)]
pub(crate) struct Witnesses {
    seats: [Option<Seat>; WITNESSES],
    nonce: u64,
    next_round: Moment,
    quiet_until: Moment,
    published: Option<Warrant>,
}

struct Seat {
    relay: RelayId,
    address: SocketAddr,
    pass: Pass,
    socket: UdpSocket,
    is_awaited: bool,
    /// The boot id in its last reply.
    boot: Option<u64>,
}

impl Witnesses {
    /// Seats some of the `candidates`, and marks those among the `contacts`. One that stays keeps its
    /// place. Beside a relay of the site that has a steady clock, no witness is needed.
    ///
    /// While two machines are seated, no other contact is left. A large fleet always has servers whose
    /// witnesses are late or out of step, and their datagrams would swamp the nodes. Their rounds do not,
    /// since a relay asks the nodes once for all its servers.
    pub(crate) fn seat(&mut self, contacts: &mut Vec<(RelayId, Contact)>, candidates: &[RelayId]) {
        let has_better = contacts.iter().any(|(id, it)| it.is_steady && is_apart(*id));
        let is_fit = |id: &RelayId| !has_better && candidates.contains(id);
        for seat in &mut self.seats {
            let is_its = |seat: &Seat, (id, it): &(RelayId, Contact)| {
                is_fit(id) && (seat.relay, seat.pass) == (*id, it.pass)
            };
            seat.take_if(|seat| !contacts.iter().any(|it| is_its(seat, it)));
        }
        for (id, contact) in contacts.iter_mut().filter(|(id, _)| is_fit(id)) {
            let own =
                self.seats.iter().position(|it| it.as_ref().is_some_and(|it| it.relay == *id));
            let Some(nth) = own.or_else(|| self.seats.iter().position(Option::is_none)) else {
                continue;
            };
            self.seats[nth] = self.seats[nth].take().or_else(|| Seat::new(*id, contact));
            contact.role = Role::Witness(nth as u8);
        }
        let mut boots = self.seats.iter().flatten().filter_map(|it| it.boot);
        if boots.next().is_some_and(|first| boots.any(|other| other != first)) {
            contacts.retain(|(_, it)| matches!(it.role, Role::Witness(_)));
        }
    }

    /// Call it after each batch of events, and before the replica's effects are carried out.
    pub(crate) fn attend(&mut self, replica: &mut Replica) {
        if self.next_wake().is_none() {
            return;
        }
        let now = boottime();
        (0..WITNESSES).for_each(|nth| self.hear(now, nth, replica));
        if replica.is_new_name_due(now) {
            if now >= self.quiet_until {
                self.quiet_until = now + LOGGED_EVERY;
                tracing::info!("asking for new leases, to trust its witnesses");
            }
            replica.regain_witnesses(now, replica.next_name(fresh_nonce()));
        }
        if now >= self.next_round {
            self.next_round = now + READ_EVERY;
            self.nonce = fresh_nonce();
            replica.ask_witnesses(now, self.nonce);
            for seat in self.seats.iter_mut().flatten() {
                // A datagram that cannot be sent is one that is lost.
                _ = seat.socket.send_to(&seat.pass.request(self.nonce), seat.address);
                seat.is_awaited = true;
            }
        }
    }

    fn hear(&mut self, now: Moment, nth: usize, replica: &mut Replica) {
        let Some(seat) = self.seats[nth].as_mut().filter(|it| it.is_awaited) else { return };
        let mut bytes = [0; DATAGRAM_BYTES + 1];
        let read =
            || seat.socket.recv(&mut bytes).ok().map(|it| seat.pass.open_reply(&bytes[..it]));
        let mut replies = std::iter::from_fn(read).take(MOST_READ).flatten();
        let Some(reply) = replies.find(|it| it.nonce == self.nonce) else { return };
        seat.is_awaited = false;
        replica.hear_witness(now, nth, reply.nonce, reply.reading);
        let boot = Some(reply.reading.boot);
        let relay = seat.relay;
        if std::mem::replace(&mut seat.boot, boot) != boot
            && let Some(twin) =
                self.seats.iter().flatten().find(|it| it.relay != relay && it.boot == boot)
        {
            tracing::warn!(%relay, other = %twin.relay, "two witnesses share a kernel, and count as one");
        }
    }

    /// When [`Self::attend`] is due, if there is a witness and nothing else wakes the cache.
    pub(crate) fn next_wake(&self) -> Option<Moment> {
        self.seats.iter().any(Option::is_some).then_some(self.next_round)
    }

    /// Call it whenever the replica's effects have been carried out, before anything is sent.
    pub(crate) fn publish(&mut self, gate: &Gate, replica: &Replica) {
        let warrant = replica.warrant();
        if self.published.replace(warrant) != Some(warrant) {
            gate.set_warrant(warrant);
        }
    }
}

fn is_apart(relay: RelayId) -> bool {
    matches!(relay, RelayId::Apart(_))
}

impl Seat {
    fn new(relay: RelayId, &Contact { address, pass, .. }: &Contact) -> Option<Self> {
        let socket = crate::passes::bind_towards(address).ok()?;
        Some(Self { relay, address, pass, socket, is_awaited: false, boot: None })
    }
}
