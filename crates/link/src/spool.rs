//! An append-only buffer of frames, which many links can send from while it still grows.

use std::time::Duration;

use bytes::BytesMut;
use tokio::sync::watch;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use crate::{Frame, Link, LinkError};

/// A peer that takes nothing for this long must not keep the frames in memory.
const SEND_TIMEOUT: Duration = Duration::from_secs(10);

/// Frames are kept in blocks so large that the allocator gives each back to the system.
const BLOCK_BYTES: usize = 32 << 20;

/// The frames, for as long as anyone holds a clone.
#[derive(Clone, Debug)]
pub struct Spool(watch::Receiver<Vec<Frame>>);

/// Adds frames to a spool. Dropping it marks the end.
#[derive(Debug, Default)]
pub struct Spooler {
    frames: watch::Sender<Vec<Frame>>,
    block: BytesMut,
}

impl Spool {
    /// The frame at this place, once it has come. None if the spool ends before it.
    pub async fn frame(&self, place: usize) -> Option<Frame> {
        let mut frames = self.0.clone();
        frames.wait_for(|all| all.len() > place).await.ok().map(|all| all[place].clone())
    }

    /// Sends all but the first `skipped` frames, waiting for those that are yet to come.
    pub async fn send(&self, link: &mut Link, skipped: usize) -> Result<(), LinkError> {
        self.send_in_turn(link, skipped, |_, _| None).await
    }

    /// The same, but before a frame of some size goes, `wait` is asked until it names no more time.
    pub async fn send_in_turn(
        &self,
        link: &mut Link,
        skipped: usize,
        wait: impl Fn(&Link, usize) -> Option<Duration>,
    ) -> Result<(), LinkError> {
        let mut next = skipped;
        while let Some(frame) = self.frame(next).await {
            let sending = async {
                while let Some(wait) = wait(link, frame.size()) {
                    sleep(wait).await;
                }
                link.send_frame(&frame).await
            };
            timeout(SEND_TIMEOUT, sending).await.map_err(|_| LinkError::TimedOut)??;
            next += 1;
            // Handshakes share these threads.
            yield_now().await;
        }
        Ok(())
    }
}

impl Spooler {
    /// The spool that this fills.
    pub fn spool(&self) -> Spool {
        Spool(self.frames.subscribe())
    }

    /// Whether anyone still holds the spool.
    pub fn is_wanted(&self) -> bool {
        !self.frames.is_closed()
    }

    /// Adds a frame.
    pub fn push(&mut self, frame: &Frame) {
        if self.block.capacity() < frame.size() {
            self.block = BytesMut::with_capacity(BLOCK_BYTES);
        }
        self.block.extend_from_slice(&frame.0);
        self.frames.send_modify(|frames| frames.push(Frame(self.block.split().freeze())));
    }
}
