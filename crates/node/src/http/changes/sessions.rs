//! The open sessions for which a request answers, beyond those that it was seen to take away (L7, L8).

use std::collections::BTreeSet;
use std::time::Instant;

use inforce_api::HoldsReceipt;
use inforce_protocol::node::Closed;
use inforce_protocol::{HOLDS_END_WITHIN, Leftover, Position};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{Api, RECEIPT_TIMEOUT};
use crate::leases::HOLDS_TIMEOUT;
use crate::write::Proposal;

/// What a verdict must take into account.
pub(super) struct Sessions {
    pub(super) holds: HoldsReceipt,
    /// Whether it matters that some server was not heard.
    pub(super) are_at_stake: bool,
}

impl Api {
    /// Waits for the sessions that these `entries` of a write without a receipt have taken away. Its
    /// sender cannot be told of one that may still be open, so the operator is.
    pub(in crate::http) async fn close_sessions_unseen(
        &self,
        entries: &[Position],
        committed_at: Instant,
    ) {
        let deadline = (committed_at + HOLDS_TIMEOUT).into();
        let mut are_all_closed = true;
        for &position in entries {
            let closed = self.leases.await_holds(position, deadline).await;
            are_all_closed &=
                closed.is_some_and(|it| it.unconfirmed == 0 && it.unheard == 0 && it.missing == 0);
            if let Some(Closed { unconfirmed: sessions @ 1.., .. }) = closed {
                tracing::warn!(%position, sessions, "sessions were told to close, and may still be open");
            }
        }
        if !are_all_closed {
            self.metrics.left_sessions_open();
        }
    }

    /// Adds to the holds that the write at `position` has `closed` the leftovers and the missing servers
    /// that concern it.
    pub(super) async fn sessions(
        &self,
        closed: Closed,
        proposal: &Proposal,
        position: Position,
    ) -> Sessions {
        // First, since one whose time runs out meanwhile becomes a leftover. It may be both for a moment.
        let closing = self.sessions_still_closing(proposal, position).await;
        let Sessions { mut holds, are_at_stake } =
            self.judge_sessions(closed, proposal, position).await;
        if closing > holds.revoked_earlier.unwrap_or(0) {
            holds.unconfirmed = closed.unconfirmed.saturating_add(closing);
            holds.revoked_earlier = Some(closing);
        }
        if holds.unconfirmed > 0 || are_at_stake && holds.servers_unheard > 0 {
            self.metrics.left_sessions_open();
        }
        Sessions { holds, are_at_stake }
    }

    async fn judge_sessions(
        &self,
        closed: Closed,
        proposal: &Proposal,
        position: Position,
    ) -> Sessions {
        let leftovers = self.leases.left_over(position);
        if leftovers.is_empty() && closed.unheard == 0 && closed.missing == 0 {
            return Sessions { holds: receipt(closed, 0, 0), are_at_stake: false };
        }
        let pinned = Box::pin(timeout(RECEIPT_TIMEOUT, self.node.reader.pin_applied())).await;
        let is_in_doubt = proposal.needs_receipt || proposal.has_joins;
        let unix_ms = self.node.reader.peers.wall_clock.unix_ms();
        let proposal = proposal.clone();
        let judge = move || {
            let pin = pinned.ok()?.pin;
            let changes = proposal.request().changes;
            let people = pin.losers(&changes, unix_ms).map(|it| pin.session_subjects(&it));
            Some((people, pin.may_end_sessions(&changes, unix_ms)))
        };
        let judged = spawn_blocking(judge).await.ok().flatten();
        let (people, are_at_stake) =
            judged.unwrap_or(((!is_in_doubt).then(BTreeSet::new), is_in_doubt));
        let missing = if are_at_stake { closed.missing } else { 0 };
        Sessions { holds: receipt(closed, sessions_of(people, &leftovers), missing), are_at_stake }
    }
}

fn receipt(closed: Closed, revoked_earlier: u32, missing: u32) -> HoldsReceipt {
    let servers_unheard = closed.unheard.saturating_add(missing);
    HoldsReceipt {
        closed: closed.closed,
        unconfirmed: closed.unconfirmed.saturating_add(revoked_earlier),
        revoked_earlier: (revoked_earlier > 0).then_some(revoked_earlier),
        servers_unheard,
        servers_missing: (missing > 0).then_some(missing),
        unheard_end_within_ms: (servers_unheard > 0).then_some(HOLDS_END_WITHIN.as_millis() as u32),
    }
}

/// How many of the `leftovers` may be those of these `people`, or else of anybody.
fn sessions_of(people: Option<BTreeSet<u32>>, leftovers: &[Leftover]) -> u32 {
    let is_theirs = |leftover: &&Leftover| match (&people, leftover.subject) {
        (None, _) => true,
        (Some(people), None) => !people.is_empty(),
        (Some(people), Some(subject)) => people.contains(&subject.short()),
    };
    leftovers.iter().filter(is_theirs).fold(0, |sum, it| sum.saturating_add(it.sessions))
}
