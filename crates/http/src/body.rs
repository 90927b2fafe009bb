//! Reads JSON bodies within limits on their size, their transfer rate, and the memory that all take
//! together.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use http_body_util::BodyExt;
use inforce_api::{Problem, ProblemKind};
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

/// Parsing this much takes some tens of microseconds, which an async thread can spare.
const SMALL_BYTES: usize = 16 << 10;

/// What a request takes in memory beyond its body: its stream, its task and its place in a queue.
const REQUEST_BYTES: usize = 4 << 10;

/// A body may pause for this long, and must otherwise keep up [`MIN_BYTES_PER_SECOND`].
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_BYTES_PER_SECOND: u32 = 64 << 10;

/// Large bodies that are parsed at once. More would take cores from the leases.
const PARSERS: usize = 2;

/// A parsed value takes up to 160 bytes, though its text may take 2. This many fit in 240 MB, and
/// are enough for a list of 250,000 objects with 2 fields each.
const MAX_VALUES: usize = 1_501_000;

/// The reader of one kind of body, and the memory that such bodies share.
pub struct Bodies {
    max_bytes: usize,
    /// Whether bodies are parsed into trees of any shape, rather than into types with limits.
    free_form: bool,
    /// For requests and the start of their bodies, so that large ones cannot keep an urgent
    /// revocation out.
    small: Arc<Semaphore>,
    /// For the rest of their bodies.
    large: Arc<Semaphore>,
    parsers: Arc<Semaphore>,
}

/// A body's share of the memory. Keep it for as long as what was made of the body.
pub struct Held {
    small: OwnedSemaphorePermit,
    large: OwnedSemaphorePermit,
}

impl Bodies {
    /// Reads bodies of up to `max_bytes` each, and `total_bytes` together, for small ones and again
    /// for large ones.
    pub fn new(max_bytes: usize, total_bytes: usize) -> Self {
        let [small, large, parsers] =
            [total_bytes, total_bytes, PARSERS].map(Semaphore::new).map(Arc::new);
        Self { max_bytes, free_form: false, small, large, parsers }
    }

    /// For bodies that are parsed into [`serde_json::Value`]s: also limits the number of those.
    pub fn free_form(self) -> Self {
        Self { free_form: true, ..self }
    }

    /// Reads and parses a body.
    pub async fn json<T>(&self, body: Body) -> Result<(T, Held), Problem>
    where
        T: DeserializeOwned + Send + 'static,
    {
        self.json_into(body, Ok).await
    }

    /// Reads and parses a body, and runs `prepare` on it: off the async threads, if it is large.
    pub async fn json_into<T: DeserializeOwned, U: Send + 'static>(
        &self,
        body: Body,
        prepare: impl FnOnce(T) -> Result<U, Problem> + Send + 'static,
    ) -> Result<(U, Held), Problem> {
        let (bytes, held) = self.bytes(body).await?;
        let small = bytes.len() <= SMALL_BYTES;
        let free_form = self.free_form;
        let parse = move || {
            if free_form && values_in(&bytes) > MAX_VALUES {
                let detail = "this body has too many objects and items: send it in parts";
                return Err(Problem::new(ProblemKind::TooLarge, detail));
            }
            let value = serde_json::from_slice(&bytes)?;
            drop(bytes);
            Ok((prepare(value)?, held))
        };
        if small {
            return parse();
        }
        let parser = Arc::clone(&self.parsers).acquire_owned().await;
        let parsing = tokio::task::spawn_blocking(move || (parse(), parser).0);
        parsing.await.map_err(|error| Problem::new(ProblemKind::Internal, error))?
    }

    /// Memory is taken as bytes arrive, so that a client cannot reserve it by promising them.
    async fn bytes(&self, body: Body) -> Result<(Vec<u8>, Held), Problem> {
        let mut body = TimedBody { body, due: Instant::now() + IDLE_TIMEOUT };
        let (mut bytes, mut held) = (Vec::new(), self.take(REQUEST_BYTES, 0)?);
        while let Some(chunk) = body.next().await? {
            match self.hold(bytes.len(), chunk.len()) {
                Ok(Held { small, large }) => {
                    held.small.merge(small);
                    held.large.merge(large);
                }
                Err(problem) => {
                    drop((bytes, held));
                    body.discard(self.max_bytes).await;
                    return Err(problem);
                }
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok((bytes, held))
    }

    fn hold(&self, held: usize, more: usize) -> Result<Held, Problem> {
        if held + more > self.max_bytes {
            let detail = format!("a body may be at most {} bytes", self.max_bytes);
            return Err(Problem::new(ProblemKind::TooLarge, detail));
        }
        let small = SMALL_BYTES.saturating_sub(held).min(more);
        self.take(small, more - small)
    }

    /// Never waits: bodies that each held a part and waited for the rest would wait for ever.
    fn take(&self, small: usize, large: usize) -> Result<Held, Problem> {
        let take = |pool: &Arc<Semaphore>, bytes| {
            let full =
                |_| Problem::new(ProblemKind::Overloaded, "too many requests are in progress");
            Arc::clone(pool).try_acquire_many_owned(bytes as u32).map_err(full)
        };
        Ok(Held { small: take(&self.small, small)?, large: take(&self.large, large)? })
    }
}

/// At least the number of values in a JSON text. An object takes the memory of 4.
fn values_in(json: &[u8]) -> usize {
    let values = |byte: &u8| match byte {
        b'{' => 4,
        b'[' | b',' => 1,
        _ => 0,
    };
    json.iter().map(values).sum()
}

struct TimedBody {
    body: Body,
    /// When the next bytes must have arrived.
    due: Instant,
}

impl TimedBody {
    async fn next(&mut self) -> Result<Option<Bytes>, Problem> {
        let late = |_| Problem::new(ProblemKind::TooSlow, "the body arrived too slowly");
        let frame = timeout_at(self.due, self.body.frame()).await.map_err(late)?;
        let Some(frame) = frame else { return Ok(None) };
        let frame = frame.map_err(Problem::bad_request)?;
        let chunk = frame.into_data().unwrap_or_default();
        let earned = Duration::from_secs(chunk.len() as u64) / MIN_BYTES_PER_SECOND;
        self.due = (self.due + earned).min(Instant::now() + IDLE_TIMEOUT);
        Ok(Some(chunk))
    }

    /// Most clients send their whole body before they look for a reply. Hanging up on them would
    /// replace a clear error with a broken pipe.
    async fn discard(&mut self, mut at_most: usize) {
        while at_most > 0
            && let Ok(Some(chunk)) = self.next().await
        {
            at_most = at_most.saturating_sub(chunk.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[tokio::test]
    async fn a_short_body_of_too_many_values_is_not_parsed() {
        let bodies = Bodies::new(16 << 20, 32 << 20).free_form();
        let read = async |item, count| {
            let body = format!("[{}]", vec![item; count].join(","));
            bodies.json::<Value>(body.into()).await.err().map(|problem| problem.kind)
        };
        assert_eq!(read(r#"{"value":"a","display":"b"}"#, 250_000).await, None);
        assert_eq!(read(r#"{"":0}"#, 400_000).await, Some(ProblemKind::TooLarge));
    }
}
