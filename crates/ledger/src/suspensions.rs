//! Which names a lock-out covers, and whether a subject is locked out.

use std::borrow::Cow;

use foldhash::HashSet;
use inforce_api::{DEACTIVATED, Name};
use inforce_index::{Edge, Id, Pinned, Relation, Space, View};
use inforce_model::{Object, WILDCARD, spellings};

use crate::Ledger;
use crate::case::people::others_called;

/// The memberships that one walk may read: about 1 ms, and 100 times what anybody has above them.
const MAX_STEPS: usize = 20_000;

/// The subject that a `suspend`, `resume` or `revoke_all` of `name` covers besides `name` itself:
/// `ana` for `user:ana`, and `team/night` for `team:night`. A wildcard is nobody.
///
/// No two names cover the same subject, so a `resume` undoes no other name's suspension.
pub fn also_covered(name: &str) -> Option<Cow<'_, str>> {
    // `a/b:c` would be `a/b/c`, which is `a:b/c`.
    let leads_back = |it: &Object<'_>| it.id != WILDCARD && !it.kind.contains('/');
    Object::parse(name).filter(leads_back).map(Object::to_subject)
}

/// Every name that a lock-out of `name` covers.
pub(crate) fn covered(name: &str) -> impl Iterator<Item = Cow<'_, str>> {
    std::iter::once(name.into()).chain(also_covered(name))
}

/// The edges that `suspend` of `name` adds, and `resume` removes. That of `name` itself is the last.
pub(crate) fn edges_of<'a>(name: &'a str, mut id: impl FnMut(Cow<'a, str>) -> Id) -> Vec<Edge> {
    let covering = also_covered(name).map(|subject| Edge::covering_suspension(id(subject)));
    covering.into_iter().chain([Edge::suspension(id(name.into()))]).collect()
}

/// The name to `resume` for a suspended `subject`: its own if that `is_suspended`, or else the typed
/// name that covers it.
pub(crate) fn suspended_name(subject: Name, is_suspended: bool) -> Name {
    let typed = spellings(&subject).nth(1).filter(|_| !is_suspended).and_then(|it| it.parse().ok());
    typed.unwrap_or(subject)
}

/// Whether `subject` itself is suspended, under either of its names.
pub(crate) fn is_suspended(view: View<'_>, subject: Id) -> bool {
    view.edges(Relation::Suspended, subject).next().is_some()
}

/// Who is locked out at one position. It can be asked from any thread, while writes go on.
#[derive(Clone)]
pub struct Suspensions(Pinned);

impl Suspensions {
    /// Whether `subject`, or any group above it, is suspended. For a person, any spelling counts.
    pub fn lock_out(&self, subject: &str) -> bool {
        lock_out_any_spelling(self.0.view(), subject)
    }

    /// Whether `subject` has joined any group.
    pub fn has_groups(&self, subject: &str) -> bool {
        let view = self.0.view();
        view.id(Space::Subject, subject)
            .is_some_and(|it| view.edges(Relation::Groups, it).next().is_some())
    }
}

impl Ledger {
    /// The suspensions at this position. The index reuses no memory while they are held.
    pub fn suspensions(&self) -> Suspensions {
        Suspensions(self.index.pin())
    }

    /// Whether `subject`, or any group above it, is suspended. For a person, any spelling counts.
    pub fn locks_out(&self, subject: &str) -> bool {
        lock_out_any_spelling(self.index.view(), subject)
    }

    /// The same for just this spelling, if neither its own suspension nor an identity provider's deactivation counts.
    pub fn is_in_suspended_group(&self, subject: &str) -> bool {
        let view = self.index.view();
        let ignored =
            [subject, DEACTIVATED].into_iter().filter_map(|it| view.id(Space::Subject, it));
        lock_out(view, Vec::from_iter(view.id(Space::Subject, subject)), &Vec::from_iter(ignored))
    }
}

fn lock_out_any_spelling(view: View<'_>, subject: &str) -> bool {
    let mut spellings = others_called(view, subject);
    spellings.extend(view.id(Space::Subject, subject));
    lock_out(view, spellings, &[])
}

/// A walk that runs out of steps says "locked out", so joining many groups hides no suspension.
fn lock_out(view: View<'_>, mut unvisited: Vec<Id>, ignored: &[Id]) -> bool {
    let mut steps = MAX_STEPS;
    let mut seen = HashSet::from_iter(ignored.iter().copied());
    while let Some(next) = unvisited.pop() {
        if is_suspended(view, next) && !ignored.contains(&next) {
            return true;
        }
        for membership in view.edges(Relation::Groups, next) {
            let Some(left) = steps.checked_sub(1) else { return true };
            steps = left;
            unvisited.extend(seen.insert(membership.to).then_some(membership.to));
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_typed_name_covers_its_other_spelling_if_that_leads_back_to_it() {
        let parts = ["", "user", "a", ":", "/", "*", "#", "@"];
        for code in 0..parts.len().pow(5) {
            let part = |place| parts[code / parts.len().pow(place) % parts.len()];
            let name = String::from_iter((0..5).map(part));
            let other =
                spellings(&name).nth(1).filter(|_| name.contains(':') && !name.ends_with(":*"));
            let expected = other.filter(|other| spellings(other).any(|it| it == name));
            assert_eq!(also_covered(&name), expected, "{name}");
        }
    }
}
