//! A TCP proxy that delays, cuts and resets, for network faults without root.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::LazyLock;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep_until};

const CHUNK_BYTES: usize = 32 << 10;
/// What one direction of one connection can have on the wire.
const CHUNKS_IN_FLIGHT: usize = 1_024;

/// Proxies run apart from their owner, whose own load must not look like a slow network.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut runtime = Builder::new_multi_thread();
    runtime.worker_threads(2).thread_name("proxy").enable_all();
    runtime.build().expect("the proxies' runtime starts")
});

/// What becomes of the bytes that travel in one direction, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flow {
    /// They arrive at once.
    #[default]
    Open,
    /// They arrive this much later.
    Delayed(Duration),
    /// Each connection is cut once it has carried this many.
    Choked(usize),
    /// Nothing arrives, not even news of a close. As with TCP, all of it does after healing.
    Cut,
    /// The same, but whoever dials in this direction is turned away at once.
    Refused,
}

/// Forwards connections to one address, until it is dropped.
#[derive(Debug)]
pub struct Proxy {
    address: SocketAddr,
    controls: Controls,
    task: AbortHandle,
}

#[derive(Clone, Debug, Default)]
struct Controls {
    forward: watch::Sender<Flow>,
    back: watch::Sender<Flow>,
    resets: watch::Sender<()>,
}

impl Proxy {
    /// Listens on a port of its own, with both directions open.
    pub fn start(target: SocketAddr) -> io::Result<Self> {
        let _runtime = RUNTIME.enter();
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let controls = Controls::default();
        let task =
            RUNTIME.spawn(accept(TcpListener::from_std(listener)?, target, controls.clone()));
        Ok(Self { address, controls, task: task.abort_handle() })
    }

    /// Where to dial.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Sets the direction from the dialer to the target.
    pub fn set_forward(&self, flow: Flow) {
        self.controls.forward.send_replace(flow);
    }

    /// Sets the direction from the target to the dialer.
    pub fn set_back(&self, flow: Flow) {
        self.controls.back.send_replace(flow);
    }

    /// Breaks every open connection, and loses what is on its way.
    pub fn reset(&self) {
        self.controls.resets.send_replace(());
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn accept(listener: TcpListener, target: SocketAddr, controls: Controls) {
    let mut connections = JoinSet::new();
    loop {
        let (dialer, _) = listener.accept().await.expect("a proxy accepts");
        while connections.try_join_next().is_some() {}
        let controls = controls.clone();
        let mut resets = controls.resets.subscribe();
        connections.spawn(async move {
            tokio::select! {
                _ = carry(dialer, target, &controls) => {}
                _ = resets.changed() => {}
            }
        });
    }
}

async fn carry(mut dialer: TcpStream, target: SocketAddr, controls: &Controls) -> io::Result<()> {
    if *controls.forward.borrow() == Flow::Refused {
        return Ok(());
    }
    passage(&mut controls.forward.subscribe(), Instant::now(), 0).await;
    let mut target = TcpStream::connect(target).await?;
    dialer.set_nodelay(true)?;
    target.set_nodelay(true)?;
    let (from_dialer, to_dialer) = dialer.split();
    let (from_target, to_target) = target.split();
    tokio::join!(
        pump(from_dialer, to_target, controls.forward.subscribe()),
        pump(from_target, to_dialer, controls.back.subscribe()),
    );
    Ok(())
}

/// Carries one direction until its source has closed and the close has been passed on.
async fn pump(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, mut flow: watch::Receiver<Flow>) {
    let (wire, mut arrivals) = mpsc::channel::<(Instant, Vec<u8>)>(CHUNKS_IN_FLIGHT);
    let read = async move {
        let mut buffer = Vec::with_capacity(CHUNK_BYTES);
        loop {
            buffer.clear();
            let closed = !matches!(from.read_buf(&mut buffer).await, Ok(1..));
            if wire.send((Instant::now(), buffer.clone())).await.is_err() || closed {
                break;
            }
        }
    };
    let write = async move {
        let mut carried = 0;
        'wire: while let Some((sent, mut chunk)) = arrivals.recv().await {
            loop {
                let room = passage(&mut flow, sent, carried).await.min(chunk.len());
                if to.write_all(&chunk[..room]).await.is_err() {
                    break 'wire;
                }
                carried += chunk.drain(..room).len();
                if chunk.is_empty() {
                    break;
                }
            }
        }
        let _ = to.shutdown().await;
    };
    tokio::join!(read, write);
}

/// Waits until something that was sent at `sent` may arrive on a connection that has
/// `carried` so many bytes, and says how many more may.
async fn passage(flow: &mut watch::Receiver<Flow>, sent: Instant, carried: usize) -> usize {
    loop {
        let current = *flow.borrow_and_update();
        // The proxy holds a sender for as long as its connections run, so `changed` cannot fail.
        match current {
            Flow::Open => return usize::MAX,
            Flow::Choked(bytes) if carried < bytes => return bytes - carried,
            Flow::Choked(_) | Flow::Cut | Flow::Refused => drop(flow.changed().await),
            Flow::Delayed(delay) => tokio::select! {
                () = sleep_until(sent + delay) => return usize::MAX,
                _ = flow.changed() => {}
            },
        }
    }
}
