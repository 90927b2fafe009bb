//! One request and its reply.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use hyper::header::{CONNECTION, CONTENT_TYPE, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Request, Response, StatusCode, Version};
use tokio::time::{Instant, timeout};

use crate::body::{Body, SHORT_BYTES, SHORT_TIME, Start, whole};
use crate::connection::Connection;
use crate::path::Target;
use crate::permit::{Claims, Permit};
use crate::records::Asked;
use crate::rejection::Rejection;
use crate::routes::{Routes, is_unambiguous};
use crate::smuggling::Screen;
use crate::upstream::Link;
use crate::{Guard, headers};

pub(crate) async fn answer(
    connection: Arc<Connection>,
    request: Request<Incoming>,
) -> Response<Body> {
    // A request that kept its hold was its connection's last, so that no other runs under that hold.
    if connection.is_held() {
        connection.cut.cancel();
        return pending().await;
    }
    let version = request.version();
    let has_body = !request.body().is_end_stream();
    let mut reply = match forward(&connection, request).await {
        Ok(reply) => reply,
        Err(_) if connection.cut.is_cancelled() => return pending().await,
        Err(rejection) => {
            if rejection == Rejection::NoApplication {
                connection.guard.judge.records.no_application.inc();
            }
            connection.link.lock().take();
            let mut reply = rejection.reply().map(whole);
            // The body may be unread, and hyper then closes without having said so.
            if has_body {
                reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            reply
        }
    };
    // In any other version, hyper would keep a connection of HTTP/1.0 alive against the header.
    *reply.version_mut() = version;
    if connection.upgraded.get().is_some() {
        return reply;
    }
    let headers = reply.headers_mut();
    if connection.is_held() {
        // Or nginx would read ahead, and go on serving a slow client from its disk after the cut.
        headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
        let kind = headers.get(CONTENT_TYPE).map(HeaderValue::as_bytes).unwrap_or_default();
        connection.is_endless.store(kind.starts_with(b"text/event-stream"), Relaxed);
    }
    if connection.is_held() || connection.guard.drain.has_begun() {
        headers.insert(CONNECTION, HeaderValue::from_static("close"));
    }
    reply
}

async fn forward(
    connection: &Connection,
    request: Request<Incoming>,
) -> Result<Response<Body>, Rejection> {
    let Guard { door, routes, judge, .. } = &*connection.guard;
    let (mut head, mut body) = request.into_parts();
    let has_body = !body.is_end_stream();
    let mut asked = Asked { method: head.method.clone(), uri: head.uri.clone(), subject: None };
    let reject = |rejection: &Rejection| judge.records.reject(&asked, *rejection);
    door.take_secret(&mut head.headers).inspect_err(reject)?;
    connection.is_known.store(true, Relaxed);
    let is_websocket = headers::pass_request(&mut head.headers, has_body).inspect_err(reject)?;
    let is_long = is_websocket || body.size_hint().upper().is_none_or(|it| it > SHORT_BYTES as u64);
    let claims = claims(routes, &mut head);
    asked.subject = head.headers.get(&routes.subject_header).cloned();

    // A short body is read first, so that one check serves the whole request.
    let start = if is_long { Ok(Start::default()) } else { Start::of(&mut body).await };
    let start = start.map_err(|_| Rejection::Ambiguous("the body has broken off"))?;
    let mut screen = Screen::new(&routes.subject_header);
    let claims = claims.and_then(|it| start.pass(&mut screen).map(|()| it));
    let permit = Permit::obtain(judge, asked, claims).await?;
    if is_long {
        connection.hold(&permit).await?;
    }
    head.version = Version::HTTP_11;
    let screen = (!judge.records.is_shadow).then_some(screen);
    let body = has_body.then(|| start.followed_by(body, screen, &permit, &connection.cut));
    let mut sending = pin!(send(connection, &permit, head, body));
    let reply = match timeout(SHORT_TIME, &mut sending).await {
        Ok(reply) => reply,
        Err(_) => tokio::try_join!(sending, connection.hold(&permit)).map(|(reply, ())| reply),
    };
    let (mut head, body) = reply?.into_parts();
    if !headers::has_plain_coding(&head.headers) {
        return Err(no_application("it used a transfer coding other than `chunked`"));
    }
    headers::remove_those_of_one_hop(&mut head.headers);
    let body = if head.status != StatusCode::SWITCHING_PROTOCOLS {
        pass_reply(connection, &permit, body, is_long).await?
    } else if is_websocket {
        permit.confirm().await?;
        headers::name_the_upgrade(&mut head.headers);
        _ = connection.upgraded.set(Arc::clone(&permit));
        whole("")
    } else {
        return Err(no_application("it switched protocols unasked"));
    };
    if has_body && !connection.is_held() {
        connection.link.lock().take();
    }
    Ok(Response::from_parts(head, body))
}

/// What must be allowed for a request. Its head is left as the application must see it.
fn claims(routes: &Routes, head: &mut Parts) -> Result<Claims, Rejection> {
    headers::remove_the_misleading(&mut head.headers, &routes.subject_header);
    if !is_unambiguous(&head.method) || headers::overrides_the_method(&head.headers) {
        return Err(Rejection::Ambiguous("a method is in capitals, and no header may override it"));
    }
    let Target { segments, uri } = Target::of(&head.uri)?;
    head.uri = uri;
    let subject = headers::subject(&head.headers, &routes.subject_header)?;
    let claim = |method, path| routes.claim(subject, method, path).ok_or(Rejection::NoRoute);
    let second = headers::second_path(&head.method, &head.headers)?;
    let other = second.as_ref().map(|(method, target)| claim(method, &target.segments));
    Ok(Claims { own: claim(&head.method, &segments)?, other: other.transpose()? })
}

/// An application may close a kept link at any time. So only a request that can be sent again takes one.
async fn send(
    connection: &Connection,
    permit: &Permit,
    head: Parts,
    body: Option<Body>,
) -> Result<Response<Incoming>, Rejection> {
    let can_repeat = body.is_none() && head.method.is_safe();
    let kept = connection.link.lock().take().filter(|it| can_repeat && it.is_reusable());
    if let Some(link) = kept {
        match send_over(link, connection, Request::from_parts(head.clone(), whole(""))).await {
            Err(error) if !error.is_parse() => permit.confirm().await?,
            reply => return reply.map_err(no_application),
        }
    }
    let link = Link::open(&connection.guard.upstream, connection.cut.clone(), &connection.links);
    let link = link.await.map_err(no_application)?;
    let request = Request::from_parts(head, body.unwrap_or_else(|| whole("")));
    send_over(link, connection, request).await.map_err(no_application)
}

async fn send_over(
    mut link: Link,
    connection: &Connection,
    request: Request<Body>,
) -> hyper::Result<Response<Incoming>> {
    let reply = link.sender.send_request(request);
    *connection.link.lock() = Some(link);
    reply.await
}

/// A short reply is read whole, and needs a hold no longer. Any other is streamed under one.
async fn pass_reply(
    connection: &Connection,
    permit: &Arc<Permit>,
    mut body: Incoming,
    is_long: bool,
) -> Result<Body, Rejection> {
    let start = if is_long { Ok(Start::default()) } else { Start::of(&mut body).await };
    let start = start.map_err(no_application)?;
    if !start.is_whole {
        connection.hold(permit).await?;
        permit.confirm().await?;
        // The link ends with the reply, or an upload that nobody reads would keep the connection open.
        let link = connection.link.lock().take();
        let body = start.followed_by(body, None, permit, &connection.cut).map_frame(move |frame| {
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
    Ok(start.followed_by(body, None, permit, &connection.cut))
}

fn no_application(error: impl ToString) -> Rejection {
    tracing::warn!(error = error.to_string(), "the application has not answered");
    Rejection::NoApplication
}
