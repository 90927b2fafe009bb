//! C8 on a node: no answer rests on a grant or a tuple that is past its time.
//!
//! An expiry takes effect as an entry of the log, which comes a moment late, or much later if the
//! nodes' clocks disagree. Meanwhile a question is put twice: to the state as it is, and to the state
//! without what is overdue. If both give the same answer, that stands. Otherwise the question waits
//! for the entry. The second answer is never given, since it is that of no position.

use std::time::Duration;

use inforce_api::Problem;
use inforce_ledger::Pin;
use inforce_log::ProposeError;
use tokio::time::{Instant, sleep, timeout_at};

use super::problems::unavailable;
use crate::Node;
use crate::read::Pinned;
use crate::write::refuse_if_retired;

/// How long a question waits for an expiry. A clock can be 5 s behind, and not be outvoted.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(6);

const START_POLL: Duration = Duration::from_millis(50);
const EXPIRY_POLL: Duration = Duration::from_millis(5);

/// A state with every acknowledged change.
pub(crate) struct Present {
    pub(super) pin: Pin,
    /// The same without what was overdue when the question came, if anything still is.
    unexpired: Option<Pin>,
}

impl Present {
    /// What `ask` answers, unless an overdue expiry would change that.
    pub(super) fn settle<T: PartialEq>(&self, ask: &(impl FnOnce(&Pin) -> T + Clone)) -> Option<T> {
        let without = self.unexpired.as_ref().map(|pin| ask.clone()(pin));
        Some(ask.clone()(&self.pin)).filter(|answer| without.is_none_or(|it| it == *answer))
    }

    /// As much of it as `hand_out` gives of each of its states.
    pub(super) fn handed_out(
        self,
        hand_out: impl Fn(Pin) -> Result<Pin, Problem>,
    ) -> Result<Self, Problem> {
        Ok(Self { pin: hand_out(self.pin)?, unexpired: self.unexpired.map(hand_out).transpose()? })
    }

    pub(super) fn has_overdue(&self) -> bool {
        self.unexpired.is_some()
    }
}

impl Node {
    /// Makes an `attempt` on the present state, and again after each expiry until one has a result.
    pub(crate) async fn outwait_expiries<T, F: Future<Output = Result<Option<T>, Problem>>>(
        &self,
        mut attempt: impl FnMut(Present) -> F,
    ) -> Result<T, Problem> {
        let deadline = Instant::now() + EXPIRY_TIMEOUT;
        let now_ms = self.latest_ms(deadline).await.map_err(unavailable)?;
        loop {
            let Pinned { pin, next_expiry: due_ms } =
                self.reader.pinned().await.map_err(unavailable)?;
            refuse_if_retired(&self.reader.leases).map_err(unavailable)?;
            let overdue = due_ms.and_then(|it| now_ms.checked_sub(it)).map(Duration::from_millis);
            let unexpired = overdue.map(|_| pin.expired_by(now_ms));
            if let Some(result) = attempt(Present { pin, unexpired }).await? {
                return Ok(result);
            }
            let next_expiry = async {
                sleep(EXPIRY_POLL).await;
                while self.next_expiry.overdue(now_ms) == overdue {
                    sleep(EXPIRY_POLL).await;
                }
            };
            timeout_at(deadline, next_expiry)
                .await
                .map_err(|_| unavailable("an expiry is overdue"))?;
        }
    }

    /// N4: until this node grants, its clock may be the only one that it has heard, and be behind.
    async fn latest_ms(&self, deadline: Instant) -> Result<u64, ProposeError> {
        while !self.reader.leases.is_granting() {
            if Instant::now() >= deadline {
                return Err(ProposeError::NotApplied);
            }
            self.log().read_index().await?;
            sleep(START_POLL).await;
        }
        Ok(self.reader.peers.wall_clock.latest_ms())
    }
}
