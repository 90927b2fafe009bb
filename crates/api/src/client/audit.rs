//! The client's calls that search, verify and watch the audit trail.

use std::time::Duration;

use inforce_protocol::Position;
use reqwest::Response;
use tokio::time::timeout;

use super::{Client, Error, Export};
use crate::{
    AuditEntry, AuditPage, AuditQuery, Explanation, PastQuery, Problem, ProblemKind, SegmentQuery,
    Segments, TrimRequest, Verification, VerifyQuery, WatchQuery, WriteReply,
};

/// A live stream says something every second, unless it is reading old segments.
const STREAM_SILENCE: Duration = Duration::from_secs(10);

impl Client {
    /// One page of the audit trail.
    pub async fn audit(&self, query: &AuditQuery) -> Result<AuditPage, Error> {
        self.get("/v1/audit", query).await
    }

    /// What a check would have answered at a past time, and why.
    pub async fn explain_past(&self, query: &PastQuery) -> Result<Explanation, Error> {
        self.get("/v1/audit/explain", query).await
    }

    /// Has the chain recomputed, to its end or `through` a position. Each node has a copy of its
    /// own, so call this on [`only`](Self::only) one.
    pub async fn verify_audit(&self, through: Option<Position>) -> Result<Verification, Error> {
        let (mut after, mut entries, mut faults) = (None, 0, Vec::new());
        loop {
            let part: Verification =
                self.get("/v1/audit/verify", &VerifyQuery { after, through }).await?;
            entries += part.entries;
            faults.extend(part.faults);
            after = part.next;
            if after.is_none() {
                return Ok(Verification { entries, faults, ..part });
            }
        }
    }

    /// The trail's sealed segments.
    pub async fn audit_segments(&self) -> Result<Segments, Error> {
        self.get("/v1/audit/volumes", &()).await
    }

    /// Starts to download one of them from [`only(node)`](Self::only). It asks exactly once, since
    /// a segment may be lost for good.
    pub async fn audit_segment_once(&self, node: usize, spine: String) -> Result<Export, Error> {
        self.download_once(node, "/v1/audit/volume", &SegmentQuery { spine }).await
    }

    /// Deletes the oldest part of the trail on every node.
    pub async fn trim_audit(&self, request: &TrimRequest) -> Result<WriteReply, Error> {
        self.post("/v1/audit/trim", request).await
    }

    /// Follows the changes after a position, or from now.
    pub async fn watch(&self, after: Option<Position>) -> Result<Watch, Error> {
        let (position, stream) = self.stream("/v1/watch", &WatchQuery { after }).await?;
        Ok(Watch { client: self.clone(), position, stream, bytes: Vec::new(), read: 0, scanned: 0 })
    }
}

/// Every change that applies, once and in order, whichever nodes fail meanwhile.
pub struct Watch {
    client: Client,
    position: Position,
    stream: Response,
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
                *self = self.client.watch(Some(self.position)).await?;
            }
        }
        Ok(())
    }
}
