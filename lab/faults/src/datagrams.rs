//! The UDP half of a [`Proxy`](crate::Proxy), for workers' proofs.
//!
//! Datagrams cross the same line and suffer the same [`Flow`] as the proxy's connections. Besides,
//! they can suffer what TCP hides: loss, repetition and reordering.

use std::collections::hash_map::{Entry, HashMap};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use rand::{random_range, random_ratio};
use tokio::net::UdpSocket;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use crate::Flow;
use crate::line::Wire;
use crate::proxy::Controls;

const MOST_BYTES: usize = 2 << 10;

/// A cut keeps this many datagrams of one sender until it heals, and loses the rest.
const MOST_HELD: usize = 16;

/// A sender that has been silent for this long has probably ended.
const FORGET_AFTER: Duration = Duration::from_secs(10);

/// Each fault of [`Datagrams::Mangled`] strikes one in so many.
const ONE_IN: u32 = 50;
const LONGEST_DETOUR: Duration = Duration::from_millis(20);
const LATEST_COPY: Duration = Duration::from_secs(2);

/// What becomes of datagrams, besides what becomes of all traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Datagrams {
    /// Each arrives once.
    #[default]
    Faithful,
    /// Some are lost, some are overtaken by later ones, and some arrive again up to 2 s later.
    Mangled,
    /// None arrives, as behind a firewall that lets only TCP through.
    Blocked,
}

/// One direction, between one sender and the target.
#[derive(Clone)]
struct Way {
    socket: Arc<UdpSocket>,
    to: SocketAddr,
    flow: watch::Receiver<Flow>,
    room: Arc<Semaphore>,
}

/// Forwards what comes to `front`, from a socket of its own for each sender.
pub(crate) async fn forward(front: UdpSocket, target: SocketAddr, controls: Controls) {
    let front = Arc::new(front);
    let mut senders = HashMap::new();
    let mut returns = JoinSet::new();
    let mut bytes = [0; MOST_BYTES];
    loop {
        let Ok((length, sender)) = front.recv_from(&mut bytes).await else { continue };
        while let Some(Ok(gone)) = returns.try_join_next() {
            senders.remove(&gone);
        }
        let onward = match senders.entry(sender) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let Ok(socket) = open().await else { continue };
                let back = Way::new(Arc::clone(&front), sender, &controls.back);
                returns.spawn(bring_back(Arc::clone(&socket), back, controls.clone()));
                new.insert(Way::new(socket, target, &controls.forward))
            }
        };
        onward.carry(&bytes[..length], &controls.line.outward, *controls.datagrams.borrow());
    }
}

async fn open() -> io::Result<Arc<UdpSocket>> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
    socket.writable().await.map(|()| Arc::new(socket))
}

/// Returns the sender, once it has had no reply for a long time.
async fn bring_back(socket: Arc<UdpSocket>, back: Way, controls: Controls) -> SocketAddr {
    let mut bytes = [0; MOST_BYTES];
    while let Ok(Ok(length)) = timeout(FORGET_AFTER, socket.recv(&mut bytes)).await {
        back.carry(&bytes[..length], &controls.line.inward, *controls.datagrams.borrow());
    }
    back.to
}

impl Way {
    fn new(socket: Arc<UdpSocket>, to: SocketAddr, flow: &watch::Sender<Flow>) -> Self {
        Self { socket, to, flow: flow.subscribe(), room: Arc::new(Semaphore::new(MOST_HELD)) }
    }

    fn carry(&self, bytes: &[u8], wire: &Wire, datagrams: Datagrams) {
        let strikes = || datagrams == Datagrams::Mangled && random_ratio(1, ONE_IN);
        if datagrams == Datagrams::Blocked || strikes() {
            return;
        }
        let detour =
            if strikes() { random_range(Duration::ZERO..LONGEST_DETOUR) } else { Duration::ZERO };
        let due = wire.take(bytes.len()) + wire.delay + detour;
        if strikes() {
            let again = due + random_range(Duration::ZERO..LATEST_COPY);
            tokio::spawn(self.clone().deliver(bytes.to_vec(), again));
        }
        if *self.flow.borrow() == Flow::Open && due <= Instant::now() {
            _ = self.socket.try_send_to(bytes, self.to);
        } else {
            tokio::spawn(self.clone().deliver(bytes.to_vec(), due));
        }
    }

    async fn deliver(mut self, bytes: Vec<u8>, due: Instant) {
        sleep_until(due).await;
        let flow = *self.flow.borrow_and_update();
        match flow {
            Flow::Open => {}
            Flow::Delayed(delay) => sleep_until(due + delay).await,
            Flow::Choked(_) | Flow::Cut | Flow::Refused => {
                let Ok(_held) = self.room.try_acquire() else { return };
                let is_healed = |it: &Flow| matches!(it, Flow::Open | Flow::Delayed(_));
                if self.flow.wait_for(is_healed).await.is_err() {
                    return;
                }
            }
        }
        _ = self.socket.send_to(&bytes, self.to).await;
    }
}
