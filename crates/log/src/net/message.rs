//! The requests and replies of the RPCs between nodes.

use bytes::Bytes;
use inforce_link::NodeAddress;
use inforce_protocol::NodeName;
use openraft::raft::{
    AppendEntriesRequest, AppendError, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use super::wire::Message;
use crate::disk::{Header, Listing};
use crate::health::Health;
use crate::history::HistoryId;
use crate::leader::{Done, LeaderRequest};
use crate::recovery::ballot::Ballot;
use crate::repair::{Piece, Report};
use crate::types::{Addresses, LogId, Types, Vote, weight};
use crate::{ChangeError, FirstEntry, OperateError, Restoration, Skip, Skipped};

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
    Leader(LeaderRequest),
    /// Whether this node, too, has stopped hearing from the leader.
    MissesLeader,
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
    Found(Addresses, Option<FirstEntry>),
    /// D4.
    Excuse {
        member: NodeName,
        /// The history that has been founded for the purpose, if the excuse is forced.
        joins: Option<HistoryId>,
        /// By most of the nodes' and the operator's clocks.
        unix_ms: u64,
    },
    /// Like `Found`, from a backup with this header, whose attachments and state follow on the
    /// same connection.
    BeginRestore {
        members: Addresses,
        header: Header,
        listed: Vec<Listing>,
        restoration: Restoration,
    },
    Restore(Bytes),
    EndRestore,
    /// Names the members of a cluster that is being founded, to a node that may know no peer.
    Introduce(Addresses, HistoryId),
    Health,
    /// S1.
    Park(bool),
    Skip(Skip),
    /// D4: found this history from the log.
    Refound(HistoryId),
    /// D4: stop, if the repair has ended and there is no leader.
    StopForExcuse,
    /// D8: the caller's history. It comes first on a connection, and gets no reply.
    Within(HistoryId),
    /// D10.
    Ballot(Ballot),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The node did nothing: its start-up has not got that far, or the caller may not ask this.
    Unavailable,
    Appended(Result<Option<LogId>, Rejection>),
    Voted(VoteResponse<Types>),
    TookOver(TransferLeaderResponse<Types>),
    Installed(SnapshotResponse<Types>),
    Executed(Result<Done, ChangeError>),
    MissesLeader(bool),
    Report(Report),
    Entries(Piece),
    /// With the node's term, read after opening (D2).
    SnapshotOpened {
        /// Its attachments, whose bytes come first. None if the node has no snapshot.
        listed: Option<Vec<Listing>>,
        history: Option<HistoryId>,
        term: u64,
    },
    /// Empty at the end of the file.
    SnapshotBytes(Bytes),
    Operated(Result<(), OperateError>),
    Health(Health),
    Skipped(Result<Vec<Skipped>, OperateError>),
}

impl Message for Request {
    fn weight(&self) -> usize {
        match self {
            Self::Append(request) => request.entries.iter().map(weight).sum(),
            Self::Leader(request) => request.weight(),
            Self::Restore(bytes) => bytes.len(),
            _ => 0,
        }
    }
}

impl Message for Reply {
    fn weight(&self) -> usize {
        match self {
            Self::Executed(Ok(done)) => done.answer.len(),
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

#[cfg(test)]
mod tests {
    use openraft::EntryPayload;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;
    use crate::Stamp;
    use crate::disk::{Contents, Edit};
    use crate::net::wire::Numbered;
    use crate::types::{Entry, Membership, Proposal, log_id};

    /// Random bytes seldom get past the first tag, so well-formed batches are damaged instead.
    fn samples() -> [Vec<u8>; 2] {
        let vote = Vote::new(3, 1.into());
        let members = Addresses::from([(1.into(), "a:1".into())]);
        let proposal = Proposal {
            stamp: Stamp { run_id: 1, unix_ms: 2, lead_ms: 0, steady_ms: 3 },
            command: Some("x".into()),
        };
        let membership = EntryPayload::Membership(Membership::from(members.clone()));
        let entries = vec![
            Entry { log_id: log_id(0, 0), payload: membership },
            Entry { log_id: log_id(3, 1), payload: EntryPayload::Normal(proposal) },
        ];
        let mut log = Contents::default();
        log.edit(Edit::Append(entries.clone()));
        let append = AppendEntriesRequest { vote, prev_log_id: None, entries, leader_commit: None };
        let requests = [
            Request::Append(append),
            Request::Vote(VoteRequest::new(vote, log.last())),
            Request::Leader(LeaderRequest::HandOver(1.into())),
            Request::Found(members, None),
        ];
        let replies = [
            Reply::Appended(Err(Rejection::Conflict { log_id: log_id(3, 1), hint: Some(vec![]) })),
            Reply::Report(Report::new(1, &log)),
            Reply::Entries(Piece::cut(&log, None, BATCH_BYTES)),
            Reply::SnapshotBytes("bytes".into()),
        ];
        [encode(requests), encode(replies)]
    }

    fn encode<M: Message>(messages: impl IntoIterator<Item = M>) -> Vec<u8> {
        postcard::to_stdvec(&(0u64..).zip(messages).collect::<Vec<_>>()).unwrap()
    }

    /// Whatever decodes must encode to something that decodes the same.
    fn decodes<M: Message>(bytes: &[u8]) -> bool {
        let Ok(batch) = postcard::from_bytes::<Vec<Numbered<M>>>(bytes) else { return false };
        let again = postcard::to_stdvec(&batch).unwrap();
        let twice: Vec<Numbered<M>> = postcard::from_bytes(&again).unwrap();
        assert_eq!(postcard::to_stdvec(&twice).unwrap(), again);
        true
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(10_000))]

        #[test]
        fn no_damage_makes_a_message_panic(noise in vec(any::<(Index, u8)>(), 1..6), cut: Index) {
            let [requests, replies] = samples();
            prop_assert!(decodes::<Request>(&requests) && decodes::<Reply>(&replies));
            for mut bytes in [requests, replies] {
                noise.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
                for bytes in [&bytes[..], &bytes[..cut.index(bytes.len())]] {
                    decodes::<Request>(bytes);
                    decodes::<Reply>(bytes);
                }
            }
        }
    }
}
