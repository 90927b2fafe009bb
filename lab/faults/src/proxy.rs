//! A proxy that delays, cuts and resets, for network faults without root. It carries TCP here, and
//! [datagrams] on the UDP port of the same number.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use inforce_link::Purpose;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep_until};

use crate::datagrams::{self, Datagrams};
use crate::line::{Line, Wire};

const CHUNK_BYTES: usize = 32 << 10;
/// What one direction of one connection can have on the wire.
const CHUNKS_IN_FLIGHT: usize = 1_024;
/// A connection reads on while its line is busy for no longer than this. Timers are coarse, so
/// without that the line would stand idle between two chunks.
const QUEUE: Duration = Duration::from_millis(3);
/// Enough of a TLS hello to hold the purpose that it asks for, which comes before any proof.
const HELLO_BYTES: usize = 4 << 10;

static WORST_LATENESS_US: AtomicU64 = AtomicU64::new(0);

/// Proxies run apart from their owner, whose own load must not look like a slow network.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut runtime = Builder::new_multi_thread();
    // The proxies stand for a network, which busy nodes do not slow down. So they take the nodes'
    // priority where that is allowed.
    let keep_up = || _ = rustix::process::setpriority_process(None, -10);
    runtime.worker_threads(2).thread_name("proxy").on_thread_start(keep_up).enable_all();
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
    tasks: [AbortHandle; 2],
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Controls {
    pub(crate) forward: watch::Sender<Flow>,
    pub(crate) back: watch::Sender<Flow>,
    pub(crate) datagrams: watch::Sender<Datagrams>,
    blocked: watch::Sender<Vec<Purpose>>,
    resets: watch::Sender<()>,
    pub(crate) line: Arc<Line>,
}

impl Proxy {
    /// Listens on a port of its own, with both directions open.
    pub fn start(target: SocketAddr) -> io::Result<Self> {
        Self::over(Arc::default(), target)
    }

    /// The same, for dialers at the far end of `line`.
    pub fn over(line: Arc<Line>, target: SocketAddr) -> io::Result<Self> {
        let _runtime = RUNTIME.enter();
        let (listener, socket) = bind_both()?;
        let address = listener.local_addr()?;
        let controls = Controls { line, ..Controls::default() };
        let tasks = [
            RUNTIME.spawn(accept(listener, target, controls.clone())),
            RUNTIME.spawn(datagrams::forward(socket, target, controls.clone())),
        ];
        Ok(Self { address, controls, tasks: tasks.map(|it| it.abort_handle()) })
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

    /// Sets what becomes of datagrams in both directions, besides their flow.
    pub fn set_datagrams(&self, datagrams: Datagrams) {
        self.controls.datagrams.send_replace(datagrams);
    }

    /// Cuts both directions of the links that have one of these `purposes`, and of no others.
    pub fn block(&self, purposes: &[Purpose]) {
        self.controls.blocked.send_replace(purposes.to_vec());
    }

    /// The longest that any proxy has itself held up bytes on a line with a delay, since this was
    /// last asked. If that is long, the run has measured the proxies.
    pub fn take_worst_lateness() -> Duration {
        Duration::from_micros(WORST_LATENESS_US.swap(0, Ordering::Relaxed))
    }

    /// Breaks every open connection, and loses what is on its way.
    pub fn reset(&self) {
        self.controls.resets.send_replace(());
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.tasks.iter().for_each(AbortHandle::abort);
    }
}

/// A TCP port and a UDP port that have the same number.
fn bind_both() -> io::Result<(TcpListener, UdpSocket)> {
    loop {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let socket = match std::net::UdpSocket::bind(listener.local_addr()?) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => continue,
            socket => socket?,
        };
        listener.set_nonblocking(true)?;
        socket.set_nonblocking(true)?;
        return Ok((TcpListener::from_std(listener)?, UdpSocket::from_std(socket)?));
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
    // TCP's own handshake takes a round trip.
    let Line { outward, inward } = &*controls.line;
    let connected = Instant::now() + outward.delay + inward.delay;
    let mut forward = Gate::new(&controls.forward, controls);
    forward.passage(connected, 0).await;
    let mut target = TcpStream::connect(target).await?;
    dialer.set_nodelay(true)?;
    target.set_nodelay(true)?;
    let (from_dialer, to_dialer) = dialer.split();
    let (from_target, to_target) = target.split();
    let back = Gate { purpose: forward.purpose.clone(), ..Gate::new(&controls.back, controls) };
    tokio::join!(
        pump(from_dialer, to_target, outward, forward),
        pump(from_target, to_dialer, inward, back),
    );
    Ok(())
}

/// Carries one direction until its source has closed and the close has been passed on.
async fn pump(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, wire: &Wire, mut gate: Gate) {
    let (departures, mut arrivals) = mpsc::channel::<(Instant, Vec<u8>)>(CHUNKS_IN_FLIGHT);
    let purpose = gate.purpose.clone();
    let read = async move {
        let mut buffer = Vec::with_capacity(CHUNK_BYTES);
        loop {
            buffer.clear();
            let closed = !matches!(from.read_buf(&mut buffer).await, Ok(1..));
            purpose.get_or_init(|| purpose_in(&buffer));
            let left = wire.take(buffer.len());
            if departures.send((left + wire.delay, buffer.clone())).await.is_err() || closed {
                break;
            }
            if left > Instant::now() + QUEUE {
                sleep_until(left - QUEUE).await;
            }
        }
    };
    let write = async move {
        let mut carried = 0;
        'wire: while let Some((due, mut chunk)) = arrivals.recv().await {
            loop {
                let room = gate.passage(due, carried).await.min(chunk.len());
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

/// TLS does not encrypt the application protocols that a dialer offers.
fn purpose_in(hello: &[u8]) -> Option<Purpose> {
    let hello = String::from_utf8_lossy(&hello[..hello.len().min(HELLO_BYTES)]);
    let (_, offered) = hello.split_once("inforce/")?.1.split_once('/')?;
    let named = Purpose::ALL.into_iter().filter(|it| offered.starts_with(&it.to_string()));
    named.max_by_key(|it| it.to_string().len())
}

/// The faults on one direction of one connection.
struct Gate {
    flow: watch::Receiver<Flow>,
    blocked: watch::Receiver<Vec<Purpose>>,
    /// What the connection's first bytes have asked for.
    purpose: Arc<OnceLock<Option<Purpose>>>,
}

impl Gate {
    fn new(flow: &watch::Sender<Flow>, controls: &Controls) -> Self {
        let blocked = controls.blocked.subscribe();
        Self { flow: flow.subscribe(), blocked, purpose: Arc::default() }
    }

    /// Waits until something that is `due` without a fault may arrive, on a connection that has
    /// `carried` so many bytes, and says how many more may.
    async fn passage(&mut self, due: Instant, carried: usize) -> usize {
        if due > Instant::now() {
            sleep_until(due).await;
            WORST_LATENESS_US.fetch_max(due.elapsed().as_micros() as u64, Ordering::Relaxed);
        }
        // The proxy holds the senders for as long as its connections run, so no wait can fail.
        if let Some(Some(purpose)) = self.purpose.get() {
            drop(self.blocked.wait_for(|blocked| !blocked.contains(purpose)).await);
        }
        loop {
            let current = *self.flow.borrow_and_update();
            match current {
                Flow::Open => return usize::MAX,
                Flow::Choked(bytes) if carried < bytes => return bytes - carried,
                Flow::Choked(_) | Flow::Cut | Flow::Refused => drop(self.flow.changed().await),
                // A timer that is already due would still wait for the next millisecond.
                Flow::Delayed(delay) if due.elapsed() >= delay => return usize::MAX,
                Flow::Delayed(delay) => tokio::select! {
                    () = sleep_until(due + delay) => return usize::MAX,
                    _ = self.flow.changed() => {}
                },
            }
        }
    }
}
