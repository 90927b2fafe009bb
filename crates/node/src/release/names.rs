//! The people and groups that a change names, and the same change under their other names.

use std::collections::HashMap;

use inforce_api::{Change, Name};
use inforce_ledger::{also_covered, fold_subject};
use inforce_model::Object;
use inforce_protocol::Position;
use inforce_scim::Directory;

/// The provider's renames in a stretch of the log.
#[derive(Default)]
pub(crate) struct Renames {
    /// After the last entry.
    directory: Directory,
    /// By the folded name that was given up: when, and for which. The oldest come first.
    successors: HashMap<String, Vec<(Position, Name)>>,
}

impl Renames {
    pub(crate) fn after(directory: &Directory) -> Self {
        Self { directory: directory.clone(), successors: HashMap::new() }
    }

    /// Takes note of the directory after the entry at `position`.
    pub(crate) fn follow(&mut self, position: Position, now: &Directory) {
        for [old, new] in now.renames_since(&self.directory) {
            let old = fold_subject(&old).into_owned();
            self.successors.entry(old).or_default().push((position, new));
        }
        self.directory = now.clone();
    }

    /// The last name of whoever was called `name` just after `position`, if that is another.
    pub(super) fn last_name(&self, name: &str, mut position: Position) -> Option<Name> {
        let mut last: Option<&Name> = None;
        while let Some((when, new)) = (self.successors)
            .get(&*fold_subject(last.map_or(name, Name::as_str)))
            .and_then(|all| all.get(all.partition_point(|it| it.0 <= position)))
        {
            position = *when;
            last = Some(new);
        }
        last.cloned()
    }
}

/// The names in `change` that a rename would move. Its holder comes first.
fn ends(change: &mut Change) -> Vec<&mut Name> {
    match change {
        Change::Grant { subject, .. }
        | Change::Revoke { subject, .. }
        | Change::RevokeAll { subject }
        | Change::Suspend { subject }
        | Change::Resume { subject } => vec![subject],
        Change::Join { subject, group } | Change::Leave { subject, group } => vec![subject, group],
        Change::WriteTuple { user, object, .. } | Change::DeleteTuple { user, object, .. } => {
            vec![user, object]
        }
        _ => Vec::new(),
    }
}

fn is_of_tuple(change: &Change) -> bool {
    matches!(change, Change::WriteTuple { .. } | Change::DeleteTuple { .. })
}

/// The people and groups that `change` names, each in its untyped spelling. Its holder comes first.
pub(crate) fn subjects_in(change: &Change) -> Vec<String> {
    let untyped = |end: &mut Name| match is_of_tuple(change) {
        true => subject_of(split_userset(end).0),
        false => subject_of(end),
    };
    ends(&mut change.clone()).into_iter().map(untyped).collect()
}

/// `change`, and the same with any of its subjects under any of their `other_names`.
pub(super) fn under_all_names(
    change: &Change,
    other_names: impl Fn(&str) -> Vec<Name>,
) -> Vec<Change> {
    let mut all = vec![change.clone()];
    for (nth, subject) in subjects_in(change).iter().enumerate() {
        let so_far = all.len();
        for name in other_names(subject).iter().filter(|it| it.as_str() != subject) {
            for of in 0..so_far {
                all.extend(renamed(all[of].clone(), nth, name));
            }
        }
    }
    all
}

/// `change` with `name` for its `nth` subject, unless that is too long for a tuple.
pub(super) fn renamed(mut change: Change, nth: usize, name: &Name) -> Option<Change> {
    let is_typed = is_of_tuple(&change);
    let end = ends(&mut change).into_iter().nth(nth)?;
    *end = if is_typed {
        let (object, userset) = split_userset(end);
        let object = Object::of_subject(object.split_once(':')?.0, name);
        Name::new(format!("{object}{userset}")).ok()?
    } else {
        name.clone()
    };
    Some(change)
}

/// `team:night` and `#member`, for a tuple's user `team:night#member`.
fn split_userset(user: &str) -> (&str, &str) {
    user.split_at(user.find('#').unwrap_or(user.len()))
}

/// One spelling for `user:ana` and `ana`.
pub(super) fn subject_of(name: &str) -> String {
    also_covered(name).unwrap_or(name.into()).into_owned()
}
