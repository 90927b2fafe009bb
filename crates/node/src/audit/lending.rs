//! Sealed volumes on their way from one shelf to another: a peer's, or a backup's.
//!
//! The borrower asks for each volume by its spine, and at last for none. It checks whatever it gets
//! against the spine, so a lender need not be trusted.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use inforce_audit::{SegmentMeta, SegmentStore};
use inforce_link::{Dialer, Link, LinkError, Purpose};
use inforce_protocol::{NodeAddress, Position};

use super::blocking;
use crate::Node;

const CHUNK_BYTES: usize = 1 << 20;
const CHUNK_PATIENCE: Duration = Duration::from_secs(20);

/// A restored node loads the whole state before it knows which volumes it should have.
const LOADING_PATIENCE: Duration = Duration::from_secs(600);

/// Gives `node` the volumes on a backup's `shelf`, once it has been restored to `position`.
/// Returns how many it lacks even so.
pub async fn restock(
    dialer: &Dialer,
    node: &NodeAddress,
    shelf: &SegmentStore,
    position: Position,
) -> Result<usize, LinkError> {
    let mut link = dialer.dial(node, Purpose::Restock).await?;
    link.send(&position).await?;
    lend(&mut link, shelf).await?;
    link.receive().await
}

/// Sends each volume that is asked for, or no bytes for one that `shelf` lacks too.
pub(crate) async fn lend(link: &mut Link, shelf: &SegmentStore) -> Result<(), LinkError> {
    while let Some::<SegmentMeta>(spine) = link.receive_within(LOADING_PATIENCE).await? {
        let shelf = shelf.clone();
        let file = Bytes::from(blocking(move || shelf.read_file(&spine)).await.unwrap_or_default());
        for chunk in file.chunks(CHUNK_BYTES) {
            link.send(&file.slice_ref(chunk)).await?;
        }
        link.send(&Bytes::new()).await?;
    }
    Ok(())
}

impl Node {
    /// The node's end of [`restock`].
    pub(crate) async fn be_restocked(self, mut link: Link) -> Result<(), LinkError> {
        let trail = self.audit.archive.through(link.receive().await?).await?;
        let mut missing = blocking(move || trail.missing()).await?;
        self.borrow(&mut link, &mut missing).await?;
        link.send(&missing.len()).await
    }

    /// Takes from `missing` each volume that the lender has, newest first.
    pub(super) async fn borrow(
        &self,
        link: &mut Link,
        missing: &mut Vec<SegmentMeta>,
    ) -> Result<(), LinkError> {
        for index in (0..missing.len()).rev() {
            let (spine, shelf) = (missing[index], self.audit.archive.store().clone());
            link.send(&Some(spine)).await?;
            let file = receive_file(link).await?;
            if blocking(move || shelf.accept(&spine, &file)).await.is_ok() {
                tracing::info!(volume = spine.file_name(), "fetched an audit volume");
                missing.swap_remove(index);
                self.audit.missing.store(missing.len() as u64, Ordering::Relaxed);
            }
        }
        link.send(&None::<SegmentMeta>).await
    }
}

async fn receive_file(link: &mut Link) -> Result<Vec<u8>, LinkError> {
    let mut file = Vec::new();
    loop {
        let chunk: Bytes = link.receive_within(CHUNK_PATIENCE).await?;
        if chunk.is_empty() {
            return Ok(file);
        }
        file.extend_from_slice(&chunk);
    }
}
