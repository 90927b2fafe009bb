//! Tests whether resources lie under some roots, to enforce an administrator's scope.

use foldhash::{HashMap, HashSet};
use inforce_api::Name;
use inforce_index::{Id, Relation, Space, View};

use crate::Ledger;

/// Some roots and all that lies under them. Walks are memoized, so any number of queries together
/// follow each link at most once, and no limit has to refuse a revocation.
pub struct Subtree<'a> {
    view: View<'a>,
    roots: HashSet<&'a str>,
    marks: HashMap<Id, Mark>,
}

#[derive(Clone, Copy)]
enum Mark {
    Inside,
    Outside,
    /// At this place among the resources that the present search has not settled.
    Open(usize),
}

impl Ledger {
    /// `roots` and all that lies under them.
    pub fn subtree<'a>(&'a self, roots: &'a [Name]) -> Subtree<'a> {
        let view = self.index.view();
        let ids = roots.iter().filter_map(|root| view.id(Space::Resource, root));
        Subtree {
            view,
            roots: roots.iter().map(Name::as_str).collect(),
            marks: ids.map(|id| (id, Mark::Inside)).collect(),
        }
    }
}

impl Subtree<'_> {
    /// Whether `resource` is a root or lies under one.
    pub fn contains(&mut self, resource: &str) -> bool {
        self.roots.contains(resource)
            || (self.view.id(Space::Resource, resource)).is_some_and(|id| self.leads_to_root(id))
    }

    /// Tarjan's search for strongly connected components, which stops at the first resource that
    /// is inside. Every open resource leads to the one being searched, and so is inside too. A
    /// component that is finished before then leads to no root.
    fn leads_to_root(&mut self, start: Id) -> bool {
        let mut open = Vec::new();
        // For each resource on the way up: its place in `open`, the lowest place that it is known
        // to lead back to, and its parents that are still to be tried.
        let mut path = Vec::<(usize, usize, _)>::new();
        let mut next = Some(start);
        loop {
            let mut back_to = usize::MAX;
            match next.map(|id| (id, self.marks.get(&id))) {
                Some((_, Some(Mark::Inside))) => {
                    self.marks.extend(open.into_iter().map(|id| (id, Mark::Inside)));
                    return true;
                }
                Some((_, Some(Mark::Outside))) => {}
                Some((_, Some(&Mark::Open(place)))) => back_to = place,
                Some((id, None)) => {
                    self.marks.insert(id, Mark::Open(open.len()));
                    path.push((open.len(), open.len(), self.view.edges(Relation::Parents, id)));
                    open.push(id);
                }
                None => match path.pop() {
                    Some((place, lowest, _)) if lowest == place => {
                        self.marks.extend(open.drain(place..).map(|id| (id, Mark::Outside)));
                    }
                    finished => back_to = finished.map_or(back_to, |(_, lowest, _)| lowest),
                },
            }
            let Some((_, lowest, parents)) = path.last_mut() else { return false };
            *lowest = back_to.min(*lowest);
            next = parents.next().map(|edge| edge.to);
        }
    }
}
