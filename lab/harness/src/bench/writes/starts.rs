//! The case `starts` of `bench writes`: an import, and then every way of loading its state again.

use std::time::Instant;

use anyhow::{Context, Result};
use inforce_faults::Wipe;
use inforce_faults::disk::reboot;
use inforce_local::{Fleet, Process};
use tokio::time::sleep;

use super::Args;
use super::imports::{self, Written};
use super::peak::timed;
use crate::bench::data::Data;
use crate::bench::rows::{Figure, Report};
use crate::bench::scale::phases::Phases;
use crate::bench::usage::cpu_time;
use crate::chance;
use crate::verify::commands;

pub(super) async fn run(fleet: &Fleet, args: &Args, report: &mut Report<'_>) -> Result<()> {
    let nodes = fleet.nodes();
    let server = &fleet.server(0);
    if let Some(megabytes) = args.ceiling {
        commands::administer(fleet, nodes, &["admin", "ceiling", &megabytes.to_string()]).await?;
    }
    let phases = Phases::new(fleet, Data::new(chance::seed(None), args.grants));
    report.add(format!("importing {} grants", args.grants), imports::grants(fleet, &phases).await?);
    report.add("  its node", usage(&nodes[0])?);
    sleep(args.length).await;
    report.add(format!("  {:?} later", args.length), Written::read(fleet)?.figures());

    let took = timed(phases.kill_and_start(server)).await?;
    report.add("a killed agent answers again", with(took, usage(server)?));
    server.kill();
    server.wipe()?;
    let took = timed(phases.kill_and_start(server)).await?;
    report.add("an agent without a checkpoint answers", with(took, usage(server)?));

    nodes.iter().for_each(|node| node.kill());
    let began = Instant::now();
    nodes.iter().try_for_each(|node| node.start())?;
    fleet.wait_for_node(0).await?;
    report.add("killed nodes serve again", since(began, &nodes[0])?);
    phases.await_answers(server).await?;
    server.kill();
    server.wipe()?;

    let file = fleet.dir().join("backup").display().to_string();
    let began = Instant::now();
    commands::administer(fleet, nodes, &["backup", &file]).await?;
    report.add("a backup", [Figure::time("took", began.elapsed())]);
    nodes.iter().for_each(|node| node.kill());
    nodes.iter().try_for_each(|node| node.wipe().and_then(|()| reboot(node)))?;
    nodes.iter().try_for_each(|node| node.start())?;
    let mut restore =
        vec!["restore".into(), file, format!("--tls={}", fleet.operator_tls().display())];
    restore.extend(nodes.iter().map(|node| format!("--peer={}", node.address)));
    let began = Instant::now();
    commands::run(fleet, restore).await?;
    report.add("a rehearsal of its restore", since(began, &nodes[0])?);
    Ok(())
}

fn since(began: Instant, member: &Process) -> Result<Vec<Figure>> {
    Ok(with(Figure::time("took", began.elapsed()), usage(member)?))
}

fn with(first: Figure, rest: [Figure; 2]) -> Vec<Figure> {
    [first].into_iter().chain(rest).collect()
}

/// Since it started.
fn usage(member: &Process) -> Result<[Figure; 2]> {
    let pid = member.pid().context("a member has stopped")?;
    let peak = procfs::process::Process::new(pid.cast_signed())?.status()?.vmhwm.unwrap_or(0);

    Ok([Figure::time("CPU", cpu_time(pid)), Figure::bytes("peak memory", peak as f64 * 1_024.0)])
}
