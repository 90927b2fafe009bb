//! The link to one relay, or the dials that are to open it.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use bytes::BytesMut;
use inforce_index::boottime;
use inforce_link::{Dialer, LinkError, Purpose, Wire};
use inforce_protocol::{
    CertificateId, FromRelay, Grant, Moment, Range, RelayId, SignedRecord, ToRelay,
};
use rustix::event::epoll;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::inbox::{Delivery, Door};
use crate::{Upstream, backoff};

/// Several times what the largest requests merge into.
const MAX_DELTA_BYTES: usize = 1 << 30;

/// Room for a long delta is made at once. Growing into it would touch twice the memory, and room
/// that is not used costs nothing.
const LIKELY_DELTA_BYTES: usize = 4 << 20;

/// A handshake that began during a partition may never end. In need, a fresh one races it after this.
const STUCK_AFTER: Duration = Duration::from_millis(400);

/// What happens on a link.
pub(crate) enum Event {
    Grant(Grant),
    /// A whole range, with all its parts.
    Range(Range),
    /// Some of a long message has come. On a slow line that is the only sign that the link works.
    Progress,
    Compacted,
    Skipped,
    Rescoped,
    Records(Vec<SignedRecord>),
    Revoked(Vec<CertificateId>),
    Closed,
}

/// Starts dials on the runtime's thread, and numbers them from 1.
pub(super) struct Dialing {
    dialer: Dialer,
    door: Door,
    last: u64,
}

struct Dial {
    number: u64,
    /// When its backoff ends.
    begins: Moment,
    _task: AbortOnDropHandle<()>,
}

struct Open {
    number: u64,
    wire: Box<Wire>,
    /// The delta so far, of a range that comes in parts.
    parts: BytesMut,
    /// Whether bytes have been read since every frame was last taken.
    has_read: bool,
    failure: Option<LinkError>,
    /// Whether a dial is to replace it. It is still read meanwhile, and nothing is sent on it.
    is_doubted: bool,
}

/// It has an open link that is not doubted, or else at least one dial.
pub(super) struct Slot {
    pub(super) id: RelayId,
    pub(super) upstream: Upstream,
    open: Option<Open>,
    /// Oldest first.
    dials: Vec<Dial>,
    /// How many dials and links have failed since the relay last answered.
    failures: u32,
}

impl Dialing {
    pub(super) fn new(dialer: Dialer, door: Door) -> Self {
        Self { dialer, door, last: 0 }
    }

    fn start(&mut self, to: &Upstream, pause: Duration) -> Dial {
        self.last += 1;
        let number = self.last;
        let (noted, shown) = watch::channel(Vec::new());
        let dialer = self.dialer.clone().noting_records(noted);
        let door = self.door.clone();
        let to = to.clone();
        let task = tokio::spawn(async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            let link = backoff::dial(&dialer, &to, Purpose::Lease, 0).await;
            let shown = shown.borrow().clone();
            if !shown.is_empty() {
                door.deliver(Delivery::Refused(to.id(), shown));
            }
            door.deliver(Delivery::Dialed(
                number,
                link.and_then(|it| it.into_wire().map(Box::new)),
            ));
        });
        Dial { number, begins: boottime() + pause, _task: AbortOnDropHandle::new(task) }
    }
}

impl Slot {
    pub(super) fn new(upstream: Upstream, dialing: &mut Dialing) -> Self {
        let dials = vec![dialing.start(&upstream, Duration::ZERO)];
        Self { id: upstream.id(), upstream, open: None, dials, failures: 0 }
    }

    pub(super) fn is_open(&self) -> bool {
        self.open.as_ref().is_some_and(|open| !open.is_doubted)
    }

    /// Dials afresh, if the link is open.
    pub(super) fn doubt(&mut self, dialing: &mut Dialing) {
        if let Some(open) = self.open.as_mut().filter(|open| !open.is_doubted) {
            open.is_doubted = true;
            self.hurry(boottime(), dialing);
        }
    }

    /// Gives up the dials for a link that was doubted. Returns whether there is one.
    pub(super) fn restore(&mut self) -> bool {
        let was_doubted = self.open.as_mut().is_some_and(|it| std::mem::take(&mut it.is_doubted));
        if was_doubted {
            self.dials.clear();
        }
        was_doubted
    }

    pub(super) fn close_if_doubted(&mut self, epoll: &OwnedFd) {
        if !self.is_open() {
            self.close(epoll);
        }
    }

    pub(super) fn is_numbered(&self, number: u64) -> bool {
        self.open.as_ref().is_some_and(|open| open.number == number)
    }

    pub(super) fn is_dialing(&self, number: u64) -> bool {
        self.dials.iter().any(|dial| dial.number == number)
    }

    /// When the dial of this `number` began, if it is one of its own.
    pub(super) fn dial_began(&self, number: u64) -> Option<Moment> {
        self.dials.iter().find(|dial| dial.number == number).map(|dial| dial.begins)
    }

    /// Takes the end of one of its dials, and returns whether that has opened the link.
    pub(super) fn dialed(
        &mut self,
        number: u64,
        wire: Result<Box<Wire>, LinkError>,
        dialing: &mut Dialing,
    ) -> bool {
        self.dials.retain(|dial| dial.number != number && wire.is_err());
        match wire {
            // The handshake may have read past its own end.
            Ok(wire) => {
                self.open = Some(Open {
                    number,
                    wire,
                    parts: BytesMut::new(),
                    has_read: true,
                    failure: None,
                    is_doubted: false,
                });
            }
            Err(error) => self.fail(&error, dialing),
        }
        self.is_open()
    }

    /// Dials again, after a pause that grows with the failures.
    pub(super) fn fail(&mut self, error: &LinkError, dialing: &mut Dialing) {
        if self.failures == 0 {
            tracing::warn!(from = %self.upstream, %error, "no leases from there for now");
        }
        self.failures = self.failures.saturating_add(1);
        if self.dials.is_empty() {
            self.dials.push(dialing.start(&self.upstream, backoff::delay(self.failures)));
        }
    }

    pub(super) fn hurry(&mut self, now: Moment, dialing: &mut Dialing) {
        self.dials.retain(|dial| dial.begins <= now);
        if !self.is_open() && self.dials.last().is_none_or(|dial| now >= dial.begins + STUCK_AFTER)
        {
            self.dials.push(dialing.start(&self.upstream, Duration::ZERO));
        }
    }

    /// Closes the link, if it is open, and returns whose it was.
    pub(super) fn close(&mut self, epoll: &OwnedFd) -> RelayId {
        // A forked child's copy of the socket would keep it among those that are waited for.
        self.open.take().inspect(|open| _ = epoll::delete(epoll, &*open.wire));
        self.id
    }

    pub(super) fn into_wire(self) -> Option<Box<Wire>> {
        self.open.filter(|open| !open.is_doubted).map(|open| open.wire)
    }

    pub(super) fn fill(&mut self) {
        self.attempt(|open| open.wire.fill().map(|bytes| open.has_read |= bytes > 0));
    }

    pub(super) fn confirm(&mut self) {
        self.attempt(|open| open.wire.confirm());
    }

    pub(super) fn push(&mut self, message: &ToRelay) {
        self.open.iter_mut().filter(|it| !it.is_doubted).for_each(|open| open.wire.push(message));
    }

    /// Returns whether the link has failed. A relay that leaves the kernel's buffer full has missed
    /// thousands of messages.
    pub(super) fn flush(&mut self) -> bool {
        self.attempt(|open| match open.wire.is_flushed() || open.wire.flush()? {
            true => Ok(()),
            false => Err(io::Error::other("it has stopped reading").into()),
        })
    }

    /// Keeps any error of `step` for [`Self::next_event`], and returns whether there is one.
    fn attempt(&mut self, step: impl FnOnce(&mut Open) -> Result<(), LinkError>) -> bool {
        let Some(open) = &mut self.open else { return false };
        if open.failure.is_none() {
            open.failure = step(open).err();
        }
        open.failure.is_some()
    }

    /// After an error, close the link.
    pub(super) fn next_event(&mut self) -> Option<Result<Event, LinkError>> {
        let open = self.open.as_mut().filter(|open| open.has_read || open.failure.is_some())?;
        let event = open.failure.take().map_or_else(|| open.next_event(), Err).transpose();
        if matches!(event, Some(Ok(Event::Grant(_)))) {
            self.failures = 0;
        }
        event
    }
}

impl Open {
    fn next_event(&mut self) -> Result<Option<Event>, LinkError> {
        let Some(message) = self.wire.next_message()? else {
            self.has_read = false;
            return Ok(self.wire.has_partial_frame().then_some(Event::Progress));
        };
        Ok(Some(match message {
            FromRelay::Grant(grant) => Event::Grant(grant),
            FromRelay::Range(range) if self.parts.is_empty() => Event::Range(range),
            FromRelay::Range(range) => {
                self.append(&range.delta)?;
                Event::Range(Range { delta: std::mem::take(&mut self.parts).freeze(), ..range })
            }
            FromRelay::Part(part) => self.append(&part).map(|()| Event::Progress)?,
            FromRelay::Skipped => Event::Skipped,
            FromRelay::Rescoped => Event::Rescoped,
            FromRelay::Compacted => Event::Compacted,
            FromRelay::Records(records) => Event::Records(records),
            FromRelay::Revoked(certificates) => Event::Revoked(certificates),
        }))
    }

    fn append(&mut self, part: &[u8]) -> Result<(), LinkError> {
        let bytes = self.parts.len() + part.len();
        if bytes > MAX_DELTA_BYTES {
            return Err(LinkError::TooLarge { bytes, limit: MAX_DELTA_BYTES });
        }
        self.parts.reserve(if self.parts.is_empty() { LIKELY_DELTA_BYTES } else { 0 });
        self.parts.extend_from_slice(part);
        Ok(())
    }
}
