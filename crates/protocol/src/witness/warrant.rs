//! A check's side of witnessing: what its cache has published, and what the replies make of that (Q3).

use super::{Reading, WITNESSES, are_two_machines};
use crate::{Moment, WallTime};

/// The words that one witness takes.
const TERMS_WORDS: usize = 5;

/// Until when a cache's leases run, by its own clock and by each witness's. The default covers nothing.
///
/// It is published as a whole, after the state that it rests on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Warrant {
    /// K1's deadline, with nothing added.
    pub(super) until: Moment,
    pub(super) terms: [Option<Terms>; WITNESSES],
}

/// What one witness's clock may show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Terms {
    /// Its last reading.
    pub(super) noted: Reading,
    /// By its clock, the latest end of a usable lease (Q2).
    pub(super) bound: Moment,
    /// The nodes' wall clock, as it runs on by this one (C8).
    pub(super) wall_clock: WallTime,
}

impl Warrant {
    /// Its size in shared memory.
    pub const WORDS: usize = 1 + WITNESSES * TERMS_WORDS;

    /// Q7: whether a lease was running `at` that reading of the machine's own clock.
    pub fn is_running(&self, at: Moment) -> bool {
        at < self.until
    }

    /// The witnesses that are worth asking, by their places.
    pub fn witnesses(&self) -> impl Iterator<Item = usize> {
        (0..WITNESSES).filter(|&nth| self.terms[nth].is_some())
    }

    /// Begins the proof of a check that began `at` that reading of its own clock, if one can succeed.
    ///
    /// The warrant must have been read after the check began. Read the state's position after it, and
    /// only then draw the nonce. If the proof holds, that position has all that the check must reflect.
    pub fn testimony(self, at: Moment) -> Option<Testimony> {
        let testimony = Testimony { warrant: self, heard: [None; WITNESSES] };
        (at < self.until && testimony.finding() == Finding::Pending).then_some(testimony)
    }

    /// As it lies in shared memory.
    pub fn to_words(self) -> [u64; Self::WORDS] {
        let mut words = [0; Self::WORDS];
        words[0] = self.until.0;
        for (place, terms) in words[1..].chunks_exact_mut(TERMS_WORDS).zip(self.terms) {
            if let Some(Terms { noted, bound, wall_clock }) = terms {
                let Reading { boot, start, at } = noted;
                place.copy_from_slice(&[boot, start, at.0, bound.0, wall_clock.0]);
            }
        }
        words
    }

    /// The reverse of [`Self::to_words`].
    pub fn from_words(words: [u64; Self::WORDS]) -> Self {
        let (places, _) = words[1..].as_chunks::<TERMS_WORDS>();
        let terms = std::array::from_fn(|nth| {
            let [boot, start, at, bound, wall_clock] = places[nth];
            let noted = Reading { boot, start, at: Moment(at) };
            let wall_clock = WallTime(wall_clock);
            (bound != 0).then_some(Terms { noted, bound: Moment(bound), wall_clock })
        });
        Self { until: Moment(words[0]), terms }
    }
}

/// One proof under way.
#[derive(Clone, Copy, Debug)]
pub struct Testimony {
    warrant: Warrant,
    heard: [Option<Reading>; WITNESSES],
}

/// How far a proof has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// Those who have yet to reply could complete it.
    Pending,
    /// The check began within a lease.
    Proved {
        /// C8: the latest that the nodes' wall clocks showed when it began, however long the server
        /// had been paused.
        unix_ms: u64,
    },
    /// The check must ask the nodes.
    Failed,
}

impl Testimony {
    /// The `nth` witness has replied to this proof's nonce. Only its first reply counts.
    pub fn hear(&mut self, nth: usize, reading: Reading) -> Finding {
        self.heard[nth].get_or_insert(reading);
        self.finding()
    }

    /// What the replies so far come to.
    pub fn finding(&self) -> Finding {
        let each = || {
            let paired = self.warrant.terms.into_iter().zip(self.heard);
            paired.filter_map(|(terms, heard)| Some((terms?, heard)))
        };
        let good = || {
            let replies = each().filter_map(|(terms, heard)| Some((terms, heard?)));
            replies.filter(|(terms, it)| it.follows(terms.noted) && it.at < terms.bound)
        };
        if are_two_machines(good().map(|(_, reading)| reading)) {
            let times = good().map(|(terms, it)| terms.wall_clock.unix_ms(it.at));
            return Finding::Proved { unix_ms: times.max().unwrap_or_default() };
        }
        let awaited = each().filter(|(_, heard)| heard.is_none());
        let hopes = good().map(|(terms, _)| terms).chain(awaited.map(|(terms, _)| terms));
        if are_two_machines(hopes.map(|it| it.noted)) { Finding::Pending } else { Finding::Failed }
    }
}
