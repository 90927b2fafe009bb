//! A whole benchmark on one machine: nodes, servers and load.

use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use anyhow::Result;
use inforce_local::{Config, Fleet, Node, Scratch};
use tokio::runtime::Runtime;

use crate::bench::load::Load;
use crate::bench::report::{Format, Output, Report};
use crate::bench::scenario::Scenario;
use crate::bench::servers::{Servers, Site};
use crate::bench::size::Size;
use crate::bench::traffic::Traffic;
use crate::bench::{Machine, Plan, cpu_priority, hostile, starvation};
use crate::binaries::Build;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    plan: Plan,
    /// Log nodes
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    #[command(flatten)]
    machine: Machine,
    #[command(flatten)]
    output: Output,
}

pub(crate) fn run(args: &Args, format: Format) -> Result<ExitCode> {
    let (size, started) = (args.plan.size_flags.size()?, Instant::now());
    let mut report = Report::new(args.output.clone(), format, size.clone())?;
    eprintln!("starting {size}");
    let disk = Scratch::new(&args.machine.scratch)?;
    if let Some(out) = &args.output.out {
        keep_logs(disk.path(), out)?;
    }
    if args.plan.scenarios.contains(&Scenario::LinksStarved) {
        starvation::isolate_network()?;
    }
    let runtime = crate::bench::runtime()?;
    let build = args.machine.build()?;
    let config = Config { nodes: args.nodes, ..Config::new(&build.inforce, disk.path()) };
    let fleet = runtime.block_on(Fleet::start(config))?;
    let servers = Servers::plan(&site(&fleet, &size, build), &size, &args.plan.scenarios)?;
    let (noticeboard, cues) = servers.noticeboard();
    let connect = || Ok(fleet.client());
    let audience = Arc::new(noticeboard);
    let traffic = Traffic { node_ports: starvation::ports(fleet.nodes())? };
    let load = Load::new(&size, runtime.handle().clone(), connect, audience, traffic)?;

    cpu_priority::make_room_for_nodes(&fleet, &size);
    load.import()?;
    eprintln!("the grants are in force after {:.1?}", started.elapsed());
    servers.start()?;
    eprintln!("every worker answers after {:.1?}", started.elapsed());
    for &scenario in &args.plan.scenarios {
        let nodes = leader_first(&runtime, &fleet)?;
        let play = || {
            thread::scope(|scope| {
                let writes = scope.spawn(|| load.play(scenario));
                let checks = servers.play(scenario, &cues, &nodes);
                (writes.join().expect("the load does not panic"), checks)
            })
        };
        let (writes, checks) = match scenario {
            Scenario::Hostile => hostile::during(&fleet, scenario.length(&size), play)?,
            Scenario::Impostor => hostile::with_impostor(&fleet, scenario.length(&size), play)?,
            _ => play(),
        };
        report.add(scenario, &writes?, &checks?)?;
    }
    report.finish()
}

/// Has the fleet write its logs where they outlast it.
fn keep_logs(fleet: &Path, out: &Path) -> Result<()> {
    let logs = std::path::absolute(out.join("logs"))?;
    std::fs::create_dir_all(&logs)?;
    Ok(std::os::unix::fs::symlink(logs, fleet.join("logs"))?)
}

fn site(fleet: &Fleet, size: &Size, build: Build) -> Site {
    Site {
        servers: 0..size.servers,
        build,
        authority: fleet.dir().join("ca"),
        nodes: fleet.node_addresses(),
        disk: fleet.dir().to_owned(),
        memory: fleet.regions(),
        logs: fleet.dir().join("logs"),
    }
}

/// Waits until every node serves, as one that an earlier scenario killed may not yet.
fn leader_first(runtime: &Runtime, fleet: &Fleet) -> Result<Vec<Arc<Node>>> {
    let mut nodes = fleet.nodes().to_vec();
    (0..nodes.len()).try_for_each(|node| runtime.block_on(fleet.wait_for_node(node)))?;
    let leader = runtime.block_on(fleet.leader())?;
    nodes.sort_by_key(|node| node.name != leader.name);
    Ok(nodes)
}
