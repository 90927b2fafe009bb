//! A member's open links: with whom, and in which version.

use std::sync::{Arc, Weak};

use inforce_protocol::Version;

use crate::Identity;

/// The other end of a link, and the version that the link speaks.
pub(super) type Peer = (Identity, Version);

#[derive(Debug, Default)]
pub(super) struct OpenLinks(Vec<Weak<Peer>>);

impl OpenLinks {
    /// Lists the link until what this returns is dropped.
    pub(super) fn add(&mut self, peer: Peer) -> Arc<Peer> {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|link| link.strong_count() > 0);
        }
        let link = Arc::new(peer);
        self.0.push(Arc::downgrade(&link));
        link
    }

    pub(super) fn list(&self) -> Vec<Peer> {
        self.0.iter().filter_map(Weak::upgrade).map(Arc::unwrap_or_clone).collect()
    }
}
