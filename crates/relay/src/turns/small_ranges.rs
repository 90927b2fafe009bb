//! The ranges that go with a turn. Most caches lack the same, so each is joined and encoded once.

use std::collections::{BTreeMap, VecDeque};

use inforce_link::Frame;
use inforce_protocol::{FromRelay, Position};

use super::peer::Peer;
use crate::past::{Next, Past};
use crate::recipient::{Kind, Recipient};

/// What weighs more is bulk. Up to this, a turn's bytes cost about as much as its system call.
const TURN_BYTES: usize = 8 << 10;

/// Turns are spread over a round, and so begin and end at a few different positions.
const REMEMBERED: usize = 16;

#[derive(Default)]
pub(super) struct SmallRanges {
    /// It changes with the scopes, and with each restart.
    edition: u64,
    /// The newest first.
    encoded: BTreeMap<Kind, VecDeque<Encoded>>,
}

struct Encoded {
    owed: (Position, Position),
    /// How far it leads, and its frame. None if it is bulk.
    range: Option<(Position, Frame)>,
}

impl SmallRanges {
    /// Queues what `peer` is owed, if that is little and nothing is ahead of it.
    pub(super) fn send(&mut self, past: &Past, peer: &mut Peer) {
        let is_clear = peer.unsent.is_none() && peer.wire.is_flushed();
        let Some(owed) = peer.owed().filter(|_| is_clear) else { return };
        if let (Some((upto, frame)), Some(debt)) =
            (self.encode(past, owed, &mut peer.recipient), &mut peer.debt)
        {
            peer.wire.push_frame(frame);
            debt.sent = Some(*upto);
        }
    }

    fn encode(
        &mut self,
        past: &Past,
        owed: (Position, Position),
        to: &mut Recipient,
    ) -> Option<&(Position, Frame)> {
        let kind = to.kind_at(past, owed.0)?;
        if std::mem::replace(&mut self.edition, kind.edition) != self.edition {
            self.encoded.clear();
        }
        let encoded = self.encoded.entry(kind).or_default();
        let known = encoded.iter().position(|it| it.owed == owed);
        if known.is_none() {
            let range = match to.next_after(past, owed, TURN_BYTES) {
                Next::Stretch(next) if next.bytes() <= TURN_BYTES => {
                    Some((next.upto, Frame::encode(&FromRelay::Range(next.range))))
                }
                _ => None,
            };
            encoded.truncate(REMEMBERED - 1);
            encoded.push_front(Encoded { owed, range });
        }
        encoded[known.unwrap_or(0)].range.as_ref()
    }
}
