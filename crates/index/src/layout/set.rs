//! Reads a sorted set of keys from its tree in the region.
//!
//! A set is a B-tree whose root lies in its owner's record. Nearly every set is a single leaf, and
//! is read with the record at no further cache miss.
//!
//! A key ends at the earliest [`Expiry`] on the path to it, and a branch's expiry for a child is
//! exactly that of the last key under it to end. So a writer ends a whole set by rewriting its root,
//! and a reader passes over any number of ended keys without visiting them.

use super::block::{self, Kind};
use super::node::{Entry, Node};
use super::state::State;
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
            leaf.limit = leaf.limit.min(entry.expiry);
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
        let Some(entry) = self.next_stored()? else { return Ok(None) };
        if entry.expiry == Expiry::NEVER {
            return Ok(Some(entry.key));
        }
        // Lending the cursor itself would force it out of the registers, in every seek.
        let mut copy = self.clone();
        let key = copy.pass_ended(entry);
        *self = copy;
        key
    }

    /// The next key, whether it has ended or not.
    #[inline(always)]
    pub(crate) fn next_stored(&mut self) -> Result<Option<Entry>, Damaged> {
        if self.nth == self.leaf.node.len() {
            let Some(first) = self.leaf.following else { return Ok(None) };
            self.leaf = Leaf::of(self.state.region, self.root, first)?;
            self.nth = 0;
        }
        self.nth += 1;
        Ok(Some(self.leaf.node.entry(self.nth - 1).until(self.leaf.limit)))
    }

    /// The key of `entry`, which was read last, or else the next that has not ended.
    #[inline(never)]
    fn pass_ended(&mut self, entry: Entry) -> Result<Option<Key>, Damaged> {
        let clock = self.state.clock()?;
        if entry.expiry.is_after(clock) {
            self.state.note_expiry(entry.expiry);
            return Ok(Some(entry.key));
        }
        let Some(key) = first_live(self.state.region, self.root, entry.key, clock)? else {
            self.leaf.following = None;
            self.nth = self.leaf.node.len();
            return Ok(None);
        };
        *self = Self::from(self.state, self.root, key)?;
        // Keys rise, so no scan can loop.
        let found = self.next_stored()?.filter(|it| it.key == key && key > entry.key);
        self.state.note_expiry(found.ok_or(Damaged)?.expiry);
        Ok(Some(key))
    }
}

/// The first key under `node`, from `first` on, that has not ended by `clock`.
fn first_live(
    region: &Region,
    node: Node,
    first: Key,
    clock: Expiry,
) -> Result<Option<Key>, Damaged> {
    let start = node.partition_point(|key| key <= first).saturating_sub(1);
    let onward = (start..node.len()).map(|nth| node.entry(nth));
    let mut live = onward.filter(|entry| entry.expiry.is_after(clock));
    if node.shape.height() == 0 {
        return Ok(live.map(|entry| entry.key).find(|&key| key >= first));
    }
    let search = |entry: Entry| {
        first_live(region, child(region, entry.child, node.shape.height())?, first, clock)
    };
    // The live keys of one child may all come before `first`, but not those of the next.
    match live.next().map(search).transpose()?.flatten() {
        None => live.next().map(|entry| search(entry)?.ok_or(Damaged)).transpose(),
        found => Ok(found),
    }
}
