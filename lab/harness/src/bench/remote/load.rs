//! `inforce-lab bench load`: sends the changes, and tells the machines of servers what is in force.

use std::fs;
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use inforce_api::client::Client;
use parking_lot::Mutex;

use super::machines::{Machine, Machines};
use super::{LoadResults, Part, Results, Run, send, time};
use crate::bench::Plan;
use crate::bench::load::{Load, Writes};
use crate::bench::news::{Audience, News};
use crate::bench::report::Cause;
use crate::bench::traffic::Traffic;

/// News goes out this often. A packet to every machine for every change would be more traffic
/// than the fleet's own.
const BETWEEN_BULLETINS: Duration = Duration::from_millis(10);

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
    /// Go on without a machine that is silent for this long, or this late after the one before it
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = humantime::parse_duration)]
    patience: Duration,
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
    let run = Run::new(&args.plan)?;
    let runtime = crate::bench::runtime()?;
    inforce_files::raise_open_file_limit()?;
    let bulletin = Arc::new(Bulletin::default());
    let connect = || client(args);
    let handle = runtime.handle().clone();
    let load = Load::new(&run.size, handle, connect, bulletin.clone(), Traffic::default())?;
    load.import()?;
    eprintln!("the grants are in force; waiting for {} servers", run.size.servers);
    if run.size.trace {
        time::serve(args.listen)?;
    }
    // Only now does it listen, so machines can start their servers as soon as they connect.
    let Machines { present, absent } = Machines::gather(args.listen, &run, args.patience)?;
    let mut losses: Vec<_> = absent.iter().map(|it| it.loss(&run.size, Cause::NeverCame)).collect();
    losses.iter().for_each(|loss| eprintln!("{loss}"));

    let began = Instant::now();
    let writes = thread::scope(|scope| {
        let mut watchers = Vec::new();
        let mut readiness = Vec::new();
        for machine in &present {
            let (ready, is_ready) = mpsc::channel();
            let run = &run;
            // A machine that misses news is lost, which its watcher notices.
            scope.spawn(|| bulletin.deliver(&machine.stream));
            watchers.push(scope.spawn(move || machine.watch(run, began, &ready)));
            readiness.push(is_ready);
        }
        let writes = play(&load, &run, &readiness);
        bulletin.is_complete.store(true, Ordering::Release);
        // If the load has failed, this ends the machines' waits and their watchers.
        present.iter().filter(|_| writes.is_err()).for_each(Machine::cut_off);
        losses.extend(watchers.into_iter().filter_map(|it| it.join().expect("it does not panic")));
        writes
    })?;
    let present = present.iter().map(|machine| machine.share).collect();
    Results { run, part: Part::Load(LoadResults { writes, present, losses }) }.write(&args.results)
}

fn client(args: &Args) -> Result<Client> {
    let token = fs::read_to_string(&args.token_file).context("cannot read the token")?;
    let authority = args.ca_file.as_ref().map(fs::read).transpose();
    let authority = authority.context("cannot read the authority's certificate")?;
    Ok(Client::with_authority(&args.url, &token, authority.as_deref())?)
}

fn play(load: &Load, run: &Run, readiness: &[Receiver<()>]) -> Result<Vec<Writes>> {
    let mut writes = Vec::new();
    for &scenario in &run.scenarios {
        await_ready(readiness)?;
        eprintln!("playing {scenario}");
        writes.push(load.play(scenario)?);
    }
    await_ready(readiness)?;
    Ok(writes)
}

/// Returns once each machine is ready or lost.
fn await_ready(readiness: &[Receiver<()>]) -> Result<()> {
    let left = readiness.iter().filter(|machine| machine.recv().is_ok()).count();
    ensure!(left > 0, "every machine is lost");
    Ok(())
}
