//! The rules for an upgrade: no write fails, for a client that sends it again as it should.

use std::time::Duration;

use crate::{
    Checker, Report, Rule,
    conditions::Spans,
    history::{Event, Span},
    requests::{Fate, Requests},
    rules::waits::LARGE,
};

/// A third of the time for which the product's own client goes on trying.
const LONGEST_PURSUIT: Duration = Duration::from_secs(10);

/// A cache may still be applying a request this long after its reply.
const CATCHING_UP: Duration = Duration::from_secs(1);

fn is_upgrade(events: &[Event]) -> bool {
    events.iter().any(|event| matches!(event, Event::Upgrading))
}

/// When an upgrade has a large request under way. No check may be refused then either, and no write may
/// fail. But the tight bounds on waits are left to runs that have such requests and no other strain.
pub(crate) fn untimed(events: &[Event], requests: &Requests) -> Spans {
    let stories = if is_upgrade(events) { &requests.stories[..] } else { &[] };
    let large = stories.iter().filter(|it| it.request.changes.len() > LARGE);
    let spans = large.flat_map(|story| &story.attempts).map(|attempt| attempt.span);
    Spans::of(spans.map(|it| Span { to: it.to + CATCHING_UP, ..it }))
}

pub(crate) fn judge(checker: &Checker, report: &mut Report) {
    if !is_upgrade(checker.events) {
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
