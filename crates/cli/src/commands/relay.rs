//! `inforce relay`: one of a site's relays.

use std::net::SocketAddr;
use std::num::NonZeroUsize;

use anyhow::{Result, anyhow};
use inforce_http::Endpoint;
use inforce_link::{Dialer, NodeAddress, Placement};
use inforce_relay::apart::Config;

use crate::failure::BadInput;
use crate::https::Https;
use crate::member::{Granting, Member};
use crate::output::Output;
use crate::startup::{become_member, go_first, reserve_open_files, told_to_stop, wait_for_port};

/// Run one of a site's relays, which gives the servers there their leases and changes
///
/// Every node has a relay inside it, so only a large or distant site needs these. Run 2 or more there.
/// On SIGINT or SIGTERM it sends its servers to another first, so that no check is refused.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce relay --tls tls/relay-1 --listen 0.0.0.0:7400 --http 127.0.0.1:7403 \\
    --node node-1=10.0.0.1:7400 --node node-2=10.0.0.2:7400 --node node-3=10.0.0.3:7400")]
pub(crate) struct Args {
    #[command(flatten)]
    member: Member,
    /// Where the site's servers reach it.
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// A node. The log names any that are left out.
    #[arg(long = "node", value_name = "NAME=ADDR", value_delimiter = ',', required = true)]
    nodes: Vec<NodeAddress>,
    /// Dial a node at another address than its own.
    #[arg(long = "route", value_name = "NAME=ADDR", value_delimiter = ',')]
    routes: Vec<NodeAddress>,
    #[command(flatten)]
    granting: Granting,
    /// Refuse to start unless its certificate gives this answer to `inforce setup --separate-hosts`.
    #[arg(long, value_name = "true|false")]
    expect_separate_host: Option<bool>,
    /// The most threads that serve caches [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Serve /healthz, /readyz and /metrics at IP:PORT or unix:PATH. Beyond loopback it needs
    /// --http-cert.
    #[arg(long, value_name = "ADDR")]
    http: Option<Endpoint>,
    #[command(flatten)]
    https: Https,
}

/// For handshakes and snapshots. Leases, ranges and turns have threads of their own.
const MAX_THREADS: usize = 8;

pub(crate) fn run(args: Args, output: Output) -> Result<()> {
    become_member(output)?;
    reserve_open_files();
    go_first();
    let cores = std::thread::available_parallelism()?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(cores.get().min(MAX_THREADS))
        .thread_name("arrivals")
        .enable_all()
        .build()?;
    let ended = runtime.block_on(serve(args, cores));
    // Its copy of the state is of no more use, and nothing else needs tidying.
    runtime.shutdown_background();
    ended
}

async fn serve(args: Args, cores: NonZeroUsize) -> Result<()> {
    let Args { member, listen, nodes, routes, granting, threads, http, https, .. } = args;
    let stop = told_to_stop()?;
    let dialer = Dialer::new(member.credentials()?, routes);
    let is_separate = dialer.credentials().placement() == Placement::Separate;
    if args.expect_separate_host.is_some_and(|it| it != is_separate) {
        let says = if is_separate { "says" } else { "does not say" };
        let advice =
            "give `inforce setup --separate-hosts` the same answer, and copy the certificate";
        let error = anyhow!("its certificate {says} that it has a host to itself: {advice}");
        return Err(error.context(BadInput));
    }
    for endpoint in http.iter().chain([&Endpoint::Tcp(listen)]) {
        wait_for_port(endpoint).await;
    }
    let config = Config {
        dialer,
        nodes,
        listen,
        clock: member.clock,
        longest_lease: granting.longest_lease(),
        caches_per_server: granting.caches_per_server,
        threads: threads.unwrap_or(cores),
        http: http.map(|endpoint| (endpoint, https.files())),
    };
    Ok(inforce_relay::apart::run(config, stop).await?)
}
