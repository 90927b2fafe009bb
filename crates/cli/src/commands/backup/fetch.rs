//! Downloads audit segments for a backup from whichever node has them, and lists the missing ones.

use std::cell::Cell;
use std::io;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use inforce_api::client::Client;
use inforce_audit::{SegmentMeta, SegmentStore};
use serde::Serialize;
use tokio::task::spawn_blocking;

use super::saved::SavedSegments;
use crate::download::copy;

/// Checking a segment takes a core of the node's and then one of ours, for far longer than sending it.
const AT_ONCE: usize = 4;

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
    let fetcher = &Fetcher { client, dir, node: Cell::new(0) };
    let fetch = async |meta| {
        if fetcher.ask_each_node(meta).await?.is_none() {
            return Ok(None);
        }
        // An election looks just like a loss. Any read waits one out, whereas retrying the
        // download would spend the whole timeout on each segment that is really lost.
        client.whoami().await?;
        fetcher.ask_each_node(meta).await
    };
    let outcomes: Vec<_> = stream::iter(wanted).map(fetch).buffered(AT_ONCE).try_collect().await?;
    Ok(outcomes.into_iter().flatten().collect())
}

struct Fetcher<'a> {
    client: &'a Client,
    dir: &'a SavedSegments,
    /// The node that gave the last segment is asked first for the next.
    node: Cell<usize>,
}

impl Fetcher<'_> {
    async fn ask_each_node(&self, meta: &SegmentMeta) -> Result<Option<Missing>> {
        let urls = self.client.urls();
        let mut reasons = Vec::new();
        for node in (self.node.get()..).take(urls.len()).map(|it| it % urls.len()) {
            let failure = match self.download(node, meta).await {
                Ok(file) => match self.keep(*meta, file).await {
                    Ok(()) => {
                        self.node.set(node);
                        return Ok(None);
                    }
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => error.into(),
                    Err(error) => return Err(error).context("cannot write a segment"),
                },
                Err(error) => error,
            };
            reasons.push(format!("{}: {failure:#}", urls[node]));
        }
        Ok(Some(Missing { segment: meta.file_name(), reasons }))
    }

    async fn download(&self, node: usize, meta: &SegmentMeta) -> Result<Vec<u8>> {
        let mut download = self.client.audit_segment_once(node, meta.encode()).await?;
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
