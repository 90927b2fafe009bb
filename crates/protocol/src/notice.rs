//! K2: what a cache tells its workers of its founding records, whether or not it has a region.
//!
//! A worker that falls back must believe no history that its own cache would refuse (H1). So the
//! cache posts a notice whenever its records change, and the worker reads it after each reply of a
//! neighbour. It is one line: the histories that may be in use, a semicolon, and the replaced ones.

use std::path::{Path, PathBuf};

use crate::Origin;

/// Where the agent whose region is at `region` posts its notice.
pub fn path_beside(region: &Path) -> PathBuf {
    let mut path = region.as_os_str().to_owned();
    path.push(".histories");
    path.into()
}

pub(crate) fn write(
    unreplaced: impl Iterator<Item = Origin>,
    replaced: impl Iterator<Item = Origin>,
) -> String {
    let unreplaced: Vec<String> = unreplaced.map(|it| it.to_string()).collect();
    let replaced: Vec<String> = replaced.map(|it| it.to_string()).collect();
    format!("{};{}\n", unreplaced.join(" "), replaced.join(" "))
}

/// Whether the cache that posted `notice` would answer from `history`, once it had learnt which
/// histories that one `replaces`. A notice that is not whole allows nothing.
pub fn allows(notice: &str, history: Origin, replaces: impl Fn(Origin) -> bool) -> bool {
    let lists = notice.strip_suffix('\n').and_then(|line| line.split_once(';'));
    lists.is_some_and(|(unreplaced, replaced)| {
        all(unreplaced, |it| it == history || replaces(it)) && all(replaced, |it| it != history)
    })
}

fn all(histories: &str, holds: impl Fn(Origin) -> bool) -> bool {
    histories.split_whitespace().all(|it| it.parse().is_ok_and(&holds))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FoundingRecord, Foundings, SignedRecord};

    #[test]
    fn a_whole_notice_allows_what_its_cache_does_and_a_part_of_one_allows_nothing() {
        let agrees = |known: &Foundings| {
            let notice = known.notice();
            for history in (1..5).map(Origin) {
                assert_eq!(allows(&notice, history, |_| false), known.allows(history));
                let is_replaced = known.replacer_of(history).is_some();
                assert_eq!(allows(&notice, history, |_| true), !is_replaced);
                assert!((0..notice.len()).all(|end| !allows(&notice[..end], history, |_| true)));
            }
        };
        let mut known = Foundings::default();
        agrees(&known);
        for (history, replaces) in [(1, vec![]), (2, vec![Origin(1)]), (3, vec![])] {
            let record = FoundingRecord { history: Origin(history), replaces };
            known.learn(SignedRecord::unsigned(record));
            agrees(&known);
        }
        known.move_away();
        agrees(&known);
    }
}
