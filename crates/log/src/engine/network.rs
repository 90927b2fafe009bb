//! Implements openraft's network traits with [`RpcClient`]s.
//!
//! openraft asks for separate clients for votes, heartbeats, entries and snapshots. Each gets its
//! own connection, so heartbeats and votes never queue behind data.

use std::sync::Arc;

use futures_util::{FutureExt, Stream, StreamExt};
use inforce_protocol::NodeName;
use openraft::async_runtime::WatchReceiver;
use openraft::base::{BoxFuture, BoxStream};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use tokio::sync::Semaphore;

use crate::disk::Snapshot;
use crate::net::{CallError, Reply, Request, RpcClient};
use crate::run::Run;
use crate::types::{Types, Vote, node_address, weight};

/// The slots for messages that one follower has not acknowledged. A follower applies an entry
/// before it syncs it, so a slow disk delays nothing for as long as the window outlasts a sync.
const WINDOW: usize = 16 << 10;

/// A message takes one slot for itself and one for each of these, so the window holds 64 MiB.
const SLOT_BYTES: usize = 4 << 10;

type Outcome<T> = Result<T, RPCError<Types>>;

pub(super) struct Network(pub(super) Arc<Run>);

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, name: NodeName, address: &String) -> Client {
        Client { client: self.0.client(node_address((&name, address))), run: self.0.clone() }
    }
}

pub(super) struct Client {
    client: RpcClient,
    run: Arc<Run>,
}

impl Client {
    /// Queues the request at once, so that requests leave in the order of the calls.
    fn append(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> impl Future<Output = Outcome<AppendResult<Types>>> + use<> {
        let reply = self.client.call(Request::Append(request));
        async {
            match reply.await {
                Ok(Reply::Appended(outcome)) => Ok(outcome.map_err(Into::into)),
                other => Err(unreachable(other).into()),
            }
        }
    }

    async fn ballot(&self, request: Request) -> Outcome<VoteResponse<Types>> {
        match self.client.call(request).await {
            Ok(Reply::Voted(response)) => Ok(response),
            other => Err(unreachable(other).into()),
        }
    }
}

// No call has a deadline: its size may be anything, and a client fails when its peer falls silent.
impl RaftNetworkV2<Types> for Client {
    type SnapshotData = Snapshot;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Outcome<AppendResult<Types>> {
        self.append(request).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Outcome<BoxStream<'s, Outcome<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let (window, client) = (Arc::new(Semaphore::new(WINDOW)), &*self);
        let admitted = requests.then(move |request| {
            let bytes: usize = request.entries.iter().map(weight).sum();
            let slots = (1 + bytes / SLOT_BYTES).min(WINDOW) as u32;
            window.clone().acquire_many_owned(slots).map(|slots| (request, slots))
        });
        let replies = admitted
            .map(|(request, slots)| client.append(request).inspect(|_| drop(slots)))
            .buffered(WINDOW);
        Box::pin(std::future::ready(Ok(replies.boxed())))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Outcome<VoteResponse<Types>> {
        self.ballot(Request::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Outcome<VoteResponse<Types>> {
        self.ballot(Request::PreVote(request)).await
    }

    /// The follower fetches the snapshot, as in a repair. It may get a later one than this.
    async fn full_snapshot(
        &mut self,
        vote: Vote,
        _: SnapshotOf<Types, Snapshot>,
        cancelled: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let own = self.run.raft.get().and_then(|raft| {
            let members = raft.metrics().borrow_watched().membership_config.clone();
            Some(node_address((&self.run.name, members.get_node(&self.run.name)?)))
        });
        let from = own.ok_or_else(|| ReplicationClosed::new("the leader is no member"))?;
        tokio::select! {
            closed = cancelled => Err(closed.into()),
            reply = self.client.call(Request::Install { vote, from }) => match reply {
                Ok(Reply::Installed(response)) => Ok(response),
                other => Err(unreachable(other).into()),
            },
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Outcome<TransferLeaderResponse<Types>> {
        match self.client.call(Request::TakeOver(request)).await {
            Ok(Reply::TookOver(response)) => Ok(response),
            other => Err(unreachable(other).into()),
        }
    }
}

fn unreachable(outcome: Result<Reply, CallError>) -> Unreachable<Types> {
    match outcome {
        Ok(_) => Unreachable::new(&std::io::Error::other("it is repairing its disk")),
        Err(error) => Unreachable::new(&error),
    }
}
