//! The encoding of RPCs: batches of numbered messages, sent in chunks.
//!
//! A side with nothing to say sends an empty batch as a keepalive. So silence always means a fault,
//! and no call needs a deadline that depends on its size.

use std::convert::Infallible;
use std::time::Duration;

use inforce_link::{LinkError, Receiver, Sender};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::BATCH_BYTES;
use crate::MAX_COMMAND_BYTES;
use crate::disk::off_thread;

const MAX_BATCH_MESSAGES: usize = 1024;
const MAX_BATCH_BYTES: usize = MAX_COMMAND_BYTES + 4 * BATCH_BYTES;

/// Larger batches are encoded and decoded on another thread.
const INLINE_BYTES: usize = 2 * BATCH_BYTES;

pub(super) const LINGER: Duration = Duration::from_millis(25);
const KEEPALIVE: Duration = Duration::from_millis(250);
const MAX_SILENCE: Duration = Duration::from_secs(2);

/// Something that can be sent.
pub(super) trait Message: Serialize + DeserializeOwned + Send + 'static {
    /// About how many bytes of bulk it carries.
    fn weight(&self) -> usize;
}

/// A reply bears the number of its request.
pub(super) type Numbered<M> = (u64, M);

/// Why a connection has ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum WireError {
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error("a message is malformed: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("this side has hung up")]
    HungUp,
}

/// A message on its way out.
pub(super) struct Outgoing<M> {
    pub(super) message: Numbered<M>,
    /// Nobody waits for it, so it may wait a little to leave with the next.
    pub(super) may_linger: bool,
}

/// Sends `first` and then whatever `queue` yields, each passed through `prepare`.
pub(super) async fn send_all<T, M: Message>(
    mut sender: Sender,
    mut first: Option<T>,
    queue: &mut mpsc::Receiver<T>,
    mut prepare: impl FnMut(T) -> Option<Outgoing<M>>,
) -> Result<Infallible, WireError> {
    let mut batch = Vec::new();
    loop {
        let mut weight = 0;
        let mut lingers = false;
        let waiting = first.into_iter().chain(std::iter::from_fn(|| queue.try_recv().ok()));
        for next in waiting.filter_map(&mut prepare).take(MAX_BATCH_MESSAGES) {
            lingers = next.may_linger && batch.is_empty();
            weight += next.message.1.weight();
            batch.push(next.message);
            if weight >= BATCH_BYTES {
                break;
            }
        }
        if !lingers {
            let batch = std::mem::take(&mut batch);
            let bytes = compute(weight, move || postcard::to_stdvec(&batch)).await?;
            sender.send_chunked(&bytes).await?;
        }
        first = match timeout(if lingers { LINGER } else { KEEPALIVE }, queue.recv()).await {
            Ok(item) => Some(item.ok_or(WireError::HungUp)?),
            Err(_) => None,
        };
    }
}

/// Sends a message that gets no reply, and so needs no number.
pub(super) async fn send_one<M: Message>(sender: &mut Sender, message: M) -> Result<(), WireError> {
    let batch: Vec<Numbered<M>> = vec![(0, message)];
    Ok(sender.send_chunked(&postcard::to_stdvec(&batch)?).await?)
}

/// The next batch, which may be empty. Not cancel-safe.
pub(super) async fn receive<M: Message>(
    receiver: &mut Receiver,
) -> Result<Vec<Numbered<M>>, WireError> {
    let bytes = receiver.receive_chunked(MAX_BATCH_BYTES, MAX_SILENCE).await?;
    Ok(compute(bytes.len(), move || postcard::from_bytes(&bytes)).await?)
}

async fn compute<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes <= INLINE_BYTES { work() } else { off_thread(work).await }
}
