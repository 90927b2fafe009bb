//! Keeps two nodes from being drained at once. A node that drains one tells its peers so, until that
//! one has restarted. The drained node says so too, in case the other restarts first.
//!
//! It says so before it reports success, and then listens for a while. So of two drains that begin
//! together, at least one hears of the other, and gives way. No answer to a check depends on this.

use std::time::Duration;

use inforce_protocol::{Moment, NodeName};
use serde::{Deserialize, Serialize};

/// Three heartbeats.
const HEARD_WITHIN: Duration = Duration::from_millis(300);

/// By then its operator has presumably thought better of stopping it.
const KEPT: Duration = Duration::from_mins(5);

/// One process of a node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Drained {
    pub(crate) node: NodeName,
    /// See [`Service::run`](crate::peers::Service::run).
    pub(crate) run: u64,
}

/// The drain that this node has in hand, if any.
#[derive(Default)]
pub(crate) struct OwnDrain(Option<Claim>);

#[derive(Clone, Copy)]
struct Claim {
    drained: Drained,
    since: Moment,
    /// Whether an operator has been told that it may be stopped.
    is_final: bool,
}

impl OwnDrain {
    /// What to tell the peers. `is_gone` says whether a process has ended.
    pub(crate) fn current(
        &mut self,
        now: Moment,
        is_gone: impl FnOnce(Drained) -> bool,
    ) -> Option<Drained> {
        self.0.take_if(|it| now - it.since > KEPT || is_gone(it.drained));
        self.0.map(|it| it.drained)
    }

    /// How much longer the drain counts, or zero if no operator has been told of its success.
    pub(crate) fn lasts(&self, now: Moment) -> Duration {
        self.0.filter(|it| it.is_final).map_or(Duration::ZERO, |it| (it.since + KEPT).since(now))
    }

    /// Nothing stands in the way of this drain. Returns whether a rival would have been heard by `now`.
    pub(super) fn claim(&mut self, drained: Drained, now: Moment) -> bool {
        let claim = self.0.get_or_insert(Claim { drained, since: now, is_final: false });
        let is_won =
            claim.drained == drained && (claim.is_final || now - claim.since >= HEARD_WITHIN);
        if is_won {
            *claim = Claim { drained, since: now, is_final: true };
        }
        is_won
    }

    /// The drain of `node` has to wait, and must hold up no other meanwhile.
    pub(super) fn give_way(&mut self, node: NodeName) {
        self.0.take_if(|it| it.drained.node == node && !it.is_final);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_gives_way_until_it_is_won_and_then_lasts_until_its_node_has_restarted() {
        let [one, other] = [1, 2].map(|it| Drained { node: it.into(), run: 7 });
        let later = Moment::ZERO + HEARD_WITHIN;
        let mut own = OwnDrain::default();
        assert!(!own.claim(other, Moment::ZERO));
        own.give_way(other.node);
        assert!(!own.claim(one, Moment::ZERO) && !own.claim(other, later) && own.claim(one, later));
        own.give_way(one.node);
        assert_eq!(own.current(later + KEPT, |_| false), Some(one));
        assert_eq!(OwnDrain(own.0).current(later + 2 * KEPT, |_| false), None);
        assert_eq!(own.current(later, |_| true), None);
    }
}
