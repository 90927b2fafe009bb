//! Keeps the source's tuples on disk until all have been read, so that blocks can be written first.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{BufReader, BufWriter, Seek, Write};

use anyhow::Result;
use inforce_openfga::TupleKey;
use serde_json::Deserializer;

use super::source::{Current, Names, names};

pub(super) struct Spool {
    file: BufWriter<File>,
    /// The names of the tuples in `file`, as hashes, since there may be tens of millions.
    listed: HashSet<u64>,
    hasher: RandomState,
    /// What was read later, and so overrules `file`.
    corrections: BTreeMap<Names, Option<TupleKey>>,
}

impl Spool {
    pub(super) fn new() -> Result<Self> {
        Ok(Self {
            file: BufWriter::new(tempfile::tempfile()?),
            listed: HashSet::new(),
            hasher: RandomState::new(),
            corrections: BTreeMap::new(),
        })
    }

    pub(super) fn add(&mut self, tuple: &TupleKey) -> Result<()> {
        self.listed.insert(self.hasher.hash_one(names(tuple)));
        Ok(serde_json::to_writer(&mut self.file, tuple)?)
    }

    /// Whether a tuple of these names has been added.
    pub(super) fn lists(&self, names: &Names) -> bool {
        self.listed.contains(&self.hasher.hash_one(names))
    }

    pub(super) fn correct(&mut self, Current { names, tuple }: Current) {
        if tuple.is_some() || self.lists(&names) {
            self.corrections.insert(names, tuple);
        } else {
            self.corrections.remove(&names);
        }
    }

    /// Every tuple, as it was last seen.
    pub(super) fn tuples(&mut self) -> Result<impl Iterator<Item = Result<TupleKey>>> {
        self.file.flush()?;
        let mut file = self.file.get_ref();
        file.rewind()?;
        let corrections = &self.corrections;
        let is_corrected = |tuple: &TupleKey| corrections.contains_key(&names(tuple));
        let listed = Deserializer::from_reader(BufReader::new(file)).into_iter();
        let listed = listed.filter(move |it| !it.as_ref().is_ok_and(is_corrected));
        Ok(listed.map(|it| Ok(it?)).chain(corrections.values().flatten().cloned().map(Ok)))
    }
}
