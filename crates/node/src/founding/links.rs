//! The links on which founding records reach a node: from caches, relays, other nodes and operators.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use inforce_link::{Dialer, Identity, Link, LinkError, Purpose};
use inforce_log::{Log, Phase};
use inforce_protocol::{CacheName, NodeAddress, Position, RecordRequest, SignedRecord};
use tokio::time::{Instant, sleep, timeout};

use super::Records;
use crate::on_record;
use crate::shared_state::SharedRights;
use crate::write::Writer;

/// How long a node waits for a request, for a dial or for a reply.
const TIMEOUT: Duration = Duration::from_secs(3);

/// How often a node asks each member for its records.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// How often it tells a replaced node that has answered, whose disk may yet go back, or whoever has
/// that node's address by now.
const RETELL_EVERY: Duration = Duration::from_secs(5);

impl Records {
    /// The records for somebody who has named no history.
    pub(crate) fn shown_to_anybody(&self) -> Vec<SignedRecord> {
        self.granting.shown_to(None)
    }

    /// Answers the requests of `peer`. A cache or a relay gets one to a link, which bounds the checks of
    /// signatures that it can cause by the handshakes that it can make.
    pub(crate) async fn serve(
        self: &Arc<Self>,
        writer: &Writer,
        peer: Identity,
        mut link: Link,
    ) -> Result<(), LinkError> {
        let log = &writer.log;
        loop {
            match (link.receive_within(TIMEOUT).await?, carrier(&peer)) {
                (RecordRequest::Carry(mut records), Some(server)) => {
                    records.truncate(RecordRequest::MAX_CARRIED);
                    let heads = records.iter().map(|it| it.record.history);
                    let names = heads.chain(records.iter().flat_map(|it| it.record.names()));
                    let now = Instant::now();
                    for history in names.take(super::heard::MAX_HISTORIES) {
                        self.heard.lock().note(now, server, history);
                    }
                    self.learn(records);
                    return link.send(&true).await;
                }
                (RecordRequest::Carry(mut records), None) if matches!(peer, Identity::Node(_)) => {
                    records.truncate(RecordRequest::MAX_CARRIED);
                    self.learn(records);
                    return link.send(&self.save().await).await;
                }
                (RecordRequest::Holds(statement), _) if matches!(peer, Identity::Cache(_)) => {
                    let asker = link.peer_certificate();
                    let reply = on_record::answer(writer, asker, link.version(), statement).await;
                    return link.send(&reply).await;
                }
                (RecordRequest::HoldsUnlessHeard(it), _) if matches!(peer, Identity::Cache(_)) => {
                    let asker = link.peer_certificate();
                    let reply = on_record::answer_unless_heard(writer, asker, it).await;
                    return link.send(&reply).await;
                }
                (RecordRequest::OldSdk(_), _) if matches!(peer, Identity::Cache(_)) => {
                    return link.send(&true).await;
                }
                (
                    RecordRequest::Carry(_)
                    | RecordRequest::Holds(_)
                    | RecordRequest::HoldsUnlessHeard(_)
                    | RecordRequest::OldSdk(_),
                    None,
                )
                | (_, Some(_)) => {
                    return Err(LinkError::Forbidden {
                        identity: peer.into(),
                        purpose: Purpose::Records,
                    });
                }
                (RecordRequest::Show(asker), None) => {
                    link.send(&self.granting.shown_to(asker)).await?
                }
                (RecordRequest::List, None) => {
                    let mut histories = self.heard.lock().all();
                    histories.extend(self.own());
                    link.send(&histories).await?;
                }
                (RecordRequest::Announce(record), None) if is_empty(log) => {
                    self.adopt(Some(record));
                    link.send(&self.save().await).await?;
                }
                (RecordRequest::Announce(_), None) => link.send(&false).await?,
            }
        }
    }

    /// Keeps asking a `member` of the node's own cluster, at whose address a new node may be by now.
    pub(crate) async fn keep_asking(&self, dialer: &Dialer, member: &NodeAddress) -> Infallible {
        loop {
            let Err(error) = self.ask(dialer, member).await;
            tracing::debug!(%member, %error, "no founding records from this node for now");
            sleep(ASK_EVERY).await;
        }
    }

    /// H5: keeps telling the nodes that a restore has replaced. So one that runs again retires at once,
    /// and need not wait for a server that knows of the restore.
    pub(crate) async fn keep_telling(self: Arc<Self>, dialer: Dialer, rights: SharedRights) {
        loop {
            let source = rights.get().source.clone();
            let nodes = source.iter().flat_map(|it| &it.nodes);
            let telling = join_all(nodes.map(|node| self.keep_telling_one(&dialer, node)));
            let replaced = async {
                loop {
                    sleep(ASK_EVERY).await;
                    if rights.get().source != source {
                        break;
                    }
                }
            };
            tokio::select! {
                _ = telling, if source.as_ref().is_some_and(|it| !it.nodes.is_empty()) => {}
                () = replaced => {}
            }
        }
    }

    async fn keep_telling_one(&self, dialer: &Dialer, node: &NodeAddress) -> Infallible {
        loop {
            // A rehearsal has none.
            let records = self.shown_to_anybody();
            if records.is_empty() {
                sleep(ASK_EVERY).await;
                continue;
            }
            let telling = async {
                let mut link = dialer.dial(node, Purpose::Records).await?;
                link.send(&RecordRequest::Carry(records)).await?;
                link.receive::<bool>().await
            };
            sleep(match timeout(TIMEOUT, telling).await {
                Ok(Ok(true) | Err(LinkError::Tls(_) | LinkError::Revoked)) => RETELL_EVERY,
                Ok(_) => ASK_EVERY,
                Err(_) => Duration::ZERO,
            })
            .await;
        }
    }

    async fn ask(&self, dialer: &Dialer, member: &NodeAddress) -> Result<Infallible, LinkError> {
        let dialing = timeout(TIMEOUT, dialer.dial(member, Purpose::Records));
        let mut link = dialing.await.map_err(|_| LinkError::TimedOut)??;
        loop {
            link.send(&RecordRequest::Show(self.own())).await?;
            self.learn(link.receive_within(TIMEOUT).await?);
            sleep(ASK_EVERY).await;
        }
    }
}

/// The server in whose name `peer` carries records. A relay stands for all of its own.
fn carrier(peer: &Identity) -> Option<CacheName> {
    match peer {
        Identity::Relay { name, .. } => name.as_str().parse().ok(),
        _ => peer.server(),
    }
}

/// An operator's certificate must not be enough to give a working node another history.
fn is_empty(log: &Log) -> bool {
    let status = log.status();
    !matches!(status.phase, Phase::Opening | Phase::Running) && status.last == Position::ZERO
}
