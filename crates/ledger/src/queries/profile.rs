//! The facts around a name, and what suspending some subjects would reach.

use foldhash::HashSet;
use inforce_api::{
    Impact, ImpactRequest, ListedTuple, Name, Profile, ProfileKind, ProfileQuery, SAMPLE_SIZE,
    Sample, TypedId,
};
use inforce_index::Relation::{
    Actions, Children, Grants, Groups, Holders, Members, Objects, Shares, Users, Usersets,
};
use inforce_index::people::fold_subject;
use inforce_index::{Edge, Id, Relation, Space};

use super::upward;
use crate::case::people::{is_person, others_called, others_of};
use crate::reads::held_grant;
use crate::suspensions::{covered, is_suspended};
use crate::{Pin, Store};

impl Pin {
    /// The facts around one subject, resource or action.
    pub fn profile(&self, query: &ProfileQuery) -> Profile {
        // Last, the grants that leave it, and the way down from their other ends.
        let (space, downward, granted) = match query.kind {
            ProfileKind::Subject => (Space::Subject, Members, Some((Grants, Children))),
            ProfileKind::Resource => (Space::Resource, Children, Some((Holders, Members))),
            ProfileKind::Action => (Space::Action, Actions, None),
        };
        let is_known = |name: &Name| self.view().id(space, name).is_some();
        let others = query.name.spellings().into_iter().skip(1);
        let also_spelled = others.filter(|_| space != Space::Action).find(is_known);
        let lock_out = (space == Space::Subject).then(|| self.suspension_of_name(&query.name));
        let suspended = lock_out.flatten().map(|it| self.suspended_as(it.suspended));
        let Some(id) = self.view().id(space, &query.name) else {
            return Profile {
                position: self.position,
                suspended,
                also_spelled,
                ..Profile::default()
            };
        };
        let neighbours = |relation| self.edges(relation, id).map(|edge| edge.to).collect();
        let sources = self.above(space, id);
        let grants = granted.map(|(granted, _)| {
            let edges = sources.iter().flat_map(|&id| self.edges(granted, id));
            sample(edges, |edge| held_grant(self.view(), as_grant(edge)))
        });
        let reach = granted.map(|(granted, onward)| self.reach(&sources, granted, onward));
        Profile {
            position: self.position,
            suspended,
            also_spelled,
            above: self.sample_names(space, neighbours(upward(space))),
            below: self.sample_names(space, neighbours(downward)),
            grants: grants.unwrap_or_default(),
            reach: reach.unwrap_or_default(),
            tuples: if space == Space::Subject {
                self.sample_tuples(id)
            } else {
                Sample::default()
            },
        }
    }

    /// Blocks come first, so that no number of other tuples hides one.
    fn sample_tuples(&self, user: Id) -> Sample<ListedTuple> {
        let those = |can_deny| {
            let tuples = self.live_tuples(user, [Objects, Shares]);
            tuples
                .filter(move |(store, it)| self.stores.label_in(store, it.to).can_deny == can_deny)
        };
        let spell = |(store, edge)| self.listed(self.stored_in(store, edge));
        sample(those(true).chain(those(false)), spell)
    }

    /// Who would be locked out if some subjects were suspended, and out of what.
    pub fn impact(&self, ImpactRequest { subjects }: &ImpactRequest) -> Impact {
        let ids = |name: &Name| {
            Vec::from_iter(covered(name).filter_map(|it| self.view().id(Space::Subject, &it)))
        };
        let locked_out = self.closure(Members, subjects.iter().flat_map(ids).collect());
        // A provider's user whom no fact mentions may have access in another case, or by a wildcard.
        let unmentioned = subjects.iter().filter(|name| ids(name).is_empty());
        let (mut users, unknown): (Vec<_>, Vec<_>) =
            unmentioned.partition(|name| is_person(self.view(), name));
        let spellings = Vec::from_iter(users.iter().flat_map(|it| others_called(self.view(), it)));
        let counted = HashSet::from_iter(locked_out.iter().filter(|_| !spellings.is_empty()));
        let mut seen = HashSet::default();
        users.retain(|name| {
            seen.insert(fold_subject(name).into_owned())
                && !others_called(self.view(), name).iter().any(|it| counted.contains(it))
        });
        let teams: HashSet<Id> =
            locked_out.iter().copied().filter(|&id| self.is_team(id)).collect();
        let is_group = |id: &Id| teams.contains(id) || self.edges(Members, *id).next().is_some();
        let (groups, people): (Vec<_>, Vec<_>) = locked_out.iter().copied().partition(is_group);

        let others = people.iter().flat_map(|&id| others_of(self.view(), id));
        let holders =
            self.closure(Groups, locked_out.into_iter().chain(others).chain(spellings).collect());
        let suspended = holders.iter().copied().filter(|&id| is_suspended(self.view(), id));
        let already_out = HashSet::from_iter(self.closure(Members, suspended.collect()));
        let is_already_out = |id: &&Id| {
            already_out.contains(*id)
                || others_of(self.view(), **id).into_iter().any(|it| already_out.contains(&it))
        };
        let grants = || holders.iter().flat_map(|&id| self.edges(Grants, id));
        let resources: HashSet<Id> = grants().map(|grant| grant.to).collect();
        let tuples = || holders.iter().flat_map(|&id| self.live_tuples(id, [Objects, Shares]));
        let objects: HashSet<Id> = tuples().map(|(_, tuple)| tuple.action).collect();
        let already_suspended = people.iter().filter(is_already_out).count();
        let mut people = self.sample_names(Space::Subject, people);
        people.total += users.len();
        people.some.extend(users.into_iter().cloned());
        people.some.sort_unstable();
        people.some.truncate(SAMPLE_SIZE);
        Impact {
            position: self.position,
            already_suspended,
            people,
            groups: self.sample_names(Space::Subject, groups),
            grants: grants().count(),
            resources: self.sample_names(Space::Resource, Vec::from_iter(resources)),
            tuples: tuples().count(),
            objects: self.sample_names(Space::Subject, Vec::from_iter(objects)),
            teams: self.sample_names(Space::Subject, Vec::from_iter(teams)),
            unknown: sample(unknown.into_iter(), Name::clone),
        }
    }

    /// Whether it is no person, and the object of a tuple that the directory does not account for.
    fn is_team(&self, id: Id) -> bool {
        let is_person = || {
            let name = self.name(Space::Subject, id);
            TypedId::of_subject(&name).is_some_and(|it| it.kind == "user")
        };
        let mut tuples = self.live_tuples(id, [Usersets, Users]);
        tuples.any(|(_, tuple)| !self.stores.is_bound(tuple.to)) && !is_person()
    }

    /// The edges that leave `id` in these relations, but for tombstones, with each store that shows them.
    fn live_tuples(
        &self,
        id: Id,
        relations: [Relation; 2],
    ) -> impl Iterator<Item = (&Store, Edge)> {
        let edges = relations.into_iter().flat_map(move |it| self.edges(it, id));
        edges.filter(|&edge| !self.is_tombstone(edge)).flat_map(move |edge| {
            let stores = self.stores.readers(edge.to);
            stores.filter(move |it| !it.hides_tuple(self.view(), edge)).map(move |it| (it, edge))
        })
    }

    pub(super) fn sample_names(&self, space: Space, ids: Vec<Id>) -> Sample<Name> {
        let total = ids.len();
        let first = self.first_names(space, ids, SAMPLE_SIZE, |_, _| true);
        Sample { total, some: first.into_iter().map(|id| self.name(space, id)).collect() }
    }
}

pub(super) fn sample<T, U>(
    mut all: impl Iterator<Item = T>,
    show: impl FnMut(T) -> U,
) -> Sample<U> {
    let some: Vec<_> = all.by_ref().take(SAMPLE_SIZE).map(show).collect();
    Sample { total: some.len() + all.count(), some }
}

/// The grant that an edge stands for, whichever end it was found from.
fn as_grant(edge: Edge) -> Edge {
    if edge.relation.is_forward() { edge } else { Edge::grant(edge.to, edge.action, edge.from) }
}
