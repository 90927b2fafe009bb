//! One cache's link: what it may say, what it is owed, and what the thread waits for on it.

use std::sync::Arc;
use std::time::Instant;

use inforce_feed::{Allowance, Download, PART_BYTES, Stretch, clock};
use inforce_link::{LinkError, Wire};
use inforce_protocol::{FromRelay, Incarnation, Moment, Position, ToRelay};
use rustix::event::epoll::EventFlags;

use crate::Relay;
use crate::machines::Presence;
use crate::recipient::Recipient;

/// A cache that asks for more than this many answers without reading one is not waited for.
const MOST_UNREAD: u32 = 1_024;

/// A range may be answered for nothing, but such answers cannot be saved up beyond these.
const MOST_CREDIT: u64 = 16;

pub(super) struct Peer {
    pub(super) wire: Wire,
    _presence: Presence,
    /// What the epoll reports of it.
    pub(super) interest: EventFlags,
    pub(super) heard_at: Moment,
    pub(super) allowance: Arc<Allowance>,
    pub(super) recipient: Recipient,
    /// The one incarnation that its requests may name, until that has left.
    incarnation: Option<Incarnation>,
    /// Messages that have yet to be charged to the allowance, and those that need not be.
    unpaid: u64,
    credit: u64,
    /// It is not read until then, because its server has said too much.
    unread_until: Option<Moment>,
    /// The messages that have been queued since the kernel last had everything.
    unread: u32,
    pub(super) debt: Option<Debt>,
    /// The rest of a range that is begun. It is finished whatever happens to the debt.
    pub(super) unsent: Option<Stretch>,
    pub(super) place: Place,
}

/// The log that a cache which follows is to be sent.
pub(super) struct Debt {
    /// None once it has been told that it must load.
    pub(super) sent: Option<Position>,
    pub(super) upto: Position,
    pub(super) followed: Instant,
    /// While it is sent what is older than that.
    pub(super) download: Option<Download>,
}

/// Where a link is with regard to bulk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    Free,
    InLine,
    /// It waits for its server's share, or for earlier ranges.
    AsideUntil(Moment),
}

impl Peer {
    pub(super) fn new(relay: &Relay, wire: Wire, presence: Presence) -> Result<Self, LinkError> {
        // So a grant has at most about one piece of bulk ahead of it.
        wire.limit_unsent(PART_BYTES)?;
        let server = &wire.peer_certificate().holder;
        Ok(Self {
            allowance: relay.lender.incarnations.allowance(Instant::now(), server),
            recipient: Recipient::new(wire.peer_certificate().applicant()?),
            wire,
            _presence: presence,
            interest: EventFlags::IN,
            heard_at: clock::now(),
            incarnation: None,
            unpaid: 0,
            credit: 0,
            unread_until: None,
            unread: 0,
            debt: None,
            unsent: None,
            place: Place::Free,
        })
    }

    /// Fails unless the table may hear `message`, and keep a record for whom it names.
    pub(super) fn admit(
        &mut self,
        relay: &Relay,
        now: Moment,
        message: &ToRelay,
    ) -> Result<(), LinkError> {
        self.heard_at = now;
        self.unpaid += 1;
        self.recipient.refresh(&relay.past).inspect_err(|_| self.show_records(relay, message))?;
        let named = match *message {
            ToRelay::Request(request) if self.incarnation == Some(request.incarnation) => {
                return Ok(());
            }
            ToRelay::Request(_) if self.incarnation.is_some() => return Err(LinkError::OverLimit),
            ToRelay::Request(request) => *self.incarnation.insert(request.incarnation),
            ToRelay::Left(incarnation) => {
                self.incarnation.take_if(|it| *it == incarnation);
                incarnation
            }
            ToRelay::Holds(_) | ToRelay::Leftover(_) | ToRelay::SessionsEnded => return Ok(()),
        };
        let server = &self.wire.peer_certificate().holder;
        relay.lender.incarnations.admit(Instant::now(), server, named)
    }

    /// H1: even a server that is turned away must hear of a restore, which may have lost its scope.
    #[cold]
    fn show_records(&mut self, relay: &Relay, message: &ToRelay) {
        let ToRelay::Request(request) = message else { return };
        let records = relay.with_upstream(|upstream, _| upstream.shown_to(Some(request.origin)));
        self.wire.push(&FromRelay::Records(records));
        _ = self.wire.flush();
    }

    /// Charges its server for what it has said. Returns until when it is not to be read.
    pub(super) fn pay(&mut self, now: Moment) -> Option<Moment> {
        let free = self.unpaid.min(self.credit);
        self.credit -= free;
        let owed = Some(std::mem::take(&mut self.unpaid) - free).filter(|&owed| owed > 0)?;
        let wait = self.allowance.book_messages(Instant::now(), owed);
        self.unread_until = (!wait.is_zero()).then(|| now + wait);
        self.unread_until
    }

    /// Ends the waits that are over.
    pub(super) fn wake(&mut self, now: Moment) {
        self.unread_until.take_if(|until| *until <= now);
        if matches!(self.place, Place::AsideUntil(until) if until <= now) {
            self.place = Place::Free;
        }
    }

    /// The cache is to have the log from `after` to `upto`, besides any that it is still owed.
    pub(super) fn owe(&mut self, after: Position, upto: Position) {
        self.credit = MOST_CREDIT.min(self.credit + 2);
        match &mut self.debt {
            Some(debt) if debt.upto == after => debt.upto = upto,
            debt => {
                *debt = Some(Debt {
                    sent: Some(after),
                    upto,
                    followed: Instant::now(),
                    download: None,
                });
            }
        }
    }

    pub(super) fn stop_feeding(&mut self) {
        self.debt = None;
    }

    /// The stretch of the log that it is owed, and that has not been begun.
    pub(super) fn owed(&self) -> Option<(Position, Position)> {
        let debt = self.debt.as_ref()?;
        Some((debt.sent?, debt.upto)).filter(|(sent, upto)| sent < upto)
    }

    pub(super) fn push(&mut self, message: &FromRelay) -> Result<(), LinkError> {
        self.wire.push(message);
        self.unread += 1;
        if self.unread > MOST_UNREAD { Err(LinkError::OverLimit) } else { Ok(()) }
    }

    /// Sends what is queued. Returns what the epoll is to report from now on, if that has changed.
    pub(super) fn flush(&mut self) -> Result<Option<EventFlags>, LinkError> {
        let is_flushed = self.wire.is_flushed() || self.wire.flush()?;
        if is_flushed {
            self.unread = 0;
        }
        let mut interest = EventFlags::empty();
        interest.set(EventFlags::IN, self.unread_until.is_none());
        interest.set(EventFlags::OUT, !is_flushed);
        Ok((std::mem::replace(&mut self.interest, interest) != interest).then_some(interest))
    }

    /// Whether it could take a piece of bulk, and so is to join the line now.
    pub(super) fn gets_in_line(&mut self) -> bool {
        let is_owed = self.unsent.is_some() || self.owed().is_some();
        if !is_owed {
            self.debt.iter_mut().for_each(|debt| debt.download = None);
        }
        let joins = is_owed && self.place == Place::Free && self.wire.is_flushed();
        if joins {
            self.place = Place::InLine;
        }
        joins
    }
}
