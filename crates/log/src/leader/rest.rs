//! Lets the nodes rest between two very long commands.
//!
//! Each leaves them more work than applying it took: its receipt, its audit record, and often a
//! snapshot. If the next came at once it would share the CPU with all that, take twice as long,
//! and hold up every expiry and lock-out behind it. Shorter commands pass meanwhile.

use std::time::Duration;

use tokio::sync::{Mutex, MutexGuard, watch};
use tokio::time::{Instant, sleep_until, timeout};

/// A command of this size holds the log for long enough that what waits behind it needs care.
/// A burst of 20,000 revocations is shorter, and so waits for no rest, unless each takes 105 bytes.
pub const VERY_LONG_BYTES: usize = 2 << 20;

/// A command that took longer was held up by something else than its work, such as an election.
const LONGEST_REST: Duration = Duration::from_millis(1_500);

/// How much longer a rest lasts while that work is not done. A slow disk must not stop the writes.
const LONGEST_EXTENSION: Duration = Duration::from_millis(1_500);

/// When the next very long command may go. Those that wait go in order.
#[derive(Default)]
pub(super) struct Rests(Mutex<Option<Instant>>);

/// One command's turn. When that is dropped, a rest begins that is as long as the turn was.
pub(super) struct Turn<'a> {
    rested_at: MutexGuard<'a, Option<Instant>>,
    began: Instant,
}

impl Rests {
    /// Waits for the turn of a command of this many `bytes`, if it needs one. The leader's own
    /// [`unfinished_commands`](crate::Config::unfinished_commands) stand for those of every node.
    pub(super) async fn turn(
        &self,
        bytes: usize,
        unfinished_commands: &watch::Receiver<usize>,
    ) -> Option<Turn<'_>> {
        if bytes < VERY_LONG_BYTES {
            return None;
        }
        let rested_at = self.0.lock().await;
        if let Some(moment) = *rested_at {
            sleep_until(moment).await;
        }
        _ = timeout(LONGEST_EXTENSION, unfinished_commands.clone().wait_for(|&it| it == 0)).await;
        Some(Turn { rested_at, began: Instant::now() })
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        *self.rested_at = Some(Instant::now() + self.began.elapsed().min(LONGEST_REST));
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn very_long_commands_go_in_order_with_rests_between_and_others_pass() {
        let rests = Rests::default();
        let start = Instant::now();
        let begins = async |(bytes, takes_ms)| {
            let _turn = rests.turn(bytes, &watch::channel(0).1).await;
            let began = start.elapsed().as_millis();
            sleep(Duration::from_millis(takes_ms)).await;
            began
        };
        let long = VERY_LONG_BYTES;
        let commands = [(long, 400), (long, 9_000), (long - 1, 100), (long, 1)];
        assert_eq!(join_all(commands.map(begins)).await, [0, 800, 0, 11_300]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_rest_lasts_until_the_leftovers_are_done_but_not_for_ever() {
        let (count, unfinished_commands) = watch::channel(1);
        let waits_ms = async |bytes| {
            let began = Instant::now();
            Rests::default().turn(bytes, &unfinished_commands).await;
            began.elapsed().as_millis()
        };
        assert_eq!(waits_ms(VERY_LONG_BYTES - 1).await, 0);
        assert_eq!(waits_ms(VERY_LONG_BYTES).await, 1_500);
        let finish = async {
            sleep(Duration::from_millis(700)).await;
            count.send_replace(0);
        };
        assert_eq!(tokio::join!(waits_ms(VERY_LONG_BYTES), finish).0, 700);
    }
}
