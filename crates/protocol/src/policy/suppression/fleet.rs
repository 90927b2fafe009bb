//! What is usual among the leaseholders. Each server has one vote, which its caches share, so no
//! server gains a say by running many caches or by inventing them.

use std::collections::HashMap;
use std::time::Duration;

use foldhash::fast::FixedState;

use super::cache::{CacheAccount, Terms};
use crate::node::Record;
use crate::policy::tuning::UNHEARD;
use crate::{Moment, Position};

/// One server's vote, in parts small enough to share out.
const VOTE: u64 = 1 << 20;

/// The slowest quarter never sets the pace. That is less than the third which one of three nodes
/// feeds, so a slow feeder cannot get its caches suppressed.
const STRAGGLERS_ONE_IN: u64 = 4;

/// The fleet at one survey.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Fleet {
    /// What all leaseholders but the stragglers have applied, if there are any.
    pub(super) reached: Option<Position>,
    /// The median length that they ask for, likewise.
    pub(super) asked: Option<Duration>,
    /// The same for those whose leases adapt, or zero.
    pub(super) adaptive_lease: Duration,
    /// Whether those are at least half of the fleet.
    pub(super) adapts: bool,
    /// A node that hears under half of its servers is more likely cut off than they are.
    pub(super) is_mostly_unheard: bool,
    /// If most of its servers report an era that it does not know, a node has missed an election.
    is_mostly_ahead: bool,
}

#[derive(Default)]
struct Server {
    leaseholders: u64,
    is_heard: bool,
    is_ahead: bool,
}

struct Vote {
    applied: Position,
    terms: Terms,
    weight: u64,
}

impl Fleet {
    pub(super) fn of(now: Moment, members: &[(&Record, &mut CacheAccount)]) -> Self {
        let mut servers = HashMap::with_capacity_and_hasher(members.len(), FixedState::default());
        for (record, account) in members {
            let server: &mut Server = servers.entry(account.server).or_default();
            server.leaseholders += u64::from(record.holds_lease(now));
            server.is_heard |= now.since(record.heard_at()) < UNHEARD.at(account.terms.scale);
            server.is_ahead |= record.ahead_at().is_some();
        }
        let leaseholders = members.iter().filter(|(record, _)| record.holds_lease(now));
        let votes = Vec::from_iter(leaseholders.map(|(record, it)| Vote {
            applied: record.applied(),
            terms: it.terms,
            weight: VOTE / servers[&it.server].leaseholders,
        }));
        // One server may always straggle, or one cache if there is no other server.
        let one = votes.first().map_or(0, |it| it.weight);
        let stragglers =
            |all: u64| (all / STRAGGLERS_ONE_IN).max(if all > VOTE { VOTE } else { one });
        let adaptive = votes.iter().filter(|it| it.terms.is_adaptive);
        let heard = servers.values().filter(|it| it.is_heard).count();
        let ahead = servers.values().filter(|it| it.is_heard && it.is_ahead).count();
        Self {
            reached: lowest_after(stragglers, &votes, |it| it.applied),
            asked: lowest_after(under_half, &votes, |it| it.terms.lease),
            adaptive_lease: lowest_after(under_half, adaptive, |it| it.terms.lease)
                .unwrap_or_default(),
            adapts: lowest_after(under_half, &votes, |it| !it.terms.is_adaptive) == Some(false),
            is_mostly_unheard: 2 * heard < servers.len(),
            is_mostly_ahead: 2 * ahead > heard,
        }
    }

    /// The position to judge a cache by. A node that has missed an election can credit no report
    /// since, and would take the cache to be stuck. One server's word for that is not enough.
    pub(super) fn position_of(&self, record: &Record) -> Position {
        record.ahead_at().filter(|_| self.is_mostly_ahead).unwrap_or(record.applied())
    }
}

fn under_half(all: u64) -> u64 {
    all.saturating_sub(1) / 2
}

/// The lowest `value` once so many of all votes for lower ones are `ignored`, or else the highest.
fn lowest_after<'a, T: Copy + Ord>(
    ignored: impl Fn(u64) -> u64,
    votes: impl IntoIterator<Item = &'a Vote>,
    value: impl Fn(&Vote) -> T,
) -> Option<T> {
    let mut votes = Vec::from_iter(votes.into_iter().map(|it| (value(it), it.weight)));
    let ignored = ignored(votes.iter().map(|&(_, vote)| vote).sum());
    votes.sort_unstable_by_key(|&(value, _)| value);
    let mut counted = 0;
    let beyond = votes.iter().find(|&&(_, vote)| {
        counted += vote;
        counted > ignored
    });
    beyond.or(votes.last()).map(|&(value, _)| value)
}
