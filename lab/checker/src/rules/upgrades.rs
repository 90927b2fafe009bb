//! The rule for writes during an upgrade: none fails, for a client that sends it again as it should.

use std::time::Duration;

use crate::{
    Checker, Report, Rule,
    history::{Event, Span},
    requests::Fate,
};

/// A third of the time for which the product's own client goes on trying.
const LONGEST_PURSUIT: Duration = Duration::from_secs(10);

pub(crate) fn judge(checker: &Checker, report: &mut Report) {
    if !checker.events.iter().any(|event| matches!(event, Event::Upgrading)) {
        return;
    }
    for story in &checker.requests.stories {
        let took = match story.fate() {
            Fate::Applied(_, last) | Fate::Rejected(last) => {
                let span = Span { from: story.attempts[0].span.from, to: last.span.to };
                Some(checker.conditions.running_time(span))
            }
            Fate::NeverApplied | Fate::Unknown(_) => None,
        };
        report.require(Rule::Progress, took.is_some_and(|it| it <= LONGEST_PURSUIT), || {
            format!("request {} failed during an upgrade: {:?}", story.request.id, story.attempts)
        });
    }
}
