//! The two datagrams of a proof. Each is 29 little-endian words, of which the last two are a tag.
//!
//! | word | request | reply |
//! | --- | --- | --- |
//! | 0 | its kind, and the thinning that picked it | its kind, the thinning for the next, and the statement's weight |
//! | 1, 2 | the ticket and the nonce | the same |
//! | 3 to 5 | zero | the reading: start, boot and time |
//! | 6 to 9 | zero | the statement: origin, floor, the floor's hash and wall clock |
//! | 10 to 26 | zero | the statement's ties: whose they are, and four words for each |
//!
//! A request is padded to the size of its reply, so a forged sender gains nothing by it. Neither says
//! anything about a permission, so they are authenticated and not encrypted. The tag is the 128-bit
//! SipHash-2-4 of the other words, which is made for short messages.

use std::fmt;

use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher24;

use super::{MAX_TIES, NodeTag, Reading, Reply, Statement, Thinning, Tie, Ties, Weight};
use crate::{Mark, Moment, Origin, Position};

/// The size of every request and every reply.
pub const DATAGRAM_BYTES: usize = 8 * (TIES_AT + 1 + MAX_TIES * TIE_WORDS) + size_of::<u128>();

const TIES_AT: usize = 10;
const TIE_WORDS: usize = 4;

/// A request or a reply.
pub type Datagram = [u8; DATAGRAM_BYTES];

const BODY_BYTES: usize = DATAGRAM_BYTES - size_of::<u128>();

type Body = [u64; BODY_BYTES / 8];

const REQUEST: u64 = u64::from_be_bytes(*b"infQ1?\0\0");
const REPLY: u64 = u64::from_be_bytes(*b"infQ1!\0\0");

/// By the lowest byte of a reply. The next byte of either kind is a [`Thinning`].
const WEIGHTS: [Option<Weight>; 3] = [None, Some(Weight::Vote), Some(Weight::Whole)];

/// What lets one server ask one node or relay, and believe the answers.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// Tells the machine which key is meant.
    pub ticket: u64,
    /// Known only to the two of them.
    pub key: [u8; 16],
}

impl fmt::Debug for Pass {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Pass").field("ticket", &self.ticket).finish_non_exhaustive()
    }
}

/// The ticket that `bytes` claim to be of, if they could be a datagram at all.
pub fn ticket_of(bytes: &[u8]) -> Option<u64> {
    Some(words(bytes.try_into().ok()?)[1])
}

impl Pass {
    /// Asks for a reply that repeats `nonce`.
    pub fn request(&self, nonce: u64) -> Datagram {
        self.picked_request(nonce, Thinning::NONE)
    }

    /// The same, for a check that `thinning` has admitted.
    pub fn picked_request(&self, nonce: u64, thinning: Thinning) -> Datagram {
        self.seal([first_word(REQUEST, thinning, 0), self.ticket, nonce])
    }

    /// The nonce and the thinning of a request that was made with this pass.
    pub fn open_request(&self, bytes: &[u8]) -> Option<(u64, Thinning)> {
        let [first, _, nonce, ..] = self.open(bytes)?;
        Some((nonce, details(first, REQUEST)?.0))
    }

    /// Answers a request that was made with this pass.
    pub fn reply(&self, Reply { nonce, reading, statement, thinning }: &Reply) -> Datagram {
        let Reading { start, boot, at } = *reading;
        let weight = WEIGHTS.iter().position(|it| *it == statement.map(|it| it.weight));
        let kind = first_word(REPLY, *thinning, weight.expect("every weight is listed") as u8);
        let [origin, floor, hash, unix_ms] = statement
            .map_or([0; 4], |it| [it.origin.0, it.floor.position.0, it.floor.hash, it.unix_ms]);
        let first = [kind, self.ticket, *nonce, start, boot, at.0, origin, floor, hash, unix_ms];
        let Ties { own, list } = statement.map(|it| it.ties).unwrap_or_default();
        let ties = list.map(|it| [it.peer.0, it.pinged.0, it.answered.0, it.vouched.0]);
        self.seal(first.into_iter().chain([own.0]).chain(ties.into_iter().flatten()))
    }

    /// A reply that was made with this pass, to whichever request.
    pub fn open_reply(&self, bytes: &[u8]) -> Option<Reply> {
        let body = self.open(bytes)?;
        let [kind, _, nonce, start, boot, at, origin, floor, hash, unix_ms, ..] = body;
        let ties = ties_in(&body);
        let (thinning, weight) = details(kind, REPLY)?;
        let weight = *WEIGHTS.get(usize::from(weight))?;
        let floor = Mark { position: Position(floor), hash };
        let state = |weight| Statement { origin: Origin(origin), floor, unix_ms, weight, ties };
        let reading = Reading { start, boot, at: Moment(at) };
        Some(Reply { nonce, reading, statement: weight.map(state), thinning })
    }

    /// The words after these are zero.
    fn seal(&self, words: impl IntoIterator<Item = u64>) -> Datagram {
        let mut datagram = [0; DATAGRAM_BYTES];
        let (places, _) = datagram[..BODY_BYTES].as_chunks_mut();
        places.iter_mut().zip(words).for_each(|(place, word)| *place = word.to_le_bytes());
        let tag = self.tag(&datagram);
        datagram[BODY_BYTES..].copy_from_slice(&tag.to_le_bytes());
        datagram
    }

    fn open(&self, bytes: &[u8]) -> Option<Body> {
        let datagram: &Datagram = bytes.try_into().ok()?;
        // As one number, so that the time taken does not tell how much of a forged tag was right.
        let is_genuine = u128::from_le_bytes(*datagram.last_chunk()?) ^ self.tag(datagram) == 0;
        is_genuine.then(|| words(datagram))
    }

    fn tag(&self, datagram: &Datagram) -> u128 {
        SipHasher24::new_with_key(&self.key).hash(&datagram[..BODY_BYTES]).as_u128()
    }
}

fn first_word(kind: u64, thinning: Thinning, weight: u8) -> u64 {
    kind | u64::from(thinning.get()) << 8 | u64::from(weight)
}

/// The thinning and the weight in a datagram's `first` word, if that is of this `kind`.
fn details(first: u64, kind: u64) -> Option<(Thinning, u8)> {
    let [thinning, weight] = u16::try_from(first ^ kind).ok()?.to_be_bytes();
    Some((Thinning::of(thinning), weight))
}

fn ties_in(body: &Body) -> Ties {
    let (rows, _) = body[TIES_AT + 1..].as_chunks::<TIE_WORDS>();
    let list = std::array::from_fn(|nth| {
        let [peer, pinged, answered, vouched] = rows[nth];
        Tie {
            peer: NodeTag(peer),
            pinged: Moment(pinged),
            answered: Moment(answered),
            vouched: Position(vouched),
        }
    });
    Ties { own: NodeTag(body[TIES_AT]), list }
}

fn words(datagram: &Datagram) -> Body {
    let (words, _) = datagram.as_chunks();
    std::array::from_fn(|nth| u64::from_le_bytes(words[nth]))
}

#[cfg(test)]
mod tests {
    use super::*;

    const PASS: Pass = Pass { ticket: 7, key: [3; 16] };

    fn reply(weight: Option<Weight>) -> Reply {
        let floor = Mark { position: Position(5), hash: 6 };
        let tie = |at| Tie {
            peer: NodeTag(at),
            pinged: Moment(at + 1),
            answered: Moment(at + 2),
            vouched: Position(at + 3),
        };
        let ties = Ties { own: NodeTag(10), list: [20, 30, 40, 50].map(tie) };
        let state = |weight| Statement { origin: Origin(4), floor, unix_ms: 8, weight, ties };
        let reading = Reading { start: 1, boot: 2, at: Moment(3) };
        Reply { nonce: 9, reading, statement: weight.map(state), thinning: Thinning::of(2) }
    }

    #[test]
    fn each_datagram_is_read_as_it_was_written_and_never_as_the_other_kind() {
        let request = PASS.picked_request(9, Thinning::of(3));
        assert_eq!(
            (ticket_of(&request), PASS.open_request(&request)),
            (Some(7), Some((9, Thinning::of(3))))
        );
        assert_eq!(PASS.open_reply(&request), None);
        for reply in WEIGHTS.map(reply) {
            assert_eq!(PASS.open_reply(&PASS.reply(&reply)), Some(reply));
            assert_eq!(PASS.open_request(&PASS.reply(&reply)), None);
        }
    }

    #[test]
    fn another_key_another_length_or_any_changed_bit_is_not_believed() {
        let genuine = PASS.reply(&reply(Some(Weight::Vote)));
        assert_eq!(Pass { key: [4; 16], ..PASS }.open_reply(&genuine), None);
        assert_eq!(PASS.open_reply(&genuine[1..]), None);
        assert_eq!(PASS.open_reply(&[&genuine[..], &[0]].concat()), None);
        for bit in 0..8 * DATAGRAM_BYTES {
            let mut forged = genuine;
            forged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(PASS.open_reply(&forged), None, "bit {bit}");
        }
    }
}
