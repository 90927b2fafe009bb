//! H1: a cache follows only a history that has replaced every other of which it has heard.
//!
//! No clock takes part. If neither of two histories has replaced the other, either may have revoked
//! what the other allows, so the cache answers from neither.

use serde::{Deserialize, Serialize};

use crate::{Head, Origin};

/// What a cache knows of the histories that its nodes have held. It outlives an incarnation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histories {
    /// The one that the cache followed, and then those that it has heard of since.
    heard: Vec<Origin>,
    /// Those that the one which it followed had replaced.
    replaced: Vec<Origin>,
}

impl Histories {
    /// What a cache knows that follows `head`.
    pub fn following(head: &Head) -> Self {
        Self { heard: vec![head.history.origin()], replaced: head.membership.replaced.clone() }
    }

    /// The histories that may still be in use.
    pub fn heard(&self) -> &[Origin] {
        &self.heard
    }

    /// Whether `origin` is known to have been given up.
    pub fn is_replaced(&self, origin: Origin) -> bool {
        self.replaced.contains(&origin)
    }

    /// Whether `origin` may be in use, but descends from another `init` than the first heard (C9).
    pub fn is_outsider(&self, origin: Origin) -> bool {
        self.heard.first().is_some_and(|own| !own.is_same_cluster(origin))
            && !self.is_replaced(origin)
    }

    /// Notes that a node serves `origin`.
    pub fn hear(&mut self, origin: Origin) {
        if !self.heard.contains(&origin) && !self.is_replaced(origin) {
            self.heard.push(origin);
        }
    }

    /// Takes in what the followed history has replaced by `head`, unless that is in doubt.
    pub(crate) fn advance(&mut self, head: &Head) {
        if self.heard.first() == Some(&head.history.origin()) {
            self.replaced.clone_from(&head.membership.replaced);
        }
    }

    /// Whether the state that `head` describes may be loaded.
    pub fn admit(&self, head: &Head) -> bool {
        let origin = head.history.origin();
        let gives_way = |it: &Origin| *it == origin || head.membership.replaced.contains(it);
        !self.is_replaced(origin) && self.heard.iter().all(gives_way)
    }
}
