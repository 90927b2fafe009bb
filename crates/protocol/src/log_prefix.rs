//! H1: a position means something only within one history, which a running hash identifies.
//!
//! Hashing every entry would put a hash for each position on the wire, which is more than a
//! revocation itself costs. But one run of one leader writes only one entry at each position, so
//! two logs can part only where the author changes. The hash therefore runs over *eras*, the
//! stretches of the log that have one author, and a short list of them gives the hash anywhere.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

use crate::{Origin, Position};

/// An election adds two eras. Whoever has missed more than these is treated as a stranger.
const MAX_ERAS: usize = 256;

/// A position, and the log's running hash there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    /// How much of the log is meant.
    pub position: Position,
    /// Which log is meant.
    pub hash: u64,
}

/// The time of a history's founding in Unix milliseconds, above which nodes date the next (D8).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u64);

/// What settles an entry's content, given the log before it.
#[derive(Clone, Copy, Debug)]
pub enum Author<'a> {
    /// One run of a leader, which never writes two entries at one position in one term.
    Leader {
        /// The term that it led.
        term: u64,
        /// Chosen at random when it started. Terms alone repeat after a restore.
        run_id: u64,
    },
    /// The consensus engine. Its entries carry no run id, so their content is hashed instead.
    Consensus {
        /// The entry's term.
        term: u64,
        /// All that the entry says.
        content: &'a [u8],
    },
}

/// A stretch of the log that has one author. It lasts until the next begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Era {
    start: Position,
    term: u64,
    hash: u64,
}

impl Era {
    fn followed_by(self, start: Position, author: Author<'_>) -> Self {
        let mut hasher = Xxh3::with_seed(self.hash);
        hasher.update(&start.0.to_le_bytes());
        let (term, digest) = match author {
            Author::Leader { term, run_id } => (term, run_id),
            Author::Consensus { term, content } => (term, xxh3_64_with_seed(content, term)),
        };
        hasher.update(&term.to_le_bytes());
        hasher.update(&digest.to_le_bytes());
        Self { start, term, hash: hasher.digest() }
    }
}

/// How far a party has applied the log, and which log that is. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPrefix {
    origin: Option<Origin>,
    generation: Generation,
    /// The latest eras, oldest first.
    eras: Arc<[Era]>,
    position: Position,
}

/// The end of a history: enough to continue any earlier state of it that the span reaches back to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The span describes the log from this position on.
    pub after: Position,
    /// The last position that it describes.
    pub upto: Position,
    eras: SmallVec<[Era; 2]>,
}

impl Span {
    /// Describes the log only from `after` on, which is within the span.
    pub(crate) fn trim(&mut self, after: Position) {
        let first = self.eras.iter().rposition(|era| era.start <= after).unwrap_or(0);
        self.eras.drain(..first);
        self.after = after;
    }

    /// Grows to the end of `next`, if that is the very next stretch of the same log.
    pub(crate) fn join(&mut self, next: &Self) -> bool {
        let continues = next.after == self.upto && next.eras.first() == self.eras.last();
        if continues {
            self.eras.extend(next.eras.iter().skip(1).copied());
            self.upto = next.upto;
        }
        continues
    }
}

/// Why a span does not continue a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misfit {
    /// It brings nothing new.
    Duplicate,
    /// It starts after the history ends.
    Gap,
    /// It belongs to another history.
    Foreign,
    /// The range is for another scope than that of the state (O2).
    Rescoped,
}

impl Default for LogPrefix {
    fn default() -> Self {
        Self {
            origin: None,
            generation: Generation::default(),
            eras: Arc::new([Era::default()]),
            position: Position::ZERO,
        }
    }
}

impl LogPrefix {
    /// The history that a restore with the random `id` founds on a backup of this one. It keeps only
    /// the position and the cluster, so every cache of this one leaves and loads again. It is of a
    /// later generation than this one, whatever the clock that gave `unix_ms`.
    #[must_use]
    pub fn restored(&self, id: u64, unix_ms: u64) -> Self {
        let origin = self.origin.map_or(Origin(id), |origin| origin.successor(id));
        let backup = Era { start: Position::ZERO.next(), term: 0, hash: id };
        let generation = Generation(unix_ms.max(self.generation.0.saturating_add(1)));
        Self { origin: Some(origin), generation, eras: Arc::new([Era::default(), backup]), ..*self }
    }

    /// Gives a history that `init` has founded its generation, by the time of its first proposal.
    pub fn date(&mut self, unix_ms: u64) {
        if self.generation == Generation::default() {
            self.generation = Generation(unix_ms);
        }
    }

    /// Like the origin, it is known before any lease is granted.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// The last position applied.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The term of the last entry applied, or 0 just after a restore.
    pub fn term(&self) -> u64 {
        self.eras.last().map_or(0, |era| era.term)
    }

    /// The last position applied, with the hash there.
    pub fn mark(&self) -> Mark {
        self.mark_from(self.position)
    }

    /// The run id of the first leader that wrote to this log. It is known before any lease is
    /// granted, because a read index (N4) is an entry written by a leader.
    pub fn origin(&self) -> Origin {
        self.origin.unwrap_or_default()
    }

    /// Advances by one entry.
    pub fn append(&mut self, author: Author<'_>) {
        self.position = self.position.next();
        if let Author::Leader { run_id, .. } = author {
            self.origin.get_or_insert(Origin(run_id));
        }
        if !matches!(*self.eras, [.., before, last] if before.followed_by(last.start, author) == last)
        {
            let last = self.eras.last().copied().unwrap_or_default();
            self.add_eras(&[last.followed_by(self.position, author)]);
        }
    }

    /// The first mark at or after `position` that is still remembered.
    pub fn mark_from(&self, position: Position) -> Mark {
        let era = era_at(&self.eras, position).or(self.eras.first().copied()).unwrap_or_default();
        Mark { position: position.max(era.start), hash: era.hash }
    }

    /// Whether the log up to `mark` is provably a prefix of this one.
    pub fn contains(&self, mark: Mark) -> bool {
        self.hash_at(mark.position) == Some(mark.hash)
    }

    /// Whether the log up to `mark` is provably no prefix of this one.
    pub fn contradicts(&self, mark: Mark) -> bool {
        self.hash_at(mark.position).is_some_and(|hash| hash != mark.hash)
    }

    /// The last position at which this log and the one up to `mark` provably agree.
    pub fn shared_with(&self, mark: Mark) -> Position {
        let mut end = self.position;
        for era in self.eras.iter().rev() {
            if era.hash == mark.hash {
                return end.min(mark.position);
            }
            end = era.start.previous();
        }
        Position::ZERO
    }

    /// Describes this history from `after` on.
    pub fn span_after(&self, after: Position) -> Span {
        let first = self.eras.iter().rposition(|era| era.start <= after).unwrap_or(0);
        Span { after, upto: self.position, eras: self.eras[first..].into() }
    }

    /// Advances to the end of `span`, which may overlap what is already applied.
    pub fn extend(&mut self, span: &Span) -> Result<(), Misfit> {
        if span.upto <= self.position {
            return Err(Misfit::Duplicate);
        }
        if span.after > self.position {
            return Err(Misfit::Gap);
        }
        if era_at(&span.eras, self.position) != self.eras.last().copied() {
            return Err(Misfit::Foreign);
        }
        let known = span.eras.partition_point(|era| era.start <= self.position);
        if known < span.eras.len() {
            self.add_eras(&span.eras[known..]);
        }
        self.position = span.upto;
        Ok(())
    }

    fn hash_at(&self, position: Position) -> Option<u64> {
        era_at(&self.eras, position).filter(|_| position <= self.position).map(|era| era.hash)
    }

    fn add_eras(&mut self, new: &[Era]) {
        let excess = (self.eras.len() + new.len()).saturating_sub(MAX_ERAS);
        self.eras = self.eras.iter().chain(new).skip(excess).copied().collect();
    }
}

fn era_at(eras: &[Era], position: Position) -> Option<Era> {
    eras.iter().rev().find(|era| era.start <= position).copied()
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// A history with one entry for each run listed.
    pub(crate) fn written_by(run_ids: &[u64]) -> LogPrefix {
        let mut history = LogPrefix::default();
        run_ids.iter().for_each(|&run_id| history.append(Author::Leader { term: 1, run_id }));
        history
    }

    #[test]
    fn a_prefix_is_contained_and_a_branch_contradicted() {
        let log = written_by(&[7, 7, 8, 8]);
        assert!(log.contains(written_by(&[7]).mark()));
        assert!(log.contains(written_by(&[7, 7, 8]).mark()));
        assert!(log.contradicts(written_by(&[7, 7, 7]).mark()));
        assert!(log.contradicts(written_by(&[9]).mark()));

        let ahead = written_by(&[7, 7, 8, 8, 8]).mark();
        assert!(!log.contains(ahead) && !log.contradicts(ahead));
    }

    #[test]
    fn a_mark_counts_only_as_far_as_the_logs_agree() {
        let log = written_by(&[7, 7, 8, 8]);
        assert_eq!(log.shared_with(written_by(&[7, 7, 8, 8, 8]).mark()), Position(4));
        assert_eq!(log.shared_with(written_by(&[7, 7, 7, 7, 7]).mark()), Position(2));
        assert_eq!(log.shared_with(written_by(&[9, 9, 9]).mark()), Position::ZERO);
    }

    #[test]
    fn a_span_continues_any_state_that_it_overlaps() {
        let log = written_by(&[7, 7, 8, 8, 9]);
        let span = log.span_after(Position(2));
        for applied in [&[7, 7][..], &[7, 7, 8], &[7, 7, 8, 8]] {
            let mut history = written_by(applied);
            assert_eq!(history.extend(&span), Ok(()));
            assert_eq!(history, log);
        }
        assert_eq!(written_by(&[7]).extend(&span), Err(Misfit::Gap));
        assert_eq!(written_by(&[7, 7, 7]).extend(&span), Err(Misfit::Foreign));
        assert_eq!(log.clone().extend(&span), Err(Misfit::Duplicate));
    }

    #[test]
    fn spans_join_only_end_to_end_and_within_one_log() {
        let log = written_by(&[7, 8, 8, 9]);
        let mut span = written_by(&[7, 8]).span_after(Position(1));
        assert!(!span.join(&log.span_after(Position(3))));
        assert!(!span.join(&written_by(&[7, 7, 7]).span_after(Position(2))));
        assert!(span.join(&log.span_after(Position(2))));
        assert_eq!(span, log.span_after(Position(1)));
    }

    #[test]
    fn a_restore_changes_the_origin_and_keeps_the_cluster() {
        let log = written_by(&[0x1234_5678_9abc_def0; 3]);
        for id in [u64::MAX, 1 << 40] {
            let restored = log.restored(id, 0);
            assert!(restored.generation() > log.generation());
            assert!(restored.contradicts(log.mark()));
            assert_ne!(restored.origin(), log.origin());
            assert!(restored.restored(id / 3, 0).origin().is_same_cluster(log.origin()));
        }
        assert!(!written_by(&[0x1234_5679_9abc_def0]).origin().is_same_cluster(log.origin()));
    }

    #[test]
    fn forgotten_eras_prove_nothing_either_way() {
        let log = written_by(&(0..2 * MAX_ERAS as u64).collect::<Vec<_>>());
        let ancient = written_by(&[0]).mark();
        assert!(!log.contains(ancient) && !log.contradicts(ancient));
        assert!(log.contains(log.mark_from(Position(1))));
    }
}
