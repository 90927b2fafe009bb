//! Sessions that should have ended and may not have, as each level of the tree knows of them (L7).
//!
//! Their server repeats them for as long as they last, so nobody has to find out that it has gone.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::bulletin::Bulletin;
use crate::{Moment, Position};

/// A server tells of each of its leftovers this often.
pub const LEFTOVERS_REPEATED_EVERY: Duration = Duration::from_secs(3);

const KEPT_FOR: Duration = Duration::from_secs(10);

/// More would not fit beside the tallies into the first message on a link.
const MOST: usize = 20_000;

/// Stands for a subject's name, which a relay with a scope need not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SubjectHash(u64);

impl SubjectHash {
    /// That of a name whose spelling has been `folded`.
    pub fn of(folded: &str) -> Self {
        Self(xxh3_64(folded.as_bytes()))
    }

    /// Its upper half. Snapshots hold these, so the hash may never change.
    pub fn short(self) -> u32 {
        (self.0 >> 32) as u32
    }
}

/// Some sessions on one server whose holds were revoked, and whose ends have not been confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leftover {
    /// A random name of the server's process, which outlasts its incarnations.
    pub server: u64,
    /// Only the writes after this position answer for them.
    pub since: Position,
    /// Whose they are, unless the server has too many to say.
    pub subject: Option<SubjectHash>,
    /// How many there are. It is zero once they have ended.
    pub sessions: u32,
    /// A higher one replaces a lower one, which may have come by another relay.
    pub version: u64,
}

/// The newest word of each leftover.
#[derive(Clone, Debug, Default)]
pub(crate) struct Leftovers(Bulletin<(u64, Position, Option<SubjectHash>), Leftover>);

impl Leftovers {
    /// Returns whether it was news.
    pub(crate) fn hear(&mut self, now: Moment, leftover: Leftover) -> bool {
        let key = (leftover.server, leftover.since, leftover.subject);
        let is_news = self.0.get(&key).is_none_or(|known| known.version < leftover.version);
        if is_news {
            self.0.post(now, key, leftover);
            self.forget(now);
        }
        is_news
    }

    /// Call it before a new link is told everything.
    pub(crate) fn forget(&mut self, now: Moment) {
        self.0.forget(now, KEPT_FOR, MOST);
    }

    /// It is raised by each piece of news.
    pub(crate) fn version(&self) -> u64 {
        self.0.version()
    }

    pub(crate) fn since(&self, seen: u64) -> impl Iterator<Item = Leftover> {
        self.0.since(seen).map(|(_, &it)| it)
    }

    /// Those that their servers have told of lately.
    pub(crate) fn current(&self, now: Moment) -> impl Iterator<Item = Leftover> {
        self.0.recent(now, KEPT_FOR).map(|(_, &it)| it)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OPEN: Leftover =
        Leftover { server: 1, since: Position(5), subject: None, sessions: 1, version: 1 };

    #[test]
    fn a_late_copy_does_not_reopen_a_session() {
        let mut known = Leftovers::default();
        let ended = Leftover { sessions: 0, version: 2, ..OPEN };
        assert_eq!([ended, OPEN].map(|it| known.hear(Moment::ZERO, it)), [true, false]);
        assert_eq!(Vec::from_iter(known.current(Moment::ZERO)), [ended]);
    }

    #[test]
    fn only_its_server_can_make_a_leftover_last() {
        for (version, left) in [(1, 0), (2, 1)] {
            let mut known = Leftovers::default();
            known.hear(Moment::ZERO, OPEN);
            known.hear(Moment::ZERO + LEFTOVERS_REPEATED_EVERY, Leftover { version, ..OPEN });
            assert_eq!(known.current(Moment::ZERO + KEPT_FOR).count(), left);
        }
    }
}
