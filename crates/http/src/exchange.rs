//! Charges one request and its reply to their caller. Every request passes through here.

use std::mem::take;
use std::sync::Arc;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::header::SERVER;
use axum::http::{HeaderMap, HeaderValue, Request, Version};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use inforce_api::{Problem, ProblemKind};

use crate::Dispatch;
use crate::body::{SMALL_BYTES, read_at_once};
use crate::budget::{Charge, Connection, Handling, Payer};

/// The bodies that an HTTP/2 client can have on one connection before any route has read them.
pub(crate) const WINDOW_BYTES: usize = 1 << 20;

/// The longest body that is taken from a caller who cannot pay for a window.
const WINDOWLESS_BYTES: usize = 64 << 10;

/// What a request takes beyond its headers and its body: its stream, its task and its place in queues.
const REQUEST_BYTES: usize = 6 << 10;

/// What a reply takes beyond its headers and its body.
const REPLY_BYTES: usize = 2 << 10;

/// What a header takes beyond its name and its value.
const HEADER_BYTES: usize = 128;

/// A request that has been paid for.
pub(crate) struct Exchange {
    connection: Arc<Connection>,
    request: Request<Body>,
    charge: Charge,
    /// The charge for an HTTP/2 body that may wait unread, or why the caller could not pay it.
    window: Result<Option<Charge>, Problem>,
    _handling: Handling,
}

impl Exchange {
    /// Charges `request` as soon as it arrives, before it has a task.
    pub(crate) fn begin(
        connection: &Arc<Connection>,
        payer: Payer,
        request: Request<Incoming>,
    ) -> Result<Self, Problem> {
        let handling = connection.handle(&payer);
        let buffered = match request.version() {
            Version::HTTP_2 => request.body().size_hint().upper(),
            _ => Some(0),
        };
        let small = buffered.map(|bytes| bytes as usize).filter(|&bytes| bytes <= SMALL_BYTES);
        let charge = Charge::new(connection, payer, head_bytes(&request) + small.unwrap_or(0))?;
        let window = match small {
            Some(_) => Ok(None),
            None => charge.shared(&mut connection.window.lock(), WINDOW_BYTES).map(Some),
        };
        if buffered.is_some_and(|bytes| bytes > WINDOWLESS_BYTES as u64) {
            window.as_ref().map_err(Problem::clone)?;
        }
        let request = request.map(|body| charged_upload(body, charge.clone()));
        let connection = Arc::clone(connection);
        Ok(Self { connection, request, charge, window, _handling: handling })
    }

    /// Has one of the `routes` answer. An error means that the connection has been evicted.
    pub(crate) async fn answer(self, routes: &Dispatch) -> Result<Response, Problem> {
        let Self { connection, mut request, charge, window, _handling } = self;
        // A body that is read as it comes fills no window, and costs only what has arrived. So a
        // lock-out fits in its caller's reserve, whether or not it states its length.
        if let Err(problem) = &window {
            match Box::pin(read_at_once(take(request.body_mut()), WINDOWLESS_BYTES)).await {
                Ok(bytes) => *request.body_mut() = bytes.into(),
                Err(_) => return over_budget(&connection, problem.clone().into_response()).await,
            }
        }
        let is_read = request.method().is_safe();
        let reply = charge.clone().scope(routes.answer(request)).await;
        drop(window);
        if reply.body().size_hint().exact().is_none() {
            return Ok(reply.map(|body| charged_stream(body, connection, charge)));
        }
        let payer = charge.payer();
        drop(charge);
        let bytes = reply_bytes(&reply);
        match Charge::new(&connection, payer, bytes) {
            Ok(charge) => charged_reply(reply, charge).await,
            // It is no larger than a refusal, and may be the only word of what a write did.
            Err(_) if bytes <= REQUEST_BYTES => over_budget(&connection, reply).await,
            Err(problem) if is_read => over_budget(&connection, problem.into_response()).await,
            Err(problem) => {
                let problem = Problem::unknown(ProblemKind::Overloaded, problem.detail);
                over_budget(&connection, problem.into_response()).await
            }
        }
    }
}

/// A reply to a caller who cannot pay for it. It is charged as a stranger's, so a client that reads
/// not even its refusals loses the connection.
pub(crate) async fn over_budget(
    connection: &Arc<Connection>,
    reply: Response,
) -> Result<Response, Problem> {
    let bytes = reply_bytes(&reply);
    charged_reply(reply, Charge::new(connection, Payer::Stranger, bytes)?).await
}

fn head_bytes(request: &Request<Incoming>) -> usize {
    let target = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    REQUEST_BYTES + target + header_bytes(request.headers())
}

/// A header can be as long as the client likes, if it repeats something from the request.
fn reply_bytes(reply: &Response) -> usize {
    REPLY_BYTES + header_bytes(reply.headers()) + reply.body().size_hint().lower() as usize
}

fn header_bytes(headers: &HeaderMap) -> usize {
    headers.iter().map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len()).sum()
}

/// Bytes are charged as they arrive, so that a client cannot reserve memory by promising them.
/// A body that does not fit gives back all that it took, and reading on discards the rest.
fn charged_upload(body: Incoming, charge: Charge) -> Body {
    if body.is_end_stream() {
        return Body::empty();
    }
    let start = (body.into_data_stream(), charge, Some(0));
    Body::from_stream(stream::unfold(start, async |(mut chunks, charge, taken)| {
        let Some(taken) = taken else {
            while let Some(Ok(_)) = chunks.next().await {}
            return None;
        };
        let chunk = chunks.next().await?.map_err(Problem::bad_request);
        let chunk = chunk.and_then(|chunk| charge.grow(chunk.len()).map(|()| chunk));
        let taken = chunk.as_ref().inspect_err(|_| charge.shrink(taken)).map(|it| taken + it.len());
        let taken = taken.ok();
        Some((chunk, (chunks, charge, taken)))
    }))
}

/// HTTP/2 queues a reply for as long as the client does not read, and the request's task is long
/// gone by then. So the charge travels with the bytes: with a header's, if there is no body.
async fn charged_reply(reply: Response, charge: Charge) -> Result<Response, Problem> {
    let (mut head, body) = reply.into_parts();
    let internal = |error| Problem::new(ProblemKind::Internal, error);
    let bytes = body.collect().await.map_err(internal)?.to_bytes();
    if !bytes.is_empty() {
        return Ok(Response::from_parts(head, charge.attach(bytes).into()));
    }
    let name = charge.attach(Bytes::from_static(b"inforce"));
    let mut name = HeaderValue::from_maybe_shared(name).expect("it is ASCII");
    // Or the header compressor would keep it.
    name.set_sensitive(true);
    head.headers.insert(SERVER, name);
    Ok(Response::from_parts(head, Body::empty()))
}

/// The stream keeps its request's charge, and is cut off if its caller cannot pay for a chunk.
fn charged_stream(body: Body, connection: Arc<Connection>, charge: Charge) -> Body {
    Body::from_stream(body.into_data_stream().map(move |chunk| {
        connection.touch();
        let chunk = chunk?;
        let charge = charge.sibling(REPLY_BYTES + chunk.len()).map_err(axum::Error::new)?;
        Ok::<_, axum::Error>(charge.attach(chunk))
    }))
}
