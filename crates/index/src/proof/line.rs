//! One socket, and the one proof that is under way on it (Q3, Q6c).
//!
//! If the cache has a warrant, two witnesses are asked, then the third, and only then the nodes.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use arrayvec::ArrayVec;
use inforce_protocol::Moment;
use inforce_protocol::proof::{
    Contact, Contacts, DATAGRAM_BYTES, MAX_CONTACTS, Pass, Reply, Thinning,
};
use inforce_protocol::witness::{Finding, Testimony, WITNESSES};

use super::table::{self, as_v6};
use super::warrant;
use crate::boottime;
use crate::machine::fresh_nonce;
use crate::region::Region;

/// A reply is late once it has taken a quarter longer than usual, and this much longer at least.
const LEAST_SLACK: Duration = Duration::from_micros(250);

/// After the hedge, a check waits this much longer before it also calls for a round. A round costs
/// several times as much, so a busy machine must not turn to it for a mere wait for a core.
const LAST_CHANCE: Duration = Duration::from_millis(3);

/// The most that a line adds to both of those, where replies are often late.
const MOST_LENIENCE: Duration = Duration::from_millis(16);

/// A proof that is on time takes one part in this many off that, so about one in six is late.
const LENIENCE_FADES: u32 = 8;

/// A stranger who floods the socket keeps a check here for no more datagrams than these at a time.
const MOST_READ: usize = 64;

#[derive(Default)]
pub(super) struct Line {
    /// With whether it is for IPv6, which then reaches both families.
    socket: Option<(Arc<UdpSocket>, bool)>,
    nonce: u64,
    /// What admitted this proof. Unless that is everything, some machine is busy, and gets no hedge.
    thinning: Thinning,
    asked: ArrayVec<(Pass, Option<Reply>), { 2 * MAX_CONTACTS }>,
    /// How many of those were asked before the hedge, once that has been sent.
    before_hedge: Option<usize>,
    hearing: Option<Hearing>,
    /// It doubles with each proof that `was_late`. Late replies mostly mean busy machines, which hedges and rounds would
    /// only make busier.
    lenience: Duration,
    was_late: bool,
    /// When to hedge, or else to give up.
    pub(super) due: Moment,
}

/// The part of a proof that is put to witnesses.
struct Hearing {
    testimony: Testimony,
    /// Each with its place in the warrant, in the order of asking.
    witnesses: ArrayVec<(usize, Contact), WITNESSES>,
    /// Whether more than the first two have been asked, if there are more.
    is_hedged: bool,
}

impl Hearing {
    /// Q3: the warrant is read after `drawn`, and before the nonce is.
    fn open(region: &Region, contacts: &Contacts, drawn: Moment, shunned: u64) -> Option<Self> {
        (0..WITNESSES).find_map(|nth| contacts.witness(nth))?;
        let warrant = warrant::read(region)?;
        let testimony = warrant.testimony(drawn)?;
        let seated = warrant.witnesses().filter_map(|nth| Some((nth, *contacts.witness(nth)?)));
        let mut witnesses = ArrayVec::<_, WITNESSES>::from_iter(seated);
        witnesses.sort_unstable_by_key(|(nth, it)| (it.pass.ticket == shunned, *nth));
        (witnesses.len() >= 2).then_some(Self { testimony, witnesses, is_hedged: false })
    }

    fn contacts(&self) -> ArrayVec<Contact, WITNESSES> {
        self.witnesses.iter().map(|(_, contact)| *contact).collect()
    }
}

impl Line {
    /// Draws a nonce and sends it. Returns a moment before the draw, unless nothing could be sent.
    pub(super) fn begin(
        &mut self,
        region: &Region,
        contacts: &Contacts,
        shunned: u64,
        thinning: Thinning,
    ) -> Option<Moment> {
        let needs_v6 = contacts.list.iter().any(|it| it.address.is_ipv6());
        if self.socket.as_ref().is_none_or(|&(_, is_v6)| needs_v6 && !is_v6) {
            self.socket = Some((Arc::new(open(needs_v6)?), needs_v6));
        }
        self.lenience = match self.was_late {
            true => (2 * self.lenience + LEAST_SLACK / 4).min(MOST_LENIENCE),
            false => self.lenience - self.lenience / LENIENCE_FADES,
        };
        self.was_late = false;
        let drawn = boottime();
        self.hearing = Hearing::open(region, contacts, drawn, shunned);
        self.nonce = fresh_nonce();
        self.thinning = thinning;
        self.asked.clear();
        self.before_hedge = None;
        self.due = drawn
            + match self.hearing.as_ref().map(Hearing::contacts) {
                Some(witnesses) => self.ask(&witnesses[..2]),
                None => self.ask(contacts.first(shunned)),
            };
        (!self.asked.is_empty()).then_some(drawn)
    }

    /// Returns how long the replies may take.
    fn ask<'a>(&mut self, contacts: impl IntoIterator<Item = &'a Contact>) -> Duration {
        let Some((socket, is_v6)) = &self.socket else { return Duration::ZERO };
        let mut longest = Duration::ZERO;
        for Contact { address, pass, round_trip, .. } in contacts {
            let mapped = SocketAddr::from((as_v6(address.ip()), address.port()));
            let request = pass.picked_request(self.nonce, self.thinning);
            // A datagram that cannot be sent is one that is lost.
            _ = socket.send_to(&request, if *is_v6 { &mapped } else { address });
            self.asked.push((*pass, None));
            longest = longest.max(*round_trip);
        }
        longest + LEAST_SLACK.max(longest / 4) + self.lenience
    }

    /// Reads the replies that have come, and says whether they prove the region's present state.
    pub(super) fn hear(&mut self, region: &Region) -> bool {
        let Some((socket, _)) = &self.socket else { return false };
        let mut bytes = [0; DATAGRAM_BYTES + 1];
        for _ in 0..MOST_READ {
            let Ok(length) = socket.recv(&mut bytes) else { break };
            for (pass, heard) in self.asked.iter_mut().filter(|(_, heard)| heard.is_none()) {
                *heard = pass.open_reply(&bytes[..length]).filter(|it| it.nonce == self.nonce);
            }
            if self.is_answered() {
                break;
            }
        }
        self.is_witnessed(region) || self.statements() > 0 && self.proves(region) == Some(true)
    }

    /// Q3: the state that the warrant rests on was published before it, so any present one will do.
    fn is_witnessed(&mut self, region: &Region) -> bool {
        let Some(Hearing { testimony, witnesses, .. }) = &mut self.hearing else { return false };
        // The witnesses were asked first.
        for ((nth, contact), (pass, reply)) in witnesses.iter().zip(&self.asked) {
            if let Some(reply) = reply.filter(|_| *pass == contact.pass) {
                testimony.hear(*nth, reply.reading);
            }
        }
        let Finding::Proved { unix_ms } = testimony.finding() else { return false };
        region.witnessed.note(unix_ms);
        true
    }

    fn statements(&self) -> usize {
        self.asked.iter().filter_map(|(_, heard)| heard.as_ref()?.statement.as_ref()).count()
    }

    /// Q6d: the clock, the position and the contacts are read in this order.
    fn proves(&self, region: &Region) -> Option<bool> {
        let header = region.header().ok()?;
        let unix_ms = header.overdue().ok()?.unix_ms(boottime());
        let position = header.position().ok()?;
        let reply_of = |it: &Contact| self.asked.iter().find(|(pass, _)| *pass == it.pass)?.1;
        Some(table::read(region).prove(position, unix_ms, reply_of))
    }

    /// After a fruitless [`Self::hear`], asks all the others if that is due. Returns whether more
    /// replies are still to be expected.
    pub(super) fn hedge_if_due(&mut self, region: &Region) -> bool {
        let now = boottime();
        let is_due = now >= self.due || self.is_answered();
        self.was_late |= is_due && !self.is_answered();
        if let Some(hearing) = self.hearing.as_mut().filter(|it| is_due && !it.is_hedged) {
            hearing.is_hedged = true;
            let witnesses = hearing.contacts();
            self.due = now + self.hedge(&witnesses[2..]);
        }
        if self.before_hedge.is_none() && (now >= self.due || self.is_answered()) {
            let contacts = table::read(region);
            let is_new = |it: &&Contact| self.asked.iter().all(|(pass, _)| *pass != it.pass);
            let others = ArrayVec::<_, MAX_CONTACTS>::from_iter(contacts.useful().filter(is_new));
            self.before_hedge = Some(self.asked.len());
            self.due = now + self.hedge(others);
        }
        now < self.due && !self.is_answered()
    }

    /// Asks those of `others` that have room for it. Returns how long to wait for them.
    fn hedge<'a>(&mut self, others: impl IntoIterator<Item = &'a Contact>) -> Duration {
        let thinning = self.told().unwrap_or_default().max(self.thinning);
        let has_room = |it: &&Contact| it.thinning.max(thinning) == Thinning::NONE;
        self.ask(others.into_iter().filter(has_room)) + LAST_CHANCE
    }

    /// The share of the checks that all can take who have replied, if any have.
    pub(super) fn told(&self) -> Option<Thinning> {
        self.asked.iter().filter_map(|(_, heard)| heard.map(|it| it.thinning)).max()
    }

    /// When to look again if no reply comes. Those that have come may become good as the cache catches up.
    pub(super) fn next_look(&self) -> Moment {
        let may_ripen = self.before_hedge.is_some_and(|first| self.statements() >= first);
        let gap = 2 * LEAST_SLACK + self.lenience;
        if may_ripen { self.due.min(boottime() + gap) } else { self.due }
    }

    pub(super) fn has_heard(&self) -> bool {
        self.asked.iter().any(|(_, heard)| heard.is_some())
    }

    /// Whether everybody has replied who has been asked.
    pub(super) fn is_answered(&self) -> bool {
        self.asked.iter().all(|(_, heard)| heard.is_some())
    }

    /// The ticket of one that made the hedge necessary, by saying nothing.
    pub(super) fn laggard(&self) -> Option<u64> {
        if let Some(hearing) = &self.hearing {
            let silent = self.asked[..2].iter().find(|(_, heard)| heard.is_none());
            return silent.filter(|_| hearing.is_hedged).map(|(pass, _)| pass.ticket);
        }
        let is_silent = |heard: &Option<Reply>| heard.is_none_or(|it| it.statement.is_none());
        let first = &self.asked[..self.before_hedge?];
        first.iter().find(|(_, heard)| is_silent(heard)).map(|(pass, _)| pass.ticket)
    }

    pub(super) fn socket(&self) -> Option<&Arc<UdpSocket>> {
        self.socket.as_ref().map(|(socket, _)| socket)
    }
}

fn open(is_v6: bool) -> Option<UdpSocket> {
    let any = if is_v6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
    UdpSocket::bind(SocketAddr::new(any, 0)).ok().filter(|it| it.set_nonblocking(true).is_ok())
}
