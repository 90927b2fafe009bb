//! The repair's I/O in a running node: [`World`] on real links and the real disk.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use inforce_link::NodeAddress;
use inforce_protocol::NodeName;
use tokio::time::{sleep, timeout};

use super::{Attendance, Outcome, Piece, Repair, Report, Side, World};
use crate::clock::since_boot;
use crate::disk::{Contents, DataDir, Disk, Edit, Watermark, off_thread};
use crate::history::HistoryId;
use crate::leader::LeaderRequest;
use crate::net::{Reply, Request, RpcClient, fetch_snapshot};
use crate::run::Run;
use crate::types::{Addresses, LogId, addresses, node_address};
use crate::{Phase, Standing};

/// A peer that freezes delays a round by this much.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// A machine without power refuses no connection, and delays every round by this much. The dial goes
/// on meanwhile, so a peer that is only far away is heard in a later round.
const DIAL_WAIT: Duration = Duration::from_millis(100);

/// A leader that needs this node for a majority would never answer.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);

const BACKOFF: Duration = Duration::from_millis(50);

/// Repairs `disk`, and returns it or the copy that has replaced it.
pub(crate) async fn run(run: &Arc<Run>, dir: &DataDir, disk: Disk) -> io::Result<(Outcome, Disk)> {
    let world = Live { run, dir, own: disk, copy: None, clients: BTreeMap::new() };
    let seeds = addresses(&run.config.seeds);
    let mut repair = Repair { name: run.name, run_id: run.id, seeds, world };
    let outcome = repair.run().await?;
    repair.world.discard_copy().await?;
    if outcome == Outcome::Repaired {
        let run = run.clone();
        let disk = repair.world.own.clone();
        run.history.get_or_init(|| disk.contents().history().expect("a target has a history"));
        off_thread(move || disk.forget_tear().and_then(|()| run.memory.note_repair())).await?;
    }
    Ok((outcome, repair.world.own))
}

struct Live<'a> {
    run: &'a Arc<Run>,
    dir: &'a DataDir,
    own: Disk,
    copy: Option<Disk>,
    clients: BTreeMap<NodeAddress, RpcClient>,
}

impl Live<'_> {
    fn client(&mut self, peer: &NodeAddress) -> &RpcClient {
        self.clients.entry(peer.clone()).or_insert_with(|| self.run.client(peer.clone()))
    }

    fn disk(&self, side: Side) -> &Disk {
        match side {
            Side::Own => &self.own,
            Side::Copy => self.copy.as_ref().expect("a copy is begun before it is used"),
        }
    }

    async fn discard_copy(&mut self) -> io::Result<()> {
        let Some(copy) = self.copy.take() else { return Ok(()) };
        let dir = self.dir.clone();
        off_thread(move || {
            copy.close();
            dir.tidy()
        })
        .await
    }
}

impl World for Live<'_> {
    async fn ask(&mut self, peers: &Addresses) -> BTreeMap<NodeName, Report> {
        let calls = peers.iter().map(|peer| {
            let client = self.client(&node_address(peer));
            let limit = if client.is_connected() { REPORT_TIMEOUT } else { DIAL_WAIT };
            timeout(limit, client.call(Request::Report))
        });
        let replies = join_all(calls).await;
        let reports = peers.keys().zip(replies).filter_map(|(name, reply)| match reply {
            Ok(Ok(Reply::Report(report))) => Some((*name, report)),
            _ => None,
        });
        reports.collect()
    }

    async fn commit_elsewhere(
        &mut self,
        leader: &NodeAddress,
        history: HistoryId,
    ) -> Option<LogId> {
        let client = self.run.client_in(Some(history), leader.clone());
        let barrier = client.call(Request::Leader(LeaderRequest::Append(vec![None])));
        match timeout(COMMIT_TIMEOUT, barrier).await {
            Ok(Ok(Reply::Executed(Ok(done)))) => done.id,
            _ => None,
        }
    }

    async fn fetch(&mut self, peer: &NodeAddress, after: Option<LogId>) -> Option<Piece> {
        match self.client(peer).call(Request::Entries { after }).await {
            Ok(Reply::Entries(piece)) => Some(piece),
            _ => None,
        }
    }

    async fn begin_copy(
        &mut self,
        peer: &NodeAddress,
        history: HistoryId,
    ) -> io::Result<Option<u64>> {
        self.discard_copy().await?;
        let dir = self.dir.clone();
        let copy = self.copy.insert(off_thread(move || dir.begin_copy()).await?).clone();
        let fetched = fetch_snapshot(self.run.client(peer.clone()), copy.clone()).await?;
        let Some(fetched) = fetched.filter(|it| it.history == Some(history)) else {
            return Ok(None);
        };
        copy.write(Edit::Join(history));
        if let Some(snapshot) = fetched.snapshot {
            copy.start_from(snapshot).await?;
        }
        Ok(Some(fetched.term))
    }

    async fn begin_copy_of_own(&mut self) -> io::Result<()> {
        self.discard_copy().await?;
        let dir = self.dir.clone();
        let copy = self.copy.insert(off_thread(move || dir.begin_copy()).await?).clone();
        let history = self.own.contents().history().expect("it is of the target's history");
        copy.write(Edit::Join(history));
        copy.start_as(&self.own).await
    }

    async fn swap_in_copy(&mut self) -> io::Result<()> {
        let old = self.own.clone();
        let copy = self.disk(Side::Copy).clone();
        let dir = self.dir.clone();
        let swapping = off_thread(move || {
            old.close();
            dir.swap_in(&copy)
        });
        self.own = swapping.await?;
        self.copy = None;
        *self.run.disk.lock() = Some(self.own.clone());
        Ok(())
    }

    fn read<T>(&self, side: Side, read: impl FnOnce(&Contents) -> T) -> T {
        read(&self.disk(side).contents())
    }

    fn write(&mut self, side: Side, edit: Edit) {
        self.disk(side).write(edit);
    }

    fn commit(&mut self, side: Side, id: LogId) {
        self.disk(side).commit(id);
    }

    async fn sync(&mut self, side: Side) -> io::Result<()> {
        self.disk(side).sync().await
    }

    fn watermark(&self) -> Option<Watermark> {
        self.run.memory.expected()
    }

    async fn keep_watermark(&mut self) -> io::Result<()> {
        let run = self.run.clone();
        self.own.keep_watermark(off_thread(move || run.memory.sink()).await?);
        Ok(())
    }

    fn now(&self) -> Duration {
        since_boot()
    }

    fn introduced(&self) -> Addresses {
        self.run.repairing.introduced.lock().clone()
    }

    fn joins(&self) -> Option<HistoryId> {
        *self.run.repairing.joins.lock()
    }

    async fn answer_ballots(&mut self) -> io::Result<()> {
        self.run.answer_ballots(&self.own).await
    }

    fn to_found(&self) -> Option<HistoryId> {
        self.run.repairing.to_found.lock().take()
    }

    fn excused_at_ms(&self) -> u64 {
        *self.run.repairing.excused_at_ms.lock()
    }

    fn foresee(&mut self, attendance: Attendance) {
        *self.run.repairing.attendance.lock() = attendance;
    }

    fn note_standing(&mut self, standing: Standing) {
        *self.run.repairing.standing.lock() = standing;
    }

    fn excused(&self) -> BTreeSet<NodeName> {
        self.run.repairing.excused()
    }

    fn announce(&mut self, phase: Phase) {
        let has_majority = self.run.repairing.attendance.lock().has_majority;
        let awaited = match &phase {
            Phase::WaitingFor(missing) if has_majority => {
                self.run.repairing.still_awaited(missing.clone())
            }
            _ => BTreeSet::new(),
        };
        self.run.enter(if awaited.is_empty() { phase } else { Phase::WaitingFor(awaited) });
    }

    async fn back_off(&mut self) {
        sleep(BACKOFF).await;
    }
}
