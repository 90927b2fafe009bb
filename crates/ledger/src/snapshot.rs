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
use crate::idempotency::Attempts;
use crate::names::Mentions;
use crate::pin::io_error;
use crate::reverse::LaterPin;
use crate::stores::Stores;

const TAG: &[u8; 8] = b"ledger\0\x06";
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
}

impl Snapshot {
    /// Writes everything that a node needs, for [`Ledger::restore`](crate::Ledger::restore).
    pub fn write(self, mut to: impl Write) -> io::Result<()> {
        let Self {
            position,
            index,
            reverse,
            stores,
            clock,
            name_bytes,
            expiries,
            attempts,
            mentions,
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
        mentions.iter().try_for_each(|counts| write_list(&mut to, counts.iter()))?;
        // Not trimmed: how far a sweep gets depends on the limits on ids, so all nodes need the same.
        index.write_snapshot(&mut to).map_err(io_error)?;
        reverse.wait().write_snapshot(to).map_err(io_error)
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
}

impl OwnPart {
    pub(crate) fn read(from: &mut impl Read) -> io::Result<Self> {
        if read_array(from)? != *TAG {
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
        Ok(Self { position, clock, name_bytes, expiries, attempts, mentions, stores })
    }
}

fn read_stores(from: &mut impl Read) -> io::Result<Stores> {
    let mut bytes = Vec::new();
    read_list(from, |byte: u8| bytes.push(byte))?;
    postcard::from_bytes(&bytes).map_err(|_| damaged("the stores are malformed"))
}

fn write_list(to: &mut impl Write, mut items: impl Iterator<Item: Serialize>) -> io::Result<()> {
    loop {
        let some: Vec<_> = items.by_ref().take(ITEMS_PER_FRAME).collect();
        write_frame(to, &some)?;
        if some.is_empty() {
            return Ok(());
        }
    }
}

fn read_list<T: DeserializeOwned>(from: &mut impl Read, mut add: impl FnMut(T)) -> io::Result<()> {
    loop {
        let some: Vec<T> = read_frame(from)?;
        if some.is_empty() {
            return Ok(());
        }
        some.into_iter().for_each(&mut add);
    }
}

fn write_frame(to: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(value).map_err(io::Error::other)?;
    assert!(bytes.len() <= MAX_FRAME_BYTES, "a frame of {} bytes could not be read", bytes.len());
    to.write_all(&(bytes.len() as u32).to_le_bytes())?;
    to.write_all(&bytes)?;
    to.write_all(&xxh3_64(&bytes).to_le_bytes())
}

fn read_frame<T: DeserializeOwned>(from: &mut impl Read) -> io::Result<T> {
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
