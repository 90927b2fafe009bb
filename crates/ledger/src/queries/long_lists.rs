//! Keeps the sorted candidates of a long list from one of its pages to the next.
//!
//! Pages are in the order of names, which the index does not keep, so finding a page's candidates
//! means looking at the whole list. Only candidates are kept: each page decides its rows at its own
//! position. So the kept ones can at worst lack a row that has appeared since they were found. A list
//! may lack a row that appears while it is paged, so a cursor names a position from that time, and
//! candidates that were found at no earlier position serve its page. Nothing here is replicated.

use std::collections::VecDeque;
use std::sync::Arc;

use inforce_api::Name;
use inforce_protocol::Position;
use parking_lot::Mutex;

use super::access::{End, Window};
use super::sorted::{Sorted, Sorter};

/// Fewer candidates are found again within a millisecond.
const LONG: usize = 2_000;

/// Past either of these, the list that has gone unused for longest is dropped.
const MAX_BYTES: usize = 192 << 20;
const MAX_LISTS: usize = 64;

/// Which candidates they are.
#[derive(Clone, PartialEq)]
pub(super) struct ListId {
    about: End,
    name: Name,
    action: Option<Name>,
    /// The ids of a store and its model, unless they are those of grants.
    model: Option<[String; 2]>,
}

impl ListId {
    pub(super) fn of(window: Window<'_>, model: Option<[&String; 2]>) -> Self {
        let model = model.map(|ids| ids.map(String::clone));
        Self {
            about: window.about,
            name: window.name.clone(),
            action: window.action.cloned(),
            model,
        }
    }
}

struct Kept {
    id: ListId,
    found_at: Position,
    candidates: Arc<Sorted>,
}

/// The least recently used come first. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct LongLists(Arc<Mutex<VecDeque<Kept>>>);

/// One page's use of them.
pub(super) struct Paging<'a> {
    lists: &'a LongLists,
    position: Position,
    since: Option<Position>,
    /// Whether the next page is likely to be asked for.
    goes_on: bool,
    used: Vec<ListId>,
}

impl LongLists {
    /// For a page at `position`, whose cursor says `since`.
    pub(super) fn paging(
        &self,
        position: Position,
        since: Option<Position>,
        goes_on: bool,
    ) -> Paging<'_> {
        // A cursor from before a restore may name a position that this history has yet to reach.
        let since = since.map(|since| since.min(position));
        Paging { lists: self, position, since, goes_on, used: Vec::new() }
    }

    fn get(&self, id: &ListId, since: Position, start: &[u8]) -> Option<Arc<Sorted>> {
        let mut lists = self.0.lock();
        let serves =
            |it: &Kept| it.id == *id && it.found_at >= since && it.candidates.covers(start);
        let place = lists.iter().rposition(serves)?;
        let kept = lists.remove(place)?;
        let candidates = kept.candidates.clone();
        lists.push_back(kept);
        Some(candidates)
    }

    fn keep(&self, kept: Kept) {
        let mut lists = self.0.lock();
        lists.push_back(kept);
        while lists.len() > MAX_LISTS
            || lists.iter().map(|it| it.candidates.bytes()).sum::<usize>() > MAX_BYTES
        {
            lists.pop_front();
        }
    }
}

impl Paging<'_> {
    /// The candidates from `start` on. Unless they have been kept, it has to `find` them all, and then
    /// gives `count` or more. `find` returns the relations that it had to leave out.
    pub(super) fn candidates<E>(
        &mut self,
        id: ListId,
        start: &[u8],
        count: usize,
        find: impl FnOnce(&mut Sorter) -> Result<Vec<String>, E>,
    ) -> Result<Arc<Sorted>, E> {
        if let Some(kept) = self.lists.get(&id, self.since.unwrap_or(self.position), start) {
            self.used.push(id);
            return Ok(kept);
        }
        let mut sorter = Sorter::new(start, if self.goes_on { usize::MAX } else { count });
        let too_long = find(&mut sorter)?;
        let candidates = Arc::new(sorter.finish(too_long));
        if self.goes_on && candidates.offered >= LONG {
            self.used.push(id.clone());
            self.lists.keep(Kept { id, found_at: self.position, candidates: candidates.clone() });
        }
        Ok(candidates)
    }

    /// Returns the `since` of the next page's cursor. If there is no such page, the memory is freed.
    pub(super) fn end(self, has_next: bool) -> Option<Position> {
        if !has_next && !self.used.is_empty() {
            self.lists.0.lock().retain(|it| !self.used.contains(&it.id));
        }
        self.since.or((!self.used.is_empty()).then_some(self.position))
    }
}
