//! `inforce up`: a whole cluster on this machine, to try things on.

mod demo;
mod hospital;
mod welcome;

use std::fs;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, Result, anyhow, ensure};
use inforce_local::{ClusterFile, Config, Fleet, Process, ServerConfig, usual_relays};
use inforce_protocol::{ClockSetting, LeaseLength};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::import::{self, Source};
use crate::failure::BadInput;
use crate::output::{Output, warn};
use crate::runtime::interrupted;
use crate::times::lease_length;

const SHAPE_FILE: &str = "up.json";

/// Each takes two processes, and both link to every node.
const MAX_SITES: i64 = 100;

/// Stands for the demo hospital among the digests of imported files.
const HOSPITAL: &str = "the demo hospital and its store";

/// Start a whole cluster on this machine, or resume one
///
/// Each node, relay and server is a process of its own, on free ports. Once all are ready, `up`
/// describes them in DIR/cluster.json and stays in the foreground. It restarts nothing that dies,
/// and stops everything at SIGINT or SIGTERM.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  inforce up
  inforce up --demo
  inforce up --sites 3 --servers 12
  inforce up --dir ward --nodes 5 --servers 20 --lease 2s --import grants.csv")]
pub(crate) struct Args {
    /// The directory for data, certificates and logs.
    #[arg(long, default_value = "demo")]
    dir: PathBuf,
    /// Log nodes: 3 or 5 [default: 3, or as before]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=9))]
    nodes: Option<u16>,
    /// Servers, each with an agent [default: 4, or as before]
    #[arg(long, value_name = "N")]
    servers: Option<u16>,
    /// Sites of 2 relays each, among which the servers are dealt [default: none, or as before]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(..=MAX_SITES))]
    sites: Option<u16>,
    /// Give each site 3 relays that count as being on separate hosts, and so witness the time for
    /// servers with `--clock none` [default: as before]
    #[arg(long)]
    separate_hosts: bool,
    /// Fix the length of leases [default: it adapts; or as before]
    #[arg(long, value_name = "TIME", value_parser = lease_length)]
    lease: Option<LeaseLength>,
    /// The --clock of every member. They are only ever paused together, so they can trust theirs.
    #[arg(long, value_name = "auto|steady|none", default_value_t = ClockSetting::Steady)]
    clock: ClockSetting,
    /// A grants file to start with. Resuming does not import the same file again.
    #[arg(long, value_name = "FILE")]
    import: Option<PathBuf>,
    /// Start with a small made-up hospital, and keep it at work [default: 12 servers]
    #[arg(long)]
    demo: bool,
}

/// What `up` was last asked for in a directory.
#[derive(Serialize, Deserialize)]
struct Shape {
    nodes: u16,
    servers: u16,
    #[serde(default)]
    sites: u16,
    #[serde(default)]
    separate_hosts: bool,
    lease: Option<LeaseLength>,
    /// Importing one of these again would grant what has since been revoked.
    imported: Vec<String>,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    let source = args.import.as_deref().map(import::check).transpose()?;
    let mut interrupted = pin!(interrupted()?);
    let fleet = tokio::select! {
        fleet = start(&args, source) => fleet?,
        _ = &mut interrupted => return Err(anyhow!("interrupted before the cluster was ready")),
    };
    welcome::write_shell_file(&fleet)?;
    let cluster = fleet.write_cluster_file()?;
    let file = fleet.dir().join(ClusterFile::NAME);
    let console = inforce_console::sign_in_link(&fleet.nodes()[0].url, &cluster.token);
    output
        .show(&json!({"cluster": file}), welcome::text(&cluster, &args.dir, args.demo, &console))?;
    tokio::select! {
        Err(error) = demo::run(&fleet), if args.demo => return Err(error),
        result = mourn(&fleet) => result?,
        _ = interrupted => {}
    }
    fleet.stop().await;
    Ok(())
}

async fn start(args: &Args, source: Option<Source>) -> Result<Fleet> {
    let mut shape = Shape::read(args).context(BadInput)?;
    let fleet = Fleet::start(Config {
        nodes: shape.nodes.into(),
        sites: shape.sites.into(),
        relays_per_site: usual_relays(shape.separate_hosts),
        separate_hosts: shape.separate_hosts,
        clock: Some(args.clock),
        server: ServerConfig { lease: shape.lease, ..ServerConfig::default() },
        ..Config::new(std::env::current_exe()?, &args.dir)
    })
    .await?;
    // Before there are servers, which then load one snapshot and not every batch.
    if let Some(source) = source {
        let digest = source.digest.to_string();
        if !shape.imported.contains(&digest) {
            import::send(source, &fleet.client(), None, false, None).await?;
            shape.imported.push(digest);
        }
    }
    if args.demo && !shape.imported.iter().any(|it| it == HOSPITAL) {
        demo::fill(&fleet).await?;
        shape.imported.push(HOSPITAL.to_owned());
    }
    inforce_files::write(&args.dir.join(SHAPE_FILE), serde_json::to_vec_pretty(&shape)?)?;
    fleet.add_servers(shape.servers.into()).await?;
    Ok(fleet)
}

impl Shape {
    fn read(args: &Args) -> Result<Self> {
        let path = args.dir.join(SHAPE_FILE);
        let before = match fs::read(&path) {
            Ok(text) => serde_json::from_slice(&text).context(path.display().to_string())?,
            Err(_) => {
                let servers = if args.demo { 12 } else { 4 };
                Self {
                    nodes: 3,
                    servers,
                    sites: 0,
                    separate_hosts: false,
                    lease: None,
                    imported: vec![],
                }
            }
        };
        let sites = args.sites.unwrap_or(before.sites);
        ensure!(sites > 0 || !args.separate_hosts, "--separate-hosts needs --sites");
        Ok(Self {
            nodes: args.nodes.unwrap_or(before.nodes),
            servers: args.servers.unwrap_or(before.servers),
            sites,
            separate_hosts: args.separate_hosts || before.separate_hosts,
            lease: args.lease.or(before.lease),
            imported: before.imported,
        })
    }
}

/// Reports a member that dies, and reaps its process.
async fn mourn(fleet: &Fleet) -> Result<()> {
    let servers = fleet.servers();
    let nodes = fleet.nodes().iter().map(|node| (&node.name, &***node));
    let relays = fleet.relays().iter().map(|relay| (&relay.name, &***relay));
    let agents = servers.iter().map(|server| (&server.name, &***server));
    let mut living: Vec<(&String, &Process)> = nodes.chain(relays).chain(agents).collect();
    let mut deaths = signal(SignalKind::child())?;
    loop {
        living.retain(|(name, process)| {
            let Some(status) = process.exit_status() else { return true };
            warn(format_args!("{name} ended with {status}; its argv starts it again"));
            false
        });
        deaths.recv().await;
    }
}
