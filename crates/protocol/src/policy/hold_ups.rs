//! How much of the time each server has lately kept writes waiting.
//!
//! A lease that is longer than the fleet's usual one is there to ride out a rare stall. A server that uses
//! it up again and again, by fault or on purpose, gets only the usual one for the next few seconds. It is
//! never kept out: its own checks wait, in place of everybody's writes.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{CacheName, Moment};

/// A server may keep writes waiting for one part in this many of the time.
const ONE_IN: u32 = 8;

/// It may take that part of so much time at once.
const IN_ADVANCE: Duration = Duration::from_secs(2);

/// Nothing is remembered for longer.
const FORGOTTEN_IN: Duration = Duration::from_secs(4);

/// For each server that has kept writes waiting, when it will have made up for that.
#[derive(Clone, Debug, Default)]
pub(crate) struct HoldUps(BTreeMap<CacheName, Moment>);

impl HoldUps {
    pub(crate) fn charge(&mut self, now: Moment, server: CacheName, span: Duration) {
        let even_at = self.0.entry(server).or_default();
        *even_at = (now.max(*even_at) + span * ONE_IN).min(now + FORGOTTEN_IN);
    }

    pub(crate) fn are_too_many(&self, now: Moment, server: &CacheName) -> bool {
        self.0.get(server).is_some_and(|&even_at| even_at > now + IN_ADVANCE)
    }

    pub(crate) fn prune(&mut self, now: Moment) {
        self.0.retain(|_, even_at| now < *even_at);
    }
}
