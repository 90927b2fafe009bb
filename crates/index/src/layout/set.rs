//! Reads a sorted set of keys from its tree in the region.
//!
//! A set is a B-tree whose root lies in its owner's record. Nearly every set is a single leaf, and
//! is read with the record at no further cache miss.
//!
//! A key ends at the earliest [`Expiry`] on the path to it, and a branch's expiry for a child is
//! exactly that of the last key under it to end. So a writer ends a whole set by rewriting its root,
//! and a reader passes over any number of ended keys without visiting them. All this holds on each
//! side of a [commit](crate::Lifetime).

use super::block::{self, Kind};
use super::node::{Entry, Node};
use super::state::{Now, State};
use crate::Expiry;
use crate::edge::Key;
use crate::error::Damaged;
use crate::region::{Address, Region};

/// The node at `at`, which a branch of height `above` points to.
pub(crate) fn child(region: &Region, at: Address, above: u8) -> Result<Node<'_>, Damaged> {
    let node = Node::split_off(&mut block::read(region, at, Kind::Node)?)?;
    // Heights fall on the way down, so no descent can loop.
    if node.shape.height() + 1 == above { Ok(node) } else { Err(Damaged) }
}

/// A leaf, and what the path to it says.
#[derive(Clone, Copy)]
pub(crate) struct Leaf<'a> {
    pub(crate) node: Node<'a>,
    /// The earliest expiry on that path.
    pub(crate) limit: Expiry,
    /// The first key of the leaf after it, if there is one.
    pub(crate) following: Option<Key>,
}

impl<'a> Leaf<'a> {
    /// The leaf in which `key` belongs.
    #[inline(always)]
    pub(crate) fn of(region: &'a Region, root: Node<'a>, key: Key) -> Result<Self, Damaged> {
        let mut leaf = Self { node: root, limit: Expiry::NEVER, following: None };
        while leaf.node.shape.height() > 0 {
            let branch = leaf.node;
            let nth = branch.partition_point(|first| first <= key).saturating_sub(1);
            if nth + 1 < branch.len() {
                leaf.following = Some(branch.key(nth + 1));
            }
            let entry = branch.entry(nth);
            leaf.limit = leaf.limit.min(entry.lifetime.latest());
            leaf.node = child(region, entry.child, branch.shape.height())?;
        }
        // Keys rise from leaf to leaf, so no scan can loop.
        if leaf.following.is_some_and(|next| next <= key) { Err(Damaged) } else { Ok(leaf) }
    }
}

/// The keys of a set in ascending order, from a given one on.
#[derive(Clone)]
pub(crate) struct Keys<'a> {
    state: State<'a>,
    root: Node<'a>,
    leaf: Leaf<'a>,
    nth: usize,
}

impl<'a> Keys<'a> {
    #[inline(always)]
    pub(crate) fn from(state: State<'a>, root: Node<'a>, first: Key) -> Result<Self, Damaged> {
        let leaf = Leaf::of(state.region, root, first)?;
        let nth = leaf.node.partition_point(|key| key < first);
        Ok(Self { state, root, leaf, nth })
    }

    /// The next key that has not ended. Only one that has an expiry pays for a look at the clock.
    #[inline(always)]
    pub(crate) fn next(&mut self) -> Result<Option<Key>, Damaged> {
        let Some(nth) = self.advance()? else { return Ok(None) };
        if self.leaf.limit == Expiry::NEVER && self.leaf.node.is_lasting(nth) {
            return Ok(Some(self.leaf.node.key(nth)));
        }
        // Lending the cursor itself would force it out of the registers, in every seek.
        let mut copy = self.clone();
        let key = copy.pass_ended(nth);
        *self = copy;
        key
    }

    /// The next key, whether it counts or not.
    #[inline(always)]
    pub(crate) fn next_stored(&mut self) -> Result<Option<Entry>, Damaged> {
        Ok(self.advance()?.map(|nth| self.leaf.node.entry(nth).until(self.leaf.limit)))
    }

    /// Goes past the next key, and gives its place in the leaf.
    #[inline(always)]
    fn advance(&mut self) -> Result<Option<usize>, Damaged> {
        if self.nth == self.leaf.node.len() {
            let Some(first) = self.leaf.following else { return Ok(None) };
            self.leaf = Leaf::of(self.state.region, self.root, first)?;
            self.nth = 0;
        }
        self.nth += 1;
        Ok(Some(self.nth - 1))
    }

    /// The key at `nth`, which was read last, or else the next that has not ended.
    #[inline(never)]
    fn pass_ended(&mut self, nth: usize) -> Result<Option<Key>, Damaged> {
        let entry = self.leaf.node.entry(nth).until(self.leaf.limit);
        let now = self.state.now()?;
        let live = now.live(entry.lifetime);
        // Beyond a key that has ended, whole subtrees are passed over unread.
        if entry.lifetime.is_staged() || live.is_none() {
            self.state.note_stage();
        }
        if let Some(expiry) = live {
            self.state.note_expiry(expiry);
            return Ok(Some(entry.key));
        }
        let Some(key) = first_live(self.state.region, self.root, entry.key, now)? else {
            self.leaf.following = None;
            self.nth = self.leaf.node.len();
            return Ok(None);
        };
        *self = Self::from(self.state, self.root, key)?;
        // Keys rise, so no scan can loop.
        let found = self.next_stored()?.filter(|it| it.key == key && key > entry.key);
        self.state.note_expiry(found.and_then(|it| now.live(it.lifetime)).ok_or(Damaged)?);
        Ok(Some(key))
    }
}

/// The first key under `node`, from `first` on, that counts `now`.
fn first_live(region: &Region, node: Node, first: Key, now: Now) -> Result<Option<Key>, Damaged> {
    let start = node.partition_point(|key| key <= first).saturating_sub(1);
    let onward = (start..node.len()).map(|nth| node.entry(nth));
    let mut live = onward.filter(|entry| now.live(entry.lifetime).is_some());
    if node.shape.height() == 0 {
        return Ok(live.map(|entry| entry.key).find(|&key| key >= first));
    }
    let search = |entry: Entry| {
        first_live(region, child(region, entry.child, node.shape.height())?, first, now)
    };
    // The live keys of one child may all come before `first`, but not those of the next.
    match live.next().map(search).transpose()?.flatten() {
        None => live.next().map(|entry| search(entry)?.ok_or(Damaged)).transpose(),
        found => Ok(found),
    }
}
