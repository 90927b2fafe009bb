//! Which node a relay takes the whole log from.
//!
//! The other nodes send it the small ranges too, so its source matters only for bursts and for catching
//! up. It keeps that for as long as bytes come, and turns to another if they stop or if the source itself
//! lags. A relay inside a node needs nothing of the others while that node keeps up.

use std::collections::BTreeMap;
use std::time::Duration;

use super::rank;
use crate::{Backoff, Incarnation, Moment, NodeName, Position};

/// How long a source may bring nothing, besides two round trips. Each change starts a long range again.
const PATIENCE: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));

/// How far a source may lag behind another node. Only from its own does a relay know that at once.
const LAG: Duration = Duration::from_millis(40);
const LAG_OF_OWN_NODE: Duration = Duration::from_millis(10);

/// A source that has failed is passed over for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(5);

/// How much of the log a node is asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Share {
    #[default]
    Nothing,
    Small,
    All,
}

#[derive(Clone, Copy, Debug, Default)]
struct Feed {
    is_open: bool,
    /// What it was last asked for, unless it must be asked again in any case.
    asked: Option<Share>,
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
    /// A position that some node has, and when the source must have it too.
    target: Option<(Position, Moment)>,
    changes: u32,
}

impl Sources {
    pub(crate) fn new(chooser: Incarnation, own_node: Option<NodeName>) -> Self {
        let feeds = BTreeMap::new();
        Self { chooser, own_node, feeds, main: None, starved_since: None, target: None, changes: 0 }
    }

    pub(crate) fn set_open(&mut self, node: NodeName, is_open: bool) {
        let feed = self.feeds.entry(node).or_default();
        *feed = Feed { is_open, asked: Some(Share::Nothing), is_compacted: false, ..*feed };
    }

    /// `node` has ranges up to `position`, or none that the relay may follow.
    pub(crate) fn note(&mut self, node: NodeName, position: Option<Position>) {
        self.feeds.entry(node).or_default().has = position;
    }

    pub(crate) fn bytes_arrived(&mut self, node: NodeName) {
        if self.main == Some(node) {
            self.starved_since = None;
            self.target = None;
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
        self.target = None;
        self.feeds
            .values_mut()
            .for_each(|feed| feed.asked = feed.asked.filter(|it| *it == Share::Nothing));
    }

    /// `node` lacks the log that the relay needs. One that has just restarted keeps less than the rest.
    pub(crate) fn compacted(&mut self, node: NodeName) {
        let feed = self.feeds.entry(node).or_default();
        feed.is_compacted = true;
        feed.asked = None;
    }

    /// Whether every node has said so that could take the relay beyond `position`.
    pub(crate) fn are_all_compacted(&self, position: Position) -> bool {
        self.feeds.values().any(|feed| feed.is_compacted)
            && self.usable(true).all(|(_, feed)| feed.has <= Some(position))
    }

    pub(crate) fn next_review(&self) -> Option<Moment> {
        self.target.map(|(_, at)| at)
    }

    /// Chooses the source of a relay that is at `position`, or has no head. Calls `ask` for each link that
    /// must be told its share anew.
    pub(crate) fn review(
        &mut self,
        now: Moment,
        position: Option<Position>,
        round_trip: Duration,
        mut ask: impl FnMut(NodeName, Share),
    ) {
        let most = self.usable(position.is_some()).filter_map(|(_, feed)| feed.has).max();
        let is_starved = most > position;
        self.starved_since = is_starved.then(|| self.starved_since.unwrap_or(now));
        let patience = PATIENCE.delay(self.changes) + 2 * round_trip;
        let has_stalled = self.starved_since.is_some_and(|since| now >= since + patience);
        let has_failed = has_stalled | self.lags(now, position, most, round_trip);
        if let Some(feed) = self.main.filter(|_| has_failed).and_then(|it| self.feeds.get_mut(&it))
        {
            feed.shunned_until = now + SHUNNED_FOR;
            feed.asked = None;
            self.changes += u32::from(has_stalled);
        }
        let is_lost = self.usable(position.is_some()).all(|(node, _)| Some(*node) != self.main);
        if has_failed || is_lost || !is_starved {
            self.main = self.best(now, position, is_starved);
            self.starved_since = None;
            self.target = None;
        }
        let needs_others = position.is_some() && self.main != self.own_node;
        for (&node, feed) in self.feeds.iter_mut().filter(|(_, it)| it.is_open && it.has.is_some())
        {
            let others = if needs_others { Share::Small } else { Share::Nothing };
            let share = if self.main == Some(node) { Share::All } else { others };
            if feed.asked.replace(share) != Some(share) {
                ask(node, share);
            }
        }
    }

    /// Whether the source still lacks what another node had a while ago.
    fn lags(
        &mut self,
        now: Moment,
        position: Option<Position>,
        most: Option<Position>,
        round_trip: Duration,
    ) -> bool {
        let (Some(position), Some(main)) = (position, self.main) else {
            self.target = None;
            return false;
        };
        let is_own = self.main == self.own_node;
        let missed = self.target.take_if(|&mut (target, at)| target <= position || at <= now);
        if self.target.is_none() {
            let lag = if is_own { LAG_OF_OWN_NODE } else { LAG + 2 * round_trip };
            self.target = most.filter(|&most| most > position).map(|most| (most, now + lag));
        }
        let has = self.feeds.get(&main).and_then(|feed| feed.has);
        missed.is_some_and(|(target, _)| position < target && (is_own || has < Some(target)))
    }

    fn best(&self, now: Moment, position: Option<Position>, is_starved: bool) -> Option<NodeName> {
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
