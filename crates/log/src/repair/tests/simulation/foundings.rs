//! Skips and excuses that are interrupted at any step, among nodes that die, return and are parked,
//! and disks that go back. The operator's clock is any, so it orders nothing.

use super::*;
use crate::recovery::ballot::Ballot;
use crate::recovery::excuse::{VoterLog, check_logs};
use crate::repair::tests::toy_raft::Role;
use crate::types::Vote;

const ACTS: usize = 40;

/// Enough for a repair that has to rule out a leader, and for an election.
const SETTLING_ROUNDS: usize = 60;

/// Each refusal names one log to move away, so a way out takes several commands.
const COMMANDS: usize = 12;

#[derive(Clone, Copy, PartialEq)]
enum Command {
    Skip,
    ForcedExcuse,
}

impl Simulation {
    fn node<T>(&self, node: usize, act: impl FnOnce(&mut Node) -> T) -> T {
        self.cluster(|cluster| act(&mut cluster.nodes[node]))
    }

    fn is_up(&self, node: usize) -> bool {
        !self.shared.borrow().dead.contains(&node)
    }

    fn up(&self) -> Vec<usize> {
        (0..self.size).filter(|it| self.is_up(*it)).collect()
    }

    /// The nodes that the operator reaches.
    fn reached(&self) -> Vec<usize> {
        self.up().into_iter().filter(|it| !self.shared.borrow().cut_off.contains(it)).collect()
    }

    fn leader(&self) -> Option<usize> {
        self.reached().into_iter().find(|it| self.cluster(|cluster| cluster.leads(*it)))
    }

    fn kill(&mut self, node: usize) {
        self.restart(node);
        self.held.remove(&node);
        self.shared.borrow_mut().dead.insert(node);
    }

    fn revive(&mut self, node: usize) {
        if self.shared.borrow_mut().dead.remove(&node) {
            self.restart(node);
        }
    }

    /// As after crashes on one entry.
    fn park(&mut self, node: usize) {
        self.node(node, |it| {
            it.was_parked = true;
            if Integrity::of(&it.disk, it.watermark) != Integrity::KnownBad {
                it.watermark = Some(Watermark::PARKED);
            }
        });
        self.restart(node);
        self.held.insert(node);
    }

    /// An excuse beside a disk that is old unnoticed is outside the assumptions.
    fn withdraw_excuses(&mut self) {
        (0..self.size).for_each(|node| self.node(node, |it| it.excused.clear()));
    }

    fn power_cycle(&mut self, node: usize) {
        if self.bad.contains(&node) {
            self.withdraw_excuses();
        }
        self.reboot(node);
    }

    /// At most one disk is old at a time, and its copy may have been taken while the node was
    /// parked. In a cluster of 5, a second may be empty.
    fn spoil_disk(&mut self, node: usize) {
        if self.bad.is_empty() {
            self.withdraw_excuses();
            let was_parked = self.random.random_bool(0.3);
            self.node(node, |it| it.was_parked = was_parked);
            self.roll_back(node);
        } else if self.bad.len() < (self.size - 1) / 2 {
            self.move_disk_away(node);
        }
    }

    fn move_disk_away(&mut self, node: usize) {
        self.node(node, |it| it.disk = Contents::default());
        self.node(node, |it| it.was_parked = false);
        self.bad.insert(node);
        self.held.remove(&node);
        self.restart(node);
    }

    /// Lets the nodes that are up repair, elect and commit, for a while.
    fn settle(&mut self, rounds: usize) {
        let up = self.up();
        let first = self.random.random_range(0..self.size);
        for &node in up.iter().cycle().skip(first).take(rounds) {
            self.tick(1);
            up.iter().for_each(|&node| self.repair(node));
            let history = self.node(node, |it| it.memory.history());
            let side: Vec<_> =
                (0..self.size).filter(|it| self.shared.borrow().are_connected(node, *it)).collect();
            let is_led = self.cluster(|cluster| {
                let leads = |it: &usize| cluster.leads(*it) && *it != node;
                side.iter().any(|it| leads(it) && cluster.nodes[*it].memory.history() == history)
            });
            if !is_led {
                let requests = self.requests(node);
                self.flood(requests);
            }
            self.cluster(|cluster| cluster.compact(node));
        }
        self.lapse();
    }

    /// D7 for a leader that gets no reply at all, which the toy would not notice.
    fn lapse(&mut self) {
        let running: Vec<_> =
            self.up().into_iter().filter(|it| !self.repairs.contains_key(it)).collect();
        let logs = self.logs(&running);
        for node in running {
            self.node(node, |it| {
                let kin = logs.iter().filter(|(history, ..)| Some(*history) == it.memory.history());
                if kin.count() <= self.size / 2 {
                    it.role = Role::Follower;
                }
            });
        }
    }

    /// Chance seldom builds this: the holders of the latest history die, and all others return.
    fn go_on_without_the_founder(&mut self) {
        let logs = self.logs(&Vec::from_iter(0..self.size));
        let latest = logs.iter().map(|(history, ..)| *history).max();
        let holds = |node: &usize| self.node(*node, |it| it.memory.history() == latest);
        let nodes = 0..self.size;
        let (holders, others): (Vec<_>, Vec<_>) = nodes.partition(holds);
        if holders.len() < others.len() {
            holders.into_iter().for_each(|node| self.kill(node));
            others.into_iter().for_each(|node| self.revive(node));
            self.held.clear();
            self.excuse();
            self.settle(SETTLING_ROUNDS);
        }
    }

    fn is_any_disk_old_unnoticed(&self) -> bool {
        let is_noticed =
            |it: &mut Node| Integrity::of(&it.disk, it.expected()) == Integrity::KnownBad;
        self.bad.iter().any(|node| !self.node(*node, is_noticed))
    }

    fn excuse(&mut self) {
        if !self.is_any_disk_old_unnoticed() {
            let dead: BTreeSet<_> = self.shared.borrow().dead.iter().copied().map(name).collect();
            self.up().into_iter().for_each(|node| self.node(node, |it| it.excused = dead.clone()));
        }
    }

    fn logs(&self, nodes: &[usize]) -> Vec<VoterLog> {
        let log = |node: &usize| {
            self.node(*node, |it| Some((it.memory.history()?, it.memory.last(), name(*node))))
        };
        nodes.iter().filter_map(log).collect()
    }

    /// The last commit, if a history that is founded from `source` would lack it.
    fn lost_by(&self, (source, last, _): VoterLog) -> Option<(HistoryId, LogId)> {
        self.cluster(|cluster| {
            let since = &cluster.acknowledged[cluster.histories[&source].founded_after..];
            since.last().copied().filter(|(history, id)| *history != source || Some(*id) > last)
        })
    }

    /// Between two steps of a command. False if the command gets no further.
    fn goes_on(&mut self, risk: f64) -> bool {
        while self.random.random_bool(risk) {
            self.fault();
        }
        !self.random.random_bool(risk)
    }

    /// Gives `node` the time to do what it was asked, unless it is down or restarts.
    fn obeys(&mut self, node: usize, has_obeyed: impl Fn(&Node) -> bool) -> bool {
        for _ in 0..SETTLING_ROUNDS {
            if self.is_up(node) && !self.node(node, |it| has_obeyed(it)) {
                self.repair(node);
            }
        }
        self.is_up(node) && self.node(node, |it| has_obeyed(it))
    }

    /// Stops the voters that run, and returns the ballot and its founder unless it is refused.
    fn propose(&mut self, command: Command, voters: &[usize]) -> Option<(Ballot, usize)> {
        let logs = self.logs(voters);
        check_logs(&logs).ok().filter(|()| voters.len() > self.size / 2)?;
        let best @ (source, last, founder) = *logs.iter().max()?;
        if let Some((history, id)) = self.lost_by(best) {
            let is_held = logs.iter().any(|(it, last, _)| *it == history && *last >= Some(id));
            let is_any_bad = voters.iter().any(|it| self.bad.contains(it));
            assert!(is_any_bad && !is_held, "a founding gives up a commit for no reason");
        }
        for &node in voters {
            if command == Command::Skip && !self.held.contains(&node) {
                self.park(node);
            } else if !self.repairs.contains_key(&node) {
                self.node(node, |it| it.was_parked = true);
                self.restart(node);
            }
        }
        let now = self.cluster(|cluster| cluster.now.as_millis() as u64);
        let generation = self.random.random_range(0..=2 * now).max(source.generation + 1);
        let random = self.random.random::<u32>().into();
        let history = HistoryId { generation, random, parent: Some(source.random) };
        let terms = voters.iter().map(|node| self.node(*node, |it| it.memory.term()));
        let ballot = terms.fold(Ballot { history, source: Some(source), last }, Ballot::above);
        Some((ballot, (0..self.size).find(|it| name(*it) == founder)?))
    }

    /// Each step has this `risk` of a fault, and of an interruption.
    fn found(&mut self, command: Command, risk: f64) -> Option<()> {
        let voters = self.reached();
        voters.iter().for_each(|&node| self.cluster(|cluster| cluster.sync(node)));
        let (ballot, founder) = self.propose(command, &voters)?;
        let history = Some(ballot.history);
        let run_id = self.node(founder, |it| it.run_id);
        let has_voted = |it: &Node| it.voted_for == history;
        let asked_after = self.cluster(|cluster| cluster.acknowledged.len());
        for &node in &voters {
            self.goes_on(risk / 3.0).then_some(())?;
            self.node(node, |it| it.ballot = Some(ballot));
            self.obeys(node, has_voted).then_some(())?;
        }
        self.goes_on(risk).then_some(())?;
        if command == Command::Skip {
            // The founder itself asks for the votes, so a restart ends the skip.
            let is_same_run = self.node(founder, |it| it.run_id) == run_id;
            (self.held.contains(&founder) && is_same_run).then_some(())?;
            self.cluster(|cluster| cluster.refound(founder, ballot.history));
            self.held.remove(&founder);
        } else {
            self.node(founder, |it| it.to_found = history);
            let has_founded = self.obeys(founder, |it| it.memory.history() == history);
            self.node(founder, |it| it.to_found = None);
            has_founded.then_some(())?;
        }
        // The operator has given up nothing that was committed while the command ran.
        self.cluster(|it| {
            it.histories.get_mut(&ballot.history).unwrap().founded_after = asked_after
        });
        let absent: BTreeSet<_> =
            (0..self.size).filter(|it| !voters.contains(it)).map(name).collect();
        for node in voters {
            self.goes_on(risk).then_some(())?;
            if command == Command::Skip {
                self.held.remove(&node);
            } else if self.repairs.contains_key(&node) && self.node(node, |it| has_voted(it)) {
                self.node(node, |it| it.joins = history);
                self.node(node, |it| it.excused = absent.clone());
            }
        }
        Some(())
    }

    /// Neither command runs beside a leader, so that dies first.
    fn interrupt(&mut self, command: Command) {
        while let Some(leader) = self.leader() {
            self.kill(leader);
        }
        self.found(command, 0.3);
    }

    fn fault(&mut self) {
        type Event = fn(&mut Simulation, usize);
        let events: [(u32, Event); 15] = [
            (4, Self::kill),
            (10, Self::revive),
            (3, Self::restart),
            (3, |run, _| run.partition()),
            (2, Self::power_cycle),
            (2, |run, _| (0..run.size).for_each(|node| run.power_cycle(node))),
            (1, Self::park),
            (1, |run, _| run.up().into_iter().for_each(|node| run.park(node))),
            (3, |run, _| run.held.clear()),
            (3, Self::back_up),
            (2, Self::spoil_disk),
            (3, |run, _| run.excuse()),
            (6, |run, _| run.go_on_without_the_founder()),
            (6, |run, node| run.settle(1 + 3 * node)),
            (8, |run, _| run.settle(SETTLING_ROUNDS)),
        ];
        let (_, event) = events.choose_weighted(&mut self.random, |(weight, _)| *weight).unwrap();
        let node = self.random.random_range(0..self.size);
        event(self, node);
    }

    /// Does what a refusal says: the latest log is the wrong one if the cluster has worked since.
    fn heed_a_refusal(&mut self) {
        let logs = self.logs(&self.up());
        let Some(&best) = logs.iter().max().filter(|_| check_logs(&logs).is_err()) else { return };
        let is_stale = self.lost_by(best).is_some_and(|(history, _)| history != best.0);
        let wrong = logs.iter().find(|(history, ..)| (*history == best.0) == is_stale);
        let wrong = (0..self.size).find(|node| Some(name(*node)) == wrong.map(|it| it.2));
        self.move_disk_away(wrong.unwrap());
    }

    /// With every node up, an operator who does what the nodes say gets one working cluster.
    fn find_a_way_out(&mut self) {
        self.isolate(&[]);
        (0..self.size).for_each(|node| self.revive(node));
        self.held.clear();
        for _ in 0..COMMANDS {
            self.settle(3 * SETTLING_ROUNDS);
            let history_of = |run: &Self, node| run.node(node, |it| it.memory.history());
            let led = self.leader().map(|leader| history_of(self, leader));
            let stray =
                (0..self.size).find(|node| led.is_some_and(|it| it != history_of(self, *node)));
            match stray {
                None if led.is_some() && self.repairs.is_empty() => return self.calm(),
                Some(node) if self.repairs.contains_key(&node) => self.move_disk_away(node),
                Some(node) => self.restart(node),
                None if self.found(Command::ForcedExcuse, 0.0).is_none() => self.heed_a_refusal(),
                None => {}
            }
        }
        panic!("there is no way out");
    }
}

#[test]
fn no_interrupted_founding_loses_a_commit_and_each_has_a_way_out() {
    let mut stale = 0;
    // Clusters of 3 and of 5, since the voters never change here.
    let seeds = (0..seeds() / 2).filter(|seed| seed % 3 != 1);
    for seed in seeds.clone() {
        let outcome = catch_unwind(|| {
            let mut run = Simulation::new(seed);
            run.calm();
            for _ in 0..ACTS {
                match run.random.random_range(0..12) {
                    0 => run.interrupt(Command::Skip),
                    1 => run.interrupt(Command::ForcedExcuse),
                    _ => run.fault(),
                }
            }
            let logs = run.logs(&Vec::from_iter(0..run.size));
            let is_stale = |log: &VoterLog| run.lost_by(*log).is_some_and(|(it, _)| it < log.0);
            let has_stale_founder = logs.iter().any(is_stale);
            run.find_a_way_out();
            has_stale_founder
        });
        stale += usize::from(outcome.unwrap_or_else(|_| panic!("seed {seed} fails")));
    }
    println!("{} seeds, {stale} with a stale founder", seeds.clone().count());
    assert!(stale * 10 > seeds.count(), "too few founders were left behind to prove anything");
}

/// Otherwise the history that it joins could commit in terms below a later founding's.
#[test]
fn a_node_takes_its_vote_along_to_another_history_of_its_lineage() {
    let mut run = Simulation::new(0);
    run.calm();
    run.kill(2);
    run.found(Command::ForcedExcuse, 0.0).unwrap();
    run.settle(SETTLING_ROUNDS);
    let term = 1 << 40;
    run.node(2, |it| it.disk.edit(Edit::Vote(Vote::new(term, name(2)))));
    run.revive(2);
    run.find_a_way_out();
    assert!(run.node(2, |it| it.memory.last().unwrap().leader_id.term) > term);
}
