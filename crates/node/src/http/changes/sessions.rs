//! The open sessions for which a request answers, beyond those that it was seen to take away (L7).

use std::collections::BTreeSet;

use inforce_api::HoldsReceipt;
use inforce_protocol::{Leftover, Position, SubjectHash};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{Api, RECEIPT_TIMEOUT};
use crate::write::Proposal;

/// What a verdict must take into account.
pub(super) struct Sessions {
    pub(super) holds: HoldsReceipt,
    /// Whether it matters that some server was not heard.
    pub(super) are_at_stake: bool,
}

impl Api {
    /// Adds to the `holds` that the write at `position` took away the leftovers that concern it.
    pub(super) async fn sessions(
        &self,
        holds: HoldsReceipt,
        proposal: &Proposal,
        position: Position,
    ) -> Sessions {
        let leftovers = self.leases.left_over(position);
        if leftovers.is_empty() && holds.servers_unheard == 0 {
            return Sessions { holds, are_at_stake: false };
        }
        let pinned = Box::pin(timeout(RECEIPT_TIMEOUT, self.node.reader.pin_applied())).await;
        let is_in_doubt = proposal.needs_receipt || proposal.has_joins;
        let unix_ms = self.node.reader.peers.wall_clock.unix_ms();
        let proposal = proposal.clone();
        let judge = move || {
            let pin = pinned.ok()?.pin;
            let changes = proposal.request().changes;
            Some((pin.losers(&changes, unix_ms), pin.may_end_sessions(&changes, unix_ms)))
        };
        let judged = spawn_blocking(judge).await.ok().flatten();
        let (people, are_at_stake) = judged.unwrap_or(((!is_in_doubt).then(Vec::new), is_in_doubt));
        let earlier = sessions_of(people, &leftovers);
        let holds = HoldsReceipt {
            unconfirmed: holds.unconfirmed.saturating_add(earlier),
            revoked_earlier: (earlier > 0).then_some(earlier),
            ..holds
        };
        Sessions { holds, are_at_stake }
    }
}

/// How many of the `leftovers` may be those of these `people`, or else of anybody.
fn sessions_of(people: Option<Vec<String>>, leftovers: &[Leftover]) -> u32 {
    let people = people.map(|all| BTreeSet::from_iter(all.iter().map(|it| SubjectHash::of(it))));
    let is_theirs = |leftover: &&Leftover| match (&people, leftover.subject) {
        (None, _) => true,
        (Some(people), None) => !people.is_empty(),
        (Some(people), Some(subject)) => people.contains(&subject),
    };
    leftovers.iter().filter(is_theirs).fold(0, |sum, it| sum.saturating_add(it.sessions))
}
