//! The RPC client, which dials whenever there is a call and no connection.
//!
//! A reply can only come on the connection that carried its request, so it counts only in the run
//! that asked (D1). No request is ever sent twice.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use inforce_link::{Dialer, Link, LinkError, NodeAddress, Purpose, Receiver};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::wire::{self, Outgoing, WireError};
use super::{MAX_CALLS, Reply, Request};
use crate::history::HistoryId;

/// Short, so that a healed network is noticed soon: the system's own retries back off.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);

type Caller = oneshot::Sender<Result<Reply, CallError>>;
type Call = (Request, Caller);

/// A call that got no reply.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum CallError {
    /// It is certain that the peer will never see the request.
    #[error("{0}")]
    NotSent(String),
    /// The same, because the peer's machine says that nothing listens at the address.
    #[error("the connection was refused")]
    Refused,
    #[error("the connection broke before the reply came")]
    Lost,
}

/// Calls one node. The connection closes when the last clone is dropped and no call waits.
#[derive(Clone)]
pub(crate) struct RpcClient {
    peer: NodeAddress,
    calls: mpsc::Sender<Call>,
    connected: Arc<AtomicBool>,
}

impl RpcClient {
    pub(crate) fn new(
        on: &Handle,
        dialer: Dialer,
        peer: NodeAddress,
        purpose: Purpose,
        history: Option<HistoryId>,
    ) -> Self {
        let (calls, queue) = mpsc::channel(MAX_CALLS);
        let connected = Arc::<AtomicBool>::default();
        on.spawn(dial_loop(dialer, peer.clone(), purpose, history, queue, connected.clone()));
        Self { peer, calls, connected }
    }

    pub(crate) fn is_connected(&self) -> bool {
        self.connected.load(Relaxed)
    }

    pub(crate) fn peer(&self) -> &NodeAddress {
        &self.peer
    }

    /// Queues `request` at once. Dropping the future withdraws it, if it has not left yet.
    pub(crate) fn call(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<Reply, CallError>> + use<> {
        let (caller, reply) = oneshot::channel();
        let queued = self.calls.try_send((request, caller));
        let queued = queued.map_err(|error| CallError::NotSent(error.to_string()));
        let client = self.calls.clone();
        async move {
            let _keep_open = client;
            queued?;
            reply.await.unwrap_or(Err(CallError::Lost))
        }
    }
}

async fn dial_loop(
    dialer: Dialer,
    peer: NodeAddress,
    purpose: Purpose,
    history: Option<HistoryId>,
    mut queue: mpsc::Receiver<Call>,
    connected: Arc<AtomicBool>,
) {
    while let Some(first) = queue.recv().await {
        let failure = match timeout(DIAL_TIMEOUT, dialer.dial(&peer, purpose)).await {
            Ok(Ok(link)) => {
                connected.store(true, Relaxed);
                let Err(error) = run_connection(link, history, first, &mut queue).await;
                connected.store(false, Relaxed);
                tracing::debug!(%peer, %error, "a connection has ended");
                continue;
            }
            Ok(Err(LinkError::Io(error))) if error.kind() == ErrorKind::ConnectionRefused => {
                CallError::Refused
            }
            Ok(Err(error)) => CallError::NotSent(error.to_string()),
            Err(_) => CallError::NotSent(format!("no connection within {DIAL_TIMEOUT:?}")),
        };
        tracing::warn!(%peer, %failure, "cannot reach a node");
        let waiting = std::iter::from_fn(|| queue.try_recv().ok()).take(MAX_CALLS);
        for (_, caller) in std::iter::once(first).chain(waiting) {
            _ = caller.send(Err(failure.clone()));
        }
    }
}

async fn run_connection(
    link: Link,
    history: Option<HistoryId>,
    first: Call,
    queue: &mut mpsc::Receiver<Call>,
) -> Result<Infallible, WireError> {
    let (mut sender, receiver) = link.split();
    if let Some(history) = history {
        wire::send_one(&mut sender, Request::Within(history)).await?;
    }
    let callers = Mutex::new(HashMap::new());
    let mut number = 0;
    let sending = wire::send_all(sender, Some(first), queue, |(request, caller): Call| {
        if caller.is_closed() {
            return None;
        }
        number += 1;
        callers.lock().insert(number, caller);
        Some(Outgoing { message: (number, request), may_linger: false })
    });
    // Reading first: a call is better refused for certain than written to a closed connection.
    tokio::select! {
        biased;
        ended = deliver(receiver, &callers) => ended,
        ended = sending => ended,
    }
}

async fn deliver(
    mut receiver: Receiver,
    callers: &Mutex<HashMap<u64, Caller>>,
) -> Result<Infallible, WireError> {
    loop {
        for (number, reply) in wire::receive(&mut receiver).await? {
            if let Some(caller) = callers.lock().remove(&number) {
                _ = caller.send(Ok(reply));
            }
        }
    }
}
