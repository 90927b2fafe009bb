//! Passes rows on so that the reader can tell if the writer was killed.
//!
//! CSV has no mark for its end, and a killed process cannot add one. So each write stops just
//! before a line break. An import refuses a pipe that ends there, and a file that was made from the
//! pipe has no half of a name.

use std::io::{self, Write};

/// A pipe takes a write of up to this many bytes whole or not at all.
const PIPE_BUF: usize = if cfg!(target_os = "linux") { 4_096 } else { 512 };

/// Holds back the last line break, and what follows it, until it is flushed.
pub(super) struct WholeRows<W> {
    out: W,
    held: Vec<u8>,
}

impl<W> WholeRows<W> {
    /// `out` must have no buffer of its own.
    pub(super) fn new(out: W) -> Self {
        Self { out, held: Vec::new() }
    }
}

impl<W: Write> Write for WholeRows<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.held.extend_from_slice(bytes);
        let mut rest = &self.held[..];
        while let Some(length) = next_write(rest) {
            self.out.write_all(&rest[..length])?;
            rest = &rest[length..];
        }
        self.held.drain(..self.held.len() - rest.len());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.write_all(&std::mem::take(&mut self.held))
    }
}

/// How many of `bytes` to write now. Only a row that no write can hold is split.
fn next_write(bytes: &[u8]) -> Option<usize> {
    let line_break = bytes.iter().take(PIPE_BUF + 1).rposition(|&byte| byte == b'\n');
    line_break.filter(|&at| at > 0).or((bytes.len() > PIPE_BUF).then_some(PIPE_BUF))
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Writes(Vec<Vec<u8>>);

    impl Write for Writes {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0.push(bytes.to_vec());
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    /// The writes that precede the flush.
    fn writes_of(file: &str, chunk_bytes: usize) -> Vec<Vec<u8>> {
        let mut rows = WholeRows::new(Writes(Vec::new()));
        file.as_bytes().chunks(chunk_bytes).for_each(|chunk| rows.write_all(chunk).unwrap());
        let writes = rows.out.0.clone();
        rows.flush().unwrap();
        assert!(rows.out.0.concat() == file.as_bytes());
        assert!(writes.iter().all(|it| it.len() <= PIPE_BUF && !it.ends_with(b"\n")));
        writes
    }

    #[test]
    fn every_write_ends_with_a_whole_row_that_lacks_its_line_break() {
        let file = String::from_iter((0..2_000).map(|it| format!("{it},read,ward/{it}/chart\n")));
        for chunk_bytes in [1, 7, PIPE_BUF, 64 << 10] {
            let writes = writes_of(&file, chunk_bytes);
            assert!(writes.len() > 1 && writes.iter().all(|it| it.ends_with(b"/chart")));
        }
    }

    #[test]
    fn a_row_of_any_length_gets_through() {
        for length in [PIPE_BUF - 1, PIPE_BUF, PIPE_BUF + 1, 3 * PIPE_BUF] {
            writes_of(&format!("{}\n", "x".repeat(length)).repeat(3), 1_000);
        }
    }
}
