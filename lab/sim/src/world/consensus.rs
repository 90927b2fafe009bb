//! Committing entries, and letting each member learn of them in its own time.

use std::time::Duration;

use inforce_protocol::Position;

use super::{World, Write};
use crate::clock::ms;
use crate::event::{Event, NodeTimer, Proposal, RunId, ToNode};
use crate::log::HistoryId;
use crate::party::{NodeId, Nodes};
use crate::store::Model;
use crate::tally::Count;

/// How soon a node that got no read index asks again.
const READ_INDEX_RETRY: Duration = ms(200);

/// The share of restores that keep servers refusing until they are released (H2).
const HELD_RESTORES: f64 = 1.0 / 3.0;

impl<M: Model> World<M> {
    pub(super) fn keep_writing(&mut self) {
        if self.writing {
            self.write();
        }
        if self.writing && self.env.logs.len() > 1 {
            let history = HistoryId(self.env.dice.within(0..self.env.logs.len()));
            if !self.lacks_majority(history) {
                self.write_to(history);
            }
        }
        let gap = self.env.dice.up_to(self.env.weather.write_gap);
        self.env.after(gap, Event::Write);
    }

    pub(super) fn write(&mut self) {
        self.write_to(self.env.current);
    }

    fn write_to(&mut self, history: HistoryId) {
        let writes = &mut self.writes[history.0];
        let log = &mut self.env.logs[history.0];
        let mut model = writes.last().map(|last| last.model.clone()).unwrap_or_default();
        let command = model.write(&mut self.env.dice, self.env.now);
        log.write(command, model.answers());
        writes.push(Write { position: log.last().position(), committed_at: self.env.now, model });
        self.env.tally.count(Count::Writes);
        self.replicate(history);
    }

    pub(super) fn commit(&mut self, history: HistoryId, proposal: Proposal) {
        let last = self.env.logs[history.0].last().clone();
        let unsettled = last.rosters.unsettled().is_some();
        match proposal {
            Proposal::ReadIndex(node, run_id) => {
                return self.confirm_read_index(history, node, run_id);
            }
            // The operator has turned to another history.
            Proposal::Roster(_) | Proposal::Retire if history != self.env.current => return,
            Proposal::Roster(roster) => {
                self.env.tally.count(Count::RosterChanges);
                self.claim(&roster);
                self.env.log_mut().set_members(&last.members | &roster, roster);
                self.start_members();
            }
            Proposal::Settle(entry) if unsettled => {
                self.env.tally.count(Count::RosterChangesSettled);
                self.env.logs[history.0].settle(&entry);
                let delay = self.env.lag();
                self.env.after(delay, Event::Commit(history, Proposal::Retire));
            }
            // R3: a leaving node stays a learner until its removal is in force.
            Proposal::Retire if !unsettled && last.members != last.roster => {
                self.env.log_mut().set_members(last.roster.clone(), last.roster.clone());
                // The others run on, granting leases from the last state that they knew.
                let stopped = (&last.members - &last.roster).into_iter();
                let stopped = Vec::from_iter(stopped.filter(|_| self.env.dice.chance(0.5)));
                stopped.into_iter().for_each(|node| self.nodes[node.0].crash(&mut self.env));
            }
            Proposal::Release => {
                self.env.tally.count(Count::HoldsReleased);
                self.env.logs[history.0].set_held(false);
            }
            Proposal::Holds(agent, stint) if last.stint_of(agent) < stint => {
                self.env.logs[history.0].note_stint(agent, stint);
            }
            Proposal::Settle(_) | Proposal::Retire | Proposal::Holds(..) => return,
        }
        self.replicate(history);
    }

    pub(super) fn elect(&mut self) {
        self.env.tally.count(Count::Elections);
        let run_id = self.env.dice.word();
        self.env.log_mut().elect(run_id);
        self.replicate(self.env.current);
    }

    /// R3: the new roster's nodes are learners first, though not for long enough to be ready.
    pub(super) fn change_roster(&mut self, roster: Nodes) {
        let last = self.env.log().last().clone();
        self.env.log_mut().set_members(&last.members | &roster, last.roster.clone());
        self.start_members();
        self.replicate(self.env.current);
        let delay = self.env.outage();
        self.env.after(delay, Event::Commit(self.env.current, Proposal::Roster(roster)));
    }

    /// H1: every node is stopped and put back to an earlier position, while the caches run on.
    pub(super) fn restore(&mut self) {
        self.env.tally.count(Count::Restores);
        let end = self.env.log().last().position().0 as usize;
        let position = Position(self.env.dice.within(1..end + 1) as u64);
        self.env.note(format_args!("FAULT: the cluster is restored to {position}"));
        self.nodes.iter_mut().for_each(|node| node.crash(&mut self.env));
        let term = self.env.dice.pick(&[0, 1]);
        self.env.log_mut().restore(position, term);
        self.env.judge.restored(self.env.now, &self.env.logs[self.env.current.0]);
        self.writes[self.env.current.0].retain(|write| write.position <= position);
        if self.env.dice.chance(HELD_RESTORES) {
            self.env.log_mut().set_held(true);
            let delay = self.env.outage();
            self.env.after(delay, Event::Commit(self.env.current, Proposal::Release));
        }
        self.elect();
        self.start_members();
    }

    pub(super) fn start_members(&mut self) {
        for node in self.env.log().last().members.clone() {
            self.env.after(Duration::ZERO, Event::Node(node, ToNode::Start));
        }
    }

    /// N4. Only a member that consensus can reach gets one.
    fn confirm_read_index(&mut self, history: HistoryId, id: NodeId, run_id: RunId) {
        let node = &self.nodes[id.0];
        if node.run_id() != Some(run_id) {
            return;
        }
        let is_member = self.env.logs[history.0].last().members.contains(&id);
        if self.env.now < node.stalled_until || !is_member || self.lacks_majority(history) {
            let again = Event::Commit(history, Proposal::ReadIndex(id, run_id));
            return self.env.after(READ_INDEX_RETRY, again);
        }
        self.env.logs[history.0].barrier();
        self.replicate(history);
        self.tell_later(id, NodeTimer::ReadIndex(self.env.logs[history.0].last().position()));
    }

    /// Where histories compete for machines, the nodes of one that has too few never get started.
    fn lacks_majority(&self, history: HistoryId) -> bool {
        let roster = &self.env.logs[history.0].last().roster;
        let running = roster.iter().filter(|&&node| self.runs(node, history));
        self.env.logs.len() > 1 && running.count() <= roster.len() / 2
    }

    pub(super) fn runs(&self, node: NodeId, history: HistoryId) -> bool {
        self.nodes[node.0].run_id().is_some() && self.env.disks[node.0].history == Some(history)
    }

    pub(super) fn replicate(&mut self, history: HistoryId) {
        let last = self.env.logs[history.0].last().clone();
        self.env.note(format_args!("    committed at {last}"));
        for &node in &last.members {
            if self.runs(node, history) {
                self.tell_later(node, NodeTimer::Learn(last.position()));
            }
        }
    }

    fn tell_later(&mut self, node: NodeId, news: NodeTimer) {
        if let Some(run_id) = self.nodes[node.0].run_id() {
            let lag = self.env.lag();
            self.env.after(lag, Event::Node(node, ToNode::Timer(run_id, news)));
        }
    }
}
