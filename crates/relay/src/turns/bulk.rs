//! Bursts and catching up: long ranges go in pieces, and only a little is under way at a time.
//!
//! A burst for 1,000 caches is 100 MB. Given to the kernel at once, it would stand in the network's
//! queue for longer than a lease lasts, with every grant behind it. So links take turns at sending one
//! piece, and the next goes only once the kernel says that earlier ones have arrived. That follows the
//! network's speed, whatever it is, and does not depend on how soon a cache reads.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use inforce_feed::{PART_BYTES, Piece, Stretch, clock};
use inforce_link::Frame;
use inforce_protocol::{FromRelay, Moment};

use super::Turns;
use super::peer::{Peer, Place};
use crate::past::Next;

/// For all of a relay's threads together. It takes 8 ms at 1 Gbit/s, and 1 ms at 10.
const UNDER_WAY_BYTES: usize = 1 << 20;

/// A piece that takes longer is on a long or a broken way, and no longer holds others up.
const LONGEST_WAY: Duration = Duration::from_millis(50);

const LOOK_AGAIN: Duration = Duration::from_millis(1);

/// A cache that waits for earlier ranges is looked at this often.
const PAST_POLL: Duration = Duration::from_millis(10);

/// Encrypting these takes about as long as a pass of turns does.
const PIECES_A_PASS: usize = 8;

pub(super) struct Bulk {
    /// The links that could take a piece.
    pub(super) line: VecDeque<usize>,
    /// Each link that was sent a piece lately, when, and how many bytes were under way at the last look.
    under_way: Vec<(usize, Moment, usize)>,
    most_bytes: usize,
}

impl Bulk {
    pub(super) fn new(threads: usize) -> Self {
        let most_bytes = (UNDER_WAY_BYTES / threads).max(PART_BYTES);
        Self { line: VecDeque::new(), under_way: Vec::new(), most_bytes }
    }

    /// No event says that bytes have arrived.
    pub(super) fn next_look(&self, now: Moment) -> Option<Moment> {
        (!self.line.is_empty()).then(|| now + LOOK_AGAIN)
    }

    fn has_room(&mut self, now: Moment, peers: &[Option<Box<Peer>>]) -> bool {
        let is_full =
            |it: &Self| it.under_way.iter().map(|it| it.2).sum::<usize>() >= it.most_bytes;
        if is_full(self) {
            self.under_way.retain_mut(|(link, sent_at, bytes)| {
                let peer = peers[*link].as_ref().filter(|_| now.since(*sent_at) < LONGEST_WAY);
                *bytes = peer.map_or(0, |peer| peer.wire.bytes_under_way().min(*bytes));
                *bytes > 0
            });
        }
        !is_full(self)
    }
}

impl Turns {
    /// Sends a few pieces, and returns whether more could go at once.
    pub(super) fn send_bulk(&mut self) -> bool {
        for _ in 0..PIECES_A_PASS {
            let Some(&link) = self.bulk.line.front() else { return false };
            let now = clock::now();
            if !self.bulk.has_room(now, &self.peers) {
                return false;
            }
            self.bulk.line.pop_front();
            self.with_peer(link, |this, peer| {
                if peer.place != Place::InLine {
                    return Ok(());
                }
                peer.place = Place::Free;
                match this.next_piece(peer) {
                    Ok(None) => {}
                    Ok(Some(message)) => {
                        let frame = Frame::encode(&message);
                        this.bulk.under_way.push((link, now, frame.size()));
                        peer.wire.push_frame(&frame);
                    }
                    Err(wait) => {
                        peer.place = Place::AsideUntil(now + wait);
                        this.alarms.push(Reverse((now + wait, link)));
                    }
                }
                Ok(())
            });
        }
        true
    }

    /// What `peer` is to be sent next, or how long it must wait.
    fn next_piece(&self, peer: &mut Peer) -> Result<Option<FromRelay>, Duration> {
        if let (None, Some((sent, upto)), Some(debt)) = (&peer.unsent, peer.owed(), &mut peer.debt)
        {
            let next = match self.relay.past.next_after(sent, upto, PART_BYTES) {
                Next::Stretch(next) => next,
                Next::Later => {
                    debt.download = None;
                    return Err(PAST_POLL);
                }
                Next::Compacted => {
                    debt.sent = None;
                    return Ok(Some(FromRelay::Compacted));
                }
            };
            // What is new, every cache needs, however many a server has.
            if next.since >= debt.followed {
                debt.download = None;
            } else if debt.download.is_none() {
                let server = peer.wire.peer_certificate().holder.clone();
                debt.download = Some(self.relay.lender.shares.begin(server));
            }
            debt.sent = Some(next.upto);
            peer.unsent = Some(next);
        }
        if let Some(wait) = peer.debt.as_ref().and_then(|debt| debt.download.as_ref()?.wait()) {
            return Err(wait);
        }
        Ok(Stretch::take_piece(&mut peer.unsent).map(|piece| match piece {
            Piece::Part(part) => FromRelay::Part(part),
            Piece::Last(range) => FromRelay::Range(range),
        }))
    }
}
