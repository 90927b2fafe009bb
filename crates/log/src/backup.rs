//! A backup is a node's snapshot file, its attachments, and a signature.

mod trailer;

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use inforce_link::{Credentials, NodeAddress, Signature, Signers};
use inforce_protocol::Position;
use openraft::type_config::alias::StoredMembershipOf;
use tokio::time::timeout;

use crate::disk::{Draft, Header, Snapshot, off_thread};
use crate::net::BATCH_BYTES;
use crate::run::Run;
use crate::types::{Types, addresses, log_id, position};
use crate::{Committed, Extras, Stopped, WriteAttachments, WriteSnapshot};

const SNAPSHOT_POLL: Duration = Duration::from_millis(20);

/// Keeps a backup's signature from passing for one on anything else.
const HASH_CONTEXT: &str = "inforce backup";

/// The whole state at one position. Clones share the open file.
#[derive(Clone, Debug)]
pub struct Backup(pub(crate) Arc<Snapshot>);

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
    pub fn state(&self) -> (impl Read, Extras) {
        (self.0.body(), self.0.extras())
    }

    /// Makes a backup of a `state` that ends with the entry `last`, in which the cluster has these
    /// `nodes`. It is a temporary file beside `path`. Blocks.
    pub fn of(
        path: &Path,
        last: &Committed,
        nodes: &[NodeAddress],
        attachments: WriteAttachments,
        state: WriteSnapshot,
    ) -> io::Result<Self> {
        let id = Some(log_id(last.term, last.position.previous().0));
        let members = StoredMembershipOf::<Types>::new(id, addresses(nodes).into());
        // It has no time, since the nodes would judge their clocks by the operator's.
        let header = Header { last: id, members, ..Header::default() };
        Ok(Self(Arc::new(Draft::create(path)?.attach(attachments)?.fill(header, state)?)))
    }

    /// Writes the backup out, with its version, its checksum and the signature of `node`. Blocks.
    pub fn write_to(&self, to: &mut impl Write, node: &Credentials) -> io::Result<()> {
        let hash = self.copy_to(to)?;
        to.write_all(&trailer::encode(&node.sign(&hash)?)?)
    }

    /// Writes the snapshot, and returns its hash.
    fn copy_to(&self, to: &mut impl Write) -> io::Result<[u8; 32]> {
        let mut hasher = blake3::Hasher::new_derive_key(HASH_CONTEXT);
        let mut whole = self.0.whole();
        let mut buffer = vec![0; BATCH_BYTES];
        while let count @ 1.. = whole.read(&mut buffer)? {
            hasher.update(&buffer[..count]);
            to.write_all(&buffer[..count])?;
        }
        if hasher.count() != self.0.size() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(hasher.finalize().into())
    }
}

/// A snapshot that includes `wanted`, taken for the purpose if need be.
pub(crate) async fn take(run: &Run, wanted: Position) -> Result<Backup, Stopped> {
    let (Some(raft), Some(disk)) = (run.raft.get(), run.disk()) else {
        return Err(Stopped::Failed("Raft is not running".into()));
    };
    let open = async || {
        while position(disk.contents().snapshot().last) < wanted || disk.is_snapshot_lost() {
            if run.status().applied >= wanted && raft.trigger().snapshot().await.is_err() {
                return Err(run.halt.stopped().await);
            }
            if let Ok(why) = timeout(SNAPSHOT_POLL, run.halt.stopped()).await {
                return Err(why);
            }
        }
        let disk = disk.clone();
        Ok(off_thread(move || disk.verified_snapshot()?.ok_or(io::ErrorKind::NotFound.into()))
            .await)
    };
    // A snapshot has parts that were written long ago. If one has gone bad, the next is written anew.
    let opened = match open().await? {
        Err(_) => open().await?,
        opened => opened,
    };
    let snapshot = opened.map_err(|cause| Stopped::disk(&run.config.data, cause))?;
    Ok(Backup(Arc::new(snapshot)))
}
