//! Downloads audit segments for a backup from whichever node has them, and lists the missing ones.

use std::io;

use anyhow::{Context, Result};
use inforce_api::client::Client;
use inforce_audit::{SegmentMeta, SegmentStore};
use serde::Serialize;
use tokio::task::spawn_blocking;

use super::saved::SavedSegments;
use crate::download::copy;

/// A segment that no node would give.
#[derive(Serialize)]
pub(super) struct Missing {
    #[serde(rename = "volume")]
    pub(super) segment: String,
    /// What went wrong with each node.
    pub(super) reasons: Vec<String>,
}

/// Saves every one of the `wanted` segments that can be had, and returns the others. It stops only
/// if the directory cannot be written or the cluster no longer answers.
pub(super) async fn fetch_all(
    client: &Client,
    dir: &SavedSegments,
    wanted: &[SegmentMeta],
) -> Result<Vec<Missing>> {
    let mut fetcher = Fetcher { client, dir, node: 0 };
    let mut missing = Vec::new();
    for meta in wanted {
        if fetcher.ask_each_node(meta).await?.is_some() {
            // An election looks just like a loss. Any read waits one out, whereas retrying the
            // download would spend the whole timeout on each segment that is really lost.
            client.whoami().await?;
            missing.extend(fetcher.ask_each_node(meta).await?);
        }
    }
    Ok(missing)
}

struct Fetcher<'a> {
    client: &'a Client,
    dir: &'a SavedSegments,
    /// The node that gave the last segment is asked first for the next.
    node: usize,
}

impl Fetcher<'_> {
    async fn ask_each_node(&mut self, meta: &SegmentMeta) -> Result<Option<Missing>> {
        let urls = self.client.urls();
        let mut reasons = Vec::new();
        for _ in urls {
            let failure = match self.download(meta).await {
                Ok(file) => match self.keep(*meta, file).await {
                    Ok(()) => return Ok(None),
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => error.into(),
                    Err(error) => return Err(error).context("cannot write a segment"),
                },
                Err(error) => error,
            };
            reasons.push(format!("{}: {failure:#}", urls[self.node]));
            self.node = (self.node + 1) % urls.len();
        }
        Ok(Some(Missing { segment: meta.file_name(), reasons }))
    }

    async fn download(&self, meta: &SegmentMeta) -> Result<Vec<u8>> {
        let mut download = self.client.audit_segment_once(self.node, meta.encode()).await?;
        let mut file = Vec::new();
        copy(&mut download, &mut file).await?;
        Ok(file)
    }

    /// Fails with `InvalidData` if `file` is not the segment that `meta` names.
    async fn keep(&self, meta: SegmentMeta, file: Vec<u8>) -> io::Result<()> {
        let store = SegmentStore::at(&self.dir.0);
        spawn_blocking(move || store.accept(&meta, &file)).await?
    }
}
