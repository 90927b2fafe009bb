//! An audit record's encoding, in memory and on disk, and its hash.
//!
//! The chain hashes a record with every name spelled out in every fact. One long name in many facts
//! makes that hundreds of times the size of the request, so such a record is kept *packed*, with
//! each name once, and is spelled out only into the hash. Packing therefore changes no hash.

use std::io::{self, BufWriter, Write};

use bytes::{Buf, Bytes};
use inforce_api::ApiToken;
use inforce_ledger::Implied;
use postcard::ser_flavors::Size;

use crate::record::{Header, Record};
use crate::trail::FULL_BYTES;

/// The bit of a record's length that says that it is packed.
const PACKED: u64 = 1 << 63;

/// BLAKE3 is several times faster on pieces of this size than on single names.
const HASHED_AT_ONCE: usize = 64 << 10;

/// What follows a record. Each part is left out if there is none.
pub(crate) struct Trailer {
    /// See [`Event::doubt_ms`](crate::Event::doubt_ms).
    pub(crate) doubt_ms: Option<u64>,
    pub(crate) api_token: Option<ApiToken>,
}

impl Trailer {
    /// It comes before a doubt. A token starts with its id, which is never 0.
    const DOUBT: u8 = 0;

    fn encode(&self) -> impl Iterator<Item = u8> {
        let doubt = self.doubt_ms.map(|it| encode(&(Self::DOUBT, it)));
        doubt.into_iter().chain(self.api_token.as_ref().map(encode)).flatten()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Self {
        let (doubt_ms, token) = match postcard::take_from_bytes(bytes) {
            Ok(((Self::DOUBT, doubt_ms), rest)) => (Some(doubt_ms), rest),
            _ => (None, bytes),
        };
        Self { doubt_ms, api_token: postcard::from_bytes(token).ok() }
    }
}

/// An encoded [`Record`].
#[derive(Clone)]
pub(crate) struct EncodedRecord {
    bytes: Bytes,
    /// Whether the record's implied facts follow it, as an [`Implied`].
    is_packed: bool,
}

impl EncodedRecord {
    /// Encodes a record that has no implied facts yet, with these, and then its `trailer`.
    ///
    /// Only a record that fills a segment is packed. So the open segment holds none, and is as long
    /// in a snapshot as its metadata says.
    pub(crate) fn new<'a>(
        mut record: Record<'a>,
        implied: &'a Implied<String>,
        trailer: &Trailer,
    ) -> Self {
        let spelled_out =
            implied.spelled_out(String::as_str).expect("the ledger has listed every name");
        let packed_length = length(implied);
        let spelled_length = length(&spelled_out);
        let is_packed = spelled_length as u64 >= FULL_BYTES && packed_length < spelled_length;
        let mut bytes = if is_packed {
            drop(spelled_out);
            encode(&(record, implied))
        } else {
            record.implied = spelled_out;
            encode(&record)
        };
        bytes.extend(trailer.encode());
        Self { bytes: bytes.into_boxed_slice().into(), is_packed }
    }

    /// Takes what [`write`](Self::write) wrote off the front of `bytes`.
    pub(crate) fn take(bytes: &mut Bytes) -> Option<Self> {
        let prefix = bytes.try_get_u64_le().ok()?;
        let length = usize::try_from(prefix & !PACKED).ok().filter(|&it| it <= bytes.len())?;
        Some(Self { bytes: bytes.split_to(length), is_packed: prefix & PACKED != 0 })
    }

    pub(crate) fn write(&self, mut to: impl Write) -> io::Result<()> {
        let flag = if self.is_packed { PACKED } else { 0 };
        to.write_all(&(self.bytes.len() as u64 | flag).to_le_bytes())?;
        to.write_all(&self.bytes)
    }

    /// Packed or not, they hold each of its names in one piece.
    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn header(&self) -> Option<Header> {
        postcard::from_bytes(&self.bytes).ok()
    }

    /// The record, and the bytes that follow it.
    pub(crate) fn parts(&self) -> Option<(Record<'_>, &[u8])> {
        let (mut record, mut rest): (Record<'_>, _) =
            postcard::take_from_bytes(&self.bytes).ok()?;
        if self.is_packed {
            let implied: Implied<&str>;
            (implied, rest) = postcard::take_from_bytes(rest).ok()?;
            record.implied = implied.spelled_out(|name| *name)?;
        }
        Some((record, rest))
    }

    /// The hash and the length of the record, spelled out.
    pub(crate) fn digest(&self, key: &[u8; 32]) -> Option<([u8; 32], u64)> {
        if !self.is_packed {
            return Some((blake3::keyed_hash(key, &self.bytes).into(), self.bytes.len() as u64));
        }
        let hasher = BufWriter::with_capacity(HASHED_AT_ONCE, blake3::Hasher::new_keyed(key));
        let (record, rest) = self.parts()?;
        let mut hasher = postcard::to_io(&record, hasher).ok()?.into_inner().ok()?;
        hasher.update(rest);
        Some((hasher.finalize().into(), hasher.count()))
    }
}

pub(crate) fn length(value: &impl serde::Serialize) -> usize {
    postcard::serialize_with_flavor(value, Size::default()).expect("a record is plain data")
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    let bytes = postcard::to_extend(value, Vec::with_capacity(length(value)));
    bytes.expect("a record is plain data")
}

#[cfg(test)]
mod tests {
    use inforce_api::AuditOutcome;
    use inforce_ledger::{Ledger, Op, Request};
    use inforce_protocol::Position;

    use super::*;
    use crate::{Event, EventKind, InForceStamp};

    #[test]
    fn a_packed_record_is_small_and_has_the_hash_of_the_spelled_out_one() {
        let role = "r".repeat(1024);
        let actions = Vec::from_iter((0..10_000).map(|n| n.to_string()));
        let actions = actions.iter().map(String::as_str).collect();
        let request = inforce_api::WriteRequest::new(Vec::new());
        let changes = vec![Op::DefineRole { role: &role, actions }];
        let request = Request { changes, ..Request::new(&request, "root") };
        let mut ledger = Ledger::new().unwrap();
        let position = Position(1);
        ledger.apply(position, 0, &request).unwrap();
        let kind = EventKind::Write(request.encode().into(), ledger.take_effects());
        let in_force = InForceStamp::default();
        let outcome = AuditOutcome::Applied;

        let mut file = Vec::new();
        Event { position, unix_ms: 0, doubt_ms: None, in_force, outcome, kind, api_token: None }
            .encode()
            .write(&mut file)
            .unwrap();
        assert!(file.len() < 200_000, "{} bytes", file.len());
        let stored = EncodedRecord::take(&mut file.into()).unwrap();
        let record = stored.parts().unwrap().0;
        assert_eq!(record.effects().filter(|(fact, _)| fact.to == role).count(), 10_000);
        let plain = EncodedRecord { bytes: encode(&record).into(), is_packed: false };
        assert_eq!(stored.digest(&[7; 32]), plain.digest(&[7; 32]));
    }
}
