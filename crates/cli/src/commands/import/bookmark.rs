//! Saves an import's progress, for `inforce import --resume`.
//!
//! The bookmark is in the user's state directory, since the file's own may be read-only. A batch is
//! noted there before it is sent. One whose reply never came is resent under the same idempotency
//! key, and so applies once, but only while the nodes know that key: for an hour, and from its sender.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::PathBuf;
use std::{env, fs, io};

use anyhow::{Context, Result, bail};
use inforce_api::{MAX_AGE, Name, RequestId, Timestamp};
use inforce_files::AtomicFile;
use inforce_protocol::Origin;
use serde::{Deserialize, Serialize};

use crate::failure::BadInput;
use crate::output::{harmless, warn};

/// How far an import has come.
#[derive(Serialize, Deserialize)]
pub(super) struct Bookmark {
    /// None, once it could not be written.
    #[serde(skip)]
    path: Option<PathBuf>,
    /// Shared by the ids of all batches of this import.
    pub(super) run: RequestId,
    pub(super) grants_done: u64,
    /// Whether the verdict of a batch so far was other than `verified`.
    pub(super) fell_short: bool,
    /// Whether a batch of grants goes in parts. One in doubt must be sent again as it first was, and
    /// release 0.1 sent it whole.
    #[serde(default)]
    pub(super) has_parts: bool,
    /// When each batch that has had no reply was first sent, by the batch's end.
    in_doubt: BTreeMap<u64, Timestamp>,
    /// Those of them that went in parts, in a file of changes. Release 0.3 sent all of those whole.
    #[serde(default)]
    parted: BTreeSet<u64>,
    /// Who sent those.
    sender: Name,
}

impl Bookmark {
    pub(super) fn open(
        file: blake3::Hash,
        cluster: Origin,
        sender: Name,
        resume: bool,
    ) -> Result<Self> {
        let path = state_dir().join(format!("import-{:.32}-{:016x}", file.to_hex(), cluster.0));
        if resume {
            let saved = fs::read(&path).ok().and_then(|text| serde_json::from_slice(&text).ok());
            let missing =
                "no import of this file into this cluster is unfinished: leave --resume out";
            let saved: Self = saved.context(missing).context(BadInput)?;
            saved.may_resend(&sender)?;
            return Ok(Self { path: Some(path), sender, ..saved });
        }
        let mut bookmark = Self {
            path: Some(path),
            run: RequestId::random(),
            grants_done: 0,
            fell_short: false,
            has_parts: true,
            in_doubt: BTreeMap::new(),
            parted: BTreeSet::new(),
            sender,
        };
        bookmark.save();
        Ok(bookmark)
    }

    /// Fails if a batch in doubt could apply a second time.
    fn may_resend(&self, sender: &Name) -> Result<()> {
        let Some(last) = self.in_doubt.keys().last() else { return Ok(()) };
        let is_old =
            |sent: &Timestamp| Timestamp::now().duration_since(*sent).unsigned_abs() >= MAX_AGE;
        let why = if self.in_doubt.values().any(is_old) {
            "it stopped over 1 hour ago".to_owned()
        } else if *sender != self.sender {
            format!("only {} can, who began it", harmless(&self.sender))
        } else {
            return Ok(());
        };
        let done = self.grants_done;
        bail!(
            "cannot resume the import without granting again what may have been revoked: {why}. \
             The file's first {done} grants were applied, those up to number {last} may have been, \
             and the rest were never sent. Import those that are still wanted from a new file"
        )
    }

    /// Notes that the batch which ends at `end` is about to be sent, and says when it first was, and
    /// whether `in_parts`.
    pub(super) fn begin(&mut self, end: u64, in_parts: bool) -> (Timestamp, bool) {
        let first_sent = *self.in_doubt.entry(end).or_insert_with(|| {
            self.parted.extend(in_parts.then_some(end));
            Timestamp::now()
        });
        self.save();
        (first_sent, self.parted.contains(&end))
    }

    /// While other batches are in doubt anyway, this spares the sync, and the next batch saves it.
    pub(super) fn advance(&mut self, grants_done: u64) {
        self.grants_done = grants_done;
        self.in_doubt.remove(&grants_done);
        self.parted.remove(&grants_done);
        if self.in_doubt.is_empty() || self.fell_short {
            self.save();
        }
    }

    /// Saves it for the last time, and says how many grants are done.
    pub(super) fn stop(&mut self) -> u64 {
        self.save();
        self.grants_done
    }

    pub(super) fn discard(&mut self) {
        if let Some(path) = self.path.take() {
            let _ = fs::remove_file(path);
        }
    }

    /// A bookmark that cannot be written is no reason to stop importing, but one that is out of
    /// date must not be resumed from.
    fn save(&mut self) {
        let Some(path) = &self.path else { return };
        let write = || -> io::Result<()> {
            inforce_files::create_dir(&state_dir())?;
            let mut file = AtomicFile::create(path)?;
            file.write_all(&serde_json::to_vec(self)?)?;
            file.commit()
        };
        if let Err(error) = write() {
            let path = path.display();
            warn(format_args!("warning: this import cannot be resumed: {path}: {error}"));
            self.discard();
        }
    }
}

fn state_dir() -> PathBuf {
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from);
    let home = || env::home_dir().map(|home| home.join(".local/state"));
    state.or_else(home).unwrap_or_else(env::temp_dir).join("inforce")
}
