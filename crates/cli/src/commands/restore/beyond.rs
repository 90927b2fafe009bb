//! Reads on past the entries that an archive has lost, for the file of left-out changes.
//!
//! Later entries were judged by a state that nobody has any more, so none of them is restored. They are
//! judged again as after a skip, which shows what they had asked for, and root repeats that.

use std::fmt;

use anyhow::Result;
use inforce_api::{Timestamp, time};
use inforce_archive::{End, Reader};
use inforce_log::{Body, Committed};
use inforce_node::Replay;
use inforce_protocol::Position;
use serde::Serialize;

use super::replay::{Reach, next_entry};

/// What became of a request is looked for in at least so much of the log after it.
const LOOK_AHEAD_BYTES: usize = 64 << 20;

/// Consecutive positions whose changes the file lacks.
#[derive(Serialize)]
pub(super) struct Missing {
    pub(super) first: Position,
    pub(super) last: Position,
    /// They were made between these times.
    since: Timestamp,
    until: Option<Timestamp>,
    why: String,
    /// Whether its request could be read, and was turned down for want of what is lost.
    #[serde(skip)]
    pub(super) is_dropped: bool,
    /// Whether the archive lacks them.
    #[serde(skip)]
    pub(super) is_lost: bool,
}

/// The entries that have been read, and not yet applied.
#[derive(Default)]
struct Ahead {
    entries: Vec<Committed>,
    bytes: usize,
}

impl fmt::Display for Missing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first, last, since, until, why, .. } = self;
        write!(f, "positions {first} to {last}, from {since:.3}")?;
        until.iter().try_for_each(|it| write!(f, " to {it:.3}"))?;
        write!(f, ": {why}")
    }
}

/// Applies all that `reader` has beyond its `end`. Notes what is `missing`, and returns why it ends.
pub(super) fn read_on(
    state: &mut Replay,
    reach: &mut Reach,
    reader: &mut Reader,
    mut end: End,
    missing: &mut Vec<Missing>,
) -> Result<End> {
    while let Some(last) = reader.leap() {
        missing.push(Missing { is_lost: true, ..reach.missing_upto(last, end.to_string()) });
        state.pass_lost(last)?;
        reach.position = last;
        let mut ahead = Ahead::default();
        end = loop {
            let end: Option<End> = ahead.fill(reader)?;
            state.look_ahead(&ahead.entries);
            for entry in ahead.take_all_but(if end.is_some() { 0 } else { LOOK_AHEAD_BYTES }) {
                if !state.apply(&entry)? {
                    let why = "its request depends on what is lost before it".to_owned();
                    missing.push(Missing {
                        is_dropped: true,
                        ..reach.missing_upto(entry.position, why)
                    });
                }
                let open = missing.iter_mut().rev().take_while(|it| it.until.is_none());
                open.for_each(|it| it.until = entry.unix_ms().map(time));
                reach.advance_to(&entry);
            }
            if let Some(end) = end {
                break end;
            }
        };
    }
    Ok(end)
}

impl Reach {
    /// All that follows what is `lost`. Nothing shows whom a provider has renamed there, and later
    /// requests then reach the wrong name without being refused.
    pub(super) fn in_doubt_after(&self, lost: &Missing) -> Option<Missing> {
        let why = "these miss any user or group that the identity provider renamed in what is lost, \
            so repeat the revocations and lock-outs of those under both names";
        (lost.last < self.position).then(|| Missing {
            first: lost.last.next(),
            last: self.position,
            since: lost.until.unwrap_or(lost.since),
            until: Some(self.time),
            why: why.to_owned(),
            is_dropped: false,
            is_lost: false,
        })
    }

    fn missing_upto(&self, last: Position, why: String) -> Missing {
        Missing {
            first: self.position.next(),
            last,
            since: self.time,
            until: None,
            why,
            is_dropped: false,
            is_lost: false,
        }
    }
}

impl Ahead {
    /// Returns why no more can be read, if it has come so far.
    fn fill(&mut self, reader: &mut Reader) -> Result<Option<End>> {
        while self.bytes < 2 * LOOK_AHEAD_BYTES {
            match next_entry(reader)? {
                Ok(entry) => {
                    self.bytes += bytes_of(entry);
                    self.entries.push(entry.clone());
                }
                Err(end) => return Ok(Some(end)),
            }
            reader.advance();
        }
        Ok(None)
    }

    /// The first entries, so that no more than `kept` bytes stay.
    fn take_all_but(&mut self, kept: usize) -> Vec<Committed> {
        let mut count: usize = 0;
        while self.bytes > kept {
            self.bytes -= bytes_of(&self.entries[count]);
            count += 1;
        }
        self.entries.drain(..count).collect()
    }
}

fn bytes_of(entry: &Committed) -> usize {
    match &entry.body {
        Body::Proposed { command: Some(command), .. } => size_of::<Committed>() + command.len(),
        _ => size_of::<Committed>(),
    }
}
