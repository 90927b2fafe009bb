//! `inforce-lab bench merge`: one report from the files that the parts of a run wrote.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};

use super::{Part, Results};
use crate::bench::report::{Format, Output, Report};
use crate::bench::servers::Checks;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The results of the load, and of every machine of servers
    #[arg(required = true)]
    results: Vec<PathBuf>,
    #[command(flatten)]
    output: Output,
}

pub(crate) fn run(args: &Args, format: Format) -> Result<ExitCode> {
    let files = args.results.iter().map(|path| Results::read(path)).collect::<Result<Vec<_>>>()?;
    let run = files[0].run.clone();
    let mut checks: Vec<_> = run.scenarios.iter().map(|_| Checks::default()).collect();
    let (mut writes, mut shares) = (None, Vec::new());
    for file in files {
        run.ensure_same(&file.run)?;
        match file.part {
            Part::Load(all) => writes = Some(all),
            Part::Servers(share, seen) => {
                shares.push(share);
                checks.iter_mut().zip(&seen).for_each(|(sum, more)| sum.add(more));
            }
        }
    }
    run.ensure_whole(shares.into_iter())?;
    let writes = writes.context("the results of the load are missing")?;

    let mut report = Report::new(args.output.clone(), format, run.size)?;
    for ((&scenario, writes), checks) in run.scenarios.iter().zip(&writes).zip(&checks) {
        report.add(scenario, writes, checks)?;
    }
    report.finish()
}
