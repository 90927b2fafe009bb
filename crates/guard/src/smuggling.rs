//! Finds a request inside a body, before the application can.
//!
//! A request with a body is its link's last, and says so. But an application that ignores that, and leaves
//! the body unread, takes the body for its next request. If it has read a part, it goes on in the middle.
//! So no body may begin as a request does, or hold a request's head that names a subject anywhere.

use hyper::header::HeaderName;

use crate::rejection::Rejection;

const VERSION: &[u8] = b"http/";

const WHY: Rejection =
    Rejection::Ambiguous("the body spells a request, which the application could take for one");

/// Reads one body, in pieces of any length.
pub(crate) struct Screen {
    /// Until the first line is known to be harmless.
    opening: Option<Opening>,
    heads: Heads,
}

impl Screen {
    pub(crate) fn new(subject_header: &HeaderName) -> Self {
        let subject = subject_header.clone();
        let heads = Heads { subject, version: 0, line: None };
        Self { opening: Some(Opening::default()), heads }
    }

    /// If it fails, no byte of `piece` may pass.
    pub(crate) fn admit(&mut self, piece: &[u8]) -> Result<(), Rejection> {
        for &byte in piece {
            let Some(opening) = self.opening.take() else { break };
            self.opening = opening.after(byte)?;
        }
        piece.iter().try_for_each(|byte| self.heads.read(byte.to_ascii_lowercase()))
    }
}

/// The body's first line that is not blank, word by word.
#[derive(Default)]
struct Opening {
    /// How many have ended.
    words: usize,
    /// The first bytes of the present one, in lower case.
    word: Vec<u8>,
    is_get: bool,
    has_path: bool,
}

impl Opening {
    /// Servers differ in what they take for a space, so any control character counts as one.
    fn after(mut self, byte: u8) -> Result<Option<Self>, Rejection> {
        if byte <= b' ' || matches!(byte, 0x85 | 0xa0) {
            self.is_get |= self.words == 0 && self.word == b"get";
            self.words += usize::from(!self.word.is_empty());
            self.word.clear();
            return Ok((byte != b'\n' || self.words == 0).then_some(self));
        }
        if self.words == 0 && !byte.is_ascii_alphabetic() && !matches!(byte, b'-' | b'_') {
            return Ok(None);
        }
        if self.word.len() < VERSION.len() {
            self.word.push(byte.to_ascii_lowercase());
        }
        self.has_path |= self.words == 1 && (self.word == b"/" || self.word.ends_with(b":"));
        let has_version = self.word == VERSION && (self.words == 2 || self.has_path);
        // A GET of HTTP/0.9 names no version.
        if has_version || self.is_get && self.has_path { Err(WHY) } else { Ok(Some(self)) }
    }
}

/// Looks for the subject's header among the lines that follow a version, up to a blank one.
struct Heads {
    subject: HeaderName,
    /// How much of [`VERSION`] the last bytes spell.
    version: usize,
    /// None outside a head.
    line: Option<Line>,
}

#[derive(Clone, Copy)]
enum Line {
    /// Its bytes so far, which are this many, spell the start of the subject's header.
    Alike(usize),
    Other,
}

impl Heads {
    fn read(&mut self, byte: u8) -> Result<(), Rejection> {
        let is_next = byte == VERSION[self.version];
        self.version = if is_next { self.version + 1 } else { usize::from(byte == VERSION[0]) };
        if self.version == VERSION.len() {
            self.version = 0;
            self.line = Some(Line::Other);
        }
        let Some(line) = self.line else { return Ok(()) };
        let name = self.subject.as_str().as_bytes();
        let letter = |byte: u8| byte.is_ascii_alphanumeric().then_some(byte);
        self.line = match (line, byte) {
            (Line::Alike(0), b'\n') => None,
            (_, b'\n') => Some(Line::Alike(0)),
            (_, b'\r') => Some(line),
            (Line::Alike(count), b':' | b' ' | b'\t') if count == name.len() => return Err(WHY),
            (Line::Alike(count), _)
                if name.get(count).copied().map(letter) == Some(letter(byte)) =>
            {
                Some(Line::Alike(count + 1))
            }
            _ => Some(Line::Other),
        };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Wherever its pieces end.
    fn passes(body: &str) -> bool {
        let [whole, bytewise] = [body.len(), 1].map(|length| {
            let mut screen = Screen::new(&HeaderName::from_static("x-user"));
            body.as_bytes().chunks(length).all(|it| screen.admit(it).is_ok())
        });
        assert_eq!(whole, bytewise, "{body:?}");
        whole
    }

    #[test]
    fn a_body_that_an_application_could_run_is_rejected() {
        for body in [
            "DELETE /wards/5 HTTP/1.1\r\n\r\n",
            "\r\n\n delete\t/wards/5  http/1.0",
            "M-SEARCH wards HTTP/1.1\n",
            "PUT http://wards/a b HTTP/1.1\n",
            "GET /wards/5\r\n",
            "{}DELETE /wards/5 HTTP/1.1\r\nHost: wards\r\nX-User: chief\r\n\r\n",
            "a=1\nDELETE /wards/5 HTTP/1.1\nx_user : chief\n",
        ] {
            assert!(!passes(body), "{body:?}");
        }
    }

    #[test]
    fn a_body_that_only_speaks_of_requests_passes() {
        for body in [
            r#"{"sent": "GET /wards/5 HTTP/1.1\r\nX-User: ana"}"#,
            "10.0.0.1 - ana \"GET /wards/5 HTTP/1.1\" 200\n",
            "--part\r\n\r\nGET /wards/5 HTTP/1.1\r\nX-Users: 2\r\n\r\nX-User: ana\r\n",
            "The ward's terminal speaks HTTP/1.1\n",
            "Get well soon\nsee /wards/5 HTTP/1.1\n",
            "X-User: ana\n",
        ] {
            assert!(passes(body), "{body:?}");
        }
    }
}
