//! Notes the wall-clock time at which each entry of the audit trail came into force.

use std::sync::Arc;

use inforce_audit::InForceStamp;
use inforce_protocol::Position;
use parking_lot::Mutex;

use crate::leases::Leases;

/// Watches for the trail's last entry to come into force.
#[derive(Default)]
pub(crate) struct Stamper(Mutex<Watched>);

#[derive(Default)]
struct Watched {
    last_entry: Position,
    stamp: InForceStamp,
}

impl Stamper {
    /// Must be told of an entry before its position can be in force on this node.
    pub(crate) fn expect(&self, entry: Option<Position>) {
        if let Some(entry) = entry {
            self.0.lock().last_entry = entry;
        }
    }

    /// Once every entry has a stamp the time stands, although reads go on taking positions.
    fn stamp(&self, in_force: Position, unix_ms: u64) -> InForceStamp {
        let Watched { last_entry, stamp } = &mut *self.0.lock();
        if stamp.position < in_force.min(*last_entry) {
            *stamp = InForceStamp { position: in_force, unix_ms };
        }
        *stamp
    }

    /// When this node last saw entries come into force. That covers all that it has acknowledged.
    pub(crate) fn latest(&self, leases: &Leases) -> InForceStamp {
        let in_force = *leases.watch_in_force().borrow();
        self.stamp(in_force, leases.peers.wall_clock.not_early_ms())
    }

    /// Takes a stamp whenever a further position comes into force.
    pub(crate) async fn run(self: Arc<Self>, leases: Arc<Leases>) {
        let mut in_force = leases.watch_in_force();
        while in_force.changed().await.is_ok() {
            self.latest(&leases);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_entry_of_the_trail_moves_the_stamp() {
        let stamper = Stamper::default();
        stamper.expect(Some(Position(5)));
        let first = stamper.stamp(Position(5), 5);
        assert_eq!(first.position, Position(5));
        stamper.expect(None);
        assert_eq!(stamper.stamp(Position(7), 7), first);
        stamper.expect(Some(Position(8)));
        assert_eq!(stamper.stamp(Position(8), 8).position, Position(8));
    }
}
