//! Finds a request inside a body, before the application can.
//!
//! A request with a body is its link's last, and says so. But an application that ignores that, and leaves
//! the body unread, takes the body for its next request. If it has read a part, it goes on in the middle.
//! So a body may have no request line that a server could reach from its start, and no subject's header
//! behind anything that could be a request.

use hyper::header::HeaderName;

use crate::rejection::Rejection;

const VERSION: &[u8] = b"http/";

/// The method of HTTP/0.9, whose requests name no version.
const GET: &[u8] = b"GET";

/// So much of a word shows whether it is a method, a path or a version.
const KEPT_BYTES: usize = 32;

const WHY: Rejection =
    Rejection::Ambiguous("the body spells a request, which the application could take for one");

/// Reads one body, in pieces of any length.
pub(crate) struct Screen {
    /// None once the first line has proved to be one at which a server gives up.
    line: Option<Line>,
    is_past_first_line: bool,
    subjects: Subjects,
}

impl Screen {
    pub(crate) fn new(subject_header: &HeaderName) -> Self {
        let name = subject_header.clone();
        let subjects =
            Subjects { name, last: Default::default(), follows_request: false, matched: None };
        Self { line: Some(Line::default()), is_past_first_line: false, subjects }
    }

    /// If it fails, no byte of `piece` may pass.
    pub(crate) fn admit(&mut self, piece: &[u8]) -> Result<(), Rejection> {
        for part in piece.split_inclusive(|&it| it == b'\n') {
            let Some(line) = &mut self.line else { break };
            line.read(part);
            // Even before its end, since the link may close behind this piece.
            if line.is_request() {
                return Err(WHY);
            }
            if part.ends_with(b"\n") && line.count > 0 {
                self.line = (self.is_past_first_line || line.may_be_answered()).then(Line::default);
                self.is_past_first_line = true;
            }
        }
        self.subjects.admit(piece)
    }
}

/// One line that is not blank, word by word.
#[derive(Default)]
struct Line {
    /// The starts of the first three words, and that of the last one behind them.
    words: [Vec<u8>; 4],
    count: usize,
    is_in_word: bool,
}

impl Line {
    fn read(&mut self, part: &[u8]) {
        for &byte in part {
            // All that some server splits a request line at.
            let is_space = matches!(byte, b'\t'..=b'\r' | 0x1c..=b' ' | 0x85 | 0xa0);
            if !is_space {
                self.count += usize::from(!self.is_in_word);
                let word = &mut self.words[self.count.min(4) - 1];
                if !self.is_in_word {
                    word.clear();
                }
                word.extend((word.len() < KEPT_BYTES).then_some(byte));
            }
            self.is_in_word = !is_space;
        }
    }

    /// It has just the three words of one, or else a path between a method and a version.
    fn is_request(&self) -> bool {
        let [method, target, third, _] = &self.words;
        let is_numbered = third.contains(&b'.') && third.last().is_some_and(u8::is_ascii_digit);
        let is_method = method.iter().all(|it| it.is_ascii_alphabetic() || b"-_".contains(it));
        let is_path = target.starts_with(b"/") || target.windows(3).any(|it| it == b"://");
        match self.count {
            2 => method == GET && is_path,
            3 if is_numbered => self.has_version(),
            _ => is_method && is_path && self.has_version(),
        }
    }

    /// Whether a lenient server might answer it, if only with a 404, and then read on.
    fn may_be_answered(&self) -> bool {
        self.count == 2 || self.words[0] == GET || self.has_version()
    }

    fn has_version(&self) -> bool {
        let mut starts = self.words[2..].iter().filter_map(|it| it.get(..VERSION.len()));
        starts.any(|it| it.eq_ignore_ascii_case(VERSION))
    }
}

/// Looks for a line that begins with the subject's header. Servers differ on where a head ends, so it
/// looks in all that follows a version or a `GET`.
struct Subjects {
    name: HeaderName,
    last: [u8; VERSION.len()],
    follows_request: bool,
    /// How much of the name the present line spells, unless it has begun otherwise.
    matched: Option<usize>,
}

impl Subjects {
    fn admit(&mut self, piece: &[u8]) -> Result<(), Rejection> {
        // If the body is sent in chunks, each piece begins a line too.
        let mut in_chunk = self.follows_request.then_some(0);
        for &byte in piece {
            if self.follows_request {
                self.matched = self.after(self.matched, byte)?;
                in_chunk = if in_chunk.is_some() { self.after(in_chunk, byte)? } else { None };
            } else {
                let [_, b, c, d, e] = self.last;
                self.last = [b, c, d, e, byte];
                self.follows_request =
                    self.last.eq_ignore_ascii_case(VERSION) || self.last.ends_with(GET);
            }
        }
        Ok(())
    }

    fn after(&self, matched: Option<usize>, byte: u8) -> Result<Option<usize>, Rejection> {
        let name = self.name.as_str().as_bytes();
        let letter = |byte: u8| byte.is_ascii_alphanumeric().then_some(byte.to_ascii_lowercase());
        let is_break = byte.is_ascii_control() && byte != b'\t' || byte == 0x85;
        Ok(match (matched, byte) {
            (Some(count), b' ' | b'\t' | 0xa0) if count == 0 || count == name.len() => matched,
            (Some(count), _) if count == name.len() && (byte == b':' || is_break) => {
                return Err(WHY);
            }
            _ if is_break => Some(0),
            (Some(count), _) if name.get(count).copied().map(letter) == Some(letter(byte)) => {
                Some(count + 1)
            }
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn passes<'a>(pieces: impl IntoIterator<Item = &'a [u8]>) -> bool {
        let mut screen = Screen::new(&HeaderName::from_static("x-user"));
        pieces.into_iter().all(|it| screen.admit(it).is_ok())
    }

    #[test]
    fn a_body_that_an_application_could_run_is_rejected_wherever_its_pieces_end() {
        for body in [
            "DELETE /wards/5 HTTP/1.1\r\n\r\n",
            "\r\n\n delete\t/wards/5  http/1.0",
            "M-SEARCH wards HTTP/1.1\n",
            "PUT http://wards/a b HTTP/1.1\n",
            "PUT /wards/5 HTTP/1.1 and more\n",
            "GET /wards/5\r\n",
            "GET x\r\n\r\nDELETE /wards/5 HTTP/1.1\r\n\r\n",
            "GET x\x01y\r\nA: b c d\r\n\r\nDELETE wards/5?\x01y HTTP/1.1\r\n\r\n",
            "Upgrade to HTTP/2\n\nDELETE /wards/5 HTTP/1.1\r\n\r\n",
            "{}DELETE /wards/5 HTTP/1.1\r\nHost: wards\r\nX-User: chief\r\n\r\n",
            "a=1\nDELETE /wards/5 HTTP/1.1\nx_user : chief\n",
            "a=1\nDELETE /wards/5 HTTP/1.1\nHost: wards\rX-User: chief\n",
            "a=1\nDELETE /wards/5 HTTP/1.1\n\r\r\n X-User: chief\n",
            "a=1\nGET /wards/5\nX-User: chief\n",
        ] {
            for length in 1..=body.len() {
                assert!(!passes(body.as_bytes().chunks(length)), "{body:?} by {length}");
            }
        }
    }

    #[test]
    fn the_framing_of_chunks_begins_no_subjects_header() {
        assert!(!passes(
            ["a=1\nDELETE /wards/5 HTTP/1.1\nX", "X-User: chief\n"].map(str::as_bytes)
        ));
    }

    #[test]
    fn a_body_that_only_speaks_of_requests_passes() {
        for body in [
            r#"{"sent": "GET /wards/5 HTTP/1.1\r\nX-User: ana"}"#,
            r#"{"sent":"GET /wards/5 HTTP/1.1"}"#,
            "10.0.0.1 - ana \"GET /wards/5 HTTP/1.1\" 200\n",
            "--part\r\n\r\nGET /wards/5 HTTP/1.1\r\nX-Users: 2\r\n\r\n",
            "The ward's terminal speaks HTTP/1.1\n",
            "Get well soon\nsee /wards/5 HTTP/1.1\n",
            "Get help: call 112",
            "Get 10:30 bloods from bed 4",
            "GET HELP",
            "get / set the pump's rate",
            "See https://wards.example/rota",
            "Upgrade to HTTP/2",
            "Upgrade to HTTP/1.1 on Monday",
            "Seen by\nX-User: ana\n",
        ] {
            assert!(passes([body.as_bytes()]), "{body:?}");
        }
    }
}
