//! The operator's `restore`, which founds a cluster from a backup.

use std::io::{self, Read, Write};

use bytes::Bytes;
use futures_util::future::join_all;
use inforce_link::{Dialer, NodeAddress};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::init::{FORMATION_TIMEOUT, await_formation, founder};
use crate::disk::{Draft, Edit, Header, Listing, off_thread};
use crate::history::HistoryId;
use crate::net::{BATCH_BYTES, Request};
use crate::operate::{client, command, report, unreachable};
use crate::run::Run;
use crate::types::{Addresses, Vote, addresses};
use crate::{Backup, OperateError};

/// After an upload, every member copies the state and loads it, which takes longer the larger it is.
const LOADS_PER_UPLOAD: u32 = 100;

/// The history that a restore founds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Restoration {
    /// A random number, which the machine is told as [`Founding::id`](crate::Founding::id).
    pub id: u64,
    /// A rehearsal counts as earlier than every real history, so no node gives up its log for it (D8).
    pub is_rehearsal: bool,
}

/// Refuses if one of the `old` nodes is found running with a log. One that is cut off is not found.
pub async fn rule_out_old_nodes(dialer: &Dialer, old: &[NodeAddress]) -> Result<(), OperateError> {
    let old: Vec<_> = old.iter().map(|node| client(dialer, node)).collect();
    for (client, report) in old.iter().zip(join_all(old.iter().map(report)).await) {
        if report.is_ok_and(|report| report.last.is_some()) {
            return Err(OperateError::StillRunning(client.peer().name));
        }
    }
    Ok(())
}

/// Creates a cluster of `members` that holds the state in `backup`, and goes on from its position
/// in a new history. Like [`init`](crate::init), it is refused unless all their logs are empty.
///
/// `before_founding` runs once the backup is uploaded. If it fails, nothing is founded.
pub async fn restore(
    dialer: &Dialer,
    members: &[NodeAddress],
    backup: &Backup,
    restoration: Restoration,
    before_founding: impl Future<Output = Result<(), OperateError>>,
) -> Result<(), OperateError> {
    let founder = client(dialer, founder(members)?);
    let header = backup.0.header.clone();
    let listed = backup.0.listed();
    let begin = Request::BeginRestore { members: addresses(members), header, listed, restoration };
    command(&founder, begin).await?;
    let mut state = backup.0.attached().chain(backup.0.body());
    let started = Instant::now();
    loop {
        let mut bytes = Vec::with_capacity(BATCH_BYTES);
        let read = state.by_ref().take(BATCH_BYTES as u64).read_to_end(&mut bytes);
        if read.map_err(|error| OperateError::Failed(error.to_string()))? == 0 {
            break;
        }
        command(&founder, Request::Restore(bytes.into())).await?;
    }
    // The founder seals whatever it was sent, and a copy may have overwritten the file meanwhile.
    let changed =
        |error| OperateError::Failed(format!("the backup changed as it was read: {error}"));
    backup.0.verify().map_err(changed)?;
    before_founding.await?;
    command(&founder, Request::EndRestore).await?;
    await_formation(dialer, members, FORMATION_TIMEOUT + started.elapsed() * LOADS_PER_UPLOAD).await
}

/// A backup that is arriving on one connection. The upload is dropped if the connection closes.
#[derive(Default)]
pub(crate) struct Upload(Mutex<Option<(Addresses, HistoryId, Draft)>>);

impl Upload {
    pub(crate) async fn begin(
        &self,
        run: &Run,
        members: Addresses,
        backup: Header,
        listed: Vec<Listing>,
        Restoration { id, is_rehearsal }: Restoration,
    ) -> Result<(), OperateError> {
        let term = backup.last.map_or(0, |id| id.leader_id.term);
        let later = run.new_lineage(&members, backup.unix_ms.max(term)).await.history;
        let generation = if is_rehearsal { 0 } else { later.generation };
        let history = HistoryId { generation, random: id, parent: None };
        let disk = run.disk_to_found_on(&members, history).await?;
        let header = backup.refounded(members.clone(), history);
        let draft = off_thread(move || disk.draft()?.expecting(listed)?.with_header(header));
        let draft = draft.await.map_err(failed)?;
        *self.0.lock() = Some((members, history, draft));
        Ok(())
    }

    pub(crate) async fn add(&self, run: &Run, bytes: Bytes) -> Result<(), OperateError> {
        let (members, history, mut draft) = self.take(run)?;
        let draft = off_thread(move || draft.write_all(&bytes).map(|()| draft)).await;
        *self.0.lock() = Some((members, history, draft.map_err(failed)?));
        Ok(())
    }

    /// The others then get the snapshot by their ordinary repair.
    pub(crate) async fn end(&self, run: &Run) -> Result<(), OperateError> {
        let (members, history, draft) = self.take(run)?;
        let snapshot = off_thread(move || draft.seal()).await.map_err(failed)?;
        let _turn = run.repairing.founding.lock().await;
        let disk = run.disk_to_found_on(&members, history).await?;
        disk.write(Edit::Join(history));
        let term = snapshot.header.last.map_or(0, |id| id.leader_id.term);
        // First, so that no crash leaves a log whose term is above the node's own.
        if disk.contents().term() < term {
            disk.write(Edit::Vote(Vote::new(term, run.name)));
        }
        disk.sync().await.map_err(failed)?;
        disk.start_from(snapshot).await.map_err(failed)
    }

    fn take(&self, run: &Run) -> Result<(Addresses, HistoryId, Draft), OperateError> {
        self.0.lock().take().ok_or_else(|| unreachable(run.name, "the upload was interrupted"))
    }
}

fn failed(error: io::Error) -> OperateError {
    OperateError::Failed(format!("the founding node cannot write the backup: {error}"))
}
