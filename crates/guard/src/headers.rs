//! The headers that pass, so that the application reads a request as the guard has read it.

use hyper::header::{
    CONNECTION, CONTENT_LENGTH, HOST, HeaderName, HeaderValue, TRANSFER_ENCODING, UPGRADE,
};

use hyper::{HeaderMap, Method, Uri};

use crate::path::Target;
use crate::rejection::Rejection;

/// These concern one connection, as do those that `Connection` names. No trailers pass.
const OF_ONE_HOP: [&str; 8] = [
    "connection",
    "expect",
    "keep-alive",
    "proxy-connection",
    "te",
    "trailer",
    "transfer-encoding",
    "upgrade",
];

/// Some servers and frameworks take these for the path, or for a start of it that they cut off.
const OTHER_PATHS: [&str; 4] = ["path-info", "script-name", "x-original-url", "x-rewrite-url"];

/// Stores of objects read the path in these, which need not begin with a slash.
const SOURCES: [&str; 4] =
    ["x-amz-copy-source", "x-copy-from", "x-goog-copy-source", "x-ms-copy-source"];

/// And these for the method.
const OTHER_METHODS: [&str; 3] = ["x-http-method-override", "x-http-method", "x-method-override"];

/// Rewrites a request's headers for the application, and says whether it asks for a WebSocket.
pub(crate) fn pass_request(headers: &mut HeaderMap, has_body: bool) -> Result<bool, Rejection> {
    if !has_plain_coding(headers) {
        return Err(Rejection::Ambiguous("the only transfer coding is `chunked`, given once"));
    }
    // No other upgrade passes. One to HTTP/2 would carry requests that nobody checks.
    let is_websocket = !has_body
        && tokens(headers, &CONNECTION).any(|it| it.eq_ignore_ascii_case("upgrade"))
        && tokens(headers, &UPGRADE).any(|it| it.eq_ignore_ascii_case("websocket"));
    remove_those_of_one_hop(headers);
    if only(headers, &HOST)?.is_none() {
        headers.insert(HOST, HeaderValue::from_static("localhost"));
    }
    if is_websocket {
        name_the_upgrade(headers);
    } else if has_body {
        // An application that leaves the body unread must not take that for the next request.
        headers.insert(CONNECTION, HeaderValue::from_static("close"));
        if !headers.contains_key(CONTENT_LENGTH) {
            headers.insert(TRANSFER_ENCODING, HeaderValue::from_static("chunked"));
        }
    }
    Ok(is_websocket)
}

/// Removes the headers that an application could take for the subject or the path.
pub(crate) fn remove_the_misleading(headers: &mut HeaderMap, subject_header: &HeaderName) {
    let misleads = |name: &&HeaderName| {
        *name != subject_header
            && (is_alike(name, subject_header.as_str()) || is_among(name, &OTHER_PATHS))
    };
    for name in Vec::from_iter(headers.keys().filter(misleads).cloned()) {
        headers.remove(name);
    }
}

pub(crate) fn overrides_the_method(headers: &HeaderMap) -> bool {
    headers.keys().any(|it| is_among(it, &OTHER_METHODS))
}

/// A second path that the application would act on, and the method that does as much to it.
pub(crate) fn second_path(
    method: &Method,
    headers: &HeaderMap,
) -> Result<Option<(Method, Target)>, Rejection> {
    let is_transfer = matches!(method.as_str(), "COPY" | "MOVE");
    let mut named = headers.iter().filter_map(|(name, value)| {
        // Outside WebDAV, a destination may be any word.
        let is_written = name == "destination" && (is_transfer || value.as_bytes().contains(&b'/'));
        let method = if is_written { Method::PUT } else { Method::GET };
        (is_written || is_among(name, &SOURCES)).then_some((method, value))
    });
    let Some((method, value)) = named.next() else { return Ok(None) };
    let path = path_in(value, method == Method::GET).filter(|_| named.next().is_none());
    let why = "one header may name a source or a destination, as a plain path or URL";
    Ok(Some((method, Target::of(&path.ok_or(Rejection::Ambiguous(why))?)?)))
}

/// Servers differ on whether a destination's `?` or `#` is part of its name. A source may name a version.
fn path_in(value: &HeaderValue, is_source: bool) -> Option<Uri> {
    let text = value.to_str().ok().filter(|it| !it.contains('#'))?;
    let is_whole = text.starts_with('/') || text.contains("://");
    let uri: Uri =
        if is_source && !is_whole { format!("/{text}").parse() } else { text.parse() }.ok()?;
    let is_version =
        |query: &str| is_source && query.starts_with("versionId=") && !query.contains('/');
    uri.query().is_none_or(is_version).then(|| uri.path().parse().ok())?
}

pub(crate) fn subject<'a>(headers: &'a HeaderMap, name: &HeaderName) -> Result<&'a str, Rejection> {
    let subject = only(headers, name)?.filter(|it| !it.is_empty()).ok_or(Rejection::NoSubject)?;
    let subject = str::from_utf8(subject.as_bytes());
    subject.map_err(|_| Rejection::Ambiguous("the subject must be in UTF-8"))
}

/// hyper undoes no coding but `chunked`, and the header that would name another does not pass.
pub(crate) fn has_plain_coding(headers: &HeaderMap) -> bool {
    let is_plain = |it: &HeaderValue| it.as_bytes().eq_ignore_ascii_case(b"chunked");
    only(headers, &TRANSFER_ENCODING).is_ok_and(|it| it.is_none_or(is_plain))
}

pub(crate) fn remove_those_of_one_hop(headers: &mut HeaderMap) {
    if headers.contains_key(TRANSFER_ENCODING) {
        headers.remove(CONTENT_LENGTH);
    }
    let named = Vec::from_iter(tokens(headers, &CONNECTION));
    let is_of_one_hop = |name: &&HeaderName| {
        OF_ONE_HOP.contains(&name.as_str())
            || named.iter().any(|it| it.eq_ignore_ascii_case(name.as_str()))
    };
    for name in Vec::from_iter(headers.keys().filter(is_of_one_hop).cloned()) {
        headers.remove(name);
    }
}

pub(crate) fn name_the_upgrade(headers: &mut HeaderMap) {
    headers.insert(CONNECTION, HeaderValue::from_static("Upgrade"));
    headers.insert(UPGRADE, HeaderValue::from_static("websocket"));
}

fn only<'a>(
    headers: &'a HeaderMap,
    name: &HeaderName,
) -> Result<Option<&'a HeaderValue>, Rejection> {
    let mut values = headers.get_all(name).into_iter();
    let first = values.next();
    let why = "the subject or the host is given twice";
    values.next().map_or(Ok(first), |_| Err(Rejection::Ambiguous(why)))
}

fn tokens<'a>(headers: &'a HeaderMap, name: &HeaderName) -> impl Iterator<Item = &'a str> {
    let values = headers.get_all(name).into_iter().filter_map(|it| it.to_str().ok());
    values.flat_map(|it| it.split(',')).map(str::trim)
}

fn is_among(name: &HeaderName, others: &[&str]) -> bool {
    others.iter().any(|it| is_alike(name, it))
}

/// CGI and its heirs make one variable of `X-User` and `X_User`.
fn is_alike(name: &HeaderName, other: &str) -> bool {
    let letter = |byte: u8| byte.is_ascii_alphanumeric().then_some(byte);
    name.as_str().len() == other.len()
        && name.as_str().bytes().map(letter).eq(other.bytes().map(letter))
}
