//! An HTTP/2 client that makes a server hold memory: it reads no reply, and ends no body.

use std::future::poll_fn;

use anyhow::{Context, Result};
use bytes::Bytes;
use h2::client::{ResponseFuture, SendRequest};
use h2::{RecvStream, SendStream};
use http::header::{AUTHORIZATION, CONTENT_LENGTH};
use http::{Method, Request, Response};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;

/// One connection. Whatever it has made the server hold is held until it is dropped.
pub struct Hoarder {
    client: SendRequest<Bytes>,
    token: String,
    request_id: Option<String>,
    connection: JoinHandle<Result<(), h2::Error>>,
    unread: Vec<RecvStream>,
    unfinished: Vec<(ResponseFuture, SendStream<Bytes>)>,
}

/// The head of a reply whose body is never read.
#[derive(Clone, Copy, Debug)]
pub struct Unread {
    /// The HTTP status.
    pub status: u16,
    /// The length of its body, or 0 for a stream.
    pub bytes: usize,
    /// The length of its headers' values.
    pub header_bytes: usize,
}

impl Hoarder {
    /// Connects to a plain HTTP server. Every other method fails once the server has hung up.
    pub async fn connect(url: &str, token: &str) -> Result<Self> {
        let stream = TcpStream::connect(url.trim_start_matches("http://")).await?;
        stream.set_nodelay(true)?;
        let handshake = h2::client::Builder::new().initial_window_size(0).handshake(stream);
        let (client, connection) = handshake.await?;
        Ok(Self {
            client,
            token: format!("Bearer {token}"),
            request_id: None,
            connection: tokio::spawn(connection),
            unread: Vec::new(),
            unfinished: Vec::new(),
        })
    }

    /// Gives every request an `X-Request-ID` of this length, which some replies repeat.
    pub fn with_request_id(mut self, bytes: usize) -> Self {
        self.request_id = Some("i".repeat(bytes));
        self
    }

    /// Sends this many requests with no body at once, and waits for the heads of their replies.
    pub async fn ask(&mut self, method: &Method, path: &str, count: usize) -> Result<Vec<Unread>> {
        let mut replies = Vec::new();
        for _ in 0..count {
            replies.push(self.send(method, path, true).await?.0);
        }
        let mut heads = Vec::new();
        for reply in replies {
            match reply.await {
                Ok(reply) => heads.push(self.keep(reply)),
                // The server has cut off one stream, and not the connection.
                Err(error) if error.is_reset() => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(heads)
    }

    /// Sends `body`, and waits for the head of the reply.
    pub async fn upload(&mut self, method: &Method, path: &str, body: Bytes) -> Result<Unread> {
        let (reply, mut stream) = self.send(method, path, false).await?;
        stream.send_data(body, true)?;
        Ok(self.keep(reply.await?))
    }

    /// Sends `body` but not its end. Says whether the server took all of it without replying.
    pub async fn begin(&mut self, method: &Method, path: &str, body: Bytes) -> Result<bool> {
        let (mut reply, mut stream) = self.send(method, path, false).await?;
        let is_taken = tokio::select! {
            biased;
            _ = &mut reply => false,
            sent = send_as_taken(&mut stream, body) => sent.is_ok(),
        };
        if is_taken {
            self.unfinished.push((reply, stream));
        }
        Ok(is_taken)
    }

    async fn send(
        &mut self,
        method: &Method,
        path: &str,
        is_whole: bool,
    ) -> Result<(ResponseFuture, SendStream<Bytes>)> {
        let request = Request::builder().method(method).uri(format!("http://server{path}"));
        let mut request = request.header("content-type", "application/json");
        if let Some(id) = &self.request_id {
            request = request.header("x-request-id", id);
        }
        let request = request.header(AUTHORIZATION, &self.token).body(())?;
        poll_fn(|context| self.client.poll_ready(context)).await?;
        Ok(self.client.send_request(request, is_whole)?)
    }

    fn keep(&mut self, reply: Response<RecvStream>) -> Unread {
        let (head, body) = reply.into_parts();
        let length = head.headers.get(CONTENT_LENGTH).filter(|_| !body.is_end_stream());
        let bytes = length.and_then(|it| it.to_str().ok()?.parse().ok()).unwrap_or(0);
        self.unread.push(body);
        let header_bytes = head.headers.values().map(|it| it.len()).sum();
        Unread { status: head.status.as_u16(), bytes, header_bytes }
    }
}

impl Drop for Hoarder {
    fn drop(&mut self) {
        self.connection.abort();
    }
}

async fn send_as_taken(stream: &mut SendStream<Bytes>, mut body: Bytes) -> Result<()> {
    while !body.is_empty() {
        stream.reserve_capacity(body.len());
        let room =
            poll_fn(|context| stream.poll_capacity(context)).await.context("it is closed")?;
        stream.send_data(body.split_to(room?.min(body.len())), false)?;
    }
    Ok(())
}
