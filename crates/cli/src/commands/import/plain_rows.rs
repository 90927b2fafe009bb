//! Checking a large grants file on all cores, if it is plain enough to be cut at any line break.
//!
//! Without quotes a row is a line. Each piece is read under the file's first line, by the usual reader.
//! If that finds a grant on every line of every piece, no line was another header or an export's end,
//! so reading the file whole would find the same. Anything else is left to that reading, which also
//! knows the line of an error.

use std::io::{BufRead, BufReader, Read};

use inforce_api::GrantsReader;
use inforce_index::on_all_cores;

const PIECE_BYTES: u64 = 1 << 20;
const PIECES_AT_ONCE: usize = 32;

/// No valid row is longer.
const LINE_BYTES: u64 = 1 << 14;

/// The number of grants, if the file is plain and valid. It has then been read to its end.
pub(super) fn count(file: impl Read) -> Option<u64> {
    let mut file = BufReader::new(file);
    let header = read_piece(&mut file, 0)?;
    (grants_in(&header, b"")? == 0 && is_plain(&header)).then_some(())?;
    let mut grants = 0;
    loop {
        let pieces = (0..PIECES_AT_ONCE).map(|_| read_piece(&mut file, PIECE_BYTES));
        let mut pieces = pieces.collect::<Option<Vec<_>>>()?;
        pieces.retain(|it| !it.is_empty());
        if pieces.is_empty() {
            return Some(grants);
        }
        let count = |piece: Vec<u8>| {
            let breaks = piece.iter().filter(|&&byte| byte == b'\n').count();
            let lines = breaks as u64 + u64::from(!piece.ends_with(b"\n"));
            (is_plain(&piece) && grants_in(&header, &piece)? == lines).then_some(lines)
        };
        grants += on_all_cores(pieces, count).into_iter().sum::<Option<u64>>()?;
    }
}

/// So many `bytes`, and the rest of the line.
fn read_piece(file: &mut impl BufRead, bytes: u64) -> Option<Vec<u8>> {
    let mut piece = Vec::with_capacity((bytes + LINE_BYTES) as usize);
    file.take(bytes).read_to_end(&mut piece).ok()?;
    let rest = file.take(LINE_BYTES).read_until(b'\n', &mut piece).ok()?;
    (rest < LINE_BYTES as usize).then_some(piece)
}

/// A carriage return by itself would end a row within a line.
fn is_plain(text: &[u8]) -> bool {
    let mut after_returns = text.split(|&byte| byte == b'\r').skip(1);
    !text.contains(&b'"') && after_returns.all(|rest| rest.starts_with(b"\n"))
}

fn grants_in(header: &[u8], rows: &[u8]) -> Option<u64> {
    GrantsReader::new(header.chain(rows)).ok()?.pass_over(u64::MAX).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_counted_as_a_reading_of_all_of_it_would_or_not_at_all() {
        let rows = "a-subject-with-a-long-name,read,ward/4\n".repeat(30_000);
        let with =
            |middle: &str, end: &str| format!("subject,action,resource\n{rows}{middle}{rows}{end}");
        for (file, grants) in [
            (with("", ""), 60_000),
            (with("", "bo,read,ward/4"), 60_001),
            (with("", "").replace('\n', "\r\n"), 60_000),
        ] {
            assert_eq!(
                [count(file.as_bytes()), grants_in(b"", file.as_bytes())],
                [Some(grants); 2]
            );
        }
        for odd in [
            "ana,read\n",
            "\n",
            "\"two\nlines\",read,ward/4\n",
            ",subject,action,resource\n",
            ",subject,action,resource\r1,ana,read,ward/4\nsubject,action,resource\rbo,read,ward/4\n",
            &"x".repeat(2 << 20),
        ] {
            assert_eq!(count(with(odd, "").as_bytes()), None, "{odd:.80}");
        }
        assert_eq!(count(rows.as_bytes()), None);
        assert_eq!(count(&b""[..]), None);
    }
}
