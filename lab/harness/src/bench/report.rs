//! Turns what was measured into tables, JSON and plots.

mod breakdown;
mod figures;
mod incident;
mod loss;
mod phases;
mod plot;
mod text;
mod timings;

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use serde_json::json;

use self::figures::Figures;
pub(crate) use self::loss::{Cause, Loss};
use self::text::{Line, Table};
use crate::bench::load::Writes;
use crate::bench::scenario::Scenario;
use crate::bench::servers::Checks;
use crate::bench::size::Size;

/// How the report is printed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Format {
    /// A table after each scenario, and a line for each at the end.
    Text,
    /// One document, at the end.
    Json,
}

/// Where the report is kept.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Output {
    /// Also keep report.json, a plot of each scenario and any logs in this directory
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
}

pub(crate) struct Report {
    output: Output,
    format: Format,
    size: Size,
    /// What is measured, in a few words and in full.
    title: String,
    heading: String,
    scenarios: Vec<Figures>,
    pub losses: Vec<Loss>,
}

impl Report {
    pub(crate) fn new(output: Output, format: Format, size: Size) -> Result<Self> {
        if let Some(out) = &output.out {
            fs::create_dir_all(out).with_context(|| format!("cannot create {}", out.display()))?;
        }
        let title = format!("{} caches, leases of {}", size.caches(), size.lease_in_words());
        let heading = format!("{size}; a worker's checks fall due together every {:?}", size.tick);
        Ok(Self { output, format, size, title, heading, scenarios: Vec::new(), losses: Vec::new() })
    }

    /// Shows a scenario as soon as it has ended.
    pub(crate) fn add(
        &mut self,
        scenario: Scenario,
        writes: &Writes,
        checks: &Checks,
    ) -> Result<()> {
        let figures = Figures::new(&self.size, scenario, writes, checks);
        if self.format == Format::Text {
            println!("{}", Table(&figures));
        }
        self.scenarios.push(figures);
        let Some(out) = &self.output.out else { return Ok(()) };
        fs::write(out.join("report.json"), self.json()?)?;
        let title = format!("{scenario}: {}", self.title);
        let path = out.join(format!("{}-{scenario}.svg", self.scenarios.len()));
        plot::draw(&path, &title, &scenario.faults(&self.size), writes, checks)
    }

    /// Prints the summary. A stale or wrong answer fails the run, and so does a machine that gave up.
    /// A slow answer or a machine that vanished does not.
    pub(crate) fn finish(self) -> Result<ExitCode> {
        if self.format == Format::Json {
            println!("{}", self.json()?);
        } else {
            println!("{}\n{}", self.heading, Line::LEGEND);
            self.scenarios.iter().for_each(|figures| println!("{}", Line(figures)));
            self.losses.iter().for_each(|loss| println!("{loss}"));
        }
        let clean = self.scenarios.iter().all(|figures| figures.bad_answers() == 0)
            && self.losses.iter().all(|loss| loss.cause != Cause::Failed);
        Ok(if clean { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn json(&self) -> Result<String> {
        let report = json!({
            "size": self.size,
            "heading": self.heading,
            "scenarios": self.scenarios,
            "lost_machines": self.losses,
        });
        Ok(serde_json::to_string_pretty(&report)?)
    }
}
