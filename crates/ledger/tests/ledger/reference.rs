//! The reference model, written as plainly as it can be: sets of names, and a search for a check.

use std::collections::{BTreeMap, BTreeSet};

use inforce_api::{Change, Grant, Must, Name, NameKind, WriteRequest};
use inforce_ledger::Outcome;
use inforce_protocol::Position;

/// Pairs of a name and one that is directly above it.
pub(crate) type Links = BTreeSet<(Name, Name)>;

#[derive(Default, PartialEq)]
pub(crate) struct Model {
    /// With the Unix time in milliseconds at which each expires.
    pub(crate) grants: BTreeMap<Grant, Option<i64>>,
    pub(crate) suspended: BTreeSet<Name>,
    pub(crate) groups: Links,
    pub(crate) roles: Links,
    pub(crate) parents: Links,
    /// Each id's first request, and what a retry of it is told.
    seen: BTreeMap<String, (WriteRequest, Outcome)>,
}

impl Model {
    pub(crate) fn apply(&mut self, at: Position, now: i64, request: &WriteRequest) -> Outcome {
        if let Some((first, again)) = self.seen.get(request.id.as_str()) {
            let same =
                first.changes == request.changes && first.preconditions == request.preconditions;
            return if same { *again } else { Outcome::IdConflict };
        }
        let failed = request.preconditions.iter().position(|wanted| {
            let grant = Grant::new(&wanted.subject, &wanted.action, &wanted.resource).unwrap();
            self.grants.contains_key(&grant) != (wanted.must == Must::Exist)
        });
        let failure = failed.map(|index| Outcome::PreconditionFailed { index: index as u32 });
        let again = failure.unwrap_or(Outcome::Repeated { first: at });
        self.seen.insert(request.id.to_string(), (request.clone(), again));
        if failure.is_none() {
            request.changes.iter().for_each(|change| self.change(change.clone(), now));
        }
        failure.unwrap_or(Outcome::Applied)
    }

    /// A copy without the requests that it remembers.
    pub(crate) fn facts(&self) -> Self {
        let [groups, roles, parents] = [&self.groups, &self.roles, &self.parents].map(Links::clone);
        let grants = self.grants.clone();
        let suspended = self.suspended.clone();
        Self { grants, suspended, groups, roles, parents, seen: BTreeMap::new() }
    }

    pub(crate) fn expire(&mut self, now: i64) {
        self.grants.retain(|_, expiry| expiry.is_none_or(|time| time > now));
    }

    pub(crate) fn allows(&self, check: &Grant) -> bool {
        let subjects = above(&self.groups, &check.subject);
        let actions = above(&self.roles, &check.action);
        let resources = above(&self.parents, &check.resource);
        subjects.is_disjoint(&self.suspended)
            && self.grants.keys().any(|grant| {
                subjects.contains(&grant.subject)
                    && actions.contains(&grant.action)
                    && resources.contains(&grant.resource)
            })
    }

    pub(crate) fn names(&self, kind: NameKind) -> BTreeSet<&Name> {
        fn both(links: &Links) -> impl Iterator<Item = &Name> {
            links.iter().flat_map(|(below, above)| [below, above])
        }
        let grants = self.grants.keys();
        match kind {
            NameKind::Subject => grants
                .map(|g| &g.subject)
                .chain(both(&self.groups))
                .chain(&self.suspended)
                .collect(),
            NameKind::Action => grants.map(|g| &g.action).chain(both(&self.roles)).collect(),
            NameKind::Resource => grants.map(|g| &g.resource).chain(both(&self.parents)).collect(),
            NameKind::Group => self.groups.iter().map(|(_, group)| group).collect(),
            NameKind::Role => self.roles.iter().map(|(_, role)| role).collect(),
        }
    }

    pub(crate) fn change(&mut self, change: Change, now: i64) {
        match change {
            Change::Grant { subject, action, resource, expires_at } => {
                let grant = Grant { subject, action, resource };
                match expires_at.map(|time| time.as_millisecond()) {
                    Some(time) if time <= now => _ = self.grants.remove(&grant),
                    expiry => _ = self.grants.insert(grant, expiry),
                }
            }
            Change::Revoke { subject, action, resource } => {
                self.grants.remove(&Grant { subject, action, resource });
            }
            Change::RevokeAll { subject } => {
                self.grants.retain(|grant, _| grant.subject != subject);
                if !above(&self.groups, &subject).is_disjoint(&self.suspended) {
                    self.suspended.insert(subject.clone());
                }
                self.groups.retain(|(member, _)| *member != subject);
            }
            Change::Suspend { subject } => _ = self.suspended.insert(subject),
            Change::Resume { subject } => _ = self.suspended.remove(&subject),
            Change::Join { subject, group } => _ = self.groups.insert((subject, group)),
            Change::Leave { subject, group } => _ = self.groups.remove(&(subject, group)),
            Change::DefineRole { role, actions } => {
                self.roles.retain(|(_, including)| *including != role);
                self.roles.extend(actions.into_iter().map(|action| (action, role.clone())));
            }
            Change::SetParent { resource, parent } => _ = self.parents.insert((resource, parent)),
            Change::UnsetParent { resource, parent } => {
                self.parents.remove(&(resource, parent));
            }
            other => panic!("{other:?} has a reference of its own, among the tests of relations"),
        }
    }
}

/// `name` and everything above it.
pub(crate) fn above(links: &Links, name: &Name) -> BTreeSet<Name> {
    let mut found = BTreeSet::from([name.clone()]);
    while let Some((_, next)) =
        links.iter().find(|(below, above)| found.contains(below) && !found.contains(above))
    {
        found.insert(next.clone());
    }
    found
}
