//! Which of the agents on record a node has on no roll (L8).

use std::collections::{BTreeMap, BTreeSet};

use crate::{AgentId, Incarnation, Moment};

/// One node's view. It is worked out again only when a roll or the record has changed, and not for each vouch.
#[derive(Debug, Default)]
pub(super) struct Missing {
    /// Under how many names each is on record. A server must not remove another's by naming it too.
    on_record: BTreeMap<AgentId, u32>,
    agents: BTreeSet<AgentId>,
    found_at: Moment,
    /// When the first of the rolls that `agents` rests on may end.
    stands_until: Moment,
}

impl Missing {
    pub(super) fn note_record(&mut self, agent: AgentId, is_on_record: bool) {
        let before = self.on_record.remove(&agent).unwrap_or(0);
        let names = if is_on_record { before + 1 } else { before.saturating_sub(1) };
        self.on_record.extend((names > 0).then_some((agent, names)));
        self.note_rolls();
    }

    /// A cache has joined a roll, or has left one.
    pub(super) fn note_rolls(&mut self) {
        self.stands_until = Moment::ZERO;
    }

    /// A roll that was to end at `until` may last longer.
    #[inline]
    pub(super) fn note_renewal(&mut self, until: Moment) {
        if until <= self.found_at {
            self.note_rolls();
        }
    }

    /// Those that are on none of the `rolls`, each of which comes with its end.
    #[inline]
    pub(super) fn find<'a>(
        &mut self,
        now: Moment,
        rolls: impl Iterator<Item = (Moment, &'a BTreeSet<Incarnation>)>,
    ) -> &BTreeSet<AgentId> {
        if now >= self.stands_until {
            self.agents = self.on_record.keys().copied().collect();
            self.found_at = now;
            self.stands_until = Moment(u64::MAX);
            for (until, caches) in rolls.filter(|&(until, _)| now < until) {
                self.stands_until = self.stands_until.min(until);
                let heard = caches.iter().map(|&cache| AgentId::of(cache));
                heard
                    .filter(|&it| it != AgentId::STAND_IN)
                    .for_each(|it| _ = self.agents.remove(&it));
            }
        }
        &self.agents
    }
}
