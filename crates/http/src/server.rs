//! Accepts connections, and serves HTTP/1.1 and HTTP/2 on each until it is idle or evicted.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use hyper::body::Incoming;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::service::service_fn;
use hyper::{Request, Version};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use crate::budget::{Accounts, Budget, Connection};
use crate::exchange::{Exchange, WINDOW_BYTES, over_budget};
use crate::lobby::Lobby;
use crate::{Dispatch, Drain, Listener, Peer, TcpEnds};

/// Enough for an identity provider's token that lists many groups.
const MAX_HEADER_BYTES: u32 = 32 << 10;

/// A whole burst of single writes fits on one HTTP/2 connection.
const MAX_STREAMS: u32 = 32_768;

const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);

/// A connection that has its place, and leave to keep its file open.
struct Accepted {
    stream: Either<TcpStream, UnixStream>,
    connection: Arc<Connection>,
    file: OwnedSemaphorePermit,
}

struct Server {
    routes: Dispatch,
    http: Builder<TokioExecutor>,
    budget: Budget,
    drain: Drain,
}

impl Listener {
    /// Serves `routes` within `budget`, until the future is dropped.
    ///
    /// The future answers probes of `/healthz` itself. On a thread of its own, it does so at once
    /// however busy the runtime is.
    pub async fn serve(self, routes: impl Into<Dispatch>, budget: Budget) -> Infallible {
        let accounts = Accounts::new(&budget, self.max_connections);
        let server = Arc::new(Server::new(routes.into(), budget, self.drain()));
        let accepted = stream::repeat(()).then(|()| self.accept_into(&accounts));
        let host = |Accepted { stream, connection, file }| {
            let server = Arc::clone(&server);
            let tls = self.acceptor();
            let lobby = Arc::<Lobby>::default();
            let open = self.drain.connections.token();
            Arc::clone(&lobby).host(async move {
                let served = server.handshake(stream, tls, &connection, &lobby);
                connection.evicted.run_until_cancelled(served).await;
                connection.close();
                drop((file, open));
            })
        };
        accepted.for_each_concurrent(None, host).await;
        unreachable!("the stream never ends")
    }

    async fn accept_into(&self, accounts: &Arc<Accounts>) -> Accepted {
        loop {
            let Some(accepted) = self.drain.begun.run_until_cancelled(self.accept()).await else {
                return std::future::pending().await;
            };
            match accepted {
                Ok(stream) => {
                    let (connection, file) = accounts.open().await;
                    return Accepted { stream, connection, file };
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an HTTP connection");
                    sleep(ACCEPT_BACKOFF).await;
                }
            }
        }
    }
}

impl Server {
    fn new(routes: Dispatch, budget: Budget, drain: Drain) -> Self {
        let mut http = Builder::new(TokioExecutor::new());
        http.http1().max_buf_size(MAX_HEADER_BYTES as usize);
        http.http2()
            .max_header_list_size(MAX_HEADER_BYTES)
            .max_concurrent_streams(MAX_STREAMS)
            // A busy server reads requests together with the news that their client has given them up.
            // By default 20 of those end the connection, and so have every other request sent again.
            .max_pending_accept_reset_streams(MAX_STREAMS as usize)
            .initial_connection_window_size(WINDOW_BYTES as u32);
        Self { routes, http, budget, drain }
    }

    async fn handshake(
        self: Arc<Self>,
        stream: Either<TcpStream, UnixStream>,
        tls: Option<TlsAcceptor>,
        connection: &Arc<Connection>,
        lobby: &Arc<Lobby>,
    ) {
        let tcp = match &stream {
            Either::Left(tcp) => {
                // A connection that was reset has no addresses, and must not pass for a Unix socket's.
                let (Ok(client), Ok(server)) = (tcp.peer_addr(), tcp.local_addr()) else { return };
                Some(TcpEnds { client, server })
            }
            Either::Right(_) => None,
        };
        let process = match &stream {
            Either::Left(_) => None,
            // Every process outside this one's namespace has the number 0.
            Either::Right(unix) => {
                unix.peer_cred().ok().and_then(|it| it.pid()).filter(|&it| it > 0)
            }
        };
        let is_over_tls = tls.is_some();
        let peer = Arc::new(Peer {
            id: connection.id,
            tcp,
            process,
            is_over_tls,
            accepted: Instant::now(),
            close: Notify::new(),
            verdict: OnceLock::new(),
        });
        let stream = lobby.meter(stream);
        let Some(tls) = tls else { return self.serve_http(stream, peer, connection, lobby).await };
        let stream = tokio::select! {
            stream = tls.accept(stream) => stream,
            () = connection.idle() => return,
        };
        if let Ok(stream) = stream {
            self.serve_http(stream, peer, connection, lobby).await;
        }
    }

    /// A client's failures are not logged, or anyone could fill the log.
    async fn serve_http<S>(
        self: Arc<Self>,
        stream: S,
        peer: Arc<Peer>,
        connection: &Arc<Connection>,
        lobby: &Arc<Lobby>,
    ) where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let service = service_fn(|mut request: Request<Incoming>| {
            request.extensions_mut().insert(Arc::clone(&peer));
            let is_http_1 = request.version() < Version::HTTP_2;
            let admitted = lobby.admit(request.uri().path());
            let payer = self.budget.payer(request.headers(), &peer);
            let exchange = Exchange::begin(connection, payer, request);
            let server = Arc::clone(&self);
            let connection = Arc::clone(connection);
            async move {
                admitted.await;
                let mut reply = match exchange {
                    Ok(exchange) => exchange.answer(&server.routes).await,
                    Err(problem) => over_budget(&connection, problem.into_response()).await,
                };
                if let Ok(reply) = &mut reply
                    && is_http_1
                    && server.drain.connections.is_closed()
                {
                    reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                reply
            }
        });
        let mut served = pin!(self.http.serve_connection(TokioIo::new(stream), service));
        // Its own, since each poll of a token takes that token's lock.
        let has_lingered = self.drain.has_lingered.child_token();
        // Shut down gracefully first, so that a request already on its way is not lost.
        for round in 0..2 {
            tokio::select! {
                _ = served.as_mut() => return,
                () = connection.idle() => served.as_mut().graceful_shutdown(),
                () = has_lingered.cancelled(), if round == 0 => served.as_mut().graceful_shutdown(),
                () = peer.close.notified(), if round == 0 => served.as_mut().graceful_shutdown(),
            }
        }
    }
}
