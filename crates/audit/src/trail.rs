//! The audit trail's replicated state: appending records, sealing segments and trimming old ones.

use std::io::{self, Read, Write};

use imbl::Vector;
use inforce_api::{Administration, AuditOutcome, unix_ms};
use inforce_protocol::Position;

use crate::record::{Event, EventKind, InForceStamp, TrailInput};
use crate::segment::{ChainLink, Segment, SegmentMeta};
use crate::store::SegmentStore;

/// The open segment is in memory and in every snapshot, and a search reads a segment whole.
pub(crate) const FULL_BYTES: u64 = 8 << 20;

/// A segment also ends with the day, so that a quiet trail can be trimmed by age too.
const DAY_MS: u64 = 86_400_000;

/// The list of sealed segments, and the open one. A clone shares them.
#[derive(Clone)]
pub struct Trail {
    /// Everything up to here has been recorded.
    pub(crate) position: Position,
    pub(crate) sealed: Vector<SegmentMeta>,
    pub(crate) open: Segment,
}

impl Default for Trail {
    fn default() -> Self {
        let open = Segment::after(ChainLink::default());
        Self { position: Position::ZERO, sealed: Vector::new(), open }
    }
}

impl Trail {
    /// Writes the trail's part of a snapshot.
    pub fn write(&self, mut to: impl Write) -> io::Result<()> {
        let list = (self.position, &self.sealed, self.open.meta);
        let list = postcard::to_stdvec(&list).map_err(io::Error::other)?;
        to.write_all(&(list.len() as u64).to_le_bytes())?;
        to.write_all(&list)?;
        self.open.write(to)
    }

    /// Reads what [`write`](Self::write) wrote, and not a byte more.
    pub fn read(mut from: impl Read) -> io::Result<Self> {
        let damaged = || io::Error::new(io::ErrorKind::InvalidData, "the audit trail is damaged");
        let mut length = [0; 8];
        from.read_exact(&mut length)?;
        let mut take = |length| {
            let mut bytes = Vec::new();
            from.by_ref().take(length).read_to_end(&mut bytes).map(|_| bytes)
        };
        let list = postcard::from_bytes(&take(u64::from_le_bytes(length))?);
        let (position, sealed, meta): (_, _, SegmentMeta) = list.map_err(|_| damaged())?;
        let open = Segment::read(&meta, take(meta.bytes)?.into()).ok_or_else(damaged)?;
        Ok(Self { position, sealed, open })
    }

    /// The position of the last record, unless the trail says already when that was in force.
    pub fn unstamped(&self) -> Option<Position> {
        let SegmentMeta { last, in_force_ms, .. } = self.open.meta;
        (in_force_ms.is_none() && last.position > Position::ZERO).then_some(last.position)
    }

    /// Whether anything has ever been recorded.
    pub fn has_records(&self) -> bool {
        self.open.meta.last.position > Position::ZERO
    }

    /// The last record that has been trimmed away.
    pub(crate) fn trimmed(&self) -> ChainLink {
        self.sealed.front().unwrap_or(&self.open.meta).after
    }

    /// Takes all the inputs up to position `through`.
    pub fn advance(
        &mut self,
        inputs: Vec<TrailInput>,
        through: Position,
        store: &SegmentStore,
    ) -> io::Result<()> {
        for input in inputs {
            match input {
                TrailInput::Event(event) => self.record(*event, store)?,
                TrailInput::InForceStamp(stamp) => self.stamp(stamp),
            }
        }
        self.position = through;
        Ok(())
    }

    /// Adds an event's record, and writes any segment that it fills to the `store`.
    pub fn record(&mut self, mut event: Event, store: &SegmentStore) -> io::Result<()> {
        // A stamp that came alone covers every record so far, and was logged before this one's.
        if let Some(unix_ms) = self.open.meta.in_force_ms.take() {
            event.in_force = InForceStamp { position: self.open.meta.last.position, unix_ms };
        }
        if let (EventKind::Act(act), AuditOutcome::Applied) = (&event.kind, event.outcome)
            && let Administration::Trim { before } = act.action
        {
            self.trim(unix_ms(before), event.unix_ms, store)?;
        }
        // A timestamp from the future would otherwise keep its segment open, and safe from a trim.
        let latest_ms = self.open.meta.latest_ms;
        let put_right = event.unix_ms + DAY_MS < latest_ms;
        if event.unix_ms / DAY_MS > latest_ms / DAY_MS || put_right {
            self.seal(store)?;
        }
        self.note(event.in_force);
        self.open.push(event.encode()).expect("a record starts with its header");
        if self.open.meta.bytes >= FULL_BYTES {
            self.seal(store)?;
        }
        Ok(())
    }

    /// Keeps a stamp that came alone until the next record can take it into the chain. If a
    /// record has overtaken it, a later stamp will cover both.
    pub(crate) fn stamp(&mut self, stamp: InForceStamp) {
        if self.unstamped().is_some_and(|last| last <= stamp.position) {
            self.open.meta.in_force_ms = Some(stamp.unix_ms);
            self.note(stamp);
        }
    }

    /// The file is durable before the list names it, so no snapshot drops the log too early.
    fn seal(&mut self, store: &SegmentStore) -> io::Result<()> {
        if !self.open.records.is_empty() {
            store.put(&self.open)?;
            self.sealed.push_back(self.open.meta);
            self.open = Segment::after(self.open.meta.last);
        }
        Ok(())
    }

    fn trim(&mut self, before_ms: u64, now_ms: u64, store: &SegmentStore) -> io::Result<()> {
        if self.open.meta.latest_ms < before_ms {
            self.seal(store)?;
        }
        self.sealed = self.sealed.skip(self.segments_before(before_ms, now_ms));
        store.discard_through(self.trimmed().position)
    }

    /// How many of the oldest segments were written before `before_ms`.
    ///
    /// Segments with later timestamps count if time resumes after them where it had left off: their
    /// clock was ahead. A later segment with a yet older timestamp shows only a clock behind, and so
    /// does one after which time is back where those had left it.
    fn segments_before(&self, before_ms: u64, now_ms: u64) -> usize {
        let mut count = 0;
        let mut left_off_ms = None;
        for (index, SegmentMeta { after, latest_ms, .. }) in self.sealed.iter().enumerate() {
            let next = self.sealed.get(index + 1).unwrap_or(&self.open.meta);
            let was_behind = left_off_ms.is_some() && after.unix_ms <= next.earliest_ms.min(now_ms);
            if (left_off_ms.unwrap_or(0)..before_ms).contains(latest_ms) && !was_behind {
                count = index + 1;
                left_off_ms = None;
            } else if after.position == Position::ZERO && *latest_ms <= now_ms {
                // Nothing came before the first segment to show that its timestamp is wrong.
                break;
            } else {
                left_off_ms.get_or_insert(after.unix_ms);
            }
        }
        count
    }

    fn note(&mut self, in_force: InForceStamp) {
        let waiting = self.sealed.iter().rev().take_while(|it| it.in_force_ms.is_none()).count();
        for index in self.sealed.len() - waiting..self.sealed.len() {
            if self.sealed[index].last.position <= in_force.position {
                self.sealed[index].in_force_ms = Some(in_force.unix_ms);
            }
        }
    }
}
