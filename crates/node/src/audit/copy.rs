//! How much of the audit trail this node has, as it tells the others before a node is removed (R3).

use std::collections::BTreeSet;
use std::time::Duration;

use inforce_protocol::Position;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::POLL_INTERVAL;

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
    /// N4: a position that is no lower than any from before this start, once the node has one.
    read_index: Option<Position>,
    /// The segments that the last attempt could not fetch, by the names of their files.
    left: BTreeSet<String>,
}

impl CopyReport {
    pub(crate) fn get(&self) -> TrailCopy {
        self.0.lock().copy
    }

    /// A snapshot lists segments that this node never wrote, so no earlier look counts any more.
    pub(crate) fn note_snapshot(&self, snapshot: Position) {
        let mut finding = self.0.lock();
        *finding = Finding { snapshot, read_index: finding.read_index, ..Finding::default() };
    }

    /// A starting node's trail is empty or old, and so lists too few segments, until it reaches this.
    pub(crate) fn note_read_index(&self, read_index: Position) {
        self.0.lock().read_index = Some(read_index);
    }

    /// Notes that an attempt to fetch `missing` begins. One that only repeats the last changes
    /// nothing: it can take far longer than the rest between two, and a removal needs a moment at
    /// which a majority is not fetching.
    pub(crate) fn note_attempt(&self, missing: &BTreeSet<String>) {
        let mut finding = self.0.lock();
        if !missing.is_subset(&finding.left) {
            finding.copy = TrailCopy::Fetching;
        }
    }

    /// Notes that a member has sent a segment, and so may have more.
    pub(crate) fn note_progress(&self) {
        self.0.lock().copy = TrailCopy::Fetching;
    }

    /// Notes what came of a look at the trail as of `position`, and what is `left` missing.
    pub(crate) fn note_look(&self, position: Position, copy: TrailCopy, left: BTreeSet<String>) {
        let mut finding = self.0.lock();
        if position >= finding.snapshot && finding.read_index.is_some_and(|it| position >= it) {
            *finding = Finding { copy, left, ..*finding };
        }
    }

    /// Waits for about `time`, unless a finding is wanted sooner, as it is after a snapshot.
    pub(crate) async fn rest(&self, time: Duration) {
        let end = Instant::now() + time;
        sleep(POLL_INTERVAL).await;
        while Instant::now() < end && self.get() != TrailCopy::Fetching {
            sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn caught_up() -> CopyReport {
        let report = CopyReport::default();
        report.note_read_index(Position::ZERO);
        report
    }

    #[test]
    fn a_look_from_before_the_node_has_caught_up_does_not_make_the_trail_whole() {
        let report = CopyReport::default();
        let look = |position| {
            report.note_look(Position(position), TrailCopy::Whole, BTreeSet::new());
            report.get()
        };
        assert_eq!(look(0), TrailCopy::Fetching);
        report.note_read_index(Position(9));
        report.note_snapshot(Position(5));
        assert_eq!([8, 9].map(look), [TrailCopy::Fetching, TrailCopy::Whole]);
    }

    #[test]
    fn a_look_from_before_a_snapshot_does_not_make_the_trail_whole() {
        let report = caught_up();
        report.note_look(Position::ZERO, TrailCopy::Whole, BTreeSet::new());
        report.note_snapshot(Position(9));
        report.note_look(Position::ZERO, TrailCopy::Whole, BTreeSet::new());
        assert_eq!(report.get(), TrailCopy::Fetching);
        report.note_look(Position(9), TrailCopy::Whole, BTreeSet::new());
        assert_eq!(report.get(), TrailCopy::Whole);
    }

    #[test]
    fn asking_a_silent_member_again_is_not_fetching() {
        let report = caught_up();
        let lost = BTreeSet::from(["lost".to_owned()]);
        report.note_look(Position(9), TrailCopy::Lacking, lost.clone());
        report.note_attempt(&lost);
        assert_eq!(report.get(), TrailCopy::Lacking);
        report.note_progress();
        assert_eq!(report.get(), TrailCopy::Fetching);

        report.note_look(Position(9), TrailCopy::Lacking, lost);
        report.note_attempt(&["lost", "new"].map(String::from).into());
        assert_eq!(report.get(), TrailCopy::Fetching);
    }

    /// The rest is 100 times as long as the last look, which a stalled disk may have held up.
    #[tokio::test(start_paused = true)]
    async fn a_snapshot_ends_the_rest_after_a_slow_look() {
        let report = caught_up();
        report.note_look(Position::ZERO, TrailCopy::Whole, BTreeSet::new());
        let began = Instant::now();
        let snapshot = async {
            sleep(Duration::from_secs(61)).await;
            report.note_snapshot(Position(9));
        };
        tokio::join!(report.rest(Duration::from_secs(3_600)), snapshot);
        assert_eq!(began.elapsed().as_secs(), 62);
    }
}
