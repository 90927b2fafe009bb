//! Lists the names of one kind, by how they start and by what they contain.

use inforce_api::{Name, NameKind, NamesPage, NamesQuery};
use inforce_index::relate::plan;
use inforce_index::{Id, Relation, Space};
use inforce_model::known_spellings;
use memchr::memmem::Finder;

use super::smallest::{Smallest, cut};
use crate::Pin;
use crate::search_cache::fold;

impl Pin {
    /// One page of the names that match `query`, with its texts in either spelling.
    pub fn names(&self, query: &NamesQuery) -> NamesPage {
        let prefixes = Vec::from_iter(known_spellings(&query.prefix).map(String::from));
        // Whatever holds `user:ana` holds `ana`, so that needs no second search.
        let is_needed = |text: &String| *text == query.contains || !text.contains(&query.contains);
        let texts =
            Vec::from_iter(known_spellings(&query.contains).map(String::from).filter(is_needed));
        let mut names = Vec::new();
        for (prefix, text) in prefixes.iter().flat_map(|it| std::iter::repeat(it).zip(&texts)) {
            let spelled =
                NamesQuery { prefix: prefix.clone(), contains: text.clone(), ..query.clone() };
            names.extend(self.first_matches(&spelled));
        }
        names.sort_unstable();
        names.dedup();
        let next = cut(&mut names, query.limit).cloned();
        let also_sought = prefixes[1..].iter().chain(&texts[1..]).cloned().collect();
        NamesPage { position: self.position, names, also_sought, next }
    }

    /// One more than a page holds, if there are that many.
    fn first_matches(&self, query: &NamesQuery) -> Vec<Name> {
        let (space, first) = match query.kind {
            NameKind::Subject => (Space::Subject, self.among_all(Space::Subject, query)),
            NameKind::Action => (Space::Action, self.among_all(Space::Action, query)),
            NameKind::Resource => (Space::Resource, self.among_all(Space::Resource, query)),
            NameKind::Group => (Space::Subject, self.among_those_with(Relation::Members, query)),
            NameKind::Role => (Space::Action, self.among_those_with(Relation::Actions, query)),
        };
        first.into_iter().map(|id| self.name(space, id)).collect()
    }

    /// Blocks are sorted, so a text that millions of names hold costs no more than a rare one.
    fn among_all(&self, space: Space, query: &NamesQuery) -> Vec<Id> {
        // Pins share their blocks, whatever names a stage hides from each.
        let view = self.view().through(None);
        let wanted = fold(&query.contains);
        let mut buffer = Vec::new();
        let finder = Finder::new(&wanted);
        let mut first = Smallest::new(query.limit.get() + 1);
        for block in self.search_cache.blocks(view, space) {
            let mut is_early =
                |id| view.name_in(space, id, &mut buffer).is_some_and(|it| is_early(it, query));
            let starts_early = block.ids.first().is_some_and(|&id| is_early(id));
            let early =
                if starts_early { block.ids.partition_point(|&id| is_early(id)) } else { 0 };
            for id in block.matches(early, &finder) {
                let name = view.name_in(space, id, &mut buffer).expect("stale blocks are dropped");
                if !name.starts_with(query.prefix.as_bytes()) || !first.admits(name) {
                    break;
                }
                let is_hidden = match space {
                    Space::Subject => self.is_mere_object(id, name),
                    Space::Action | Space::Resource => name[0] == plan::RESERVED as u8,
                };
                if !is_hidden && !self.view().hides(space, id) {
                    first.insert(name, id);
                }
            }
        }
        first.into_ids()
    }

    /// Few subjects are groups, and it is far cheaper to learn that than to read a name.
    fn among_those_with(&self, relation: Relation, query: &NamesQuery) -> Vec<Id> {
        let space = relation.space();
        let region = self.region(relation);
        let wanted = fold(&query.contains);
        let ids = (0..self.view().id_limit(space)).map(Id);
        let ids = ids.filter(|&id| region.edges(relation, id).next().is_some());
        self.first_names(space, ids, query.limit.get() + 1, |_, name| {
            !is_early(name, query)
                && name.starts_with(query.prefix.as_bytes())
                && str::from_utf8(name).is_ok_and(|name| fold(name).contains(&wanted))
        })
    }
}

/// Whether `name` sorts before all that the page can hold.
fn is_early(name: &[u8], NamesQuery { prefix, after, .. }: &NamesQuery) -> bool {
    name < prefix.as_bytes() || after.as_ref().is_some_and(|after| name <= after.as_bytes())
}
