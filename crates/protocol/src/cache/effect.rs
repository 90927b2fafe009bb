//! What a cache's state machine asks its surroundings to do.

use bytes::Bytes;

use super::Move;
use crate::{Moment, Position, Reason, RelayId, Sections, ToRelay, WallTime};

/// One step for the driver. **The order is the protocol:** finish each effect before starting the
/// next. Only [`Effect::Apply`] may go on in the background, and messages may be lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Apply `delta`, publish it as `position`, pass a full fence (C4), and only then call
    /// [`Replica::published`](super::Replica::published). Ranges that come meanwhile are queued.
    Apply {
        /// In the index's encoding.
        delta: Bytes,
        /// The position that the state is at afterwards.
        position: Position,
        /// What the delta is made of. The first may be from entries that the state has already.
        sections: Sections,
    },
    /// Publish this deadline, even if it is lower than the last (C11).
    SetDeadline(Moment),
    /// Publish that this round is confirmed, even if it is lower than the last (C10).
    SetConfirmed(u64),
    /// Publish the clock by which an expiry that the state still lacks is overdue (C8).
    SetOverdue(WallTime),
    /// Publish why checks are refused once the deadline has passed.
    Explain(Reason),
    /// Zero the deadline and pass a full fence (C5). No deadline follows.
    Close,
    /// Send this on the link to a relay.
    Tell(RelayId, ToRelay),
    /// The link to this relay seems dead: replace it. Unless the cache has a new name, it may count as
    /// [connected](super::Replica::connected) anew if it brings an answer first.
    Redial(RelayId),
    /// No relay serves: dial those that have no link, without waiting out a backoff.
    DialAtOnce,
    /// Log this.
    Moved(Move),
    /// The incarnation has left because its state is of no more use. Start another from a snapshot.
    Reload(Reload),
}

/// Why a cache must start again from a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Reload {
    /// It has been away for longer than the nodes keep ranges.
    #[error("the nodes no longer have the log after this cache's position")]
    Compacted,
    /// Its state comes from another cluster, or from before a restore (H1).
    #[error("the nodes have a different history from this cache's")]
    Foreign,
    /// Its server is to hold other stores than its state has (O2).
    #[error("this server's scope has changed")]
    Rescoped,
    /// Its state may hold what the thief of a relay's key has forged.
    #[error("a relay that may have supplied it has been revoked")]
    Tainted,
}
