//! Whether a tuple takes away, under an older model, all that it takes under the newest.
//!
//! Both models' rules are followed from the tuple, side by side, along the same labels. A relation that
//! is lost is accounted for if the older model loses it by the same route, since an inquiry under that
//! model then comes to the same objects. So it is if the older model gives it to nobody more.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use super::comparison::Proof;
use super::{Leaf, Plan, Populated, Reader};

/// A kind of change by which a user loses relations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Loss {
    /// How the newest model reads the tuple. It has a `via` unless the tuple names the user.
    pub leaf: Leaf,
    /// Whether the tuple is written, and so takes the relations that subtract it.
    pub is_block: bool,
    /// Whether stored tuples were not all followed. Supplied ones never are.
    pub skips_stored: bool,
    /// Whether to look for a lost relation under other names. It is not worth an alarm for one that may be a block.
    pub may_be_renamed: bool,
}

/// A relation of an older model that may stand in for one that a user has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Suspect {
    /// Its place in the older model.
    pub definition: usize,
    /// It may do so even where the newest model gives it too, since the older one has no such block.
    pub must_deny: bool,
}

/// A relation that the tuple bears on, on the objects that one sequence of labels leads to.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Reached {
    reader: Reader,
    /// What an inquiry under the older model is sure to judge on those objects.
    older: BTreeSet<Reader>,
    /// Whether some of them were not checked.
    is_skipped: bool,
}

struct Succession<'a> {
    /// The newest, and the older.
    plans: [&'a Plan; 2],
    proof: Proof<'a>,
    /// The types on which the older model subtracts the tuple.
    blocked_types: BTreeSet<&'a str>,
    readers: HashMap<(usize, Leaf), BTreeSet<Reader>>,
}

impl Plan {
    /// The place of `type#relation`. If the model lacks that, any relation of the type may be its former name.
    pub fn counterparts(&self, name: &str) -> Range<usize> {
        if let Some(place) = self.definition(name) {
            return place..place + 1;
        }
        let prefix = name.split_inclusive('#').next().unwrap_or(name);
        let first = self.definitions.partition_point(|it| *it.name < *prefix);
        first..first + self.definitions[first..].partition_point(|it| it.name.starts_with(prefix))
    }

    /// The types that have a relation which subtracts the label at this place.
    pub fn types_subtracting(&self, label: usize) -> impl Iterator<Item = &str> {
        self.subtracting(label).into_iter().filter_map(|it| Some(it.split_once('#')?.0))
    }

    /// The relations of `older` by which `loss` may not hold on objects that were not checked.
    /// `is_supplied` is given a label's place. It gives up once no `work` is left.
    pub fn suspects(
        &self,
        older: &Self,
        loss: Loss,
        is_supplied: impl Fn(usize) -> bool,
        work: &mut usize,
    ) -> Option<BTreeSet<Suspect>> {
        let sides = [self, older].map(|it| Populated::new(it, |_| true));
        // To pin a model is to roll back to it.
        let proof = Proof::new(sides.each_ref(), &|_| true, *work);
        let label = older.label(&self.labels[loss.leaf.label].name);
        let blocked_types = label.into_iter().flat_map(|it| older.types_subtracting(it)).collect();
        let mut succession =
            Succession { plans: [self, older], proof, blocked_types, readers: HashMap::new() };
        let suspects = succession.follow(loss, is_supplied);
        *work = succession.proof.work_left;
        suspects.filter(|_| *work > 0)
    }
}

impl Succession<'_> {
    fn follow(
        &mut self,
        loss: Loss,
        is_supplied: impl Fn(usize) -> bool,
    ) -> Option<BTreeSet<Suspect>> {
        let [newest, older] = self.plans;
        let leaves = BTreeSet::from_iter(newest.leaves().map(|it| (it.via, it.label)));
        let first = loss.leaf.via.map_or(Some(None), |via| {
            let same = older.definition(&newest.definitions[via].name);
            same.filter(|&it| self.proof.is_no_narrower([via, it])).map(Some)
        });
        let mut unvisited =
            self.step((loss.leaf, false), first.map(|it| (it, false)).as_slice(), false)?;
        let mut seen = BTreeSet::new();
        let mut suspects = BTreeSet::new();
        while let Some(reached) = unvisited.pop() {
            if !seen.insert(reached.clone()) {
                continue;
            }
            let Reader { definition, subtracts, .. } = reached.reader;
            let is_lost = subtracts == loss.is_block;
            if is_lost && reached.is_skipped {
                suspects.extend(self.suspects_of(&reached, loss)?);
            }
            // An inquiry reports a relation that is not lost, but just stops at one that is not gained.
            let is_sure = |it: &&Reader| {
                it.is_followed
                    && (it.subtracts == loss.is_block
                        || (!is_lost && self.proof.is_no_narrower([definition, it.definition])))
            };
            let vias = Vec::from_iter(
                reached.older.iter().filter(is_sure).map(|it| (Some(it.definition), it.subtracts)),
            );
            for &(via, label) in leaves.range((Some(definition), 0)..(Some(definition + 1), 0)) {
                let is_skipped = reached.is_skipped || loss.skips_stored || is_supplied(label);
                unvisited.extend(self.step((Leaf { label, via }, subtracts), &vias, is_skipped)?);
            }
        }
        Some(suspects)
    }

    /// Goes through the tuples of `leaf`, which the older model follows to `vias`. Each comes with
    /// whether the way there subtracts the tuple.
    fn step(
        &mut self,
        (leaf, subtracts): (Leaf, bool),
        vias: &[(Option<usize>, bool)],
        is_skipped: bool,
    ) -> Option<Vec<Reached>> {
        let after = |subtracts: bool| {
            move |it: Reader| Reader { subtracts: it.subtracts != subtracts, ..it }
        };
        let mut older = BTreeSet::new();
        if let Some(label) = self.plans[1].label(&self.plans[0].labels[leaf.label].name) {
            for &(via, subtracts) in vias {
                older.extend(
                    self.readers(1, Leaf { label, via })?.into_iter().map(after(subtracts)),
                );
            }
        }
        let readers = self.readers(0, leaf)?;
        self.spend(readers.len() * older.len())?;
        Some(
            readers
                .into_iter()
                .map(after(subtracts))
                .map(|reader| Reached { reader, older: older.clone(), is_skipped })
                .collect(),
        )
    }

    fn suspects_of(&mut self, reached: &Reached, loss: Loss) -> Option<Vec<Suspect>> {
        let [newest, older] = self.plans;
        let name = &newest.definitions[reached.reader.definition].name;
        if !loss.may_be_renamed && older.definition(name).is_none() {
            return Some(Vec::new());
        }
        let lost = reached.older.iter().filter(|it| it.subtracts == loss.is_block);
        let lost = BTreeSet::from_iter(lost.map(|it| it.definition));
        let has_block = self.blocked_types.contains(name.split_once('#')?.0);
        let must_deny = loss.is_block && !has_block && older.definition(name).is_none();
        self.spend(older.counterparts(name).len())?;
        let mut is_no_wider = |place: usize| {
            let same = newest.definition(&older.definitions[place].name);
            same.is_some_and(|it| self.proof.is_no_wider([it, place]))
        };
        let suspects = older
            .counterparts(name)
            .filter(|&it| !lost.contains(&it) && (must_deny || !is_no_wider(it)));
        Some(suspects.map(|definition| Suspect { definition, must_deny }).collect())
    }

    fn readers(&mut self, side: usize, leaf: Leaf) -> Option<BTreeSet<Reader>> {
        let plan = self.plans[side];
        if !self.readers.contains_key(&(side, leaf)) {
            self.spend(plan.definitions.iter().map(|it| it.steps.len()).sum())?;
            self.readers.insert((side, leaf), plan.readers(leaf.label, leaf.via).relations);
        }
        let readers = self.readers[&(side, leaf)].clone();
        self.spend(1 + readers.len()).map(|()| readers)
    }

    fn spend(&mut self, work: usize) -> Option<()> {
        self.proof.work_left = self.proof.work_left.saturating_sub(work);
        (self.proof.work_left > 0).then_some(())
    }
}
