//! Copies sealed audit segments over a link, from a peer or from a backup.
//!
//! The receiver asks for each segment by its metadata, and at last for none. It checks what it gets
//! against that metadata, so the sender need not be trusted.

use std::time::Duration;

use inforce_audit::{SegmentMeta, SegmentStore};
use inforce_link::{Dialer, Link, LinkError, Purpose};
use inforce_protocol::{NodeAddress, Position};

use super::blocking;

const CHUNK_TIMEOUT: Duration = Duration::from_secs(20);

/// A restored node loads the whole state before it knows which segments it should have.
const LOADING_TIMEOUT: Duration = Duration::from_secs(600);

/// Gives `node` the segments on a backup's `store`, once it has been restored to `position`.
/// Returns how many it lacks even so.
pub async fn upload_segments(
    dialer: &Dialer,
    node: &NodeAddress,
    store: &SegmentStore,
    position: Position,
) -> Result<usize, LinkError> {
    let mut link = dialer.dial(node, Purpose::AuditUpload).await?;
    link.send(&position).await?;
    serve_segments(&mut link, store).await?;
    link.receive().await
}

/// Sends each segment that is asked for, or no bytes for one that `store` lacks too.
pub(crate) async fn serve_segments(link: &mut Link, store: &SegmentStore) -> Result<(), LinkError> {
    while let Some::<SegmentMeta>(segment) = link.receive_within(LOADING_TIMEOUT).await? {
        let store = store.clone();
        let file = blocking(move || store.read_file(&segment)).await.unwrap_or_default();
        link.sender.send_chunked(&file).await?;
    }
    Ok(())
}

/// Asks for one segment, and returns the bytes that come back.
pub(super) async fn download(link: &mut Link, segment: SegmentMeta) -> Result<Vec<u8>, LinkError> {
    link.send(&Some(segment)).await?;
    link.receiver.receive_chunked(usize::MAX, CHUNK_TIMEOUT).await
}
