//! A node's snapshot of the ledger: the ledger's own part, and then those of its two regions.
//!
//! After the format's tag come frames: a length, that many bytes of postcard, and their checksum.
//! A list is a run of frames that ends with an empty one, so neither side ever holds it twice.

use std::io::{self, ErrorKind, Read, Write};

use inforce_index::{Edge, Id, Pinned};
use inforce_protocol::Position;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::clock::LogClock;
use crate::expiries::{EXPIRING, Expiries, ExpiryByGrant};
use crate::former::FormerNames;
use crate::idempotency::Attempts;
use crate::name_set::NameSet;
use crate::names::Mentions;
use crate::pin::io_error;
use crate::reverse::LaterPin;
use crate::stage::{Stage, Staged, StoredEdge};
use crate::stores::Stores;

const TAG: &[u8; 8] = b"ledger\0\x08";
/// That of release 0.2, which remembered no former names.
const FORGETFUL_TAG: &[u8; 8] = b"ledger\0\x07";
/// That of release 0.1, which had no stages.
const STAGELESS_TAG: &[u8; 8] = b"ledger\0\x06";
const ITEMS_PER_FRAME: usize = 4_096;
const MAX_FRAME_BYTES: usize = 64 * ITEMS_PER_FRAME;

/// The whole ledger at one position, to be written out at leisure.
pub struct Snapshot {
    pub(crate) position: Position,
    pub(crate) index: Pinned,
    pub(crate) reverse: LaterPin,
    pub(crate) stores: Stores,
    pub(crate) clock: LogClock,
    pub(crate) name_bytes: u64,
    pub(crate) expiries: ExpiryByGrant,
    pub(crate) attempts: Attempts,
    pub(crate) mentions: Mentions,
    pub(crate) stage: Option<Stage>,
    pub(crate) former: FormerNames,
}

impl Snapshot {
    /// Writes everything that a node needs, for [`Ledger::restore`](crate::Ledger::restore).
    pub fn write(self, mut to: impl Write) -> io::Result<()> {
        self.write_own_part(&mut to)?;
        // Not trimmed: how far a sweep gets depends on the limits on ids, so all nodes need the same.
        self.index.write_snapshot(&mut to).map_err(io_error)?;
        self.reverse.wait().write_snapshot(to).map_err(io_error)
    }

    pub(crate) fn write_own_part(&self, mut to: impl Write) -> io::Result<()> {
        let Self {
            position,
            index: _,
            reverse: _,
            stores,
            clock,
            name_bytes,
            expiries,
            attempts,
            mentions,
            stage,
            former,
        } = self;
        to.write_all(TAG)?;
        write_frame(&mut to, &(position, clock, name_bytes))?;
        let ids = |grant: Edge| [grant.from.0, grant.action.0, grant.to.0];
        for relation in EXPIRING {
            let expiries = expiries.iter().filter(|(edge, _)| edge.relation == relation);
            write_list(&mut to, expiries.map(|(edge, unix_ms)| (ids(edge), unix_ms)))?;
        }
        let stores = postcard::to_stdvec(&stores).map_err(io::Error::other)?;
        write_list(&mut to, stores.into_iter())?;
        write_list(&mut to, attempts.iter())?;
        mentions.iter().try_for_each(|counts| write_list(&mut to, counts.in_use()))?;
        write_stage(&mut to, stage.as_ref())?;
        former.halves().try_for_each(|half| write_list(&mut to, half))
    }
}

/// What comes before the regions.
pub(crate) struct OwnPart {
    pub(crate) position: Position,
    pub(crate) clock: LogClock,
    pub(crate) name_bytes: u64,
    pub(crate) expiries: Expiries,
    pub(crate) attempts: Attempts,
    pub(crate) mentions: Mentions,
    pub(crate) stores: Stores,
    pub(crate) stage: Option<Stage>,
    pub(crate) former: FormerNames,
}

impl OwnPart {
    pub(crate) fn read(from: &mut impl Read) -> io::Result<Self> {
        let tag = read_array(from)?;
        if ![TAG, FORGETFUL_TAG, STAGELESS_TAG].contains(&&tag) {
            return Err(damaged("it is damaged, or in a format that this version does not know"));
        }
        let (position, clock, name_bytes) = read_frame(from)?;
        let mut grants = Vec::new();
        let mut attempts = Attempts::new();
        for relation in EXPIRING {
            read_list(from, |(ids, unix_ms): ([u32; 3], u64)| {
                let [from, action, to] = ids.map(Id);
                grants.push((Edge { relation, from, to, action }, Some(unix_ms)));
            })?;
        }
        let mut expiries = Expiries::default();
        expiries.assign(grants.into_iter());
        let stores = read_stores(from)?;
        read_list(from, |attempt| attempts.push_back(attempt))?;
        let mut mentions = Mentions::default();
        for counts in &mut mentions {
            read_list(from, |count| counts.push(count))?;
        }
        let mut stage = if tag == *STAGELESS_TAG { None } else { read_stage(from)? };
        stage.iter_mut().for_each(|stage| stage.restore(&expiries));
        let mut halves = [Vec::new(), Vec::new()];
        for half in halves.iter_mut().filter(|_| tag == *TAG) {
            read_list(from, |hash| half.push(hash))?;
        }
        let former = FormerNames::of(halves);
        Ok(Self {
            position,
            clock,
            name_bytes,
            expiries,
            attempts,
            mentions,
            stores,
            stage,
            former,
        })
    }
}

fn write_stage(to: &mut impl Write, stage: Option<&Stage>) -> io::Result<()> {
    write_frame(to, &stage.map(|it| (it.phase, it.hidden_bytes, it.pending_mentions)))?;
    let Some(Stage { steps, hidden, spare, .. }) = stage else { return Ok(()) };
    write_list(to, steps.iter().map(|(edge, staged)| (StoredEdge::from(edge), staged)))?;
    [hidden, spare].into_iter().try_for_each(|names| write_list(to, names.words()))
}

fn read_stage(from: &mut impl Read) -> io::Result<Option<Stage>> {
    let Some((phase, hidden_bytes, pending_mentions)) = read_frame(from)? else { return Ok(None) };
    let mut stage = Stage { phase, hidden_bytes, pending_mentions, ..Stage::default() };
    let mut steps = Vec::new();
    read_list(from, |(edge, staged): (StoredEdge, Staged)| {
        steps.push((edge.into(), Some(staged)))
    })?;
    stage.assign(&steps);
    for names in [&mut stage.hidden, &mut stage.spare] {
        read_list(from, |(place, word)| NameSet::insert_word(names, place, word))?;
    }
    Ok(Some(stage))
}

fn read_stores(from: &mut impl Read) -> io::Result<Stores> {
    let mut bytes = Vec::new();
    read_list(from, |byte: u8| bytes.push(byte))?;
    postcard::from_bytes(&bytes).map_err(|_| damaged("the stores are malformed"))
}

pub(crate) fn write_list(
    to: &mut impl Write,
    mut items: impl Iterator<Item: Serialize>,
) -> io::Result<()> {
    loop {
        let some: Vec<_> = items.by_ref().take(ITEMS_PER_FRAME).collect();
        write_frame(to, &some)?;
        if some.is_empty() {
            return Ok(());
        }
    }
}

pub(crate) fn read_list<T: DeserializeOwned>(
    from: &mut impl Read,
    mut add: impl FnMut(T),
) -> io::Result<()> {
    loop {
        let some: Vec<T> = read_frame(from)?;
        if some.is_empty() {
            return Ok(());
        }
        some.into_iter().for_each(&mut add);
    }
}

pub(crate) fn write_frame(to: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(value).map_err(io::Error::other)?;
    assert!(bytes.len() <= MAX_FRAME_BYTES, "a frame of {} bytes could not be read", bytes.len());
    to.write_all(&(bytes.len() as u32).to_le_bytes())?;
    to.write_all(&bytes)?;
    to.write_all(&xxh3_64(&bytes).to_le_bytes())
}

pub(crate) fn read_frame<T: DeserializeOwned>(from: &mut impl Read) -> io::Result<T> {
    let length = u32::from_le_bytes(read_array(from)?) as usize;
    if length > MAX_FRAME_BYTES {
        return Err(damaged("a frame is too long"));
    }
    let mut bytes = vec![0; length];
    from.read_exact(&mut bytes)?;
    if u64::from_le_bytes(read_array(from)?) != xxh3_64(&bytes) {
        return Err(damaged("a frame does not match its checksum"));
    }
    postcard::from_bytes(&bytes).map_err(|_| damaged("a frame is malformed"))
}

fn read_array<const N: usize>(from: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    from.read_exact(&mut bytes)?;
    Ok(bytes)
}

fn damaged(why: &'static str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why)
}
