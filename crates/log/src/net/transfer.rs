//! Streams a snapshot file from one node to another, for a repair and for Raft alike.

use std::io::{self, Write};
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use inforce_link::{Identity, NodeAddress};
use parking_lot::Mutex;

use super::{BATCH_BYTES, Reply, Request, RpcClient};
use crate::disk::{Disk, Draft, Snapshot, off_thread};
use crate::engine::applier::Raft;
use crate::history::HistoryId;
use crate::run::Run;
use crate::types::Vote;

/// How many reads are asked for ahead, so that network and disk work at once.
const READ_AHEAD: usize = 4;

/// The snapshot that one connection is reading. Being open, it outlasts its replacement.
#[derive(Default)]
pub(super) struct SnapshotSource(Mutex<Option<Arc<Snapshot>>>);

impl SnapshotSource {
    pub(super) async fn open(&self, run: &Run, peer: &Identity) -> Option<Reply> {
        let disk = run.disk()?;
        // Now, since another snapshot may be taken while this one is verified.
        let last = disk.contents().snapshot().last;
        run.needs.note(peer, last);
        let history = disk.contents().history();
        let opening = off_thread(move || {
            let snapshot = disk.verified_snapshot()?;
            io::Result::Ok((snapshot.map(Arc::new), disk.contents().term()))
        });
        let (snapshot, term) = opening.await.ok()?;
        let listed = snapshot.as_ref().map(|it| it.listed());
        *self.0.lock() = snapshot;
        Some(Reply::SnapshotOpened { listed, history, term })
    }

    pub(super) async fn read(&self, run: &Run, peer: &Identity, offset: u64) -> Option<Reply> {
        let snapshot = self.0.lock().clone()?;
        run.needs.note(peer, snapshot.header.last);
        let bytes = off_thread(move || snapshot.bytes(offset, BATCH_BYTES as u64)).await;
        Some(Reply::SnapshotBytes(bytes.ok()?.into()))
    }
}

/// The result of fetching a peer's snapshot.
pub(crate) struct Fetched {
    /// Verified and synced, but not published. None if the peer has taken no snapshot yet.
    pub(crate) snapshot: Option<Snapshot>,
    pub(crate) history: Option<HistoryId>,
    pub(crate) term: u64,
}

/// Copies a peer's snapshot to `disk`. None if the peer fails; an error only if the disk does.
pub(crate) async fn fetch_snapshot(client: RpcClient, disk: Disk) -> io::Result<Option<Fetched>> {
    let Ok(Reply::SnapshotOpened { listed, history, term }) =
        client.call(Request::OpenSnapshot).await
    else {
        return Ok(None);
    };
    let Some(listed) = listed else { return Ok(Some(Fetched { snapshot: None, history, term })) };
    let draft = off_thread(move || disk.draft()?.expecting(listed)).await?;
    let Some(draft) = download(&client, draft).await? else { return Ok(None) };
    let verified = off_thread(move || draft.finish().and_then(|s| s.verify().map(|()| s)));
    match verified.await {
        Ok(snapshot) => Ok(Some(Fetched { snapshot: Some(snapshot), history, term })),
        Err(error) if error.raw_os_error().is_some() => Err(error),
        Err(error) => {
            tracing::error!("the snapshot of {} is damaged: {error}", client.peer().name);
            Ok(None)
        }
    }
}

async fn download(client: &RpcClient, mut draft: Draft) -> io::Result<Option<Draft>> {
    let offsets = stream::iter((0..).step_by(BATCH_BYTES));
    let reads = offsets.map(|offset| client.call(Request::ReadSnapshot { offset }));
    let mut reads = reads.buffered(READ_AHEAD);
    while let Some(Ok(Reply::SnapshotBytes(bytes))) = reads.next().await {
        if bytes.is_empty() {
            return Ok(Some(draft));
        }
        draft = off_thread(move || draft.write_all(&bytes).map(|()| draft)).await?;
    }
    Ok(None)
}

/// Fetches the snapshot of the leader that cast `vote`, and hands it to Raft.
pub(super) async fn install(
    run: &Run,
    raft: &Raft,
    vote: Vote,
    leader: NodeAddress,
) -> Option<Reply> {
    let _only_one = run.running.installing.try_lock().ok()?;
    let disk = run.disk()?;
    let fetched = fetch_snapshot(run.client(leader), disk.clone()).await;
    let fetched = fetched.map_err(|cause| disk.fail(cause)).ok()??;
    fetched.history.filter(|it| Some(it) == run.history.get())?;
    // In a later term the sender's snapshot may hold entries that this vote cannot speak for.
    let snapshot = fetched.snapshot.filter(|_| fetched.term == vote.leader_id.term)?;
    let response = raft.install_full_snapshot(vote, snapshot.into()).await.ok()?;
    // The reply is a promise, so the watermark must cover the snapshot first (D5).
    disk.sync().await.ok().map(|()| Reply::Installed(response))
}
