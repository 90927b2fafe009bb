//! When each request that went through the feeder was sent, since its grants count from then (C2).

use std::collections::VecDeque;

use crate::{Moment, RequestId};

/// A cache makes about 10 requests in a lease, so an answer to an older one would have run out.
const REMEMBERED: usize = 32;

/// The latest relayed requests, oldest first. Every node answers each of them.
#[derive(Clone, Debug, Default)]
pub(super) struct RelayedRequests(VecDeque<(RequestId, Moment)>);

impl RelayedRequests {
    /// Request `id` is about to be sent. `now` precedes the sending.
    pub(super) fn note(&mut self, now: Moment, id: RequestId) {
        if self.0.len() == REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back((id, now));
    }

    pub(super) fn sent_at(&self, id: RequestId) -> Option<Moment> {
        self.0.iter().rfind(|&&(sent, _)| sent == id).map(|&(_, at)| at)
    }
}
