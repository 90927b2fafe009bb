//! One request and its reply.

use std::error::Error;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::{Body as _, Frame, Incoming};
use hyper::header::{CONNECTION, HeaderValue};
use hyper::{Request, Response, StatusCode, Version};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use crate::connection::Connection;
use crate::headers::{self, Asked};
use crate::path::Target;
use crate::permit::Permit;
use crate::rejection::Rejection;
use crate::routes::is_unambiguous;
use crate::upstream::Link;

/// An exchange takes a hold if a body is larger, or if the reply's head or its body takes longer.
const SHORT_BYTES: usize = 64 << 10;
const SHORT_TIME: Duration = Duration::from_millis(20);

type BodyError = Box<dyn Error + Send + Sync>;
pub(crate) type Body = UnsyncBoxBody<Bytes, BodyError>;

pub(crate) async fn answer(
    connection: Arc<Connection>,
    request: Request<Incoming>,
) -> Response<Body> {
    // A request that kept its hold was its connection's last, so that no other runs under that hold.
    if connection.is_held() {
        connection.cut.cancel();
        return Rejection::Refused.reply().map(whole);
    }
    let version = request.version();
    let mut reply = forward(&connection, request).await.unwrap_or_else(|rejection| {
        connection.link.lock().take();
        rejection.reply().map(whole)
    });
    // In any other version, hyper would keep a connection of HTTP/1.0 alive against the header.
    *reply.version_mut() = version;
    if connection.is_held() && connection.upgraded.get().is_none() {
        let headers = reply.headers_mut();
        headers.insert(CONNECTION, HeaderValue::from_static("close"));
        // Or nginx would read ahead, and go on serving a slow client from its disk after the cut.
        headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    }
    reply
}

async fn forward(
    connection: &Connection,
    request: Request<Incoming>,
) -> Result<Response<Body>, Rejection> {
    let guard = &connection.guard;
    let proof = guard.judge.prove();
    let (mut head, body) = request.into_parts();
    if !is_unambiguous(&head.method) {
        return Err(Rejection::Ambiguous("a method is in capitals"));
    }
    let target = Target::of(&head.uri)?;
    let has_body = !body.is_end_stream();
    let Asked { subject, is_websocket } =
        headers::pass_request(&mut head.headers, &guard.routes.subject_header, has_body)?;
    let claim = guard.routes.claim(&subject, &head.method, &target.segments);
    let permit = Permit::obtain(&guard.judge, claim.ok_or(Rejection::NoRoute)?, proof).await?;
    let is_long = is_websocket || body.size_hint().upper().is_none_or(|it| it > SHORT_BYTES as u64);
    if is_long {
        connection.hold(&permit).await?;
    }

    head.uri = target.uri;
    head.version = Version::HTTP_11;
    let body =
        if has_body { checked(Bytes::new(), body, &permit, &connection.cut) } else { whole("") };
    let mut sending = pin!(send(connection, Request::from_parts(head, body)));
    let reply = match timeout(SHORT_TIME, &mut sending).await {
        Ok(reply) => reply,
        Err(_) => tokio::try_join!(sending, connection.hold(&permit)).map(|(reply, ())| reply),
    };
    let (mut head, body) = reply?.into_parts();
    headers::remove_those_of_one_hop(&mut head.headers);
    let body = if head.status != StatusCode::SWITCHING_PROTOCOLS {
        pass_reply(connection, &permit, body, is_long).await?
    } else if is_websocket {
        permit.confirm().await?;
        headers::name_the_upgrade(&mut head.headers);
        _ = connection.upgraded.set(permit);
        whole("")
    } else {
        return Err(no_application("it switched protocols unasked"));
    };
    if has_body && !connection.is_held() {
        connection.link.lock().take();
    }
    Ok(Response::from_parts(head, body))
}

async fn send(
    connection: &Connection,
    request: Request<Body>,
) -> Result<Response<Incoming>, Rejection> {
    let kept = connection.link.lock().take().filter(Link::is_reusable);
    let mut link = match kept {
        Some(link) => link,
        None => Link::open(&connection.guard.upstream, connection.cut.clone(), &connection.links)
            .await
            .map_err(no_application)?,
    };
    let reply = link.sender.send_request(request);
    *connection.link.lock() = Some(link);
    reply.await.map_err(no_application)
}

/// A short reply is read whole, and needs a hold no longer. Any other is streamed under one.
async fn pass_reply(
    connection: &Connection,
    permit: &Arc<Permit>,
    mut body: Incoming,
    is_long: bool,
) -> Result<Body, Rejection> {
    let mut first = Vec::new();
    let gather = async {
        while first.len() as u64 + body.size_hint().lower() <= SHORT_BYTES as u64 {
            let Some(frame) = body.frame().await else { return Ok(true) };
            first.extend(frame.map_err(no_application)?.into_data().unwrap_or_default());
        }
        Ok(false)
    };
    if is_long || !timeout(SHORT_TIME, gather).await.unwrap_or(Ok(false))? {
        connection.hold(permit).await?;
        permit.confirm().await?;
        // The link ends with the reply, or an upload that nobody reads would keep the connection open.
        let link = connection.link.lock().take();
        let body = checked(first.into(), body, permit, &connection.cut).map_frame(move |frame| {
            let _owned = &link;
            frame
        });
        return Ok(body.boxed_unsync());
    }
    permit.confirm().await?;
    connection.release();
    if let Some(link) = &mut *connection.link.lock() {
        link.idle_since = Instant::now();
    }
    Ok(whole(first))
}

/// `first`, which has been checked, and then each piece of `rest` once it has been. So is the body's end,
/// which may be what commits an upload.
fn checked(first: Bytes, rest: Incoming, permit: &Arc<Permit>, cut: &CancellationToken) -> Body {
    let state = (rest, Arc::clone(permit), cut.clone());
    let rest = stream::try_unfold(state, async |(mut rest, permit, cut)| {
        let frame = rest.frame().await.transpose().inspect_err(|_| cut.cancel())?;
        permit.confirm().await.inspect_err(|_| cut.cancel())?;
        Ok::<_, BodyError>(frame.map(|frame| (frame, (rest, permit, cut))))
    });
    StreamBody::new(stream::iter([Ok(Frame::data(first))]).chain(rest)).boxed_unsync()
}

fn whole(bytes: impl Into<Bytes>) -> Body {
    Full::new(bytes.into()).map_err(BodyError::from).boxed_unsync()
}

fn no_application(error: impl ToString) -> Rejection {
    tracing::warn!(error = error.to_string(), "the application has not answered");
    Rejection::NoApplication
}
