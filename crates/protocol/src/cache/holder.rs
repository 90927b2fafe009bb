//! The leases that one incarnation holds from all the nodes, and the deadline that they give (C2, C3, C8, C10).
//!
//! A lease counts from when its request was sent, and is usable once the published state contains
//! its floor. The deadline is the latest time until which a majority of the roster has a usable
//! lease. When to renew is [`Renewer`](super::renewer::Renewer)'s job.
//!
//! A cache whose clock may stop also counts rounds. Each request carries the round in which it was
//! made, and a round is confirmed once a majority has granted usable leases in it or later. Those
//! were asked for after any check that saw an earlier round began, so their floors include whatever
//! had been acknowledged by then. While checks wait for a round, every voter is asked at once.

use std::collections::{BTreeMap, VecDeque};

use super::relayed::RelayedRequests;
use super::{Effect, Leases};
use crate::{
    Head, Incarnation, LeaseReply, Moment, NodeName, Reason, RequestId, Round, ToGrantor, WallTime,
    Withheld,
};

/// One incarnation's requests and leases, and what it has published of them.
#[derive(Clone, Debug, Default)]
pub(super) struct LeaseHolder {
    pub(super) nodes: BTreeMap<NodeName, Leases>,
    /// The last request's number, with the present round.
    last_request: RequestId,
    /// The newest round that checks have waited for.
    awaited: u64,
    confirmed: u64,
    relayed: RelayedRequests,
    deadline: Moment,
    overdue: WallTime,
    reason: Option<Reason>,
}

impl LeaseHolder {
    /// It holds nothing yet from the members of `head`.
    pub(super) fn new(head: &Head) -> Self {
        let nodes = head.membership.nodes.iter().map(|node| (node.name, Leases::default()));
        Self { nodes: nodes.collect(), ..Self::default() }
    }

    /// The leases from `node`.
    pub(super) fn of(&mut self, node: NodeName) -> &mut Leases {
        self.nodes.entry(node).or_default()
    }

    /// The last one published.
    pub(super) fn deadline(&self) -> Moment {
        self.deadline
    }

    /// Numbers a request that is about to go to every node through the feeder.
    pub(super) fn ask_through_feeder(&mut self, now: Moment) -> RequestId {
        self.last_request.number += 1;
        self.relayed.note(now, self.last_request);
        self.last_request
    }

    /// Numbers a request to each node whose renewal is due, for `send` to send.
    pub(super) fn ask_directly(&mut self, now: Moment, mut send: impl FnMut(NodeName, RequestId)) {
        for (&node, leases) in &mut self.nodes {
            let id = self.last_request.next();
            if leases.ask_if_due(now, id) {
                self.last_request = id;
                send(node, id);
            }
        }
    }

    /// Forgets every lease, and every link.
    pub(super) fn drop_leases(&mut self) {
        self.nodes.values_mut().for_each(|leases| *leases = Leases::default());
    }

    /// Requests carry `round` from now on.
    pub(super) fn begin_round(&mut self, round: Round, is_awaited: bool) {
        assert!(round.number > self.last_request.round.number, "C10: a round begins once");
        self.last_request.round = round;
        if is_awaited {
            self.awaited = round.number;
        }
    }

    /// Whether a majority could be asked at once to confirm a round.
    pub(super) fn can_confirm(&self, now: Moment, head: &Head) -> bool {
        let is_free = |node: &_| self.nodes.get(node).is_some_and(|it| it.can_confirm(now));
        head.membership.roster.reached_by_majority(is_free)
    }

    /// While checks wait for a round, asks each voter that is free and has yet to be asked.
    pub(super) fn ask_to_confirm(
        &mut self,
        now: Moment,
        incarnation: Incarnation,
        head: &Head,
        effects: &mut VecDeque<Effect>,
    ) {
        if self.awaited <= self.confirmed {
            return;
        }
        for (&node, leases) in &mut self.nodes {
            let id = self.last_request.next();
            let is_voter = head.membership.roster.0.contains(&node);
            if is_voter && leases.confirm_if_due(now, id, self.awaited) {
                self.last_request = id;
                effects.push_back(Effect::Tell(node, ToGrantor::Confirm(incarnation, id)));
            }
        }
    }

    /// Takes a reply from the lease link, and says whether it was the one that was waited for.
    pub(super) fn receive_direct(
        &mut self,
        now: Moment,
        node: NodeName,
        reply: LeaseReply,
    ) -> bool {
        let leases = self.of(node);
        let Some(sent) = leases.take_request(now, reply.id) else { return false };
        leases.receive(now, sent, reply);
        true
    }

    /// Takes a reply that the feeder has passed on (N5).
    pub(super) fn receive_relayed(&mut self, now: Moment, node: NodeName, reply: LeaseReply) {
        if let Some(sent) = self.relayed.sent_at(reply.id) {
            self.of(node).receive(now, sent, reply);
        }
    }

    /// C3: the time until which a majority of the published state's roster lets the cache answer.
    /// C10: the same for the round.
    pub(super) fn publish(&mut self, head: &Head, effects: &mut VecDeque<Effect>) {
        self.publish_overdue(head, effects);
        let Head { history, membership } = head;
        self.nodes.values_mut().for_each(|leases| leases.note_applied(history));
        let may_answer = !membership.held;
        let cover = |node: &_| {
            self.nodes.get(node).filter(|_| may_answer).map(Leases::usable).unwrap_or_default()
        };
        let deadline = membership.roster.reached_by_majority(|node| cover(node).until);
        if std::mem::replace(&mut self.deadline, deadline) != deadline {
            effects.push_back(Effect::SetDeadline(deadline));
        }
        let confirmed = membership.roster.reached_by_majority(|node| cover(node).round);
        assert!(confirmed <= self.last_request.round.number, "C10: only a round that has begun");
        if std::mem::replace(&mut self.confirmed, confirmed) != confirmed {
            effects.push_back(Effect::SetConfirmed(confirmed));
        }
        let reason = self.likeliest_reason(head);
        if self.reason.replace(reason) != Some(reason) {
            effects.push_back(Effect::Explain(reason));
        }
    }

    /// C8: the median of the nodes' clocks. Any majority that lets the cache answer has given its own.
    /// Until a new roster's has, the last clock stays, for a check that has read the last deadline.
    fn publish_overdue(&mut self, head: &Head, effects: &mut VecDeque<Effect>) {
        let of = |node: &_| self.nodes.get(node).map(Leases::overdue).unwrap_or_default();
        let overdue = head.membership.roster.reached_by_majority(of);
        if overdue != WallTime::default() && overdue != self.overdue {
            self.overdue = overdue;
            effects.push_back(Effect::SetOverdue(overdue));
        }
    }

    /// Why the deadline will have passed, if it does before anything else is heard.
    fn likeliest_reason(&self, head: &Head) -> Reason {
        let answers = || self.nodes.values().filter_map(Leases::last_answer);
        let unusable = |answer| match answer {
            Ok(floor) => !head.history.contains(floor),
            Err(withheld) => withheld == Withheld::Behind,
        };
        if head.membership.held {
            Reason::Held
        } else if answers().any(|answer| answer == Err(Withheld::Suppressed)) {
            Reason::Suppressed
        } else if answers().any(unusable) {
            Reason::CatchingUp
        } else {
            Reason::NoMajority
        }
    }
}
