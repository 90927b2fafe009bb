//! T12: partial leases, each of which one node backs, and what a majority of them comes to.
//!
//! While the nodes are cut off from each other, no relay inside one can count a majority. The cache then
//! counts it in their place, by the roster of its published state. The result is as good as a lease
//! whose floor is that state's position.

use std::collections::BTreeMap;

use super::holder::Cover;
use crate::holding::{GrantorsClock, Held, Unusable};
use crate::{ClockTrust, Grant, Head, Moment, NodeName};

/// What the relay inside each node has granted in that node's name alone.
#[derive(Clone, Debug, Default)]
pub(super) struct Partials {
    nodes: BTreeMap<NodeName, Partial>,
}

#[derive(Clone, Debug, Default)]
struct Partial {
    unusable: Unusable,
    cover: Cover,
    clock: GrantorsClock,
}

impl Partials {
    pub(super) fn receive(
        &mut self,
        now: Moment,
        node: NodeName,
        sent: Moment,
        grant: &Grant,
        is_steady: bool,
    ) {
        let Some(lease) = grant.partial else { return };
        let partial = self.nodes.entry(node).or_default();
        partial.unusable.add(now, Held { lease, sent, round: grant.id.round.number });
        partial.clock.read(grant.id, now - grant.held, grant.unix_ms, is_steady);
    }

    /// What a majority covers at `head`, and the median of their clocks (C8), if a lease has become usable.
    pub(super) fn count(
        &mut self,
        head: &Head,
        trust: ClockTrust,
    ) -> Option<(Cover, GrantorsClock)> {
        let mut is_news = false;
        for Partial { unusable, cover, .. } in self.nodes.values_mut() {
            for held in unusable.take_usable(&head.history) {
                cover.extend(Cover::of(held, trust));
                is_news = true;
            }
        }
        let roster = &head.membership.roster;
        let cover_of = |node: &_| self.nodes.get(node).map(|it| it.cover).unwrap_or_default();
        let clock_of = |node: &_| self.nodes.get(node).map(|it| it.clock).unwrap_or_default();
        is_news.then(|| {
            let until = roster.reached_by_majority(|node| cover_of(node).until);
            let round = roster.reached_by_majority(|node| cover_of(node).round);
            (Cover { until, round }, GrantorsClock::median(roster, clock_of))
        })
    }
}
