//! Sites: where their relays are, and the lines that join them to the nodes.
//!
//! On one machine, a line is a set of proxies in the benchmark's own process. A site that is near,
//! and that no scenario cuts off, has none.

use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use inforce_faults::{Flow, Line, Network};
use inforce_link::NodeAddress;
use inforce_local::{Fleet, Router, site_name};
use inforce_protocol::SiteName;
use serde::{Deserialize, Serialize};

use crate::bench::board::SHARDS;
use crate::bench::clock::sleep_until;
use crate::bench::scenario::{Fault, Scenario, Victim};
use crate::bench::size::Size;

/// No connection outlives a cut of this length on a real line.
const BREAKS_CONNECTIONS: Duration = Duration::from_secs(15);

/// How a fleet is spread over sites.
#[derive(Clone, Debug, Default, PartialEq, clap::Args, Serialize, Deserialize)]
pub(crate) struct Geography {
    /// Sites among which the servers are dealt. With none, they use the nodes' own relays
    #[arg(long, default_value_t = 0)]
    pub sites: usize,
    /// Relays in each site. With 0, as for a build that has none, its servers dial the nodes
    #[arg(long, default_value_t = 2, default_value_if("separate_hosts", "true", "3"))]
    pub relays: usize,
    /// Each site has 3 relays, which count as being on separate hosts and so witness the time
    #[arg(long, requires = "sites")]
    #[serde(default)]
    pub separate_hosts: bool,
    /// Round trips from the sites to the nodes, which the sites take in turn
    #[arg(long, value_name = "TIME", value_delimiter = ',', requires = "sites")]
    #[arg(value_parser = humantime::parse_duration)]
    pub distances: Vec<Duration>,
    /// What the line to each site carries [default: any amount]
    #[arg(long, value_name = "MBIT/S", requires = "sites")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub line_mbit: Option<u32>,
    /// The round trip between any two nodes
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub node_distance: Option<Duration>,
}

/// What the servers of one site dial.
#[derive(Clone, Debug)]
pub(crate) struct Site {
    pub name: SiteName,
    /// A relay's address has the same form as a node's.
    pub relays: Vec<NodeAddress>,
    /// The proxies by which they reach the nodes, if there is a line.
    pub routes: Vec<NodeAddress>,
}

/// A relay that is running already, written `SITE/NAME=HOST:PORT`.
#[derive(Clone, Debug)]
pub(crate) struct RunningRelay(SiteName, NodeAddress);

impl FromStr for RunningRelay {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (site, relay) = text.split_once('/').context("it must be SITE/NAME=HOST:PORT")?;
        Ok(Self(site.parse()?, relay.parse()?))
    }
}

impl Geography {
    pub(crate) fn check(&self, servers: usize) -> Result<()> {
        ensure!(self.sites <= servers.min(SHARDS), "each of up to {SHARDS} sites needs a server");
        Ok(())
    }

    /// Each site has a block of servers, so that a machine of servers can lie in one site.
    pub(crate) fn site_of(&self, server: usize, servers: usize) -> Option<usize> {
        (self.sites > 0).then_some(server * self.sites / servers)
    }

    pub(crate) fn distance(&self, site: usize) -> Duration {
        self.distances.iter().cycle().nth(site).copied().unwrap_or_default()
    }

    pub(crate) fn has_relays(&self) -> bool {
        self.sites * self.relays > 0
    }

    /// Whether the sites' links to the nodes must run through proxies.
    pub(crate) fn has_lines(&self, size: &Size, scenarios: &[Scenario]) -> bool {
        let mut faults = scenarios.iter().flat_map(|scenario| scenario.faults(size));
        !self.distances.is_empty()
            || self.line_mbit.is_some()
            || faults.any(|fault| matches!(fault.victim, Victim::Site(_)))
    }

    /// Lays the lines of a fleet that has yet to start.
    pub(crate) fn lay(&self, network: &Network, nodes: usize) {
        for site in 0..self.sites {
            network.lay(Line::new(self.distance(site), self.line_mbit), self.members(site));
        }
        for node in 1..=nodes {
            let line = Line::new(self.node_distance.unwrap_or_default(), None);
            network.lay(line, [format!("node-{node}")]);
        }
    }

    /// The site's relays, and the name under which all its servers dial the nodes.
    fn members(&self, site: usize) -> Vec<String> {
        let relays = (1..=self.relays).map(|nth| format!("relay-{}", site * self.relays + nth));
        relays.chain([site_name(site).to_string()]).collect()
    }

    /// The sites of a fleet on this machine. `network` is given if they have lines.
    pub(crate) fn sites_of(&self, fleet: &Fleet, network: Option<&Network>) -> Result<Vec<Site>> {
        let site = |index| {
            let name = site_name(index);
            let relays = fleet.relays_of(index).iter();
            let relays = relays.map(|it| Ok(format!("{}={}", it.name, it.address).parse()?));
            let mut routes = Vec::new();
            if let Some(network) = network {
                for NodeAddress { name: node, address } in fleet.node_addresses() {
                    let proxy = network.route(name.as_str(), node.as_str(), address.parse()?)?;
                    routes.push(NodeAddress { name: node, address: proxy.to_string() });
                }
            }
            Ok(Site { name, relays: relays.collect::<Result<_>>()?, routes })
        };
        (0..self.sites).map(site).collect()
    }

    /// The sites of relays that run elsewhere, in the order in which they are first named.
    pub(crate) fn sites_among(&self, relays: &[RunningRelay]) -> Result<Vec<Site>> {
        let mut sites: Vec<Site> = Vec::new();
        for RunningRelay(name, relay) in relays.iter().cloned() {
            match sites.iter_mut().find(|site| site.name == name) {
                Some(site) => site.relays.push(relay),
                None => sites.push(Site { name, relays: vec![relay], routes: Vec::new() }),
            }
        }
        ensure!(sites.len() == self.sites, "--sites must count the sites that --relay names");
        Ok(sites)
    }

    /// Cuts a site off, and returns once the `fault` has ended.
    pub(crate) fn cut(&self, network: &Arc<Network>, site: usize, fault: &Fault, begin: Instant) {
        let members = self.members(site);
        sleep_until(begin + fault.at);
        members.iter().for_each(|member| network.set_around(member, Flow::Cut));
        sleep_until(begin + fault.at + fault.lasts);
        for member in &members {
            if fault.lasts >= BREAKS_CONNECTIONS {
                network.reset(member);
            }
            network.set_around(member, Flow::Open);
        }
    }
}
