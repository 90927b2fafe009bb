//! The client's calls for status, exports and backups.

use bytes::Bytes;
use inforce_protocol::Position;
use reqwest::{Method, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::{Client, Error, send, within};
use crate::{POSITION_HEADER, Problem, ProblemKind, Status};

/// A file that is arriving: the grants, a backup or an audit segment, as of one position.
pub struct Export {
    /// The position.
    pub position: Position,
    body: Response,
}

impl Export {
    /// The next piece of the file, or none at its end. A file that is cut short is an error.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, Error> {
        Ok(self.body.chunk().await?)
    }
}

impl Client {
    /// The cluster and its caches, as the first node that answers sees them.
    pub async fn status(&self) -> Result<Status, Error> {
        self.get("/v1/status", &()).await
    }

    /// Starts to download every grant.
    pub async fn export(&self) -> Result<Export, Error> {
        self.download("/v1/export", &()).await
    }

    /// Starts to download the changes that make up a store.
    pub async fn export_store(&self, store: crate::StoreName) -> Result<Export, Error> {
        self.download("/v1/export", &crate::ExportQuery { store: Some(store) }).await
    }

    /// Starts to download a backup.
    pub async fn backup(&self) -> Result<Export, Error> {
        self.download("/v1/backup", &()).await
    }

    pub(super) async fn download_once(
        &self,
        node: usize,
        path: &str,
        query: &(impl Serialize + Sync),
    ) -> Result<Export, Error> {
        let request = self.request(node, Method::GET, path).query(query);
        let body = within(Instant::now() + self.timeout, send(request)).await?;
        Ok(Export { position: position_of(&body)?, body })
    }

    async fn download(&self, path: &str, query: &(impl Serialize + Sync)) -> Result<Export, Error> {
        let (position, body) = self.stream(path, query).await?;
        Ok(Export { position, body })
    }

    /// Starts a reply whose header names a position.
    pub(super) async fn stream(
        &self,
        path: &str,
        query: &(impl Serialize + Sync),
    ) -> Result<(Position, Response), Error> {
        let body =
            self.retry(|node| send(self.request(node, Method::GET, path).query(query))).await?;
        Ok((position_of(&body)?, body))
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

fn position_of(reply: &Response) -> Result<Position, Error> {
    let header = reply.headers().get(POSITION_HEADER);
    let position = header.and_then(|value| value.to_str().ok()?.parse().ok());
    let missing = || Error::Problem(Problem::new(ProblemKind::Internal, "no position was named"));
    position.map(Position).ok_or_else(missing)
}
