//! `cargo xtask test`: runs each chosen stage as soon as what it needs is fetched and built.

use anyhow::{Context, Result, ensure};

use crate::areas::{self, Area};
use crate::builds::{BINARIES, TESTS};
use crate::jobs::Jobs;
use crate::stage::Stage;
use crate::stages::STAGES;
use crate::{needs, pack, report};

#[derive(clap::Args)]
#[command(after_help = format!("Stages: {}", names(STAGES).join(", ")))]
pub(crate) struct Args {
    /// Leave out the stages that take minutes
    #[arg(long)]
    quick: bool,
    /// Run the lints, the unit tests, and the tests of one area of the product
    #[arg(long, conflicts_with_all = ["quick", "stages"], value_parser = areas::parser())]
    area: Option<&'static Area>,
    /// Run the stages that CI leaves out, since they need 32 cores to end in time
    #[arg(long, conflicts_with_all = ["quick", "area", "stages"])]
    wide: bool,
    /// Only fetch and build
    #[arg(long)]
    no_run: bool,
    /// Only build the stages of `--wide`, and pack them for another machine
    #[arg(long, requires = "wide")]
    pack: bool,
    /// Build and fetch nothing, as where such a pack has been unpacked
    #[arg(long, conflicts_with = "no_run")]
    built: bool,
    /// Only say what would be fetched
    #[arg(long)]
    dry_run: bool,
    /// Run only these stages. `verify` stands for every `verify-…`
    stages: Vec<String>,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let mut chosen = match args.area {
        Some(area) => area.stages(),
        None => choose(STAGES, &args.stages)?,
    };
    chosen.retain(|stage| stage.quick || !args.quick);
    if args.area.is_none() && args.stages.is_empty() {
        chosen.retain(|stage| stage.wide == args.wide);
    }
    ensure!(!chosen.is_empty(), "none of these stages is quick");
    if args.built {
        chosen = chosen.into_iter().map(Stage::built).collect();
    }
    announce(&chosen);
    if args.dry_run {
        return Ok(());
    }
    if args.no_run || args.pack {
        run_stages(&Vec::from_iter(chosen.iter().map(Stage::builds)))?;
        return if args.pack { pack::run() } else { Ok(()) };
    }
    run_stages(&chosen).context("run a failed stage alone with `cargo xtask test STAGE`")
}

pub(crate) fn names(stages: &[Stage]) -> Vec<&'static str> {
    stages.iter().map(|stage| stage.name).collect()
}

/// The stages with these `names`, or all if there are none.
pub(crate) fn choose(stages: &[Stage], names: &[String]) -> Result<Vec<Stage>> {
    let called = |stage: &Stage, name: &str| {
        stage.name == name || stage.name.split('-').next() == Some(name)
    };
    for name in names {
        ensure!(stages.iter().any(|stage| called(stage, name)), "no stage is called {name}");
    }
    let named = |stage: &&Stage| names.is_empty() || names.iter().any(|it| called(stage, it));
    Ok(stages.iter().filter(named).copied().collect())
}

pub(crate) fn announce(stages: &[Stage]) {
    needs::announce(&Vec::from_iter(stages.iter().flat_map(Stage::all_needs)));
}

pub(crate) fn run_stages(stages: &[Stage]) -> Result<()> {
    let mut jobs = Jobs::new()?;
    // The first would otherwise replace the `inforce` that Rust tests are running. The second has enough
    // crates to keep every core busy, and leaves the later builds little to do.
    for build in [BINARIES, TESTS] {
        if stages.iter().any(|stage| stage.waits_for(&build)) {
            build.add_as_input(&mut jobs);
        }
    }
    stages.iter().for_each(|stage| stage.add_to(&mut jobs));
    report::print(&jobs.run(), &names(stages))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The second would be taken for the first, and never run.
    #[test]
    fn no_two_stages_have_one_name() {
        assert_eq!(BTreeSet::from_iter(names(STAGES)).len(), STAGES.len());
    }
}
