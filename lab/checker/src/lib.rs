//! Holds a record of what clients sent and got against each promise in `docs/guarantees.md`.
//!
//! It was written from the documents alone and uses no crate of the product.
//!
//! Every answer names the position it came from, and every acknowledgement names the position of
//! its change. So the checker need not search for an order. It replays the changes by position in
//! a model of its own, and asks two things of each check: was the answer right *at that position*,
//! and was that position at least the one the worker had been *told* of before it asked? Being
//! told is a message from the administrator, so no clocks are compared. Only the rules about time
//! itself use a clock.

mod conditions;
pub mod history;
pub mod holds;
mod leases;
mod model;
pub mod record;
mod report;
mod requests;
pub mod restores;
mod rules;
pub mod store;
mod time;
mod timeline;
pub mod ward;

use std::{io, num::NonZero, path::Path, thread};

use conditions::Conditions;
pub use conditions::RECOVERY_TIME;
use history::{Event, Handle, Moment, Round, Span};
pub use report::{Count, Report, Rule};
use requests::Requests;
use timeline::Timeline;
use ward::Ward;

/// What the administrator's and the nemesis's records say must have happened.
pub struct Checker<'a> {
    events: &'a [Event],
    requests: Requests<'a>,
    conditions: Conditions<'a>,
    timeline: Timeline,
}

impl<'a> Checker<'a> {
    /// Replays the events, which may come in any order.
    pub fn new(events: &'a [Event]) -> Self {
        let requests = Requests::gather(events);
        let conditions = Conditions::gather(events);
        let timeline = Timeline::replay(&requests, &conditions);
        Self { events, requests, conditions, timeline }
    }

    /// Judges what one handle was asked and what it answered, in the order it happened.
    pub fn judge_handle(&self, handle: &Handle, rounds: impl Iterator<Item = Round>) -> Report {
        rules::checks::judge(self, handle, rounds)
    }

    /// Judges everything else, and whether the run proved anything at all.
    pub fn conclude(&self, handles: impl IntoIterator<Item = Report>) -> Report {
        let mut report = Report::default();
        handles.into_iter().for_each(|handle| report.absorb(handle));
        if rules::restores::judge(self, &mut report) {
            rules::evidence::judge_any_run(self, &mut report);
            return report;
        }
        rules::writes::judge(self, &mut report);
        rules::exports::judge(self, &mut report);
        rules::inquiries::judge(self, &mut report);
        rules::trail::judge(self, &mut report);
        rules::waits::judge(self, &mut report);
        rules::upgrades::judge(self, &mut report);
        rules::holds::judge(self, &mut report);
        rules::evidence::judge(self, &mut report);
        report
    }

    /// The faults and the stalls of the seconds before a moment, for whoever looks into a breach.
    pub fn circumstances(&self, moment: Moment) -> Vec<String> {
        self.conditions.describe(Span { from: moment.less(2 * RECOVERY_TIME), to: moment })
    }

    /// One line for each request that touched a ward, in the order of the log.
    pub fn chronicle(&self, ward: Ward) -> Vec<String> {
        let mut lines: Vec<_> =
            self.requests.stories.iter().filter_map(|story| story.line(ward)).collect();
        lines.sort();
        lines.into_iter().map(|(_, line)| line).collect()
    }
}

/// Judges all the records in a directory and the directories below it, on every core.
pub fn judge(directory: &Path) -> io::Result<Report> {
    let events = record::read_events(directory)?;
    let checker = Checker::new(&events);
    let files = record::round_files(directory)?;
    let share = files.len().div_ceil(thread::available_parallelism().map_or(1, NonZero::get));
    let judge_files = |files: &[std::path::PathBuf]| {
        let mut report = Report::default();
        for file in files {
            record::read_rounds(file, |handle, rounds| {
                report.absorb(checker.judge_handle(handle, rounds));
            })?;
        }
        Ok(report)
    };
    let reports: io::Result<Vec<Report>> = thread::scope(|scope| {
        let judges: Vec<_> =
            files.chunks(share.max(1)).map(|files| scope.spawn(|| judge_files(files))).collect();
        judges.into_iter().map(|judge| judge.join().expect("a judge panicked")).collect()
    });
    Ok(checker.conclude(reports?))
}
