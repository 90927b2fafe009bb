//! Accepts links, within limits that stop anonymous peers or one member from starving the rest.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::reloader::RECHECK_INTERVAL;
use crate::{Acceptor, Credentials, Identity, Link, Purpose};

/// Accepting fails when the machine is out of files. Links that end meanwhile free some.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);

/// Links that may wait to be served. Beyond these, their handshakes keep their places.
const QUEUE: usize = 256;

/// The most that a listener holds at once.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Connections that have not authenticated yet.
    pub handshakes: usize,
    /// Links in all.
    pub links: usize,
    /// Links of one purpose, under one certificate's name.
    pub links_each: usize,
}

type Arrival = (Identity, Purpose, Link);

/// Accepts links until it is dropped.
#[derive(Debug)]
pub struct Listener {
    arrivals: mpsc::Receiver<Arrival>,
    _tasks: [AbortOnDropHandle<Infallible>; 2],
}

impl Listener {
    /// Starts accepting and handshaking, on the current runtime.
    pub fn start(socket: TcpListener, credentials: Credentials, limits: Limits) -> Self {
        let (arrived, arrivals) = mpsc::channel(QUEUE);
        let acceptor = Arc::new(Acceptor::with_limits(credentials.clone(), limits));
        let tasks =
            [tokio::spawn(accept(socket, acceptor, arrived)), tokio::spawn(refresh(credentials))];
        Self { arrivals, _tasks: tasks.map(AbortOnDropHandle::new) }
    }

    /// The next link, who has opened it and what for. Cancel-safe.
    pub async fn next(&mut self) -> Arrival {
        self.arrivals.recv().await.expect("the task that accepts never ends")
    }
}

async fn accept(
    listener: TcpListener,
    acceptor: Arc<Acceptor>,
    arrived: mpsc::Sender<Arrival>,
) -> Infallible {
    loop {
        match listener.accept().await {
            Ok((socket, from)) => {
                let place = acceptor.handshakes.place().await;
                let (acceptor, arrived) = (Arc::clone(&acceptor), arrived.clone());
                tokio::spawn(async move {
                    match acceptor.accept(socket).await {
                        Ok(arrival) => drop(arrived.send(arrival).await),
                        Err(error) => tracing::debug!(%from, %error, "a handshake failed"),
                    }
                    drop(place);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a link");
                sleep(ACCEPT_BACKOFF).await;
            }
        }
    }
}

/// A new revocation list must end idle links too, and those never look at the files.
async fn refresh(credentials: Credentials) -> Infallible {
    loop {
        sleep(RECHECK_INTERVAL / 2).await;
        credentials.refresh();
    }
}
