//! The repair's [`World`] on the toy Raft.

use super::*;

/// How many turns a repair waits for the leader's commit.
const COMMIT_TURNS: usize = 8;

pub(super) struct Shared {
    pub(super) cluster: Cluster,
    pub(super) random: StdRng,
    /// The nodes on one side of a partition.
    pub(super) cut_off: BTreeSet<usize>,
    /// The nodes that are down.
    pub(super) dead: BTreeSet<usize>,
    /// What a seed that is no member always reports.
    pub(super) spare: Option<Report>,
}

impl Shared {
    pub(super) fn are_connected(&self, one: usize, other: usize) -> bool {
        self.cut_off.contains(&one) == self.cut_off.contains(&other)
            && self.dead.is_disjoint(&[one, other].into())
    }
}

pub(super) struct Simulated {
    pub(super) node: usize,
    pub(super) shared: Rc<RefCell<Shared>>,
    pub(super) copy: Contents,
}

/// Lets anything else happen.
async fn turn() {
    futures_util::pending!();
}

impl Simulated {
    fn start_copy(&mut self, history: HistoryId, snapshot: crate::disk::Header) {
        self.copy = Contents::default();
        self.copy.edit(Edit::Join(history));
        snapshot.last.into_iter().for_each(|last| self.copy.edit(Edit::Purge(last)));
        self.copy.set_snapshot(snapshot);
    }

    /// A peer is read at one moment, and its answer used at a later one.
    async fn call<T>(
        &self,
        peer: NodeName,
        serve: impl FnOnce(&mut Shared, usize) -> Option<T>,
    ) -> Option<T> {
        turn().await;
        let shared = &mut *self.shared.borrow_mut();
        let peer = (0..shared.cluster.nodes.len()).find(|node| name(*node) == peer)?;
        shared.are_connected(self.node, peer).then(|| serve(shared, peer))?
    }

    fn change(&mut self, side: Side, change: impl FnOnce(&mut Contents)) {
        match side {
            Side::Own => change(&mut self.shared.borrow_mut().cluster.nodes[self.node].memory),
            Side::Copy => change(&mut self.copy),
        }
    }
}

impl World for Simulated {
    async fn ask(&mut self, peers: &Addresses) -> BTreeMap<NodeName, Report> {
        let mut peers: Vec<_> = peers.keys().copied().collect();
        peers.shuffle(&mut self.shared.borrow_mut().random);
        let mut heard = BTreeMap::new();
        for peer in peers {
            let report = self.call(peer, |Shared { cluster, .. }, peer| {
                let Node { run_id, memory, answered, joins, .. } = &cluster.nodes[peer];
                let leads = cluster.leads(peer);
                let integrity = Integrity::of(memory, cluster.nodes[peer].expected());
                Some(Report {
                    leads,
                    integrity,
                    answered: *answered,
                    joins: *joins,
                    ..Report::new(*run_id, memory)
                })
            });
            heard.extend(report.await.map(|report| (peer, report)));
        }
        turn().await;
        heard.extend(self.shared.borrow().spare.clone().map(|it| (name(disasters::SPARE), it)));
        heard
    }

    async fn commit_elsewhere(
        &mut self,
        leader: &NodeAddress,
        history: HistoryId,
    ) -> Option<LogId> {
        let is_known = self.shared.borrow().cluster.histories.contains_key(&history);
        assert!(is_known, "a node follows a stray leader");
        let append = |Shared { cluster, .. }: &mut Shared, peer: usize| {
            let is_kin = cluster.nodes[peer].memory.history() == Some(history);
            is_kin.then(|| cluster.append(peer, None))?
        };
        let id = self.call(leader.name, append).await?;
        for _ in 0..COMMIT_TURNS {
            turn().await;
            let committed = &self.shared.borrow().cluster.histories[&history].committed;
            if committed.get(id.index as usize).is_some_and(|(known, _)| *known == id) {
                return Some(id);
            }
        }
        None
    }

    async fn fetch(&mut self, peer: &NodeAddress, after: Option<LogId>) -> Option<Piece> {
        let cut = |shared: &mut Shared, peer: usize| {
            let bytes = shared.random.random_range(0..500);
            Some(Piece::cut(&shared.cluster.nodes[peer].memory, after, bytes))
        };
        self.call(peer.name, cut).await
    }

    async fn begin_copy(
        &mut self,
        peer: &NodeAddress,
        history: HistoryId,
    ) -> io::Result<Option<u64>> {
        let read = |shared: &mut Shared, peer: usize| {
            let log = &shared.cluster.nodes[peer].memory;
            (log.history() == Some(history)).then(|| (log.snapshot().clone(), log.term()))
        };
        let Some((snapshot, term)) = self.call(peer.name, read).await else { return Ok(None) };
        self.start_copy(history, snapshot);
        Ok(Some(term))
    }

    async fn begin_copy_of_own(&mut self) -> io::Result<()> {
        let (history, snapshot) = self.read(Side::Own, |it| (it.history(), it.snapshot().clone()));
        self.start_copy(history.unwrap(), snapshot);
        turn().await;
        Ok(())
    }

    async fn swap_in_copy(&mut self) -> io::Result<()> {
        let copy = std::mem::take(&mut self.copy);
        self.change(Side::Own, |own| *own = copy);
        self.shared.borrow_mut().cluster.sync(self.node);
        turn().await;
        Ok(())
    }

    fn read<T>(&self, side: Side, read: impl FnOnce(&Contents) -> T) -> T {
        match side {
            Side::Own => read(&self.shared.borrow().cluster.nodes[self.node].memory),
            Side::Copy => read(&self.copy),
        }
    }

    fn write(&mut self, side: Side, edit: Edit) {
        self.change(side, |log| log.edit(edit));
    }

    fn commit(&mut self, side: Side, id: LogId) {
        self.change(side, |log| _ = log.commit(id));
    }

    async fn sync(&mut self, side: Side) -> io::Result<()> {
        turn().await;
        if side == Side::Own {
            self.shared.borrow_mut().cluster.sync(self.node);
        }
        Ok(())
    }

    fn watermark(&self) -> Option<Watermark> {
        self.shared.borrow().cluster.nodes[self.node].expected()
    }

    async fn keep_watermark(&mut self) -> io::Result<()> {
        self.shared.borrow_mut().cluster.nodes[self.node].keeps_watermark = true;
        Ok(())
    }

    fn now(&self) -> Duration {
        self.shared.borrow().cluster.now
    }

    fn excused(&self) -> BTreeSet<NodeName> {
        self.shared.borrow().cluster.nodes[self.node].excused.clone()
    }

    fn joins(&self) -> Option<HistoryId> {
        self.shared.borrow().cluster.nodes[self.node].joins
    }

    async fn answer_ballots(&mut self) -> io::Result<()> {
        self.shared.borrow_mut().cluster.answer_ballot(self.node);
        Ok(())
    }

    fn to_found(&self) -> Option<HistoryId> {
        self.shared.borrow_mut().cluster.nodes[self.node].to_found.take()
    }

    fn excused_at_ms(&self) -> u64 {
        self.now().as_millis() as u64
    }

    fn foresee(&mut self, _: Attendance) {}

    fn announce(&mut self, _: Phase) {}

    async fn back_off(&mut self) {
        turn().await;
    }
}
