//! `inforce doctor`: looks for what would keep a member from working on this machine.

mod machine;
mod pauses;
mod proofs;

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use inforce_api::{CacheState, NodeState, RelayState};
use inforce_link::{Credentials, Dialer, Identity, KEY_FILE, NodeAddress, Purpose};
use inforce_protocol::SiteName;
use inforce_worker::{Cache, ClockSetting, Demand};
use jiff::{SignedDuration, Timestamp};
use serde::Serialize;

pub(super) use self::pauses::QUICKER_CLOCK;
pub(super) use self::proofs::NEARER_PROOF;
use super::cert::Summary;
use crate::connection::Connection;
use crate::output::{Output, count, table, word};

const RENEW_WITHIN: SignedDuration = SignedDuration::from_hours(30 * 24);

/// A handshake takes 3 round trips. Beyond this, a server's leases would not cover its own.
const NEAR_RELAY: Duration = Duration::from_millis(100);

/// Check this machine's clock, memory, limits and certificates, and that it reaches its peers
///
/// Give it the flags, variables or config file of the member that runs here. It exits with 1 if
/// anything fails; warnings do not count.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  inforce doctor --cluster demo
  inforce doctor --tls tls/web-17 --cache /dev/shm/inforce/cache --node node-1=10.0.0.1:7400")]
pub(crate) struct Args {
    /// A member's credentials.
    #[arg(long, value_name = "DIR")]
    tls: Option<PathBuf>,
    /// The region that this server's agent keeps, or will.
    #[arg(long, value_name = "PATH")]
    cache: Option<PathBuf>,
    /// Nodes to dial with those credentials.
    #[arg(long = "node", value_name = "NAME=ADDR", value_delimiter = ',')]
    nodes: Vec<NodeAddress>,
    /// The same, as a node's own flags name them.
    #[arg(long = "peer", value_name = "NAME=ADDR", value_delimiter = ',')]
    peers: Vec<NodeAddress>,
    /// This server's site.
    #[arg(long, value_name = "SITE", requires = "relays")]
    site: Option<SiteName>,
    /// The relays of that site, to dial too.
    #[arg(long = "relay", value_name = "NAME=ADDR", value_delimiter = ',', requires = "site")]
    relays: Vec<NodeAddress>,
    /// Dial a node at another address than its own.
    #[arg(long = "route", value_name = "NAME=ADDR", value_delimiter = ',')]
    routes: Vec<NodeAddress>,
    /// The member's --clock. A running agent's is read from its cache instead.
    #[arg(long, value_name = "auto|steady|none", default_value_t)]
    clock: ClockSetting,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Grade {
    Ok,
    Warning,
    Failed,
}

/// A grade, and what led to it or what to do about it.
type Verdict = Result<(Grade, String)>;

#[derive(Serialize)]
struct Finding {
    check: String,
    result: Grade,
    detail: String,
}

impl Finding {
    fn new(check: impl ToString, verdict: Verdict) -> Self {
        let (result, detail) =
            verdict.unwrap_or_else(|error| (Grade::Failed, format!("{error:#}")));
        Self { check: check.to_string(), result, detail }
    }
}

pub(crate) async fn run(mut args: Args, output: Output) -> Result<()> {
    args.nodes.append(&mut args.peers);
    args.stand_in_for_first_server()?;
    let mut findings = vec![
        Finding::new("clock", machine::clock()),
        Finding::new("pauses", Ok(pauses::examine(args.clock, args.cache.as_deref()))),
        Finding::new("shared memory", machine::shared_memory(args.cache.as_deref())),
        Finding::new("open files", Ok(machine::open_files())),
    ];
    let proof = args.cache.as_deref().and_then(pauses::examine_proof);
    findings.extend(proof.map(|verdict| Finding::new("proof", Ok(verdict))));
    findings.extend(args.tls.iter().map(|tls| Finding::new("certificate", certificate(tls))));
    let dials =
        args.nodes.iter().map(async |node| Finding::new(node.name, dial(&args, node).await));
    findings.extend(join_all(dials).await);
    if let Some(site) = args.site {
        let dial =
            async |it: &NodeAddress| Finding::new(it.name, dial_relay(&args, site, it).await);
        findings.extend(join_all(args.relays.iter().map(dial)).await);
    }
    findings.extend(args.cache.iter().map(|path| Finding::new("cache", cache(path))));
    if args.connection.is_given() {
        findings.push(Finding::new("cluster", cluster(&args.connection).await));
    }
    let rows = findings.iter().map(|it| [it.check.clone(), word(it.result), it.detail.clone()]);
    output.show(&findings, table(["CHECK", "RESULT", "DETAIL"], rows))?;
    let failed = findings.iter().filter(|finding| finding.result == Grade::Failed).count();
    ensure!(failed == 0, "{} failed", count(failed, "check"));
    Ok(())
}

impl Args {
    fn dialer(&self) -> Result<Dialer> {
        let Some(tls) = &self.tls else { anyhow::bail!("give --tls to dial it with") };
        Ok(Dialer::new(Credentials::load(tls)?, self.routes.clone()))
    }

    /// With `--cluster`, whatever was not given is taken from its first server.
    fn stand_in_for_first_server(&mut self) -> Result<()> {
        let Some(cluster) = self.connection.cluster_file()? else { return Ok(()) };
        let Some(server) = cluster.servers.into_iter().next() else { return Ok(()) };
        self.tls.get_or_insert(server.tls);
        self.cache = self.cache.take().or(server.cache);
        if self.nodes.is_empty() {
            self.nodes = cluster.nodes.iter().filter_map(|node| node.node_address()).collect();
            self.site = self.site.or(server.site);
        }
        if self.relays.is_empty() {
            let own = cluster.relays.iter().filter(|relay| relay.site == self.site);
            self.relays = own.filter_map(|relay| relay.node_address()).collect();
        }
        Ok(())
    }
}

fn certificate(tls: &Path) -> Verdict {
    let summary = Summary::of(tls)?;
    let left = summary.expires_at.duration_since(Timestamp::now());
    ensure!(left.is_positive(), "{summary}: it has expired; run `inforce cert renew`");
    let key = tls.join(KEY_FILE);
    let is_public = key.metadata()?.permissions().mode() & 0o007 != 0;
    ensure!(!is_public, "every user can read {}: chmod 600 it, and renew it", key.display());
    Ok(if left < RENEW_WITHIN {
        (Grade::Warning, format!("{summary}: run `inforce cert renew` soon"))
    } else {
        (Grade::Ok, summary.to_string())
    })
}

async fn dial(args: &Args, node: &NodeAddress) -> Verdict {
    let dialer = args.dialer()?;
    let purpose = match dialer.identity() {
        Identity::Cache(_) => Purpose::Lease,
        Identity::Relay { .. } => Purpose::Feed,
        _ => Purpose::Operate,
    };
    let started = Instant::now();
    let link = dialer.dial(node, purpose).await;
    link.map_err(|error| anyhow::anyhow!("at {}: {error}", node.address))?;
    Ok((Grade::Ok, format!("proved its name at {} in {:.0?}", node.address, started.elapsed())))
}

async fn dial_relay(args: &Args, site: SiteName, relay: &NodeAddress) -> Verdict {
    let NodeAddress { name, address } = relay;
    let dialer = args.dialer()?;
    let started = Instant::now();
    let link = dialer.dial_relay(name.as_str().parse()?, site, address, Purpose::Lease).await;
    link.map_err(|error| anyhow::anyhow!("at {address}, as a relay of {site}: {error}"))?;
    let took = started.elapsed();
    let proof = format!("proved its name and its site at {address} in {took:.0?}");
    Ok(if took > NEAR_RELAY {
        (Grade::Warning, format!("{proof}: if it is that far away, checks here wait for it"))
    } else {
        (Grade::Ok, proof)
    })
}

fn cache(path: &Path) -> Verdict {
    let token = Cache::open(path).check_many(&[], &mut [], Demand::default())?.token;
    Ok((Grade::Ok, format!("answers from position {}", token.position)))
}

async fn cluster(connection: &Connection) -> Verdict {
    let status = connection.client()?.status().await?;
    if let Some(outage) = status.outage {
        anyhow::bail!("{} See `inforce status`.", outage.summary);
    }
    let Some(leader) = status.leader else { anyhow::bail!("no leader; see `inforce status`") };
    let serving = status.nodes.iter().filter(|node| node.state == NodeState::Serving).count();
    let current = status.caches.iter().filter(|cache| cache.state == CacheState::Current).count();
    let nodes = status.nodes.len();
    let caches = status.caches.len();
    let mut is_whole = (serving, current) == (nodes, caches);
    let mut detail =
        format!("{leader} leads; {serving}/{nodes} nodes serve, {current}/{caches} caches current");
    let apart = Vec::from_iter(status.relays.iter().filter(|relay| relay.site.is_some()));
    if !apart.is_empty() {
        let current = apart.iter().filter(|relay| relay.state == RelayState::Current).count();
        is_whole &= current == apart.len();
        detail += &format!(", {current}/{} relays of sites current", apart.len());
    }
    if status.two_histories.is_some() {
        is_whole = false;
        detail += "; some servers refuse, since they know of another history: see `inforce status`";
    }
    for node in status.nodes.iter().filter(|it| !it.voter) {
        is_whole = false;
        detail += &format!("; a change of the roster is unfinished for {}", node.name);
    }
    if status.sealed {
        is_whole = false;
        detail += "; the cluster is sealed, and takes no change";
    }
    Ok((if is_whole { Grade::Ok } else { Grade::Warning }, detail))
}
