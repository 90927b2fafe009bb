//! The bars of the latest state that a restore can read.
//!
//! Only the facts that later requests have touched can differ from the restored ones. So this reads those
//! requests, and looks each fact up in the state at their end. The size of that state costs nothing.

use std::collections::{HashMap, HashSet};

use inforce_api::{AuditEntry, Change};
use inforce_rights::EXPIRY_ACTOR;
use inforce_state::State;

use super::Owed;
use super::bars::{Facts, holder_of_removal};
use super::names::{Renames, subject_of, subjects_in, under_all_names};
use super::standing::Standing;

/// Follows the later requests, the oldest first.
pub(crate) struct Latest<'a> {
    /// After them all.
    facts: Facts,
    renames: &'a Renames,
    /// By their keys.
    bars: HashMap<Change, Change>,
    /// Until the first request, from which on it is owed.
    standing: Option<Standing>,
    owed: Owed,
}

impl<'a> Latest<'a> {
    pub(crate) fn of(state: &State, renames: &'a Renames) -> Self {
        let facts = Facts::of(state);
        let standing = Some(Standing::of(state, &facts));
        Self { facts, renames, bars: HashMap::new(), standing, owed: Owed::default() }
    }

    /// Takes note of what the next request has asked for, and of what it has done.
    pub(crate) fn follow(&mut self, entry: &AuditEntry) {
        // What was due then is due in any state.
        if entry.actor.as_str() == EXPIRY_ACTOR {
            return;
        }
        self.owed.standings.extend(self.standing.take());
        entry.administration.iter().for_each(|it| self.owed.acts.follow(it));
        if entry.effects_omitted > 0 {
            let doubt = format!("the request at {} did more than can be compared", entry.position);
            self.owed.stated.push(doubt);
        }
        let asked = entry.changes.iter().filter_map(|it| self.facts.key_of(it));
        for key in self.under_last_names(asked.chain(self.done_by(entry)), entry) {
            if let Some(bar) = self.facts.bar_for(&key) {
                self.bars.insert(key, bar);
            }
        }
    }

    /// Takes note of a request that root means to undo. What it has done is no bar, unless a later
    /// request asks for that too.
    pub(crate) fn excuse(&mut self, mistake: &AuditEntry) {
        if self.bars.is_empty() {
            return;
        }
        let asked = mistake.changes.iter().filter(|_| mistake.effects.is_none());
        let done = asked.filter_map(|it| self.facts.key_of(it)).chain(self.done_by(mistake));
        for key in self.under_last_names(done, mistake) {
            let holder = holder_of_removal(&key).and_then(|it| it.parse().ok());
            holder.map(|subject| self.bars.remove(&Change::RevokeAll { subject }));
            self.bars.remove(&key);
        }
    }

    pub(crate) fn finish(self) -> Owed {
        let Self { facts, bars, mut owed, .. } = self;
        // An offboarding that stands says all that its parts do.
        let offboarded = HashSet::<_>::from_iter(bars.values().flat_map(|it| match it {
            Change::RevokeAll { subject } => vec![subject.to_string(), subject_of(subject)],
            _ => Vec::new(),
        }));
        let is_implied =
            |it: &Change| holder_of_removal(it).is_some_and(|it| offboarded.contains(&it));
        owed.bars = bars.into_values().filter(|it| !is_implied(it)).collect();
        let subjects = owed.bars.iter().flat_map(subjects_in);
        owed.namings = subjects.filter_map(|it| facts.directory.naming_of(&it)).collect();
        owed
    }

    fn done_by(&self, entry: &AuditEntry) -> impl Iterator<Item = Change> {
        entry.effects.iter().flatten().flat_map(|it| self.facts.keys_of_effect(it))
    }

    /// The `keys` of `entry`, and the same under the last names that the provider has given their subjects.
    fn under_last_names(
        &self,
        keys: impl Iterator<Item = Change>,
        entry: &AuditEntry,
    ) -> HashSet<Change> {
        let last_name = |name: &str| {
            let renamed = self.renames.last_name(name, entry.position);
            Vec::from_iter(renamed.or_else(|| self.facts.directory.spelling_of(name).cloned()))
        };
        keys.flat_map(|it| under_all_names(&it, last_name)).collect()
    }
}
