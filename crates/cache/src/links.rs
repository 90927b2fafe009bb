//! A cache's links to its relays, and the one call in which it waits for any of them.
//!
//! Handshakes are left to the runtime's thread. An open link belongs to the thread that takes turns,
//! which reads and writes its socket directly.

mod slot;

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::time::Duration;

use inforce_index::boottime;
use inforce_link::{Dialer, LinkError, Purpose, Wire};
use inforce_protocol::{Incarnation, Moment, RelayId, ToRelay};
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

pub(crate) use self::slot::Event;
use self::slot::{Dialing, Slot};
use crate::Upstream;
use crate::inbox::Inbox;

/// How long a cache that has left waits for its relays to hang up, which shows that they have heard.
/// Its successor's checks are waiting meanwhile.
const LEAVE_TIMEOUT: Duration = Duration::from_millis(100);

/// Stands for the inbox. A link goes by the number of the dial that opened it.
const INBOX: u64 = 0;

/// Any further links that are readable are found by the next wait.
const READY_AT_ONCE: usize = 8;

/// The links of one incarnation. Dropping it closes them.
pub(crate) struct Links {
    slots: Vec<Slot>,
    dialing: Dialing,
    epoll: OwnedFd,
}

impl Links {
    pub(crate) fn new(dialer: Dialer, inbox: &Inbox) -> io::Result<Self> {
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        epoll::add(&epoll, inbox, EventData::new_u64(INBOX), EventFlags::IN)?;
        Ok(Self { slots: Vec::new(), dialing: Dialing::new(dialer, inbox.door()), epoll })
    }

    /// Keeps links to exactly these, and returns those that were dropped.
    pub(crate) fn keep(&mut self, wanted: &[Upstream]) -> Vec<RelayId> {
        let unwanted = self.slots.extract_if(.., |slot| !wanted.contains(&slot.upstream));
        let dropped = unwanted.map(|mut slot| slot.close(&self.epoll)).collect();
        for upstream in wanted {
            if self.slots.iter().all(|slot| slot.id != upstream.id()) {
                self.slots.push(Slot::new(upstream.clone(), &mut self.dialing));
            }
        }
        dropped
    }

    pub(crate) fn upstreams(&self) -> impl Iterator<Item = &Upstream> {
        self.slots.iter().map(|slot| &slot.upstream)
    }

    /// Sleeps for up to `timeout`, and reads once from each link that has something. Returns whether
    /// the inbox has been rung.
    pub(crate) fn wait(&mut self, timeout: Duration) -> io::Result<bool> {
        let mut room = [MaybeUninit::uninit(); READY_AT_ONCE];
        let ready = match epoll::wait(&self.epoll, &mut room, Some(&timespec(timeout))) {
            Err(Errno::INTR) => return Ok(false),
            ready => ready?.0,
        };
        let mut is_rung = false;
        for number in ready.iter().map(|event| { event.data }.u64()) {
            is_rung |= number == INBOX;
            self.slots.iter_mut().filter(|slot| slot.is_numbered(number)).for_each(Slot::fill);
        }
        Ok(is_rung)
    }

    /// The next thing that has happened on any link. It makes no system call while they work.
    pub(crate) fn next_event(&mut self) -> Option<(RelayId, Event)> {
        let slot = self.slots.iter_mut().find_map(|slot| Some((slot.next_event()?, slot)));
        let (event, slot) = slot?;
        let id = slot.id;
        let event = event.unwrap_or_else(|error| {
            slot.close(&self.epoll);
            slot.fail(&error, &mut self.dialing);
            Event::Closed
        });
        Some((id, event))
    }

    /// Whom the dial of this `number` is for, and when it began.
    pub(crate) fn dial(&self, number: u64) -> Option<(RelayId, Moment)> {
        self.slots.iter().find_map(|slot| Some((slot.id, slot.dial_began(number)?)))
    }

    /// Takes the end of a dial, and returns the relay if its link is now open.
    pub(crate) fn dialed(
        &mut self,
        number: u64,
        wire: Result<Box<Wire>, LinkError>,
    ) -> Option<RelayId> {
        let slot = self.slots.iter_mut().find(|slot| slot.is_dialing(number))?;
        let watched = wire.and_then(|wire| {
            let added = epoll::add(&self.epoll, &*wire, EventData::new_u64(number), EventFlags::IN);
            added.map(|()| wire).map_err(|error| io::Error::from(error).into())
        });
        // The doubted link may be the very one that is over the relay's limit.
        if matches!(watched, Ok(_) | Err(LinkError::OverLimit)) {
            slot.close_if_doubted(&self.epoll);
        }
        slot.dialed(number, watched, &mut self.dialing).then_some(slot.id)
    }

    /// Queues `message` for the next [`flush`](Self::flush), if there is a link.
    pub(crate) fn tell(&mut self, relay: RelayId, message: &ToRelay) {
        self.slots.iter_mut().filter(|slot| slot.id == relay).for_each(|slot| slot.push(message));
    }

    /// Sends what is queued. Returns whether a link has failed, which is then an event.
    pub(crate) fn flush(&mut self) -> bool {
        self.slots.iter_mut().fold(false, |has_failed, slot| slot.flush() | has_failed)
    }

    /// Makes it an event that a relay's certificate has been revoked.
    pub(crate) fn confirm(&mut self) {
        self.slots.iter_mut().for_each(Slot::confirm);
    }

    /// H4: dials to replace a link that seems dead, and reads the old one meanwhile. Its relay may only be
    /// overloaded, and a whole fleet's handshakes would keep it so.
    pub(crate) fn redial(&mut self, relay: RelayId) {
        if let Some(slot) = self.slots.iter_mut().find(|slot| slot.id == relay) {
            slot.doubt(&mut self.dialing);
        }
    }

    /// `relay` has answered. Returns whether that was on a link that seemed dead, which is now open again.
    pub(crate) fn restore(&mut self, relay: RelayId) -> bool {
        self.slots.iter_mut().any(|slot| slot.id == relay && slot.restore())
    }

    /// Reads none of the links any longer that are being replaced.
    pub(crate) fn close_doubted(&mut self) {
        self.slots.iter_mut().for_each(|slot| slot.close_if_doubted(&self.epoll));
    }

    /// The cache is in need, so no dial waits out its backoff, or a handshake that has got stuck.
    pub(crate) fn hurry(&mut self, now: Moment) {
        self.slots.iter_mut().for_each(|slot| slot.hurry(now, &mut self.dialing));
    }

    /// Sends what is queued, and waits briefly for each relay to hang up. A socket that is closed with
    /// data unread is reset, which could cost the relay the last message.
    pub(crate) fn close(mut self) {
        self.flush();
        let mut wires = Vec::from_iter(self.slots.drain(..).filter_map(Slot::into_wire));
        wires.retain(|wire| rustix::net::shutdown(&**wire, rustix::net::Shutdown::Write).is_ok());
        let end = boottime() + LEAVE_TIMEOUT;
        while !wires.is_empty() && boottime() < end {
            let mut sockets =
                Vec::from_iter(wires.iter().map(|it| PollFd::new(&**it, PollFlags::IN)));
            poll(&mut sockets, Some(&timespec(end.since(boottime())))).ok();
            let is_open = |read| matches!(read, Ok(1..) | Err(Errno::AGAIN | Errno::INTR));
            wires.retain(|wire| is_open(rustix::io::read(&**wire, &mut [0; 16 << 10])));
        }
    }
}

/// Sleeps for up to `timeout` on the inbox alone, while the links are left to fill up.
pub(crate) fn wait_for_inbox(inbox: &Inbox, timeout: Duration) -> bool {
    poll(&mut [PollFd::new(inbox, PollFlags::IN)], Some(&timespec(timeout))) == Ok(1)
}

fn timespec(span: Duration) -> Timespec {
    span.try_into().expect("no wait is near that long")
}

/// Tells a relay, over a link of its own, that an earlier incarnation on this server has left.
pub(crate) async fn tell_left(
    dialer: Dialer,
    relay: Upstream,
    incarnation: Incarnation,
) -> Result<(), LinkError> {
    let mut link = relay.dial(&dialer, Purpose::Lease).await?;
    link.send(&ToRelay::Left(incarnation)).await
}

#[cfg(test)]
mod tests;
