//! What a log entry can say. The order of the variants is part of the disk format.

use bytes::Bytes;
use inforce_ledger::Request;
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

/// The content of a log entry.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command<'a> {
    /// An administrator's changes.
    Write(#[serde(borrow)] Request<'a>),
    /// Revokes the grants that have expired by the leader's clock.
    Expire,
    /// Records that the roster change at this position is in force (R1).
    Settle(Position),
}

impl Command<'_> {
    pub(crate) fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("commands suit postcard").into()
    }
}
