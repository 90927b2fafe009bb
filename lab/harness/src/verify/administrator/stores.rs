//! Changes to stores. They have a schedule of their own, and so take nothing from the grants'.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures_util::FutureExt;
use inforce_checker::{
    history::Request,
    ward::{Op, Ward},
};
use tokio::{
    task::JoinSet,
    time::{interval, sleep},
};

use super::{Administrator, Load, schedule::most_in_flight};
use crate::chance::random_ratio;
use crate::verify::workload::stores::{Lifecycle, Tuples};

/// One request with tuples is sent for this many with grants.
const SHARE: u32 = 4;
/// Between two changes to one store's models.
const MODEL_PAUSE: Duration = Duration::from_millis(300);

/// Far above the numbers of the other requests.
static NEXT_ID: AtomicU64 = AtomicU64::new(1 << 40);

impl Administrator {
    /// Sends tuples by the clock until the run closes, and sees them through.
    pub(super) async fn keep_tuples(self: Arc<Self>, load: Load, seed: u64) {
        let mut tuples = Tuples::new(seed, load.stores);
        let mut tasks = JoinSet::new();
        let mut due = interval(SHARE * Duration::from_secs(1) / load.writes);
        while !self.is_closing.load(Ordering::Relaxed) {
            tokio::select! {
                Some(task) = tasks.join_next() => task.expect("a task panicked"),
                _ = due.tick(), if tasks.len() < most_in_flight(load) / SHARE as usize => {
                    tasks.spawn(self.clone().pursue(numbered(tuples.changes())).map(drop));
                    if random_ratio(1, 10) {
                        tasks.spawn(self.clone().repeat());
                    }
                }
            }
        }
        tasks.join_all().await;
    }

    /// Changes one store's models until the run closes, each after the last has applied.
    pub(super) async fn keep_models(self: Arc<Self>, store: u8, seed: u64) {
        let mut lifecycle = Lifecycle::new(seed, store);
        while !self.is_closing.load(Ordering::Relaxed) {
            let changes = vec![(Ward::store(store), Op::Store(lifecycle.next()))];
            while !self.clone().pursue(numbered(changes.clone())).await {
                sleep(super::RETRY_BACKOFF).await;
            }
            sleep(MODEL_PAUSE).await;
        }
    }
}

fn numbered(changes: Vec<(Ward, Op)>) -> Request {
    Request { id: NEXT_ID.fetch_add(1, Ordering::Relaxed), changes, precondition: None }
}
