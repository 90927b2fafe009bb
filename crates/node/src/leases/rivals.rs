//! H1: the other histories that servers hold or have heard of, and how this one replaces them.
//!
//! A server's word does not say which history is the right one, since old nodes that return hear it
//! too. Only an operator's does: a founding, or a release that confirms that the other nodes are
//! stopped.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use inforce_index::boottime;
use inforce_log::{Log, ProposeError, REDIAL_TIME};
use inforce_protocol::{CacheName, Moment, Origin};
use inforce_state::command::Command;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::Leases;

/// A server repeats its report for as long as it refuses.
const KEPT_FOR: Duration = Duration::from_secs(30);

/// A release that was held up on its way to an old node arrives together with the servers' first
/// reports, when that node wakes. It was not meant for them.
const NEW_FOR: Duration = Duration::from_secs(1);

const MAX_REPORTS: usize = 256;
const MAX_REPORTS_EACH: usize = 16;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The histories that have been reported lately.
#[derive(Default)]
pub(crate) struct Rivals {
    reports: Mutex<Vec<Report>>,
    /// For how long after the founding a first report still counts as made before it.
    grace: OnceLock<Duration>,
}

struct Report {
    origin: Origin,
    /// The first server to make it, or none if another node has passed it on.
    server: Option<CacheName>,
    first: Moment,
    last: Moment,
}

impl Rivals {
    /// Notes the word of a `server`, or else of another node.
    pub(super) fn note(&self, now: Moment, server: Option<CacheName>, origin: Origin) {
        let mut reports = self.reports.lock();
        reports.retain(|it| now.since(it.last) < KEPT_FOR);
        let from_server = reports.iter().filter(|it| server.is_some() && it.server == server);
        let has_room = from_server.count() < MAX_REPORTS_EACH && reports.len() < MAX_REPORTS;
        let is_same =
            |it: &&mut Report| it.origin == origin && it.server.is_some() == server.is_some();
        match reports.iter_mut().find(is_same) {
            Some(report) => report.last = now,
            None if has_room => reports.push(Report { origin, server, first: now, last: now }),
            None => {}
        }
    }

    /// What to tell the other nodes. Their own word is left out, or it would go round for ever.
    pub(super) fn first_hand(&self, now: Moment) -> Vec<Origin> {
        self.select(now, |it| it.server.is_some())
    }

    /// What a history that was founded `age` ago replaces by that alone. One that is first reported
    /// after the founding may be the later of the two, and then each would replace the other.
    fn predecessors(&self, now: Moment, age: Duration) -> Vec<Origin> {
        self.older_than(now, age.saturating_sub(self.grace.get().copied().unwrap_or_default()))
    }

    fn older_than(&self, now: Moment, age: Duration) -> Vec<Origin> {
        self.select(now, |it| it.first + age <= now)
    }

    fn select(&self, now: Moment, is_wanted: impl Fn(&Report) -> bool) -> Vec<Origin> {
        let reports = self.reports.lock();
        let recent = reports.iter().filter(|it| now.since(it.last) < KEPT_FOR && is_wanted(it));
        recent.map(|it| it.origin).collect()
    }
}

impl Leases {
    /// No other history's nodes run, so its founder need not listen for the servers beforehand.
    pub(crate) fn take_late_reports(&self) {
        _ = self.upstream.rivals.grace.set(REDIAL_TIME);
    }

    /// The histories for which servers refuse to load this one.
    pub(crate) fn rivals(&self) -> Vec<Origin> {
        self.unreplaced(self.upstream.rivals.older_than(boottime(), NEW_FOR))
    }

    fn unreplaced(&self, mut origins: Vec<Origin>) -> Vec<Origin> {
        let own = self.origin();
        let membership = self.membership();
        origins.retain(|it| *it != own && !membership.replaced.contains(it));
        origins
    }
}

/// Whether servers report a history that this one has not replaced, and will not by its founding.
pub(crate) fn is_contested(log: &Log, leases: &Leases) -> bool {
    let now = boottime();
    let predecessors = log.founded_ago().map(|age| leases.upstream.rivals.predecessors(now, age));
    let predecessors = predecessors.unwrap_or_default();
    leases.is_granting() && leases.rivals().iter().any(|it| !predecessors.contains(it))
}

/// Records in the log that this history has replaced `origins`.
pub(crate) async fn replace(log: &Log, origins: Vec<Origin>) -> Result<(), ProposeError> {
    if !origins.is_empty() {
        tracing::info!(?origins, "replacing the other histories that servers know of");
        log.propose(Command::Replace(origins).encode()).await?;
    }
    Ok(())
}

/// A history replaces those that were reported to its founders before the founding.
pub(crate) async fn replace_predecessors(log: Log, leases: Arc<Leases>) {
    while !leases.is_granting() {
        sleep(POLL_INTERVAL).await;
    }
    loop {
        // Read before the age, so that a pause in between lets no later report in.
        let now = boottime();
        let Some(age) = log.founded_ago() else { return };
        let earlier = leases.upstream.rivals.predecessors(now, age);
        if replace(&log, leases.unreplaced(earlier)).await.is_ok() && age > REDIAL_TIME {
            return;
        }
        sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::tests::Cluster;

    #[test]
    fn a_founding_replaces_only_what_was_reported_before_it() {
        let rivals = Rivals::default();
        let at = |ms: u64| Moment::ZERO + Duration::from_millis(ms);
        rivals.note(at(1_000), None, Origin(1));
        rivals.note(at(1_001), None, Origin(2));
        assert_eq!(rivals.predecessors(at(3_000), Duration::from_secs(2)), [Origin(1)]);
    }

    #[test]
    fn a_founding_that_skips_the_wait_replaces_what_is_first_reported_by_4_s_after_it() {
        let rivals = Rivals { grace: REDIAL_TIME.into(), ..Rivals::default() };
        let after_founding = |ms: u64| Moment::ZERO + Duration::from_millis(10_000 + ms);
        rivals.note(Moment::ZERO, None, Origin(1));
        rivals.note(after_founding(4_000), None, Origin(2));
        rivals.note(after_founding(4_001), None, Origin(3));
        let predecessors = rivals.predecessors(after_founding(9_000), Duration::from_secs(9));
        assert_eq!(predecessors, [Origin(1), Origin(2)]);
    }

    #[tokio::test]
    async fn a_release_needs_no_flag_while_the_entry_that_replaces_those_is_on_its_way() {
        let cluster = Cluster::start(1).await;
        let node = &cluster.nodes[0];
        let leases = &node.reader.leases;
        let held_up = node.hold_up();
        let origin = Origin(1);
        let report = Report { origin, server: None, first: Moment::ZERO, last: boottime() };
        leases.upstream.rivals.reports.lock().push(report);
        assert_eq!(leases.rivals(), [origin]);
        assert!(!is_contested(node.log(), leases));
        drop(held_up);
        cluster.stop().await;
    }

    #[test]
    fn a_release_covers_what_has_been_reported_for_a_while_and_still_is() {
        let rivals = Rivals::default();
        let began = Moment::ZERO;
        rivals.note(began, "ward".parse().ok(), Origin(1));
        rivals.note(began, None, Origin(2));
        assert_eq!(rivals.first_hand(began), [Origin(1)]);
        assert_eq!(rivals.older_than(began, NEW_FOR), []);
        assert_eq!(rivals.older_than(began + NEW_FOR, NEW_FOR), [Origin(1), Origin(2)]);

        rivals.note(began + NEW_FOR, "theatre".parse().ok(), Origin(1));
        assert_eq!(rivals.older_than(began + KEPT_FOR, NEW_FOR), [Origin(1)]);
    }

    #[test]
    fn a_server_that_makes_histories_up_hides_no_other_servers() {
        let rivals = Rivals::default();
        (1..1_000).for_each(|it| rivals.note(Moment::ZERO, "liar".parse().ok(), Origin(it)));
        rivals.note(Moment::ZERO, "ward".parse().ok(), Origin(0));
        assert!(rivals.first_hand(Moment::ZERO).contains(&Origin(0)));
    }
}
