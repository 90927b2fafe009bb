//! The least Raft that the repair can be held against, on the production [`Contents`] and D7.
//!
//! It panics as soon as one of Raft's own promises breaks: one leader a term, no committed entry
//! lost or replaced, no log spliced from two, and no follower forgetting what it acknowledged.
//! Nor may a history commit once another has done so since its founding.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use inforce_protocol::NodeName;
use openraft::{EntryPayload, LogIdOptionExt};

use crate::Stamp;
use crate::disk::{Contents, Edit, Watermark};
use crate::engine::check_quorum::{CheckQuorum, Sent};
use crate::history::HistoryId;
use crate::recovery::ballot::Ballot;
use crate::types::{Entry, LogId, Membership, Proposal, Vote, log_id};

pub(super) const HISTORY: HistoryId = HistoryId { generation: 100, random: 0, parent: None };

#[derive(Default)]
pub(super) struct Node {
    pub(super) memory: Contents,
    pub(super) disk: Contents,
    pub(super) run_id: u64,
    pub(super) role: Role,
    pub(super) watermark: Option<Watermark>,
    pub(super) keeps_watermark: bool,
    pub(super) answered: u64,
    pub(super) joins: Option<HistoryId>,
    pub(super) quorum: CheckQuorum,
    /// The file in its data directory, and whether this run has believed it (S1).
    pub(super) was_parked: bool,
    pub(super) is_parked: bool,
    pub(super) excused: BTreeSet<NodeName>,
    pub(super) ballot: Option<Ballot>,
    pub(super) voted_for: Option<HistoryId>,
    pub(super) to_found: Option<HistoryId>,
}

impl Node {
    pub(super) fn expected(&self) -> Option<Watermark> {
        if self.is_parked { Some(Watermark::PARKED) } else { self.watermark }
    }
}

#[derive(Default)]
pub(super) enum Role {
    #[default]
    Repairing,
    Follower,
    Candidate(BTreeSet<usize>),
    /// With how far each follower has acknowledged.
    Leader(BTreeMap<usize, Option<LogId>>),
}

#[derive(Clone)]
pub(super) struct Message {
    pub(super) from: usize,
    pub(super) to: usize,
    history: Option<HistoryId>,
    term: u64,
    /// The run of the node that made the request, and when.
    request: (u64, Sent),
    body: Body,
}

#[derive(Clone)]
enum Body {
    AskVote(Option<LogId>),
    Vote,
    Append(Rc<Contents>),
    Acknowledge(Option<LogId>),
    Reject,
}

pub(super) struct Cluster {
    pub(super) nodes: Vec<Node>,
    pub(super) network: Vec<Message>,
    pub(super) now: Duration,
    /// The histories in which nodes may run.
    pub(super) histories: BTreeMap<HistoryId, History>,
    /// The commits of all histories, in the order in which they happened.
    pub(super) acknowledged: Vec<(HistoryId, LogId)>,
}

#[derive(Default)]
pub(super) struct History {
    /// Each committed entry, with the term in which it was committed.
    pub(super) committed: Vec<(LogId, u64)>,
    /// How many commits came before its founding. It may lack only those.
    pub(super) founded_after: usize,
    leaders: BTreeSet<u64>,
    /// The entry that each one was written after.
    parents: BTreeMap<LogId, Option<LogId>>,
}

pub(super) fn name(node: usize) -> NodeName {
    NodeName::from(node as u64)
}

pub(super) fn membership(voters: impl IntoIterator<Item = NodeName>) -> Membership {
    voters.into_iter().map(|name| (name, String::new())).collect::<BTreeMap<_, _>>().into()
}

pub(super) fn voters(log: &Contents) -> BTreeSet<NodeName> {
    log.recent_memberships().last().into_iter().flat_map(|members| members.voter_ids()).collect()
}

impl Cluster {
    /// A cluster just after `init`, in which every disk has the first entry.
    pub(super) fn new(size: usize) -> Self {
        let payload = EntryPayload::Membership(membership((0..size).map(name)));
        let mut disk = Contents::default();
        disk.edit(Edit::Join(HISTORY));
        disk.edit(Edit::Append(vec![Entry { log_id: log_id(0, 0), payload }]));
        let first = History { parents: [(log_id(0, 0), None)].into(), ..History::default() };
        Self {
            nodes: (0..size).map(|_| Node { disk: disk.clone(), ..Node::default() }).collect(),
            network: Vec::new(),
            now: Duration::ZERO,
            histories: BTreeMap::from([(HISTORY, first)]),
            acknowledged: Vec::new(),
        }
    }

    fn history_of(&mut self, node: usize) -> &mut History {
        let history = self.nodes[node].memory.history().and_then(|it| self.histories.get_mut(&it));
        history.expect("a node runs in another history")
    }

    /// D10.
    pub(super) fn answer_ballot(&mut self, node: usize) {
        let Node { memory, disk, watermark, ballot, voted_for, .. } = &mut self.nodes[node];
        let Some(ballot) = ballot.take().filter(|it| it.is_granted_by(memory)) else { return };
        ballot.record(name(node), memory).into_iter().for_each(|edit| memory.edit(edit));
        *disk = memory.clone();
        *watermark = watermark.map(|it| it.raised_to(ballot.history.generation));
        *voted_for = Some(ballot.history);
    }

    /// Founds `history` from the log of `node`. What that lacks is given up.
    pub(super) fn refound(&mut self, node: usize, history: HistoryId) {
        let old = &self.nodes[node].disk;
        let mut header = old.snapshot().clone();
        old.entries(header.last.next_index()..u64::MAX).for_each(|entry| header.advance(entry));
        let voters = voters(old).into_iter().map(|name| (name, String::new())).collect();
        let header = header.refounded(voters, history);
        let last = header.last.unwrap();
        let mut new = Contents::default();
        let vote = Vote::new(last.leader_id.term, name(node));
        for edit in [Edit::Join(history), Edit::Vote(vote), Edit::Purge(last)] {
            new.edit(edit);
        }
        new.set_snapshot(header);
        self.nodes[node].memory = new.clone();
        self.nodes[node].disk = new;
        self.nodes[node].joins = Some(history);
        let committed = vec![(last, 0); last.index as usize + 1];
        let founded_after = self.acknowledged.len();
        self.histories.insert(history, History { committed, founded_after, ..History::default() });
    }

    pub(super) fn leads(&self, node: usize) -> bool {
        matches!(self.nodes[node].role, Role::Leader(_))
    }

    pub(super) fn sync(&mut self, node: usize) {
        let Node { memory, disk, watermark, keeps_watermark, .. } = &mut self.nodes[node];
        *disk = memory.clone();
        if *keeps_watermark {
            *watermark = Some(Watermark::of(disk));
        }
        self.advance_commit(node);
    }

    pub(super) fn join(&mut self, node: usize) {
        self.nodes[node].role = Role::Follower;
        self.nodes[node].joins = None;
        self.nodes[node].memory.set_torn(false);
        self.nodes[node].disk.set_torn(false);
        self.nodes[node].was_parked = false;
        self.nodes[node].is_parked = false;
        let log = &self.nodes[node].memory;
        let history = log.history();
        let known = history.and_then(|it| self.histories.get(&it));
        let History { parents, .. } = known.expect("a node runs in another history");
        let mut parent = log.purged();
        for entry in log.entries(0..u64::MAX) {
            assert_eq!(parents[&entry.log_id], parent.replace(entry.log_id), "a spliced log");
        }
        let term = log.term();
        let last = log.last();
        for other in (0..self.nodes.len()).filter(|other| *other != node) {
            let Node { memory, quorum, role, .. } = &mut self.nodes[other];
            if let Role::Leader(matched) = role
                && memory.history() == history
                && memory.term() >= term
            {
                // D7: a leader whose term has lapsed will never look.
                let sent = quorum.send(memory.term(), self.now);
                let looks = quorum.receive(name(other), memory, sent, None, self.now);
                assert!(!looks || matched.get(&node).copied().flatten() <= last, "a log went back");
            }
        }
    }

    pub(super) fn stand(&mut self, node: usize) {
        let Node { memory, role, .. } = &mut self.nodes[node];
        if matches!(role, Role::Follower | Role::Candidate(_)) {
            memory.edit(Edit::Vote(Vote::new(memory.term() + 1, name(node))));
            *role = Role::Candidate([node].into());
            let body = Body::AskVote(memory.last());
            self.sync(node);
            self.broadcast(node, &body);
        }
    }

    /// In memory only: a leader replicates before its own sync.
    pub(super) fn append(&mut self, node: usize, members: Option<Membership>) -> Option<LogId> {
        let leads = self.leads(node);
        let log = Some(&mut self.nodes[node].memory).filter(|_| leads)?;
        let id = log_id(log.term(), log.last().next_index());
        let barrier = Proposal {
            stamp: Stamp { run_id: 0, unix_ms: 0, lead_ms: 0, steady_ms: 0 },
            command: None,
        };
        let payload = members.map_or(EntryPayload::Normal(barrier), EntryPayload::Membership);
        let parent = log.last();
        log.edit(Edit::Append(vec![Entry { log_id: id, payload }]));
        let known = self.history_of(node).parents.insert(id, parent);
        assert!(known.is_none(), "two entries are called {id}");
        Some(id)
    }

    pub(super) fn replicate(&mut self, node: usize) {
        if self.leads(node) {
            self.broadcast(node, &Body::Append(Rc::new(self.nodes[node].memory.clone())));
        }
    }

    pub(super) fn compact(&mut self, node: usize) {
        let Node { memory, role, .. } = &mut self.nodes[node];
        let mut header = memory.snapshot().clone();
        for entry in memory.entries(header.last.next_index()..memory.committed().next_index()) {
            header.advance(entry);
        }
        if let Some(last) = header.last.filter(|_| !matches!(role, Role::Repairing)) {
            memory.set_snapshot(header);
            memory.edit(Edit::Purge(last));
            self.sync(node);
        }
    }

    pub(super) fn receive(&mut self, message: Message) {
        let Message { from, to, history, term, request, body } = message;
        let node = &mut self.nodes[to];
        if node.memory.history() != history {
            return;
        }
        let is_reply = matches!(body, Body::Vote | Body::Acknowledge(_) | Body::Reject);
        if matches!(node.role, Role::Repairing) || is_reply && request.0 != node.run_id {
            return;
        }
        if is_reply && term == node.memory.term() {
            let follower = matches!(body, Body::Acknowledge(_)).then(|| name(from));
            let usable = node.quorum.receive(name(to), &node.memory, request.1, follower, self.now);
            if !usable && request.1.term == term {
                node.role = Role::Follower;
            }
        }
        if term < node.memory.term() {
            return self.send(to, from, request, (!is_reply).then_some(Body::Reject));
        }
        if term > node.memory.term() {
            let wins = matches!(body, Body::AskVote(last) if last >= node.memory.last());
            node.memory.edit(Edit::Vote(Vote::new(term, name(if wins { from } else { to }))));
            node.role = Role::Follower;
            self.sync(to);
        }
        let reply = self.handle(from, to, body);
        self.send(to, from, request, reply);
    }

    fn handle(&mut self, from: usize, to: usize, body: Body) -> Option<Body> {
        let Node { memory, role, answered, .. } = &mut self.nodes[to];
        match (body, role) {
            (Body::AskVote(last), _) => {
                let chosen = memory.vote()?.leader_id.voted_for == name(from);
                return (chosen && last >= memory.last()).then_some(Body::Vote);
            }
            (Body::Append(leader), role) => {
                *role = Role::Follower;
                *answered += 1;
                follow(memory, &leader);
                self.sync(to);
                return Some(Body::Acknowledge(leader.last()));
            }
            (Body::Vote, Role::Candidate(votes)) => {
                votes.insert(from);
                if is_majority(votes.iter().copied(), memory) {
                    self.lead(to);
                }
            }
            (Body::Acknowledge(last), Role::Leader(matched)) => {
                let known = matched.entry(from).or_default();
                *known = last.max(*known);
                self.advance_commit(to);
            }
            _ => {}
        }
        None
    }

    fn lead(&mut self, node: usize) {
        let log = &self.nodes[node].memory;
        let history = self.histories.get_mut(&log.history().unwrap()).unwrap();
        assert!(history.leaders.insert(log.term()), "term {} has two leaders", log.term());
        for (id, _) in history.committed.iter().filter(|(_, term)| *term < log.term()) {
            assert!(Some(*id) <= log.purged() || log.holds(Some(*id)), "a leader lacks {id}");
        }
        self.nodes[node].role = Role::Leader(BTreeMap::new());
        self.append(node, None);
    }

    fn advance_commit(&mut self, node: usize) {
        let Node { memory, disk, role: Role::Leader(matched), .. } = &mut self.nodes[node] else {
            return;
        };
        matched.insert(node, disk.last());
        let holders = |id| matched.iter().filter(move |(_, last)| **last >= Some(id));
        let ids = memory.entries(memory.committed().next_index()..u64::MAX).map(|e| e.log_id);
        let ids: Vec<_> = ids.collect();
        let commits = |id: &LogId| {
            id.leader_id.term == memory.term() && is_majority(holders(*id).map(|(n, _)| *n), memory)
        };
        let Some(last) = ids.iter().rposition(commits) else { return };
        memory.commit(ids[last]);
        let own = memory.history().unwrap();
        let History { committed, founded_after, .. } = self.histories.get_mut(&own).unwrap();
        for id in &ids[..=last] {
            if let Some((known, _)) = committed.get(id.index as usize) {
                assert_eq!(known, id, "a committed entry was replaced");
            } else {
                let previous = self.acknowledged[*founded_after..].last();
                assert!(previous.is_none_or(|(it, _)| *it == own), "a stale history has gone on");
                committed.push((*id, memory.term()));
                self.acknowledged.push((own, *id));
            }
        }
    }

    fn broadcast(&mut self, from: usize, body: &Body) {
        let Node { run_id, quorum, memory, .. } = &mut self.nodes[from];
        let request = (*run_id, quorum.send(memory.term(), self.now));
        for to in (0..self.nodes.len()).filter(|to| *to != from) {
            self.send(from, to, request, Some(body.clone()));
        }
    }

    fn send(&mut self, from: usize, to: usize, request: (u64, Sent), body: Option<Body>) {
        let term = self.nodes[from].memory.term();
        let history = self.nodes[from].memory.history();
        self.network.extend(body.map(|body| Message { from, to, history, term, request, body }));
    }
}

fn is_majority(nodes: impl Iterator<Item = usize>, log: &Contents) -> bool {
    let voters = voters(log);
    nodes.filter(|node| voters.contains(&name(*node))).count() > voters.len() / 2
}

fn follow(log: &mut Contents, leader: &Contents) {
    if leader.snapshot().last > log.snapshot().last {
        log.set_snapshot(leader.snapshot().clone());
        log.edits_to_meet_snapshot().into_iter().for_each(|edit| log.edit(edit));
    }
    for entry in leader.entries(log.purged().next_index()..u64::MAX) {
        if !log.holds(Some(entry.log_id)) {
            assert!(log.committed().next_index() <= entry.log_id.index, "a commit was undone");
            log.edit(Edit::Truncate(entry.log_id.index));
            log.edit(Edit::Append(vec![entry.clone()]));
        }
    }
    leader.committed().into_iter().for_each(|id| _ = log.commit(id));
}
