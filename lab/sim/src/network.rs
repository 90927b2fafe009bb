//! Links that are usually in order and quick, and sometimes neither.

use crate::clock::Time;
use crate::party::{Party, RelayAt};

/// A fault may strike only the log's data, or only the rest.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Lane {
    /// Leases, and what nodes tell each other.
    Control,
    Feed,
}

impl Lane {
    pub(crate) fn of(is_data: bool) -> Self {
        if is_data { Self::Feed } else { Self::Control }
    }
}

/// What becomes of a message that is sent into a cut.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Cut {
    #[default]
    Drops,
    /// It arrives once the cut has healed, as TCP would have it.
    Holds,
}

/// One direction of one link.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wire {
    last_arrival: Time,
    cut: Cut,
    cut_until: Time,
    /// Since then it has carried every message promptly.
    pub(crate) disturbed_until: Time,
    /// Added to the latency of every message: by the distance between two sites, and by a drill.
    pub(crate) distance: Time,
    pub(crate) delay: Time,
}

/// Every wire.
pub(crate) struct Network(Vec<Vec<[Wire; 2]>>);

impl Network {
    pub(crate) fn new(servers: usize) -> Self {
        let parties = RelayAt::COUNT + servers;
        Self(vec![vec![Default::default(); parties]; parties])
    }

    pub(crate) fn wire(&mut self, from: Party, to: Party, lane: Lane) -> &mut Wire {
        &mut self.0[from.index()][to.index()][lane as usize]
    }
}

impl Wire {
    pub(crate) fn cut(&mut self, cut: Cut, until: Time) {
        self.cut = cut;
        self.cut_until = until.max(self.cut_until);
        self.disturb(until);
    }

    pub(crate) fn disturb(&mut self, until: Time) {
        self.disturbed_until = until.max(self.disturbed_until);
    }

    pub(crate) fn is_cut(&self, now: Time) -> bool {
        now < self.cut_until
    }

    /// When a datagram that is sent now arrives, if it does. It waits for no other.
    pub(crate) fn fly(&self, now: Time, latency: Time) -> Option<Time> {
        let is_dropped = self.is_cut(now) && matches!(self.cut, Cut::Drops);
        (!is_dropped).then(|| now.max(self.cut_until) + latency + self.distance + self.delay)
    }

    /// When a message that is sent now arrives, behind those before it, if it does.
    pub(crate) fn carry(&mut self, now: Time, latency: Time) -> Option<Time> {
        if self.is_cut(now) && matches!(self.cut, Cut::Drops) {
            return None;
        }
        self.last_arrival =
            self.last_arrival.max(now.max(self.cut_until) + latency + self.distance + self.delay);
        Some(self.last_arrival)
    }
}
