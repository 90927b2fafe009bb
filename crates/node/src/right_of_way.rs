//! Holds back a very long command's receipt, audit record and snapshot until it is in force.
//!
//! They take more CPU than applying it does, and nothing waits for them as every expiry and write
//! waits for that. A lower priority is not enough, since they would still share cores with a cache.

use std::thread::sleep;
use std::time::{Duration, Instant};

use inforce_protocol::Position;
use tokio::sync::watch;

/// A command that takes longer is held up by something else than its work, such as a dead cache.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_millis(1_500);

const LOOK_AGAIN: Duration = Duration::from_millis(5);

/// One command's claim to the CPU.
#[derive(Clone)]
pub(crate) struct RightOfWay {
    position: Position,
    in_force: watch::Receiver<Position>,
    ends: Instant,
}

impl RightOfWay {
    /// For a command at `position`, which is about to be applied.
    pub(crate) fn new(position: Position, in_force: watch::Receiver<Position>) -> Self {
        Self { position, in_force, ends: Instant::now() + LONGEST_WAIT }
    }

    /// Blocks for as long as it holds.
    pub(crate) fn give_way(&self) {
        while self.holds(Instant::now()) {
            sleep(LOOK_AGAIN);
        }
    }

    fn holds(&self, now: Instant) -> bool {
        *self.in_force.borrow() < self.position && now < self.ends
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_until_the_command_is_in_force_or_has_had_its_time() {
        let in_force = watch::Sender::new(Position(6));
        let began = Instant::now();
        let right = RightOfWay::new(Position(7), in_force.subscribe());
        assert!(right.holds(began));
        assert!(!right.holds(Instant::now() + LONGEST_WAIT));
        in_force.send_replace(Position(7));
        assert!(!right.holds(began));
    }
}
