//! Which node a relay takes the whole log from.
//!
//! Every node sends it the small ranges, so this matters only for bursts and for catching up. It keeps
//! its source for as long as bytes come. If none do, although some node has more, it turns to that one.

use std::collections::BTreeMap;
use std::time::Duration;

use super::rank;
use crate::{Backoff, Incarnation, Moment, NodeName, Position};

/// How long a source may bring nothing, besides two round trips. Each change starts a long range again.
const PATIENCE: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));

/// A source that has failed is passed over for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default)]
struct Feed {
    is_open: bool,
    /// What it was last asked for: everything, or the small ranges.
    asked_for_all: Option<bool>,
    /// How far its ranges are known to go, if it serves a history that the relay may follow.
    has: Option<Position>,
    is_compacted: bool,
    shunned_until: Moment,
}

/// A relay's feed links.
#[derive(Clone, Debug)]
pub(crate) struct Sources {
    chooser: Incarnation,
    own_node: Option<NodeName>,
    feeds: BTreeMap<NodeName, Feed>,
    main: Option<NodeName>,
    /// Since when the relay has wanted something of its source, and got nothing.
    starved_since: Option<Moment>,
    changes: u32,
}

impl Sources {
    pub(crate) fn new(chooser: Incarnation, own_node: Option<NodeName>) -> Self {
        let feeds = BTreeMap::new();
        Self { chooser, own_node, feeds, main: None, starved_since: None, changes: 0 }
    }

    pub(crate) fn set_open(&mut self, node: NodeName, is_open: bool) {
        let feed = self.feeds.entry(node).or_default();
        *feed = Feed { is_open, asked_for_all: None, is_compacted: false, ..*feed };
    }

    /// `node` has ranges up to `position`, or none that the relay may follow.
    pub(crate) fn note(&mut self, node: NodeName, position: Option<Position>) {
        self.feeds.entry(node).or_default().has = position;
    }

    pub(crate) fn bytes_arrived(&mut self, node: NodeName) {
        if self.main == Some(node) {
            self.starved_since = None;
        }
    }

    pub(crate) fn advanced(&mut self) {
        self.starved_since = None;
        self.changes = 0;
        self.feeds.values_mut().for_each(|feed| feed.is_compacted = false);
    }

    /// The relay has a new head or none, so every link must be asked anew.
    pub(crate) fn start_over(&mut self) {
        self.advanced();
        self.feeds.values_mut().for_each(|feed| feed.asked_for_all = None);
    }

    /// Notes that `node` lacks the log that the relay needs, and says whether all do. One that has
    /// just restarted keeps less than the rest.
    pub(crate) fn compacted(&mut self, node: NodeName) -> bool {
        self.feeds.entry(node).or_default().is_compacted = true;
        self.usable(true).next().is_none()
    }

    /// Chooses the source of a relay that is at `position`, or has no head. Calls `ask` for each link that
    /// must be told anew whether it is that source.
    pub(crate) fn review(
        &mut self,
        now: Moment,
        position: Option<Position>,
        round_trip: Duration,
        mut ask: impl FnMut(NodeName, bool),
    ) {
        let is_starved = self.usable(position.is_some()).any(|(_, feed)| feed.has > position);
        self.starved_since = is_starved.then(|| self.starved_since.unwrap_or(now));
        let patience = PATIENCE.delay(self.changes) + 2 * round_trip;
        let has_stalled = self.starved_since.is_some_and(|since| now >= since + patience);
        if let Some(feed) = self.main.filter(|_| has_stalled).and_then(|it| self.feeds.get_mut(&it))
        {
            feed.shunned_until = now + SHUNNED_FOR;
            feed.asked_for_all = None;
            self.changes += 1;
        }
        let is_lost = self.usable(position.is_some()).all(|(node, _)| Some(*node) != self.main);
        if has_stalled || is_lost || !is_starved {
            self.main = self.best(now, position);
            self.starved_since = None;
        }
        for (&node, feed) in self.feeds.iter_mut().filter(|(_, it)| it.is_open && it.has.is_some())
        {
            let is_main = self.main == Some(node);
            if feed.asked_for_all.replace(is_main) != Some(is_main) {
                ask(node, is_main);
            }
        }
    }

    fn best(&self, now: Moment, position: Option<Position>) -> Option<NodeName> {
        let is_starved = self.usable(position.is_some()).any(|(_, feed)| feed.has > position);
        let order = |(node, feed): &(&NodeName, &Feed)| {
            let is_no_help = is_starved && feed.has <= position;
            let is_other = Some(**node) != self.own_node;
            (is_no_help, feed.shunned_until.max(now), is_other, rank(self.chooser, node.as_str()))
        };
        self.usable(position.is_some()).min_by_key(order).map(|(node, _)| *node)
    }

    /// A relay inside a node starts only from that node's history.
    fn usable(&self, has_head: bool) -> impl Iterator<Item = (&NodeName, &Feed)> {
        self.feeds.iter().filter(move |(node, feed)| {
            let is_allowed = has_head || self.own_node.is_none_or(|own| own == **node);
            is_allowed && feed.is_open && feed.has.is_some() && !feed.is_compacted
        })
    }
}
