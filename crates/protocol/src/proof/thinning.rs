//! How a machine keeps a whole fleet's datagrams from swamping it.
//!
//! A virtual machine's network stack takes some 40,000 to 80,000 packets a second. Beyond that its
//! links time out too, and a fleet makes millions of checks. So each reply says what share of the
//! checks may ask that machine: one in 2^n. The rest wait for a round, which costs the nodes the same
//! however many checks share it. Each request says in turn which share it was picked by, and so stands
//! for 2^n checks. The machine thus reads the whole demand off the requests that it does get, and sets
//! the share in one step, with no feedback that could swing.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use crate::Moment;

/// Long enough that the checks which a short stall has held back do not pass for a flood.
const WINDOW: Duration = Duration::from_millis(50);

/// For a site's relay. Its workers also catch up after a lapse, and a check that it turns away may have
/// a long line to cross, and then more to catch up on.
const WINDOW_APART: Duration = Duration::from_secs(1);

/// By then every agent has asked again, and has told its workers.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

/// The requests a second that a machine takes, for each of its cores, and at least and at most.
const RATE_A_CORE: u64 = 4_000;
const LEAST_RATE: u64 = 16_000;
const MOST_RATE: u64 = 128_000;

/// A site's relay takes this many times as much for each core. It has no log to keep up, others stand in
/// if it is swamped, and each check that it turns away costs it a round, which is dearer than a datagram.
const TIMES_APART: usize = 4;

/// Only one check in 2^n may ask by datagram. No answer depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Thinning(u8);

impl Thinning {
    /// Every check may ask.
    pub const NONE: Self = Self(0);

    /// For a process that has had no reply at all: its few requests find out when that changes.
    pub const AFTER_SILENCE: Self = Self(4);

    /// Enough for 2 billion checks a second.
    const MOST: u8 = 15;

    /// One in 2^`n`, or the fewest that there can be.
    pub fn of(n: u8) -> Self {
        Self(n.min(Self::MOST))
    }

    /// Its n.
    pub fn get(self) -> u8 {
        self.0
    }

    /// Whether the check that `began` then is one of those that may ask, at any of its attempts.
    pub fn admits(self, began: Moment) -> bool {
        self == Self::NONE || xxh3_64(&began.0.to_le_bytes()).trailing_zeros() >= self.0.into()
    }
}

/// Measures the demand on one machine, for any number of threads and without a lock.
#[derive(Debug)]
pub struct Demand {
    /// The requests a second that the machine takes.
    rate: u64,
    window: Duration,
    since: AtomicU64,
    checks: AtomicU64,
    thinning: AtomicU8,
    /// Until when each thinning may still be in use, by its n.
    in_use_until: [AtomicU64; Thinning::MOST as usize + 1],
}

impl Demand {
    /// For a site's relay with so many `cores`.
    pub fn apart(cores: usize) -> Self {
        Self { window: WINDOW_APART, ..Self::new(cores * TIMES_APART) }
    }

    /// For a node with so many `cores`.
    pub fn new(cores: usize) -> Self {
        let rate = (cores as u64 * RATE_A_CORE).clamp(LEAST_RATE, MOST_RATE);
        let in_use_until = Default::default();
        Self {
            rate,
            window: WINDOW,
            since: 0.into(),
            checks: 0.into(),
            thinning: 0.into(),
            in_use_until,
        }
    }

    /// Counts a request that was `picked` by that thinning, and returns the one for its reply.
    pub fn count(&self, now: Moment, picked: Thinning) -> Thinning {
        let current = self.thinning.load(Relaxed);
        // A worker may thin more than it was told to, but a few requests must not pass for many.
        let was_told = now.0 < self.in_use_until[usize::from(picked.0)].load(Relaxed);
        self.checks
            .fetch_add(1 << if was_told { picked.0 } else { picked.0.min(current) }, Relaxed);
        let since = self.since.load(Relaxed);
        let span = now.since(Moment(since));
        if span < self.window
            || self.since.compare_exchange(since, now.0, Relaxed, Relaxed).is_err()
        {
            return Thinning(current);
        }
        let taken = self.rate.saturating_mul(span.as_millis() as u64) / 1_000;
        // A check's p99 is that of a round as soon as any are thinned, so it then takes only half.
        let thinning = match self.checks.swap(0, Relaxed).div_ceil(taken) {
            0 | 1 => Thinning::NONE,
            times => Thinning::of(times.next_power_of_two().ilog2() as u8 + 1),
        };
        self.thinning.store(thinning.0, Relaxed);
        self.in_use_until[usize::from(thinning.0)].store((now + REMEMBERED_FOR).0, Relaxed);
        thinning
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROCESSES: usize = 80_000;
    const WINDOWS_A_SECOND: u32 = 20;

    /// The rate of requests in each window, while the processes make so many checks a second. Each
    /// hears of the thinning from its own replies, and from its agent once a second.
    fn requests_a_second(demands: &[u32]) -> Vec<u32> {
        let demand = Demand::new(8);
        let mut known = vec![Thinning::NONE; PROCESSES];
        let mut turns = (0..PROCESSES).cycle();
        let run = |(rate, window): (&u32, u32)| {
            let start = Moment::ZERO + WINDOW * window;
            let checks = rate / WINDOWS_A_SECOND;
            let told = known.iter_mut().skip((window % WINDOWS_A_SECOND) as usize);
            let thinning = demand.count(start, Thinning::NONE);
            told.step_by(WINDOWS_A_SECOND as usize).for_each(|it| *it = thinning);
            let asks = |nth: &u32| {
                let now = start + WINDOW * *nth / checks;
                let known = &mut known[turns.next().unwrap()];
                known.admits(now).then(|| *known = demand.count(now, *known)).is_some()
            };
            (0..checks).filter(asks).count() as u32 * WINDOWS_A_SECOND
        };
        demands.iter().zip(0..).map(run).collect()
    }

    #[test]
    fn a_demand_that_the_machine_can_take_is_not_thinned() {
        assert_eq!(requests_a_second(&[30_000; 10]), [30_000; 10]);
    }

    #[test]
    fn a_flood_is_thinned_within_two_windows_and_stays_so_until_it_is_over() {
        let rates = requests_a_second(&[&[2_000_000; 20][..], &[20_000; 40]].concat());
        assert!(rates[2..20].iter().all(|rate| (4_000..32_000).contains(rate)), "{rates:?}");
        assert_eq!(rates.last(), Some(&20_000), "{rates:?}");
    }

    /// 40,000 checks a second ask two of three, one in six hedges, and 200 agents read the time.
    #[test]
    fn a_witness_of_4_cores_takes_a_fiftieth_of_the_largest_fleet_even_after_a_stall() {
        let thinning_at = |rate: u32| {
            let demand = Demand::apart(4);
            let stall = rate * 3 / 2..rate * 7 / 4;
            let at = |nth| if stall.contains(&nth) { stall.end } else { nth };
            let at = |nth| Moment::ZERO + Duration::from_secs(1) * at(nth) / rate;
            (0..3 * rate).map(|nth| demand.count(at(nth), Thinning::NONE)).max()
        };
        assert_eq!(thinning_at(27_000 + 2_300 + 10_000), Some(Thinning::NONE));
        assert!(thinning_at(70_000) > Some(Thinning::NONE));
    }

    #[test]
    fn a_few_requests_cannot_claim_to_stand_for_many() {
        let demand = Demand::new(8);
        let claim = |ms| demand.count(Moment::ZERO + Duration::from_millis(ms), Thinning::of(15));
        assert!((0..1_000).map(claim).all(|it| it == Thinning::NONE));
    }
}
