//! Limits the plain groups that a request may leave somebody in, directly or through other groups.
//!
//! A check collects its user's plain groups upwards. If they are too many it walks the groups
//! downwards instead, and is an error where those are many too.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use inforce_index::{Edge, Id, Relation, View};
use inforce_model::{Plan, Step};

use crate::limits::usersets::{LineageError, NetChanges};
use crate::reads::{from_user, spend};
use crate::stores::{Label, Stores};
use crate::{Ledger, Op};

/// A check collects 1,024 groups. The rest is left for those who have no scope, such as a provider.
pub(crate) const MAX_GROUPS: usize = 768;

/// Likewise, of the 16,384 memberships that it reads on the way.
const MAX_MEMBERSHIPS: usize = 16 * MAX_GROUPS;

/// Tuples that lie side by side are read this many to a step.
const TUPLES_PER_STEP: usize = 8;

impl Ledger {
    /// Holds everybody whom `changes` put in a plain group, and each group below one, to the limit.
    pub fn check_nesting(&self, changes: &[Op<'_>]) -> Result<(), LineageError> {
        self.check_nesting_within(changes, self.steps_for(changes))
    }

    pub(crate) fn check_nesting_within(
        &self,
        changes: &[Op<'_>],
        steps: usize,
    ) -> Result<(), LineageError> {
        let mut after =
            Graph::after(self.index.view().ignoring_removals(), &self.stores, changes, steps);
        // Which limit is met first must not depend on the order of a hash table.
        let mut people = BTreeSet::new();
        let mut seen = BTreeSet::new();
        for &Edge { relation, from: member, to: label, .. } in &after.added {
            match relation {
                Relation::Objects => people.insert((after.label(label).store.as_str(), member)),
                _ => seen.insert(Group { nesting: label, object: member }),
            };
        }
        let mut moved = Vec::from_iter(seen.iter().copied());
        let reverse = (!moved.is_empty()).then(|| self.reverse.pin());
        while let Some((group, reverse)) = moved.pop().zip(reverse.as_ref()) {
            after.above(group)?;
            let is_its = |label: &Label| label.nesting == Some(group.nesting.0);
            let inner = after.old(after.before, Relation::Usersets, group.object, is_its)?;
            let inner = inner.into_iter().map(|it| Group { object: it.action, ..group });
            moved.extend(inner.filter(|&it| seen.insert(it)));
            let members = after.old(
                reverse.view().ignoring_removals(),
                Relation::Users,
                group.object,
                is_its,
            )?;
            after.spend(members.len())?;
            let store = after.label(group.nesting).store.as_str();
            people.extend(members.into_iter().map(|it| (store, it.action)));
        }
        people.into_iter().try_for_each(|(store, person)| after.check_person(store, person))
    }
}

/// The place of each label whose tuples checks collect, and of the one that nests its groups.
pub(crate) fn collected_labels(plan: &Plan) -> Vec<(usize, Option<usize>)> {
    let rules = plan.definitions.iter().map(|it| &it.steps);
    let collected = rules.enumerate().flat_map(|(place, steps)| {
        steps.iter().filter_map(move |step| match *step {
            Step::Group { .. } => Some(place),
            Step::Groups { target, .. } => Some(target as usize),
            _ => None,
        })
    });
    let labels_of = |place: usize| {
        let steps = &plan.definitions[place].steps;
        let nesting = steps.iter().find_map(|step| match *step {
            Step::Userset { label, .. } => Some(label as usize),
            _ => None,
        });
        steps.iter().filter_map(move |step| match *step {
            Step::Direct { label, .. } | Step::Userset { label, .. } => {
                Some((label as usize, nesting))
            }
            _ => None,
        })
    };
    BTreeSet::from_iter(collected).into_iter().flat_map(labels_of).collect()
}

/// A plain group that can be in others. The label that nests it stands for its store and relation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Group {
    nesting: Id,
    object: Id,
}

/// What a check collects.
#[derive(Clone, Copy)]
struct Count {
    groups: usize,
    memberships: usize,
}

impl Count {
    fn plus(self, other: Self) -> Self {
        Self {
            groups: self.groups + other.groups,
            memberships: self.memberships + other.memberships,
        }
    }

    fn check(self) -> Result<Self, LineageError> {
        let fits = self.groups <= MAX_GROUPS && self.memberships <= MAX_MEMBERSHIPS;
        fits.then_some(self).ok_or(LineageError::TooManyGroups)
    }
}

/// The memberships of plain groups, as some changes would leave them.
struct Graph<'a> {
    before: View<'a>,
    stores: &'a Stores,
    /// Both as they leave their members.
    added: BTreeSet<Edge>,
    removed: HashSet<Edge>,
    /// Each group that has been counted, together with those above it.
    counted: HashMap<Group, Count>,
    steps_left: usize,
}

impl<'a> Graph<'a> {
    fn after(before: View<'a>, stores: &'a Stores, changes: &[Op<'_>], steps_left: usize) -> Self {
        let NetChanges { added, removed } =
            NetChanges::of(before, stores, changes, |label| label.is_collected);
        let added = added.into_iter().collect();
        Self { before, stores, added, removed, counted: HashMap::default(), steps_left }
    }

    fn label(&self, id: Id) -> &'a Label {
        &self.stores.labels[&id.0]
    }

    fn check_person(&mut self, store: &str, person: Id) -> Result<(), LineageError> {
        let stores = self.stores;
        let is_wanted = |label: &Label| {
            let label = stores.marks(store, label);
            label.is_collected && label.store == store
        };
        let mut tuples = self.old(self.before, Relation::Objects, person, is_wanted)?;
        let new = self.new_from(Relation::Objects, person);
        tuples.extend(new.filter(|it| is_wanted(self.label(it.to))));
        let group =
            |it: &Edge| Some(Group { nesting: Id(self.label(it.to).nesting?), object: it.action });
        let groups = Vec::from_iter(tuples.iter().filter_map(group));
        let own = Count { groups: tuples.len() - groups.len(), memberships: tuples.len() };
        // This counts twice what two of her groups share, but needs no walk for each member.
        let mut at_most = own;
        for &group in &groups {
            at_most = at_most.plus(self.above(group)?);
        }
        at_most.check().or_else(|_| own.plus(self.walk(groups)?).check()).map(drop)
    }

    fn above(&mut self, group: Group) -> Result<Count, LineageError> {
        if let Some(&count) = self.counted.get(&group) {
            return Ok(count);
        }
        let count = self.walk(vec![group])?;
        self.counted.insert(group, count);
        Ok(count)
    }

    /// Counts these groups and all above them, and fails as soon as they are too many.
    fn walk(&mut self, mut unread: Vec<Group>) -> Result<Count, LineageError> {
        let mut seen = HashSet::from_iter(unread.iter().copied());
        let mut count = Count { groups: 0, memberships: 0 };
        while let Some(group) = unread.pop() {
            let is_its = |label: &Label| label.nesting == Some(group.nesting.0);
            let mut tuples = self.old(self.before, Relation::Nestings, group.object, is_its)?;
            let new = self.new_from(Relation::Shares, group.object);
            tuples.extend(new.filter(|it| it.to == group.nesting));
            self.spend(tuples.len())?;
            count = count.plus(Count { groups: 1, memberships: tuples.len() }).check()?;
            let outer = tuples.into_iter().map(|it| Group { object: it.action, ..group });
            unread.extend(outer.filter(|&it| seen.insert(it)));
        }
        Ok(count)
    }

    fn new_from(&self, relation: Relation, member: Id) -> impl Iterator<Item = Edge> {
        let tuples = self.added.range(Edge::link(relation, member, Id(0))..).copied();
        tuples.take_while(move |it| it.relation == relation && it.from == member)
    }

    /// The old tuples in one set of `subject` that have a wanted label, and that stay.
    fn old(
        &mut self,
        view: View<'_>,
        relation: Relation,
        subject: Id,
        is_wanted: impl Fn(&Label) -> bool,
    ) -> Result<Vec<Edge>, LineageError> {
        let mut tuples = Vec::new();
        let mut first = Edge::link(relation, subject, Id(0));
        self.spend(1)?;
        while let Some(Edge { to: label, .. }) = view.edges_from(first).next() {
            let is_wanted = is_wanted(self.label(label));
            let of_label = view.edges_from(first).take_while(|it| is_wanted && it.to == label);
            let had = tuples.len();
            tuples.extend(of_label.take(self.steps_left * TUPLES_PER_STEP));
            self.spend(1 + (tuples.len() - had) / TUPLES_PER_STEP)?;
            first.to = Id(label.0 + 1);
        }
        tuples.retain(|it| !self.removed.contains(&from_user(it.at_home())));
        Ok(tuples)
    }

    fn spend(&mut self, steps: usize) -> Result<(), LineageError> {
        if spend(&mut self.steps_left, steps) { Ok(()) } else { Err(LineageError::TooManyMoved) }
    }
}
