//! One server: its workers, its agent unless their caches are private, and their command lines.

use std::fs;
use std::net::ToSocketAddrs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use inforce_faults::{Flow, Proxy};
use inforce_link::{Authority, Identity, NodeAddress};
use inforce_local::{Port, Process};

use super::Site;
use crate::bench::size::{Shape, Size};

/// With a quarter of the fleet down at random, 1 server in 65,000 has lost all of these.
const NEIGHBOURS: usize = 8;

pub(super) struct Server {
    pub agent: Option<Process>,
    pub workers: Vec<Process>,
    /// The tally of its first worker.
    pub first_tally: usize,
    pub data: PathBuf,
    /// One for each node, and only on a server that will be cut off.
    proxies: Vec<Proxy>,
}

impl Server {
    /// Makes the credentials and command lines of server `number`, and starts nothing.
    pub(super) fn plan(
        site: &Site,
        size: &Size,
        authority: &Authority,
        number: usize,
        proxied: bool,
        ports: &[Port],
    ) -> Result<Self> {
        let name = format!("server-{}", number + 1);
        let (tls, data) = (site.disk.join("tls").join(&name), site.disk.join("data").join(&name));
        authority.issue(&Identity::Cache(name.parse()?), Authority::DEFAULT_LIFETIME, &tls)?;
        fs::create_dir_all(&data)?;
        let proxies =
            site.nodes.iter().filter(|_| proxied).map(proxy).collect::<Result<Vec<_>>>()?;

        let mut leasing = vec![format!("--tls={}", tls.display())];
        let lease = size.lease.or(site.build.default_lease());
        leasing.extend(lease.map(|it| format!("--lease={}", humantime::format_duration(it))));
        leasing.extend(site.nodes.iter().map(|node| format!("--node={node}")));
        let routes = site.nodes.iter().zip(&proxies);
        leasing
            .extend(routes.map(|(node, via)| format!("--route={}={}", node.name, via.address())));

        let here = number - site.servers.start;
        let (agent, cache) = if size.shape == Shape::Private {
            (None, leasing)
        } else {
            let cache = format!("--cache={}", site.memory.join(&name).display());
            let own = ["agent".to_owned(), format!("--data={}", data.display()), cache.clone()];
            leasing.extend(ports.get(here).map(|port| format!("--http={}", port.address())));
            (
                Some(site.process(&site.build.inforce, &name, own.into_iter().chain(leasing))),
                vec![cache],
            )
        };
        let first_tally = here * size.workers;
        let tallies = first_tally..first_tally + size.workers;
        let flags = |tally| [cache.clone(), neighbours(ports, here, tally)].concat();
        let workers = tallies.map(|tally| worker(site, size, tally, &flags(tally))).collect();
        Ok(Self { agent, workers, first_tally, data, proxies })
    }

    pub(super) fn processes(&self) -> impl Iterator<Item = &Process> {
        self.agent.iter().chain(&self.workers)
    }

    pub(super) fn lease_holders(&self) -> &[Process] {
        if self.agent.is_some() { self.agent.as_slice() } else { &self.workers }
    }

    pub(super) fn set_flow(&self, flow: Flow) {
        assert!(!self.proxies.is_empty(), "a server that is cut off was planned with proxies");
        for proxy in &self.proxies {
            proxy.set_forward(flow);
            proxy.set_back(flow);
        }
    }
}

/// Servers spread evenly over the machine's, as if in other racks. Each worker begins with another,
/// so that they share a failed server's checks.
fn neighbours(ports: &[Port], here: usize, tally: usize) -> Vec<String> {
    let count = NEIGHBOURS.min(ports.len().saturating_sub(1));
    let step = |nth: usize| (1 + (tally + nth) % count) * ports.len() / (count + 1);
    let ports = (0..count).map(|nth| &ports[(here + step(nth)) % ports.len()]);
    ports.map(|port| format!("--fallback=http://{}", port.address())).collect()
}

fn worker(site: &Site, size: &Size, tally: usize, cache: &[String]) -> Process {
    let own = [
        "bench".to_owned(),
        "worker".to_owned(),
        format!("--board={}", site.memory.display()),
        format!("--tally={tally}"),
        format!("--tick={}", humantime::format_duration(size.tick)),
        format!("--seed={}", size.seed),
        format!("--grants={}", size.grants),
        format!("--rate={}", size.checks_per_second as f64 / size.all_workers() as f64),
    ];
    site.process(&site.build.worker, "workers", own.into_iter().chain(cache.iter().cloned()))
}

fn proxy(node: &NodeAddress) -> Result<Proxy> {
    let target = node.address.to_socket_addrs().ok().and_then(|mut found| found.next());
    Ok(Proxy::start(target.with_context(|| format!("cannot resolve {node}"))?)?)
}
