//! Passes the names of [late servers](crate::late) on to the nodes.

use super::Upstream;
use crate::late::{self, Late, LateServers};
use crate::{CacheName, NodeName, ToNode};

impl Upstream {
    /// A table has found these servers late, the one that is furthest behind first.
    pub(in crate::relay) fn note_late(&mut self, found: &[Late<CacheName>]) {
        for &late in found.iter().rev() {
            self.nodes.values_mut().for_each(|uplink| late::add(&mut uplink.untold, late));
        }
    }

    /// The late servers to name at the end of this `message` to `node`, if there are any.
    pub fn names_after(&mut self, node: NodeName, message: &ToNode) -> Option<LateServers> {
        let untold = &mut self.nodes.get_mut(&node)?.untold;
        let is_news =
            !untold.is_empty() && matches!(message, ToNode::Request(_) | ToNode::Report(_));
        is_news.then(|| untold.drain(..).rev().collect())
    }
}
