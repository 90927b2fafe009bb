//! Keeps a node or an agent from logging the same thing again and again, and counts what it omits.
//!
//! It is a layer of the process's one subscriber, so the lines of libraries pass it too.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tracing::callsite::Identifier;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::fmt::FormatFields;
use tracing_subscriber::fmt::format::{DefaultFields, Writer};
use tracing_subscriber::layer::{Context, Layer};

/// How often the omitted lines are summed up.
const PERIOD: Duration = Duration::from_secs(60);

/// How often one line is logged in a period. Enough for a few changes of state, there and back.
const MAX_REPEATS: u64 = 5;

/// How many different lines one statement logs in a period. This catches a failure whose text
/// varies, as with a client's port, and bounds the memory.
const MAX_VARIANTS: usize = 100;

/// What each statement in the code has logged lately.
#[derive(Clone, Default)]
pub(crate) struct Repeats(Arc<Mutex<HashMap<Identifier, Statement>>>);

#[derive(Default)]
struct Statement {
    lines: HashMap<String, Tally>,
    /// The lines past [`MAX_VARIANTS`], and the last of them.
    others: u64,
    last_other: String,
}

#[derive(Default)]
struct Tally {
    logged: u64,
    omitted: u64,
}

impl Repeats {
    /// Starts the thread that logs the sums.
    pub(crate) fn start() -> io::Result<Self> {
        let repeats = Self::default();
        let watched = repeats.clone();
        std::thread::Builder::new().name("repeats".into()).spawn(move || {
            loop {
                std::thread::sleep(PERIOD);
                watched.sum_up();
            }
        })?;
        Ok(repeats)
    }

    /// Logs what was left out since the last call, and begins a new period.
    fn sum_up(&self) {
        // Taken out, so that no other thread waits for the lock while this one writes.
        let ended: Vec<_> = self.statements().values_mut().map(Statement::end_period).collect();
        for Statement { lines, others, last_other } in ended {
            for (line, tally) in lines.iter().filter(|(_, tally)| tally.omitted > 0) {
                tracing::warn!("left out {} repeats of: {line}", tally.omitted);
            }
            if others > 0 {
                tracing::warn!("left out {others} more lines like: {last_other}");
            }
        }
    }

    fn statements(&self) -> MutexGuard<'_, HashMap<Identifier, Statement>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<S: Subscriber> Layer<S> for Repeats {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let metadata = event.metadata();
        // Whoever turns on debugging wants every line, and a sum must never be left out itself.
        if *metadata.level() > Level::INFO || metadata.target() == module_path!() {
            return true;
        }
        let mut line = String::new();
        _ = DefaultFields::new().format_fields(Writer::new(&mut line), event);
        self.statements().entry(metadata.callsite()).or_default().admit(line)
    }
}

impl Statement {
    fn admit(&mut self, line: String) -> bool {
        if self.lines.len() >= MAX_VARIANTS && !self.lines.contains_key(&line) {
            self.others += 1;
            self.last_other = line;
            return false;
        }
        let tally = self.lines.entry(line).or_default();
        let admitted = tally.logged < MAX_REPEATS;
        *if admitted { &mut tally.logged } else { &mut tally.omitted } += 1;
        admitted
    }

    /// Returns the period's tallies. A line that was left out stays out until a period passes
    /// without it, so a lasting failure costs only its sum.
    fn end_period(&mut self) -> Self {
        let ended = std::mem::take(self);
        for (line, _) in ended.lines.iter().filter(|(_, tally)| tally.omitted > 0) {
            self.lines.insert(line.clone(), Tally { logged: MAX_REPEATS, omitted: 0 });
        }
        ended
    }
}

#[cfg(test)]
mod tests {
    use tracing_subscriber::layer::SubscriberExt;

    use super::*;

    /// The lines that `scene` leaves in a log.
    fn logged(scene: impl FnOnce(&Repeats)) -> Vec<String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        let repeats = Repeats::default();
        let format = tracing_subscriber::fmt().with_ansi(false).without_time().with_target(false);
        let format = format.with_level(false).with_writer(file.reopen().unwrap());
        tracing::subscriber::with_default(format.finish().with(repeats.clone()), || {
            scene(&repeats);
        });
        let log = std::fs::read_to_string(file.path()).unwrap();
        log.lines().map(str::to_owned).collect()
    }

    #[test]
    fn a_lasting_failure_costs_one_line_a_period_and_hides_no_other() {
        let fail = |peer: u8| tracing::warn!(target: "library", peer, "down");
        let log = logged(|repeats| {
            (0..1_115).for_each(|_| fail(1));
            fail(2);
            repeats.sum_up();
            (0..40).for_each(|_| fail(1));
            repeats.sum_up();
            repeats.sum_up();
            fail(1);
        });
        assert_eq!(log[..5], ["down peer=1"; 5]);
        let sums = ["left out 1110 repeats of: down peer=1", "left out 40 repeats of: down peer=1"];
        assert_eq!(log[5..], ["down peer=2", sums[0], sums[1], "down peer=1"]);
    }

    #[test]
    fn a_failure_whose_text_varies_is_limited_too() {
        let log = logged(|repeats| {
            (1..=1_000).for_each(|port| tracing::warn!(target: "library", port, "refused"));
            repeats.sum_up();
        });
        assert_eq!(log[MAX_VARIANTS..], ["left out 900 more lines like: refused port=1000"]);
    }
}
