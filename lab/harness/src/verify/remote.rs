//! `inforce-lab verify administer`: the writer alone, for a cluster on other machines.

use std::{fs, net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use inforce_api::client::Client;
use tokio::{net::TcpListener, time::sleep};

use crate::chance;
use crate::verify::{
    administrator::{Administrator, Load},
    clock::Clock,
    event_log::EventLog,
    notice::Publisher,
};

/// How long probes that are cut off have to hear that the run is over.
const SHUTDOWN_GRACE: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
#[group(id = "administer")]
pub(crate) struct Args {
    /// A node's HTTP API; repeat it for each node
    #[arg(long, required = true)]
    url: Vec<String>,
    /// Holds the bearer token
    #[arg(long)]
    token_file: PathBuf,
    /// The certificate authority of the nodes' HTTPS
    #[arg(long)]
    ca_file: Option<PathBuf>,
    /// Where probes connect, to be told what has been acknowledged
    #[arg(long)]
    listen: SocketAddr,
    /// The directory to record in
    #[arg(long)]
    records: PathBuf,
    /// How long to write
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Chooses the changes
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    load: Load,
}

pub(crate) async fn administer(args: Args) -> Result<()> {
    chance::seed(Some(args.seed));
    let token = fs::read_to_string(&args.token_file).context("cannot read the token")?;
    let authority = args.ca_file.map(fs::read).transpose().context("cannot read the authority")?;
    let client = Client::with_authority(&args.url, &token, authority.as_deref())?;
    let publisher = Publisher::start(args.load.wards, TcpListener::bind(args.listen).await?, None);
    let event_log = EventLog::create(&args.records)?;
    let administrator = Administrator::new(client, publisher, Clock::start(), event_log.clone());
    administrator.work(args.load, args.seed, false, sleep(args.duration)).await;
    event_log.finish()?;
    sleep(SHUTDOWN_GRACE).await;
    Ok(())
}
