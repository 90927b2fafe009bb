//! Compares the answers for one relation, user by user, for as long as its share of the work lasts.
//!
//! A few users, such as auditors, reach far more objects than all the others. So everybody first gets
//! a small allowance, and those who need more then divide what is left.

use std::cell::Cell;
use std::collections::BTreeSet;

use inforce_api::{Affected, AffectedCheck, RelationChange, RelationDiff};
use inforce_index::{Id, Space};
use inforce_model::{Object, Step, Tuple, User, WILDCARD};
use xxhash_rust::xxh3::xxh3_64;

use super::EXAMPLES;
use super::census::Census;
use super::proposal::Proposal;
use crate::reads::name_of;
use crate::stores::walk;

/// The tuples that each user may read at first.
const ALLOWANCE: usize = 2_000;

/// What it costs to prepare a user's walks, in tuples read.
const WORK_PER_USER: usize = 8;

/// The reads of an ordinary check, which the finding of its object has paid for.
const READS_PER_CHECK: usize = 100;

/// So many reads of a check count as one tuple read.
const READS_PER_TUPLE: usize = 10;

/// A plain user, or the wildcard of its type.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Asker<'a> {
    kind: &'a str,
    id: Option<Id>,
}

/// One relation under the present model and the proposed one.
pub(super) struct Comparison<'a> {
    sides: &'a [Proposal<'a>; 2],
    /// The relation's place in each plan.
    roots: [Option<u32>; 2],
    kind: &'a str,
    relation: &'a str,
    diff: RelationDiff,
    /// The work that the walks may take, and the checks as well.
    share: usize,
    spent: usize,
    /// The reads that checks have made beyond [`READS_PER_CHECK`].
    extra_reads: usize,
    is_late: &'a dyn Fn() -> bool,
}

impl<'a> Comparison<'a> {
    /// `name` is such as `chart#reader`.
    pub(super) fn new(
        sides: &'a [Proposal<'a>; 2],
        name: &'a str,
        change: RelationChange,
        share: usize,
        is_late: &'a dyn Fn() -> bool,
    ) -> Self {
        let (kind, relation) = name.split_once('#').expect("it names a relation");
        let roots = sides.each_ref().map(|it| it.plan.definition(name).map(|place| place as u32));
        let supplied =
            sides.iter().zip(roots).filter_map(|(side, root)| Some(side.supplied_below(root?)));
        let supplied = BTreeSet::from_iter(supplied.flatten());
        let diff = RelationDiff {
            relation: name.to_owned(),
            change,
            gained: Affected::default(),
            lost: Affected::default(),
            undecided: Affected::default(),
            users: 0,
            users_compared: 0,
            left_out: supplied.into_iter().map(str::to_owned).collect(),
        };
        Self { sides, roots, kind, relation, diff, share, spent: 0, extra_reads: 0, is_late }
    }

    /// Returns the findings, and the work that they took.
    pub(super) fn run(mut self, census: &Census) -> (RelationDiff, usize) {
        let share = self.share;
        let askers = self.askers(census);
        self.diff.users = askers.len() as u64;
        let mut demanding = Vec::new();
        for asker in askers {
            let reserve = if demanding.is_empty() { 0 } else { share / 4 };
            if self.spent + reserve >= share || !self.may_check() {
                break;
            }
            match self.candidates(asker, ALLOWANCE) {
                (objects, true) => self.compare(asker, &objects, true),
                (_, false) => demanding.push(asker),
            }
        }
        for (nth, &asker) in demanding.iter().enumerate() {
            let Some(left) = share.checked_sub(self.spent).filter(|_| self.may_check()) else {
                break;
            };
            let allowance = ALLOWANCE.max(left / (demanding.len() - nth));
            let (objects, is_whole) = self.candidates(asker, allowance);
            self.compare(asker, &objects, is_whole);
        }
        (self.diff, self.spent.max(self.extra_reads / READS_PER_TUPLE))
    }

    fn may_check(&self) -> bool {
        self.extra_reads / READS_PER_TUPLE <= self.share && !(self.is_late)()
    }

    /// Everybody whom a tuple below the relation names. The wildcards come first, and the rest in an
    /// order that has nothing to do with when they were added, so that any prefix is a fair sample.
    fn askers(&self, census: &Census) -> Vec<Asker<'a>> {
        let mut askers = Vec::new();
        for (side, root) in self.sides.iter().zip(self.roots) {
            let name = |kind: u32| side.plan.definitions[kind as usize].name.as_str();
            for leaf in root.into_iter().flat_map(|root| walk::steps_below(side.plan, root)) {
                match leaf {
                    Step::Wildcard { kind, .. } => {
                        askers.push(Asker { kind: name(kind), id: None })
                    }
                    Step::Direct { label, kind } => {
                        let users = census.users.get(&Id(side.labels[label as usize]));
                        let users = users.into_iter().flatten();
                        askers.extend(users.map(|&id| Asker { kind: name(kind), id: Some(id) }));
                    }
                    _ => {}
                }
            }
        }
        askers.sort_unstable_by_key(|it| (it.id.map(|id| xxh3_64(&id.0.to_le_bytes())), *it));
        askers.dedup();
        askers
    }

    /// The objects on which either model may give `asker` the relation, and whether those are all.
    fn candidates(&mut self, asker: Asker<'_>, allowance: usize) -> (Vec<Id>, bool) {
        let wildcard = Object { kind: asker.kind, id: WILDCARD }.subject();
        let wildcard = self.sides[0].pin.index.view().id(Space::Subject, &wildcard);
        let ids = [asker.id, wildcard].map(|id| id.unwrap_or(Id(Id::LIMIT)));
        let mut objects = Vec::new();
        let mut is_whole = true;
        for (side, root) in self.sides.iter().zip(self.roots) {
            let (Some(root), Some(kind)) = (root, side.plan.definition(asker.kind)) else {
                continue;
            };
            let reads = Cell::new(0);
            let may_read = |_: &Id| reads.replace(reads.get() + 1) < allowance / 2;
            let objects_of = |label, user| side.objects(label, user).take_while(may_read);
            let found =
                walk::objects_within(side.plan, ids, kind as u32, &[root], usize::MAX, objects_of);
            objects.extend(found.expect("its budget has no end"));
            is_whole &= reads.get() <= allowance / 2;
            self.spent += WORK_PER_USER + reads.get();
        }
        objects.sort_unstable();
        objects.dedup();
        (objects, is_whole)
    }

    fn compare(&mut self, asker: Asker<'_>, objects: &[Id], is_whole: bool) {
        let view = self.sides[0].pin.index.view();
        let name = asker.id.map(|id| name_of(view, Space::Subject, id));
        let everybody = Object { kind: asker.kind, id: WILDCARD };
        let who = name.as_ref().map_or(everybody, |name| Object::of_subject(asker.kind, name));
        let user = User { object: who, relation: None };
        let mut is_counted = [false; 3];
        for &id in objects {
            if !self.may_check() {
                return;
            }
            let name = name_of(view, Space::Subject, id);
            if self.sides[0].store.hides(&name) {
                continue;
            }
            let object = Object::of_subject(self.kind, &name);
            let question = Tuple { user, relation: self.relation, object };
            let answer = |nth: usize| {
                let side = &self.sides[nth];
                let is_defined =
                    self.roots[nth].is_some() && side.plan.definition(asker.kind).is_some();
                if is_defined { side.relates(question).ok() } else { Some(false) }
            };
            let answers = [answer(0), answer(1)];
            for side in self.sides {
                self.extra_reads += side.reads.take().saturating_sub(READS_PER_CHECK);
            }
            let (affected, is_counted) = match answers {
                [Some(false), Some(true)] => (&mut self.diff.gained, &mut is_counted[0]),
                [Some(true), Some(false)] => (&mut self.diff.lost, &mut is_counted[1]),
                [None, _] | [_, None] => (&mut self.diff.undecided, &mut is_counted[2]),
                _ => continue,
            };
            affected.checks += 1;
            if !std::mem::replace(is_counted, true) {
                affected.users += 1;
                let example =
                    || AffectedCheck { user: who.to_string(), object: object.to_string() };
                affected.examples.extend((affected.examples.len() < EXAMPLES).then(example));
            }
        }
        self.diff.users_compared += u64::from(is_whole);
    }
}
