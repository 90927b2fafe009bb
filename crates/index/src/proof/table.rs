//! The [`Contacts`] of a region, in the words that follow its header.
//!
//! Nothing in a region leads to these words, so a reader of release 0.3 never looks at them. A writer
//! of that release keeps records there, which fail the checksum, as a table does that is half written.
//! Being in the region, the table has its permissions and its lifetime, and reaches a private cache's
//! forked children with it.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use inforce_protocol::proof::{Contact, Contacts, MAX_CONTACTS, Pass, Role, Thinning};
use inforce_protocol::{Origin, Position};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::region::header::{HEADER_WORDS, RESERVED_WORDS, join, split};
use crate::region::word::Word;
use crate::region::{Address, Region};

const HEAD_WORDS: usize = 5;
const CONTACT_WORDS: usize = 6;
const TABLE_WORDS: usize = HEAD_WORDS + MAX_CONTACTS * CONTACT_WORDS;

/// The first word after the table and its checksum.
pub(super) const TABLE_END: usize = HEADER_WORDS + 1 + TABLE_WORDS;

/// A writer takes under a microsecond, unless it loses its core.
const MOST_READINGS: usize = 3;

/// The checksum, and then the table.
fn place(region: &Region) -> Option<(&Word, &[Word])> {
    let reserved = region.words(HEADER_WORDS as Address, RESERVED_WORDS - HEADER_WORDS).ok()?;
    reserved.get(..=TABLE_WORDS)?.split_first()
}

pub(super) fn checksum<const N: usize>(region: &Region, words: [u64; N]) -> u64 {
    xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), split(region.label.hash_key)[0])
}

pub(crate) fn write(region: &Region, Contacts { origin, from, era, voters, list }: &Contacts) {
    let Some((sum, table)) = place(region) else { return };
    let mut words = [0; TABLE_WORDS];
    let (head, rows) = words.split_at_mut(HEAD_WORDS);
    head.copy_from_slice(&[origin.0, from.0, *era, *voters as u64, list.len() as u64]);
    rows.as_chunks_mut().0.iter_mut().zip(list).for_each(|(row, it)| *row = encode(it));
    table.iter().zip(words).for_each(|(word, value)| word.set(value));
    sum.publish(checksum(region, words));
}

/// With no table, there is nobody to ask.
pub(crate) fn read(region: &Region) -> Contacts {
    let read_whole = |_| {
        let (sum, table) = place(region)?;
        let sum = sum.acquire();
        let words: [u64; TABLE_WORDS] = std::array::from_fn(|nth| table[nth].get());
        (sum == checksum(region, words)).then_some(words)
    };
    let Some(words) = (0..MOST_READINGS).find_map(read_whole) else { return Contacts::default() };
    let [origin, from, era, voters, count, rows @ ..] = words;
    let list = rows.as_chunks().0.iter().take(count as usize).map(decode).collect();
    Contacts { origin: Origin(origin), from: Position(from), era, voters: voters as usize, list }
}

fn encode(
    Contact { address, pass, role, is_steady, round_trip, thinning }: &Contact,
) -> [u64; CONTACT_WORDS] {
    let [high, low] = split(as_v6(address.ip()).octets());
    let [first, second] = split(pass.key);
    let micros = u64::from(u32::try_from(round_trip.as_micros()).unwrap_or(u32::MAX));
    let seat = if let Role::Witness(nth) = role { 1 + u64::from(*nth) } else { 0 };
    let flags = u64::from(*role == Role::Voter)
        | u64::from(*is_steady) << 1
        | u64::from(thinning.get()) << 2
        | seat << 8;
    [high, low, micros << 32 | flags << 16 | u64::from(address.port()), pass.ticket, first, second]
}

fn decode(&[high, low, rest, ticket, first, second]: &[u64; CONTACT_WORDS]) -> Contact {
    Contact {
        address: SocketAddr::new(Ipv6Addr::from(join(high, low)).to_canonical(), rest as u16),
        pass: Pass { ticket, key: join(first, second) },
        role: match ((rest >> 24) as u8).checked_sub(1) {
            Some(nth) => Role::Witness(nth),
            None if rest >> 16 & 1 == 1 => Role::Voter,
            None => Role::Relay,
        },
        is_steady: rest >> 17 & 1 == 1,
        round_trip: Duration::from_micros(rest >> 32),
        thinning: Thinning::of((rest >> 18 & 0x3f) as u8),
    }
}

pub(super) fn as_v6(address: IpAddr) -> Ipv6Addr {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped(),
        IpAddr::V6(address) => address,
    }
}
