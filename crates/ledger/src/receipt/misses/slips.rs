//! A removal or a block that names a stranger has missed if it would take something from a name that
//! is one slip of the hand away.
//!
//! The names in use have no index by likeness, so this spells out each slip and looks it up. That
//! finds a name however far it is from the change's other name, as when access comes through a group.

use foldhash::HashSet;
use inforce_api::{Change, Name, Receipt};
use inforce_index::relate::{self, Scope};
use inforce_index::{Edge, Id, Space};
use inforce_model::{Object, Tuple};

use super::{Search, Target, are_alike};
use crate::receipt::STEPS;
use crate::receipt::overlay::Overlay;
use crate::receipt::paths::Paths;
use crate::{Op, TupleKey};

/// What a slip may drop or replace, besides a capital.
const KEYS: &str = "abcdefghijklmnopqrstuvwxyz._-";

/// Longer ids are pasted, and not typed.
const LONGEST_TYPED: usize = 32;

/// The changes of one request that are searched for. Each takes up to about 0.2 ms.
const MAX_SEARCHED: usize = 64;

/// The names in use that are tried for one stranger.
const MAX_TRIED: usize = 4;

/// Reports the changes that missed by a slip, among those that nothing else has spoilt.
pub(in crate::receipt) fn find_slips(
    [before, state]: [&Overlay<'_>; 2],
    ops: &[Op<'_>],
    receipt: &mut Receipt,
) {
    state.allow_steps(STEPS);
    let search = Search { state, before };
    let spoilt = HashSet::from_iter(receipt.unverified.iter().copied());
    let suspects = (0..).zip(ops).filter(|(change, op)| match op {
        _ if spoilt.contains(change) => false,
        Op::WriteTuple { tuple, tombstone: false, .. } => state.is_block(*tuple),
        _ => Target::of(op).is_some() && receipt.unchanged.binary_search(change).is_ok(),
    });
    for (change, op) in Vec::from_iter(suspects.take(MAX_SEARCHED)) {
        let meant = match *op {
            Op::WriteTuple { tuple, .. } => search.block_meant_by(tuple),
            _ => search.removal_meant_by(op),
        };
        if state.was_hurried() {
            receipt.unchecked.push(change);
        } else if let Some(meant) = meant {
            receipt.unverified.push(change);
            receipt.note_miss(change, meant);
        }
    }
}

impl Search<'_> {
    fn removal_meant_by(&self, op: &Op<'_>) -> Option<Change> {
        let Target { below, verb, above } = Target::of(op)?;
        let [lower_space, upper_space] = match op {
            Op::Revoke { .. } => [Space::Subject, Space::Resource],
            Op::UnsetParent { .. } => [Space::Resource; 2],
            _ => [Space::Subject; 2],
        };
        let is_tuple = op.tuple().is_some();
        let lower = readings(below, |it| self.id_of(lower_space, it, is_tuple).is_some());
        let upper = (!lower.is_empty())
            .then(|| readings(above, |it| self.id_of(upper_space, it, is_tuple).is_some()))?;
        let verbs = match (op, verb) {
            (Op::Revoke { .. }, Some(action)) if !upper.is_empty() => {
                readings(action, |it| self.id_of(Space::Action, it, false).is_some())
            }
            _ => vec![verb.unwrap_or_default().to_owned()],
        };
        let pairs = lower.iter().flat_map(|lower| upper.iter().map(move |upper| (lower, upper)));
        let all = pairs.flat_map(|(lower, upper)| verbs.iter().map(move |it| [lower, it, upper]));
        let as_sent = [below, verb.unwrap_or_default(), above];
        let mut corrected = all.map(|it| it.map(String::as_str)).filter(|it| *it != as_sent);
        corrected.find_map(|names @ [below, _, above]| {
            self.removal_between(&self.called(below), verb, &self.called(above))
                .or_else(|| self.removal_of_access(op, names))
        })
    }

    /// `op` with other names, if the check that they spell is allowed.
    fn removal_of_access(&self, op: &Op<'_>, names: [&str; 3]) -> Option<Change> {
        let [lower, verb, upper] = names.map(|it| Name::new(it).ok());
        match *op {
            Op::Revoke { .. } => {
                let id = |space, nth: usize| self.id_of(space, names[nth], false);
                let asked = Edge::grant(
                    id(Space::Subject, 0)?,
                    id(Space::Action, 1)?,
                    id(Space::Resource, 2)?,
                );
                Paths::new(self.state).allowing(asked)?;
                Some(Change::Revoke { subject: lower?, action: verb?, resource: upper? })
            }
            Op::DeleteTuple { tuple: TupleKey { store, .. }, .. } => {
                let question = Tuple::parse(names[0], names[1], names[2]).ok()?;
                let answer = relate::check(self.state, Scope::new(store), question, &mut ());
                (answer == Ok(true)).then_some(Change::DeleteTuple {
                    store: store.parse().ok()?,
                    user: lower?,
                    relation: verb?,
                    object: upper?,
                    strict: false,
                })
            }
            _ => None,
        }
    }

    /// The block between names in use that the store lacks.
    fn block_meant_by(&self, key: TupleKey<'_>) -> Option<Change> {
        let id = |name: &str| self.id_of(Space::Subject, name, true);
        let users =
            readings(key.user, |it| id(it).is_some_and(|it| self.state.holds_more_than_blocks(it)));
        let objects = readings(key.object, |it| id(it).is_some());
        // A block may come before anything else mentions its object.
        let objects = if objects.is_empty() { vec![key.object.to_owned()] } else { objects };
        let pairs = users.iter().flat_map(|user| objects.iter().map(move |it| [&**user, &**it]));
        let mut corrected = pairs.filter(|it| *it != [key.user, key.object]);
        corrected.find_map(|[user, object]| self.missing_block(TupleKey { user, object, ..key }))
    }

    /// The id that a name had before the request. A tuple spells a subject as `type:id`.
    fn id_of(&self, space: Space, name: &str, is_typed: bool) -> Option<Id> {
        if is_typed {
            self.in_use(space, &Object::parse(name)?.subject())
        } else {
            self.in_use(space, name)
        }
    }
}

/// `name` if it is in use, and otherwise the names in use that are one slip away.
fn readings(name: &str, is_in_use: impl Fn(&str) -> bool) -> Vec<String> {
    if is_in_use(name) {
        return vec![name.to_owned()];
    }
    let mut found = Vec::new();
    each_slip(name, |slip| {
        let is_new = found.len() < MAX_TRIED && !found.iter().any(|it| it == slip);
        if is_new && is_in_use(slip) && are_alike(name, slip) {
            found.push(slip.to_owned());
        }
    });
    found
}

/// Visits each name that differs from `name` by one key, or by its case. The type before the id, the
/// domain after it and the digits are left alone, so a numbered name has next to none.
fn each_slip(name: &str, mut visit: impl FnMut(&str)) {
    let end = name.find('@').unwrap_or(name.len());
    let start = name[..end].rfind(['/', ':']).map_or(0, |at| at + 1);
    let id = Vec::from_iter(name[start..end].chars());
    if id.len() > LONGEST_TYPED || !id.iter().any(|it| it.is_alphabetic()) {
        return;
    }
    let mut slip = String::new();
    let mut try_with = |kept: usize, typed: &[char], skipped: usize| {
        slip.clear();
        slip.push_str(&name[..start]);
        slip.extend(id[..kept].iter().chain(typed).chain(&id[kept + skipped..]));
        slip.push_str(&name[end..]);
        visit(&slip);
    };
    for case in [char::to_ascii_lowercase, char::to_ascii_uppercase] {
        try_with(0, &Vec::from_iter(id.iter().map(case)), id.len());
    }
    let is_typed = |at: usize| id.get(at).is_some_and(|it| !it.is_numeric());
    for at in 0..=id.len() {
        if is_typed(at) || at > 0 && is_typed(at - 1) {
            KEYS.chars().for_each(|key| try_with(at, &[key], 0));
        }
        if is_typed(at) {
            KEYS.chars().chain(id[at].to_uppercase()).for_each(|key| try_with(at, &[key], 1));
            try_with(at, &[], 1);
        }
        if is_typed(at) && is_typed(at + 1) {
            try_with(at, &[id[at + 1], id[at]], 2);
        }
    }
}
