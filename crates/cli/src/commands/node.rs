//! `inforce node`: one member of the log.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use inforce_console::{OidcClient, Settings};
use inforce_http::{Endpoint, Listener, Secret};
use inforce_link::NodeAddress;
use inforce_node::http::{self, Access, Provider, ProviderConfig, ServiceAccounts, Spans};
use inforce_node::{Config, Node};
use rustix::fs::Mode;
use tokio::time::timeout;

use crate::https::Https;
use crate::member::{Granting, Member};
use crate::output::Output;
use crate::startup::{
    become_member, go_first, purge_in_the_background, reserve_open_files, start_again,
    told_to_stop, wait_for_port,
};
use crate::watermarks;

/// Run one log node
///
/// A new cluster's nodes wait for `inforce init`. A node whose disk is empty, old or damaged repairs
/// it from the others by itself.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce node --tls tls/node-1 --data /var/lib/inforce --listen 0.0.0.0:7400 \\
    --http 127.0.0.1:7401 --token-file root.token \\
    --peer node-2=10.0.0.2:7400 --peer node-3=10.0.0.3:7400")]
pub(crate) struct Args {
    #[command(flatten)]
    member: Member,
    /// The directory for its log, snapshots and audit trail.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// A directory on a tmpfs that outlives the process, where the node notes how far its disk has
    /// come. Keep it the same until the machine reboots [default: /dev/shm/inforce-watermarks-UID]
    #[arg(long, value_name = "DIR")]
    watermark_dir: Option<PathBuf>,
    /// Where other nodes, relays and caches reach it.
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// Another node, to be asked when the disk knows of none.
    #[arg(long = "peer", value_name = "NAME=ADDR", value_delimiter = ',')]
    peers: Vec<NodeAddress>,
    /// Dial a node at another address than its own.
    #[arg(long = "route", value_name = "NAME=ADDR", value_delimiter = ',')]
    routes: Vec<NodeAddress>,
    /// Take a snapshot, and shorten the log, after this many entries.
    #[arg(long, value_name = "N")]
    snapshot_every: Option<NonZeroU64>,
    /// Let nobody, root included, trim a younger entry of the audit trail. Set it alike on all nodes.
    #[arg(long, value_name = "TIME", default_value = "366d", value_parser = humantime::parse_duration)]
    audit_min_retention: Duration,
    /// How long the certificates last that it issues to enrolled servers.
    #[arg(long, value_name = "TIME", default_value = "90d", value_parser = humantime::parse_duration)]
    certificate_lifetime: Duration,
    /// How long after the last node or relay was upgraded they can still go back, if a server has an
    /// older agent or private cache. Once none has, that ends within seconds.
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = humantime::parse_duration)]
    upgrade_trial: Duration,
    #[command(flatten)]
    granting: Granting,
    /// Where administrators reach it. Beyond loopback it needs --http-cert.
    #[arg(long, value_name = "ADDR")]
    http: Endpoint,
    #[command(flatten)]
    https: Https,
    #[command(flatten)]
    admission: Admission,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Who may administer", about = None, long_about = None)]
struct Admission {
    /// A file that holds the root token, which has every right.
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// Also accept access tokens from this OpenID Connect provider, for names that `inforce admin`
    /// appointed.
    #[arg(long, value_name = "URL", requires = "oidc_audience")]
    oidc_issuer: Option<String>,
    /// The audience that its tokens must be for.
    #[arg(long, value_name = "TEXT", requires = "oidc_issuer")]
    oidc_audience: Option<String>,
    /// The claim that names the administrator. Choose one that users cannot set for themselves.
    #[arg(long, value_name = "CLAIM", default_value = "sub")]
    oidc_name_claim: String,
    /// Let the console sign people in at that provider, as the public client with this id.
    #[arg(long, value_name = "ID", requires = "oidc_issuer")]
    oidc_client_id: Option<String>,
    /// What else the console must send to get a token for the audience: `scope`, `resource` or
    /// `audience`, as the provider wants.
    #[arg(long = "oidc-parameter", value_name = "NAME=VALUE", value_parser = parameter)]
    oidc_parameters: Vec<(String, String)>,
    /// Let the pods of the Kubernetes service accounts in this JSON file enrol. It is read again
    /// whenever it changes.
    #[arg(long, value_name = "FILE")]
    service_accounts: Option<PathBuf>,
    /// Sign out of the console whoever does nothing there for this long.
    #[arg(long, value_name = "TIME", default_value = "15m", value_parser = humantime::parse_duration)]
    console_idle_timeout: Duration,
    /// The requests that each administrator but root may send a second, with bursts of 10 times that.
    #[arg(long, value_name = "N", default_value = "5000")]
    requests_per_second: NonZeroU32,
    /// Record exports, questions and failed sign-ins in this directory, as JSON lines.
    #[arg(long, value_name = "DIR")]
    decision_log: Option<PathBuf>,
}

fn parameter(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    Ok((name.into(), value.into()))
}

impl Admission {
    fn console(&self) -> Settings {
        let client = self.oidc_issuer.clone().zip(self.oidc_client_id.clone());
        let parameters = self.oidc_parameters.clone();
        Settings {
            idle_timeout_ms: self.console_idle_timeout.as_millis() as u64,
            provider: client.map(|(issuer, client_id)| OidcClient {
                issuer,
                client_id,
                parameters,
            }),
        }
    }

    fn load(self) -> Result<Access> {
        let Self { oidc_name_claim: name_claim, requests_per_second, decision_log, .. } = self;
        let provider = self.oidc_issuer.zip(self.oidc_audience).map(|(issuer, audience)| {
            Provider::new(ProviderConfig { issuer, audience, name_claim })
        });
        let root = Secret::load(&self.token_file)?;
        let provider = provider.transpose()?;
        let service_accounts = self.service_accounts.map(ServiceAccounts::open).transpose()?;
        Ok(Access { root, provider, service_accounts, requests_per_second, decision_log })
    }
}

pub(crate) fn run(args: Args, output: Output) -> Result<()> {
    let heir = inforce_index::appoint_heir();
    become_member(output)?;
    if let Err(error) = heir {
        tracing::info!(%error, "no second process may share the memory, so a crash will be noticed later");
    }
    reserve_open_files();
    purge_in_the_background()?;
    // The log's library makes its files by the umask, and they hold names.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    let niceness = rustix::process::getpriority_process(None)?;
    // Before the priority is raised, so that the exporter's threads give way to the node's.
    let spans = Spans::from_env();
    go_first();
    let threads = std::thread::available_parallelism()?.get().min(MAX_THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads)
        .on_thread_park(inforce_index::recycle_on_this_thread)
        .enable_all()
        .build()?;
    let ended = runtime.block_on(serve(args, spans.clone()));
    spans.into_iter().for_each(Spans::finish);
    inforce_worker::flush_decision_logs();
    // Whatever is still running is cut short as a crash would, which the log is built for.
    std::mem::forget(runtime);
    if ended? == Ending::Reverted {
        _ = rustix::process::setpriority_process(None, niceness);
        return Err(start_again().into());
    }
    Ok(())
}

#[derive(PartialEq)]
enum Ending {
    Stopped,
    Reverted,
}

/// For HTTP and the log. Leases and feeds have threads of their own.
const MAX_THREADS: usize = 4;

/// A stopping leader spares the writers an election, unless that takes as long as one.
const HAND_OVER_TIMEOUT: Duration = Duration::from_millis(500);

/// The log notes that this stop is no crash (S1), unless its disk hangs.
const STOP_TIMEOUT: Duration = Duration::from_millis(500);

async fn serve(args: Args, spans: Option<Spans>) -> Result<Ending> {
    let Args {
        member, data, listen, peers, routes, snapshot_every, http, https, admission, ..
    } = args;
    let stop = told_to_stop()?;
    let credentials = member.credentials()?;
    let console = inforce_console::router(admission.console())?;
    let access = admission.load()?;
    wait_for_port(&http).await;
    wait_for_port(&Endpoint::Tcp(listen)).await;
    let listener = Listener::bind(&http, https.files())?;
    let min_retention = args.audit_min_retention;
    let watermark =
        watermarks::place(args.watermark_dir.as_deref(), &member.tls, credentials.identity())?;
    let config = Config {
        credentials,
        data: data.clone(),
        watermark: watermark.clone(),
        clock: member.clock,
        listen,
        peers,
        routes,
        snapshot_every,
        min_retention,
        certificate_lifetime: args.certificate_lifetime,
        caches_per_server: args.granting.caches_per_server,
        longest_lease: args.granting.longest_lease(),
        upgrade_trial: args.upgrade_trial,
    };
    let node = Node::start(config)?;
    tracing::info!(node = %node.name(), %listen, %http, "the node has started");
    // On a thread of its own, which answers probes while the runtime is busy with a burst.
    let serving = http::serve(listener, node.clone(), access, spans, console);
    let runtime = tokio::runtime::Handle::current();
    std::thread::Builder::new()
        .name("http-lobby".into())
        .spawn(move || runtime.block_on(serving))?;
    tokio::select! {
        () = stop => {}
        () = node.may_be_reverted() => {
            tracing::warn!("this machine may have been put back to a snapshot: starting again");
            _ = timeout(STOP_TIMEOUT, node.log().stop()).await;
            inforce_log::forget_boot(&data, watermark.as_deref())?;
            return Ok(Ending::Reverted);
        }
        error = node.stopped() => return Err(error.into()),
    }
    let hand_over = async {
        if node.log().status().leader == Some(node.name()) {
            _ = timeout(HAND_OVER_TIMEOUT, node.log().hand_over_leadership(node.name())).await;
        }
    };
    node.log().secure_snapshot().await;
    tokio::join!(node.leave(), hand_over);
    _ = timeout(STOP_TIMEOUT, node.log().stop()).await;
    Ok(Ending::Stopped)
}
