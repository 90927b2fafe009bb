//! A link's sending half that any thread can use at once, without waking the link's task.
//!
//! A report or a vouch is worth more the sooner it leaves, and a write waits for several in a row.
//! So the thread that has one writes it to the socket itself. Only what the kernel will not take is
//! left to the link's task.

use std::convert::Infallible;
use std::future::poll_fn;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::{Frame, LinkError, Sender};

/// Sends frames in order. Run [`Self::keep_flushing`] for as long as it is used.
#[derive(Debug)]
pub struct SharedSender {
    sender: Mutex<Result<Sender, Option<LinkError>>>,
    /// Some bytes are left over, or the link has failed.
    stuck: Notify,
}

impl SharedSender {
    /// Shares `sender`.
    pub fn new(sender: Sender) -> Self {
        Self { sender: Mutex::new(Ok(sender)), stuck: Notify::new() }
    }

    /// Sends `frame`, or queues it. It never waits.
    pub fn send(&self, frame: &Frame) {
        let mut state = self.sender.lock();
        let Ok(sender) = &mut *state else { return };
        match sender.queue(std::slice::from_ref(frame)).and_then(|()| Ok(sender.write_once()?)) {
            Ok(true) => return,
            Ok(false) => {}
            Err(error) => *state = Err(Some(error)),
        }
        self.stuck.notify_one();
    }

    /// Sends what is left over. Fails with the link, or if the peer does not take that within `limit`.
    pub async fn keep_flushing(&self, limit: Duration) -> Result<Infallible, LinkError> {
        loop {
            self.stuck.notified().await;
            let flushed = poll_fn(|context| match &mut *self.sender.lock() {
                Ok(sender) => sender.poll_flush(context).map_err(LinkError::from),
                Err(error) => Err(error.take().unwrap_or(LinkError::Closed)).into(),
            });
            timeout(limit, flushed).await.map_err(|_| LinkError::Silent(limit))??;
        }
    }
}
