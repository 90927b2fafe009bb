//! What nodes ask of each other, and what they answer.

use bytes::Bytes;
use inforce_link::NodeAddress;
use inforce_protocol::NodeName;
use openraft::raft::{
    AppendEntriesRequest, AppendError, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use super::wire::Message;
use crate::order::{Done, Order};
use crate::repair::{Piece, Report};
use crate::types::{Addresses, LogId, Types, Vote, weight};
use crate::{ChangeError, OperateError};

/// How many bytes of entries or of a snapshot one message carries, unless one entry is larger.
pub(crate) const BATCH_BYTES: usize = 1 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    TakeOver(TransferLeaderRequest<Types>),
    /// The leader tells a follower to fetch and install its snapshot.
    Install {
        vote: Vote,
        from: NodeAddress,
    },
    /// For the leader, through any node.
    Order(Order),
    /// D1.
    Report,
    /// D2.
    Entries {
        after: Option<LogId>,
    },
    /// Ties the current snapshot to this connection, for `ReadSnapshot`.
    OpenSnapshot,
    ReadSnapshot {
        offset: u64,
    },
    /// D3.
    Found(Addresses),
    /// D4.
    Excuse(NodeName),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The node did nothing: it is not that far in its start, or the caller may not ask this.
    Unavailable,
    Appended(Result<Option<LogId>, Rejection>),
    Voted(VoteResponse<Types>),
    TookOver(TransferLeaderResponse<Types>),
    Installed(SnapshotResponse<Types>),
    Obeyed(Result<Done, ChangeError>),
    Report(Report),
    Entries(Piece),
    /// With the node's term, read after opening (D2).
    SnapshotOpened {
        exists: bool,
        term: u64,
    },
    /// Empty at the end of the file.
    SnapshotBytes(Bytes),
    Operated(Result<(), OperateError>),
}

impl Message for Request {
    fn weight(&self) -> usize {
        match self {
            Self::Append(request) => request.entries.iter().map(weight).sum(),
            Self::Order(order) => order.weight(),
            _ => 0,
        }
    }
}

impl Message for Reply {
    fn weight(&self) -> usize {
        match self {
            Self::Obeyed(Ok(done)) => done.reply.len(),
            Self::Entries(piece) => piece.entries.iter().map(weight).sum(),
            Self::SnapshotBytes(bytes) => bytes.len(),
            _ => 0,
        }
    }
}

/// openraft's [`AppendError`], which has no encoding of its own.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Rejection {
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendError<Types>> for Rejection {
    fn from(error: AppendError<Types>) -> Self {
        match error {
            AppendError::Conflict { log_id, hint } => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            AppendError::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

impl From<Rejection> for AppendError<Types> {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::Conflict { log_id, hint } => {
                Self::Conflict { log_id, hint: hint.map(ConflictHint::new) }
            }
            Rejection::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}
