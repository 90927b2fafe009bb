//! A removal that removed nothing, or a lock-out, has missed if it would still take something
//! under another letter case. That holds even where both cases are in use. For a provider's user it
//! holds of every removal, and of no lock-out, since those reach all her spellings.

use foldhash::HashSet;
use inforce_api::{Change, Name, Receipt};
use inforce_index::{Edge, Relation, Space};
use inforce_model::{Tuple, spellings};

use super::{Search, Target};
use crate::case::CaseIndex;
use crate::case::people::is_person;
use crate::reads::with_names_at_hand;
use crate::receipt::overlay::Overlay;
use crate::receipt::paths::Paths;
use crate::receipt::people::loser;
use crate::receipt::{STEPS, STEPS_PER_CHANGE};
use crate::stores::Home;
use crate::{Op, TupleKey, also_covered, fold_case};

/// A request of more changes is searched less thoroughly.
const MAX_LOOKED_UP: usize = 1_024;

/// Reports the changes that missed by their case, among those that nothing else has spoilt.
pub(in crate::receipt) fn find_other_cases(
    [before, state]: [&Overlay<'_>; 2],
    cases: &CaseIndex,
    ops: &[Op<'_>],
    receipt: &mut Receipt,
) {
    state.allow_steps(STEPS + STEPS_PER_CHANGE * ops.len());
    before.allow_steps(STEPS);
    let search = Search { state, before };
    let spoilt = HashSet::from_iter(receipt.unverified.iter().copied());
    for (change, op) in with_names_at_hand(state.before, ops).filter(|it| !spoilt.contains(&it.0)) {
        let target = Target::of(op);
        let is_unchanged = || receipt.unchanged.binary_search(&change).is_ok();
        let name = subject_of(op, state);
        let subject = name.map(|it| also_covered(it).unwrap_or(it.into()));
        let is_person = || subject.as_ref().is_some_and(|it| is_person(state.before, it));
        let is_sought = match *op {
            _ if target.is_some() => is_unchanged() || is_person(),
            Op::RevokeAll { .. } => true,
            _ => !is_person(),
        };
        let others =
            subject.iter().filter(|_| is_sought).flat_map(|it| cases.spellings(state.before, it));
        let is_other =
            |other: &Name| name.into_iter().flat_map(spellings).all(|it| it != other.as_str());
        let mut others = others.map(|it| it.1).filter(is_other).peekable();
        let has_others = others.peek().is_some();
        let others = Vec::from_iter(others.take_while(|_| state.step()));
        let meant = match target {
            Some(target) if is_unchanged() && (has_others || ops.len() <= MAX_LOOKED_UP) => {
                search.removal_in_any_case(target, &others)
            }
            Some(target) if has_others => search.removal_for(target, &others),
            Some(_) => continue,
            None => others.iter().find_map(|other| search.lock_out_of(op, other)),
        };
        if before.was_hurried() || state.was_hurried() {
            receipt.unchecked.push(change);
        } else if let Some(meant) = meant {
            receipt.unverified.push(change);
            receipt.note_miss(change, meant);
        } else if has_others && state.is_exhausted() {
            receipt.unchecked.push(change);
            receipt.unverified.push(change);
        }
    }
}

/// Whom a removal, a lock-out or a block is about.
fn subject_of<'a>(op: &Op<'a>, state: &Overlay<'_>) -> Option<&'a str> {
    let is_block = |key| {
        let home = state.stores.home(state.before, key);
        let store = state.stores.find(key.store);
        store
            .zip(home)
            .is_some_and(|(store, home)| state.stores.label_in(store, home.label).is_block())
    };
    loser(op).or_else(|| Some(op.tuple().filter(|&it| is_block(it))?.user))
}

impl Search<'_> {
    /// Resources have no index of cases, so the upper name is sought among the lower's neighbours.
    fn removal_in_any_case(&self, target: Target<'_>, others: &[Name]) -> Option<Change> {
        let mut lower = self.called(target.below);
        lower.extend(others.iter().flat_map(|it| self.called(it)));
        let mut seen = HashSet::default();
        lower.retain(|&it| seen.insert(it));
        let folded = Vec::from_iter(spellings(target.above).map(|it| fold_case(&it).into_owned()));
        let is_same = |name: &str| folded.iter().any(|it| *it == fold_case(name));
        let mut upper = self.called(target.above);
        upper.extend(self.neighbours(target.above, &lower, is_same));
        self.removal_between(&lower, target.verb, &upper)
    }

    /// The same removal for one of the `others`, if that would remove anything.
    fn removal_for(&self, target: Target<'_>, others: &[Name]) -> Option<Change> {
        let lower =
            others.iter().filter_map(|it| Some((Space::Subject, self.in_use(Space::Subject, it)?)));
        self.removal_between(&Vec::from_iter(lower), target.verb, &self.called(target.above))
    }

    /// The lock-out `op` for `other` in place of its subject, if that has anything to lose by it.
    fn lock_out_of(&self, op: &Op<'_>, other: &Name) -> Option<Change> {
        let meant = match *op {
            Op::Suspend { .. } => Change::Suspend { subject: other.clone() },
            Op::RevokeAll { .. } => Change::RevokeAll { subject: other.clone() },
            Op::WriteTuple { tuple, tombstone: false, .. } => self.block_of(tuple, other)?,
            _ => return None,
        };
        let id = self.in_use(Space::Subject, other)?;
        let has_members = matches!(op, Op::Suspend { .. })
            && self.state.edges(Relation::Members, id).next().is_some();
        let has_access = (has_members || self.state.holds_more_than_blocks(id))
            && Paths::new(self.state).locking_out(id).is_none();
        has_access.then_some(meant)
    }

    /// The same tuple for `other`, if it is a block that the store lacks.
    fn block_of(&self, key: TupleKey<'_>, other: &str) -> Option<Change> {
        self.missing_block(TupleKey { user: &spellings(other).nth(1)?, ..key })
    }

    /// The change that writes `key`, if that is a block which the store has for no spelling of its user.
    pub(super) fn missing_block(&self, key: TupleKey<'_>) -> Option<Change> {
        let state = self.state;
        let store = state.stores.find(key.store)?;
        let tuple = Tuple::parse(key.user, key.relation, key.object).ok()?;
        let label = store.label(state.before, &tuple.label())?;
        let edge = Home::of(tuple, label).edge(|it| state.known(Space::Subject, it))?;
        let [user, relation, object] =
            [key.user, key.relation, key.object].map(|it| Name::new(it).ok());
        let names = [user?, relation?, object?];
        let mut others =
            state.other_spellings(edge.from).filter(|_| edge.relation == Relation::Objects);
        let is_blocked =
            state.contains(edge) || others.any(|from| state.contains(Edge { from, ..edge }));
        (state.stores.label_in(store, label).is_block() && !is_blocked)
            .then(|| Change::write_tuple(state.stores.name_for(store), names, None))
    }
}
