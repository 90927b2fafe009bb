//! The sessions that an earlier write is still waiting for, and for which a later one answers too (L7).
//!
//! A server says whose a session is only once its time to close has run out. Until then the nodes know just
//! which entry took it away, so the two requests are compared instead.

use inforce_ledger::Request;
use inforce_protocol::Position;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{Api, RECEIPT_TIMEOUT};
use crate::leases::Cause;
use crate::write::Proposal;

impl Api {
    /// How many of those may belong to somebody whom the write at `position` is aimed at.
    pub(super) async fn sessions_still_closing(
        &self,
        proposal: &Proposal,
        position: Position,
    ) -> u32 {
        let mut closing = self.leases.closing_before(position);
        closing.retain(|(cause, _)| !matches!(cause, Cause::Expiry));
        if closing.is_empty() {
            return 0;
        }
        let sum = |sum: u32, (_, sessions): &(Cause, u32)| sum.saturating_add(*sessions);
        let is_in_doubt = proposal.needs_receipt || proposal.has_joins;
        let in_doubt = if is_in_doubt { closing.iter().fold(0, sum) } else { 0 };
        let pinned = Box::pin(timeout(RECEIPT_TIMEOUT, self.node.reader.pin_applied())).await;
        let unix_ms = self.node.reader.peers.wall_clock.unix_ms();
        let proposal = proposal.clone();
        let judge = move || {
            let pin = pinned.ok()?.pin;
            let subjects = |request: Request<'_>| {
                pin.losers(&request.changes, unix_ms).map(|it| pin.session_subjects(&it))
            };
            let own = subjects(proposal.request());
            let earlier = |cause: &Cause| {
                let Cause::Request(encoded) = cause else { return None };
                // It has taken sessions away, even if it no longer looks as if it could.
                subjects(Request::decode(encoded).ok()?).filter(|it| !it.is_empty())
            };
            let may_be_theirs = |(cause, _): &&(Cause, u32)| match &own {
                None => true,
                Some(own) if own.is_empty() => false,
                Some(own) => earlier(cause).is_none_or(|it| !it.is_disjoint(own)),
            };
            Some(closing.iter().filter(may_be_theirs).fold(0, sum))
        };
        spawn_blocking(judge).await.ok().flatten().unwrap_or(in_doubt)
    }
}
