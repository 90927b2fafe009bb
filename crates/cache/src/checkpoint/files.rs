//! The two files of a checkpoint, and the order in which they change.
//!
//! The deltas are a [`Chain`] on the checksum of their base, so they count for no other. A crash at any
//! step therefore leaves a state that the cache has had: an old base with some of its deltas, or a new
//! one without any. Every call blocks.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use inforce_files::{AtomicFile, Chain};

use super::conveyor::Conveyor;
use super::format::{Base, Label, Trailer, decode};
use super::impatient::ImpatientFile;
use crate::state::State;

/// Deltas are handed to the region about so many bytes at a time.
const REPLAYED_AT_ONCE: usize = 16 << 20;

#[derive(Clone)]
pub(super) struct Files {
    pub(super) base: PathBuf,
    pub(super) deltas: PathBuf,
}

/// What the files hold.
#[derive(Clone, Copy, Debug)]
pub(super) struct Saved {
    pub(super) base_bytes: u64,
    /// That of all the deltas.
    pub(super) weight: u64,
    chain: Chain,
}

/// Deltas that are on no disk yet, end to end.
#[derive(Default)]
pub(super) struct Unsaved {
    pub(super) deltas: Vec<u8>,
    pub(super) weight: u64,
}

impl Saved {
    fn of(base: Base) -> Self {
        Self { base_bytes: base.bytes, weight: 0, chain: Chain::on(base.checksum) }
    }
}

impl Files {
    pub(super) fn within(directory: &Path) -> Self {
        Self { base: directory.join("checkpoint"), deltas: directory.join("checkpoint-deltas") }
    }

    /// Loads the base, and as many of its deltas as are sound, into a new region at `path`.
    pub(super) fn read(
        &self,
        path: Option<&Path>,
        patience: Duration,
    ) -> io::Result<(State, Label, Saved)> {
        let base = ImpatientFile::open(self.base.clone(), patience);
        let (mut state, mut label, base) = decode(base, path)?;
        let mut saved = Saved::of(base);
        let mut file = ImpatientFile::open(self.deltas.clone(), patience);
        let mut deltas = Vec::new();
        let mut replay = |deltas: &mut Vec<u8>, label: &Label| {
            state.writer.replay(deltas, label.head.history.position()).map_err(io::Error::other)?;
            deltas.clear();
            io::Result::Ok(())
        };
        while let Some(chain) = saved.chain.read_next(&mut file, &mut deltas) {
            let trailer = Trailer::take_from(&mut deltas)?;
            saved = Saved { chain, weight: trailer.weight, ..saved };
            label = trailer.label;
            if deltas.len() >= REPLAYED_AT_ONCE {
                replay(&mut deltas, &label)?;
            }
        }
        replay(&mut deltas, &label)?;
        Ok((State { head: label.head.clone(), ..state }, label, saved))
    }

    /// Adds the deltas that lead from what is `saved` to the state of this `label`.
    pub(super) fn append(&self, saved: Saved, unsaved: Unsaved, label: Label) -> io::Result<Saved> {
        if fs::metadata(&self.base)?.len() != saved.base_bytes {
            return Err(io::Error::other("its base has been changed"));
        }
        let Unsaved { mut deltas, weight } = unsaved;
        let weight = saved.weight + weight;
        Trailer { label, weight }.add_to(&mut deltas)?;
        Ok(Saved { chain: saved.chain.append(&self.deltas, &deltas)?, weight, ..saved })
    }

    /// The old deltas go only once the new base is durable.
    pub(super) fn replace_base(&self, conveyor: Conveyor) -> io::Result<Saved> {
        let mut out = AtomicFile::create(&self.base)?;
        let base = conveyor.unload(&mut out)?;
        out.commit()?;
        _ = fs::remove_file(&self.deltas);
        Ok(Saved::of(base))
    }

    pub(super) fn remove(&self) {
        _ = fs::remove_file(&self.base);
        _ = fs::remove_file(&self.deltas);
    }
}
