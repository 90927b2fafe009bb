//! Decides the next step of a roster change or a drain, from a view of the cluster (R3).
//!
//! No step is remembered, so any node can take over at any point. None of this bears
//! on a right answer, which R1 and T4 see to. It is what keeps checks from being refused, and
//! the audit trail from leaving with a node.

use std::collections::{BTreeMap, BTreeSet};

use inforce_api::{Drain, RosterChange};
use inforce_log::Change;
use inforce_protocol::{NodeAddress, NodeName, Roster};

use super::drained::Drained;
use crate::audit::TrailCopy;
use crate::peers::Service;

/// A lone voter could not tell that its disk had been rolled back.
const MIN_VOTERS: usize = 2;

/// The cluster at one moment.
pub(super) struct View {
    pub(super) leader: Option<NodeName>,
    pub(super) members: Vec<NodeAddress>,
    pub(super) former_members: BTreeSet<NodeName>,
    /// Those of them that a new history has dropped, and that may have the only copy of the trail.
    pub(super) dropped_learners: Vec<NodeName>,
    pub(super) roster: Roster,
    /// Whether the last roster change is in force, and recorded as such (R1).
    pub(super) is_settled: bool,
    /// The members that are heard from. One whose vouches lag counts as not vouching.
    pub(super) services: BTreeMap<NodeName, Service>,
}

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    Change(Change),
    HandOver(NodeName),
    Wait(String),
    Done,
}

/// A request that no amount of waiting would make sensible.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("name a node to add, another to remove, or both")]
    NoChange,
    #[error("that would leave fewer than {MIN_VOTERS} nodes; add one first")]
    TooFew,
    #[error(
        "{0} is the only node, so no other could take over from it; add 2 nodes and then remove \
         it, or restore a backup on the new node"
    )]
    OnlyNode(NodeName),
    #[error("{0} is not a member")]
    Stranger(NodeName),
    #[error("{0} is the address of {1}")]
    AddressTaken(String, NodeName),
}

impl View {
    pub(super) fn step_towards(&self, change: &RosterChange) -> Result<Step, Refusal> {
        let goal = self.goal(change)?;
        if let Some(joining) = change.add.as_ref().filter(|node| !self.members.contains(node)) {
            return Ok(Step::Change(Change::AddLearner(joining.clone())));
        }
        if !self.is_settled {
            return Ok(Step::Wait("the roster change to be in force".into()));
        }
        let leaving = change.remove.filter(|name| self.is_member(name));
        if goal != self.roster {
            let joining = goal.0.difference(&self.roster.0);
            let lack = joining.filter_map(|node| self.lack(node, change.force)).next();
            if let Some(lack) = lack.or_else(|| self.lack_of_majority(&goal, None, change.force)) {
                return Ok(Step::Wait(lack));
            }
        }
        Ok(match leaving {
            Some(name) if self.leader == Some(name) => Step::HandOver(name),
            _ if goal != self.roster => Step::Change(Change::SetVoters(goal.0)),
            // Until then it stays a member, so that the others can fetch from it.
            Some(name) => (self.lack_of_trail(change.force))
                .map_or(Step::Change(Change::RemoveLearner(name)), Step::Wait),
            None if change.remove.is_some_and(|it| self.dropped_learners.contains(&it)) => {
                self.lack_of_trail(change.force).map_or(Step::Done, Step::Wait)
            }
            None => Step::Done,
        })
    }

    pub(super) fn step_to_drain(&self, &Drain { node, force }: &Drain) -> Result<Step, Refusal> {
        if !self.is_member(&node) {
            return Err(Refusal::Stranger(node));
        }
        let mut others = self.roster.0.iter().filter(|other| **other != node && !force);
        let lack = others.find_map(|other| self.lack(other, false));
        let lack = lack.or_else(|| self.drain_of(|it| it != node && !force));
        Ok(match lack.or_else(|| self.lack_of_majority(&self.roster, Some(node), force)) {
            Some(lack) => Step::Wait(lack),
            None if !self.is_settled => Step::Wait("a roster change to be in force".into()),
            None if self.leader == Some(node) => Step::HandOver(node),
            None => Step::Done,
        })
    }

    /// A node that has been drained, and still runs, may be stopped at any moment.
    fn drain_of(&self, is_needed: impl Fn(NodeName) -> bool) -> Option<String> {
        let still_runs =
            |it: &Drained| self.services.get(&it.node).is_some_and(|now| now.run == it.run);
        let drained = self.services.values().filter_map(|it| it.drained).filter(still_runs);
        let say_so = self.services.iter().filter(|(_, it)| it.is_drained).map(|(&name, _)| name);
        let other = drained.map(|it| it.node).chain(say_so).find(|&it| is_needed(it))?;
        Some(format!("{other}, which has been drained, to restart"))
    }

    fn goal(&self, change: &RosterChange) -> Result<Roster, Refusal> {
        let joining = change.add.as_ref().map(|node| node.name);
        if joining == change.remove {
            return Err(Refusal::NoChange);
        }
        let is_known = |name: &NodeName| self.is_member(name) || self.former_members.contains(name);
        if let Some(stranger) = change.remove.filter(|name| !is_known(name)) {
            return Err(Refusal::Stranger(stranger));
        }
        if let Some(new) = &change.add
            && let Some(old) = self.members.iter().find(|old| old.address == new.address)
            && ![joining, change.remove].contains(&Some(old.name))
        {
            return Err(Refusal::AddressTaken(old.address.clone(), old.name));
        }
        if let Some(only) = change.remove.filter(|name| self.roster.0.iter().eq([name])) {
            return Err(Refusal::OnlyNode(only));
        }
        let staying = self.roster.0.iter().copied().filter(|name| Some(*name) != change.remove);
        let goal: BTreeSet<_> = staying.chain(joining).collect();
        let shrinks_too_far = goal.len() < MIN_VOTERS.min(self.roster.0.len());
        if shrinks_too_far { Err(Refusal::TooFew) } else { Ok(Roster(goal)) }
    }

    fn is_member(&self, name: &NodeName) -> bool {
        self.members.iter().any(|member| member.name == *name)
    }

    /// What `voters` still wait for, before a majority of them can serve without `absent`.
    fn lack_of_majority(
        &self,
        voters: &Roster,
        absent: Option<NodeName>,
        force: bool,
    ) -> Option<String> {
        let present = voters.0.iter().filter(|voter| Some(**voter) != absent);
        let lack = |voter: &NodeName| {
            self.lack(voter, force).or_else(|| self.drain_of(|it| it == *voter && !force))
        };
        let lacks: Vec<_> = present.map(lack).collect();
        let is_majority = lacks.iter().filter(|lack| lack.is_none()).count() >= voters.majority();
        let first = lacks.into_iter().flatten().next();
        (!is_majority).then(|| first.unwrap_or("more nodes: the others are no majority".into()))
    }

    /// What the voters still wait for, before a majority of them has the audit trail. Even `force`
    /// gives up only the segments of members that do not answer.
    fn lack_of_trail(&self, force: bool) -> Option<String> {
        let lack = |node: &NodeName| match self.services.get(node).map(|it| it.trail) {
            None => Some(format!("{node} to answer")),
            Some(TrailCopy::Fetching) => Some(format!("{node} to fetch the audit trail")),
            Some(TrailCopy::Lacking) if !force => Some(format!(
                "{node} to get audit segments that only a member which does not answer can have"
            )),
            Some(TrailCopy::Lacking | TrailCopy::Whole) => None,
        };
        let lacks: Vec<_> = self.roster.0.iter().filter_map(lack).collect();
        let is_majority = self.roster.0.len() - lacks.len() >= self.roster.majority();
        lacks.into_iter().next().filter(|_| !is_majority)
    }

    /// What `node` still has to do before the fleet can rely on it.
    ///
    /// The fleet is every cache that holds leases. Each one's relay must reach `node`. So must a
    /// cache that has no site, because the node whose relay serves it may be about to stop.
    fn lack(&self, node: &NodeName, ignore_caches: bool) -> Option<String> {
        let caches = |node: &NodeName| self.services.get(node).map_or(0, |it| it.caches);
        let fleet = self.roster.reached_by_majority(caches);
        match self.services.get(node) {
            None => Some(format!("{node} to answer")),
            Some(service) if service.stalled => Some(format!("the disk of {node} to recover")),
            Some(service) if !service.granting => Some(format!("{node} to catch up with the log")),
            Some(service) if !service.vouching => Some(format!("{node} to vouch")),
            Some(service) if service.linked < fleet && !ignore_caches => {
                let linked = service.linked;
                Some(format!(
                    "all {fleet} caches to reach {node} and hold its leases ({linked} do)"
                ))
            }
            Some(_) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIT: Service = Service {
        granting: true,
        vouching: true,
        stalled: false,
        waiting: false,
        last_room: None,
        caches: 8,
        linked: 8,
        trail: TrailCopy::Whole,
        run: 0,
        drained: None,
        drain_lasts: std::time::Duration::ZERO,
        is_drained: false,
    };

    fn node(number: u64) -> NodeAddress {
        NodeAddress { name: number.into(), address: format!("host-{number}:1") }
    }

    fn view(size: u64) -> View {
        View {
            leader: Some(1.into()),
            members: (1..=size).map(node).collect(),
            former_members: BTreeSet::new(),
            dropped_learners: Vec::new(),
            roster: Roster((1..=size).map(Into::into).collect()),
            is_settled: true,
            services: (1..=size).map(|number| (number.into(), FIT)).collect(),
        }
    }

    fn waits_for(step: Result<Step, Refusal>, what: &str) {
        assert!(matches!(&step, Ok(Step::Wait(lack)) if lack.contains(what)), "{step:?}");
    }

    #[test]
    fn the_leader_is_replaced_in_the_order_of_r3() {
        let change = RosterChange { add: Some(node(4)), remove: Some(1.into()), force: false };
        let mut view = view(3);
        assert_eq!(view.step_towards(&change), Ok(Step::Change(Change::AddLearner(node(4)))));
        view.members.push(node(4));
        waits_for(view.step_towards(&change), "node-4 to answer");
        view.services.insert(4.into(), Service { vouching: false, ..FIT });
        waits_for(view.step_towards(&change), "node-4 to vouch");
        view.services.insert(4.into(), Service { caches: 7, linked: 7, ..FIT });
        waits_for(view.step_towards(&change), "8 caches");
        view.services.insert(4.into(), FIT);
        assert_eq!(view.step_towards(&change), Ok(Step::HandOver(1.into())));
        view.leader = Some(2.into());
        let goal: BTreeSet<_> = [2, 3, 4].map(Into::into).into();
        assert_eq!(view.step_towards(&change), Ok(Step::Change(Change::SetVoters(goal.clone()))));
        view.roster = Roster(goal);
        view.is_settled = false;
        waits_for(view.step_towards(&change), "in force");
        view.is_settled = true;
        assert_eq!(view.step_towards(&change), Ok(Step::Change(Change::RemoveLearner(1.into()))));
        view.former_members.insert(view.members.remove(0).name);
        assert_eq!(view.step_towards(&change), Ok(Step::Done));
    }

    #[test]
    fn the_removal_of_a_node_that_an_excuse_has_dropped_still_waits_for_the_trail() {
        let change = RosterChange { add: Some(node(2)), remove: Some(3.into()), force: false };
        let mut view = view(2);
        view.former_members.insert(3.into());
        view.dropped_learners.push(3.into());
        assert_eq!(view.step_towards(&change), Ok(Step::Done));
        view.services.insert(2.into(), Service { trail: TrailCopy::Fetching, ..FIT });
        waits_for(view.step_towards(&change), "node-2 to fetch the audit trail");
        let removal = RosterChange { add: None, ..change };
        waits_for(view.step_towards(&removal), "node-2 to fetch the audit trail");
    }

    #[test]
    fn no_change_relies_on_a_node_that_has_been_drained() {
        let removal =
            |node: u64, force| RosterChange { add: None, remove: Some(node.into()), force };
        let [mut three, mut five] = [3, 5].map(view);
        for view in [&mut three, &mut five] {
            view.services.insert(2.into(), Service { is_drained: true, ..FIT });
        }
        waits_for(three.step_towards(&removal(3, false)), "node-2, which has been drained");
        for (view, node, force) in [(&three, 3, true), (&three, 2, false), (&five, 3, false)] {
            assert!(matches!(view.step_towards(&removal(node, force)), Ok(Step::Change(_))));
        }
    }

    #[test]
    fn no_operation_relies_on_a_node_whose_leases_are_only_relayed() {
        let relayed = Service { linked: 7, ..FIT };
        let change = |add, remove| RosterChange { add, remove, force: false };
        let mut joining = view(3);
        joining.members.push(node(4));
        joining.services.insert(4.into(), relayed);
        waits_for(joining.step_towards(&change(Some(node(4)), None)), "reach node-4");
        waits_for(joining.step_towards(&change(Some(node(4)), Some(2.into()))), "reach node-4");

        let mut leaving = view(3);
        leaving.services.insert(3.into(), relayed);
        waits_for(leaving.step_towards(&change(None, Some(2.into()))), "reach node-3");
        waits_for(leaving.step_to_drain(&Drain { node: 2.into(), force: false }), "reach node-3");
    }

    #[test]
    fn with_one_node_dead_that_one_can_be_removed_and_no_other() {
        let mut view = view(3);
        view.services.remove(&3.into());
        let remove = |n: u64| RosterChange { add: None, remove: Some(n.into()), force: true };
        waits_for(view.step_towards(&remove(2)), "node-3");
        assert!(matches!(view.step_towards(&remove(3)), Ok(Step::Change(Change::SetVoters(_)))));
    }

    #[test]
    fn the_only_node_is_not_replaced_but_may_be_joined_and_a_learner_may_leave_it() {
        let change = |add, remove| RosterChange { add, remove, force: false };
        let mut view = view(1);
        let replace = change(Some(node(2)), Some(1.into()));
        assert_eq!(view.step_towards(&replace), Err(Refusal::OnlyNode(1.into())));
        let joins = Ok(Step::Change(Change::AddLearner(node(2))));
        assert_eq!(view.step_towards(&change(Some(node(2)), None)), joins);
        view.members.push(node(2));
        let leaves = Ok(Step::Change(Change::RemoveLearner(2.into())));
        assert_eq!(view.step_towards(&change(None, Some(2.into()))), leaves);
    }

    #[test]
    fn a_drain_waits_for_every_other_node_or_by_force_for_a_majority() {
        let drain = |force| Drain { node: 2.into(), force };
        for (size, forced) in [(5, Step::Done), (3, Step::Wait("node-3 to answer".into()))] {
            let mut view = view(size);
            assert_eq!(view.step_to_drain(&drain(false)), Ok(Step::Done));
            view.services.remove(&3.into());
            waits_for(view.step_to_drain(&drain(false)), "node-3");
            assert_eq!(view.step_to_drain(&drain(true)), Ok(forced));
        }
    }

    #[test]
    fn no_node_leaves_before_a_majority_of_those_that_stay_has_the_audit_trail() {
        let remove = |force| RosterChange { add: None, remove: Some(4.into()), force };
        let leaves = Ok(Step::Change(Change::RemoveLearner(4.into())));
        let mut view = view(3);
        view.members.push(node(4));
        view.services.insert(2.into(), Service { trail: TrailCopy::Fetching, ..FIT });
        assert_eq!(view.step_towards(&remove(false)), leaves);
        view.services.insert(3.into(), Service { trail: TrailCopy::Fetching, ..FIT });
        for force in [false, true] {
            waits_for(view.step_towards(&remove(force)), "node-2 to fetch the audit trail");
        }
        view.services.insert(2.into(), Service { trail: TrailCopy::Lacking, ..FIT });
        waits_for(view.step_towards(&remove(false)), "does not answer");
        assert_eq!(view.step_towards(&remove(true)), leaves);
    }
}
