//! `inforce-lab bench merge`: one report from the files that the parts of a run wrote.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};

use super::{LoadResults, Part, Results, Share};
use crate::bench::report::{Cause, Format, Output, Report};
use crate::bench::servers::Checks;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The results of the load, and of every machine of servers that is left
    #[arg(required = true)]
    results: Vec<PathBuf>,
    #[command(flatten)]
    output: Output,
}

pub(crate) fn run(args: &Args, format: Format) -> Result<ExitCode> {
    let files = args.results.iter().map(|path| Results::read(path)).collect::<Result<Vec<_>>>()?;
    let run = files[0].run.clone();
    let mut checks: Vec<_> = run.scenarios.iter().map(|_| Checks::default()).collect();
    let mut load = None;
    let mut given = BTreeSet::new();
    let mut complete = BTreeSet::new();
    for file in files {
        run.ensure_same(&file.run)?;
        match file.part {
            Part::Load(results) => load = Some(results),
            Part::Servers(share, seen) => {
                ensure!(given.insert(share), "the results of {share} are given twice");
                complete.extend((seen.len() == checks.len()).then_some(share));
                checks.iter_mut().zip(&seen).for_each(|(sum, more)| sum.add(more));
            }
        }
    }
    let LoadResults { writes, present, mut losses } =
        load.context("the results of the load are missing")?;
    ensure!(!complete.is_empty(), "no machine has results for every scenario");
    let is_accounted_for = |share: &Share| {
        complete.contains(share) || losses.iter().any(|loss| loss.machine == share.machine)
    };
    let missing: Vec<_> = present.into_iter().filter(|share| !is_accounted_for(share)).collect();
    losses.extend(missing.iter().map(|share| share.loss(&run.size, Cause::ResultsMissing)));

    let mut report = Report::new(args.output.clone(), format, run.size)?;
    report.losses = losses;
    for ((&scenario, writes), checks) in run.scenarios.iter().zip(&writes).zip(&checks) {
        report.add(scenario, writes, checks)?;
    }
    report.finish()
}
