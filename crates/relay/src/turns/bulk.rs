//! Bursts and catching up: long ranges go in pieces, and only a little is under way at a time.
//!
//! A burst for 1,000 caches is 100 MB. Given to the kernel at once, it would stand in the network's
//! queue for longer than a lease lasts, with every grant behind it. So links take turns at sending one
//! piece, and the next goes only once the kernel says that earlier ones have arrived. That follows the
//! network's speed, whatever it is, and does not depend on how soon a cache reads.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use inforce_feed::{PART_BYTES, Piece, Stretch, clock};
use inforce_link::{Frame, Identity, UnderWay};
use inforce_protocol::{FromRelay, Member, Moment, Position};

use super::Turns;
use super::peer::{Peer, Place};
use crate::past::Next;

/// For all of a relay's threads together. It takes 8 ms at 1 Gbit/s, and 1 ms at 10.
const UNDER_WAY_BYTES: usize = 1 << 20;

/// A piece that takes longer is on a broken way, and no longer holds others up.
const LONGEST_WAY: Duration = Duration::from_millis(50);

/// A round trip within a site.
const NEAR: Duration = Duration::from_millis(2);

/// Beyond this many, those whose pieces have arrived are forgotten.
const MOST_SENDERS: usize = 64;

const LOOK_AGAIN: Duration = Duration::from_millis(1);

/// A cache that waits for earlier ranges is looked at this often.
const PAST_POLL: Duration = Duration::from_millis(10);

/// Encrypting these takes about as long as a pass of turns does.
const PIECES_A_PASS: usize = 8;

#[derive(Default)]
pub(super) struct Bulk {
    /// The links that could take a piece.
    pub(super) line: VecDeque<usize>,
    senders: Vec<Sender>,
}

/// A link that was sent a piece lately.
struct Sender {
    link: usize,
    sent_at: Moment,
    /// At most this much of it is queued on its way.
    bytes: usize,
}

impl Bulk {
    /// No event says that bytes have arrived.
    pub(super) fn next_look(&self, now: Moment) -> Option<Moment> {
        (!self.line.is_empty()).then(|| now + LOOK_AGAIN)
    }

    fn note_sent(&mut self, now: Moment, link: usize, bytes: usize) {
        match self.senders.iter_mut().find(|it| it.link == link) {
            Some(sender) => *sender = Sender { link, sent_at: now, bytes: sender.bytes + bytes },
            None => self.senders.push(Sender { link, sent_at: now, bytes }),
        }
    }

    fn has_room(&mut self, now: Moment, most_bytes: usize, peers: &[Option<Box<Peer>>]) -> bool {
        let is_full = |it: &Self| it.senders.iter().map(|it| it.bytes).sum::<usize>() >= most_bytes;
        if is_full(self) || self.senders.len() > MOST_SENDERS {
            self.senders.retain_mut(|Sender { link, sent_at, bytes }| {
                let peer = peers[*link].as_ref().filter(|_| now.since(*sent_at) < LONGEST_WAY);
                *bytes = peer.map_or(0, |peer| queued_bytes(peer));
                *bytes > 0
            });
        }
        !is_full(self)
    }
}

/// Most of what is under way to a distant cache is on the line, and in no queue. But a server can
/// pretend to be distant, so that is believed only while its allowance lasts.
fn queued_bytes(peer: &Peer) -> usize {
    let UnderWay { bytes, distance } = peer.wire.under_way();
    if distance <= NEAR || peer.allowance.is_spent(Instant::now()) {
        return bytes;
    }
    (bytes as f64 * NEAR.div_duration_f64(distance)) as usize
}

impl Turns {
    /// Sends a few pieces, and returns whether more could go at once.
    pub(super) fn send_bulk(&mut self) -> bool {
        let most_bytes =
            (UNDER_WAY_BYTES / self.relay.threads.load(Relaxed).max(1)).max(PART_BYTES);
        for _ in 0..PIECES_A_PASS {
            let Some(&link) = self.bulk.line.front() else { return false };
            let now = clock::now();
            if !self.bulk.has_room(now, most_bytes, &self.peers) {
                return false;
            }
            self.bulk.line.pop_front();
            self.with_peer(link, |this, peer| {
                if peer.place != Place::InLine {
                    return Ok(());
                }
                peer.place = Place::Free;
                peer.recipient.refresh(&this.relay.past)?;
                match this.next_piece(peer) {
                    Ok(None) => {}
                    Ok(Some(message)) => {
                        let frame = Frame::encode(&message);
                        this.bulk.note_sent(now, link, frame.size());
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

    /// Says why this relay cannot send the log after `position`.
    fn lack_of_log_after(&self, position: Position) -> FromRelay {
        if let Identity::Relay { name, .. } = *self.relay.dialer.credentials().identity()
            && let (_, Some(scopes)) = self.relay.past.scopes()
            && scopes.of(Member::Relay(name)).is_some_and(|own| own.since > position)
        {
            return FromRelay::Skipped;
        }
        FromRelay::Compacted
    }

    /// What `peer` is to be sent next, or how long it must wait.
    fn next_piece(&self, peer: &mut Peer) -> Result<Option<FromRelay>, Duration> {
        if let (None, Some((sent, upto)), Some(debt)) = (&peer.unsent, peer.owed(), &mut peer.debt)
        {
            if peer.recipient.is_rescoped_since(sent) {
                debt.sent = None;
                return Ok(Some(FromRelay::Rescoped));
            }
            let next = match peer.recipient.next_after(&self.relay.past, (sent, upto), PART_BYTES) {
                Next::Stretch(next) => next,
                Next::Later => {
                    debt.download = None;
                    return Err(PAST_POLL);
                }
                Next::Compacted => {
                    debt.sent = None;
                    return Ok(Some(self.lack_of_log_after(sent)));
                }
            };
            // What is new, every cache needs, however many a server has.
            if next.since >= debt.followed {
                debt.download = None;
            } else if debt.download.is_none() {
                let server = &peer.wire.peer_certificate().holder;
                debt.download = Some(self.relay.lender.begin_download(server));
            }
            debt.sent = Some(next.upto);
            peer.unsent = Some(next);
        }
        let bytes = peer.unsent.as_ref().map_or(0, |it| it.bytes().min(PART_BYTES));
        let download = peer.debt.as_ref().and_then(|debt| debt.download.as_ref());
        if let Some(wait) = download.and_then(|it| it.wait(bytes, || peer.wire.under_way().bytes)) {
            return Err(wait);
        }
        Ok(Stretch::take_piece(&mut peer.unsent).map(|piece| match piece {
            Piece::Part(part) => FromRelay::Part(part),
            Piece::Last(range) => FromRelay::Range(range),
        }))
    }
}
