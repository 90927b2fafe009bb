//! One async runtime for each kind of traffic (bulkheads), so that leases never queue behind data.

use std::io;
use std::net::SocketAddr;
use std::num::NonZero;
use std::thread::available_parallelism;

use inforce_link::Listener;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};

/// A node's runtimes, besides the log's and the HTTP API's. They last as long as the process.
#[derive(Clone, Debug)]
pub(crate) struct Runtimes {
    /// Vouches, and what nodes tell each other. Every write waits for these, so they do not queue
    /// behind the relays' renewals.
    pub(crate) vouches: Handle,
    /// The relays' requests and reports, and the leases of the node's own relay. They all take the
    /// grantor's lock, so a second thread would mostly be woken for nothing.
    pub(crate) leases: Handle,
    /// Ranges to relays, and to the node's own from other nodes.
    pub(crate) feeds: Handle,
    /// Accepting connections, and handshakes with other nodes, which an election waits for.
    pub(crate) reception: Handle,
    /// What a wave of restarts brings: handshakes and snapshots.
    pub(crate) arrivals: Handle,
}

impl Runtimes {
    pub(crate) fn start() -> io::Result<Self> {
        let cores = available_parallelism().map_or(1, NonZero::get);
        Ok(Self {
            vouches: runtime("vouches", 1)?,
            leases: runtime("leases", 1)?,
            reception: runtime("reception", 1)?,
            feeds: runtime("feeds", 2)?,
            arrivals: runtime("arrivals", (cores / 4).clamp(1, 8))?,
        })
    }

    /// The node's port, on the runtime that accepts from it.
    pub(crate) fn bind(&self, address: SocketAddr) -> io::Result<TcpListener> {
        let _runtime = self.reception.enter();
        Listener::bind(address)
    }
}

pub(crate) fn runtime(name: &str, threads: usize) -> io::Result<Handle> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(threads)
        .thread_name(name)
        .on_thread_park(inforce_index::recycle_on_this_thread)
        .enable_all()
        .build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}
