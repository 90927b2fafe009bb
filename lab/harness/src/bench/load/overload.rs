//! More changes than a fleet can take: many administrators, each sending bursts back to back.
//!
//! They turn grants on and off that no worker asks about, since a history of millions of changes
//! to a few keys would make judging costlier than checking. Answers are still held to the
//! positions of these changes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Instant;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::{Admin, Draft, Load};
use crate::bench::board::Toggle;
use crate::bench::data::Key;

/// Enough that the queue for room is longer than a node lets a request wait.
const ADMINISTRATORS: usize = 256;
const CHANGES_PER_REQUEST: u64 = 20_000;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Overload {
    /// Acknowledged in time. Where requests overtake each other, some change nothing.
    pub changes: u64,
    /// Attempts that were refused with a retryable error.
    pub turned_away: u64,
}

impl Load {
    pub(super) fn overload(&self, until: Instant) -> Result<Overload> {
        let requests = &AtomicU64::new(0);
        let total = thread::scope(|scope| {
            let admins = self.colleagues.iter().cycle().take(ADMINISTRATORS);
            let threads: Vec<_> = admins
                .map(|admin| scope.spawn(move || self.press(admin, requests, until)))
                .collect();
            threads.into_iter().try_fold(Overload::default(), |total, thread| {
                let more = thread.join().expect("an administrator does not panic")?;
                anyhow::Ok(Overload {
                    changes: total.changes + more.changes,
                    turned_away: total.turned_away + more.turned_away,
                })
            })
        })?;
        self.send(self.unasked(false))?;
        Ok(total)
    }

    fn press(&self, admin: &Admin, requests: &AtomicU64, until: Instant) -> Result<Overload> {
        let mut seen = Overload::default();
        while Instant::now() < until {
            let draft = self.unasked(requests.fetch_add(1, Relaxed).is_multiple_of(2));
            seen.turned_away += self.runtime.block_on(admin.insist(draft))?;
            if Instant::now() < until {
                seen.changes += CHANGES_PER_REQUEST;
            }
        }
        Ok(seen)
    }

    fn unasked(&self, granted: bool) -> Draft {
        let keys = (0..CHANGES_PER_REQUEST).map(|key| Key(self.data.grants() + key));
        Draft::new(&self.data, keys.map(|key| Toggle { key, granted }).collect()).unannounced()
    }
}
