//! How other threads wake the thread that takes turns, and hand it what they have made.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, mpsc};

use inforce_index::Writer;
use inforce_link::{LinkError, Wire};
use inforce_protocol::{RelayId, SignedRecord};
use rustix::event::{EventfdFlags, eventfd};

use crate::CacheError;
use crate::holds::Sifting;

/// The end of some work that was too slow for that thread.
pub(crate) enum Delivery {
    /// H1: a relay has refused a dial, and has shown its founding records.
    Refused(RelayId, Vec<SignedRecord>),
    /// The dial of this number has ended.
    Dialed(u64, Result<Box<Wire>, LinkError>),
    /// The writer is back, and has published the delta that it was sent away with.
    Applied(Result<(Box<Writer>, Option<Sifting>), CacheError>),
}

/// The receiving end. Its descriptor is readable from a ring until [`Self::hush`].
pub(crate) struct Inbox {
    deliveries: mpsc::Receiver<Delivery>,
    door: Door,
}

/// The sending end. Once the inbox is gone, it does nothing.
#[derive(Clone)]
pub(crate) struct Door {
    deliveries: mpsc::Sender<Delivery>,
    bell: Arc<OwnedFd>,
}

impl Inbox {
    pub(crate) fn new() -> io::Result<Self> {
        let bell = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        let (sender, deliveries) = mpsc::channel();
        Ok(Self { deliveries, door: Door { deliveries: sender, bell } })
    }

    pub(crate) fn door(&self) -> Door {
        self.door.clone()
    }

    /// Call it before looking for the reason of a ring, so that no later one is lost.
    pub(crate) fn hush(&self) {
        rustix::io::read(self, &mut [0; 8]).ok();
    }

    pub(crate) fn next(&self) -> Option<Delivery> {
        self.deliveries.try_recv().ok()
    }
}

impl AsFd for Inbox {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.door.bell.as_fd()
    }
}

impl Door {
    pub(crate) fn ring(&self) {
        rustix::io::write(&*self.bell, &1u64.to_ne_bytes()).ok();
    }

    pub(crate) fn deliver(&self, delivery: Delivery) {
        self.deliveries.send(delivery).ok();
        self.ring();
    }
}
