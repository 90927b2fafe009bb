//! Saves an import's progress, for `inforce import --resume`.
//!
//! The bookmark is in the user's state directory, since the file's own may be read-only. It may lag
//! by the batches in flight: those are resent under the same idempotency keys, and apply once.

use std::io::Write;
use std::path::PathBuf;
use std::{env, fs, io};

use anyhow::{Context, Result};
use inforce_api::RequestId;
use inforce_files::AtomicFile;
use inforce_protocol::Origin;
use serde::{Deserialize, Serialize};

use crate::failure::BadInput;
use crate::output::warn;

/// How far an import has come.
#[derive(Serialize, Deserialize)]
pub(super) struct Bookmark {
    #[serde(skip)]
    path: PathBuf,
    /// Shared by the ids of all batches of this import.
    pub(super) run: RequestId,
    pub(super) grants_done: u64,
}

impl Bookmark {
    pub(super) fn open(file: blake3::Hash, cluster: Origin, resume: bool) -> Result<Self> {
        let path = state_dir().join(format!("import-{:.32}-{:016x}", file.to_hex(), cluster.0));
        if resume {
            let saved = fs::read(&path).ok().and_then(|text| serde_json::from_slice(&text).ok());
            let missing =
                "no import of this file into this cluster is unfinished: leave --resume out";
            return Ok(Self { path, ..saved.context(missing).context(BadInput)? });
        }
        let bookmark = Self { path, run: RequestId::random(), grants_done: 0 };
        if let Err(error) = bookmark.save() {
            warn(format_args!(
                "warning: this import cannot be resumed: {}: {error}",
                bookmark.path.display()
            ));
        }
        Ok(bookmark)
    }

    /// A bookmark that cannot be written is no reason to stop importing.
    pub(super) fn advance(&mut self, grants_done: u64) {
        self.grants_done = grants_done;
        let _ = self.save();
    }

    pub(super) fn finish(self) {
        let _ = fs::remove_file(self.path);
    }

    fn save(&self) -> io::Result<()> {
        inforce_files::create_dir(&state_dir())?;
        let mut file = AtomicFile::create(&self.path)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.commit_unsynced()
    }
}

fn state_dir() -> PathBuf {
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from);
    let home = || env::home_dir().map(|home| home.join(".local/state"));
    state.or_else(home).unwrap_or_else(env::temp_dir).join("inforce")
}
