//! The client's calls that verify and watch the audit trail.

use std::time::Duration;

use inforce_protocol::Position;
use tokio::time::timeout;

use super::{Client, Error, Export};
use crate::{AuditEntry, Problem, ProblemKind, Verification, VerifyQuery, WatchQuery};

/// A live stream says something every second, unless it is reading old segments.
const STREAM_SILENCE: Duration = Duration::from_secs(10);

impl Client {
    /// Has the chain recomputed, to its end or `through` a position. Each node has a copy of its
    /// own, so call this on [`only`](Self::only) one.
    pub async fn verify_audit(&self, through: Option<Position>) -> Result<Verification, Error> {
        let mut after = None;
        let mut entries = 0;
        let mut faults = Vec::new();
        let mut shows_trim = false;
        loop {
            let part: Verification =
                self.get("/v1/audit/verify", &VerifyQuery { after, through }).await?;
            entries += part.entries;
            faults.extend(part.faults);
            shows_trim |= part.shows_trim;
            after = part.next;
            if after.is_none() {
                return Ok(Verification { entries, faults, shows_trim, ..part });
            }
        }
    }

    /// Follows the changes after a position, or from now.
    pub async fn watch(&self, after: Option<Position>) -> Result<Watch, Error> {
        self.resume_watch(&WatchQuery { after, origin: None }).await
    }

    /// The same, for a position that is of a known origin. It fails if there has been a restore.
    pub async fn resume_watch(&self, query: &WatchQuery) -> Result<Watch, Error> {
        let stream = self.download("/v1/watch", query).await?;
        let position = stream.position;
        Ok(Watch { client: self.clone(), position, stream, bytes: Vec::new(), read: 0, scanned: 0 })
    }
}

/// Every change that applies, once and in order, whichever nodes fail meanwhile.
pub struct Watch {
    client: Client,
    position: Position,
    stream: Export,
    bytes: Vec<u8>,
    /// Where the next line starts in `bytes`, and how far it is known not to end.
    read: usize,
    scanned: usize,
}

impl Watch {
    /// The last position that has been returned, or else the one that the watch started after.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Where to [resume](Client::resume_watch).
    pub fn place(&self) -> WatchQuery {
        WatchQuery { after: Some(self.position), origin: self.stream.origin.clone() }
    }

    /// Waits for the next change.
    pub async fn next(&mut self) -> Result<AuditEntry, Error> {
        loop {
            let Some(end) = self.bytes[self.scanned..].iter().position(|&byte| byte == b'\n')
            else {
                self.receive().await?;
                continue;
            };
            self.scanned += end + 1;
            let line = &self.bytes[std::mem::replace(&mut self.read, self.scanned)..self.scanned];
            if line != b"\n" {
                let garbled = |error| Error::Problem(Problem::new(ProblemKind::Internal, error));
                let entry: AuditEntry = serde_json::from_slice(line).map_err(garbled)?;
                self.position = entry.position;
                return Ok(entry);
            }
        }
    }

    async fn receive(&mut self) -> Result<(), Error> {
        self.bytes.drain(..std::mem::take(&mut self.read));
        self.scanned = self.bytes.len();
        match timeout(STREAM_SILENCE, self.stream.chunk()).await {
            Ok(Ok(Some(chunk))) => self.bytes.extend_from_slice(&chunk),
            _ => {
                self.client.pass_over(self.client.preferred());
                *self = self.client.resume_watch(&self.place()).await?;
            }
        }
        Ok(())
    }
}
