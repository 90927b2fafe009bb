//! Starts a relay, and deals the servers' links among its threads.

use std::collections::HashMap;
use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use inforce_cache::parts::new_incarnation;
use inforce_feed::Lender;
use inforce_index::boottime;
use inforce_link::{Dialer, Link, LinkError};
use inforce_protocol::relay::{Settings, Upstream};
use inforce_protocol::{
    CacheName, CacheView, ClockTrust, MAX_LEASE, Membership, NodeAddress, Summary,
};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::hub::Hub;
use crate::machines::Machines;
use crate::past::Past;
use crate::responder::Responder;
use crate::turns::{self, Mail, Mailbox};
use crate::{OwnNode, node_links, own_node};

/// A thread gets this many servers before the next gets any. Their turns take a fraction of a
/// millisecond, and another thread would cost a wake-up for every range.
const SERVERS_A_THREAD: usize = 32;

/// A relay's settings.
pub struct Config {
    /// Holds the certificate that names the relay, or its node.
    pub dialer: Dialer,
    /// Seed nodes. The log names the rest.
    pub nodes: Vec<NodeAddress>,
    /// The node whose process this is, if any.
    pub own_node: Option<OwnNode>,
    /// Whether this machine's clock runs through every pause.
    pub clock: ClockTrust,
    /// The longest lease that one server may have, if the others need less.
    pub longest_lease: Duration,
    /// The most threads that give turns.
    pub threads: NonZeroUsize,
    /// The limits on what each server may take.
    pub lender: Arc<Lender>,
    /// Where its links to the nodes run.
    pub runtimes: Runtimes,
}

/// Two runtimes, so that a lease never waits while a long range is decrypted.
#[derive(Clone)]
pub struct Runtimes {
    /// For the uplinks.
    pub leases: Handle,
    /// For the links that follow the log.
    pub feeds: Handle,
}

/// A running relay. It lasts as long as the process.
pub struct Relay {
    pub(crate) dialer: Dialer,
    pub(crate) seeds: Vec<NodeAddress>,
    pub(crate) own_node: Option<OwnNode>,
    pub(crate) lender: Arc<Lender>,
    pub(crate) runtimes: Runtimes,
    pub(crate) hub: Mutex<Hub>,
    pub(crate) past: Past,
    pub(crate) responder: Responder,
    pub(crate) machines: Arc<Machines>,
    pub(crate) mailboxes: Box<[Mailbox]>,
    pub(crate) members: watch::Sender<Arc<Membership>>,
    /// Wakes the task that keeps time, when the next tick has come forward.
    pub(crate) ticker: Notify,
    pub(crate) has_left: CancellationToken,
    pub(crate) turns: AtomicU64,
    /// How many threads give turns. One is started when it gets its first server.
    pub(crate) threads: AtomicUsize,
    seating: Mutex<Seating>,
}

/// Which thread serves each server, and how many each thread serves.
#[derive(Default)]
struct Seating {
    threads: HashMap<CacheName, usize>,
    servers: Vec<usize>,
}

impl Relay {
    /// Starts a relay, which grants nothing until a majority of the nodes has granted it leases.
    pub fn start(config: Config) -> io::Result<Arc<Self>> {
        let Config { dialer, nodes, own_node, clock, longest_lease, threads, lender, runtimes } =
            config;
        let settings = Settings {
            own_node: own_node.as_ref().map(|it| it.name),
            trusts_clock: clock == ClockTrust::Steady,
            longest_lease,
            tables: threads.get(),
        };
        let mut upstream = Upstream::new(boottime(), new_incarnation(), settings);
        upstream.list(node_links::listed(&nodes, &Membership::default()));
        let relay = Arc::new(Self {
            dialer: dialer.with_fallbacks(&nodes),
            seeds: nodes,
            hub: Mutex::new(Hub::new(upstream, own_node.as_ref())),
            past: Past::new(own_node.as_ref()),
            responder: Responder::new(own_node.is_some())?,
            own_node,
            lender,
            runtimes,
            mailboxes: (0..threads.get()).map(|_| Mailbox::new()).collect::<io::Result<_>>()?,
            members: watch::Sender::default(),
            machines: Arc::default(),
            ticker: Notify::new(),
            has_left: CancellationToken::new(),
            turns: AtomicU64::new(0),
            threads: AtomicUsize::new(0),
            seating: Mutex::new(Seating { servers: vec![0; threads.get()], ..Seating::default() }),
        });
        let leases = &relay.runtimes.leases;
        leases.spawn(relay.clone().keep_time());
        leases.spawn(crate::versions::watch_versions(relay.clone()));
        leases.spawn(node_links::keep_linked(relay.clone()));
        own_node::connect(&relay);
        Ok(relay)
    }

    /// Gives a cache of `server` its turns on `link`, in the background.
    pub fn serve_cache(self: &Arc<Self>, server: CacheName, link: Link) -> Result<(), LinkError> {
        let mut seating = self.seating.lock();
        let thread = seating.thread_of(server);
        for new in self.threads.load(Relaxed)..=thread {
            turns::start(self.clone(), new)?;
            self.threads.store(new + 1, Relaxed);
        }
        drop(seating);
        let presence = self.machines.enter(link.peer_ip()?);
        self.mailboxes[thread].post(Mail::Link(server, Box::new(link.into_wire()?), presence));
        Ok(())
    }

    /// Says whether caches should prefer another relay, because this machine is slow.
    pub fn set_slow(&self, is_slow: bool) {
        self.with_upstream(|upstream, _| upstream.set_slow(is_slow));
    }

    /// What it tells the nodes of itself and its caches.
    pub fn summary(&self) -> Summary {
        self.hub.lock().upstream.summary(boottime())
    }

    /// T6: sends its caches elsewhere, waits out their leases, and tells the nodes, so that no write
    /// waits for this relay once it is gone. It never grants again.
    pub async fn leave(&self) {
        self.with_upstream(|upstream, now| upstream.leave(now));
        if timeout(2 * MAX_LEASE, self.has_left.cancelled()).await.is_err() {
            tracing::warn!("stopping without having left: writes may wait for one lease");
        }
    }

    /// Every cache that it knows of.
    pub(crate) async fn caches(&self) -> Vec<CacheView> {
        let used = self.threads.load(Relaxed);
        let ask = |mailbox: &Mailbox| {
            let (answer, answered) = oneshot::channel();
            mailbox.post(Mail::Survey(answer));
            answered
        };
        join_all(self.mailboxes[..used].iter().map(ask))
            .await
            .into_iter()
            .flatten()
            .flatten()
            .collect()
    }
}

impl Seating {
    /// All of one server's links go to one thread, whose table then gives the server one vote (P1).
    fn thread_of(&mut self, server: CacheName) -> usize {
        *self.threads.entry(server).or_insert_with(|| {
            let load = |&thread: &usize| self.servers[thread].max(SERVERS_A_THREAD - 1);
            let thread = (0..self.servers.len()).min_by_key(load).expect("there is a thread");
            self.servers[thread] += 1;
            thread
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_servers_share_one_thread_and_many_spread_over_all() {
        let mut seating = Seating { servers: vec![0; 4], ..Seating::default() };
        let mut seat = |servers| {
            (0..servers).for_each(|it| _ = seating.thread_of(format!("web-{it}").parse().unwrap()));
            seating.servers.clone()
        };
        assert_eq!(seat(40), [32, 8, 0, 0]);
        assert_eq!(seat(400), [100; 4]);
    }
}
