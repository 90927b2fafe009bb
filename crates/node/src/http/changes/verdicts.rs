//! The verdict of a reply, with a receipt or without one.

use std::time::Duration;

use inforce_api::{ChangesReply, Receipt, WriteReply};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Api;
use crate::write::Proposal;

/// A reply waits this long to learn the stores' models, and is then `unverified` (promise 5).
const MODELS_TIMEOUT: Duration = Duration::from_secs(1);

impl Api {
    /// Without a receipt, the verdict goes by the request and the models alone, so that it tells a
    /// caller without `read` nothing of any fact. The models are known if this node `has_applied` the write.
    pub(super) async fn reply(
        &self,
        write: WriteReply,
        receipt: Option<Receipt>,
        proposal: &Proposal,
        has_applied: bool,
    ) -> ChangesReply {
        if let Some(receipt) = receipt {
            return ChangesReply::with_receipt(write, receipt, proposal.lets_in);
        }
        let is_in_doubt = proposal.needs_receipt
            || (proposal.has_joins
                && !proposal.lets_in
                && (!has_applied || Box::pin(self.joins_may_lift_blocks()).await));
        ChangesReply::without_receipt(write, is_in_doubt)
    }

    async fn joins_may_lift_blocks(&self) -> bool {
        let judge = async {
            let pin = self.node.reader.pin_applied().await.pin;
            spawn_blocking(move || pin.joins_may_lift_blocks()).await
        };
        !matches!(timeout(MODELS_TIMEOUT, judge).await, Ok(Ok(false)))
    }
}
