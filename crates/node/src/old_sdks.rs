//! The agents that have seen an SDK of release 0.3, for `status` to name their servers (V1).

use std::collections::{HashMap, VecDeque};

use inforce_protocol::{AgentId, CacheName, CacheView};
use parking_lot::Mutex;

/// Pods may share a name. Each that still runs says so again, so the latest few are enough.
const MOST_FOR_A_NAME: usize = 8;

#[derive(Default)]
pub(crate) struct OldSdks(Mutex<HashMap<CacheName, VecDeque<AgentId>>>);

impl OldSdks {
    pub(crate) fn note(&self, server: CacheName, agent: AgentId) {
        let mut servers = self.0.lock();
        let agents = servers.entry(server).or_default();
        agents.retain(|&it| it != agent);
        agents.push_front(agent);
        agents.truncate(MOST_FOR_A_NAME);
    }

    /// Whether the agent of `cache` has seen one. Its server's next agent looks for itself.
    pub(crate) fn has(&self, cache: &CacheView) -> bool {
        self.0
            .lock()
            .get(&cache.name)
            .is_some_and(|it| it.contains(&AgentId::of(cache.incarnation)))
    }
}
