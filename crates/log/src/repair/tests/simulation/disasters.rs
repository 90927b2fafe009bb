//! Torn logs, disks and nodes of other histories, and the loss of a majority with its ways out.

use openraft::EntryPayload;

use super::*;
use crate::repair::tests::toy_raft::HISTORY;
use crate::types::{Entry, Vote, log_id};

/// A seed of every node in these runs, which leads a rehearsal of its own.
pub(super) const SPARE: usize = 9;

/// Long enough for any repair that is going to end.
const WAITING_ROUNDS: usize = 100;

/// A log of `length` entries in `term`, of another history than the cluster's.
fn foreign_log(history: HistoryId, nodes: &[usize], term: u64, length: u64) -> Contents {
    let mut log = Contents::default();
    log.edit(Edit::Join(history));
    log.edit(Edit::Vote(Vote::new(term, name(nodes[0]))));
    for index in 0..length {
        let payload = EntryPayload::Membership(membership(nodes.iter().copied().map(name)));
        log.edit(Edit::Append(vec![Entry { log_id: log_id(term, index), payload }]));
    }
    log
}

pub(super) fn rehearsal() -> Report {
    let history = HistoryId { generation: u64::MAX, ..HISTORY };
    Report { leads: true, ..Report::new(1, &foreign_log(history, &[SPARE], u64::MAX / 2, 1)) }
}

impl Simulation {
    fn shuffled_voters(&mut self) -> Vec<usize> {
        self.calm();
        let voters = self.cluster(|cluster| {
            voters(cluster.nodes.iter().map(|it| &it.memory).max_by_key(|it| it.last()).unwrap())
        });
        let mut nodes: Vec<_> = (0..self.size).filter(|it| voters.contains(&name(*it))).collect();
        nodes.shuffle(&mut self.random);
        nodes
    }

    /// Lets the nodes on the larger side commit, if they can.
    fn go_on_without(&mut self, side: &[usize]) {
        self.isolate(side);
        for node in (0..self.size).filter(|it| !side.contains(it)).cycle().take(WAITING_ROUNDS) {
            self.tick(1);
            (0..self.size).for_each(|node| self.repair(node));
            let requests = self.requests(node);
            self.flood(requests);
            let is_led = self.cluster(|cluster| cluster.leads(node));
            if is_led && self.repairs.keys().all(|it| side.contains(it)) {
                let requests = self.requests(node);
                return self.flood(requests);
            }
        }
    }

    /// A minority misses some commits, and power fails while the others write.
    fn tear_logs(&mut self) {
        let nodes = self.shuffled_voters();
        let (stale, rest) = nodes.split_at((nodes.len() - 1) / 2);
        self.go_on_without(stale);
        for &node in rest {
            self.cluster(|cluster| cluster.nodes[node].disk.set_torn(true));
        }
        (0..self.size).for_each(|node| self.reboot(node));
    }

    /// One disk is that of a trial on the same machines, whose log ids may be any.
    fn bring_back_a_trial(&mut self) {
        let nodes = self.shuffled_voters();
        let term = self.cluster(|cluster| cluster.nodes[nodes[0]].disk.term());
        let term = term + self.random.random_range(0..3);
        let trial = HistoryId { generation: HISTORY.generation - 1, ..HISTORY };
        let log = foreign_log(trial, &nodes, term, self.random.random_range(1..60));
        self.replace_disk(nodes[0], log);
        for node in 0..self.size {
            match self.random.random_range(0..3) {
                0 => self.reboot(node),
                1 => self.restart(node),
                _ => {}
            }
        }
    }

    /// A minority misses some commits. All the others are then emptied, or rolled back beneath
    /// their watermarks, and no node may go on. Returns the disks that they had.
    fn lose_a_majority(&mut self) -> BTreeMap<usize, Contents> {
        let nodes = self.shuffled_voters();
        let (stale, rest) = nodes.split_at((nodes.len() - 1) / 2);
        let disks =
            |run: &Self| run.cluster(|it| Vec::from_iter(it.nodes.iter().map(|n| n.disk.clone())));
        let old = disks(self);
        self.go_on_without(stale);
        let good = disks(self);
        for &node in rest {
            let is_shown = old[node].last() < good[node].last() && self.random.random();
            let bad = if is_shown { old[node].clone() } else { Contents::default() };
            self.cluster(|cluster| cluster.nodes[node].disk = bad);
        }
        (0..self.size).for_each(|node| self.restart(node));
        self.go_on_without(&[]);
        assert!(nodes.iter().all(|it| self.repairs.contains_key(it)), "a repair has ended");
        rest.iter().map(|&node| (node, good[node].clone())).collect()
    }

    fn put_disks_back(&mut self) {
        for (node, disk) in self.lose_a_majority() {
            self.cluster(|cluster| cluster.nodes[node].disk = disk);
            self.restart(node);
        }
    }

    /// The best log that is left founds a new history, without one node. That node then returns
    /// with its good disk, whose log is higher than the founder's was.
    fn force_an_excuse(&mut self) {
        let (gone, good) = self.lose_a_majority().pop_first().unwrap();
        (0..self.size).for_each(|node| self.restart(node));
        let history = HistoryId { generation: HISTORY.generation + 1, ..HISTORY };
        self.cluster(|cluster| {
            let others = || (0..self.size).filter(|it| *it != gone);
            let founder = others().max_by_key(|it| cluster.nodes[*it].disk.last()).unwrap();
            // From now on no node may run in the old history.
            cluster.histories.clear();
            cluster.network.clear();
            cluster.refound(founder, history);
            for node in others() {
                cluster.nodes[node].excused.insert(name(gone));
                cluster.nodes[node].joins = Some(history);
            }
        });
        self.shared.borrow_mut().dead.insert(gone);
        self.repairs.remove(&gone);
        self.calm();
        self.shared.borrow_mut().dead.clear();
        self.cluster(|cluster| cluster.nodes[gone].disk = good);
        (0..self.size).for_each(|node| self.reboot(node));
    }
}

#[test]
fn no_disaster_loses_a_commit_unasked_and_each_has_a_way_out() {
    let disasters: [fn(&mut Simulation); 3] =
        [Simulation::tear_logs, Simulation::bring_back_a_trial, Simulation::put_disks_back];
    for seed in 0..seeds() / 5 {
        let outcome = catch_unwind(|| {
            let mut run = Simulation::beside(seed, Some(rehearsal()));
            run.calm();
            run.storm();
            for _ in 0..3 {
                disasters.choose(&mut run.random).unwrap()(&mut run);
            }
            // Where the voters change, one that is left may be no voter.
            if run.size != 4 {
                run.force_an_excuse();
            }
            run.calm();
        });
        outcome.unwrap_or_else(|_| panic!("seed {seed} fails"));
    }
}
