//! An administrator's queries, answered from a [`Pin`].
//!
//! The reverse index only proposes candidates. Whether one is allowed is always decided by the
//! evaluator that workers use, so a list cannot show what a check would deny.

mod access;
mod explain;
mod facts;
mod lists;
mod long_lists;
mod names;
mod paths;
mod profile;
mod reach;
mod searches;
mod smallest;
mod sorted;

use inforce_api::Name;
use inforce_index::{Edge, Id, Relation, Space, Verdict, View};

pub(crate) use self::access::End;
pub(crate) use self::long_lists::LongLists;
pub(crate) use self::sorted::Sorter;
use crate::Pin;
use crate::case::people::{others_called, others_of};
use crate::reads::checked_name;
use crate::suspensions::{is_suspended, suspended_name};

/// A spelling of a name, and the suspended subject that it is, or is in.
struct LockOut {
    spelling: Id,
    suspended: Id,
}

impl Pin {
    fn view(&self) -> View<'_> {
        self.index.view()
    }

    fn name(&self, space: Space, id: Id) -> Name {
        checked_name(self.view(), space, id)
    }

    /// `id` itself, and then every group, role or parent that is above it.
    fn above(&self, space: Space, id: Id) -> Vec<Id> {
        self.view().reach(upward(space), id)
    }

    /// The groups that `subject` is in, at any depth.
    pub fn groups(&self, subject: &str) -> Vec<Name> {
        self.names_above(Space::Subject, subject)
    }

    /// What is suspended, if any spelling of `subject` is locked out.
    pub(crate) fn suspension(&self, subject: Id) -> Option<Id> {
        let others = || others_of(self.view(), subject).into_iter();
        self.own_suspension(subject).or_else(|| others().find_map(|it| self.own_suspension(it)))
    }

    /// The same for a name that no fact need mention, with the spelling that is locked out.
    fn suspension_of_name(&self, name: &str) -> Option<LockOut> {
        let own = self.view().id(Space::Subject, name);
        let mut spellings = own.into_iter().chain(others_called(self.view(), name));
        spellings.find_map(|spelling| {
            Some(LockOut { spelling, suspended: self.own_suspension(spelling)? })
        })
    }

    /// The subject, or the nearest group of it, that is suspended.
    pub(crate) fn own_suspension(&self, subject: Id) -> Option<Id> {
        let groups = self.above(Space::Subject, subject);
        groups.into_iter().find(|&group| is_suspended(self.view(), group))
    }

    /// The name under which `subject` itself is suspended.
    fn suspended_as(&self, subject: Id) -> Name {
        let is_own = self.view().contains(Edge::suspension(subject));
        suspended_name(self.name(Space::Subject, subject), is_own)
    }

    /// The grant that makes a check of `asked` allowed.
    fn allowing(&self, asked: Edge) -> Option<Edge> {
        match self.view().decide(asked.from, asked.action, asked.to) {
            Verdict::Granted(grant) => Some(grant),
            Verdict::Suspended(_) | Verdict::NotGranted => None,
        }
    }
}

/// The relation that a check follows from a name in this space.
pub(crate) fn upward(space: Space) -> Relation {
    match space {
        Space::Subject => Relation::Groups,
        Space::Action => Relation::Roles,
        Space::Resource => Relation::Parents,
    }
}
