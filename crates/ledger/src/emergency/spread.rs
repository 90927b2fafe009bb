//! Finds the changes that would give somebody the right to break the glass, by whatever way.
//!
//! That right holds in every store, so it reaches beyond the resource on which it is held.

use std::cell::LazyCell;

use foldhash::{HashMap, HashSet};
use inforce_api::BREAK_GLASS_PREFIX;
use inforce_index::{Id, Relation, Space, View};
use inforce_model::Object;

use crate::reads::name_of;
use crate::{Ledger, Op};

/// The resources that are followed upwards from one: 4 times what a scope may leave there.
const MAX_ABOVE: usize = 256;

impl Ledger {
    /// The first of `changes` that grants a role with that right in it, or that puts what a store could
    /// know as an object under a resource on which somebody has the right.
    pub fn first_to_spread_glass(&self, changes: &[Op<'_>]) -> Option<usize> {
        let view = self.index.view();
        let reverse = LazyCell::new(|| self.reverse.pin());
        let new_parents = HashSet::from_iter(changes.iter().filter_map(|op| match *op {
            Op::SetParent { parent, .. } => Some(parent),
            _ => None,
        }));
        let mut roles = Roles { view, harmless: HashSet::default() };
        let mut has_holders = HashMap::default();
        changes.iter().position(|op| match *op {
            Op::Grant { grant, .. } => {
                view.id(Space::Action, grant.action).is_some_and(|it| roles.include_glass(it))
            }
            Op::SetParent { resource, parent } if !self.stores.by_id.is_empty() => {
                let id = view.id(Space::Resource, resource);
                let has_children =
                    |id| reverse.view().edges(Relation::Children, id).next().is_some();
                if Object::parse(resource).is_none()
                    && !new_parents.contains(resource)
                    && !id.is_some_and(has_children)
                {
                    return false;
                }
                let before = above(view, id, &[]);
                let gained = above(view, view.id(Space::Resource, parent), &before);
                let mut holds = |on| {
                    let pin = reverse.view();
                    pin.edges(Relation::Holders, on).any(|grant| roles.include_glass(grant.action))
                };
                gained.len() >= MAX_ABOVE
                    || gained
                        .into_iter()
                        .any(|it| *has_holders.entry(it).or_insert_with(|| holds(it)))
            }
            _ => false,
        })
    }
}

/// Searches each role once, however many changes name it.
struct Roles<'a> {
    view: View<'a>,
    harmless: HashSet<Id>,
}

impl Roles<'_> {
    /// Whether `action` is that right or includes it. After a yes it must not be asked again.
    fn include_glass(&mut self, action: Id) -> bool {
        let mut unsearched = Vec::from_iter(self.harmless.insert(action).then_some(action));
        while let Some(action) = unsearched.pop() {
            if name_of(self.view, Space::Action, action).starts_with(BREAK_GLASS_PREFIX) {
                return true;
            }
            let parts = self.view.edges(Relation::Actions, action).map(|edge| edge.to);
            unsearched.extend(parts.filter(|&it| self.harmless.insert(it)));
        }
        false
    }
}

/// `start` and the resources above it, without the `known` ones, and up to [`MAX_ABOVE`].
fn above(view: View<'_>, start: Option<Id>, known: &[Id]) -> Vec<Id> {
    let mut seen = HashSet::from_iter(known.iter().copied());
    let mut found = Vec::from_iter(start.filter(|&it| seen.insert(it)));
    let mut visited = 0;
    while let Some(&resource) = found.get(visited).filter(|_| found.len() < MAX_ABOVE) {
        visited += 1;
        let parents = view.edges(Relation::Parents, resource).map(|edge| edge.to);
        let room = MAX_ABOVE - found.len();
        found.extend(parents.filter(|&it| seen.insert(it)).take(room));
    }
    found
}
