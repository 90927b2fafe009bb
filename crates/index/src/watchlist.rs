//! Allowed questions that are to be asked again whenever a delta could change their answer.
//!
//! Each is filed under all that its answer rests on: stretches of sets, the names of ids, names that were
//! not found, and the earliest expiry of an edge. A delta is looked up change by change, so one that
//! touches none of that costs no check at all.

mod support;

use std::collections::{BTreeSet, HashMap};

use self::support::{Place, Support};
use crate::changes::{Assignment, Change, Changes, Part};
use crate::relate::Stop;
use crate::{Expiry, Lifetime, Question, Relation, Space, View, WriteError, Writer, boottime};

/// Owns a question.
pub trait Asks: Send {
    /// It is the same each time.
    fn question(&self) -> Question<'_>;
}

struct Watched {
    asker: Box<dyn Asks>,
    support: Support,
}

struct Touched {
    numbers: BTreeSet<u64>,
    most: usize,
}

impl Touched {
    fn extend(&mut self, mut more: impl Iterator<Item = u64>) {
        while self.numbers.len() < self.most
            && let Some(number) = more.next()
        {
            self.numbers.insert(number);
        }
    }
}

/// Questions by their owner's numbers. It must see each delta before that is applied.
#[derive(Default)]
pub struct Watchlist {
    watched: HashMap<u64, Watched>,
    /// By place, last key, first key and number.
    reads: BTreeSet<(Place, u64, u64, u64)>,
    expiries: BTreeSet<(Expiry, u64)>,
    /// Those that rest on a staged edge. The delta that staged it has had them asked again.
    staged: BTreeSet<u64>,
}

impl Watchlist {
    /// Whether it watches nothing.
    pub fn is_empty(&self) -> bool {
        self.watched.is_empty()
    }

    /// How much all the answers rest on. Memory, and the time to ask them all again, go by this.
    pub fn weight(&self) -> usize {
        self.reads.len()
    }

    /// The part of that which is one question's.
    pub fn weight_of(&self, number: u64) -> usize {
        self.watched.get(&number).map_or(0, |it| it.support.reads.len())
    }

    /// Whether the answer to a question has rested on an edge that has expired, or will in `ms`.
    pub fn expires_within(
        &self,
        writer: &Writer,
        number: u64,
        ms: u64,
    ) -> Result<bool, WriteError> {
        let now_ms = writer.region.header()?.overdue()?.unix_ms(boottime());
        let time = Expiry::at(now_ms.saturating_add(ms)).max(writer.view().clock());
        let earliest = self.watched.get(&number).map_or(Expiry::NEVER, |it| it.support.earliest);
        Ok(earliest != Expiry::NEVER && earliest <= time)
    }

    /// Answers a question, and watches it under a new `number` if it is allowed.
    pub fn add(
        &mut self,
        writer: &Writer,
        number: u64,
        asker: Box<dyn Asks>,
    ) -> Result<bool, Stop> {
        let Some(support) = Support::of(writer.view(), &asker.question(), Expiry::ENDED)? else {
            return Ok(false);
        };
        self.file(number, &support);
        let known = self.watched.insert(number, Watched { asker, support });
        assert!(known.is_none(), "a number is used once");
        Ok(true)
    }

    /// Watches a question no longer, if it did.
    pub fn remove(&mut self, number: u64) {
        self.watched.remove(&number).inspect(|it| self.unfile(number, &it.support));
    }

    /// Answers a watched question again, and watches it no longer unless it is allowed.
    pub fn ask_again(&mut self, writer: &Writer, number: u64) -> Result<bool, Stop> {
        let watched = self.watched.get_mut(&number).expect("the question is watched");
        match Support::of(writer.view(), &watched.asker.question(), Expiry::ENDED) {
            Ok(Some(support)) if support == watched.support => Ok(true),
            Ok(Some(support)) => {
                let old = std::mem::replace(&mut watched.support, support.clone());
                self.unfile(number, &old);
                self.file(number, &support);
                Ok(true)
            }
            other => {
                self.remove(number);
                other.map(|_| false)
            }
        }
    }

    /// C8: the questions that are allowed only by an edge whose expiry is overdue by `grace_ms`.
    pub fn overdue(&self, writer: &Writer, grace_ms: u64) -> Result<Vec<u64>, WriteError> {
        let now_ms = writer.region.header()?.overdue()?.unix_ms(boottime());
        let time = Expiry::at(now_ms.saturating_sub(grace_ms));
        let falls = |number: &u64| {
            let question = self.watched[number].asker.question();
            !matches!(Support::of(writer.view(), &question, time), Ok(Some(_)))
        };
        Ok(self.expiring_by(time).filter(falls).collect())
    }

    /// The questions whose answers an `encoded` delta may change. Any deltas between the writer's state
    /// and this one must have touched none.
    pub fn touched_by(&self, writer: &Writer, encoded: &[u8]) -> Result<BTreeSet<u64>, WriteError> {
        self.some_touched_by(writer, encoded, usize::MAX)
    }

    /// The same, but it stops looking once it has found the `most`.
    pub fn some_touched_by(
        &self,
        writer: &Writer,
        encoded: &[u8],
        most: usize,
    ) -> Result<BTreeSet<u64>, WriteError> {
        let mut changes = Changes::decode(encoded).ok_or(WriteError::BadDelta)?;
        let mut touched = Touched { numbers: BTreeSet::new(), most };
        let mut window = Vec::new();
        for space in Space::ALL {
            while {
                changes.take_window(space, &mut window);
                !window.is_empty()
            } {
                for run in window.chunk_by(|a, b| (a.owner, a.part) == (b.owner, b.part)) {
                    match run[0].part {
                        Part::Name => {
                            let name = run[0].name_in(changes.encoded);
                            self.touch_name(writer.view(), space, &run[0], name, &mut touched);
                        }
                        Part::Set(relation) => self.touch_set(relation, run, &mut touched),
                    }
                }
            }
        }
        Ok(touched.numbers)
    }

    fn touch_name(
        &self,
        view: View<'_>,
        space: Space,
        &Change { owner, .. }: &Change,
        name: &[u8],
        touched: &mut Touched,
    ) {
        touched.extend(self.readers(Place::missing(space, name), 0).map(|it| it.2));
        let mut readers = self.readers(Place::name(space, owner), 0).peekable();
        // A delta may repeat a name, and every question may rest on it.
        if readers.peek().is_some() && view.name_in(space, owner, &mut Vec::new()) != Some(name) {
            touched.extend(readers.map(|it| it.2));
        }
    }

    /// `run` has the changes to one set, in the order of their keys.
    fn touch_set(&self, relation: Relation, run: &[Change], touched: &mut Touched) {
        let Change { owner, key, assignment, .. } = run[0];
        match (relation, assignment) {
            (Relation::Clock, Assignment::Set(clock)) => {
                touched.extend(self.expiring_by(clock.latest()));
            }
            // By then each edge has one deadline again.
            (Relation::Committed, Assignment::Set(Lifetime::ABSENT)) => {}
            // It changes edges that were staged at any time before, and names none of them.
            (Relation::Committed, _) => touched.extend(self.staged.iter().copied()),
            (_, Assignment::EndSet | Assignment::EmptySet) => {
                touched.extend(self.readers(Place::set(relation, owner), 0).map(|it| it.2));
            }
            (_, Assignment::Set(_)) => {
                let is_hit = |&(first, last, _): &(u64, u64, u64)| {
                    let next = run.partition_point(|change| change.key.0 < first);
                    run.get(next).is_some_and(|change| change.key.0 <= last)
                };
                let readers = self.readers(Place::set(relation, owner), key.0);
                touched.extend(readers.filter(is_hit).map(|it| it.2));
            }
        }
    }

    /// The first key, the last key and the question of each read of `place` that reaches `key`.
    fn readers(&self, place: Place, key: u64) -> impl Iterator<Item = (u64, u64, u64)> {
        let onward = self.reads.range((place, key, 0, 0)..).take_while(move |it| it.0 == place);
        onward.map(|&(_, last, first, number)| (first, last, number))
    }

    fn expiring_by(&self, time: Expiry) -> impl Iterator<Item = u64> {
        self.expiries.range(..=(time, u64::MAX)).map(|&(_, number)| number)
    }

    fn file(&mut self, number: u64, support: &Support) {
        self.reads.extend(support.reads.iter().map(|it| (it.place, it.last, it.first, number)));
        if support.earliest != Expiry::NEVER {
            self.expiries.insert((support.earliest, number));
        }
        self.staged.extend(support.has_met_stage.then_some(number));
    }

    fn unfile(&mut self, number: u64, support: &Support) {
        for read in &support.reads {
            self.reads.remove(&(read.place, read.last, read.first, number));
        }
        self.expiries.remove(&(support.earliest, number));
        self.staged.remove(&number);
    }
}
