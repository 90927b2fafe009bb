//! What one position really added and removed, by name, for the audit trail.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

use foldhash::HashMap;
use inforce_api::{FactKind, Name};
use inforce_index::{Edge, Expiry, Id, Pinned, Relation, View};
use serde::{Deserialize, Serialize};

use crate::expiries::Expiries;
use crate::fact::{Fact, fact_of, kind_in, public_name};
use crate::reads::tuples_of;

/// Facts that share their names, since one long name may be in millions of them.
#[derive(Default, Serialize, Deserialize)]
pub struct Implied<S> {
    /// The names. The first is empty.
    pub names: Vec<S>,
    /// The facts that were added (true) or removed, by the places of their names.
    pub facts: Vec<(Fact<u32>, bool)>,
}

impl<S> Implied<S> {
    /// The facts with the `text` of their names, unless a name is missing.
    pub fn spelled_out<'a, 'b>(
        &'a self,
        text: impl Fn(&'a S) -> &'b str,
    ) -> Option<Vec<(Fact<&'b str>, bool)>> {
        let name = |place: u32| self.names.get(place as usize).map(&text);
        let mut facts = Vec::with_capacity(self.facts.len());
        for &(Fact { kind, from, action, to }, added) in &self.facts {
            facts.push((
                Fact { kind, from: name(from)?, action: name(action)?, to: name(to)? },
                added,
            ));
        }
        Some(facts)
    }
}

/// A fact that was added or removed, though no change spells it out.
#[derive(Clone, Copy)]
pub(crate) struct Implication {
    pub(crate) kind: FactKind,
    /// For a tombstone, that of its tuple.
    pub(crate) edge: Edge,
    pub(crate) added: bool,
}

/// Facts that were removed together, and may be too many to list while the log waits.
pub(crate) enum Ending {
    /// The grants or the groups of a subject, but for those that the same position wrote or removed itself.
    Set(Relation, Id),
    /// Likewise its tuples, with the reverse of the state before.
    Departure(Id, Pinned),
    /// Those that expire within these Unix times.
    Due(Expiries, RangeInclusive<u64>),
}

impl Ending {
    fn implications(&self, before: View<'_>, after: View<'_>) -> Vec<Implication> {
        let removed = |edge| Implication { kind: kind_in(before, edge), edge, added: false };
        let mut stored = after.expiries();
        match self {
            &Self::Set(relation, subject) => {
                let edges = before.edges(relation, subject);
                edges.filter(|&it| stored(it) == Some(Expiry::ENDED)).map(removed).collect()
            }
            Self::Departure(subject, reverse) => {
                // A step on a tuple, or on its tombstone, has told of it already.
                let taken = tuples_of(*subject, before, reverse.view()).filter(|&it| {
                    after.has_departed(it)
                        && stored(it).is_some()
                        && stored(it.tombstone()).is_none()
                        && !before.contains(it.tombstone())
                });
                let tombstone = |edge: Edge| {
                    let added = Implication { kind: FactKind::Tombstone, edge, added: true };
                    after.contains(edge.tombstone()).then_some(added)
                };
                taken.flat_map(|it| [Some(removed(it)), tombstone(it)]).flatten().collect()
            }
            Self::Due(expiries, times) => {
                let mut due = Vec::from_iter(expiries.within(times.clone()));
                // The audit trail hashes them in this order.
                due.sort_unstable();
                due.into_iter().filter(|&it| before.contains(it)).map(removed).collect()
            }
        }
    }
}

/// What one position did. Listing endings and looking names up is left to whoever asks, on a thread of their own.
#[derive(Default)]
pub struct Effects {
    pub(crate) effective: Vec<bool>,
    pub(crate) implied: Vec<Implication>,
    pub(crate) endings: Vec<Ending>,
    /// The states before and after, which name the edges of those two, if there are any.
    pub(crate) states: Option<[Pinned; 2]>,
    /// The facts about stores and models, which are no edges.
    pub(crate) of_stores: Vec<(Fact<String>, bool)>,
    /// Who have become people.
    pub(crate) people: Vec<Name>,
    /// Those of a stage's steps, and how many those are. They take in `effective`.
    pub(crate) later: Option<(Box<Later>, usize)>,
}

type Later = LazyLock<Effects, Box<dyn FnOnce() -> Effects + Send>>;

impl Effects {
    /// The same, with the effects of so many `steps` more, which whoever first asks works out.
    pub(crate) fn with_later(
        mut self,
        steps: usize,
        work: impl FnOnce() -> Self + Send + 'static,
    ) -> Self {
        let own = std::mem::take(&mut self.effective);
        let work = move || {
            let mut later = work();
            later.effective.iter_mut().zip(own).for_each(|(it, own)| *it |= own);
            later
        };
        Self { later: Some((Box::new(Later::new(Box::new(work))), steps)), ..self }
    }

    /// For each change, whether it added or removed [the fact that it spells out](crate::Op::fact).
    pub fn effective(&self) -> &[bool] {
        self.later.as_ref().map_or(&self.effective, |(later, _)| &later.effective)
    }

    /// The other facts that were added or removed, such as those that `revoke_all` took.
    pub fn implied(&self) -> Implied<String> {
        let Implied { mut names, mut facts } = self.implied_of_edges();
        for person in &self.people {
            names.extend(names.is_empty().then(String::new));
            let from = names.len() as u32;
            facts.push((Fact { kind: FactKind::Person, from, action: 0, to: 0 }, true));
            names.push(person.to_string());
        }
        Implied { names, facts }
    }

    fn implied_of_edges(&self) -> Implied<String> {
        let Some([before, after]) = &self.states else { return self.implied_of_stores() };
        let mut names = vec![String::new()];
        let mut places = HashMap::default();
        let ended = self.endings.iter().flat_map(|it| it.implications(before.view(), after.view()));
        let later = self.later.iter().flat_map(|(later, _)| &later.implied);
        let implied = self.implied.iter().chain(later).copied().chain(ended);
        let facts = implied.map(|Implication { kind, edge, added }| {
            let view = if added { after } else { before }.view();
            let place = |(space, id)| {
                *places.entry((space, id, added)).or_insert_with(|| {
                    names.push(public_name(view, space, id));
                    names.len() as u32 - 1
                })
            };
            (fact_of(kind, edge, place), added)
        });
        Implied { facts: facts.collect(), names }
    }

    /// A change to a store or a model stands alone, and so implies nothing else.
    fn implied_of_stores(&self) -> Implied<String> {
        let mut names = Vec::from_iter((!self.of_stores.is_empty()).then(String::new));
        let facts = self.of_stores.iter().map(|(Fact { kind, from, action, to }, added)| {
            let [from, action, to] = [from, action, to].map(|name| {
                names.push(name.clone());
                names.len() as u32 - 1
            });
            (Fact { kind: *kind, from, action, to }, *added)
        });
        Implied { facts: facts.collect(), names }
    }

    /// Whether the position had no change, and added and removed no fact.
    pub fn is_empty(&self) -> bool {
        self.effective.is_empty() && self.later.is_none() && !self.implies_any()
    }

    pub(crate) fn implies_any(&self) -> bool {
        !self.implied.is_empty() || !self.endings.is_empty()
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        let later = self.later.as_ref().map_or(0, |(_, steps)| steps * size_of::<Implication>());
        self.effective.len()
            + size_of_val(&self.implied[..])
            + size_of_val(&self.endings[..])
            + self.people.iter().map(|it| it.len()).sum::<usize>()
            + later
    }
}
