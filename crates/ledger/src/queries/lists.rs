//! The rows of a list of access that grants allow.

use std::convert::Infallible;

use foldhash::{HashMap, HashSet};
use inforce_api::{Access, HeldGrant, Name, RowKey, time};
use inforce_index::{Edge, Id, Relation, Space};

use super::access::{End, Window};
use super::long_lists::{ListId, Paging};
use super::smallest::Smallest;
use super::sorted::Sorter;
use crate::Pin;
use crate::reads::prefetched;

/// The most sets of granted actions whose names one list remembers.
const MAX_ACTION_SETS: usize = 64;

/// The rows of one spelling.
#[derive(Default)]
pub(super) struct GrantedRows {
    pub(super) rows: Vec<Access>,
    /// Whether time ran out after the last of them.
    pub(super) is_cut: bool,
}

/// Makes the rows of one list, and remembers what most of them share.
struct Rows<'a> {
    pin: &'a Pin,
    window: Window<'a>,
    own: Id,
    /// The groups or the parents of the name that the list is about, and itself.
    above_own: Vec<Id>,
    /// For some granted actions and roles, the actions to ask about, by name.
    actions: HashMap<Vec<Id>, Vec<(Name, Id)>>,
}

impl Rows<'_> {
    /// Adds the rows after the cursor that have this `other` end, which is called `name`.
    fn add(&mut self, other: Id, name: &Name, rows: &mut Vec<Access>) {
        let Self { pin, window, own, .. } = *self;
        let above_other = pin.above(window.about.spaces()[1], other);
        let [groups, parents] = window.about.ends([&self.above_own, &above_other]);
        let granted =
            if window.action.is_some() { Vec::new() } else { pin.granted_between(groups, parents) };
        if self.actions.len() > MAX_ACTION_SETS {
            self.actions.clear();
        }
        let actions = self.actions.entry(granted).or_insert_with_key(|granted| {
            let ids = match window.action {
                Some(only) => Vec::from_iter(pin.view().id(Space::Action, only)),
                None => pin.closure(Relation::Actions, granted.clone()),
            };
            let mut named =
                Vec::from_iter(ids.into_iter().map(|id| (pin.name(Space::Action, id), id)));
            named.sort_unstable();
            named
        });
        let [(from, subject), (to, resource)] =
            window.about.ends([(own, window.name), (other, name)]);
        let last = window.last_row().map(|it| [&it.other, &it.action, &it.own]);
        for (action, id) in actions.iter().filter(|it| Some([name, &it.0, window.name]) > last) {
            let Some(grant) = pin.allowing(Edge::grant(from, *id, to)) else { continue };
            let name = |space, id, asked, name: &Name| {
                if id == asked { name.clone() } else { pin.name(space, id) }
            };
            let grant = HeldGrant {
                subject: name(Space::Subject, grant.from, from, subject),
                action: name(Space::Action, grant.action, *id, action),
                resource: name(Space::Resource, grant.to, to, resource),
                expires_at: pin.view().expiry(grant).map(time),
            };
            let [subject, action, resource] = [subject, action, resource].map(Name::clone);
            rows.push(Access { subject, action, resource, grant: Some(grant), store: None });
        }
    }
}

impl End {
    /// Turns the list's own end and the other into the subject and the resource, or back.
    fn ends<T>(self, [own, other]: [T; 2]) -> [T; 2] {
        if self == Self::Subject { [own, other] } else { [other, own] }
    }

    /// Those of the list's own end, and of the other.
    fn spaces(self) -> [Space; 2] {
        self.ends([Space::Subject, Space::Resource])
    }
}

impl Pin {
    /// The rows in `window` of exactly its name, and at least one more if there are more.
    /// Once `is_late`, one row is enough.
    pub(super) fn granted_rows(
        &self,
        window: Window<'_>,
        paging: &mut Paging<'_>,
        is_late: &dyn Fn() -> bool,
    ) -> GrantedRows {
        let view = self.view();
        let [own_space, space] = window.about.spaces();
        let Some(own) = view.id(own_space, window.name) else { return GrantedRows::default() };
        if window.about == End::Subject && self.suspension(own).is_some() {
            return GrantedRows::default();
        }
        let above_own = self.above(own_space, own);
        let mut rows = Rows { pin: self, window, own, above_own, actions: HashMap::default() };
        let mut access = Vec::new();
        let mut buffer = Vec::new();
        let mut start =
            window.last_row().map(|row| row.other.as_bytes().to_vec()).unwrap_or_default();
        // Most candidates give a row, and one row past the page shows that there is a next.
        let mut count = window.limit.get() + 2;
        loop {
            let find = |to: &mut Sorter| {
                self.offer_other_ends(own, window, to);
                Ok::<_, Infallible>(Vec::new())
            };
            let Ok(found) = paging.candidates(ListId::of(window, None), &start, count, find);
            for (name, id) in prefetched(view, found.from(&start), |&(_, id)| (space, id)) {
                // Since the candidates were found, the name may have lost its id, or got another.
                let is_same = view.name_in(space, id, &mut buffer) == Some(name);
                let name = str::from_utf8(name).ok().and_then(|name| Name::new(name).ok());
                let name = name.expect("names are validated before the log");
                let Some(id) = is_same.then_some(id).or_else(|| view.id(space, &name)) else {
                    continue;
                };
                if !access.is_empty() && is_late() {
                    return GrantedRows { rows: access, is_cut: true };
                }
                rows.add(id, &name, &mut access);
                if access.len() > window.limit.get() {
                    return GrantedRows { rows: access, is_cut: false };
                }
            }
            let Some(rest) = found.rest() else {
                return GrantedRows { rows: access, is_cut: false };
            };
            start = rest.to_vec();
            count = count.saturating_mul(64);
        }
    }

    fn offer_other_ends(&self, own: Id, window: Window<'_>, to: &mut Sorter) {
        let view = self.view();
        let space = window.about.spaces()[1];
        let ids = match window.about {
            End::Subject => self.reached_by(own, window.action),
            End::Resource => self.reaching(own, window.action),
        };
        let mut buffer = Vec::new();
        for id in prefetched(view, ids.into_iter(), |&id| (space, id)) {
            view.name_in(space, id, &mut buffer).inspect(|name| to.offer(name, id));
        }
    }

    /// The resources that the grants of `subject` and its groups reach, suspended or not.
    pub(super) fn reached_by(&self, subject: Id, action: Option<&Name>) -> Vec<Id> {
        let groups = self.above(Space::Subject, subject);
        self.closure(Relation::Children, self.far_ends(Relation::Grants, &groups, action))
    }

    /// The subjects that grants on `resource` and its parents reach, suspended or not.
    pub(super) fn reaching(&self, resource: Id, action: Option<&Name>) -> Vec<Id> {
        let parents = self.above(Space::Resource, resource);
        self.closure(Relation::Members, self.far_ends(Relation::Holders, &parents, action))
    }

    /// Where the grants that start at `ids` end, counting only those that include `action`.
    fn far_ends(&self, relation: Relation, ids: &[Id], action: Option<&Name>) -> Vec<Id> {
        let roles: Option<HashSet<Id>> =
            match action.map(|name| self.view().id(Space::Action, name)) {
                Some(Some(action)) => Some(self.above(Space::Action, action).into_iter().collect()),
                Some(None) => return Vec::new(),
                None => None,
            };
        let grants = ids.iter().flat_map(|&id| self.edges(relation, id));
        let counts = |grant: &Edge| roles.as_ref().is_none_or(|ids| ids.contains(&grant.action));
        grants.filter(counts).map(|grant| grant.to).collect()
    }

    /// A level and all that `relation` leads to from it, each once.
    pub(super) fn closure(&self, relation: Relation, mut level: Vec<Id>) -> Vec<Id> {
        let mut seen = HashSet::default();
        let mut found = Vec::new();
        while !level.is_empty() {
            seen.reserve(level.len());
            level.retain(|&id| seen.insert(id));
            found.extend(&level);
            let ids =
                prefetched(self.region(relation), level.into_iter(), |&id| (relation.space(), id));
            level = ids.flat_map(|id| self.edges(relation, id)).map(|e| e.to).collect();
        }
        found
    }

    /// The `count` wanted ids whose names come first, in that order.
    pub(super) fn first_names(
        &self,
        space: Space,
        ids: impl IntoIterator<Item = Id>,
        count: usize,
        wanted: impl Fn(Id, &[u8]) -> bool,
    ) -> Vec<Id> {
        let view = self.view();
        let mut buffer = Vec::new();
        let mut first = Smallest::new(count);
        for id in prefetched(view, ids.into_iter(), |&id| (space, id)) {
            let Some(name) = view.name_in(space, id, &mut buffer) else { continue };
            if first.admits(name) && wanted(id, name) {
                first.insert(name, id);
            }
        }
        first.into_ids()
    }

    /// The actions and roles of the grants that reach from `subject` to `resource`.
    pub(super) fn granted_actions(&self, subject: Id, resource: Id) -> Vec<Id> {
        self.granted_between(
            &self.above(Space::Subject, subject),
            &self.above(Space::Resource, resource),
        )
    }

    /// Each group takes as many reads as it has grants, or as there are parents if those are fewer.
    fn granted_between(&self, groups: &[Id], parents: &[Id]) -> Vec<Id> {
        let mut parents = parents.to_vec();
        parents.sort_unstable();
        let mut actions = Vec::new();
        for &group in groups {
            let mut ahead = &parents[..];
            while let Some(&parent) = ahead.first() {
                let mut onward =
                    self.view().edges_from(Edge::grant(group, Id(0), parent)).peekable();
                while let Some(grant) = onward.next_if(|grant| grant.to == parent) {
                    actions.push(grant.action);
                }
                let Some(next) = onward.next() else { break };
                ahead = &ahead[ahead.partition_point(|&it| it < next.to)..];
            }
        }
        actions.sort_unstable();
        actions.dedup();
        actions
    }
}

impl<'a> Window<'a> {
    fn last_row(self) -> Option<&'a RowKey> {
        self.after?.row.as_ref()
    }
}
