//! Passing a snapshot on to other caches while it is still arriving.
//!
//! The port is open only around a download, and has its own thread, so that no lease waits for it.

use std::io;
use std::net::SocketAddr;

use inforce_link::{Acceptor, LinkError, Purpose, Spool, Spooler};
use inforce_protocol::sharing::{Offer, SHARED_FOR};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

/// A node sends two caches here. The rest is room for those that were sent by an earlier attempt.
const MAX_LINKS: usize = 8;

/// An open port. Once this is dropped, it stays open for as long as a node may send anyone there.
pub(super) struct Relay {
    pub(super) offer: Offer,
    latest: watch::Sender<Spool>,
}

impl Relay {
    pub(super) fn open(address: SocketAddr, acceptor: Acceptor) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        let offer = Offer { port: listener.local_addr()?.port() };
        let (latest, spools) = watch::channel(Spooler::default().spool());
        spawn_blocking(move || runtime()?.block_on(serve(listener, acceptor, spools)));
        Ok(Self { offer, latest })
    }

    /// Whoever comes from now on is sent what is added to this.
    pub(super) fn begin(&self) -> Spooler {
        let spooler = Spooler::default();
        self.latest.send_replace(spooler.spool());
        spooler
    }
}

fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

async fn serve(
    listener: std::net::TcpListener,
    acceptor: Acceptor,
    spools: watch::Receiver<Spool>,
) -> io::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    let mut closing = std::pin::pin!(closing_time(spools.clone()));
    let mut links = JoinSet::new();
    loop {
        tokio::select! {
            () = &mut closing => break,
            Some(_) = links.join_next() => {}
            Ok((socket, _)) = listener.accept(), if links.len() < MAX_LINKS => {
                links.spawn(pass_on(acceptor.clone(), socket, spools.borrow().clone()));
            }
        }
    }
    drop(listener);
    links.join_all().await;
    Ok(())
}

async fn closing_time(mut spools: watch::Receiver<Spool>) {
    while spools.changed().await.is_ok() {}
    sleep(SHARED_FOR).await;
}

/// Only a cache may open a share link, and a cache may read all of this from any node.
async fn pass_on(acceptor: Acceptor, socket: TcpStream, spool: Spool) -> Result<(), LinkError> {
    match acceptor.accept(socket).await? {
        (_, Purpose::Share, mut link) => spool.send(&mut link, 0).await,
        (identity, purpose, _) => Err(LinkError::Forbidden { identity, purpose }),
    }
}
