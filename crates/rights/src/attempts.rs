//! The idempotency keys of acts. As with a write's, each belongs to its sender and is kept for an hour.

use imbl::{OrdMap, Vector};
use inforce_ledger::KEPT_SECONDS;
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::{Act, Done, Refusal};

/// About 200 bytes each. No key makes way before its time, so from here on new keys are refused.
pub(crate) const MAX_KEPT: usize = 100_000;

/// Eviction is amortized over acts, so that none pays for a whole burst of an hour ago.
const FORGOTTEN_PER_ACT: usize = 8;

type Digest = [u8; 32];

/// The first attempt under each recent key. Every act clones this, which costs next to nothing.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Attempts {
    by_key: OrdMap<Digest, Attempt>,
    /// Each key with the log's clock at its first attempt, oldest first.
    by_age: Vector<(u32, Digest)>,
    log_seconds: u32,
}

#[derive(Clone, Serialize, Deserialize)]
struct Attempt {
    action: Digest,
    result: Result<Position, Refusal>,
}

impl Attempts {
    /// Follows the log's clock. Call it before each act.
    pub fn forget_old(&mut self, log_seconds: u32) {
        self.log_seconds = log_seconds;
        for _ in 0..FORGOTTEN_PER_ACT {
            let is_old = |it: &&(u32, Digest)| log_seconds - it.0 > KEPT_SECONDS;
            let Some((_, key)) = self.by_age.front().filter(is_old) else { return };
            self.by_key.remove(key);
            self.by_age.pop_front();
        }
    }

    /// What `act` is told, if its key has been used before.
    pub fn recall(&self, act: &Act) -> Option<Result<Done, Refusal>> {
        let first = self.by_key.get(&key(act)?)?;
        if first.action != digest(&act.action) {
            return Some(Err(Refusal::IdReused));
        }
        Some(first.result.clone().map(Done::Before))
    }

    /// Refuses an act whose key would not fit, unless it is protective.
    pub(crate) fn make_room(&self, act: &Act) -> Result<(), Refusal> {
        if !self.is_full() || act.id.is_none() || act.action.is_protective() {
            return Ok(());
        }
        Err(Refusal::NoRoom(format!("{MAX_KEPT} changes of rights within 1 hour are the most")))
    }

    /// Keeps the result of an act whose key is new. A full table takes only those that have
    /// applied, which are protective, and each of which needs something to end or has a rate.
    pub fn remember(&mut self, act: &Act, result: Result<Position, Refusal>) {
        if let Some(key) = key(act).filter(|_| result.is_ok() || !self.is_full()) {
            self.by_key.insert(key, Attempt { action: digest(&act.action), result });
            self.by_age.push_back((self.log_seconds, key));
        }
    }

    fn is_full(&self) -> bool {
        self.by_age.len() >= MAX_KEPT
    }
}

fn key(act: &Act) -> Option<Digest> {
    act.id.as_ref().map(|id| digest(&(&act.actor.name, id)))
}

fn digest(value: &impl Serialize) -> Digest {
    blake3::hash(&postcard::to_stdvec(value).expect("an act is plain data")).into()
}

#[cfg(test)]
mod tests {
    use inforce_api::{Administration, RightsChange};

    use super::*;
    use crate::Actor;

    #[test]
    fn a_full_table_forgets_no_key_early_and_refuses_no_dismissal() {
        let act = |id: usize, action| Act {
            id: Some(id.to_string().parse().unwrap()),
            ..Act::new(Actor::root(), action, None)
        };
        let ceiling = |id| act(id, Administration::SetCeiling { bytes: 0 });
        let mut attempts = Attempts::default();
        (0..MAX_KEPT).for_each(|id| attempts.remember(&ceiling(id), Ok(Position(1))));
        attempts.forget_old(KEPT_SECONDS);
        assert_eq!(attempts.recall(&ceiling(0)), Some(Ok(Done::Before(Position(1)))));
        attempts.make_room(&ceiling(MAX_KEPT)).unwrap_err();
        let dismiss = RightsChange::Dismiss { name: "eve".parse().unwrap() };
        attempts.make_room(&act(MAX_KEPT, Administration::Rights(dismiss))).unwrap();

        attempts.forget_old(KEPT_SECONDS + 1);
        assert_eq!(attempts.recall(&ceiling(0)), None);
        attempts.make_room(&ceiling(MAX_KEPT)).unwrap();
    }
}
