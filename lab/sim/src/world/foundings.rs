//! A storm in which operators found further histories, and do not keep the old nodes stopped.
//!
//! All histories share the same few machines, so addresses are reused, and a learner of one may
//! hold the disk of another. Each server has its own list of nodes, which nobody keeps up to date.

use std::rc::Rc;
use std::time::Duration;

use inforce_protocol::{ClockTrust, Origin, Position};
use strum::VariantArray;

use super::World;
use super::storm::BOTH_LANES;
use crate::clock::ms;
use crate::event::{Event, Proposal, ToNode};
use crate::judge::Verdict;
use crate::log::{HistoryId, Log, Snapshot};
use crate::node::Disk;
use crate::party::{NodeId, Nodes, Party, ServerId};
use crate::plan::{LONGEST_FAULT, Plan};
use crate::store::{Ledger, Model};
use crate::tally::Count;

/// How long `init` and `restore` let servers report to the empty nodes, at most.
const LISTENING: Duration = ms(4_000);

/// Long enough for news to pass from a new node to a cache, and from there to an old node.
const LONGEST_AFTERMATH: Duration = ms(14_000);

/// What an operator does with a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Founding {
    Restore,
    /// A restore that reaches only one of its nodes, and is then begun again.
    Interrupted,
    /// A forced `init`, which has no backup and so no ancestors.
    Init,
    Rehearsal,
}

/// The faults that matter only where there are several histories.
#[derive(Clone, Copy, Debug, VariantArray)]
enum Mishap {
    /// Every machine that is down starts, with whatever disk it has.
    NodesReturn,
    /// Most disks of one history are put back into their machines.
    OldDisksReturn,
    /// All the nodes of one history stop.
    HistoryStops,
    /// Some servers reach only one history's nodes, and those reach no others.
    HistoriesPart,
    NodeLosesDisk,
    ServerRestarts,
    ServerLosesDisk,
    ServerGetsNewSeeds,
    LearnerIsAdded,
}

impl<M: Model> World<M> {
    pub(super) fn foundings(&mut self, plan: &Plan) -> Verdict {
        self.follow_contacts();
        self.deal_clocks(&[ClockTrust::Steady, ClockTrust::Steady, ClockTrust::None]);
        for server in 0..self.servers.len() {
            self.servers[server].host.seeds = Some(self.any_seeds());
        }
        for station in self.stations() {
            self.stations[station.0].seeds = Some(self.any_seeds());
        }
        let mut mishaps = vec![Mishap::NodesReturn];
        for &mishap in Mishap::VARIANTS {
            mishaps.extend(std::iter::repeat_n(mishap, self.env.dice.pick(&[0, 1, 3])));
        }
        self.run_for(ms(1_000))?;
        for _ in 0..self.env.dice.pick(&[1, 2, 2, 3]) {
            self.suffer(plan, &mishaps, LONGEST_AFTERMATH / 2)?;
            let kinds =
                [Founding::Restore, Founding::Interrupted, Founding::Init, Founding::Rehearsal];
            let mut kind = kinds[self.env.dice.pick(&[0, 0, 0, 0, 1, 2, 3, 3])];
            loop {
                let roster = self.empty_some_nodes(kind);
                self.suffer(plan, &mishaps, LISTENING)?;
                self.found(kind, &roster);
                if std::mem::replace(&mut kind, Founding::Restore) != Founding::Interrupted {
                    break;
                }
            }
        }
        self.suffer(plan, &mishaps, LONGEST_AFTERMATH)?;
        self.tidy_up()
    }

    /// Lets faults strike for any time up to `longest`.
    fn suffer(&mut self, plan: &Plan, mishaps: &[Mishap], longest: Duration) -> Verdict {
        let end = self.env.now + self.env.dice.up_to(longest);
        while self.env.now < end {
            if !self.wait_and_maybe_strike(plan)? {
                let mishap = self.env.dice.pick(mishaps);
                self.befall(mishap);
            }
        }
        Ok(())
    }

    /// Starts the machines of a new history with empty disks. A rehearsal spares the roster's.
    fn empty_some_nodes(&mut self, kind: Founding) -> Nodes {
        let last = Rc::clone(self.env.log().last());
        let all = Nodes::from_iter(NodeId::all());
        let spare = &all - &last.roster;
        let pools = [&spare, &(&last.members - &last.roster), &last.roster, &all];
        let pool = self.env.dice.pick(&pools[..if kind == Founding::Rehearsal { 2 } else { 4 }]);
        let size = self.env.dice.pick(&[1, 3, 3, 5]);
        let roster = self.some_of(if pool.is_empty() { &spare } else { pool }, size);
        self.env.note(format_args!("OPERATOR: empties {roster:?} for a {kind:?}"));
        if kind != Founding::Rehearsal && self.env.dice.chance(0.5) {
            self.stop_history(last.history);
        }
        let is_learner = |node| last.members.contains(node) && !last.roster.contains(node);
        self.env.tally.add(Count::FoundingsOnLearners, roster.iter().any(is_learner).into());
        self.env.tally.add(Count::FoundingsOnVoters, (!roster.is_disjoint(&last.roster)).into());
        roster.iter().for_each(|&node| self.change_disk(node, Disk::default()));
        roster
    }

    /// The release comes sooner than H4 allows. That only gives more answers the chance to be stale,
    /// and the judge holds each party to H4's time for hearing in any case.
    fn found(&mut self, kind: Founding, roster: &Nodes) {
        let id = HistoryId(self.env.logs.len());
        let backup = self.any_backup(kind);
        let replaced = self.replaced_by(kind, &backup, roster);
        self.env
            .note(format_args!("OPERATOR: {kind:?} of {} founds {id} on {roster:?}", backup.entry));
        let writes = self.writes[backup.entry.history.0].iter();
        self.writes
            .push(writes.filter(|it| it.position <= backup.entry.position()).cloned().collect());
        let mut log = Log::restored(id, backup, self.env.dice.word(), roster, replaced);
        log.is_rehearsal = kind == Founding::Rehearsal;
        log.elect(self.env.dice.word());
        let first = Rc::clone(log.last());
        self.env.logs.push(log);
        let knows = self.env.knowledge_in(&first);
        self.env.note(format_args!("    {id} is {}: {knows:?}", first.head.history.origin()));
        for &node in
            roster.iter().take(if kind == Founding::Interrupted { 1 } else { roster.len() })
        {
            self.change_disk(node, Disk::joining(id));
            self.env.adopt(node, &first);
        }
        let count = match kind {
            Founding::Restore => Count::HistoriesRestored,
            Founding::Interrupted => return self.env.tally.count(Count::RestoresInterrupted),
            Founding::Init => Count::ForcedInits,
            Founding::Rehearsal => Count::Rehearsals,
        };
        self.env.tally.count(count);
        if kind != Founding::Rehearsal {
            self.env.current = id;
        }
        let delay = self.env.outage();
        self.env.after(delay, Event::Commit(id, Proposal::Release));
    }

    /// The state at any position of any real history.
    fn any_backup(&mut self, kind: Founding) -> Snapshot {
        let logs = Vec::from_iter(self.env.logs.iter().filter(|it| !it.is_rehearsal));
        let any = self.env.dice.pick(&logs);
        let log = if kind == Founding::Init {
            logs[0]
        } else {
            self.env.dice.pick(&[any, &self.env.logs[self.env.current.0]])
        };
        let first = log.at(Position::ZERO).position().0 + 1;
        let choice = first as usize..log.last().position().0 as usize + 1;
        let end = if kind == Founding::Init { first } else { self.env.dice.within(choice) as u64 };
        let mut ledger = M::Ledger::restore(log.backup.as_deref());
        ledger.apply((first..=end).map(Position).map(|at| (at, log.at(at).command.as_deref())));
        Snapshot { entry: Rc::clone(log.at(Position(end))), bytes: ledger.save() }
    }

    /// H1: the backup's ancestry, and what servers have reported to the empty nodes.
    fn replaced_by(&self, kind: Founding, backup: &Snapshot, roster: &Nodes) -> Vec<Origin> {
        let head = &backup.entry.head;
        let mut replaced = Vec::new();
        if kind != Founding::Init {
            replaced.extend(head.membership.replaced.iter().chain([&head.history.origin()]));
        }
        replaced.extend(roster.iter().flat_map(|node| self.env.disks[node.0].reported()));
        replaced
    }

    fn befall(&mut self, mishap: Mishap) {
        let history = HistoryId(self.env.dice.within(0..self.env.logs.len()));
        let node = NodeId(self.env.dice.within(0..NodeId::COUNT));
        let server = self.any_server();
        self.env.note(format_args!("FAULT: {mishap:?} ({history}, {node} or {server})"));
        match mishap {
            Mishap::NodesReturn => NodeId::all().for_each(|node| self.start_node(node)),
            Mishap::OldDisksReturn => self.put_disks_back(history),
            Mishap::HistoryStops => self.stop_history(history),
            Mishap::HistoriesPart => self.part(history),
            Mishap::NodeLosesDisk => {
                let history = self.env.disks[node.0].history;
                self.change_disk(node, history.map(Disk::joining).unwrap_or_default());
            }
            Mishap::ServerRestarts => self.restart_server(server),
            Mishap::ServerLosesDisk => {
                self.env.tally.count(Count::ServerDisksLost);
                self.restart_server(server);
                self.servers[server.0].host.empty_disk();
            }
            Mishap::ServerGetsNewSeeds => {
                let seeds = self.any_seeds();
                self.give_seeds(server, seeds);
            }
            Mishap::LearnerIsAdded => {
                let last = Rc::clone(self.env.log().last());
                self.env.log_mut().set_members(&last.members | &[node].into(), last.roster.clone());
                self.start_node(node);
                self.replicate(last.history);
            }
        }
    }

    fn put_disks_back(&mut self, history: HistoryId) {
        for (node, disk) in self.old_disks.clone() {
            if disk.history == Some(history) && self.env.dice.chance(0.8) {
                self.env.tally.count(Count::DisksPutBack);
                self.change_disk(node, disk);
            }
        }
    }

    fn part(&mut self, history: HistoryId) {
        self.env.tally.count(Count::PartitionsBetweenHistories);
        let (inside, outside): (Vec<_>, Vec<_>) =
            self.parties().into_iter().partition(|party| match party {
                Party::Node(node) => self.env.disks[node.0].history == Some(history),
                Party::Station(_) | Party::Server(_) => self.env.dice.chance(0.5),
            });
        let span = self.env.dice.up_to(2 * LONGEST_FAULT);
        self.cut(&inside, &outside, BOTH_LANES, span);
        self.cut(&outside, &inside, BOTH_LANES, span);
    }

    /// The least that must bring every server back: the current history gets its own machines, and
    /// is said to replace the other real ones, and each server and relay is told of one of its nodes. Old
    /// nodes and rehearsals run on.
    fn tidy_up(&mut self) -> Verdict {
        // A change of roster may still be on its way.
        self.run_for(LONGEST_FAULT)?;
        let last = Rc::clone(self.env.log().last());
        self.env.note(format_args!("OPERATOR: keeps {}", last.history));
        self.claim(&last.members);
        self.start_members();
        let others = self.env.logs.iter().filter(|it| it.id != last.history && !it.is_rehearsal);
        let others = others.map(Log::origin).collect();
        self.env.log_mut().amend(others);
        self.replicate(last.history);
        for server in (0..self.servers.len()).map(ServerId) {
            let seeds = self.servers[server.0].host.seeds.clone().unwrap_or_default();
            if seeds.is_disjoint(&last.roster) {
                let voter = self.some_of(&last.roster, 1);
                self.give_seeds(server, &seeds | &voter);
            }
        }
        for station in self.stations() {
            let voter = self.some_of(&last.roster, 1);
            let seeds = self.stations[station.0].seeds.get_or_insert_default();
            if seeds.is_disjoint(&last.roster) {
                seeds.extend(voter);
            }
        }
        Ok(())
    }

    /// Empties those of the machines that hold another history, and lets them join the current one.
    pub(super) fn claim(&mut self, nodes: &Nodes) {
        for &node in nodes {
            if self.env.disks[node.0].history != Some(self.env.current) {
                self.change_disk(node, Disk::joining(self.env.current));
            }
        }
    }

    fn change_disk(&mut self, node: NodeId, disk: Disk) {
        self.env.note(format_args!("    {node} gets a disk of {:?}", disk.history));
        self.nodes[node.0].crash(&mut self.env);
        let old = std::mem::replace(&mut self.env.disks[node.0], disk);
        self.old_disks.retain(|(from, it)| (*from, it.history) != (node, old.history));
        self.old_disks.push((node, old));
        self.start_node(node);
    }

    fn start_node(&mut self, node: NodeId) {
        self.env.after(Duration::ZERO, Event::Node(node, ToNode::Start));
    }

    fn stop_history(&mut self, history: HistoryId) {
        self.env.note(format_args!("    the nodes of {history} stop"));
        for node in NodeId::all() {
            if self.runs(node, history) {
                self.nodes[node.0].crash(&mut self.env);
            }
        }
    }

    fn restart_server(&mut self, server: ServerId) {
        self.servers[server.0].crash();
        self.servers[server.0].host.start_after(&mut self.env, Duration::ZERO);
    }

    fn give_seeds(&mut self, server: ServerId, seeds: Nodes) {
        self.env.note(format_args!("    {server} is given {seeds:?}"));
        self.restart_server(server);
        self.servers[server.0].host.change_seeds(seeds);
    }

    /// Some or all of the roster, and perhaps other machines.
    fn any_seeds(&mut self) -> Nodes {
        let last = Rc::clone(self.env.log().last());
        let voters = self.env.dice.pick(&[1, NodeId::COUNT, NodeId::COUNT]);
        let others = self.env.dice.pick(&[0, 0, 2, NodeId::COUNT]);
        &self.some_of(&last.roster, voters) | &self.some_of(&NodeId::all().collect(), others)
    }

    fn some_of(&mut self, pool: &Nodes, most: usize) -> Nodes {
        let mut nodes = Vec::from_iter(pool.iter().copied());
        while nodes.len() > most {
            nodes.swap_remove(self.env.dice.within(0..nodes.len()));
        }
        nodes.into_iter().collect()
    }
}
