//! The ledger in parts, each of which can be saved as what has changed since the last time.
//!
//! The two regions are too large to compare, so the ledger keeps a [`Journal`] of the one function that
//! writes them. Its three long [`Tables`] share their memory with their clones, so comparing a clone
//! with an earlier one passes over all that is unchanged. The rest is small, and is written as in a
//! [whole snapshot](crate::snapshot). None of this knows what an entry does, so no new rule can be missed.

use std::io::{self, Read, Write};

use inforce_index::{Delta, Edge, Lifetime, Pinned, WriteError, Writer, compact};
use inforce_protocol::Position;

use crate::expiries::ExpiryByGrant;
use crate::former::FormerNames;
use crate::names::Mentions;
use crate::pin::io_error;
use crate::region::new_region;
use crate::reverse::{LaterPin, Reverse};
use crate::snapshot::{OwnPart, read_frame, read_list, write_frame, write_list};
use crate::sorted_map::SortedMap;
use crate::stage::StoredEdge;
use crate::{Error, Ledger, Snapshot};

/// Deltas are replayed so many bytes at a time.
const BATCH_BYTES: usize = 32 << 20;

/// All that the regions have been told since some position.
#[derive(Default)]
pub struct Journal {
    /// The encodings that the index has applied, end to end.
    encoded: Vec<u8>,
    /// The reverse index needs the edges of an emptied set too, which an encoding leaves out.
    edges: Vec<(Edge, Lifetime)>,
}

impl Journal {
    pub(crate) fn note(&mut self, delta: &Delta, encoded: &[u8]) {
        self.encoded.extend_from_slice(encoded);
        self.edges.extend(delta.assignments());
    }

    /// One encoded delta for the index, and one for its reverse.
    pub fn into_deltas(self) -> io::Result<[Vec<u8>; 2]> {
        let reverses = self.edges.into_iter().filter_map(|(edge, it)| Some((edge.reversed()?, it)));
        Ok([compact(&self.encoded).map_err(io_error)?, Delta::from_iter(reverses).encode()])
    }
}

/// The expiries, the mentions of names, and the former names. A clone shares their memory.
#[derive(Clone, Default)]
pub struct Tables {
    expiries: ExpiryByGrant,
    mentions: Mentions,
    former: FormerNames,
}

impl Tables {
    /// Writes what makes these of the `earlier` ones.
    pub fn write_changes(&self, earlier: &Self, mut to: impl Write) -> io::Result<()> {
        let expiries = self.expiries.changes_since(&earlier.expiries);
        write_list(&mut to, expiries.map(|(edge, unix_ms)| (StoredEdge::from(edge), unix_ms)))?;
        for (counts, earlier) in self.mentions.iter().zip(&earlier.mentions) {
            let mut last = 0;
            let mut gap = |nth| nth - std::mem::replace(&mut last, nth);
            write_list(&mut to, counts.changes_since(earlier).map(|(nth, it)| (gap(nth), it)))?;
        }
        // Only a guess, which makes the changes fewer if it is right.
        let has_turned = self.former.0[0].len() < earlier.former.0[0].len();
        write_frame(&mut to, &has_turned)?;
        let mut earlier = earlier.former.clone();
        if has_turned {
            earlier.turn();
        }
        let mut halves = self.former.0.iter().zip(&earlier.0);
        halves.try_for_each(|(half, earlier)| write_list(&mut to, half.changes_since(earlier)))
    }

    /// Makes the changes that [`write_changes`](Self::write_changes) wrote.
    pub fn read_changes(&mut self, mut from: impl Read) -> io::Result<()> {
        read_assignments::<StoredEdge, _, _>(&mut from, &mut self.expiries)?;
        for counts in &mut self.mentions {
            let mut nth = 0;
            read_list(&mut from, |(gap, count): (usize, u32)| {
                nth += gap;
                counts.set(nth, count);
            })?;
        }
        if read_frame(&mut from)? {
            self.former.turn();
        }
        self.former.0.iter_mut().try_for_each(|half| read_assignments::<u64, _, _>(&mut from, half))
    }
}

fn read_assignments<S, K, V>(from: &mut impl Read, map: &mut SortedMap<K, V>) -> io::Result<()>
where
    S: serde::de::DeserializeOwned + Into<K>,
    K: Ord + Copy,
    V: serde::de::DeserializeOwned + PartialEq + Copy,
{
    let mut changes = Vec::new();
    read_list(from, |(key, value): (S, Option<V>)| changes.push((key.into(), value)))?;
    if !changes.is_sorted_by(|one, next| one.0 < next.0) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a table's keys do not ascend"));
    }
    map.assign(&changes, |_, _, _| ());
    Ok(())
}

/// The index and its reverse, at one position.
pub struct Regions {
    index: Pinned,
    reverse: LaterPin,
}

impl Regions {
    /// Writes the whole index.
    pub fn write_index(&self, to: impl Write) -> io::Result<()> {
        self.index.write_snapshot(to).map_err(io_error)
    }

    /// Writes the whole reverse index.
    pub fn write_reverse(self, to: impl Write) -> io::Result<()> {
        self.reverse.wait().write_snapshot(to).map_err(io_error)
    }
}

impl Snapshot {
    /// Gives the large parts, and writes the `rest`.
    pub fn split(mut self, mut rest: impl Write) -> io::Result<(Regions, Tables)> {
        let tables = Tables {
            expiries: std::mem::take(&mut self.expiries),
            mentions: std::mem::take(&mut self.mentions),
            former: std::mem::take(&mut self.former),
        };
        self.write_own_part(&mut rest)?;
        Ok((Regions { index: self.index, reverse: self.reverse }, tables))
    }
}

/// A region that has been loaded, and is not yet part of a ledger.
pub struct LoadedRegion(Writer);

impl LoadedRegion {
    /// Loads what [`Regions`] wrote, and applies the `deltas` of all later journals.
    pub fn load(
        base: impl Read,
        deltas: impl Iterator<Item = io::Result<Vec<u8>>>,
    ) -> Result<Self, Error> {
        let mut writer = new_region()?;
        writer.load(base, Position::ZERO)?;
        let mut batch = Vec::new();
        for delta in deltas {
            batch.append(&mut delta?);
            if batch.len() >= BATCH_BYTES {
                apply_next(&mut writer, &mut batch)?;
            }
        }
        apply_next(&mut writer, &mut batch)?;
        Ok(Self(writer))
    }
}

/// Each delta that has anything spans an entry at least, so the region stays behind the log.
fn apply_next(writer: &mut Writer, batch: &mut Vec<u8>) -> Result<(), WriteError> {
    if !batch.is_empty() {
        writer.replay(batch, writer.position().next())?;
        batch.clear();
    }
    Ok(())
}

impl Ledger {
    /// Ends the journal, if one is kept, and begins the next.
    pub fn turn_journal(&mut self) -> Option<Journal> {
        self.journal.replace(Journal::default())
    }

    /// Keeps none from now on.
    pub fn drop_journal(&mut self) {
        self.journal = None;
    }

    /// Joins what [`Snapshot::split`] has parted, and begins a journal.
    pub fn join(
        mut rest: impl Read,
        Tables { expiries, mentions, former }: Tables,
        [LoadedRegion(mut index), LoadedRegion(reverse)]: [LoadedRegion; 2],
    ) -> Result<Self, Error> {
        let mut own = OwnPart { mentions, former, ..OwnPart::read(&mut rest)? };
        own.expiries.assign(expiries.iter().map(|(edge, unix_ms)| (edge, Some(unix_ms))));
        own.stage.iter_mut().for_each(|stage| stage.restore(&own.expiries));
        index.apply(&[], own.position)?;
        let mut ledger = Self::assemble(own, rest, |_| Ok(index), |_| Ok(Reverse::new(reverse)))?;
        ledger.turn_journal();
        Ok(ledger)
    }
}
