//! What a run prints at its end: each failure, each stage's times, and the verdict.

use std::fmt::Write;
use std::fs;

use anyhow::{Result, ensure};

use crate::jobs::{Done, LOGS, Outcome, Times};

/// Shown of a failed job's output.
const EXCERPT_LINES: usize = 10;
const EXCERPT_WIDTH: usize = 300;

/// Fails if a stage has. `stages` are those that were asked for, unlike their builds and downloads.
pub(crate) fn print(done: &[Done], stages: &[&str]) -> Result<()> {
    write_times(done)?;
    let took = done.iter().filter_map(|it| Some(it.times?.ended)).max().unwrap_or_default();
    let title = format!("{} s in all", took.as_secs());
    println!("\n{title:44} start s  wall s   CPU s  tests");
    let names = done.iter().filter(|it| it.name.test.is_none()).map(|it| it.name.stage.as_str());
    let (asked, inputs): (Vec<_>, Vec<_>) = names.partition(|name| stages.contains(name));
    for row in inputs.iter().map(|name| Row::of(done, name)).filter(Row::is_notable) {
        row.print();
    }
    let rows = Vec::from_iter(asked.iter().map(|name| Row::of(done, name)));
    rows.iter().for_each(Row::print);
    let [passed, failed, skipped] = [Outcome::Passed, Outcome::Failed, Outcome::NotRun]
        .map(|wanted| rows.iter().filter(|row| row.outcome == wanted).count());
    // Last, since a long log is often cut to its end.
    done.iter().for_each(print_failure);
    println!("\nstages: {passed} passed, {failed} failed, {skipped} skipped");
    ensure!(done.iter().all(|it| it.outcome != Outcome::Failed), "the failures are above");
    Ok(())
}

/// Its whole output was printed when it ended.
fn print_failure(Done { name, outcome, error, .. }: &Done) {
    let Some(error) = error else { return };
    println!("\n{outcome}: {name}\n    log: {}", name.log().display());
    let printed = name.printed() + error;
    excerpt(&printed).iter().for_each(|line| println!("    {line:.EXCERPT_WIDTH$}"));
}

/// The first panic's message, or what `verify` found broken, or else the last lines.
fn excerpt(printed: &str) -> Vec<&str> {
    let lines = Vec::from_iter(printed.lines().filter(|line| !line.trim().is_empty()));
    let cause = lines.iter().position(|it| it.contains("panicked at") || it.starts_with("BROKEN"));
    let from = cause.unwrap_or(lines.len().saturating_sub(EXCERPT_LINES));
    let message = lines[from..].iter().take_while(|line| **line != "stack backtrace:");
    message.take(EXCERPT_LINES).copied().collect()
}

fn write_times(done: &[Done]) -> Result<()> {
    let mut table = String::from("start s\twall s\tCPU s\toutcome\tjob\n");
    for Done { name, outcome, times, .. } in done {
        let Some(Times { began, ended, cpu }) = *times else { continue };
        let [began, wall, cpu] = [began, ended - began, cpu].map(|it| it.as_secs_f64());
        writeln!(table, "{began:.1}\t{wall:.1}\t{cpu:.1}\t{outcome}\t{name}")?;
    }
    Ok(fs::write(format!("{LOGS}/times.tsv"), table)?)
}

/// All the jobs of one stage.
struct Row<'a> {
    name: &'a str,
    outcome: Outcome,
    times: Option<Times>,
    tests: usize,
}

impl<'a> Row<'a> {
    fn of(done: &[Done], name: &'a str) -> Self {
        let jobs = || done.iter().filter(|it| it.name.stage == name);
        let tests = jobs().filter(|it| it.name.test.is_some()).count();
        // A stage may list its tests long before the first can start.
        let timed = jobs().filter(|it| tests == 0 || it.name.test.is_some());
        let times = timed.filter_map(|it| it.times).reduce(|a, b| Times {
            began: a.began.min(b.began),
            ended: a.ended.max(b.ended),
            cpu: a.cpu + b.cpu,
        });
        let outcome = jobs().map(|it| it.outcome).max().expect("a stage has a job");
        Self { name, outcome, times, tests }
    }

    fn is_notable(&self) -> bool {
        self.outcome != Outcome::Passed
            || self.times.is_some_and(|it| (it.ended - it.began).as_secs() >= 5)
    }

    fn print(&self) {
        let mut line = format!("{:36.36} {:7}", self.name, self.outcome);
        let times = self.times.iter().flat_map(|it| [it.began, it.ended - it.began, it.cpu]);
        line.extend(times.map(|time| format!("{:8}", time.as_secs())));
        line.extend((self.tests > 0).then(|| format!("{:7}", self.tests)));
        println!("{line}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_excerpt_has_the_cause_of_a_failure() {
        let noise = "noise\n".repeat(20);
        let panic = format!("{noise}thread 'a' panicked at b.rs\nwhy\n\nstack backtrace:\n{noise}");
        assert_eq!(excerpt(&panic), ["thread 'a' panicked at b.rs", "why"]);
        assert_eq!(excerpt(&format!("{noise}BROKEN: Wait\n{noise}"))[0], "BROKEN: Wait");
        assert_eq!(excerpt(&format!("{noise}the end")).last(), Some(&"the end"));
    }
}
