//! How a cache tells distance from overload.
//!
//! Both make replies slow, and they call for opposite things. An overloaded fleet must be patient, and
//! add no handshakes. A distant cache has no time for either. Only distance slows the quickest reply.

use std::time::Duration;

use super::tuning::DISTANT;
use crate::Moment;

/// The quickest round trip is forgotten by 1 ms in this many, in case the route has changed. An
/// overload would have to slow every reply for minutes to pass for distance.
const FORGOTTEN_ONE_IN: u32 = 1_000;

/// The quickest round trip to one node, and when it was last compared with another.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Distance(Option<(Duration, Moment)>);

impl Distance {
    /// A request has been answered, which `took` this long.
    pub(crate) fn observe(&mut self, now: Moment, took: Duration) {
        let aged = self.0.map(|(quickest, at)| quickest + now.since(at) / FORGOTTEN_ONE_IN);
        self.0 = Some((aged.map_or(took, |aged| aged.min(took)), now));
    }

    /// Whether the node counts as distant, although an answer of its has come sooner than that allows.
    pub(crate) fn is_belied_by(self, took: Duration) -> bool {
        self.get() >= DISTANT && took < self.get()
    }

    /// Zero until a request has been answered.
    pub(crate) fn get(self) -> Duration {
        self.0.map_or(Duration::ZERO, |(quickest, _)| quickest)
    }
}
