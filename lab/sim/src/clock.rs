//! True time, which no party can read, and the imperfect clocks that they read instead.

use std::time::Duration;

use inforce_protocol::Moment;

use crate::dice::Dice;

/// True time since the run began.
pub(crate) type Time = Duration;

const MILLION: u64 = 1_000_000;

/// A node's clock is never slewed, so only its oscillator is off.
const NODE_RATES_PPM: [u64; 3] = [990_000, MILLION, 1_010_000];

/// The slowest runs at exactly 88% of the fastest node's rate: C2's whole allowance.
const CACHE_RATES_PPM: [u64; 4] = [888_800, 888_800, MILLION, 1_111_000];

pub(crate) const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// One machine's clock. It agrees with no other, in reading or in rate.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    first_reading: u64,
    rate_ppm: u64,
    /// How long it has stood still in all, once it `resumes`.
    lost: Duration,
    resumes: Time,
}

impl Clock {
    pub(crate) fn of_node(dice: &mut Dice) -> Self {
        Self::new(dice, &NODE_RATES_PPM)
    }

    pub(crate) fn of_cache(dice: &mut Dice) -> Self {
        Self::new(dice, &CACHE_RATES_PPM)
    }

    /// Some machines have only just booted, so that their readings are smaller than a lease.
    fn new(dice: &mut Dice, rates_ppm: &[u64]) -> Self {
        let uptime = dice.pick(&[ms(1), Duration::from_hours(24 * 365)]);
        Self {
            first_reading: 1 + dice.up_to(uptime).as_nanos() as u64,
            rate_ppm: dice.pick(rates_ppm),
            lost: Duration::ZERO,
            resumes: Time::ZERO,
        }
    }

    /// The clock as it was at `from`, if it has then stood still `until` some later time.
    pub(crate) fn stopped(self, from: Time, until: Time) -> Self {
        let lost = self.lost + until.saturating_sub(from.max(self.resumes));
        Self { lost, resumes: until.max(self.resumes), ..self }
    }

    /// The clock as it would be if it had never stood still.
    pub(crate) fn unstopped(self) -> Self {
        Self { lost: Duration::ZERO, resumes: Time::ZERO, ..self }
    }

    pub(crate) fn resumes(self) -> Time {
        self.resumes
    }

    pub(crate) fn read(self, now: Time) -> Moment {
        let now = now.max(self.resumes) - self.lost;
        Moment(self.first_reading + now.as_nanos() as u64 * self.rate_ppm / MILLION)
    }

    /// The first time at which the clock reads `moment` or later.
    pub(crate) fn reaches(self, moment: Moment) -> Time {
        let ticks = moment.0.saturating_sub(self.first_reading);
        self.lost + Duration::from_nanos((ticks * MILLION).div_ceil(self.rate_ppm))
    }
}
