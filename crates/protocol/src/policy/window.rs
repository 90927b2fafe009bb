//! Flow control: slowing the writers, before their changes are committed, to what the fleet can take.
//!
//! A committed change must reach every cache, and a cache that trails the log by 2 s has to refuse
//! (N2). So once the fleet falls behind, only a window of changes may be on their way to it. As in
//! TCP's delay-based congestion control, the lag decides the size of the window.

use std::time::Duration;

use super::FleetLag;
use super::tuning::{
    CONGESTED, LEAST_WINDOW, NODE_STALL, OPEN_WINDOW, TOLERATED_FLEET_LAG, WINDOW_GROWTH,
};
use crate::{Moment, Position};

/// The changes that one node may have on their way to the fleet. It is usually open, and counts none.
#[derive(Debug, Default)]
pub struct WriteWindow {
    /// `None` while it is open.
    size: Option<f64>,
    /// Changes that were admitted, and have yet to reach the fleet.
    in_flight: usize,
    /// Those of them that are committed, and where.
    committed: Vec<(Position, usize)>,
    peak_lag: Duration,
    resized_at: Moment,
    burst_seen_at: Moment,
}

impl WriteWindow {
    /// Whether the fleet keeps up, so that writes need not ask.
    pub fn is_open(&self) -> bool {
        self.size.is_none()
    }

    /// Takes in this many `changes`, if they fit. A request that would never fit goes alone.
    pub fn admit(&mut self, changes: usize) -> bool {
        let fits = self.size.is_none_or(|size| (self.in_flight + changes) as f64 <= size);
        let admitted = fits || self.in_flight == 0;
        self.in_flight += if admitted { changes } else { 0 };
        admitted
    }

    /// The log has decided on admitted `changes`, and put them at `position` if it took them.
    pub fn decided(&mut self, changes: usize, position: Option<Position>) {
        match position {
            Some(position) => self.committed.push((position, changes)),
            None => self.in_flight -= changes,
        }
    }

    /// Makes room for what the fleet has reached, and resizes the window by its lag.
    ///
    /// Lag counts only from the end of the last `burst`. No window could have prevented that lag,
    /// and admission control already bounds the bursts.
    pub fn observe(&mut self, now: Moment, fleet: FleetLag, burst: bool) {
        let arrived = self.committed.extract_if(.., |(position, _)| fleet.has_reached(*position));
        self.in_flight -= arrived.map(|(_, changes)| changes).sum::<usize>();
        if burst {
            self.burst_seen_at = now;
        }
        self.resize(now, fleet.behind.min(now.since(self.burst_seen_at)));
    }

    /// Closes at once, and opens the faster the less the fleet lags.
    fn resize(&mut self, now: Moment, lag: Duration) {
        // A node that was paused has learnt nothing meanwhile.
        let elapsed = now.since(std::mem::replace(&mut self.resized_at, now)).min(NODE_STALL);
        let step = elapsed.div_duration_f64(WINDOW_GROWTH);
        let peak = self.peak_lag.mul_f64(1.0 - step).max(lag);
        self.peak_lag = peak.clamp(CONGESTED, TOLERATED_FLEET_LAG);
        let headroom = TOLERATED_FLEET_LAG.div_duration_f64(self.peak_lag) - 1.0;
        self.size = if lag > TOLERATED_FLEET_LAG {
            Some(LEAST_WINDOW)
        } else {
            self.size.map(|size| size * (1.0 + headroom * step)).filter(|&size| size < OPEN_WINDOW)
        };
    }
}
