//! Keeps the retry of a write without an idempotency key from undoing somebody else's change.
//!
//! OpenFGA's clients send a write again, to any node, when its reply is lost. So the state remembers
//! a hash of each such write for 10 minutes, and of each change that its sender makes afterwards. If
//! the same write comes again and would alter a tuple or the newest model, something has undone the
//! first one. Unless that was the sender, the repeat is refused.
//!
//! The reply that is lost may be a refusal too. If that was for what a tuple was at the time, the
//! write is remembered likewise, so each refused repeat renews the 10 minutes. A repeat may then also
//! make the changes that were still to be made at the refusal.

use std::collections::HashMap;

use imbl::{OrdMap, Vector};
use inforce_ledger::{Edition, Hazard, Ledger, Objection, Op, Outcome, Request};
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
        if let Some(Sighting { hash, position, log_seconds }) = self.oldest_first.pop_front()
            && self.last.get(&hash) == Some(&(position, log_seconds))
        {
            self.last.remove(&hash);
        }
    }

    /// No sighting is listed twice, so `last` depends on `oldest_first` alone. A staged request's
    /// changes are noted over many entries, so two may differ only in their time.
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
        let write = Keyless::of(request, ledger)?;
        self.last_attempt(write, ledger)?;
        let undoes = |&(nth, change): &(u32, &Op<'_>)| {
            ledger.would_alter(change) && !self.may_make(write, nth, change, ledger)
        };
        let (change, _) = (0..).zip(write.changes).find(undoes)?;
        Some(Objection { hazard: Hazard::UndoesLaterChange, change })
    }

    /// The same for a `write` that is too long for one entry to read. Any repeat of it is refused.
    pub(crate) fn objection_unread(
        &self,
        write: Keyless<'_>,
        ledger: &Ledger,
    ) -> Option<Objection> {
        self.last_attempt(write, ledger)?;
        Some(Objection { hazard: Hazard::UndoesLaterChange, change: 0 })
    }

    fn last_attempt(&self, write: Keyless<'_>, ledger: &Ledger) -> Option<Position> {
        self.writes.last_seen(write.hash, ledger.log_seconds())
    }

    /// Whether `change`, the `nth` of `write`, is yet to be made, or its own sender has undone it.
    fn may_make(&self, write: Keyless<'_>, nth: u32, change: &Op<'_>, ledger: &Ledger) -> bool {
        let now = ledger.log_seconds();
        let first = self.last_attempt(write, ledger);
        let undoing = hashes_of_change(write.sender, change, ledger).map(|[_, undoing]| undoing);
        let is_left_alone = undoing.and_then(|it| self.changes.last_seen(it, now)) <= first;
        !is_left_alone || self.changes.last_seen(write.still_due(nth), now) >= first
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
        if let Some(write) = Keyless::of(request, ledger) {
            self.remember(write.sender, sighting(write.hash));
        }
        if self.senders.get(request.actor).is_some_and(|&last| is_recent(last, now)) {
            for [hash, _] in
                request.changes.iter().filter_map(|it| hashes_of_change(request.actor, it, ledger))
            {
                self.changes.note(sighting(hash));
            }
        }
    }

    /// Takes note of the `outcome` of a write that is not [noted](Self::note) whole.
    pub(crate) fn note_outcome(
        &mut self,
        write: Keyless<'_>,
        outcome: Outcome,
        position: Position,
        ledger: &Ledger,
    ) {
        use Hazard::{NoTuple, OtherCondition, TupleExists, UndoesLaterChange};
        let still_due = match outcome {
            _ if ledger.edition() < Edition::Third => return,
            Outcome::Applied => Vec::new(),
            // After any other refusal the write is still to be made, and its sender may try again.
            Outcome::Refused(Objection {
                hazard: TupleExists | NoTuple | OtherCondition | UndoesLaterChange,
                change: named,
            }) => Vec::from_iter((0..).zip(write.changes).filter(|&(nth, it)| {
                nth != named && ledger.would_alter(it) && self.may_make(write, nth, it, ledger)
            })),
            _ => return,
        };
        let log_seconds = ledger.log_seconds();
        self.writes.forget_old(log_seconds);
        self.changes.forget_old(log_seconds);
        self.remember(write.sender, Sighting { hash: write.hash, position, log_seconds });
        for (nth, _) in still_due {
            self.changes.note(Sighting { hash: write.still_due(nth), position, log_seconds });
        }
    }

    fn remember(&mut self, sender: &str, write: Sighting) {
        self.writes.note(write);
        let now = write.log_seconds;
        if self.senders.insert(sender.to_owned(), now).is_none() {
            let all = std::mem::take(&mut self.senders).into_iter();
            self.senders = all.filter(|&(_, last)| is_recent(last, now)).collect();
        }
    }
}

fn is_recent(log_seconds: u32, now: u32) -> bool {
    now - log_seconds <= KEPT_SECONDS
}

/// A write without a key, by the hash under which its attempts are remembered.
#[derive(Clone, Copy)]
pub(crate) struct Keyless<'a> {
    sender: &'a str,
    hash: u64,
    /// Empty if they have not been read.
    changes: &'a [Op<'a>],
}

impl<'a> Keyless<'a> {
    /// There is none unless the request is keyless.
    pub(crate) fn of(request: &'a Request<'a>, ledger: &Ledger) -> Option<Self> {
        let write = Self::by(request, request.changes.first()?, || request.fingerprint(), ledger)?;
        Some(Self { changes: &request.changes, ..write })
    }

    /// The same without all the changes. Such a request is about one store, which the `first` names.
    pub(crate) fn by(
        request: &Request<'a>,
        first: &Op<'_>,
        fingerprint: impl FnOnce() -> u64,
        ledger: &Ledger,
    ) -> Option<Self> {
        let store = first.store().filter(|_| request.id.starts_with(KEYLESS))?;
        let store = ledger.store_id(store)?;
        let hash = hash(fingerprint(), &[request.actor, store]);
        Some(Self { sender: request.actor, hash, changes: &[] })
    }

    fn still_due(self, change: u32) -> u64 {
        xxh3_64_with_seed(&change.to_le_bytes(), self.hash)
    }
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
    fn a_change_that_is_noted_twice_at_one_position_is_kept_until_the_later_is_old() {
        let mut recent = Recent::default();
        for log_seconds in [0, KEPT_SECONDS + 1] {
            recent.note(Sighting { hash: 1, position: Position(7), log_seconds });
        }
        recent.forget_old(KEPT_SECONDS + 1);
        assert_eq!(recent.last_seen(1, KEPT_SECONDS + 1), Some(Position(7)));
        recent.forget_old(3 * KEPT_SECONDS);
        assert!(recent.last.is_empty() && recent.oldest_first.is_empty());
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
