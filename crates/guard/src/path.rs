//! A request's path, in the one form that both the routes and the application see.
//!
//! Servers differ in what they make of dot segments, doubled or encoded slashes, backslashes, parameters
//! after a semicolon and escapes within escapes. A path that has any of these is rejected.

use std::fmt::Write;

use hyper::Uri;
use percent_encoding::percent_decode_str;

use crate::rejection::Rejection;

#[derive(Debug)]
pub(crate) struct Target {
    /// Decoded. A last slash adds none, since many applications ignore it.
    pub(crate) segments: Vec<String>,
    /// What the application is asked for.
    pub(crate) uri: Uri,
}

impl Target {
    pub(crate) fn of(uri: &Uri) -> Result<Self, Rejection> {
        let path = Some(uri.path()).filter(|it| it.starts_with('/') && uri.authority().is_none());
        let path = path.ok_or(Rejection::Ambiguous("the request's target must be a path"))?;
        let segments = path.strip_suffix('/').unwrap_or(path).split('/').skip(1).map(decode);
        let segments = segments.collect::<Result<_, _>>()?;
        if !path.contains('%') {
            return Ok(Self { segments, uri: uri.clone() });
        }
        let query = uri.query().map(|it| format!("?{it}")).unwrap_or_default();
        let uri = (without_needless_escapes(path) + &query).parse();
        Ok(Self { segments, uri: uri.map_err(|_| Rejection::Ambiguous("the path is too long"))? })
    }
}

/// The text of one segment, if every server would take it for that.
pub(crate) fn decode(segment: &str) -> Result<String, Rejection> {
    let is_encoded = segment.is_ascii() && escapes(segment).all(|it| it.is_some());
    let text = percent_decode_str(segment).decode_utf8().ok().filter(|_| is_encoded);
    let text = text.ok_or(Rejection::Ambiguous("the path must be percent-encoded UTF-8"))?;
    let why = if matches!(text.trim(), "" | "." | "..") {
        "the path has an empty segment or a dot segment"
    } else if text.contains(|it: char| it.is_control() || "/\\;".contains(it)) {
        "the path has an encoded slash, a backslash, a semicolon or a control character"
    } else if escapes(&text).any(|it| it.is_some()) {
        "the path is encoded twice"
    } else {
        return Ok(text.into_owned());
    };
    Err(Rejection::Ambiguous(why))
}

/// For each `%`, the byte that it stands for, if any.
fn escapes(text: &str) -> impl Iterator<Item = Option<u8>> {
    text.split('%').skip(1).map(|rest| {
        let digits = rest.get(..2).filter(|it| it.bytes().all(|it| it.is_ascii_hexdigit()))?;
        u8::from_str_radix(digits, 16).ok()
    })
}

/// Some routers compare a path before they decode it, and would not take `%61dmin` for `admin`.
fn without_needless_escapes(path: &str) -> String {
    let mut pieces = path.split('%');
    let mut plain = String::from(pieces.next().unwrap_or_default());
    for (piece, byte) in pieces.zip(escapes(path)) {
        _ = match byte.filter(|it| it.is_ascii_alphanumeric() || b"-._~".contains(it)) {
            Some(byte) => write!(plain, "{}{}", char::from(byte), &piece[2..]),
            None => write!(plain, "%{piece}"),
        };
    }
    plain
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_that_servers_read_differently_is_rejected() {
        let paths = "/a/../b /a/./b /a/%2e%2E/b /a/.. /a//b // /a%2Fb /a%5cb /a\\b /a/..;/b /a;x=1 \
                     /a%00 /a%0a /a%252Fb /a%2 /a%zz /a%+1 /%ff /%c0%ae /a/..%20/b * ward:80 http://a/b";
        for path in paths.split_whitespace() {
            let target = Target::of(&path.parse().unwrap());
            assert!(matches!(target, Err(Rejection::Ambiguous(_))), "{path}: {target:?}");
        }
    }

    #[test]
    fn the_application_gets_the_path_that_was_decoded_and_the_query_as_it_came() {
        let uri = "/%61dmin/zo%C3%AB%20100%25/a+b/?next=%61/../b".parse().unwrap();
        let target = Target::of(&uri).unwrap();
        assert_eq!(target.segments, ["admin", "zoë 100%", "a+b"]);
        assert_eq!(target.uri, "/admin/zo%C3%AB%20100%25/a+b/?next=%61/../b");
        assert!(Target::of(&"/".parse().unwrap()).unwrap().segments.is_empty());
    }
}
