//! What a subject reaches, or who reaches a resource, with one row for each source and action.

use std::collections::BTreeMap;

use foldhash::HashSet;
use inforce_api::{MAX_REACH_COUNTED, Reach, Sample};
use inforce_index::{Id, Relation, Space};

use super::profile::sample;
use crate::Pin;

impl Pin {
    /// Groups the `granted` edges that leave `sources`. `downward` leads on from their other ends.
    pub(super) fn reach(
        &self,
        sources: &[Id],
        granted: Relation,
        downward: Relation,
    ) -> Sample<Reach> {
        let rows = sources.iter().flat_map(|&source| {
            let mut by_action = BTreeMap::<Id, Vec<Id>>::new();
            for edge in self.edges(granted, source) {
                by_action.entry(edge.action).or_default().push(edge.to);
            }
            by_action.into_iter().map(move |(action, ends)| (source, action, ends))
        });
        sample(rows, |(source, action, ends)| Reach {
            through: self.name(granted.space(), source),
            action: self.name(Space::Action, action),
            includes: self.sample_names(Space::Action, self.below(Relation::Actions, &[action])),
            inherited: self.below(downward, &ends).len(),
            granted: self.sample_names(downward.space(), ends),
        })
    }

    /// What `relation` leads to from `starts`, at any depth and without them, as far as it is counted.
    fn below(&self, relation: Relation, starts: &[Id]) -> Vec<Id> {
        let mut seen: HashSet<Id> = starts.iter().copied().collect();
        let mut found = starts.to_vec();
        let mut next = 0;
        while let Some(&id) = found.get(next) {
            let room = starts.len() + MAX_REACH_COUNTED - found.len();
            let ids = self.edges(relation, id).map(|edge| edge.to);
            found.extend(ids.filter(|&id| seen.insert(id)).take(room));
            next = if room == 0 { found.len() } else { next + 1 };
        }
        found.split_off(starts.len())
    }
}
