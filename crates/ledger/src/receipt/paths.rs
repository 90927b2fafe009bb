//! Finds a path by which a check is allowed, or a subject locked out, within the overlay's budget.

use foldhash::HashMap;
use inforce_api::{Because, Finding, Grant, HeldGrant, Name, time};
use inforce_index::{Edge, Id, Relation, Space};

use super::above::Above;
use super::overlay::Overlay;
use crate::queries::upward;

/// The names that one search may spell out, each with [`NAME_OVERHEAD`] added.
const PATH_BYTES: usize = 256 << 10;
const NAME_OVERHEAD: usize = 16;

/// A group with at most this many grants has them copied, and a larger one is searched.
const FEW_GRANTS: usize = 32;

/// Why a check is allowed, or a subject denied.
#[derive(Clone, Copy)]
pub(super) enum Path {
    Granted { asked: Edge, grant: Edge },
    Suspended { subject: Id, suspended: Id },
}

pub(super) struct Paths<'a> {
    state: &'a Overlay<'a>,
    /// The last walk in each space, and its start. Neighbours often share names.
    walks: [(Option<Id>, Above); Space::ALL.len()],
    /// The edges of groups, roles and parents, which the changes of a burst share.
    shared: HashMap<(Relation, Id), Vec<Edge>>,
    bytes_left: usize,
}

impl<'a> Paths<'a> {
    /// What it remembers may be incomplete once the steps are used up, so each search needs its own.
    pub(super) fn new(state: &'a Overlay<'a>) -> Self {
        let (walks, shared) = Default::default();
        Self { state, walks, shared, bytes_left: PATH_BYTES }
    }

    /// A grant of the nearest holder that allows `asked`, unless its subject is locked out.
    pub(super) fn allowing(&mut self, asked: Edge) -> Option<Path> {
        self.walk(Space::Subject, asked.from);
        self.walk(Space::Action, asked.action);
        self.walk(Space::Resource, asked.to);
        let (state, shared) = (self.state, &mut self.shared);
        let [holders, roles, resources] = [Space::Subject, Space::Action, Space::Resource]
            .map(|space| &self.walks[space as usize].1);
        let allows = |grant: &Edge| roles.contains(grant.action) && resources.contains(grant.to);
        let grant = holders.ids().take_while(|_| state.step()).find_map(|holder| {
            if holder != asked.from {
                let some = || state.edges(Relation::Grants, holder).take(FEW_GRANTS + 1).collect();
                let grants = shared.entry((Relation::Grants, holder)).or_insert_with(some);
                if grants.len() <= FEW_GRANTS {
                    return grants.iter().copied().find(allows);
                }
            }
            resources.ids().take_while(|_| !state.is_exhausted()).find_map(|on| {
                let first = Edge::grant(holder, Id(0), on);
                state.edges_while(state.before, first, move |grant| grant.to == on).find(allows)
            })
        })?;
        self.locking_out(asked.from).is_none().then_some(Path::Granted { asked, grant })
    }

    /// The nearest suspension above `subject`.
    pub(super) fn locking_out(&mut self, subject: Id) -> Option<Path> {
        let state = self.state;
        let mut groups = self.walk(Space::Subject, subject).ids().take_while(|_| state.step());
        let suspended = groups.find(|&group| state.contains(Edge::suspension(group)))?;
        Some(Path::Suspended { subject, suspended })
    }

    /// A grant that `source` conferred before the request, and that `subject` can still use.
    ///
    /// On leaving a group, a larger group that the subject still belongs to does not count: whoever
    /// leaves a ward's team is meant to stay on the staff.
    pub(super) fn kept(&mut self, subject: Id, source: Id) -> Option<Path> {
        let state = self.state;
        if !state.holds_anything(subject) || self.locking_out(subject).is_some() {
            return None;
        }
        let old = |relation, id| state.before.edges(relation, id).take_while(|_| state.step());
        let mut lost = Above::default();
        lost.walk(source, |lost, id, place| {
            old(Relation::Groups, id).for_each(|it| lost.add(it.to, place))
        });
        let now = self.walk(Space::Subject, subject);
        let counts = |&holder: &Id| source == subject || holder == source || !now.contains(holder);
        let holders: Vec<_> = lost.ids().filter(counts).collect();
        let mut grants = holders.into_iter().flat_map(|holder| old(Relation::Grants, holder));
        grants.find_map(|grant| self.allowing(Edge::grant(subject, grant.action, grant.to)))
    }

    /// Gives `path` its names, while the receipt has room for them.
    pub(super) fn spell_out(&mut self, change: u32, path: Path) -> Option<Finding> {
        let (check, because) = match path {
            Path::Granted { asked, grant } => {
                let Grant { subject, action, resource } = self.grant(grant)?;
                let expires_at = self.state.presence(grant).flatten().map(time);
                let because = Because::Granted {
                    grant: HeldGrant { subject, action, resource, expires_at },
                    groups: self.chain(Space::Subject, asked.from, grant.from)?,
                    roles: self.chain(Space::Action, asked.action, grant.action)?,
                    parents: self.chain(Space::Resource, asked.to, grant.to)?,
                };
                (Some(self.grant(asked)?), because)
            }
            Path::Suspended { subject, suspended } => {
                let name = self.name(Space::Subject, suspended)?;
                let groups = self.chain(Space::Subject, subject, suspended)?;
                (None, Because::Suspended { suspended: name, groups })
            }
        };
        Some(Finding { change, check, because: Some(because) })
    }

    fn walk(&mut self, space: Space, start: Id) -> &Above {
        let (state, relation, shared) = (self.state, upward(space), &mut self.shared);
        let (walked, above) = &mut self.walks[space as usize];
        if *walked != Some(start) {
            above.walk(start, |above, id, place| {
                let edges = || state.edges(relation, id);
                if id == start {
                    return edges().for_each(|edge| above.add(edge.to, place));
                }
                let edges = shared.entry((relation, id)).or_insert_with(|| edges().collect());
                edges
                    .iter()
                    .take_while(|_| state.step())
                    .for_each(|edge| above.add(edge.to, place));
            });
            *walked = Some(start);
        }
        above
    }

    /// The steps up from `from` to `to`, along the walk that has just found the path.
    fn chain(&mut self, space: Space, from: Id, to: Id) -> Option<Vec<Name>> {
        let ids = self.walk(space, from).chain_to(to);
        ids.into_iter().map(|id| self.name(space, id)).collect()
    }

    fn grant(&mut self, grant: Edge) -> Option<Grant> {
        Some(Grant {
            subject: self.name(Space::Subject, grant.from)?,
            action: self.name(Space::Action, grant.action)?,
            resource: self.name(Space::Resource, grant.to)?,
        })
    }

    fn name(&mut self, space: Space, id: Id) -> Option<Name> {
        let name = (self.bytes_left > 0).then(|| self.state.name(space, id))?;
        self.bytes_left = self.bytes_left.saturating_sub(name.len() + NAME_OVERHEAD);
        Name::new(name).ok()
    }
}
