//! How other threads reach one that gives turns. They make a system call only if it is asleep.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use inforce_link::Wire;
use inforce_protocol::{CacheName, CacheView};
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use tokio::sync::oneshot;

use crate::machines::Presence;

pub(crate) enum Mail {
    /// A cache of this server has opened a link.
    Link(CacheName, Box<Wire>, Presence),
    /// Somebody wants to know the table's caches.
    Survey(oneshot::Sender<Vec<CacheView>>),
}

pub(crate) struct Mailbox {
    /// It is polled for its edges, and so is never read.
    bell: OwnedFd,
    is_rung: AtomicBool,
    has_mail: AtomicBool,
    is_asleep: AtomicBool,
    mail: Mutex<Vec<Mail>>,
}

impl Mailbox {
    pub(crate) fn new() -> io::Result<Self> {
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self {
            bell,
            is_rung: false.into(),
            has_mail: false.into(),
            is_asleep: false.into(),
            mail: Mutex::default(),
        })
    }

    pub(crate) fn post(&self, mail: Mail) {
        self.mail.lock().push(mail);
        self.has_mail.store(true, SeqCst);
        self.wake();
    }

    /// Has the thread sync its table.
    pub(crate) fn ring(&self) {
        self.is_rung.store(true, SeqCst);
        self.wake();
    }

    fn wake(&self) {
        if self.is_asleep.swap(false, SeqCst) {
            _ = rustix::io::write(&self.bell, &1_u64.to_ne_bytes());
        }
    }

    /// Calls `poll` with the thread's `patience`, or with none at all if something is waiting.
    pub(super) fn sleep(&self, patience: Option<Duration>, poll: impl FnOnce(Option<Duration>)) {
        self.is_asleep.store(patience != Some(Duration::ZERO), SeqCst);
        let is_wanted = self.is_rung.load(SeqCst) || self.has_mail.load(SeqCst);
        poll(if is_wanted { Some(Duration::ZERO) } else { patience });
        self.is_asleep.store(false, SeqCst);
    }

    /// The thread is about to sync.
    pub(super) fn answer_ring(&self) {
        self.is_rung.store(false, SeqCst);
    }

    pub(super) fn take(&self) -> Vec<Mail> {
        match self.has_mail.swap(false, SeqCst) {
            true => std::mem::take(&mut self.mail.lock()),
            false => Vec::new(),
        }
    }
}

impl AsFd for Mailbox {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.bell.as_fd()
    }
}
