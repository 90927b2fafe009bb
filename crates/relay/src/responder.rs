//! Answers workers' datagrams (Q6), on the UDP port that has the number of the port for links.
//!
//! A server fetches its pass over TLS, and the pass lives only in this process's memory, so every
//! start ends them all. A datagram without a valid one gets no reply. The threads that answer share no
//! lock with those that grant and report, and remember nothing of a request, so no write waits for them.

mod threads;

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::available_parallelism;

use arc_swap::ArcSwapOption;
use inforce_index::boottime;
use inforce_index::machine::{boot_id, fresh_nonce};
use inforce_link::{Link, LinkError, Tenure};
use inforce_protocol::CertificateId;
use inforce_protocol::proof::{
    Basis, Datagram, Demand, Issued, Pass, Reading, Reply, Statement, Weight, ticket_of,
};
use parking_lot::RwLock;

use crate::Relay;

/// The passes that a relay has issued, and what it may state.
pub(crate) struct Responder {
    basis: ArcSwapOption<Basis>,
    passes: RwLock<Passes>,
    demand: Demand,
    start: u64,
    boot: AtomicU64,
}

/// Each certificate has one pass, however often it asks, so no server can make these grow.
#[derive(Default)]
struct Passes {
    tickets: HashMap<CertificateId, u64>,
    issued: HashMap<u64, (Pass, Tenure)>,
}

impl Responder {
    pub(crate) fn new(is_in_node: bool) -> io::Result<Self> {
        let basis = ArcSwapOption::empty();
        let passes = RwLock::default();
        Ok(Self {
            basis,
            passes,
            demand: if is_in_node { Demand::new(cores()) } else { Demand::apart(cores()) },
            start: fresh_nonce(),
            boot: boot_id()?.into(),
        })
    }

    /// Q6a: call it under the hub's lock, before any report that `basis` covers is sent.
    pub(crate) fn publish(&self, basis: Option<Basis>) {
        if self.basis.load().as_deref() != basis.as_ref() {
            self.basis.store(basis.map(Arc::new));
        }
    }

    /// Has it play a witness on a machine of its own. Call it before any request is answered.
    pub(crate) fn pretend_to_be_apart(&self) {
        self.boot.store(self.start, Relaxed);
    }

    fn issue(&self, certificate: CertificateId, tenure: Tenure) -> Pass {
        let Passes { tickets, issued } = &mut *self.passes.write();
        if issued.len() == issued.capacity() {
            issued.retain(|_, (_, tenure)| !tenure.is_revoked());
            tickets.retain(|_, ticket| issued.contains_key(ticket));
        }
        let ticket = *tickets.entry(certificate).or_insert_with(rand::random);
        issued.entry(ticket).or_insert_with(|| (Pass { ticket, key: rand::random() }, tenure)).0
    }

    fn pass_of(&self, request: &[u8]) -> Option<Pass> {
        let passes = self.passes.read();
        let (pass, tenure) = passes.issued.get(&ticket_of(request)?)?;
        (!tenure.is_revoked()).then_some(*pass)
    }
}

fn cores() -> usize {
    available_parallelism().map_or(1, usize::from)
}

impl Relay {
    /// Gives the server on `link` its pass.
    pub async fn issue_pass(&self, mut link: Link) -> Result<(), LinkError> {
        let pass = self.responder.issue(link.peer_certificate().id, link.peer_tenure());
        link.send(&Issued { pass }).await
    }

    /// Answers the datagrams that come to `address`, for as long as the process lasts. If that port is
    /// taken, checks are only slower, which is no reason to keep a member from starting.
    pub fn answer_workers(self: &Arc<Self>, address: SocketAddr) -> io::Result<()> {
        let socket = match UdpSocket::bind(address) {
            Ok(socket) => socket,
            Err(error) => {
                tracing::warn!(%address, %error, "no UDP port: checks without a clock will be slow");
                return Ok(());
            }
        };
        let relay = Arc::clone(self);
        threads::start(socket, cores(), move |request| relay.reply_to(request))
    }

    fn reply_to(&self, request: &[u8]) -> Option<Datagram> {
        let Responder { start, ref boot, .. } = self.responder;
        let pass = self.responder.pass_of(request)?;
        let (nonce, picked) = pass.open_request(request)?;
        let reading = Reading { start, boot: boot.load(Relaxed), at: boottime() };
        let thinning = self.responder.demand.count(reading.at, picked);
        Some(pass.reply(&Reply { nonce, reading, statement: self.statement(), thinning }))
    }

    /// A majority's word if the relay holds it, and otherwise that of its own node.
    fn statement(&self) -> Option<Statement> {
        let whole = self.responder.basis.load().as_deref().copied();
        let own = || (self.own_node.as_ref()?.state)();
        whole.and_then(|it| it.state(boottime(), Weight::Whole)).or_else(own)
    }
}
