//! Holds: checks that last as long as a session, so that a revocation can wait for its end.

mod socket;
mod stream;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use std::{fmt, io};

use inforce_index::Question;
use inforce_protocol::{Position, Token};
use serde_json::json;

use self::socket::{Event, Socket};
use self::stream::Stream;
use crate::spelling::spelled;

/// Makes holds on this server's agent. Keep one for the process: its holds share a stream and two threads.
///
/// ```no_run
/// # use inforce_worker::{HoldError, Holds, Question, Terms};
/// # fn serve(_: &std::net::TcpStream) {}
/// # fn accept(holds: &Holds, client: std::sync::Arc<std::net::TcpStream>) -> Result<(), HoldError> {
/// let question = Question { subject: "ana", action: "read", resource: "ward/4", scope: None };
/// let to_close = client.clone();
/// let close = move |_| _ = to_close.shutdown(std::net::Shutdown::Both);
/// if let Some(hold) = holds.hold(question, Terms::default(), close)? {
///     serve(&client);
///     drop(hold); // The receipt counts the session as closed from here.
/// }
/// # Ok(()) }
/// ```
pub struct Holds {
    socket: Socket,
    stream: Mutex<Option<Arc<Stream>>>,
}

/// What a hold demands besides an answer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Terms {
    /// Refuse unless the answer reflects the write that returned this token.
    pub at_least: Option<Token>,
    /// How long a write waits for the session to end. By default 250 ms, and at most 1 s.
    pub close_within: Option<Duration>,
}

/// Stands for an open session. Dropping it says that the session has ended, so keep it until then.
#[must_use = "dropping a hold says that its session has ended"]
pub struct Hold {
    stream: Arc<Stream>,
    tag: u64,
    /// Absent while the agent is owed no word of this hold.
    id: Option<String>,
    position: Position,
}

/// Tells a session to end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revocation {
    /// `denied`, `not_current`, `expiry_overdue`, `unanswerable`, `overloaded`, or a later version's.
    pub reason: String,
    /// Absent if the agent has fallen silent.
    pub position: Option<Position>,
}

/// Why a hold was neither made nor denied.
#[derive(Debug, thiserror::Error)]
pub enum HoldError {
    /// The agent does not answer at this socket.
    #[error("no agent takes holds at {}: is it running, and does its certificate permit holds? ({})", .0.display(), .1)]
    Unreachable(PathBuf, io::Error),
    /// The agent refuses.
    #[error("{detail}")]
    Refused {
        /// As from `POST /v1/holds`.
        status: u16,
        /// Its explanation.
        detail: String,
    },
}

impl HoldError {
    /// Whether the same hold may succeed later or elsewhere.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Unreachable(..) | Self::Refused { status: 410 | 429 | 503, .. })
    }
}

impl Holds {
    /// For the agent that keeps this `cache`. It connects at the first hold, and again after a failure.
    pub fn open(cache: impl AsRef<Path>) -> Self {
        Self { socket: Socket::of(cache.as_ref()), stream: Mutex::default() }
    }

    /// Holds `question` if it is allowed, and gives `None` if it is denied. It blocks for a local round trip.
    ///
    /// `on_revoked` is to make the session end. It must not block, since all holds share its thread, and it
    /// may run before this returns.
    pub fn hold(
        &self,
        question: Question,
        terms: Terms,
        on_revoked: impl FnOnce(Revocation) + Send + 'static,
    ) -> Result<Option<Hold>, HoldError> {
        let stream = self.stream()?;
        let tag = stream.file(Box::new(on_revoked));
        let tag = tag.ok_or_else(|| self.socket.unreachable(io::ErrorKind::BrokenPipe.into()))?;
        let mut hold = Hold { stream, tag, id: None, position: Position::ZERO };

        let Question { subject, action, resource, scope } = question;
        let names = [("subject", subject), ("action", action), ("resource", resource)];
        let mut body = spelled(scope, names);
        body["stream"] = json!(hold.stream.id);
        body["tag"] = json!(tag);
        body["at_least"] = json!(terms.at_least);
        body["close_within_ms"] = json!(terms.close_within.map(milliseconds));
        match self.socket.post("/v1/holds", &body.to_string())?.0 {
            Event::Held { hold: id, position } => {
                hold.id = Some(id);
                hold.position = position;
                Ok(Some(hold))
            }
            Event::Denied => Ok(None),
            _ => Err(self.socket.unreachable(io::ErrorKind::InvalidData.into())),
        }
    }

    /// Waits until the agent has heard of every hold that has been dropped. For a process that is about to exit.
    pub fn flush(&self) {
        let stream = self.stream.lock().unwrap_or_else(PoisonError::into_inner).clone();
        stream.inspect(|it| it.flush());
    }

    fn stream(&self) -> Result<Arc<Stream>, HoldError> {
        let slot = || self.stream.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(stream) = slot().clone().filter(|it| it.is_open()) {
            return Ok(stream);
        }
        // Without the lock, or callers would wait for a stopped agent one after another.
        let opened = Stream::open(&self.socket)?;
        let mut slot = slot();
        let stream = slot.take().filter(|it| it.is_open()).unwrap_or_else(|| Arc::new(opened));
        Ok(Arc::clone(slot.insert(stream)))
    }
}

fn milliseconds(time: Duration) -> u32 {
    time.as_millis().try_into().unwrap_or(u32::MAX)
}

impl Hold {
    /// Where the question was allowed.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Like dropping it, but waits until the agent has heard. For a process that is about to exit.
    pub fn close(mut self) -> Result<(), HoldError> {
        self.stream.socket.delete(self.id.as_slice()).inspect(|()| self.id = None)
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.stream.release(self.tag, self.id.take());
    }
}

impl fmt::Display for Revocation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.position {
            Some(position) => write!(f, "{} at position {position}", self.reason.replace('_', " ")),
            None => f.write_str("the agent has fallen silent"),
        }
    }
}
