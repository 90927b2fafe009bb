//! Backups, and founding a cluster from one. A backup is a node's snapshot file, and its signature.

mod trailer;

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use futures_util::future::join_all;
use inforce_link::{Credentials, Dialer, NodeAddress, Signature, Signers};
use inforce_protocol::Position;
use openraft::type_config::alias::StoredMembershipOf;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::disk::{Draft, Edit, Header, Snapshot, off_thread};
use crate::history::HistoryId;
use crate::net::{BATCH_BYTES, Request};
use crate::operate::{
    FORMATION_TIMEOUT, await_formation, await_reports, client, command, founder, report,
    unreachable,
};
use crate::run::Run;
use crate::types::{Addresses, Types, Vote, addresses, log_id, node_address, position};
use crate::{Committed, Founding, OperateError, Stopped, WriteSnapshot};

const SNAPSHOT_POLL: Duration = Duration::from_millis(20);

/// After an upload, every member copies the state and loads it, which takes longer the larger it is.
const LOADS_PER_UPLOAD: u32 = 100;

/// Keeps a backup's signature from passing for one on anything else.
const HASH_CONTEXT: &str = "inforce backup";

/// The whole state at one position. Clones share the open file.
#[derive(Clone, Debug)]
pub struct Backup(Arc<Snapshot>);

impl Backup {
    /// Opens a file that [`Backup::write_to`] wrote, and reads all of it to check it for damage.
    /// That says nothing about who wrote it. Blocks.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::read(File::open(path)?).map(|(backup, _)| backup)
    }

    /// The same, if one of `signers` has signed it. It reads from a private copy in `scratch`,
    /// since whoever can write to the file could otherwise change it after the check. Blocks.
    pub fn open_signed(path: &Path, signers: &mut Signers, scratch: &Path) -> io::Result<Self> {
        let mut copy = tempfile::tempfile_in(scratch)?;
        io::copy(&mut File::open(path)?, &mut copy)?;
        let (backup, signature) = Self::read(copy)?;
        let hash = backup.copy_to(&mut io::sink())?;
        let forged = |why| io::Error::new(io::ErrorKind::InvalidData, why);
        signers.verify(&hash, &signature).map_err(forged).map(|()| backup)
    }

    fn read(file: File) -> io::Result<(Self, Signature)> {
        let (length, signature) = trailer::read(&file)?;
        let snapshot = Snapshot::within(file, length)?;
        let unsigned = "it has no signature: it is cut short, forged, or from before version 0.1";
        let signature = signature.ok_or(io::Error::new(io::ErrorKind::InvalidData, unsigned))?;
        snapshot.verify()?;
        Ok((Self(Arc::new(snapshot)), signature))
    }

    /// The last position that the backup includes.
    pub fn position(&self) -> Position {
        position(self.0.header.last)
    }

    /// The term of the last entry that it includes.
    pub fn term(&self) -> u64 {
        self.0.header.last.map_or(0, |id| id.leader_id.term)
    }

    /// When the backup's last proposal was appended, by the leader's clock.
    pub fn time(&self) -> SystemTime {
        UNIX_EPOCH + Duration::from_millis(self.0.header.unix_ms)
    }

    /// What the machine wrote, and what [`Machine::restore`](crate::Machine::restore) is told with it.
    pub fn state(&self) -> (impl Read, Option<Founding>) {
        (self.0.body(), self.0.header.founding())
    }

    /// Makes a backup of a `state` that ends with the entry `last`, in which the cluster has these
    /// `nodes`. It is a temporary file beside `path`. Blocks.
    pub fn of(
        path: &Path,
        last: &Committed,
        nodes: &[NodeAddress],
        state: WriteSnapshot,
    ) -> io::Result<Self> {
        let id = Some(log_id(last.term, last.position.previous().0));
        let members = StoredMembershipOf::<Types>::new(id, addresses(nodes).into());
        let unix_ms = last.unix_ms().unwrap_or_default();
        let header = Header { last: id, members, unix_ms, ..Header::default() };
        Ok(Self(Arc::new(Draft::create(path)?.fill(header, state)?)))
    }

    /// Writes the backup out, with its version, its checksum and the signature of `node`. Blocks.
    pub fn write_to(&self, to: &mut impl Write, node: &Credentials) -> io::Result<()> {
        let hash = self.copy_to(to)?;
        to.write_all(&trailer::encode(&node.sign(&hash)?)?)
    }

    /// Writes the snapshot, and returns its hash.
    fn copy_to(&self, to: &mut impl Write) -> io::Result<[u8; 32]> {
        let mut hasher = blake3::Hasher::new_derive_key(HASH_CONTEXT);
        loop {
            let bytes = self.0.bytes(hasher.count(), BATCH_BYTES as u64)?;
            if bytes.is_empty() {
                return Ok(hasher.finalize().into());
            }
            hasher.update(&bytes);
            to.write_all(&bytes)?;
        }
    }
}

/// Creates a cluster of `members` that holds the state in `backup`, and goes on from its position
/// in a new history. Like [`init`](crate::init), it is refused unless all their logs are empty.
///
/// The caller must know that the old nodes are stopped, and that their leases have run out. This
/// only refuses if it finds one of them running.
pub async fn restore(
    dialer: &Dialer,
    members: &[NodeAddress],
    backup: &Backup,
) -> Result<(), OperateError> {
    let founder = client(dialer, founder(members)?);
    let old = backup.0.header.members.nodes().map(node_address);
    let old: Vec<_> = old.map(|node| client(dialer, &node)).collect();
    for (client, report) in old.iter().zip(join_all(old.iter().map(report)).await) {
        if report.is_ok_and(|report| report.last.is_some()) {
            return Err(OperateError::StillRunning(client.peer().name));
        }
    }
    await_reports(dialer, members).await?;

    let members_named = addresses(members);
    let header = backup.0.header.clone();
    command(&founder, Request::BeginRestore { members: members_named, header }).await?;
    let mut state = backup.0.body();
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
    command(&founder, Request::EndRestore).await?;
    await_formation(dialer, members, FORMATION_TIMEOUT + started.elapsed() * LOADS_PER_UPLOAD).await
}

/// A snapshot that includes `wanted`, taken for the purpose if need be.
pub(crate) async fn take(run: &Run, wanted: Position) -> Result<Backup, Stopped> {
    let (Some(raft), Some(disk)) = (run.raft.get(), run.disk()) else {
        return Err(Stopped::Failed("Raft is not running".into()));
    };
    while position(disk.contents().snapshot().last) < wanted {
        if run.status().applied >= wanted && raft.trigger().snapshot().await.is_err() {
            return Err(run.halt.stopped().await);
        }
        if let Ok(why) = timeout(SNAPSHOT_POLL, run.halt.stopped()).await {
            return Err(why);
        }
    }
    let opened =
        off_thread(move || disk.verified_snapshot()?.ok_or(io::ErrorKind::NotFound.into()));
    let snapshot = opened.await.map_err(|cause| Stopped::disk(&run.config.data, cause))?;
    Ok(Backup(Arc::new(snapshot)))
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
    ) -> Result<(), OperateError> {
        let term = backup.last.map_or(0, |id| id.leader_id.term);
        let (history, _) = run.new_lineage(&members, backup.unix_ms.max(term)).await;
        let disk = run.disk_to_found_on(&members, history).await?;
        let header = backup.refounded(members.clone(), history);
        let draft = off_thread(move || disk.draft()?.with_header(header)).await.map_err(failed)?;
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
        let _turn = run.founding.lock().await;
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
