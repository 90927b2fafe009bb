//! `inforce agent`: one server's cache.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use inforce_agent::{Config, Http, Progress};
use inforce_enrol::Server;
use inforce_http::{Endpoint, Secret};
use inforce_link::Dialer;
use inforce_protocol::LeaseLength;
use tokio::sync::watch;

use super::cert::enrolment::Nodes;
use crate::https::Https;
use crate::member::Member;
use crate::output::Output;
use crate::service_account::ServiceAccount;
use crate::site::SiteFlags;
use crate::startup::{become_member, told_to_stop, wait_for_port};
use crate::times::lease_length;

/// Run one server's cache, which all its workers share
///
/// On SIGINT or SIGTERM it gives up its leases, so that it delays no write.
#[derive(clap::Args)]
#[command(after_help = "Example:
  inforce agent --tls tls/server-1 --data /var/lib/inforce --cache /dev/shm/inforce/cache \\
    --node node-1=10.0.0.1:7400 --node node-2=10.0.0.2:7400 --node node-3=10.0.0.3:7400")]
pub(crate) struct Args {
    #[command(flatten)]
    member: Member,
    /// The directory for its checkpoint, which no other agent may use.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Where workers find the cache. It should be in shared memory.
    #[arg(long, value_name = "PATH")]
    cache: PathBuf,
    #[command(flatten)]
    nodes: Nodes,
    #[command(flatten)]
    account: ServiceAccount,
    #[command(flatten)]
    site: SiteFlags,
    /// Fix the length of leases [default: it adapts, from 25ms up]
    #[arg(long, value_name = "TIME", value_parser = lease_length)]
    lease: Option<LeaseLength>,
    /// Share the download with servers that start without a checkpoint at the same time, by
    /// listening for them at IP:PORT.
    #[arg(long, value_name = "ADDR")]
    share: Option<SocketAddr>,
    /// Answer checks at IP:PORT or unix:PATH. Beyond loopback it needs a certificate and a token.
    #[arg(long, value_name = "ADDR")]
    http: Option<Endpoint>,
    #[command(flatten)]
    https: Https,
    /// A file that holds the bearer token that checks over HTTP must carry.
    #[arg(long, value_name = "FILE", requires = "http")]
    http_token_file: Option<PathBuf>,
    /// The URL of the nodes, for AuthZEN's discovery to give as the place of the searches.
    #[arg(long, value_name = "URL", requires = "http")]
    search_url: Option<String>,
    /// Record each check over HTTP in this directory, as JSON lines. Workers keep their own log.
    #[arg(long, value_name = "DIR")]
    decision_log: Option<PathBuf>,
    /// Show in /metrics what `inforce probe --report FILE` finds on this server.
    #[arg(long, value_name = "FILE", requires = "http")]
    probe_report: Option<PathBuf>,
}

pub(crate) async fn run(args: Args, output: Output) -> Result<()> {
    become_member(output)?;
    let Args { member, data, cache, nodes, lease, share, http, https, search_url, .. } = args;
    let (server, enrolment) = nodes.server(&member.tls)?;
    if let Some(token) = enrolment {
        server.enrol(&token).await?;
    } else if args.account.is_given() && !server.has_certificate() {
        args.account.certify(&server).await?;
    }
    let nodes = server.nodes.clone();
    let routes = server.routes.clone();
    let account = args.account;
    let renew = |progress| drop(tokio::spawn(keep_renewed(server, account, progress)));
    let stop = told_to_stop()?;
    let dialer = Dialer::new(member.credentials()?, routes);
    let token = args.http_token_file.as_deref().map(Secret::load).transpose()?;
    // A socket that was handed down keeps its port taken.
    if let Some(endpoint) = http.as_ref().filter(|_| std::env::var_os("LISTEN_FDS").is_none()) {
        wait_for_port(endpoint).await;
    }
    let http = http.map(|endpoint| Http {
        endpoint,
        tls: https.files(),
        token,
        search_url,
        decision_log: args.decision_log,
        probe_report: args.probe_report,
    });
    let site = args.site.site();
    let config =
        Config { dialer, nodes, site, lease, clock: member.clock, cache, data, share, http };
    Ok(inforce_agent::run(config, renew, stop).await?)
}

/// Renews at the nodes that the cache knows of, since all that the flags name may have been replaced.
async fn keep_renewed(
    server: Server,
    account: ServiceAccount,
    progress: watch::Receiver<Progress>,
) -> Infallible {
    let renew = || async {
        let known = progress.borrow().nodes.clone();
        let nodes = if known.is_empty() { server.nodes.clone() } else { known };
        account.certify(&Server { nodes, ..server.clone() }).await
    };
    inforce_enrol::keep_renewed(&server, renew).await
}
