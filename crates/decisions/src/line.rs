//! One flat JSON object on one line. It is written by hand, since a worker links no serializer.

use std::fmt::Display;
use std::io::Write;
use std::time::{SystemTime, UNIX_EPOCH};

use crate::rotation::host_name;

/// A longer value is cut short. Every name fits.
const MAX_TEXT_BYTES: usize = 4 << 10;

/// A line that is being written. Its keys must need no escaping.
pub struct Line<'a>(&'a mut Vec<u8>);

impl<'a> Line<'a> {
    /// The fields that say which process wrote a line, encoded once for all its lines.
    pub(crate) fn source() -> Vec<u8> {
        let server = std::env::var("INFORCE_SERVER_NAME").unwrap_or_else(|_| host_name());
        let mut fields = Vec::new();
        Line(&mut fields).text("server", &server).number("pid", std::process::id().into());
        fields
    }

    /// Appends a whole line to `buffer`.
    pub(crate) fn append(
        buffer: &'a mut Vec<u8>,
        source: &[u8],
        event: &str,
        fields: impl FnOnce(&mut Line),
    ) {
        let now = humantime::format_rfc3339_micros(SystemTime::now().max(UNIX_EPOCH));
        _ = write!(buffer, r#"{{"time":"{now}""#);
        buffer.extend_from_slice(source);
        let mut line = Self(buffer);
        fields(line.text("event", event));
        line.0.extend_from_slice(b"}\n");
    }

    /// Adds a string. Whatever it holds, it can neither end the line nor forge a field.
    #[inline]
    pub fn text(&mut self, key: &'static str, value: &str) -> &mut Self {
        let value = &value.as_bytes()[..value.floor_char_boundary(MAX_TEXT_BYTES)];
        let is_special = |byte: u8| byte < b' ' || byte == b'"' || byte == b'\\';
        self.key(key).push(b'"');
        if value.iter().fold(false, |any, &byte| any | is_special(byte)) {
            for &byte in value {
                match byte {
                    _ if is_special(byte) => _ = write!(self.0, "\\u{byte:04x}"),
                    _ => self.0.push(byte),
                }
            }
        } else {
            self.0.extend_from_slice(value);
        }
        self.0.push(b'"');
        self
    }

    /// Adds a string, if there is a value. Unlike [`text`](Self::text), this allocates.
    pub fn optional(&mut self, key: &'static str, value: Option<impl Display>) -> &mut Self {
        match value {
            Some(value) => self.text(key, &value.to_string()),
            None => self,
        }
    }

    /// Adds a whole number.
    #[inline]
    pub fn number(&mut self, key: &'static str, value: u64) -> &mut Self {
        self.key(key).extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
        self
    }

    #[inline]
    fn key(&mut self, key: &str) -> &mut Vec<u8> {
        self.0.extend_from_slice(b",\"");
        self.0.extend_from_slice(key.as_bytes());
        self.0.extend_from_slice(b"\":");
        self.0
    }
}
