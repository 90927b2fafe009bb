//! Notes when the trail's entries come into force, and sees that the log is told.

use std::time::Duration;

use inforce_audit::InForceStamp;
use inforce_protocol::Position;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::Node;
use crate::command::Command;

/// A sighting is logged alone once no request has come for this long, or up to twice as long.
const QUIET: Duration = Duration::from_millis(200);

/// Watches for the trail's last entry to come into force.
#[derive(Default)]
pub(crate) struct Lookout(Mutex<Watched>);

#[derive(Default)]
struct Watched {
    last_entry: Position,
    sighting: InForceStamp,
}

impl Lookout {
    /// Must be told of an entry before its position can be in force on this node.
    pub(crate) fn expect(&self, entry: Option<Position>) {
        if let Some(entry) = entry {
            self.0.lock().last_entry = entry;
        }
    }

    /// Once every entry has been sighted the time stands, although reads go on taking positions.
    fn sight(&self, in_force: Position, unix_ms: u64) -> InForceStamp {
        let Watched { last_entry, sighting } = &mut *self.0.lock();
        if sighting.position < in_force.min(*last_entry) {
            *sighting = InForceStamp { position: in_force, unix_ms };
        }
        *sighting
    }
}

impl Node {
    /// When this node saw entries last come into force. It covers all that it has acknowledged.
    pub(crate) fn sighting(&self) -> InForceStamp {
        let in_force = *self.in_force().borrow();
        self.audit.lookout.sight(in_force, self.unix_ms())
    }

    pub(crate) async fn note_sightings(self) {
        let mut in_force = self.in_force();
        while in_force.changed().await.is_ok() {
            self.sighting();
        }
    }

    /// Has the leader log a sighting that no request has come to carry. That makes no entry in the
    /// trail, so it needs no sighting in its turn, and an idle log stays idle.
    pub(crate) async fn log_last_sightings(self) {
        let unstamped = || self.audit.archive.latest().unstamped();
        loop {
            let before = unstamped();
            sleep(QUIET).await;
            let sighting = self.sighting();
            if before.is_some_and(|last| last <= sighting.position)
                && before == unstamped()
                && self.log.status().leader == Some(self.name)
                && let Err(error) = self.log.propose(Command::Sight(sighting).encode()).await
            {
                tracing::debug!(%error, "cannot log when the last audit entry was in force");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_entry_of_the_trail_moves_the_sighting() {
        let lookout = Lookout::default();
        lookout.expect(Some(Position(5)));
        let first = lookout.sight(Position(5), 5);
        assert_eq!(first.position, Position(5));
        lookout.expect(None);
        assert_eq!(lookout.sight(Position(7), 7), first);
        lookout.expect(Some(Position(8)));
        assert_eq!(lookout.sight(Position(8), 8).position, Position(8));
    }
}
