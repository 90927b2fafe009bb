//! One server: its workers, its agent unless their caches are private, and their command lines.

use std::fs;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::PathBuf;

use anyhow::{Context, Result};
use inforce_faults::{Flow, Proxy};
use inforce_link::{Authority, Identity, NodeAddress};
use inforce_local::{Port, Process};

use super::Home;
use crate::bench::board::Shards;
use crate::bench::sites::Site;
use crate::bench::size::{Shape, Size};
use crate::binaries::Build;

/// With a quarter of the fleet down at random, 1 server in 65,000 has lost all of these.
const NEIGHBOURS: usize = 8;

pub(super) struct Server {
    pub agent: Option<Process>,
    pub workers: Vec<Process>,
    /// The tally of its first worker.
    pub first_tally: usize,
    pub data: PathBuf,
    /// One for each node and each of its relays, and only on a server that will be cut off.
    proxies: Vec<Proxy>,
    /// Where its agent shares a download, if it does.
    _share: Option<Port>,
}

impl Server {
    /// Makes the credentials and command lines of server `number`, and starts nothing.
    pub(super) fn plan(
        home: &Home,
        size: &Size,
        authority: &Authority,
        number: usize,
        proxied: bool,
        ports: &[Port],
    ) -> Result<Self> {
        let name = format!("server-{}", number + 1);
        let tls = home.disk.join("tls").join(&name);
        let data = home.disk.join("data").join(&name);
        authority.issue(&Identity::Cache(name.parse()?), Authority::DEFAULT_LIFETIME, &tls)?;
        fs::create_dir_all(&data)?;
        let mut leasing = vec![format!("--tls={}", tls.display())];
        leasing.extend(size.lease.map(|it| format!("--lease={}", humantime::format_duration(it))));
        let site = size.site_of(number);
        let proxies = dial(home, site.map(|it| &home.sites[it]), proxied, &mut leasing)?;

        let share = size.share.then(Port::any).transpose()?;
        if let Some(port) = &share {
            let address = SocketAddr::new(own_address(&home.nodes[0])?, port.address().port());
            leasing.push(format!("--share={address}"));
        }

        let here = number - home.servers.start;
        let (agent, cache) = if size.shape == Shape::Private {
            (None, leasing)
        } else {
            let cache = format!("--cache={}", home.region(number).display());
            let own = ["agent".to_owned(), format!("--data={}", data.display()), cache.clone()];
            leasing.extend(ports.get(here).map(|port| format!("--http={}", port.address())));
            (
                Some(home.process(
                    size,
                    &home.build.inforce,
                    &name,
                    own.into_iter().chain(leasing),
                )),
                vec![cache],
            )
        };
        let first_tally = here * size.workers;
        let tallies = first_tally..first_tally + size.workers;
        // Only the workers of a build that has relays know this flag.
        let shard = |tally| {
            let is_on_bad_host = size.is_on_bad_host(number);
            let shard = Shards::of(size).for_worker(tally, site.unwrap_or(0), is_on_bad_host);
            let is_needed = size.geography.has_relays() || size.stalls.is_some();
            Vec::from_iter(is_needed.then(|| format!("--shard={shard}")))
        };
        let flags = |tally| [cache.clone(), neighbours(ports, here, tally), shard(tally)].concat();
        let workers = tallies.map(|tally| worker(home, size, tally, &flags(tally))).collect();
        Ok(Self { agent, workers, first_tally, data, proxies, _share: share })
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

/// Adds the `flags` that say whom a server dials, and returns the proxies if it is `proxied`.
fn dial(
    home: &Home,
    site: Option<&Site>,
    proxied: bool,
    flags: &mut Vec<String>,
) -> Result<Vec<Proxy>> {
    let mut proxies = Vec::new();
    let mut via = |peer: &NodeAddress| {
        if !proxied {
            return anyhow::Ok(peer.to_string());
        }
        let proxy = Proxy::start(resolve(peer)?)?;
        let route = format!("{}={}", peer.name, proxy.address());
        proxies.push(proxy);
        Ok(route)
    };
    for node in &home.nodes {
        let mut routes = site.into_iter().flat_map(|it| &it.routes).chain(&home.route);
        let route = via(routes.find(|route| route.name == node.name).unwrap_or(node))?;
        flags.push(format!("--node={node}"));
        flags.extend((route != node.to_string()).then(|| format!("--route={route}")));
    }
    if let Some(site) = site.filter(|site| !site.relays.is_empty()) {
        flags.push(format!("--site={}", site.name));
        for relay in &site.relays {
            flags.push(format!("--relay={}", via(relay)?));
        }
    }
    Ok(proxies)
}

/// Servers spread evenly over the machine's, as if in other racks. Each worker begins with another,
/// so that they share a failed server's checks.
fn neighbours(ports: &[Port], here: usize, tally: usize) -> Vec<String> {
    let count = NEIGHBOURS.min(ports.len().saturating_sub(1));
    let step = |nth: usize| (1 + (tally + nth) % count) * ports.len() / (count + 1);
    let ports = (0..count).map(|nth| &ports[(here + step(nth)) % ports.len()]);
    ports.map(|port| format!("--fallback=http://{}", port.address())).collect()
}

fn worker(home: &Home, size: &Size, tally: usize, cache: &[String]) -> Process {
    let own = [
        "bench".to_owned(),
        "worker".to_owned(),
        format!("--board={}", home.memory.display()),
        format!("--tally={tally}"),
        format!("--tick={}", humantime::format_duration(size.tick)),
        format!("--seed={}", size.seed),
        format!("--grants={}", size.grants),
        format!("--rate={}", size.checks_per_second as f64 / size.all_workers() as f64),
    ];
    let together = size.checks_per_request;
    let together = (together > 1).then(|| format!("{}={together}", Build::REQUESTS_FLAG));
    let args = own.into_iter().chain(together).chain(cache.iter().cloned());
    home.process(size, &home.build.worker, "workers", args)
}

/// The address from which this machine reaches `node`. Other servers can reach it there too.
fn own_address(node: &NodeAddress) -> Result<IpAddr> {
    let node = resolve(node)?;
    let socket = UdpSocket::bind(if node.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    // This only chooses a route, and sends nothing.
    socket.connect(node)?;
    Ok(socket.local_addr()?.ip())
}

fn resolve(node: &NodeAddress) -> Result<SocketAddr> {
    let found = node.address.to_socket_addrs().ok().and_then(|mut found| found.next());
    found.with_context(|| format!("cannot resolve {node}"))
}
