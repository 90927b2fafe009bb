//! `inforce-lab bench load`: sends the changes, and tells the machines of servers what is in force.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use inforce_api::client::Client;
use parking_lot::Mutex;

use super::{Hello, Part, Results, Run, receive, send};
use crate::bench::Plan;
use crate::bench::load::{Load, Writes};
use crate::bench::news::{Audience, News};
use crate::bench::traffic::Traffic;

/// News goes out this often. A packet to every machine for every change would be more traffic
/// than the fleet's own.
const BETWEEN_BULLETINS: Duration = Duration::from_millis(10);

/// How long a machine may take to start its servers, or to get over a scenario.
const TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    plan: Plan,
    /// Where the machines of servers come to hear what is in force
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// The HTTP API of a node; once for each
    #[arg(long, required = true)]
    url: Vec<String>,
    /// Holds the API's bearer token
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// The authority that signed the API's certificates
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// Where to write this part's results
    #[arg(long, value_name = "FILE")]
    results: PathBuf,
}

/// All the news so far, encoded once. Each machine is sent it at its own pace.
#[derive(Default)]
struct Bulletin {
    bytes: Mutex<Vec<u8>>,
    is_complete: AtomicBool,
}

impl Audience for Bulletin {
    fn tell(&self, news: News) -> Result<()> {
        send(&mut *self.bytes.lock(), &news)
    }
}

impl Bulletin {
    fn deliver(&self, mut machine: &TcpStream) -> std::io::Result<()> {
        let mut sent = 0;
        loop {
            thread::sleep(BETWEEN_BULLETINS);
            let is_complete = self.is_complete.load(Ordering::Acquire);
            let fresh = self.bytes.lock()[sent..].to_vec();
            machine.write_all(&fresh)?;
            sent += fresh.len();
            if is_complete {
                return Ok(());
            }
        }
    }
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let (run, runtime) = (Run::new(&args.plan)?, crate::bench::runtime()?);
    inforce_files::raise_open_file_limit()?;
    let bulletin = Arc::new(Bulletin::default());
    let (connect, handle) = (|| client(args), runtime.handle().clone());
    let load = Load::new(&run.size, handle, connect, bulletin.clone(), Traffic::default())?;
    load.import()?;
    eprintln!("the grants are in force; waiting for {} servers", run.size.servers);
    let machines = gather(args.listen, &run)?;

    let writes = thread::scope(|scope| {
        for machine in &machines {
            // A machine that misses news never says that it is ready, which ends the run.
            scope.spawn(|| bulletin.deliver(machine));
        }
        let writes = play(&load, &run, &machines);
        bulletin.is_complete.store(true, Ordering::Release);
        writes
    })?;
    Results { run, part: Part::Load(writes) }.write(&args.results)
}

fn client(args: &Args) -> Result<Client> {
    let token = fs::read_to_string(&args.token_file).context("cannot read the token")?;
    let authority = args.ca_file.as_ref().map(fs::read).transpose();
    let authority = authority.context("cannot read the authority's certificate")?;
    Ok(Client::with_authority(&args.url, &token, authority.as_deref())?)
}

/// Listens only now that the grants are in force, so machines start their servers on connecting.
fn gather(listen: SocketAddr, run: &Run) -> Result<Vec<TcpStream>> {
    let listener =
        TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
    let (mut machines, mut shares) = (Vec::new(), Vec::new());
    while shares.iter().map(ExactSizeIterator::len).sum::<usize>() < run.size.servers {
        let (machine, _) = listener.accept()?;
        machine.set_nodelay(true)?;
        machine.set_read_timeout(Some(TIMEOUT))?;
        machine.set_write_timeout(Some(TIMEOUT))?;
        let hello: Hello = receive(&machine)?;
        run.ensure_same(&hello.run)?;
        machines.push(machine);
        shares.push(hello.servers);
    }
    run.ensure_whole(shares.into_iter())?;
    Ok(machines)
}

fn play(load: &Load, run: &Run, machines: &[TcpStream]) -> Result<Vec<Writes>> {
    let mut writes = Vec::new();
    for &scenario in &run.scenarios {
        await_ready(machines)?;
        eprintln!("playing {scenario}");
        writes.push(load.play(scenario)?);
    }
    await_ready(machines)?;
    Ok(writes)
}

fn await_ready(machines: &[TcpStream]) -> Result<()> {
    machines.iter().try_for_each(|mut machine| {
        let address = machine.peer_addr()?;
        machine.read_exact(&mut [0]).with_context(|| format!("lost the servers at {address}"))
    })
}
