//! A grantor's book of leases, which is the same in a node (N1, N3) and in a relay (T2, T3).
//!
//! Each holder has an account with its unexpired leases. A lease is written down as the lowest position
//! from which it may let somebody answer, and a report raises that. The grantor can vouch for the lowest
//! of all these positions. So a report releases only the leases that were on record when it came.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use smallvec::SmallVec;

use crate::{LogPrefix, MAX_LEASE, Mark, Moment, Position};

/// A renewal that would add less than one part in this many to a lease on record is cut short to end
/// with that one. So an account stays small, however often its holder asks.
const RECORDED_ONE_IN: u32 = 16;

const NO_LIMIT: Position = Position(u64::MAX);

/// A lease as its grantor records it.
#[derive(Clone, Copy, Debug)]
struct Granted {
    /// Its floor, or what its holder has reported since.
    lowest: Position,
    /// No report raises it beyond this (T4, T11).
    limit: Position,
    expiry: Moment,
}

/// One incarnation's reports and leases.
#[derive(Clone, Debug, Default)]
pub(crate) struct Account {
    /// Its furthest report, which may be ahead of the grantor.
    reported: Mark,
    applied: Position,
    leases: SmallVec<[Granted; 4]>,
    last_expiry: Moment,
    is_listed: bool,
}

impl Account {
    /// How much of its reports matches the grantor's history (H1).
    pub(crate) fn applied(&self) -> Position {
        self.applied
    }

    /// How far it says that it has got, in whichever history.
    pub(crate) fn reported(&self) -> Position {
        self.reported.position
    }

    /// When the last of its leases runs out, or did.
    pub(crate) fn last_expiry(&self) -> Moment {
        self.last_expiry
    }

    pub(crate) fn holds_lease(&self, now: Moment) -> bool {
        self.may_answer_from(now).is_some()
    }

    pub(crate) fn report(&mut self, mark: Mark, history: &LogPrefix) {
        if mark.position >= self.reported.position {
            self.reported = mark;
        }
        self.credit(history.shared_with(mark));
    }

    /// T11: the leases that follow start from this report, whatever was reported before.
    pub(crate) fn restate(&mut self, mark: Mark, history: &LogPrefix) {
        self.reported = mark;
        self.applied = Position::ZERO;
        self.credit(history.shared_with(mark));
    }

    /// Credits the part of an earlier report that the grantor has since caught up with.
    pub(crate) fn match_report(&mut self, history: &LogPrefix) {
        if self.reported.position > self.applied {
            self.credit(history.shared_with(self.reported));
        }
    }

    /// No report or leaving takes the leases that it holds now beyond `position`.
    pub(crate) fn limit(&mut self, position: Position) {
        self.leases.iter_mut().for_each(|lease| lease.limit = lease.limit.min(position));
    }

    /// C5, T6: nobody answers under its leases any longer.
    pub(crate) fn leave(&mut self) {
        self.leases.retain(|lease| lease.limit != NO_LIMIT);
    }

    /// N3: the lowest position from which its leases may still let somebody answer.
    pub(crate) fn may_answer_from(&self, now: Moment) -> Option<Position> {
        self.leases.iter().filter(|lease| now < lease.expiry).map(|lease| lease.lowest).min()
    }

    fn credit(&mut self, position: Position) {
        self.applied = self.applied.max(position);
        for lease in &mut self.leases {
            lease.lowest = lease.lowest.max(position.min(lease.limit));
        }
    }

    /// N1: a renewal is recorded beside the unexpired leases, which may have lower floors.
    fn record(&mut self, now: Moment, floor: Position, expiry: Moment) -> Moment {
        let new = Granted { lowest: floor.max(self.applied), limit: NO_LIMIT, expiry };
        let is_covered = |it: &Granted| new.covers(it);
        self.leases.retain(|lease| now < lease.expiry && !is_covered(lease));
        let least = expiry - expiry.since(now) / RECORDED_ONE_IN;
        let shorter = Granted { expiry: least, ..new };
        if let Some(earlier) = self.leases.iter().rfind(|lease| lease.covers(&shorter)) {
            return earlier.expiry.min(expiry);
        }
        self.leases.push(new);
        self.last_expiry = self.last_expiry.max(expiry);
        expiry
    }
}

impl Granted {
    /// Whether it holds a vouch back whenever `other` does.
    fn covers(&self, other: &Self) -> bool {
        self.lowest <= other.lowest && self.limit <= other.limit && self.expiry >= other.expiry
    }
}

/// A holder's account, and what else its grantor knows `about` it.
#[derive(Clone, Debug)]
pub(crate) struct Row<K, T> {
    pub(crate) key: K,
    pub(crate) account: Account,
    pub(crate) about: T,
}

/// Every holder of one grantor. A row keeps its number until it is forgotten.
#[derive(Clone, Debug)]
pub(crate) struct Book<K, T> {
    numbers: BTreeMap<K, usize>,
    rows: Vec<Option<Row<K, T>>>,
    free: Vec<usize>,
    /// The rows that may hold a lease. Most of a relay's rows are of caches that it only stands by for.
    leased: Vec<usize>,
    /// The rows that held the last vouch back. While one still does, no scan is needed.
    laggards: Vec<usize>,
    vouched: Position,
}

impl<K, T> Default for Book<K, T> {
    fn default() -> Self {
        Self {
            numbers: BTreeMap::new(),
            rows: Vec::new(),
            free: Vec::new(),
            leased: Vec::new(),
            laggards: Vec::new(),
            vouched: Position::ZERO,
        }
    }
}

impl<K: Copy + Ord, T: Default> Book<K, T> {
    /// The number of the holder's row, which is made if need be.
    pub(crate) fn enter(&mut self, key: K) -> usize {
        *self.numbers.entry(key).or_insert_with(|| {
            let number = self.free.pop().unwrap_or(self.rows.len());
            self.rows.resize_with(self.rows.len().max(number + 1), || None);
            self.rows[number] = Some(Row { key, account: Account::default(), about: T::default() });
            number
        })
    }

    pub(crate) fn find(&self, key: &K) -> Option<usize> {
        self.numbers.get(key).copied()
    }

    /// Every row, in the order of their keys.
    pub(crate) fn rows(&self) -> impl Iterator<Item = &Row<K, T>> {
        self.numbers.values().map(|&number| &self[number])
    }

    pub(crate) fn rows_mut(&mut self) -> impl Iterator<Item = &mut Row<K, T>> {
        self.rows.iter_mut().flatten()
    }

    /// The highest position that it has vouched for. No floor may be lower (N2, T2).
    pub(crate) fn vouched(&self) -> Position {
        self.vouched
    }

    /// Records a lease from `now` on, and returns the length that may be granted, which is nearly `length`.
    pub(crate) fn record(
        &mut self,
        now: Moment,
        number: usize,
        floor: Position,
        length: Duration,
    ) -> Duration {
        assert!(floor >= self.vouched, "N2, T2: no lease undercuts an earlier vouch");
        assert!(length <= MAX_LEASE, "N4 waits for no longer lease");
        if length.is_zero() {
            return length;
        }
        let account = &mut self[number].account;
        let expiry = account.record(now, floor, now + length);
        if !std::mem::replace(&mut account.is_listed, true) {
            self.leased.push(number);
        }
        expiry.since(now)
    }

    /// N3, T3: vouches for as much of `history` as can be.
    pub(crate) fn vouch(&mut self, now: Moment, history: &LogPrefix) -> Position {
        if self.vouched >= history.position() || self.laggard_remains(now, history) {
            return self.vouched;
        }
        self.strike_expired(now);
        let mut position = history.position();
        for &number in &self.leased {
            let Some(Row { account, .. }) = &mut self.rows[number] else { continue };
            account.match_report(history);
            let Some(lowest) = account.may_answer_from(now) else { continue };
            if lowest < position {
                position = lowest;
                self.laggards.clear();
            }
            if lowest == position && lowest < history.position() {
                self.laggards.push(number);
            }
        }
        assert!(position >= self.vouched, "N3, T3: a vouch is never taken back");
        self.vouched = position;
        position
    }

    /// When time alone may next allow a higher vouch.
    pub(crate) fn next_vouch_by_time(&self, now: Moment) -> Option<Moment> {
        let leases = self.rows.get(*self.laggards.last()?)?.as_ref()?.account.leases.iter();
        let in_the_way = leases.filter(|lease| lease.lowest <= self.vouched && now < lease.expiry);
        Some(in_the_way.map(|lease| lease.expiry).max().unwrap_or(now))
    }

    /// Whether any lease is still running.
    pub(crate) fn has_leases(&mut self, now: Moment) -> bool {
        while let Some(&number) = self.leased.last() {
            let account = &mut self[number].account;
            if account.holds_lease(now) {
                return true;
            }
            account.is_listed = false;
            self.leased.pop();
        }
        false
    }

    /// T4: no report takes a lease that is now on record beyond `position`.
    pub(crate) fn limit_all(&mut self, position: Position) {
        self.rows_mut().for_each(|row| row.account.limit(position));
    }

    /// T5: forgets every lease and report, as a new start does.
    pub(crate) fn clear_accounts(&mut self) {
        self.rows_mut().for_each(|row| row.account = Account::default());
        self.leased.clear();
        self.laggards.clear();
        self.vouched = Position::ZERO;
    }

    /// Forgets the rows that are `unwanted`, except those that hold a lease (N1).
    pub(crate) fn forget(&mut self, now: Moment, mut unwanted: impl FnMut(&Row<K, T>) -> bool) {
        self.strike_expired(now);
        for (number, place) in self.rows.iter_mut().enumerate() {
            if let Some(row) = place.take_if(|row| !row.account.is_listed && unwanted(row)) {
                self.numbers.remove(&row.key);
                self.free.push(number);
            }
        }
    }

    fn strike_expired(&mut self, now: Moment) {
        self.leased.retain(|&number| {
            let Some(Row { account, .. }) = &mut self.rows[number] else { return false };
            account.is_listed = account.holds_lease(now);
            account.is_listed
        });
    }

    fn laggard_remains(&mut self, now: Moment, history: &LogPrefix) -> bool {
        while let Some(&number) = self.laggards.last() {
            if let Some(Row { account, .. }) = &mut self.rows[number] {
                account.match_report(history);
                if account.may_answer_from(now).is_some_and(|lowest| lowest <= self.vouched) {
                    return true;
                }
            }
            self.laggards.pop();
        }
        false
    }
}

impl<K, T> Index<usize> for Book<K, T> {
    type Output = Row<K, T>;

    fn index(&self, number: usize) -> &Row<K, T> {
        self.rows[number].as_ref().expect("a row that is in use is not forgotten")
    }
}

impl<K, T> IndexMut<usize> for Book<K, T> {
    fn index_mut(&mut self, number: usize) -> &mut Row<K, T> {
        self.rows[number].as_mut().expect("a row that is in use is not forgotten")
    }
}
