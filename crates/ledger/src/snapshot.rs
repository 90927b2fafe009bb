//! The ledger's own part of a snapshot, which comes before those of its two regions.
//!
//! After the format's tag come frames: a length, that many bytes of postcard, and their checksum.
//! A list is a run of frames that ends with an empty one, so neither side ever holds it twice.

use std::io::{self, ErrorKind, Read, Write};

use inforce_index::{Edge, Id};
use inforce_protocol::Position;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::clock::LogClock;
use crate::expiries::{Expiries, ExpiryByGrant};
use crate::idempotency::{Attempts, IdempotencyTable};

const TAG: &[u8; 8] = b"ledger\0\x02";
const ITEMS_PER_FRAME: usize = 4_096;
const MAX_FRAME_BYTES: usize = 64 * ITEMS_PER_FRAME;

pub(crate) fn write_header(to: &mut impl Write, at: Position, clock: LogClock) -> io::Result<()> {
    to.write_all(TAG)?;
    write_frame(to, &(at, clock))
}

pub(crate) fn read_header(from: &mut impl Read) -> io::Result<(Position, LogClock)> {
    if read_array(from)? != *TAG {
        return Err(damaged("it is damaged, or in a format that this version does not know"));
    }
    read_frame(from)
}

pub(crate) fn write_expiries(to: &mut impl Write, expiries: &ExpiryByGrant) -> io::Result<()> {
    let ids = |grant: &Edge| [grant.from.0, grant.action.0, grant.to.0];
    write_list(to, expiries.iter().map(|(grant, unix_ms)| (ids(grant), unix_ms)))
}

pub(crate) fn read_expiries(from: &mut impl Read, expiries: &mut Expiries) -> io::Result<()> {
    read_list(from, |(ids, unix_ms): ([u32; 3], u64)| {
        let [subject, action, resource] = ids.map(Id);
        expiries.set(Edge::grant(subject, action, resource), Some(unix_ms));
    })
}

pub(crate) fn write_attempts(to: &mut impl Write, attempts: &Attempts) -> io::Result<()> {
    write_list(to, attempts.iter())
}

pub(crate) fn read_attempts(
    from: &mut impl Read,
    idempotency: &mut IdempotencyTable,
) -> io::Result<()> {
    read_list(from, |attempt| idempotency.remember(attempt))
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
