//! One thread's share of the servers: it hears their caches, and gives them their turns.
//!
//! The thread has a table and an epoll of its own, and takes the hub's lock once for each pass. A
//! turn is one write, of a range that was encoded once for all who lack it and of a grant. Anything
//! longer is [`bulk`], which goes in pieces between the turns.

mod bulk;
mod mailbox;
mod peer;
mod small_ranges;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use inforce_feed::clock;
use inforce_index::boottime;
use inforce_link::{LinkError, Wire};
use inforce_protocol::relay::{Clocks, Step, Table};
use inforce_protocol::{CacheName, FromRelay, Moment};
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};

use self::bulk::Bulk;
pub(crate) use self::mailbox::{Mail, Mailbox};
use self::peer::Peer;
use self::small_ranges::SmallRanges;
use crate::Relay;
use crate::machines::Presence;

/// After this many turns the thread reads again, so a request that is to be answered at once waits
/// for a fraction of a millisecond, and not for the round.
const STEPS_A_PASS: usize = 32;
const EVENTS_A_PASS: usize = 64;

/// A pass has this many steps more for each message that it has read. Replies go before turns, so a
/// thread that read more than it answered would in the end give no turn at all.
const STEPS_A_MESSAGE: usize = 2;

/// A cache that has said nothing for this long dials again if it ever wakes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

const MAILBOX: u64 = u64::MAX;

/// T1: in this order, so that a pause between the two readings shortens a lease.
fn clocks() -> Clocks {
    let raw = clock::now();
    Clocks { raw, boot: boottime() }
}

/// Starts the thread that has the table and the mailbox at `index`.
pub(crate) fn start(relay: Arc<Relay>, index: usize) -> io::Result<()> {
    let epoll = epoll::create(CreateFlags::CLOEXEC)?;
    let flags = EventFlags::IN | EventFlags::ET;
    epoll::add(&epoll, &relay.mailboxes[index], EventData::new_u64(MAILBOX), flags)?;
    let turns = Turns {
        table: Table::new(index),
        bulk: Bulk::default(),
        relay,
        index,
        epoll,
        peers: Vec::new(),
        vacant: Vec::new(),
        small_ranges: SmallRanges::default(),
        alarms: BinaryHeap::new(),
        next_sweep: Moment::ZERO,
        heard: 0,
    };
    std::thread::Builder::new().name("turns".into()).spawn(move || turns.run()).map(drop)
}

struct Turns {
    relay: Arc<Relay>,
    index: usize,
    epoll: OwnedFd,
    table: Table,
    /// By the number that the table and the epoll know each link by.
    peers: Vec<Option<Box<Peer>>>,
    vacant: Vec<usize>,
    small_ranges: SmallRanges,
    bulk: Bulk,
    /// When to look at a link again that may not be read, or sent bulk, for now.
    alarms: BinaryHeap<Reverse<(Moment, usize)>>,
    next_sweep: Moment,
    /// The messages that this pass has read.
    heard: usize,
}

impl Turns {
    fn run(mut self) {
        if let Err(error) = inforce_index::prefer_short_slices() {
            tracing::debug!(%error, "a relay's thread runs with the usual time slices");
        }
        let relay = Arc::clone(&self.relay);
        let mailbox = &relay.mailboxes[self.index];
        let mut events = Vec::with_capacity(EVENTS_A_PASS);
        let mut is_busy = false;
        loop {
            let patience = if is_busy { Some(Duration::ZERO) } else { self.patience() };
            mailbox.sleep(patience, |patience| self.poll(&mut events, patience));
            events.drain(..).for_each(|event| self.on_event(event));
            mailbox.take().into_iter().for_each(|mail| self.on_mail(mail));
            self.ring_alarms();
            self.sync();
            is_busy = self.give_turns();
            is_busy |= self.send_bulk();
        }
    }

    fn poll(&self, events: &mut Vec<Event>, patience: Option<Duration>) {
        let timeout = patience.map(|it| it.try_into().expect("it is at most the idle timeout"));
        match epoll::wait(&self.epoll, spare_capacity(events), timeout.as_ref()) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => panic!("a relay's thread cannot wait for its links: {error}"),
        }
    }

    /// How long the thread may sleep if nothing comes.
    fn patience(&self) -> Option<Duration> {
        let now = clock::now();
        let alarm = self.alarms.peek().map(|Reverse((at, _))| *at);
        let sweep = (self.vacant.len() < self.peers.len()).then_some(self.next_sweep);
        let wakes = [self.table.next_wake(), self.bulk.next_look(now), alarm, sweep];
        wakes.into_iter().flatten().min().map(|at| at.since(now).min(IDLE_TIMEOUT))
    }

    fn sync(&mut self) {
        let mailbox = &self.relay.mailboxes[self.index];
        self.relay.with_upstream(|upstream, _| {
            mailbox.answer_ring();
            let now = clocks();
            self.table.set_wall_clock(now, UNIX_EPOCH.elapsed().unwrap_or_default());
            upstream.set_neighbours(self.relay.machines.neighbours());
            self.table.sync(now, upstream);
        });
    }

    fn on_event(&mut self, Event { flags, data, .. }: Event) {
        if data.u64() == MAILBOX {
            return;
        }
        let link = data.u64() as usize;
        if flags != EventFlags::OUT {
            self.with_peer(link, |this, peer| {
                peer.wire.fill()?;
                this.hear(link, peer)
            });
        }
        if flags.contains(EventFlags::OUT) {
            self.with_peer(link, |_, _| Ok(()));
        }
    }

    /// Gives the table every whole message that has been read.
    fn hear(&mut self, link: usize, peer: &mut Peer) -> Result<(), LinkError> {
        let now = clocks();
        while let Some(message) = peer.wire.next_message()? {
            peer.admit(&self.relay, now.raw, &message)?;
            self.table.hear(now, link, message);
            self.heard += 1;
        }
        if let Some(until) = peer.pay(now.raw) {
            self.alarms.push(Reverse((until, link)));
        }
        Ok(())
    }

    fn on_mail(&mut self, mail: Mail) {
        match mail {
            Mail::Link(server, wire, presence) => {
                if let Err(error) = self.open(server, *wire, presence) {
                    tracing::debug!(%server, %error, "cannot take a cache's link");
                }
            }
            Mail::Survey(answer) => _ = answer.send(self.table.caches(clocks()).collect()),
        }
    }

    fn open(&mut self, server: CacheName, wire: Wire, presence: Presence) -> Result<(), LinkError> {
        let may_hold = wire.peer_certificate().may_hold;
        let peer = Box::new(Peer::new(&self.relay, wire, presence)?);
        let link = self.vacant.last().copied().unwrap_or(self.peers.len());
        let data = EventData::new_u64(link as u64);
        epoll::add(&self.epoll, &peer.wire, data, peer.interest).map_err(io::Error::from)?;
        match self.vacant.pop() {
            Some(_) => self.peers[link] = Some(peer),
            None => self.peers.push(Some(peer)),
        }
        self.table.open(link, server);
        if may_hold {
            self.table.permit_holds(link);
        }
        self.with_peer(link, |this, peer| {
            this.table.set_line(link, peer.wire.under_way().distance);
            this.hear(link, peer)
        });
        Ok(())
    }

    fn ring_alarms(&mut self) {
        let now = clock::now();
        while let Some(&Reverse((_, link))) = self.alarms.peek().filter(|it| it.0.0 <= now) {
            self.alarms.pop();
            self.with_peer(link, |_, peer| {
                peer.wake(now);
                Ok(())
            });
        }
        if now >= self.next_sweep {
            self.next_sweep = now + IDLE_TIMEOUT / 8;
            for link in 0..self.peers.len() {
                self.with_peer(link, |_, peer| match now.since(peer.heard_at) < IDLE_TIMEOUT {
                    true => peer.wire.confirm(),
                    false => Err(LinkError::Silent(IDLE_TIMEOUT)),
                });
            }
        }
    }

    /// Returns whether more turns may be due.
    fn give_turns(&mut self) -> bool {
        let mut steps = 0;
        let most = STEPS_A_PASS + STEPS_A_MESSAGE * std::mem::take(&mut self.heard);
        while steps < most
            && let Some(step) = self.table.next_step(clocks())
        {
            steps += 1;
            match step {
                Step::Turn { link, ranges, grant } => self.with_peer(link, |this, peer| {
                    if let Some((after, upto)) = ranges {
                        peer.owe(after, upto);
                        this.small_ranges.send(&this.relay.past, peer);
                    }
                    grant.map_or(Ok(()), |grant| peer.push(&FromRelay::Grant(grant)))
                }),
                Step::Send(link, message) => self.with_peer(link, |_, peer| peer.push(&message)),
                Step::StopFeeding(link) => self.with_peer(link, |_, peer| {
                    peer.stop_feeding();
                    Ok(())
                }),
            }
        }
        if steps > 0 {
            self.relay.turns.fetch_add(steps as u64, Relaxed);
        }
        steps == most
    }

    /// Does `work` on a link, sends what that has queued, and sees to it that the link is looked at
    /// again when it needs to be. On any error the link is closed. Its cache's leases stand (C5).
    fn with_peer(
        &mut self,
        link: usize,
        work: impl FnOnce(&mut Self, &mut Peer) -> Result<(), LinkError>,
    ) {
        let Some(mut peer) = self.peers.get_mut(link).and_then(Option::take) else { return };
        match work(self, &mut peer).and_then(|()| self.settle(link, &mut peer)) {
            Ok(()) => self.peers[link] = Some(peer),
            Err(error) => {
                let cache = &peer.wire.peer_certificate().holder;
                tracing::debug!(%cache, %error, "a link ended");
                self.table.close(link);
                self.vacant.push(link);
            }
        }
    }

    fn settle(&mut self, link: usize, peer: &mut Peer) -> Result<(), LinkError> {
        if let Some(interest) = peer.flush()? {
            let data = EventData::new_u64(link as u64);
            epoll::modify(&self.epoll, &peer.wire, data, interest).map_err(io::Error::from)?;
        }
        if peer.gets_in_line() {
            self.bulk.line.push_back(link);
        }
        Ok(())
    }
}
