//! The client's calls for archiving the log, sealing a cluster, and releasing a restored one.

use bytes::Bytes;
use reqwest::Method;
use tokio::time::Instant;

use super::{Client, Error, send, within};
use crate::{LogQuery, SealRequest, WriteReply};

impl Client {
    /// The next committed entries, in the archive's encoding. It asks [`only(node)`](Self::only),
    /// and once, because another node may still have what this one has compacted.
    pub async fn log_once(&self, node: usize, query: &LogQuery) -> Result<Bytes, Error> {
        let request = self.request(node, Method::GET, "/v1/log").query(query);
        let reply = async { Ok(send(request).await?.bytes().await?) };
        within(Instant::now() + self.timeout, reply).await
    }

    /// Lets servers answer again after a restore that held them.
    pub async fn release(&self) -> Result<WriteReply, Error> {
        self.post("/v1/release", &()).await
    }

    /// Makes the cluster refuse every further change, for good.
    pub async fn seal(&self) -> Result<WriteReply, Error> {
        self.post("/v1/seal", &SealRequest { confirm: SealRequest::CONFIRMATION.into() }).await
    }
}
