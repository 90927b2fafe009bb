//! How caches that load at the same time pass one snapshot on, so that a node sends it only once.
//!
//! A cache opens a share link to a node and sends an [`Offer`]. The node replies with an
//! `Option<Source>`. Without a source the snapshot follows, as on a feed link. With one, only the
//! [`Digests`] of its frames follow, and the frames come from the source, on being shown its
//! [`Ticket`]. A cache that gives up on its source sends [`Fallback::Resume`], and gets the rest from
//! the node after the last of the digests. The cache hangs up when it has everything.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::CacheName;

/// A snapshot is given to later comers for this long. After that they would have too much log to
/// catch up on.
pub const SHARED_FOR: Duration = Duration::from_secs(20);

/// The longest that a cache takes frames from another, and so the most that a bad one can cost it.
pub const PASSED_ON_WITHIN: Duration = Duration::from_secs(45);

/// A sample has this many frames, which is 512 KiB, unless the whole snapshot has fewer.
pub const SAMPLE_FRAMES: usize = 8;

/// A cache gets no more samples of one snapshot than these.
pub const MOST_SAMPLES: u32 = 4;

/// How many copies a cache sends. With one, the chain would be as long as the wave is large.
/// A node does send just one, since the log has to go down its link too.
const COPIES: usize = 2;

/// A source's secret for one snapshot, which only a node gives out. A certificate is not enough,
/// because only the nodes are sure to know which have been revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(pub [u8; 16]);

/// Asks for the whole state, and offers to pass it on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// Where the cache listens. It names no host, so it cannot send others to a third party.
    pub port: u16,
    /// What those who are sent there must show.
    pub ticket: Ticket,
}

/// A cache that asked for the same snapshot earlier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// The name that it must prove.
    pub name: CacheName,
    /// Where it listens, as `HOST:PORT`.
    pub address: String,
    /// What it must be shown.
    pub ticket: Ticket,
    /// How many caches the snapshot passes through, this one included.
    pub hops: u32,
}

/// The hashes of the snapshot's next frames. An empty list is the last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Digests(pub Vec<[u8; 32]>);

/// What a cache whose source is slow or has failed asks of the node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Fallback {
    /// The snapshot's first [`SAMPLE_FRAMES`], by which to judge whether the node would be quicker.
    Sample,
    /// The snapshot after all.
    Resume {
        /// How many of its frames the cache has.
        frames: usize,
    },
}

/// The caches that share one snapshot, in the order in which they came. The node feeds the first.
#[derive(Debug, Default)]
pub struct Tree(Vec<Source>);

impl Tree {
    /// Gives a cache the next free place, and says whom it loads from if not the node. A server
    /// that asks again keeps the place that it has, or it could make itself the source of all others.
    pub fn join(&mut self, name: CacheName, address: String, ticket: Ticket) -> Option<Source> {
        let place = self.0.iter().position(|placed| placed.name == name).unwrap_or(self.0.len());
        let source = place.checked_sub(1).map(|before| self.0[before / COPIES].clone());
        let hops = source.as_ref().map_or(0, |source| source.hops) + 1;
        let joined = Source { name, address, ticket, hops };
        match self.0.get_mut(place) {
            Some(earlier) => *earlier = joined,
            None => self.0.push(joined),
        }
        source
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sources(servers: impl IntoIterator<Item = usize>) -> Vec<Option<Source>> {
        let mut tree = Tree::default();
        let name = |server| format!("web-{server}").parse().unwrap();
        servers.into_iter().map(|it| tree.join(name(it), String::new(), Ticket([0; 16]))).collect()
    }

    #[test]
    fn asking_again_and_again_wins_no_further_place() {
        assert_eq!(sources([0; 50].into_iter().chain(1..20))[50..], sources(0..20)[1..]);
    }

    #[test]
    fn a_wave_that_starts_again_forms_the_same_tree_with_its_new_tickets() {
        let mut tree = Tree::default();
        let mut wave = |ticket| -> Vec<_> {
            let names = (0..20).map(|server| format!("web-{server}").parse().unwrap());
            let sources = names.map(|name| tree.join(name, String::new(), Ticket([ticket; 16])));
            sources.collect()
        };
        wave(1);
        assert_eq!(wave(0), sources(0..20));
    }

    #[test]
    fn a_node_sends_one_copy_a_cache_two_and_the_tree_stays_shallow() {
        let sources = sources(0..1_201);
        for source in &sources {
            let copies = sources.iter().filter(|other| *other == source).count();
            assert_eq!(copies, if source.is_some() { COPIES } else { 1 });
        }
        assert_eq!(sources.iter().flatten().map(|source| source.hops).max(), Some(10));
    }
}
