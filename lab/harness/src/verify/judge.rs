//! `inforce-lab verify judge`: runs the checker on a directory of records, and explains breaches.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result};
use inforce_checker::{Checker, history::Moment, record::read_events, ward::Ward};

#[derive(Debug, clap::Args)]
#[group(id = "judge")]
pub(crate) struct Args {
    /// The directory
    records: PathBuf,
    /// Instead, list the requests that touched this ward
    #[arg(long, conflicts_with = "before")]
    ward: Option<u32>,
    /// Instead, list the faults and stalls that led up to this time of the run, such as 93.5s
    #[arg(long, value_parser = humantime::parse_duration)]
    before: Option<Duration>,
}

pub(crate) fn run(args: &Args) -> Result<ExitCode> {
    let events = || read_events(&args.records);
    let lines = match (args.ward, args.before) {
        (Some(ward), _) => Checker::new(&events()?).chronicle(Ward(ward)),
        (_, Some(time)) => Checker::new(&events()?).circumstances(Moment(0) + time),
        (None, None) => return verdict(&args.records),
    };
    println!("{}", lines.join("\n"));
    Ok(ExitCode::SUCCESS)
}

pub(crate) fn verdict(records: &Path) -> Result<ExitCode> {
    let report = inforce_checker::judge(records).context("cannot read the records")?;
    println!("{report}");
    Ok(if report.broken().is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
