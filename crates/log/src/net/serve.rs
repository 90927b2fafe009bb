//! The answering side of a link.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::StreamExt;
use inforce_link::{Identity, Link, Purpose, Receiver};
use tokio::sync::mpsc;

use super::transfer::{self, Offer};
use super::wire::{self, Numbered, WireError};
use super::{BATCH_BYTES, MAX_CALLS, Reply, Request};
use crate::backup::Upload;
use crate::life::Life;
use crate::order::Order;
use crate::repair::Piece;

/// Answers the calls on `link` until it fails.
pub(crate) async fn serve(
    life: Arc<Life>,
    peer: Identity,
    purpose: Purpose,
    mut link: Link,
) -> Result<Infallible, WireError> {
    link.rehome()?;
    let (sender, receiver) = link.split();
    let (replies, mut queue) = mpsc::channel(MAX_CALLS);
    let (offer, upload) = Default::default();
    let connection = Arc::new(Connection { life, peer, purpose, offer, upload });
    tokio::select! {
        ended = connection.listen(receiver, replies) => ended,
        ended = wire::send_all(sender, None, &mut queue, Some) => ended,
    }
}

/// A call that is owed a reply, for which there is room.
struct Caller {
    number: u64,
    slot: mpsc::OwnedPermit<Numbered<Reply>>,
}

impl Caller {
    fn tell(self, reply: Option<Reply>) {
        self.slot.send((self.number, reply.unwrap_or(Reply::Unavailable)));
    }
}

struct Connection {
    life: Arc<Life>,
    peer: Identity,
    purpose: Purpose,
    offer: Offer,
    upload: Upload,
}

impl Connection {
    /// Each call gets a task. They start in order, so pipelined entries reach Raft in order; and
    /// they outlive the connection, so a change of members is not abandoned half way.
    async fn listen(
        self: Arc<Self>,
        mut receiver: Receiver,
        replies: mpsc::Sender<Numbered<Reply>>,
    ) -> Result<Infallible, WireError> {
        loop {
            let (mut commands, mut callers) = (Vec::new(), Vec::new());
            for (number, request) in wire::receive(&mut receiver).await? {
                let slot = replies.clone().reserve_owned().await.map_err(|_| WireError::HungUp)?;
                let caller = Caller { number, slot };
                match request {
                    Request::Order(Order::Append(command)) if self.purpose == Purpose::Raft => {
                        commands.push(command);
                        callers.push(caller);
                    }
                    request => {
                        let connection = self.clone();
                        tokio::spawn(async move { caller.tell(connection.answer(request).await) });
                    }
                }
            }
            if !commands.is_empty() {
                tokio::spawn(self.clone().append_all(commands, callers));
            }
        }
    }

    /// In a burst, a task for each proposal would be most of the work of the leader's thread.
    async fn append_all(self: Arc<Self>, commands: Vec<Option<Bytes>>, callers: Vec<Caller>) {
        let mut outcomes = self.life.append_all(commands).await;
        for caller in callers {
            caller.tell(outcomes.next().await.map(Reply::Obeyed));
        }
    }

    async fn answer(&self, request: Request) -> Option<Reply> {
        let life = &*self.life;
        let raft = life.raft.get();
        // Rare calls are boxed, to keep the task of a common one small.
        Some(match request {
            Request::Report => Reply::Report(life.report()?),
            Request::Found(members) => Reply::Operated(Box::pin(life.found(members)).await),
            Request::Introduce(members) => {
                *life.introduced.lock() = members;
                Reply::Operated(Ok(()))
            }
            Request::Health => life.marker.get().map(|_| Reply::Health(life.health()))?,
            Request::Hold(on) => Reply::Operated(Box::pin(life.set_hold(on)).await),
            Request::Skip(skip) => {
                Reply::Skipped(Box::pin(life.skip(skip, self.peer.clone())).await)
            }
            Request::Excuse(member) => Reply::Operated(life.excuse(member)),
            Request::BeginRestore { members, header } => {
                Reply::Operated(Box::pin(self.upload.begin(life, members, header)).await)
            }
            Request::Restore(bytes) => {
                Reply::Operated(Box::pin(self.upload.add(life, bytes)).await)
            }
            Request::EndRestore => Reply::Operated(Box::pin(self.upload.end(life)).await),
            _ if self.purpose != Purpose::Raft => return None,
            Request::Entries { after } => {
                Reply::Entries(Piece::cut(&life.disk()?.contents(), after, BATCH_BYTES))
            }
            Request::OpenSnapshot => self.offer.open(life.disk()?).await?,
            Request::ReadSnapshot { offset } => self.offer.read(offset).await?,
            Request::Order(order) => Reply::Obeyed(life.obey(order).await),
            Request::Append(request) => {
                Reply::Appended(raft?.append_entries(request).await.ok()?.map_err(Into::into))
            }
            Request::Vote(request) => Reply::Voted(raft?.vote(request).await.ok()?),
            Request::PreVote(request) => Reply::Voted(raft?.pre_vote(request).await.ok()?),
            Request::TakeOver(request) => {
                Reply::TookOver(Box::pin(raft?.handle_transfer_leader(request)).await.ok()?)
            }
            Request::Install { vote, from } => {
                Box::pin(transfer::install(life, raft?, vote, from)).await?
            }
        })
    }
}
