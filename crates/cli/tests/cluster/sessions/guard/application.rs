//! An application and its clients, which stamp each byte that they send as before or after a receipt.

use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::harness::{TIMEOUT, eventually};

const BEFORE: u8 = b'<';
const AFTER: u8 = b'>';

const UPGRADE: &str = "Connection: Upgrade\r\nUpgrade: websocket\r\n";
const CHUNKED: &str = "Transfer-Encoding: chunked\r\n";
const ENDLESS: &str = "Content-Length: 1000000000000\r\n";

/// How one end of a session sends.
#[derive(Clone, Copy, PartialEq)]
enum Sends {
    Nothing,
    Messages,
    Chunks,
    Flood,
}

/// A kind of session, which the last segment of its path names.
pub(super) struct Kind {
    name: &'static str,
    request: &'static str,
    client: Sends,
    reply: Option<(&'static str, &'static str)>,
    application: Sends,
}

const fn kind(
    name: &'static str,
    (request, client): (&'static str, Sends),
    reply: Option<(&'static str, &'static str)>,
    application: Sends,
) -> Kind {
    Kind { name, request, client, reply, application }
}

pub(super) const KINDS: [Kind; 8] = [
    kind("socket", (UPGRADE, Sends::Messages), Some(("101", UPGRADE)), Sends::Messages),
    kind("idle-socket", (UPGRADE, Sends::Nothing), Some(("101", UPGRADE)), Sends::Nothing),
    kind("events", ("", Sends::Nothing), Some(("200", CHUNKED)), Sends::Chunks),
    kind("download", ("", Sends::Nothing), Some(("200", ENDLESS)), Sends::Messages),
    kind("slow-reader", ("", Sends::Nothing), Some(("200", ENDLESS)), Sends::Flood),
    kind("upload", (CHUNKED, Sends::Chunks), None, Sends::Nothing),
    kind("sized-upload", (ENDLESS, Sends::Messages), None, Sends::Nothing),
    kind("long-poll", ("", Sends::Nothing), None, Sends::Nothing),
];

/// What one end has received.
#[derive(Default)]
struct Heard {
    before: AtomicBool,
    after: AtomicBool,
}

struct End {
    name: String,
    expects_bytes: bool,
    heard: Arc<Heard>,
    task: JoinHandle<()>,
}

#[derive(Default)]
pub(super) struct Scene {
    has_receipt: AtomicBool,
    ends: Mutex<Vec<End>>,
    /// The heads of the requests that are of no [`Kind`].
    pub(super) requests: Mutex<Vec<String>>,
}

impl Scene {
    /// Starts the application. It answers a request of no kind with that request's head, or at
    /// `echo` with its chunks.
    pub(super) async fn start() -> (Arc<Self>, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let scene = Arc::<Self>::default();
        let application = Arc::clone(&scene);
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(Arc::clone(&application).serve(BufReader::new(stream)));
            }
        });
        (scene, address)
    }

    async fn serve(self: Arc<Self>, mut stream: BufReader<TcpStream>) {
        while let Some(request) = head(&mut stream).await {
            let is_asked = |it: &&Kind| request.contains(&format!("/{} HTTP/1.1", it.name));
            if let Some(kind) = KINDS.iter().find(is_asked) {
                if let Some((status, headers)) = kind.reply {
                    let reply = format!("HTTP/1.1 {status} Fine\r\n{headers}\r\n");
                    stream.write_all(reply.as_bytes()).await.unwrap();
                }
                let name = format!("{}'s application", kind.name);
                return self.add(name, stream, kind.application, kind.client);
            }
            self.requests.lock().unwrap().push(request.clone());
            if request.contains("/echo ") {
                let reply = format!("HTTP/1.1 200 OK\r\n{CHUNKED}\r\n");
                stream.write_all(reply.as_bytes()).await.unwrap();
                let (mut from, mut to) = tokio::io::split(stream);
                _ = tokio::io::copy(&mut from, &mut to).await;
                return;
            }
            let length = request.len();
            let reply = format!("HTTP/1.1 200 OK\r\nContent-Length: {length}\r\n\r\n{request}");
            _ = stream.write_all(reply.as_bytes()).await;
        }
    }

    /// Opens a session of each kind for ana, and returns once bytes flow in each that has any.
    pub(super) async fn open_sessions(self: &Arc<Self>, guard: SocketAddr) {
        for kind in &KINDS {
            let mut stream = BufReader::new(TcpStream::connect(guard).await.unwrap());
            let Kind { name, request, .. } = kind;
            let method = if kind.name.contains("upload") { "PUT" } else { "GET" };
            let request =
                format!("{method} /wards/4/{name} HTTP/1.1\r\nX-User: ana\r\n{request}\r\n");
            stream.write_all(request.as_bytes()).await.unwrap();
            if let Some((status, _)) = kind.reply {
                let reply = timeout(TIMEOUT, head(&mut stream)).await.unwrap().unwrap();
                assert!(reply.starts_with(&format!("HTTP/1.1 {status}")), "{name}: {reply}");
            }
            self.add(format!("{name}'s client"), stream, kind.client, kind.application);
        }
        eventually("every session flows", async || {
            let ends = self.ends.lock().unwrap();
            ends.len() == 2 * KINDS.len()
                && ends.iter().all(|it| it.heard.before.load(SeqCst) == it.expects_bytes)
        })
        .await;
    }

    pub(super) fn note_the_receipt(&self) {
        self.has_receipt.store(true, SeqCst);
    }

    /// Waits until every end has been closed, and asserts that none heard from after the receipt.
    pub(super) async fn assert_all_ended_in_time(&self) {
        let ends = std::mem::take(&mut *self.ends.lock().unwrap());
        for End { name, heard, task, .. } in ends {
            let ended = timeout(TIMEOUT, task).await;
            assert!(!heard.after.load(SeqCst), "{name} got what was sent after the receipt");
            assert!(ended.is_ok(), "{name} is still open");
        }
    }

    fn add(self: &Arc<Self>, name: String, stream: BufReader<TcpStream>, own: Sends, peer: Sends) {
        let heard = Arc::<Heard>::default();
        let scene = Arc::clone(self);
        let to_note = Arc::clone(&heard);
        let task = tokio::spawn(async move {
            let (from, to) = tokio::io::split(stream);
            tokio::select! {
                () = scene.receive(from, &to_note, peer == Sends::Flood) => {}
                () = scene.send(to, own) => {}
            }
        });
        let end = End { name, expects_bytes: peer != Sends::Nothing, heard, task };
        self.ends.lock().unwrap().push(end);
    }

    /// A slow reader takes one piece, and the rest only after the receipt.
    async fn receive(&self, mut from: impl AsyncRead + Unpin, heard: &Heard, is_slow: bool) {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            heard.before.fetch_or(buffer[..length].contains(&BEFORE), SeqCst);
            heard.after.fetch_or(buffer[..length].contains(&AFTER), SeqCst);
            while is_slow && !self.has_receipt.load(SeqCst) {
                sleep(Duration::from_millis(1)).await;
            }
        }
    }

    /// Never returns, so that the receiver gets all that has arrived.
    async fn send(&self, mut to: impl AsyncWrite + Unpin, sends: Sends) {
        loop {
            let stamp = if self.has_receipt.load(SeqCst) { AFTER } else { BEFORE };
            let message = match sends {
                Sends::Nothing => break,
                Sends::Messages => vec![stamp],
                Sends::Chunks => [b"1\r\n", &[stamp][..], b"\r\n"].concat(),
                Sends::Flood => vec![stamp; 1 << 18],
            };
            if to.write_all(&message).await.is_err() {
                break;
            }
            sleep(Duration::from_millis(1)).await;
        }
        std::future::pending().await
    }
}

pub(super) async fn head(stream: &mut BufReader<TcpStream>) -> Option<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        stream.read_line(&mut head).await.ok().filter(|&it| it > 0)?;
    }
    Some(head)
}
