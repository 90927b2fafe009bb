//! The ranges that go with a turn. Most caches lack the same, so each is joined and encoded once.

use std::collections::VecDeque;

use inforce_link::Frame;
use inforce_protocol::{FromRelay, Position};

use super::peer::Peer;
use crate::past::{Next, Past};

/// What weighs more is bulk. Up to this, a turn's bytes cost about as much as its system call.
const TURN_BYTES: usize = 8 << 10;

/// Turns are spread over a round, and so begin and end at a few different positions.
const REMEMBERED: usize = 16;

#[derive(Default)]
pub(super) struct SmallRanges {
    epoch: u64,
    /// The newest first.
    encoded: VecDeque<Encoded>,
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
        if let (Some((upto, frame)), Some(debt)) = (self.encode(past, owed), &mut peer.debt) {
            peer.wire.push_frame(frame);
            debt.sent = Some(*upto);
        }
    }

    fn encode(&mut self, past: &Past, owed: (Position, Position)) -> Option<&(Position, Frame)> {
        if std::mem::replace(&mut self.epoch, past.epoch()) != self.epoch {
            self.encoded.clear();
        }
        let known = self.encoded.iter().position(|it| it.owed == owed);
        if known.is_none() {
            let range = match past.next_after(owed.0, owed.1, TURN_BYTES) {
                Next::Stretch(next) if next.bytes() <= TURN_BYTES => {
                    Some((next.upto, Frame::encode(&FromRelay::Range(next.range))))
                }
                _ => None,
            };
            self.encoded.truncate(REMEMBERED - 1);
            self.encoded.push_front(Encoded { owed, range });
        }
        self.encoded[known.unwrap_or(0)].range.as_ref()
    }
}
