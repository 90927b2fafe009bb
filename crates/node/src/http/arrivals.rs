//! Tells how far the log had got when a request can first have arrived.
//!
//! A node that is paused or stalled reads nothing, and may catch up with the log before it reads what
//! has waited for it. So it notes its progress every 50 ms, and a request that is read soon after a
//! gap counts as having arrived before the gap.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::Request;
use inforce_http::Peer;
use inforce_index::boottime;
use inforce_log::ProposeError;
use inforce_protocol::{Moment, Position};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::scim;
use crate::pauses::requests::Ticket;
use crate::pauses::{Pauses, Timeline};
use crate::shared_state::SharedRights;

const TICK: Duration = Duration::from_millis(50);

/// Nobody gives up on a request this soon. Two requests that are closer are simply concurrent.
const PROMPT: Duration = Duration::from_millis(250);

/// More than the minute for which a request can have waited since a pause.
const TICKS_KEPT: usize = 1_500;

/// What this node had applied by one moment, and the log's clock there.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Tick {
    at: Moment,
    pub(super) applied: Position,
    pub(super) log_seconds: u32,
}

/// The last ticks, oldest first, and the stalls of the runtime that reads requests.
struct Ticks {
    ticks: VecDeque<Tick>,
    stalls: Timeline,
}

impl Ticks {
    fn new(now: Moment) -> Self {
        Self { ticks: VecDeque::new(), stalls: Timeline::new(PROMPT, now) }
    }

    fn note(&mut self, now: Tick) {
        self.stalls.run(now.at);
        if self.ticks.len() == TICKS_KEPT {
            self.ticks.pop_front();
        }
        self.ticks.push_back(now);
    }

    /// A tick from before any stall around `read`, and before a pause that began `after` that moment.
    fn before_gaps(&mut self, read: Tick, after: Option<Moment>) -> Tick {
        self.stalls.run(read.at);
        let stall = self.stalls.around(read.at).map(|it| it.after);
        let after = stall.into_iter().chain(after).min().filter(|&it| it < read.at);
        let Some(after) = after else { return read };
        let earlier = self.ticks.partition_point(|it| it.at <= after);
        self.ticks.get(earlier.saturating_sub(1)).copied().unwrap_or(read)
    }
}

pub(super) struct Arrivals {
    rights: SharedRights,
    pauses: Arc<Pauses>,
    ticks: Mutex<Ticks>,
}

impl Arrivals {
    pub(super) fn new(rights: SharedRights, pauses: Arc<Pauses>) -> Self {
        Self { rights, pauses, ticks: Mutex::new(Ticks::new(boottime())) }
    }

    /// Must run on the runtime that reads requests, so that it stalls when that does.
    pub(super) async fn run(self: Arc<Self>) {
        loop {
            self.ticks.lock().note(self.now());
            sleep(TICK).await;
        }
    }

    /// A tick from before the request that has just been read arrived.
    pub(super) fn earliest(&self) -> Tick {
        self.before_gaps(self.now())
    }

    /// The last position that no later request can have, for a request that `arrived` at that tick.
    ///
    /// What this node had applied is safe, but may lack what another node has just acknowledged. So
    /// a `read_index` takes its place if it comes promptly, and no pause can lie in between.
    pub(super) async fn position(
        &self,
        arrived: Tick,
        read_index: impl Future<Output = Result<Position, ProposeError>>,
    ) -> Position {
        let read_index = timeout(PROMPT, read_index).await;
        let is_prompt = boottime() - arrived.at <= PROMPT;
        if !self.pauses.catch_up().await {
            return self.ticks.lock().before_gaps(arrived, Some(Moment::ZERO)).applied;
        }
        match read_index {
            Ok(Ok(read_index)) if is_prompt && self.pauses.around(arrived.at).is_none() => {
                read_index
            }
            _ => self.before_gaps(arrived).applied,
        }
    }

    fn before_gaps(&self, read: Tick) -> Tick {
        self.ticks.lock().before_gaps(read, self.pauses.around(read.at).map(|it| it.after))
    }

    fn now(&self) -> Tick {
        // The log first, so that a pause in between makes it too old, and never too new.
        let (applied, log_seconds) = self.rights.progress();
        Tick { at: boottime(), applied, log_seconds }
    }
}

/// N7: gives each request that may change something its ticket. A provider may never send a removal
/// again, so SCIM's requests get none, and are judged by their [position](Arrivals::position).
pub(super) fn issue_ticket(request: &Request) -> Option<Ticket> {
    let may_be_dropped =
        !request.method().is_safe() && !request.uri().path().starts_with(scim::BASE);
    let client = request.extensions().get::<Arc<Peer>>().filter(|_| may_be_dropped).cloned();
    client.map(|client| Ticket { client, read: boottime() })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tick(nth: u32) -> Tick {
        Tick { at: Moment::ZERO + TICK * nth, applied: Position(nth.into()), log_seconds: nth }
    }

    /// Runs through `ticks`, in each of which a request must count as having `arrived` so.
    fn expect(node: &mut Ticks, ticks: std::ops::Range<u32>, arrived: impl Fn(u32) -> u32) {
        for nth in ticks {
            assert_eq!(node.before_gaps(tick(nth), None), tick(arrived(nth)));
            node.note(tick(nth));
        }
    }

    #[test]
    fn a_request_that_is_read_soon_after_a_pause_may_have_arrived_before_it() {
        for (gap, backlog) in [(6, 10), (81, 81), (100_000, 1_200)] {
            let mut node = Ticks::new(Moment::ZERO);
            let woke = 19 + gap;
            expect(&mut node, 0..20, |now| now);
            expect(&mut node, woke..woke + backlog, |_| 19);
            expect(&mut node, woke + backlog..woke + backlog + 20, |now| now);
        }
    }

    #[test]
    fn a_long_pause_does_not_hide_a_short_one_just_before_it() {
        let mut node = Ticks::new(Moment::ZERO);
        for ticks in [0..1, 38..40, 400..436] {
            expect(&mut node, ticks, |_| 0);
        }
        expect(&mut node, 436..441, |_| 39);
    }

    #[test]
    fn a_node_that_keeps_stalling_looks_back_over_ten_stalls() {
        let mut node = Ticks::new(Moment::ZERO);
        (0..=100).for_each(|nth| node.note(tick(6 * nth)));
        assert_eq!(node.before_gaps(tick(600), None), tick(540));
    }

    #[test]
    fn a_pause_that_is_noticed_late_still_counts_from_its_beginning() {
        let mut node = Ticks::new(Moment::ZERO);
        expect(&mut node, 0..40, |now| now);
        assert_eq!(node.before_gaps(tick(40), Some(tick(12).at)), tick(12));
    }
}
