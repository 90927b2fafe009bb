//! One download of a snapshot, and how its server pays for it.

use std::sync::Arc;

use inforce_link::{Link, LinkError};
use inforce_protocol::CacheName;
use inforce_protocol::sharing::Offer;
use tokio::time::Instant;

use super::Snapshot;
use crate::incarnations::Allowance;

/// A server that is overdrawn pays for each frame before it goes. Any other is charged in the end,
/// for as much of the snapshot as was written, whether it has read that or not.
pub(crate) struct Loan<'a> {
    snapshot: Arc<Snapshot>,
    allowance: &'a Allowance,
    is_paced: bool,
}

impl<'a> Loan<'a> {
    /// Asks for the `snapshot` once the server may begin one.
    pub(crate) async fn open(
        allowance: &'a Allowance,
        snapshot: impl FnOnce() -> Arc<Snapshot>,
    ) -> Self {
        let is_paced = allowance.is_overdrawn(Instant::now().into_std());
        if is_paced {
            allowance.pay_entry_fee().await;
        }
        Self { snapshot: snapshot(), allowance, is_paced }
    }

    pub(crate) async fn send(self, link: Link) -> Result<(), LinkError> {
        self.snapshot.send(link, self.pace()).await
    }

    pub(crate) async fn share(
        self,
        name: CacheName,
        offer: Offer,
        link: Link,
    ) -> Result<(), LinkError> {
        self.snapshot.share(name, offer, link, self.pace()).await
    }

    fn pace(&self) -> Option<&Allowance> {
        self.is_paced.then_some(self.allowance)
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        if !self.is_paced {
            self.allowance.charge_snapshot(Instant::now().into_std(), self.snapshot.bytes());
        }
    }
}
