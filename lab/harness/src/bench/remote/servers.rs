//! `inforce-lab bench servers`: runs one machine's share of the servers, and of their faults.

use std::io::{BufReader, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use inforce_link::NodeAddress;
use inforce_local::Scratch;

use super::{ALIVE, FAILED, Hello, Part, READY, Results, Run, Share, receive, send, time};
use crate::bench::clock::poll;
use crate::bench::news::{Audience, Cue};
use crate::bench::servers::{Home, Servers, Upstream};
use crate::bench::sites::RunningRelay;
use crate::bench::{Machine, Plan};

/// The load listens only after its import, which may be of 60 million grants.
const TIMEOUT: Duration = Duration::from_secs(1_800);

const HEARTBEAT: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    plan: Plan,
    #[command(flatten)]
    share: Share,
    /// Where `inforce-lab bench load` listens
    #[arg(long, value_name = "HOST:PORT")]
    load: String,
    /// A log node; once for each
    #[arg(long, value_name = "NAME=HOST:PORT", required = true)]
    node: Vec<NodeAddress>,
    /// A relay that is running already; once for each, in the same order on every machine
    #[arg(long, value_name = "SITE/NAME=HOST:PORT")]
    relay: Vec<RunningRelay>,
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
    let own = args.share.servers(&run.size);
    ensure!(
        args.share.machine < args.share.machines && !own.is_empty(),
        "this machine has no servers"
    );
    let disk = Scratch::new(&args.machine.scratch)?;
    let memory = Scratch::new(Path::new("/dev/shm"))?;
    let home = Home {
        servers: own,
        build: args.machine.build()?.for_requests_of(run.size.checks_per_request)?,
        authority: args.authority.clone(),
        nodes: args.node.clone(),
        route: None,
        sites: run.size.geography.sites_among(&args.relay)?,
        disk: disk.path().to_owned(),
        memory: memory.path().to_owned(),
        logs: args.results.with_extension("logs"),
    };
    let servers = Servers::plan(&home, &run.size, &run.scenarios)?;
    let (noticeboard, cues) = servers.noticeboard();

    let mut load = connect(&args.load)?;
    send(&load, &Hello { run: run.clone(), share: args.share })?;
    let mut news = BufReader::new(load.try_clone()?);
    // When the news stops the cues do too, and a scenario that is under way fails.
    thread::spawn(
        move || while receive(&mut news).and_then(|news| noticeboard.tell(news)).is_ok() {},
    );
    let mut heart = load.try_clone()?;
    thread::spawn(move || {
        while heart.write_all(&[ALIVE]).is_ok() {
            thread::sleep(HEARTBEAT);
        }
    });

    play(args, &run, &servers, &cues, &load).inspect_err(|_| drop(load.write_all(&[FAILED])))?;
    // Other machines may still be recovering, and should not see this one vanish meanwhile.
    while cues.recv().is_ok() {}
    Ok(())
}

/// Writes the results after each scenario, so that they count even if this part is lost later.
fn play(
    args: &Args,
    run: &Run,
    servers: &Servers,
    cues: &Receiver<Cue>,
    mut load: &TcpStream,
) -> Result<()> {
    servers.start()?;
    let mut checks = Vec::new();
    for &scenario in &run.scenarios {
        load.write_all(&[READY])?;
        let mut seen = servers.play(scenario, cues, Upstream::default(), |_| Ok(()))?;
        for trace in &mut seen.traces {
            let (ahead, doubt) = time::compare(load.peer_addr()?)?;
            trace.align(ahead, doubt);
        }
        checks.push(seen);
        let part = Part::Servers(args.share, checks.clone());
        Results { run: run.clone(), part }.write(&args.results)?;
    }
    Ok(load.write_all(&[READY])?)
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
