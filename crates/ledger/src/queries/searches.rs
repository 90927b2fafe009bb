//! AuthZEN's searches: given 2 names of a check, the third names with which it would be allowed.
//!
//! Each search returns the first `count` in byte order, among those that are `wanted`.

use inforce_api::Name;
use inforce_index::{Edge, Id, Relation, Space};

use crate::Pin;

impl Pin {
    /// Who may do `action` to `resource`.
    pub fn subjects_allowed(
        &self,
        [action, resource]: [&Name; 2],
        count: usize,
        wanted: impl Fn(&str) -> bool,
    ) -> Vec<Name> {
        let ids =
            self.view().id(Space::Action, action).zip(self.view().id(Space::Resource, resource));
        let Some((action_id, resource)) = ids else { return Vec::new() };
        let subjects = self.reaching(resource, Some(action));
        let first = self.first_names(Space::Subject, subjects, count, |id, name| {
            str::from_utf8(name).is_ok_and(&wanted) && self.suspension(id).is_none()
        });
        self.confirmed(Space::Subject, first, |subject| Edge::grant(subject, action_id, resource))
    }

    /// What `subject` may do `action` to.
    pub fn resources_allowed(
        &self,
        [subject, action]: [&Name; 2],
        count: usize,
        wanted: impl Fn(&str) -> bool,
    ) -> Vec<Name> {
        let ids =
            self.view().id(Space::Subject, subject).zip(self.view().id(Space::Action, action));
        let Some((subject, action_id)) = ids else { return Vec::new() };
        let resources = self.reached_by(subject, Some(action));
        let first = self.first_names(Space::Resource, resources, count, |_, name| {
            str::from_utf8(name).is_ok_and(&wanted)
        });
        self.confirmed(Space::Resource, first, |resource| Edge::grant(subject, action_id, resource))
    }

    /// What `subject` may do to `resource`.
    pub fn actions_allowed(
        &self,
        [subject, resource]: [&Name; 2],
        count: usize,
        wanted: impl Fn(&str) -> bool,
    ) -> Vec<Name> {
        let view = self.view();
        let ids = view.id(Space::Subject, subject).zip(view.id(Space::Resource, resource));
        let Some((subject, resource)) = ids else { return Vec::new() };
        let actions = self.closure(Relation::Actions, self.granted_actions(subject, resource));
        let first = self.first_names(Space::Action, actions, count, |_, name| {
            str::from_utf8(name).is_ok_and(&wanted)
        });
        self.confirmed(Space::Action, first, |action| Edge::grant(subject, action, resource))
    }

    /// The names of the candidates whose check is allowed.
    fn confirmed(
        &self,
        space: Space,
        candidates: Vec<Id>,
        check: impl Fn(Id) -> Edge,
    ) -> Vec<Name> {
        let confirm = |id| self.allowing(check(id)).map(|_| self.name(space, id));
        candidates.into_iter().filter_map(confirm).collect()
    }
}
