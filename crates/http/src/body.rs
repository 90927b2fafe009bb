//! Reads JSON bodies within limits on their size and their transfer rate.

use std::error::Error;
use std::iter::successors;
use std::time::Duration;

use axum::body::{Body, Bytes};
use http_body_util::BodyExt;
use inforce_api::{ModelJson, Problem, ProblemKind};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use crate::{Charge, FairQueue};

/// Parsing this much takes some tens of microseconds, which an async thread can spare.
pub(crate) const SMALL_BYTES: usize = 16 << 10;

/// A body may pause for this long, and must otherwise keep up [`MIN_BYTES_PER_SECOND`].
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_BYTES_PER_SECOND: u32 = 64 << 10;

/// How long a large body may wait to be parsed.
const PARSER_TIMEOUT: Duration = Duration::from_secs(60);

/// What a parsed value can take, though its text may take 2.
const VALUE_BYTES: usize = 160;

/// The same for a value of a known type, such as a name in a list.
const TYPED_VALUE_BYTES: usize = 64;

/// This many fit in 240 MB, and are enough for a list of 250,000 objects with 2 fields each.
const MAX_VALUES: usize = 1_501_000;

/// The reader of one kind of body.
pub struct Bodies {
    max_bytes: usize,
    /// Whether bodies are parsed into trees of any shape, rather than into types with limits.
    free_form: bool,
    parsers: FairQueue,
}

impl Bodies {
    /// Reads bodies of up to `max_bytes` each.
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, free_form: false, parsers: FairQueue::new(PARSER_TIMEOUT) }
    }

    /// For bodies that are parsed into [`serde_json::Value`]s: also limits and charges for those.
    pub fn free_form(self) -> Self {
        Self { free_form: true, ..self }
    }

    /// Reads and parses a body. The caller pays for the result until the request ends.
    pub async fn json<T>(&self, body: Body) -> Result<T, Problem>
    where
        T: DeserializeOwned + Send + 'static,
    {
        self.parse(self.bytes(body).await?, TYPED_VALUE_BYTES, Ok).await
    }

    /// Reads and parses a body, and runs `prepare` on it: off the async threads, if it is large.
    /// So `prepare` must take time in proportion to the body, and return nothing much larger.
    pub async fn json_into<T: DeserializeOwned, U: Send + 'static>(
        &self,
        body: Body,
        prepare: impl FnOnce(T) -> Result<U, Problem> + Send + 'static,
    ) -> Result<U, Problem> {
        self.parse_into(self.bytes(body).await?, prepare).await
    }

    /// The same for [`bytes`](Self::bytes) that have been read.
    pub async fn parse_into<T: DeserializeOwned, U: Send + 'static>(
        &self,
        bytes: Vec<u8>,
        prepare: impl FnOnce(T) -> Result<U, Problem> + Send + 'static,
    ) -> Result<U, Problem> {
        self.parse(bytes, 0, prepare).await
    }

    /// Charges `kept_bytes` for each value, or more for a free form, before it parses any.
    async fn parse<T: DeserializeOwned, U: Send + 'static>(
        &self,
        bytes: Vec<u8>,
        kept_bytes: usize,
        prepare: impl FnOnce(T) -> Result<U, Problem> + Send + 'static,
    ) -> Result<U, Problem> {
        let is_small = bytes.len() <= SMALL_BYTES;
        let free_form = self.free_form;
        let value_bytes = if free_form { VALUE_BYTES } else { kept_bytes };
        let parse = move || {
            let values = if value_bytes > 0 { values_in(&bytes) } else { 0 };
            if free_form && values > MAX_VALUES {
                let detail = "this body has too many objects and items: send it in parts";
                return Err(Problem::new(ProblemKind::TooLarge, detail));
            }
            Charge::hold(values * value_bytes)?;
            // A file that Windows saved has this mark, which RFC 8259 lets a parser ignore.
            let json = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
            let value = serde_json::from_slice(json).map_err(|it| ModelJson::advise(json, it))?;
            drop(bytes);
            prepare(value)
        };
        if is_small { parse() } else { Box::pin(self.parsers.run(parse)).await? }
    }

    /// Reads a body, and does not parse it yet.
    pub async fn bytes(&self, body: Body) -> Result<Vec<u8>, Problem> {
        let mut body = TimedBody::new(body);
        let read = body.read(self.max_bytes).await;
        if read.is_err() {
            body.discard(self.max_bytes).await;
        }
        read
    }
}

/// Reads a body ahead of its route. One that is too long or too slow is dropped, and not drained.
pub(crate) async fn read_at_once(body: Body, max_bytes: usize) -> Result<Vec<u8>, Problem> {
    TimedBody::new(body).read(max_bytes).await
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

/// The server's own problem with a body, such as a budget that is used up.
fn problem(error: axum::Error) -> Problem {
    let mut causes = successors(error.source(), |&cause| cause.source());
    let ours = causes.find_map(|cause| cause.downcast_ref::<Problem>());
    ours.cloned().unwrap_or_else(|| Problem::bad_request(&error))
}

struct TimedBody {
    body: Body,
    /// When the next bytes must have arrived.
    due: Instant,
}

impl TimedBody {
    fn new(body: Body) -> Self {
        Self { body, due: Instant::now() + IDLE_TIMEOUT }
    }

    async fn read(&mut self, max_bytes: usize) -> Result<Vec<u8>, Problem> {
        let mut bytes = Vec::new();
        while let Some(chunk) = self.next().await? {
            if bytes.len() + chunk.len() > max_bytes {
                let detail = format!("a body may be at most {max_bytes} bytes");
                return Err(Problem::new(ProblemKind::TooLarge, detail));
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes)
    }

    async fn next(&mut self) -> Result<Option<Bytes>, Problem> {
        let late = |_| Problem::new(ProblemKind::TooSlow, "the body arrived too slowly");
        let frame = timeout_at(self.due, self.body.frame()).await.map_err(late)?;
        let Some(frame) = frame else { return Ok(None) };
        let frame = frame.map_err(problem)?;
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
        let bodies = Bodies::new(16 << 20).free_form();
        let read = async |item, count| {
            let body = format!("[{}]", vec![item; count].join(","));
            bodies.json::<Value>(body.into()).await.err().map(|problem| problem.kind)
        };
        assert_eq!(read(r#"{"value":"a","display":"b"}"#, 250_000).await, None);
        assert_eq!(read(r#"{"":0}"#, 400_000).await, Some(ProblemKind::TooLarge));
    }
}
