//! One incarnation of a cache (C1 to C5, R2, H1).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::effect::{Effect, Reload};
use super::leases::Leases;
use crate::policy::PauseDetector;
use crate::policy::feeder::{Feeders, Progress};
use crate::policy::turns::Turns;
use crate::{
    Condition, Head, Incarnation, LeaseLength, LeaseReply, LeaseRequest, MAX_LEASE, Misfit, Moment,
    NodeName, Range, Reason, RequestId, ToFeeder, ToGrantor, Withheld,
};

/// A link that has brought no reply for this long could not bring a usable one.
const REDIAL_AFTER: Duration = MAX_LEASE;

/// The state machine of one incarnation, from a loaded state until it leaves.
///
/// Tell it what happens, then carry out each [`Self::next_effect`] in order. `now` must come from
/// a clock that keeps running while the machine is suspended. An incarnation has one region and
/// never loads a snapshot into it, so its position cannot go back (C6).
#[derive(Debug)]
pub struct Replica {
    incarnation: Incarnation,
    length: LeaseLength,
    /// What workers can see.
    head: Head,
    /// What they will see once the range that is being applied is published.
    applying: Option<Head>,
    nodes: BTreeMap<NodeName, Leases>,
    last_request: RequestId,
    turns: Turns,
    pauses: PauseDetector,
    feeders: Feeders,
    /// The nodes that have said so since the cache last advanced.
    compacted: BTreeSet<NodeName>,
    deadline: Moment,
    reason: Option<Reason>,
    left: bool,
    effects: VecDeque<Effect>,
}

impl Replica {
    /// An incarnation whose region has published the state that `head` describes, and no deadline.
    pub fn new(
        now: Moment,
        process_started: Moment,
        incarnation: Incarnation,
        length: LeaseLength,
        head: Head,
    ) -> Self {
        Self {
            incarnation,
            length,
            nodes: head
                .membership
                .nodes
                .iter()
                .map(|node| (node.name, Leases::default()))
                .collect(),
            head,
            applying: None,
            last_request: RequestId::default(),
            turns: Turns::new(now, length),
            pauses: PauseDetector::new(process_started, length),
            feeders: Feeders::new(incarnation),
            compacted: BTreeSet::new(),
            deadline: Moment::ZERO,
            reason: None,
            left: false,
            effects: VecDeque::new(),
        }
    }

    /// The next thing to do.
    pub fn next_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    /// Describes the published state.
    pub fn head(&self) -> &Head {
        &self.head
    }

    /// The node that the log is taken from.
    pub fn feeder(&self) -> Option<NodeName> {
        self.feeders.current()
    }

    /// When [`Self::tick`] is next due.
    pub fn next_tick(&self) -> Moment {
        self.turns.next_turn()
    }

    /// Renews the leases whose turn it is, and once a round reconsiders the feeder.
    pub fn tick(&mut self, now: Moment) {
        if self.left || now < self.turns.next_turn() {
            return;
        }
        let mut first = None;
        if self.turns.begin(now, &self.head.membership.roster) {
            self.review_feeder(now);
            self.pursue_the_rest(now);
            // The next review judges the feeder by its reply.
            first = self.feeders.current();
        }
        for node in self.turns.pick(now, &self.head.membership.roster, &self.nodes, first) {
            self.nodes.entry(node).or_default().renew();
        }
        self.ask_for_leases(now);
    }

    /// A lease link has opened to the node that proved to be `node`.
    pub fn connected(&mut self, now: Moment, node: NodeName) {
        self.nodes.entry(node).or_default().set_connected(true);
        self.ask_for_leases(now);
    }

    /// The lease link to `node` has closed.
    pub fn disconnected(&mut self, node: NodeName) {
        self.nodes.entry(node).or_default().set_connected(false);
    }

    /// `node` has answered a request for a lease.
    pub fn lease_reply(&mut self, now: Moment, node: NodeName, reply: LeaseReply) {
        // C5: leaving is final, whatever was still on its way.
        if self.left || reply.incarnation != self.incarnation {
            return;
        }
        // H1. A cache from another history looks behind, so a lease is not to be waited for. Only a
        // node that is starting is not believed: it may yet replace its own disk.
        if reply.floor != Err(Withheld::Starting)
            && self.head.history.excludes(reply.origin, reply.latest)
        {
            return self.reload(Reload::Foreign);
        }
        self.nodes.entry(node).or_default().receive(now, reply);
        self.publish_deadline();
        self.ask_for_leases(now);
    }

    /// Part of a long range has arrived.
    pub fn part_arrived(&mut self) {
        self.feeders.keep_busy();
    }

    /// C1: applies a range that continues the state, ignores a duplicate, and fetches a gap.
    pub fn range(&mut self, now: Moment, range: Range) {
        if self.left || self.applying.is_some() {
            return;
        }
        self.feeders.note_range();
        match self.head.after(&range) {
            Ok(head) => {
                self.applying = Some(head);
                self.effects
                    .push_back(Effect::Apply { delta: range.delta, position: range.span.upto });
            }
            Err(Misfit::Duplicate) => {}
            Err(Misfit::Gap) => self.feed_lost(now),
            Err(Misfit::Foreign) => self.reload(Reload::Foreign),
        }
    }

    /// Workers can see the state of the last [`Effect::Apply`].
    pub fn published(&mut self) {
        let Some(head) = self.applying.take().filter(|_| !self.left) else { return };
        assert!(head.history.position() > self.head.history.position(), "C6: never backwards");
        self.head = head;
        self.compacted.clear();
        // C3 and R2: the state, then the deadline under its roster, and only then the report.
        self.publish_deadline();
        self.effects.push_back(Effect::Report(ToFeeder::Applied(self.head.history.mark())));
    }

    /// The feed link has closed, or could not be opened.
    pub fn feed_lost(&mut self, now: Moment) {
        if !self.left {
            self.feeders.back_off(now);
            let next = self.feeders.choose(now, &self.progress());
            self.follow(next);
        }
    }

    /// `node` no longer has the log that the cache needs. Another still may: one that has just
    /// restarted keeps less than the rest. One that lags is not waited for, since it is not asked.
    pub fn compacted(&mut self, now: Moment, node: NodeName) {
        self.compacted.insert(node);
        let mut well = self.nodes.iter().filter(|(_, it)| self.feeders.is_well(it.latest()));
        if well.all(|(node, _)| self.compacted.contains(node)) {
            self.reload(Reload::Compacted);
        } else {
            self.feed_lost(now);
        }
    }

    /// C5: gives up every lease, for good. The deadline is zeroed before any node is told.
    pub fn leave(&mut self) {
        if !std::mem::replace(&mut self.left, true) {
            self.effects.push_back(Effect::Close);
            let left = ToGrantor::Left(self.incarnation);
            self.effects.extend(self.nodes.keys().map(|&node| Effect::Tell(node, left)));
        }
    }

    fn reload(&mut self, why: Reload) {
        if !self.left {
            self.leave();
            self.effects.push_back(Effect::Reload(why));
        }
    }

    fn review_feeder(&mut self, now: Moment) {
        if self.applying.is_some() {
            self.feeders.keep_busy();
        }
        let (applied, nodes) = (self.head.history.position(), self.progress());
        let warned = self.nodes.values().any(Leases::has_warned);
        let better = (warned.then(|| self.feeders.heed_warning(now, &nodes)).flatten())
            .or_else(|| self.feeders.review(now, self.turns.round(), applied, &nodes));
        self.follow(better);
    }

    /// Nodes that take no turns are asked every round: those that are silent or withholding, and
    /// those that may be about to join the roster (R3).
    fn pursue_the_rest(&mut self, now: Moment) {
        for (&node, leases) in &mut self.nodes {
            if leases.renewed().is_none() || !self.head.membership.roster.0.contains(&node) {
                leases.renew();
            }
            if leases.waiting_since().is_some_and(|asked| now.since(asked) >= REDIAL_AFTER) {
                leases.set_connected(false);
                self.effects.push_back(Effect::Redial(node));
            }
        }
    }

    fn follow(&mut self, feeder: Option<NodeName>) {
        let first =
            ToFeeder::Follow { incarnation: self.incarnation, applied: self.head.history.mark() };
        self.effects.extend(feeder.map(|node| Effect::Follow(node, first)));
    }

    fn ask_for_leases(&mut self, now: Moment) {
        if self.nodes.values().any(Leases::is_ready) {
            self.pauses.present(now);
        }
        let condition = Condition { refusing: self.deadline <= now, ..self.pauses.condition(now) };
        let (incarnation, length, applied) =
            (self.incarnation, self.length, self.head.history.mark());
        for (&node, leases) in &mut self.nodes {
            let id = RequestId(self.last_request.0 + 1);
            if !self.left && leases.ask_if_due(now, id) {
                self.last_request = id;
                let request = LeaseRequest { incarnation, id, length, applied, condition };
                self.effects.push_back(Effect::Tell(node, ToGrantor::Request(request)));
            }
        }
    }

    /// C3: the time until which a majority of the published state's roster lets the cache answer.
    fn publish_deadline(&mut self) {
        assert!(!self.left, "C5: no deadline follows leaving");
        let Head { history, membership } = &self.head;
        let deadline = membership.roster.reached_by_majority(|node| {
            self.nodes.get(node).map_or(Moment::ZERO, |leases| leases.usable_until(history))
        });
        if std::mem::replace(&mut self.deadline, deadline) != deadline {
            self.effects.push_back(Effect::SetDeadline(deadline));
        }
        let reason = self.likeliest_reason();
        if self.reason.replace(reason) != Some(reason) {
            self.effects.push_back(Effect::Explain(reason));
        }
    }

    /// Why the deadline will have passed, if it does before anything else is heard.
    fn likeliest_reason(&self) -> Reason {
        let answers = || self.nodes.values().filter_map(Leases::last_answer);
        let unusable = |answer| match answer {
            Ok(floor) => !self.head.history.contains(floor),
            Err(withheld) => withheld == Withheld::Behind,
        };
        if answers().any(|answer| answer == Err(Withheld::Suppressed)) {
            Reason::Suppressed
        } else if answers().any(unusable) {
            Reason::CatchingUp
        } else {
            Reason::NoMajority
        }
    }

    fn progress(&self) -> Progress {
        self.nodes.iter().map(|(&node, leases)| (node, leases.latest())).collect()
    }
}
