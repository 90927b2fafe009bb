//! Interns names as ids, and frees an id by reference counting once no edge mentions it.
//!
//! A new name gets the lowest id that is not in use. That depends only on the edges, so a node
//! that starts from a snapshot chooses the same ids as one that applied the whole log.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use inforce_index::{Edge, Id, Relation, Space, View};

#[derive(Default)]
pub(crate) struct Names([Ids; Space::ALL.len()]);

#[derive(Default)]
struct Ids {
    /// How many times edges mention each id.
    mentions: Vec<u32>,
    free: BinaryHeap<Reverse<Id>>,
}

impl Names {
    /// Counts the mentions in a state that was loaded from a snapshot.
    pub(crate) fn of(view: View<'_>) -> Self {
        let mut names = Self::default();
        for space in Space::ALL {
            names.ids(space).mentions.resize(view.id_limit(space) as usize, 0);
        }
        for relation in Relation::ALL.into_iter().filter(|relation| relation.is_forward()) {
            view.all_edges(relation).for_each(|edge| names.mention_all(edge));
        }
        for Ids { mentions, free } in &mut names.0 {
            let unused = (0..).zip(&*mentions).filter(|&(_, &count)| count == 0);
            free.extend(unused.map(|(id, _)| Reverse(Id(id))));
        }
        names
    }

    /// Takes the lowest unused id. The taker holds one mention of it, and must release that.
    pub(crate) fn take(&mut self, space: Space) -> Id {
        let Ids { mentions, free } = self.ids(space);
        let Reverse(id) = free.pop().unwrap_or_else(|| {
            mentions.push(0);
            Reverse(Id(mentions.len() as u32 - 1))
        });
        mentions[id.0 as usize] = 1;
        id
    }

    pub(crate) fn mention_all(&mut self, edge: Edge) {
        mentioned_by(edge).for_each(|(space, id)| self.ids(space).mentions[id.0 as usize] += 1);
    }

    /// Drops one mention, and says whether it was the last, which frees the id.
    pub(crate) fn release(&mut self, space: Space, id: Id) -> bool {
        let Ids { mentions, free } = self.ids(space);
        let count = &mut mentions[id.0 as usize];
        *count -= 1;
        if *count == 0 {
            free.push(Reverse(id));
        }
        *count == 0
    }

    fn ids(&mut self, space: Space) -> &mut Ids {
        &mut self.0[space as usize]
    }
}

/// The names that an edge keeps in use.
pub(crate) fn mentioned_by(edge: Edge) -> impl Iterator<Item = (Space, Id)> {
    use Space::{Action, Resource, Subject};
    let spaces: &[Space] = match edge.relation {
        Relation::Grants => &[Subject, Resource, Action],
        Relation::Holders => &[Resource, Subject, Action],
        Relation::Suspended => &[Subject],
        Relation::Groups | Relation::Members => &[Subject, Subject],
        Relation::Roles | Relation::Actions => &[Action, Action],
        Relation::Parents | Relation::Children => &[Resource, Resource],
    };
    spaces.iter().copied().zip([edge.from, edge.to, edge.action])
}
