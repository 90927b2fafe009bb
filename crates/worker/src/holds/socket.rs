//! Requests to an agent's Unix socket. They are in HTTP/1.0, so that a reply is plain lines until it ends.

use std::ffi::OsString;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use inforce_protocol::Position;
use serde::Deserialize;
use serde_json::Value;

use super::HoldError;

/// An agent waits up to 3 s to become current.
const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(super) struct Socket(PathBuf);

/// A line of a reply.
#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub(super) enum Event {
    Opened {
        stream: String,
    },
    Held {
        hold: String,
        position: Position,
    },
    Denied,
    Revoked {
        hold: String,
        tag: u64,
        position: Position,
        reason: String,
    },
    #[serde(other)]
    Other,
}

/// The rest of a reply.
pub(super) struct Events(BufReader<UnixStream>);

impl Socket {
    pub(super) fn of(cache: &Path) -> Self {
        let mut path = OsString::from(cache);
        path.push(".sock");
        Self(path.into())
    }

    pub(super) fn post(&self, route: &str, body: &str) -> Result<(Event, Events), HoldError> {
        let mut events = self.request("POST", route, body)?;
        Ok((events.next().map_err(|error| self.unreachable(error))?, events))
    }

    pub(super) fn delete(&self, holds: &[String]) -> Result<(), HoldError> {
        match self.request("DELETE", &format!("/v1/holds/{}", holds.join(",")), "") {
            Ok(_) | Err(HoldError::Refused { status: 404, .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    pub(super) fn unreachable(&self, error: io::Error) -> HoldError {
        HoldError::Unreachable(self.0.clone(), error)
    }

    fn request(&self, method: &str, route: &str, body: &str) -> Result<Events, HoldError> {
        let (status, events) = self.send(method, route, body).map_err(|it| self.unreachable(it))?;
        if matches!(status, 200 | 204) {
            return Ok(events);
        }
        let problem: Value = serde_json::from_reader(events.0).unwrap_or_default();
        let detail = problem["detail"].as_str().unwrap_or("this is no agent").to_owned();
        Err(HoldError::Refused { status, detail })
    }

    fn send(&self, method: &str, route: &str, body: &str) -> io::Result<(u16, Events)> {
        let mut connection = UnixStream::connect(&self.0)?;
        connection.set_read_timeout(Some(TIMEOUT))?;
        connection.set_write_timeout(Some(TIMEOUT))?;
        let headers = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
        let request = format!("{method} {route} HTTP/1.0\r\n{headers}\r\n\r\n{body}");
        connection.write_all(request.as_bytes())?;
        let mut events = Events(BufReader::new(connection));
        let status = events.line()?.split(' ').nth(1).and_then(|it| it.parse().ok());
        while !events.line()?.is_empty() {}
        Ok((status.ok_or(io::ErrorKind::InvalidData)?, events))
    }
}

impl Events {
    pub(super) fn next(&mut self) -> io::Result<Event> {
        Ok(serde_json::from_str(&self.line()?)?)
    }

    pub(super) fn connection(&self) -> &UnixStream {
        self.0.get_ref()
    }

    fn line(&mut self) -> io::Result<String> {
        (&mut self.0).lines().next().ok_or(io::ErrorKind::UnexpectedEof)?
    }
}
