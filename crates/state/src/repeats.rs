//! Keeps the retry of a write without an idempotency key from undoing somebody else's change.
//!
//! OpenFGA's clients send a write again, to any node, when its reply is lost. So the state remembers
//! a hash of each such write for 10 minutes, and of each change that its sender makes afterwards. If
//! the same write comes again and would alter a tuple or the newest model, something has undone the
//! first one. Unless that was the sender, the repeat is refused.

use std::collections::HashMap;

use imbl::{OrdMap, Vector};
use inforce_ledger::{Hazard, Ledger, Objection, Op, Request};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Starts the idempotency key that a node makes up for a write that came without one.
pub const KEYLESS: &str = "keyless-";

/// By the log's clock. OpenFGA's SDKs give up far sooner by default.
const KEPT_SECONDS: u32 = 600;

/// The most hashes in each of the 2 tables. Beyond that the oldest go early.
const MAX_KEPT: usize = 900_000;

/// So that no request pays for a whole burst of 10 minutes ago.
const FORGOTTEN_PER_REQUEST: usize = 64;

#[derive(Default)]
pub(crate) struct Repeats {
    /// When each sender last made a keyless write.
    senders: OrdMap<String, u32>,
    writes: Recent,
    /// Forgetting one of these early can only refuse a write.
    changes: Recent,
}

/// [`Repeats`] as a snapshot holds it. Taking one costs next to nothing.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SavedRepeats {
    senders: OrdMap<String, u32>,
    writes: Vector<Sighting>,
    changes: Vector<Sighting>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sighting {
    hash: u64,
    position: Position,
    log_seconds: u32,
}

/// Hashes, and when each was last seen.
#[derive(Default)]
struct Recent {
    oldest_first: Vector<Sighting>,
    last: HashMap<u64, (Position, u32)>,
}

impl Recent {
    fn of(oldest_first: Vector<Sighting>) -> Self {
        let last = oldest_first.iter().map(|it| (it.hash, (it.position, it.log_seconds))).collect();
        Self { oldest_first, last }
    }

    fn last_seen(&self, hash: u64, now: u32) -> Option<Position> {
        let &(position, log_seconds) = self.last.get(&hash)?;
        is_recent(log_seconds, now).then_some(position)
    }

    fn push(&mut self, seen: Sighting) {
        self.oldest_first.push_back(seen);
        self.last.insert(seen.hash, (seen.position, seen.log_seconds));
        if self.oldest_first.len() > MAX_KEPT {
            self.pop();
        }
    }

    fn pop(&mut self) {
        if let Some(Sighting { hash, position, .. }) = self.oldest_first.pop_front()
            && self.last[&hash].0 == position
        {
            self.last.remove(&hash);
        }
    }

    /// No hash is listed twice at one position, so `last` depends on `oldest_first` alone.
    fn note(&mut self, seen: Sighting) {
        if self.last_seen(seen.hash, seen.log_seconds) < Some(seen.position) {
            self.push(seen);
        }
    }

    fn forget_old(&mut self, now: u32) {
        let oldest = self.oldest_first.iter().take(FORGOTTEN_PER_REQUEST);
        for _ in 0..oldest.take_while(|it| !is_recent(it.log_seconds, now)).count() {
            self.pop();
        }
    }
}

impl Repeats {
    pub(crate) fn save(&self) -> SavedRepeats {
        SavedRepeats {
            senders: self.senders.clone(),
            writes: self.writes.oldest_first.clone(),
            changes: self.changes.oldest_first.clone(),
        }
    }

    pub(crate) fn restore(SavedRepeats { senders, writes, changes }: SavedRepeats) -> Self {
        Self { senders, writes: Recent::of(writes), changes: Recent::of(changes) }
    }

    /// The change by which `request`, if it is a repeat, would undo somebody else's.
    pub(crate) fn objection(&self, request: &Request<'_>, ledger: &Ledger) -> Option<Objection> {
        let now = ledger.log_seconds();
        let first = self.writes.last_seen(hash_of_write(request, ledger)?, now)?;
        let change = request.changes.iter().position(|change| {
            let undoing =
                hashes_of_change(request.actor, change, ledger).map(|[_, undoing]| undoing);
            ledger.would_alter(change)
                && undoing.and_then(|it| self.changes.last_seen(it, now)) <= Some(first)
        })?;
        Some(Objection { hazard: Hazard::UndoesLaterChange, change: change as u32 })
    }

    /// Whether the changes of `sender` may have to be noted.
    pub(crate) fn follows(&self, sender: &str) -> bool {
        self.senders.contains_key(sender)
    }

    /// Takes note of a request that `ledger` has applied at `position`, perhaps before later ones.
    pub(crate) fn note(&mut self, request: &Request<'_>, position: Position, ledger: &Ledger) {
        let now = ledger.log_seconds();
        let sighting = |hash| Sighting { hash, position, log_seconds: now };
        self.writes.forget_old(now);
        self.changes.forget_old(now);
        if let Some(hash) = hash_of_write(request, ledger) {
            self.writes.note(sighting(hash));
            if self.senders.insert(request.actor.to_owned(), now).is_none() {
                let all = std::mem::take(&mut self.senders).into_iter();
                self.senders = all.filter(|&(_, last)| is_recent(last, now)).collect();
            }
        }
        if self.senders.get(request.actor).is_some_and(|&last| is_recent(last, now)) {
            for [hash, _] in
                request.changes.iter().filter_map(|it| hashes_of_change(request.actor, it, ledger))
            {
                self.changes.note(sighting(hash));
            }
        }
    }
}

fn is_recent(log_seconds: u32, now: u32) -> bool {
    now - log_seconds <= KEPT_SECONDS
}

/// There is none unless the request is keyless. Such a request is about one store.
fn hash_of_write(request: &Request<'_>, ledger: &Ledger) -> Option<u64> {
    let change = request.changes.first().filter(|_| request.id.starts_with(KEYLESS))?;
    let store = ledger.store_id(change.store()?)?;
    Some(hash(request.fingerprint(), &[request.actor, store]))
}

/// The hash of a change to a tuple or a model, and that of the change which would undo it.
fn hashes_of_change(sender: &str, change: &Op<'_>, ledger: &Ledger) -> Option<[u64; 2]> {
    let in_store = hash(0, &[sender, ledger.store_id(change.store()?)?]);
    let of_tuple = || change.tuple().map(|it| hash(in_store, &[it.user, it.relation, it.object]));
    match change {
        Op::WriteTuple { .. } => of_tuple().map(|it| [it, !it]),
        Op::DeleteTuple { .. } => of_tuple().map(|it| [!it, it]),
        Op::WriteModel { .. } => Some([in_store; 2]),
        _ => None,
    }
}

fn hash(seed: u64, texts: &[&str]) -> u64 {
    texts.iter().fold(seed, |seed, text| xxh3_64_with_seed(text.as_bytes(), seed))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_that_is_noted_late_hides_no_later_one() {
        let mut recent = Recent::default();
        for position in [7, 3].map(Position) {
            recent.note(Sighting { hash: 1, position, log_seconds: 0 });
        }
        assert_eq!(recent.last_seen(1, 0), Some(Position(7)));
    }

    #[test]
    fn a_full_table_forgets_its_oldest_hashes_as_one_from_a_snapshot_would() {
        let mut recent = Recent::default();
        let hashes = (0..MAX_KEPT as u64 + 10).map(|n| if n == 20 { 0 } else { n });
        for (n, hash) in (1..).zip(hashes) {
            let seen = Sighting { hash, position: Position(n), log_seconds: 0 };
            recent.note(seen);
            recent.note(seen);
        }
        assert_eq!(recent.last.len(), MAX_KEPT);
        let seen = [0, 9, 10].map(|hash| recent.last_seen(hash, 0));
        assert_eq!(seen, [Some(Position(21)), None, Some(Position(11))]);
        assert!(Recent::of(recent.oldest_first).last == recent.last);
    }
}
