//! How much of the audit trail this node has, as it tells the others before a node is removed (R3).

use inforce_protocol::Position;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The state of one node's copy of the trail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TrailCopy {
    /// It is fetching segments, or has yet to look which ones it lacks.
    #[default]
    Fetching,
    /// It lacks segments, which only a member that does not answer can have.
    Lacking,
    /// It has every segment that any member has.
    Whole,
}

/// The last finding about this node's copy.
#[derive(Default)]
pub(crate) struct CopyReport(Mutex<Finding>);

#[derive(Default)]
struct Finding {
    copy: TrailCopy,
    snapshot: Position,
}

impl CopyReport {
    pub(crate) fn get(&self) -> TrailCopy {
        self.0.lock().copy
    }

    /// A snapshot lists segments that this node never wrote, so no earlier look counts any more.
    pub(crate) fn note_snapshot(&self, snapshot: Position) {
        *self.0.lock() = Finding { copy: TrailCopy::Fetching, snapshot };
    }

    /// Notes what came of a look at the trail as of `position`.
    pub(crate) fn note_look(&self, position: Position, copy: TrailCopy) {
        let mut finding = self.0.lock();
        if position >= finding.snapshot {
            finding.copy = copy;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_look_from_before_a_snapshot_does_not_make_the_trail_whole() {
        let report = CopyReport::default();
        report.note_look(Position::ZERO, TrailCopy::Whole);
        report.note_snapshot(Position(9));
        report.note_look(Position::ZERO, TrailCopy::Whole);
        assert_eq!(report.get(), TrailCopy::Fetching);
        report.note_look(Position(9), TrailCopy::Whole);
        assert_eq!(report.get(), TrailCopy::Whole);
    }
}
