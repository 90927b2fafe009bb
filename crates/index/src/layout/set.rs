//! Reads a sorted set of keys from its tree in the region.
//!
//! A set is a B-tree whose root lies in its owner's record. Nearly every set is a single leaf, and
//! is read with the record at no further cache miss.

use super::block::{self, Kind};
use super::node::Node;
use crate::edge::Key;
use crate::error::Damaged;
use crate::region::{Address, Region};

/// The node at `at`, which a branch of height `above` points to.
pub(crate) fn child(region: &Region, at: Address, above: u8) -> Result<Node<'_>, Damaged> {
    let node = Node::split_off(&mut block::read(region, at, Kind::Node)?)?;
    // Heights fall on the way down, so no descent can loop.
    if node.shape.height + 1 == above { Ok(node) } else { Err(Damaged) }
}

/// The leaf in which `key` belongs, and the first key of the leaf after it, if there is one.
#[inline]
pub(crate) fn leaf_for<'a>(
    region: &'a Region,
    root: Node<'a>,
    key: Key,
) -> Result<(Node<'a>, Option<Key>), Damaged> {
    let (mut node, mut following) = (root, None);
    while node.shape.height > 0 {
        let nth = node.partition_point(|first| first <= key).saturating_sub(1);
        if nth + 1 < node.len() {
            following = Some(node.key(nth + 1));
        }
        node = child(region, node.entry(nth).child, node.shape.height)?;
    }
    // Keys rise from leaf to leaf, so no scan can loop.
    if following.is_some_and(|next| next <= key) { Err(Damaged) } else { Ok((node, following)) }
}

/// The keys of a set in ascending order, from a given one on.
pub(crate) struct Keys<'a> {
    region: &'a Region,
    root: Node<'a>,
    leaf: Node<'a>,
    nth: usize,
    following: Option<Key>,
}

impl<'a> Keys<'a> {
    #[inline(always)]
    pub(crate) fn from(region: &'a Region, root: Node<'a>, first: Key) -> Result<Self, Damaged> {
        let (leaf, following) = leaf_for(region, root, first)?;
        let nth = leaf.partition_point(|key| key < first);
        Ok(Self { region, root, leaf, nth, following })
    }

    #[inline]
    pub(crate) fn next(&mut self) -> Result<Option<Key>, Damaged> {
        if self.nth == self.leaf.len() {
            let Some(first) = self.following else { return Ok(None) };
            (self.leaf, self.following) = leaf_for(self.region, self.root, first)?;
            self.nth = 0;
        }
        self.nth += 1;
        Ok(Some(self.leaf.key(self.nth - 1)))
    }
}
