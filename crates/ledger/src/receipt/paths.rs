//! Finds a path by which a check is allowed, or a subject locked out, within the overlay's budget.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use inforce_api::{Because, Finding, Grant, HeldGrant, HeldTuple, Name, time};
use inforce_index::{Edge, Id, Probe, Relation, Space};

use super::Unchecked;
use super::above::Above;
use super::overlay::Overlay;
use crate::queries::upward;
use crate::suspensions::suspended_name;

/// The names that one search may spell out, each with [`NAME_OVERHEAD`] added.
const PATH_BYTES: usize = 256 << 10;
const NAME_OVERHEAD: usize = 16;

/// A group with at most this many grants has them copied, and a larger one is searched.
const FEW_GRANTS: usize = 32;

/// A subject in fewer groups is not worth remembering.
const FEW_GROUPS: usize = 8;

/// Why a check is allowed, or a subject denied.
#[derive(Clone, Copy)]
pub(super) enum Path {
    Granted { asked: Edge, grant: Edge },
    Suspended { subject: Id, suspended: Id },
}

/// The grants of a subject and its groups.
#[derive(Default)]
struct Holdings {
    /// Those of the holders that have few.
    copied: Vec<Edge>,
    /// The other holders.
    searched_holders: Vec<Id>,
}

pub(super) struct Paths<'a> {
    state: &'a Overlay<'a>,
    /// The last walk in each space, and its start. Neighbours often share names.
    walks: [(Option<Id>, Above); Space::ALL.len()],
    /// The edges of groups, roles and parents, which the changes of a burst share.
    shared: HashMap<(Relation, Id), Vec<Edge>>,
    /// For 2 actions, one that is or is included in each.
    overlaps: HashMap<(Id, Id), Option<Id>>,
    /// Subjects in many groups, of which none is suspended. Each of their changes would ask again.
    free: HashSet<Id>,
    bytes_left: usize,
}

impl<'a> Paths<'a> {
    /// What it remembers may be incomplete once the steps are used up, so each search needs its own.
    pub(super) fn new(state: &'a Overlay<'a>) -> Self {
        Self {
            state,
            walks: Default::default(),
            shared: HashMap::default(),
            overlaps: HashMap::default(),
            free: HashSet::default(),
            bytes_left: PATH_BYTES,
        }
    }

    /// A grant of the nearest holder that allows `asked`, unless its subject is locked out.
    pub(super) fn allowing(&mut self, asked: Edge) -> Option<Path> {
        self.walk(Space::Subject, asked.from);
        self.walk(Space::Action, asked.action);
        self.walk(Space::Resource, asked.to);
        let state = self.state;
        let shared = &mut self.shared;
        let [holders, roles, resources] = [Space::Subject, Space::Action, Space::Resource]
            .map(|space| &self.walks[space as usize].1);
        let allows = |grant: &Edge| roles.contains(grant.action) && resources.contains(grant.to);
        let grant = holders.ids().take_while(|_| state.step()).find_map(|holder| {
            if holder != asked.from {
                let some = || state.edges(Relation::Grants, holder).take(FEW_GRANTS + 1).collect();
                let grants = shared.entry((Relation::Grants, holder)).or_insert_with(some);
                if grants.len() <= FEW_GRANTS {
                    state.glance(grants.len());
                    return grants.iter().copied().find(allows);
                }
            }
            let resources = resources.ids().take_while(|_| !state.is_exhausted());
            resources.flat_map(|on| grants_on(state, holder, on)).find(allows)
        })?;
        self.locking_out(asked.from).is_none().then_some(Path::Granted { asked, grant })
    }

    /// A grant that allows a part of `revoked`: an action of its role, on its resource or under that.
    pub(super) fn allowing_part(&mut self, revoked: Edge) -> Option<Path> {
        let state = self.state;
        let subject = revoked.from;
        let Holdings { mut copied, searched_holders } = self.holdings(subject);
        copied.retain(|it| {
            !state.is_exhausted() && self.overlap(revoked.action, it.action).is_some()
        });
        copied.sort_by_key(|grant| grant.to);
        if (copied.is_empty() && searched_holders.is_empty()) || self.locking_out(subject).is_some()
        {
            return None;
        }
        let mut below = HashSet::from_iter([revoked.to]);
        let mut searched = HashSet::default();
        let mut unvisited = VecDeque::from([revoked.to]);
        while let Some(resource) = unvisited.pop_front().filter(|_| state.step()) {
            // A chart under the revoked ward may be under another ward too.
            let above = self.walk(Space::Resource, resource).ids();
            let above = Vec::from_iter(above.filter(|&it| searched.insert(it)));
            let pairs =
                above.iter().flat_map(|&on| searched_holders.iter().map(move |&by| (by, on)));
            let pairs = pairs.take_while(|_| !state.is_exhausted());
            let of_copied = above.iter().flat_map(|&on| {
                let first = copied.partition_point(|grant| grant.to < on);
                copied[first..].iter().copied().take_while(move |grant| grant.to == on)
            });
            let mut grants =
                of_copied.chain(pairs.flat_map(|(holder, on)| grants_on(state, holder, on)));
            if let Some(action) = grants.find_map(|it| self.overlap(revoked.action, it.action)) {
                return self.allowing(Edge::grant(subject, action, resource));
            }
            unvisited.extend(state.children(resource).filter(|&it| below.insert(it)));
        }
        None
    }

    fn holdings(&mut self, subject: Id) -> Holdings {
        let state = self.state;
        let mut holdings = Holdings::default();
        let holders = Vec::from_iter(self.walk(Space::Subject, subject).ids());
        for holder in holders.into_iter().take_while(|_| !state.is_exhausted()) {
            let some = || state.edges(Relation::Grants, holder).take(FEW_GRANTS + 1).collect();
            let grants = self.shared.entry((Relation::Grants, holder)).or_insert_with(some);
            if grants.len() <= FEW_GRANTS {
                state.glance(grants.len());
                holdings.copied.extend(grants.iter());
            } else {
                holdings.searched_holders.push(holder);
            }
        }
        holdings
    }

    fn overlap(&mut self, one: Id, other: Id) -> Option<Id> {
        let state = self.state;
        *self.overlaps.entry((one, other)).or_insert_with(|| {
            let [one, other] = [one, other].map(|role| {
                let mut included = Above::default();
                included.walk(role, |included, id, place| {
                    state.edges(Relation::Actions, id).for_each(|it| included.add(it.to, place));
                });
                included
            });
            one.ids().find(|&action| other.contains(action))
        })
    }

    /// The nearest suspension above `subject`, or else above another spelling of that person.
    pub(super) fn locking_out(&mut self, subject: Id) -> Option<Path> {
        let mut spellings = [subject].into_iter().chain(self.state.other_spellings(subject));
        spellings.find_map(|it| self.suspension_above(it))
    }

    fn suspension_above(&mut self, subject: Id) -> Option<Path> {
        let state = self.state;
        if self.free.contains(&subject) {
            return None;
        }
        let groups = self.walk(Space::Subject, subject).ids();
        let suspended = groups.take_while(|_| state.step()).find(|&it| state.is_suspended(it));
        let is_costly = self.walk(Space::Subject, subject).ids().nth(FEW_GROUPS).is_some();
        self.free.extend((suspended.is_none() && is_costly).then_some(subject));
        Some(Path::Suspended { subject, suspended: suspended? })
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
        let holders = self.left_behind(Space::Subject, subject, source);
        let grants = |holder| state.before.edges(Relation::Grants, holder);
        let mut grants = holders.into_iter().flat_map(grants).take_while(|_| state.step());
        grants.find_map(|grant| self.allowing(Edge::grant(subject, grant.action, grant.to)))
    }

    /// Any grant that `subject` can use.
    pub(super) fn any_held(&mut self, subject: Id) -> Option<Path> {
        let state = self.state;
        let first_of = |holder| state.edges(Relation::Grants, holder).next();
        let grant = self.walk(Space::Subject, subject).ids().find_map(first_of)?;
        self.allowing(Edge::grant(subject, grant.action, grant.to))
    }

    /// Whether `below` is in the group, or under the resource, `above`.
    pub(super) fn is_under(&mut self, space: Space, below: Id, above: Id) -> bool {
        self.walk(space, below).contains(above)
    }

    /// A grant that reached `resource` through `parent`, and whose holder can still use it there.
    ///
    /// As for groups, a larger resource that it is still under does not count.
    pub(super) fn kept_under(&mut self, resource: Id, parent: Id) -> Option<Path> {
        let state = self.state;
        let above = self.left_behind(Space::Resource, resource, parent);
        let holders = |on| state.reverse().probes_from(Edge::link(Relation::Holders, on, Id(0)));
        let probes = above.into_iter().flat_map(holders).take_while(|_| state.step());
        let mut grants = probes.filter_map(Probe::edge);
        grants.find_map(|held| self.allowing(Edge::grant(held.to, held.action, resource)))
    }

    /// `source`, and what was above it before the request and is not above `id` now. If `source`
    /// is `id` itself, all that was above it.
    fn left_behind(&mut self, space: Space, id: Id, source: Id) -> Vec<Id> {
        let state = self.state;
        let mut lost = Above::default();
        lost.walk(source, |lost, id, place| {
            let links = state.before.edges(upward(space), id).take_while(|_| state.step());
            links.for_each(|it| lost.add(it.to, place));
        });
        let now = self.walk(space, id);
        lost.ids().filter(|&it| source == id || it == source || !now.contains(it)).collect()
    }

    /// The finding for what a search has `found`, unless it was cut short.
    pub(super) fn conclude(
        &mut self,
        change: u32,
        found: Option<Path>,
    ) -> Result<Option<Finding>, Unchecked> {
        if self.state.is_exhausted() {
            return Err(Unchecked);
        }
        Ok(found.map(|path| self.spell_out(change, path).unwrap_or(Finding::bare(change))))
    }

    /// Gives `path` its names, while the receipt has room for them.
    pub(super) fn spell_out(&mut self, change: u32, path: Path) -> Option<Finding> {
        let (check, because) = match path {
            Path::Granted { asked, grant } => {
                let Grant { subject, action, resource } = self.grant(grant)?;
                let expires_at = self.state.expiry(grant).map(time);
                let because = Because::Granted {
                    grant: HeldGrant { subject, action, resource, expires_at },
                    groups: self.chain(Space::Subject, asked.from, grant.from)?,
                    roles: self.chain(Space::Action, asked.action, grant.action)?,
                    parents: self.chain(Space::Resource, asked.to, grant.to)?,
                };
                (Some(self.grant(asked)?), because)
            }
            Path::Suspended { subject, suspended } => {
                let is_own = self.state.contains(Edge::suspension(suspended));
                let name = suspended_name(self.name(Space::Subject, suspended)?, is_own);
                let groups = self.chain(Space::Subject, subject, suspended)?;
                (None, Because::Suspended { suspended: name, groups })
            }
        };
        Some(Finding { check, because: Some(because), ..Finding::bare(change) })
    }

    /// A reason under a model, while the receipt has room for its names.
    pub(super) fn if_room(&mut self, spell: impl FnOnce() -> Because) -> Option<Because> {
        let because = (self.bytes_left > 0).then(spell)?;
        let size = |tuples: &[HeldTuple]| -> usize {
            tuples.iter().map(|it| it.user.len() + it.object.len() + 4 * NAME_OVERHEAD).sum()
        };
        let bytes = match &because {
            Because::Related { tuples, .. } => size(tuples),
            Because::Excluded { tuples, tombstones, .. } => size(tuples) + size(tombstones),
            Because::NotRelated { lacks, .. } => {
                lacks.iter().map(|it| it.len() + NAME_OVERHEAD).sum()
            }
            _ => 0,
        };
        self.bytes_left = self.bytes_left.saturating_sub(bytes + 8 * NAME_OVERHEAD);
        Some(because)
    }

    fn walk(&mut self, space: Space, start: Id) -> &Above {
        let state = self.state;
        let relation = upward(space);
        let shared = &mut self.shared;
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
        // Whoever asks goes through it, even if it was remembered.
        state.glance(above.len());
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

fn grants_on(state: &Overlay<'_>, holder: Id, resource: Id) -> impl Iterator<Item = Edge> {
    let first = Edge::grant(holder, Id(0), resource);
    state.edges_while(first, move |grant| grant.to == resource)
}
