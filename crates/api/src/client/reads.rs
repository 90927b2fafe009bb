//! The client's downloads: exports, backups, audit segments and the log.

use bytes::Bytes;
use inforce_protocol::Position;
use reqwest::{Method, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::{Client, Error, send, within};
use crate::{
    ExportQuery, LogQuery, ORIGIN_HEADER, POSITION_HEADER, Problem, ProblemKind, SegmentQuery,
    StoreName, TIME_HEADER, Timestamp,
};

/// A file that is arriving: the grants, a backup or an audit segment, as of one position.
pub struct Export {
    /// The position.
    pub position: Position,
    /// The history that the position is in, if this is an export or a watch.
    pub origin: Option<String>,
    body: Response,
}

impl Export {
    fn new(body: Response) -> Result<Self, Error> {
        let header = body.headers().get(POSITION_HEADER);
        let position = header.and_then(|value| value.to_str().ok()?.parse().ok()).map(Position);
        let missing = || Problem::new(ProblemKind::Internal, "no position was named");
        let origin =
            body.headers().get(ORIGIN_HEADER).and_then(|it| Some(it.to_str().ok()?.into()));
        Ok(Self { position: position.ok_or_else(|| Error::Problem(missing()))?, origin, body })
    }

    /// The next piece of the file, or none at its end. A file that is cut short is an error.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, Error> {
        Ok(self.body.chunk().await?)
    }
}

impl Client {
    /// The time by the nodes' clocks, by which things expire. Nodes of 0.2 do not tell it, and this
    /// machine's then stands in.
    pub async fn time(&self) -> Result<Timestamp, Error> {
        let reply = self.retry(|node| send(self.request(node, Method::GET, "/v1/whoami"))).await?;
        let told = reply.headers().get(TIME_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        Ok(told.unwrap_or_else(Timestamp::now))
    }

    /// Starts to download every grant.
    pub async fn export(&self) -> Result<Export, Error> {
        self.download("/v1/export", &()).await
    }

    /// Starts to download the grants or a store, with all that denies access to them.
    pub async fn export_for_import(&self, store: Option<StoreName>) -> Result<Export, Error> {
        let query = ExportQuery { store, for_import: true, for_spreadsheet: false };
        self.download("/v1/export", &query).await
    }

    /// Starts to download a report of a store, which lacks the lock-outs.
    pub async fn export_report(&self, store: StoreName) -> Result<Export, Error> {
        let query = ExportQuery { store: Some(store), for_import: false, for_spreadsheet: false };
        self.download("/v1/export", &query).await
    }

    /// Starts to download a report of every grant, in which no name is a formula.
    pub async fn export_for_spreadsheet(&self) -> Result<Export, Error> {
        let query = ExportQuery { store: None, for_import: false, for_spreadsheet: true };
        self.download("/v1/export", &query).await
    }

    /// Starts to download a backup.
    pub async fn backup(&self) -> Result<Export, Error> {
        self.download("/v1/backup", &()).await
    }

    /// Starts to download a sealed segment of the audit trail from [`only(node)`](Self::only). It
    /// asks exactly once, since a segment may be lost for good.
    pub async fn audit_segment_once(&self, node: usize, spine: String) -> Result<Export, Error> {
        let request = self.request(node, Method::GET, "/v1/audit/volume");
        let reply = send(request.query(&SegmentQuery { spine }));
        Export::new(within(Instant::now() + self.timeout, reply).await?)
    }

    /// The next committed entries, in the archive's encoding. It asks [`only(node)`](Self::only),
    /// and once, because another node may still have what this one has compacted.
    pub async fn log_once(&self, node: usize, query: &LogQuery) -> Result<Bytes, Error> {
        let request = self.request(node, Method::GET, "/v1/log").query(query);
        let reply = async { Ok(send(request).await?.bytes().await?) };
        within(Instant::now() + self.timeout, reply).await
    }

    pub(super) async fn download(
        &self,
        path: &str,
        query: &(impl Serialize + Sync),
    ) -> Result<Export, Error> {
        let start = |node| send(self.request(node, Method::GET, path).query(query));
        Export::new(self.retry(start).await?)
    }

    pub(super) async fn get<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &(impl Serialize + Sync),
    ) -> Result<T, Error> {
        self.retry(|node| {
            let request = self.request(node, Method::GET, path).query(query);
            async { Ok(send(request).await?.json().await?) }
        })
        .await
    }
}
