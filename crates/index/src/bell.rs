//! How a worker that can only read the region wakes the cache, to have a round begun (C10).
//!
//! The cache sleeps on the word that holds its round's number, and waking a futex takes no right to
//! write. A worker can therefore say only "some check waits", and one round serves all that do. No
//! call is lost: the listener asks for the round after the number that it has read before it sleeps
//! on that number, and the kernel does not let it sleep if the number has moved meanwhile.

use std::sync::Arc;
use std::time::Duration;

use crate::region::Region;
use crate::region::header::LAST_ROUND;

/// A reader could move the sleeping listener to another futex. Until it wakes by itself, checks are
/// then answered by the rounds that ordinary renewals carry.
const LONGEST_SLEEP: Duration = Duration::from_secs(10);

/// The cache's end. It does not keep the region open to checks.
pub struct Bell(pub(crate) Arc<Region>);

impl Bell {
    /// Blocks until the region is closed, and calls `begin` with each round that checks wait for.
    pub fn listen(self, mut begin: impl FnMut(u64)) {
        let header = self.0.header().expect("a writer's region has a header");
        while let Ok(round @ ..LAST_ROUND) = header.round().get() {
            header.awaited().publish(round + 1);
            begin(round + 1);
            header.round().wait(round, LONGEST_SLEEP);
        }
    }
}
