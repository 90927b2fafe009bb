//! Downloading audit volumes from whichever node has them, and going on past those that none has.

use std::io;

use anyhow::{Context, Result};
use inforce_api::client::Client;
use inforce_audit::SegmentMeta;
use serde::Serialize;
use tokio::task::spawn_blocking;

use super::folder::Folder;
use crate::download::copy;

/// A volume that no node would give.
#[derive(Serialize)]
pub(super) struct Missing {
    pub(super) volume: String,
    /// What went wrong with each node.
    pub(super) reasons: Vec<String>,
}

/// Saves every one of the `wanted` volumes that can be had, and returns the others. It stops only
/// if the folder cannot be written or the cluster no longer answers.
pub(super) async fn fetch_all(
    client: &Client,
    folder: &Folder,
    wanted: &[SegmentMeta],
) -> Result<Vec<Missing>> {
    let (mut fetcher, mut missing) = (Fetcher { client, folder, node: 0 }, Vec::new());
    for spine in wanted {
        if fetcher.ask_each_node(spine).await?.is_some() {
            // An election looks just like a loss. Any read waits one out, whereas retrying the
            // download would spend the whole timeout on each volume that is really lost.
            client.whoami().await?;
            missing.extend(fetcher.ask_each_node(spine).await?);
        }
    }
    Ok(missing)
}

struct Fetcher<'a> {
    client: &'a Client,
    folder: &'a Folder,
    /// The node that gave the last volume is asked first for the next.
    node: usize,
}

impl Fetcher<'_> {
    async fn ask_each_node(&mut self, spine: &SegmentMeta) -> Result<Option<Missing>> {
        let (urls, mut reasons) = (self.client.urls(), Vec::new());
        for _ in urls {
            let failure = match self.download(spine).await {
                Ok(file) => match self.keep(*spine, file).await {
                    Ok(()) => return Ok(None),
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => error.into(),
                    Err(error) => return Err(error).context("cannot write a volume"),
                },
                Err(error) => error,
            };
            reasons.push(format!("{}: {failure:#}", urls[self.node]));
            self.node = (self.node + 1) % urls.len();
        }
        Ok(Some(Missing { volume: spine.file_name(), reasons }))
    }

    async fn download(&self, spine: &SegmentMeta) -> Result<Vec<u8>> {
        let mut download = self.client.audit_segment_once(self.node, spine.encode()).await?;
        let mut file = Vec::new();
        copy(&mut download, &mut file).await?;
        Ok(file)
    }

    async fn keep(&self, spine: SegmentMeta, file: Vec<u8>) -> io::Result<()> {
        let folder = self.folder.clone();
        spawn_blocking(move || folder.keep(&spine, &file)).await?
    }
}
