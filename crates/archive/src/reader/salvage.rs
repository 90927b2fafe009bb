//! Reads on after damage. A node's signature proves a batch, whatever has become of the bytes around it.

use std::collections::BTreeSet;
use std::io;

use inforce_protocol::Position;

use super::{End, Reader};
use crate::Batch;
use crate::file::{Name, Records};

impl Reader {
    /// After [`End::Damaged`], looks for the next good record, and says whether there is one. Reading
    /// then goes on if no entry is missing, and otherwise ends with [`End::Hole`].
    pub fn salvage(&mut self) -> io::Result<bool> {
        let Some(End::Damaged(path)) = self.end.clone() else { return Ok(false) };
        let Some(batch) = self.next_signed()? else { return Ok(false) };
        self.end = self.take_in(batch).err().map(|end| match end {
            End::Gap(upto) => End::Hole(path, upto),
            end => end,
        });
        Ok(true)
    }

    /// Goes on beyond a gap or a hole, and returns the last position that is missing. The entries that
    /// follow were judged by a state that the caller cannot have.
    pub fn leap(&mut self) -> Option<Position> {
        let batch = self.beyond.take()?;
        let missing = self.reached.insert(batch.after).mark.position;
        self.end = self.take_in(batch).err();
        self.end.is_none().then_some(missing)
    }

    fn next_signed(&mut self) -> io::Result<Option<Batch>> {
        let mut chains = self.first_chains()?;
        while let Some((_, records)) = &mut self.open {
            chains.insert(records.chain.clone());
            // Most records leave out their certificates, which the damaged one may have had.
            let is_signed = |batch: &mut Batch| {
                let hash = batch.hash();
                chains.insert(std::mem::take(&mut batch.signature.chain));
                chains.iter().any(|chain| {
                    batch.signature.chain.clone_from(chain);
                    (self.verify)(&hash, &batch.signature).is_ok()
                })
            };
            if let Some(batch) = records.salvage(self.backup.origin(), is_signed)? {
                return Ok(Some(batch));
            }
            let Some(path) = self.files.pop_front().map(|it| it.path(&self.dir)) else { break };
            let records = Records::open(&path)?;
            if let Some(batch) = self.open.insert((path, records)).1.next()? {
                return Ok(Some(batch));
            }
        }
        Ok(None)
    }

    /// The certificates with which each file begins.
    fn first_chains(&self) -> io::Result<BTreeSet<Vec<Vec<u8>>>> {
        let first = |name: Name| Records::open(&name.path(&self.dir)).ok()?.next().ok()?;
        Ok(Name::list(&self.dir)?
            .into_iter()
            .filter_map(first)
            .map(|it| it.signature.chain)
            .collect())
    }
}
