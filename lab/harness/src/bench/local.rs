//! A whole benchmark on one machine: nodes, servers and load.

use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use anyhow::Result;
use inforce_api::client::Client;
use inforce_faults::Network;
use inforce_local::{Config, Fleet, Node, Scratch};
use tokio::runtime::Runtime;

use crate::bench::load::Load;
use crate::bench::report::{Format, Output, Report};
use crate::bench::scenario::{Scenario, Victim};
use crate::bench::servers::{Home, Servers, Upstream};
use crate::bench::size::Size;
use crate::bench::slow_node::{Role, SlowNode};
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
    /// Which node the storm-node scenarios slow down
    #[arg(long, value_enum, default_value = "follower")]
    slow_node: Role,
    #[command(flatten)]
    machine: Machine,
    #[command(flatten)]
    output: Output,
}

pub(crate) fn run(args: &Args, format: Format) -> Result<ExitCode> {
    let size = args.plan.size_flags.size()?;
    args.plan.scenarios.iter().try_for_each(|it| it.ensure_playable(&size, args.nodes))?;
    let started = Instant::now();
    let mut report = Report::new(args.output.clone(), format, size.clone())?;
    eprintln!("starting {size}");
    let disk = Scratch::new(&args.machine.scratch)?;
    args.output.out.iter().try_for_each(|out| keep_logs(disk.path(), out))?;
    if args.plan.scenarios.contains(&Scenario::LinksStarved) {
        starvation::isolate_network()?;
    }
    let runtime = crate::bench::runtime()?;
    let build = args.machine.build()?.for_requests_of(size.checks_per_request)?;
    let (fleet, network) = runtime.block_on(start_fleet(args, &size, &build, disk.path()))?;
    let delayed =
        args.plan.scenarios.contains(&Scenario::StormNodeDelayed).then(|| network.clone());
    let slow_node = SlowNode::choose(args.slow_node, &leader_first(&runtime, &fleet)?, delayed);
    let lines = size.geography.has_lines(&size, &args.plan.scenarios).then_some(&*network);
    let sites = size.geography.sites_of(&fleet, lines)?;
    let home = Home { route: slow_node.route()?, sites, ..home(&fleet, &size, build) };
    let servers = Servers::plan(&home, &size, &args.plan.scenarios)?;
    let (noticeboard, cues) = servers.noticeboard();
    let urls = fleet.nodes().iter().map(|it| slow_node.url_of(it)).collect::<Result<Vec<_>>>()?;
    let connect = || Ok(Client::new(&urls, fleet.token())?);
    let audience = Arc::new(noticeboard);
    let traffic = Traffic { node_ports: starvation::ports(fleet.nodes())? };
    let load = Load::new(&size, runtime.handle().clone(), connect, audience, traffic)?;

    cpu_priority::make_room_for_nodes(&fleet, &size);
    load.import()?;
    eprintln!("the grants are in force after {:.1?}", started.elapsed());
    servers.start()?;
    eprintln!("every worker answers after {:.1?}", started.elapsed());
    let play = |&scenario: &Scenario| {
        let nodes = leader_first(&runtime, &fleet)?;
        runtime.block_on(fleet.wait_for_relays(fleet.relays()))?;
        if scenario.harm_to_slow_node().is_some() {
            slow_node.ensure_role(&nodes[0])?;
        }
        let throttle = |begin| {
            scenario.faults(&size).iter().try_for_each(|fault| match fault.victim {
                Victim::AllNodes => starvation::inject(fault, &nodes, begin),
                Victim::SlowNode => slow_node.inject(fault, begin),
                Victim::Cores => starvation::take_cores(fault, begin),
                Victim::Site(site) => {
                    size.geography.cut(&network, site, fault, begin);
                    Ok(())
                }
                _ => Ok(()),
            })
        };
        let play = || {
            thread::scope(|scope| {
                let writes = scope.spawn(|| load.play(scenario));
                let upstream = Upstream { nodes: &nodes, relays: fleet.relays() };
                let checks = servers.play(scenario, &cues, upstream, throttle);
                (writes.join().expect("the load does not panic"), checks)
            })
        };
        let (writes, checks) = match scenario {
            Scenario::Hostile => hostile::during(&fleet, scenario.length(&size), play)?,
            Scenario::Impostor => hostile::with_impostor(&fleet, scenario.length(&size), play)?,
            _ => play(),
        };
        report.add(scenario, &writes?, &checks?)?;
        eprintln!("{scenario} has ended after {:.1?}", started.elapsed());
        anyhow::Ok(())
    };
    servers.under_stalls(fleet.relays(), || args.plan.scenarios.iter().try_for_each(play))?;
    report.finish()
}

async fn start_fleet(
    args: &Args,
    size: &Size,
    build: &Build,
    dir: &Path,
) -> Result<(Fleet, Arc<Network>)> {
    let Size { geography, .. } = size;
    let network = Arc::<Network>::default();
    geography.lay(&network, args.nodes);
    let delays_a_node = args.plan.scenarios.contains(&Scenario::StormNodeDelayed);
    let config = Config {
        nodes: args.nodes,
        sites: geography.sites,
        relays_per_site: geography.relays,
        separate_hosts: geography.separate_hosts,
        longest_lease: build.longest_lease(size.lease.map(TryInto::try_into).transpose()?)?,
        router: Some(network.clone()),
        proxied_nodes: delays_a_node || geography.node_distance.is_some(),
        proxied_relays: delays_a_node || geography.has_lines(size, &args.plan.scenarios),
        ..Config::new(&build.inforce, dir)
    };
    Ok((Fleet::start(config).await?, network))
}

/// Has the fleet write its logs where they outlast it.
fn keep_logs(fleet: &Path, out: &Path) -> Result<()> {
    let logs = std::path::absolute(out.join("logs"))?;
    std::fs::create_dir_all(&logs)?;
    Ok(std::os::unix::fs::symlink(logs, fleet.join("logs"))?)
}

fn home(fleet: &Fleet, size: &Size, build: Build) -> Home {
    Home {
        servers: 0..size.servers,
        build,
        authority: fleet.dir().join("ca"),
        nodes: fleet.node_addresses(),
        route: None,
        sites: Vec::new(),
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
