//! Finds a path by which a check is allowed, or a subject locked out, within the overlay's budget.

use std::iter::successors;
use std::rc::Rc;

use foldhash::HashMap;
use inforce_api::{Because, Finding, Grant, HeldGrant, Name, time};
use inforce_index::{Edge, Id, Relation, Space};

use super::overlay::Overlay;
use crate::queries::upward;

/// The names that one receipt may spell out, each with [`NAME_OVERHEAD`] added.
const PATH_BYTES: usize = 256 << 10;
const NAME_OVERHEAD: usize = 16;

/// Why a check is allowed, or a subject denied.
#[derive(Clone, Copy)]
pub(super) enum Path {
    Granted { asked: Edge, grant: Edge },
    Suspended { subject: Id, suspended: Id },
}

/// An id and all that is above it.
#[derive(Default)]
struct Above {
    nearest_first: Vec<Id>,
    /// Where each was reached from.
    below: HashMap<Id, Option<Id>>,
}

impl Above {
    fn of<I: Iterator<Item = Edge>>(start: Id, edges: impl Fn(Id) -> I) -> Self {
        let mut above = Self::default();
        above.add(start, None);
        for place in 0.. {
            let Some(&id) = above.nearest_first.get(place) else { break };
            edges(id).for_each(|edge| above.add(edge.to, Some(id)));
        }
        above
    }

    fn add(&mut self, id: Id, from: Option<Id>) {
        self.below.entry(id).or_insert_with(|| {
            self.nearest_first.push(id);
            from
        });
    }

    fn contains(&self, id: Id) -> bool {
        self.below.contains_key(&id)
    }
}

pub(super) struct Paths<'a> {
    state: &'a Overlay<'a>,
    /// The last complete walk in each space. Neighbouring changes often share names.
    last: [Option<Rc<Above>>; Space::ALL.len()],
    bytes_left: usize,
}

impl<'a> Paths<'a> {
    pub(super) fn new(state: &'a Overlay<'a>) -> Self {
        Self { state, last: Default::default(), bytes_left: PATH_BYTES }
    }

    /// A grant of the nearest holder that allows `asked`, unless its subject is locked out.
    pub(super) fn allowing(&mut self, asked: Edge) -> Option<Path> {
        let state = self.state;
        let holders = self.above(Space::Subject, asked.from);
        let roles = self.above(Space::Action, asked.action);
        let resources = self.above(Space::Resource, asked.to);
        let pairs = (holders.nearest_first.iter())
            .flat_map(|&holder| resources.nearest_first.iter().map(move |&on| (holder, on)));
        let grant = pairs.take_while(|_| !state.is_exhausted()).find_map(|(holder, on)| {
            let first = Edge::grant(holder, Id(0), on);
            let mut grants = state.edges_while(state.before, first, move |grant| grant.to == on);
            grants.find(|grant| roles.contains(grant.action))
        })?;
        self.locking_out(asked.from).is_none().then_some(Path::Granted { asked, grant })
    }

    /// The nearest suspension above `subject`.
    pub(super) fn locking_out(&mut self, subject: Id) -> Option<Path> {
        let (state, groups) = (self.state, self.above(Space::Subject, subject));
        let mut groups = groups.nearest_first.iter().copied().take_while(|_| state.step());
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
        let (lost, now) = (
            Above::of(source, |id| old(Relation::Groups, id)),
            self.above(Space::Subject, subject),
        );
        let counts =
            |&&holder: &&Id| source == subject || holder == source || !now.contains(holder);
        let holders = lost.nearest_first.iter().filter(counts);
        let mut grants = holders.flat_map(|&holder| old(Relation::Grants, holder));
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

    fn above(&mut self, space: Space, id: Id) -> Rc<Above> {
        let (state, last) = (self.state, &mut self.last[space as usize]);
        if let Some(last) = last.as_ref().filter(|last| last.nearest_first[0] == id) {
            return last.clone();
        }
        let above = Rc::new(Above::of(id, |id| state.edges(upward(space), id)));
        *last = (!state.is_exhausted()).then(|| above.clone());
        above
    }

    /// The steps up from `from` to `to`, along the walk that has just found the path.
    fn chain(&mut self, space: Space, from: Id, to: Id) -> Option<Vec<Name>> {
        let above = self.above(space, from);
        let down = successors(Some(to), |id| above.below[id]).take_while(|&id| id != from);
        let mut names = down.map(|id| self.name(space, id)).collect::<Option<Vec<_>>>()?;
        names.reverse();
        Some(names)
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
