//! Accepts connections up to a limit, and serves HTTP/1.1 and HTTP/2 on each until it times out.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::ConnectInfo;
use axum::{Extension, Router};
use http_body_util::BodyExt;
use hyper::Request;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use inforce_link::{FIRST_BYTES_GRACE, Pool};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use crate::Listener;
use crate::activity::Activity;
use crate::base_url::OverTls;
use crate::tls::Tls;

/// Enough for an identity provider's token that lists many groups.
const MAX_HEADER_BYTES: u32 = 32 << 10;

/// A whole burst of single writes fits on one HTTP/2 connection.
const MAX_STREAMS: u32 = 32_768;

const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);

struct Server {
    router: TowerToHyperService<Router>,
    http: Builder<TokioExecutor>,
    pool: Pool,
}

impl Listener {
    /// Serves `router` until the future is dropped.
    pub async fn serve(self, router: Router) -> Infallible {
        let router = if self.tls.is_some() { router.layer(Extension(OverTls)) } else { router };
        let server = Arc::new(Server::new(router, self.max_connections));
        loop {
            match self.accept().await {
                Ok(stream) => {
                    let place = server.pool.place().await;
                    let (server, tls) = (Arc::clone(&server), self.tls.as_ref().map(Tls::acceptor));
                    tokio::spawn(async move {
                        server.handshake(stream, tls).await;
                        drop(place);
                    });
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
    fn new(router: Router, max_connections: usize) -> Self {
        let mut http = Builder::new(TokioExecutor::new());
        http.http1().max_buf_size(MAX_HEADER_BYTES as usize);
        http.http2().max_header_list_size(MAX_HEADER_BYTES).max_concurrent_streams(MAX_STREAMS);
        let pool = Pool::new(max_connections);
        Self { router: TowerToHyperService::new(router), http, pool }
    }

    async fn handshake(&self, stream: Either<TcpStream, UnixStream>, tls: Option<TlsAcceptor>) {
        let activity = Activity::new();
        let peer = if let Either::Left(tcp) = &stream { tcp.peer_addr().ok() } else { None };
        let first_bytes = async {
            if let Either::Left(tcp) = &stream {
                tcp.peek(&mut [0]).await.ok();
            }
        };
        tokio::select! {
            spoke = self.pool.unless_evicted(FIRST_BYTES_GRACE, first_bytes) => {
                if spoke.is_none() {
                    return;
                }
            }
            () = activity.expired(&self.pool) => return,
        }
        let Some(tls) = tls else { return self.serve_http(stream, peer, &activity).await };
        let stream = tokio::select! {
            stream = tls.accept(stream) => stream,
            () = activity.expired(&self.pool) => return,
        };
        if let Ok(stream) = stream {
            self.serve_http(stream, peer, &activity).await;
        }
    }

    /// A client's failures are not logged, or anyone could fill the log.
    async fn serve_http<S>(&self, stream: S, peer: Option<SocketAddr>, activity: &Activity)
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let service = service_fn(|mut request: Request<Incoming>| {
            request.extensions_mut().insert(activity.clone());
            if let Some(peer) = peer {
                request.extensions_mut().insert(ConnectInfo(peer));
            }
            let (in_flight, activity) = (activity.handle(request.version()), activity.clone());
            let reply = self.router.call(request);
            async move {
                let reply = reply.await?;
                drop(in_flight);
                let touch = move |frame| {
                    activity.touch();
                    frame
                };
                Ok::<_, Infallible>(reply.map(|body| body.map_frame(touch)))
            }
        });
        let mut connection = pin!(self.http.serve_connection(TokioIo::new(stream), service));
        // Shut down gracefully first, so that a request already on its way is not lost.
        for _ in 0..2 {
            tokio::select! {
                _ = connection.as_mut() => return,
                () = activity.expired(&self.pool) => connection.as_mut().graceful_shutdown(),
            }
        }
    }
}
