//! How long a check takes: at rest, and while the writer is at its busiest.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use inforce_index::{Delta, Space, Writer};
use inforce_protocol::Position;
use inforce_worker::Cache;

use crate::bench::index::baseline::Baseline;
use crate::bench::index::server::Server;
use crate::bench::index::traffic::{Case, Mix, PAGE, Traffic, as_imported};
use crate::bench::rows::{Figure, Report};

const PAGES: usize = 1_000_000 / PAGE;
/// The index and the baseline take turns, so that a neighbour's noise falls on both alike.
const TURNS: usize = 10;

pub(crate) fn at_rest(server: &Server, baseline: &Baseline, report: &mut Report) -> Result<()> {
    let ask = |traffic: &mut Traffic, cache: &Cache, pages| {
        (0..pages).try_for_each(|_| traffic.ask(cache, as_imported))
    };
    let traffic = |mix| Traffic::new(server.hospital, mix);

    let mut cold = traffic(Mix::Uniform);
    ask(&mut cold, &server.cache, PAGES / 10)?;
    report.add("a new worker's first 100,000 checks", cold.times.figures());

    for (what, mix) in [
        ("direct check, any subject", Mix::Uniform),
        ("direct check, Zipf subjects", Mix::Zipf),
        ("direct check, the largest subject", Mix::Giant),
    ] {
        let (mut indexed, mut bare) = (traffic(mix), traffic(mix));
        for _ in 0..TURNS {
            ask(&mut indexed, &server.cache, PAGES / TURNS)?;
            (0..PAGES / TURNS).try_for_each(|_| bare.ask_baseline(baseline))?;
        }
        report.add(what, indexed.times.figures());
        report.add("  floor: a hash lookup and a clock read", bare.times.figures());
    }

    let mut nested = traffic(Mix::Nested);
    ask(&mut nested, &server.cache, PAGES)?;
    report.add("check through two groups, a role and a parent", nested.times.figures());
    Ok(())
}

pub(crate) fn during_checkpoints(
    server: &mut Server,
    scratch: &Path,
    report: &mut Report,
) -> Result<()> {
    during("a checkpoint is written", server, report, as_imported, |writer| {
        Ok(writer.pin().write_snapshot(tempfile::tempfile_in(scratch)?)?)
    })
}

/// Adds as many resources again, which both of their tables have to grow for.
pub(crate) fn during_growth(server: &mut Server, report: &mut Report) -> Result<()> {
    let hospital = server.hospital;
    let first = server.writer.view().id_limit(Space::Resource);
    let numbers: Vec<u32> = (first..first + hospital.resources).collect();
    let encode = |numbers: &[u32]| {
        let mut delta = Delta::default();
        numbers.iter().for_each(|&it| hospital.add_name(&mut delta, Space::Resource, it));
        delta.encode()
    };
    let deltas: Vec<_> = numbers.chunks(2_000).map(encode).collect();
    let mut longest = Duration::ZERO;
    during("the tables grow", server, report, as_imported, |writer| {
        for delta in &deltas {
            longest = longest.max(Server::apply(writer, delta)?);
        }
        Ok(())
    })?;
    report.add("the writer's longest pause for that", [Figure::time("time", longest)]);
    Ok(())
}

/// Times direct and nested checks on another thread for as long as `work` takes.
pub(crate) fn during(
    what: &str,
    server: &mut Server,
    report: &mut Report,
    truth: impl Fn(Case, Position) -> bool + Sync,
    work: impl FnOnce(&mut Writer) -> Result<()>,
) -> Result<()> {
    let mut traffics = [Mix::Uniform, Mix::Nested].map(|mix| Traffic::new(server.hospital, mix));
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let asking = scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                traffics.iter_mut().try_for_each(|traffic| traffic.ask(&server.cache, &truth))?;
            }
            anyhow::Ok(())
        });
        let worked = work(&mut server.writer);
        done.store(true, Ordering::Relaxed);
        asking.join().expect("the asking thread panicked").and(worked)
    })?;
    for (kind, traffic) in ["direct", "nested"].into_iter().zip(traffics) {
        report.add(format!("{kind} check while {what}"), traffic.times.figures());
    }
    Ok(())
}
