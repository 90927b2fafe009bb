//! Which dead agents have been replaced, and so no longer count as fenced. Nothing is decided by this.
//!
//! An agent that comes back without its region cannot leave in its predecessor's name (C5). Private
//! caches are never replaced: a new one says nothing of whether a silent one beside it is dead.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use super::caches::CacheRow;
use crate::policy::tuning::LATELY;
use crate::{Health, Moment};

/// Where an incarnation stands among its server's agents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum AgentStatus {
    /// It is a private cache, or has yet to say.
    #[default]
    NoAgent,
    /// It first spoke at this time, and has replaced nobody yet.
    Arrived(Moment),
    /// It can replace no further agent. Machines may share a name, and each may have failed.
    Settled,
    /// It fell silent before another agent of its name arrived.
    Replaced,
}

impl AgentStatus {
    /// The incarnation has spoken.
    pub(super) fn hear(&mut self, now: Moment, health: &Health) {
        match self {
            Self::NoAgent if health.is_agent => *self = Self::Arrived(now),
            Self::Replaced => *self = Self::Settled,
            _ => {}
        }
    }
}

/// Pairs each silent agent with the first of its name that arrived after it was last heard.
pub(super) fn mark_replaced(now: Moment, rows: &mut [&mut CacheRow]) {
    let is_missing = |row: &CacheRow| {
        matches!(row.about.agent_status, AgentStatus::Arrived(_) | AgentStatus::Settled)
            && row.is_silent(now)
    };
    let mut missing = Vec::from_iter((0..rows.len()).filter(|&it| is_missing(rows[it])));
    // Every relay must choose alike, although each has last heard them at other times.
    missing.sort_unstable_by_key(|&it| rows[it].key);
    let Some(earliest) = missing.iter().map(|&it| rows[it].about.heard_at).min() else { return };
    let arrivals = rows.iter().enumerate().filter_map(|(index, it)| match it.about.agent_status {
        // By then, all those that it might replace are missing.
        AgentStatus::Arrived(at) if at > earliest && now > at + LATELY => {
            Some(((it.key.0, at), index))
        }
        _ => None,
    });
    let mut arrivals = BTreeMap::from_iter(arrivals);
    for old in missing {
        let server = rows[old].key.0;
        let mut later = arrivals.range((Excluded((server, rows[old].about.heard_at)), Unbounded));
        if let Some((&arrival, &new)) = later.next().filter(|((name, _), _)| *name == server) {
            arrivals.remove(&arrival);
            if rows[new].about.agent_status != AgentStatus::Replaced {
                rows[new].about.agent_status = AgentStatus::Settled;
            }
            rows[old].about.agent_status = AgentStatus::Replaced;
        }
    }
}
