//! `inforce-lab bench servers`: runs one machine's share of the servers, and of their faults.

use std::io::{BufReader, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use inforce_link::NodeAddress;
use inforce_local::Scratch;

use super::{Hello, Part, READY, Results, Run, receive, send};
use crate::bench::clock::poll;
use crate::bench::news::Audience;
use crate::bench::servers::{Servers, Site};
use crate::bench::{Machine, Plan};

/// The load listens only after its import, which may be of 60 million grants.
const TIMEOUT: Duration = Duration::from_secs(1_800);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    plan: Plan,
    /// How many machines share the servers
    #[arg(long)]
    machines: usize,
    /// Which of them this is, from 0
    #[arg(long = "machine", value_name = "NUMBER")]
    number: usize,
    /// Where `inforce-lab bench load` listens
    #[arg(long, value_name = "HOST:PORT")]
    load: String,
    /// A log node; once for each
    #[arg(long, value_name = "NAME=HOST:PORT", required = true)]
    node: Vec<NodeAddress>,
    /// The cluster's certificate authority, with its key, to issue the servers' credentials
    #[arg(long, value_name = "DIR")]
    authority: PathBuf,
    /// Where to write this part's results. Logs go into a directory beside it
    #[arg(long, value_name = "FILE")]
    results: PathBuf,
    #[command(flatten)]
    machine: Machine,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let run = Run::new(&args.plan)?;
    let edge = |machine| run.size.servers * machine / args.machines.max(1);
    let share = edge(args.number)..edge(args.number + 1);
    ensure!(args.number < args.machines && !share.is_empty(), "this machine has no servers");
    let (disk, memory) =
        (Scratch::new(&args.machine.scratch)?, Scratch::new(Path::new("/dev/shm"))?);
    let site = Site {
        servers: share.clone(),
        build: args.machine.build()?,
        authority: args.authority.clone(),
        nodes: args.node.clone(),
        disk: disk.path().to_owned(),
        memory: memory.path().to_owned(),
        logs: args.results.with_extension("logs"),
    };
    let servers = Servers::plan(&site, &run.size, &run.scenarios)?;
    let (noticeboard, cues) = servers.noticeboard();

    let mut load = connect(&args.load)?;
    send(&load, &Hello { run: run.clone(), servers: share.clone() })?;
    let mut news = BufReader::new(load.try_clone()?);
    // When the news stops the cues do too, and a scenario that is under way fails.
    thread::spawn(
        move || while receive(&mut news).and_then(|news| noticeboard.tell(news)).is_ok() {},
    );

    servers.start()?;
    let mut checks = Vec::new();
    for &scenario in &run.scenarios {
        load.write_all(&[READY])?;
        checks.push(servers.play(scenario, &cues, &[])?);
    }
    Results { run, part: Part::Servers(share, checks) }.write(&args.results)?;
    load.write_all(&[READY])?;
    // Other machines may still be recovering, and should not see this one vanish meanwhile.
    while cues.recv().is_ok() {}
    Ok(())
}

fn connect(load: &str) -> Result<TcpStream> {
    let mut stream = TcpStream::connect(load);
    poll(TIMEOUT, || {
        if stream.is_err() {
            stream = TcpStream::connect(load);
        }
        stream.is_ok()
    });
    stream.with_context(|| format!("cannot reach the load at {load}"))
}
