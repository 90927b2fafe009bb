//! When the administrator sends: by the clock, however slowly the replies come, and skipping nothing.

mod out_of_turn;

use std::{sync::Arc, time::Duration};

use futures_util::FutureExt;
use inforce_checker::history::{Event, Offer, PUNCTUAL};
use tokio::{
    sync::oneshot,
    task::JoinSet,
    time::{Instant, interval, interval_at},
};

use super::{Administrator, Load};
use crate::chance::random_ratio;
use crate::verify::workload::Workload;

/// With this many seconds' worth of requests waiting, the next wait their turn. It is twice what
/// any cache may delay a write, so only a fault among the nodes holds a request back.
const SECONDS_IN_FLIGHT: usize = 4;
/// However low the rate, this many may wait.
const LEAST_IN_FLIGHT: usize = 1_000;
const BURST_EVERY: Duration = Duration::from_secs(7);
const LARGE_EVERY: Duration = Duration::from_secs(20);
const EXPORT_EVERY: Duration = Duration::from_secs(2);

pub(super) fn most_in_flight(load: Load) -> usize {
    (load.writes as usize * SECONDS_IN_FLIGHT).max(LEAST_IN_FLIGHT)
}

impl Administrator {
    /// Records how much of the load was offered, and returns the tasks that are still under way.
    pub(super) async fn keep_schedule(
        self: Arc<Self>,
        load: Load,
        seed: u64,
        timed: bool,
        mut stopped: oneshot::Receiver<()>,
    ) -> JoinSet<()> {
        let mut workload = Workload::new(seed, load.wards);
        let mut tasks = JoinSet::new();
        let began = Instant::now();
        let mut offer = Offer::default();
        let periods = [Duration::from_secs(1) / load.writes, BURST_EVERY, EXPORT_EVERY];
        let [mut writes, mut bursts, mut exports] = periods.map(interval);
        let mut large = interval_at(began + LARGE_EVERY / 2, LARGE_EVERY);
        loop {
            let room = tasks.len() < most_in_flight(load);
            tokio::select! {
                _ = &mut stopped => break,
                Some(task) = tasks.join_next() => task.expect("a task panicked"),
                due = writes.tick(), if room => {
                    offer.sent += 1;
                    offer.late += u64::from(due.elapsed() > PUNCTUAL);
                    let request = workload.request(timed.then(|| self.clock.now()));
                    tasks.spawn(self.clone().pursue(request).map(drop));
                    if random_ratio(1, 10) {
                        tasks.spawn(self.clone().repeat());
                        let this = self.clone();
                        tasks.spawn(async move { drop(this.inquire().await) });
                    }
                }
                _ = bursts.tick(), if room => {
                    tasks.spawn(self.clone().pursue(workload.burst(load.burst)).map(drop));
                }
                _ = large.tick(), if room => {
                    if let Some(size) = load.large {
                        tasks.spawn(self.clone().pursue(workload.burst(size)).map(drop));
                    }
                }
                _ = exports.tick(), if room => {
                    let this = self.clone();
                    tasks.spawn(async move { drop(this.export().await) });
                }
            }
        }
        offer.due = began.elapsed().div_duration_f64(writes.period()).ceil() as u64;
        self.event_log.record(&Event::Offer(offer));
        tasks
    }
}
