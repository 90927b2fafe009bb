//! OpenFGA as the load and the checks see it, with the truth kept beside it.
//!
//! Its answers carry no position. So an answer is judged only if no change to its grant was under
//! way at any time during the check, and counts as unverified otherwise.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::Result;
use futures_util::future::BoxFuture;
use inforce_protocol::Position;
use parking_lot::Mutex;

use super::api::Store;
use crate::bench::board::{Count, Latency, Tally};
use crate::bench::data::{Key, Names, Question};
use crate::bench::load::{Draft, Service};

pub(super) struct Peer {
    store: Store,
    changed: Mutex<HashMap<Key, Truth>>,
    /// Stands in for a position.
    acknowledgements: AtomicU64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Truth {
    revoked: bool,
    changes_sent: u32,
    changes_acknowledged: u32,
}

impl Peer {
    pub(super) fn new(store: Store) -> Self {
        Self { store, changed: Mutex::default(), acknowledgements: AtomicU64::new(0) }
    }

    pub(super) async fn check(
        &self,
        question: Question,
        names: &Names,
        due: Instant,
        tally: Tally<'_>,
    ) {
        let (began, before) = (Instant::now(), self.truth(question));
        let names = [names.subject.as_str(), names.action, &names.resource];
        let reply = self.store.check(rand::random::<u16>().into(), names).await;
        tally.add(Count::Healthy, 1);
        tally.time(Latency::Call, began.elapsed());
        tally.time(Latency::FromDue, due.elapsed());
        let Ok(allowed) = reply else { return tally.add(Count::Refused, 1) };

        tally.add(Count::Answered, 1);
        if before != self.truth(question) || before.changes_sent != before.changes_acknowledged {
            tally.add(Count::Unverified, 1);
        } else if allowed == before.revoked {
            tally.add(if before.changes_sent > 0 { Count::Stale } else { Count::Wrong }, 1);
        }
    }

    fn truth(&self, question: Question) -> Truth {
        match question {
            Question::About(key) => self.changed.lock().get(&key).copied().unwrap_or_default(),
            Question::Beside(_) => Truth { revoked: true, ..Truth::default() },
        }
    }

    fn note(&self, draft: &Draft, count: impl Fn(&mut Truth) -> &mut u32) {
        let mut changed = self.changed.lock();
        for toggle in &draft.toggles {
            let truth = changed.entry(toggle.key).or_default();
            truth.revoked = !toggle.granted;
            *count(truth) += 1;
        }
    }
}

impl Service for Peer {
    fn write<'a>(&'a self, draft: &'a Draft) -> BoxFuture<'a, Result<Position>> {
        Box::pin(async move {
            self.note(draft, |truth| &mut truth.changes_sent);
            self.store.write(&draft.request.changes).await?;
            self.note(draft, |truth| &mut truth.changes_acknowledged);
            Ok(Position(self.acknowledgements.fetch_add(1, Ordering::Relaxed) + 1))
        })
    }
}
