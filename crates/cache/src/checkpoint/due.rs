//! When deltas are appended, and when they make way for a new base.
//!
//! All of it goes by *weight*, which is about what the deltas take in a relay's window of the log. In an
//! import, a new base is due once they weigh as much as the old one, so a state that grows is written
//! about three times in all. Otherwise it is due much sooner, for two reasons. A byte of deltas takes
//! longer to load than a byte of the base. And release 0.3 reads only the base, so an agent that goes
//! back to it must find the rest in that window.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::files::Saved;

/// What a restart may have to fetch again. Each cache draws its own, so that a fleet does not write
/// all at once.
const UNSAVED_WEIGHT: Range<u64> = 1 << 20..2 << 20;

/// A small base is kept until the deltas weigh this much.
const LEAST_WEIGHT: u64 = 4 << 20;

/// Without a flood, they may weigh this part of the base, or so much if that is more.
const CALM_ONE_IN: u64 = 16;
const LEAST_CALM_WEIGHT: u64 = 8 << 20;

/// A window holds 256 MiB. The rest is for the time that it takes to write a base.
const WEIGHT_WITHIN_WINDOW: Range<u64> = 96 << 20..160 << 20;

/// Deltas come in a flood at about 40,000 changes a second, which is this much in so long.
const FLOOD_WEIGHT: u64 = 3 << 20;
const FLOOD_TIME: Duration = Duration::from_secs(10);

/// What a window counts for each section of a delta, besides its bytes.
const SECTION_WEIGHT: usize = 24;

pub(super) fn weight_of(delta: &[u8], sections: usize) -> u64 {
    (delta.len() + SECTION_WEIGHT * sections.max(1)) as u64
}

pub(super) struct Due {
    unsaved_weight: u64,
    weight_within_window: u64,
    /// When the present span of [`FLOOD_TIME`] began, and what has come in it.
    span: (Instant, u64),
    /// Whether there was no flood in the last span, or in this one so far.
    is_calm: bool,
}

impl Default for Due {
    fn default() -> Self {
        Self {
            unsaved_weight: rand::random_range(UNSAVED_WEIGHT),
            weight_within_window: rand::random_range(WEIGHT_WITHIN_WINDOW),
            span: (Instant::now(), 0),
            is_calm: false,
        }
    }
}

impl Due {
    pub(super) fn note_delta(&mut self, weight: u64) {
        self.span.1 += weight;
        self.is_calm &= self.span.1 < FLOOD_WEIGHT;
    }

    pub(super) fn tick(&mut self, now: Instant) {
        if now >= self.span.0 + FLOOD_TIME {
            self.is_calm = self.span.1 < FLOOD_WEIGHT;
            self.span = (now, 0);
        }
    }

    pub(super) fn appending(&self, unsaved_weight: u64) -> bool {
        unsaved_weight >= self.unsaved_weight
    }

    pub(super) fn base(&self, saved: &Saved) -> bool {
        self.base_at(saved.weight, saved.base_bytes)
    }

    fn base_at(&self, weight: u64, base_bytes: u64) -> bool {
        let calm = (base_bytes / CALM_ONE_IN).clamp(LEAST_CALM_WEIGHT, self.weight_within_window);
        weight >= base_bytes.max(LEAST_WEIGHT) || (self.is_calm && weight >= calm)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: u64 = 256 << 20;

    /// A disk that a state of `base` bytes is saved on, as time passes.
    struct Disk {
        due: Due,
        now: Instant,
        state: u64,
        base: u64,
        weight: u64,
        written: u64,
    }

    impl Disk {
        fn with(base: u64) -> Self {
            let due = Due::default();
            Self { now: due.span.0, due, state: base, base, weight: 0, written: 0 }
        }

        fn pass_a_second(&mut self, weight: u64, growth: u64) {
            self.now += Duration::from_secs(1);
            self.due.note_delta(weight);
            self.due.tick(self.now);
            self.state += growth;
            self.weight += weight;
            self.written += weight;
            if self.due.base_at(self.weight, self.base) {
                self.base = self.state;
                self.weight = 0;
                self.written += self.base;
            }
        }
    }

    #[test]
    fn under_load_a_large_base_stays_within_the_window_and_is_seldom_written() {
        let mut disk = Disk::with(3_000_000_000);
        for _ in 0..86_400 {
            disk.pass_a_second(50_000, 0);
            assert!(disk.weight < WINDOW * 2 / 3);
        }
        assert!(disk.written / 86_400 < 1_600_000, "{} bytes", disk.written);
    }

    #[test]
    fn an_import_is_written_a_few_times_and_its_base_is_soon_within_the_window() {
        let mut disk = Disk::with(0);
        (0..1_000).for_each(|_| disk.pass_a_second(3_000_000, 3_000_000));
        assert!(disk.weight > WINDOW);
        (0..2 * FLOOD_TIME.as_secs()).for_each(|_| disk.pass_a_second(50_000, 0));
        assert!(disk.weight < 1_000_000);
        assert!(disk.written < 4 * disk.state, "{} bytes", disk.written);
    }
}
