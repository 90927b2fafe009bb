//! Passes a snapshot on to other caches while it is still arriving (peer-to-peer distribution).
//!
//! The port is open only around a download, and has its own thread, so that no lease waits for it.

use std::io;
use std::net::SocketAddr;

use inforce_link::{
    Arrival, Credentials, Frame, HANDSHAKE_TIMEOUT, Limits, LinkError, Listener, Purpose, Spool,
    Spooler,
};
use inforce_protocol::sharing::{Offer, PASSED_ON_WITHIN, SHARED_FOR, Ticket};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

/// A node directs 2 caches to each sharer. The rest is room for caches from an earlier attempt,
/// and for servers that come without a ticket.
const LIMITS: Limits = Limits { handshakes: 128, links: 32, links_each: 2 };

/// The sharer's port. After a drop, the port stays open while a node may still direct caches to it.
pub(super) struct Sharer {
    port: u16,
    latest: watch::Sender<Option<Offered>>,
}

#[derive(Clone)]
pub(super) struct Offered {
    pub(super) ticket: Ticket,
    pub(super) spool: Spool,
}

impl Sharer {
    pub(super) fn open(address: SocketAddr, credentials: Credentials) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        let port = listener.local_addr()?.port();
        let (latest, offers) = watch::channel(None);
        spawn_blocking(move || runtime()?.block_on(serve(listener, credentials, offers)));
        Ok(Self { port, latest })
    }

    /// A cache that presents the offer's ticket receives every frame pushed to the spooler.
    pub(super) fn begin(&self) -> (Offer, Spooler) {
        let ticket = Ticket(rand::random());
        let spooler = Spooler::default();
        self.latest.send_replace(Some(Offered { ticket, spool: spooler.spool() }));
        (Offer { port: self.port, ticket }, spooler)
    }
}

fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

pub(super) async fn serve(
    listener: std::net::TcpListener,
    credentials: Credentials,
    offers: watch::Receiver<Option<Offered>>,
) -> io::Result<()> {
    let socket = TcpListener::from_std(listener)?;
    let mut listener = Listener::start(socket, credentials, LIMITS, Handle::current());
    let mut closing = std::pin::pin!(sharing_ends(offers.clone()));
    let mut links = JoinSet::new();
    loop {
        tokio::select! {
            () = &mut closing => break,
            Some(_) = links.join_next() => {}
            arrival = listener.next() => {
                if let Some(offered) = offers.borrow().clone() {
                    links.spawn(timeout(PASSED_ON_WITHIN, pass_on(arrival, offered)));
                }
            }
        }
    }
    drop(listener);
    links.join_all().await;
    Ok(())
}

async fn sharing_ends(mut offers: watch::Receiver<Option<Offered>>) {
    while offers.changed().await.is_ok() {}
    sleep(SHARED_FOR).await;
}

pub(super) async fn pass_on(
    Arrival { peer: identity, purpose, mut link }: Arrival,
    offered: Offered,
) -> Result<(), LinkError> {
    let shown = timeout(HANDSHAKE_TIMEOUT, link.receive_frame()).await;
    // Compares hashes, so that timing reveals nothing about the ticket.
    let has_ticket = shown.map_err(|_| LinkError::TimedOut)??.digest()
        == Frame::encode(&offered.ticket).digest();
    if purpose != Purpose::Share || !has_ticket {
        return Err(LinkError::Forbidden { identity: identity.into(), purpose });
    }
    offered.spool.send(&mut link, 0).await
}
