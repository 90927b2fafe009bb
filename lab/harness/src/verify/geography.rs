//! Where the members of a run are: which server is in which site, and how long the lines are.

use std::time::Duration;

use anyhow::{Result, ensure};
use inforce_faults::{Line, Network};

use crate::verify::testbed::WIRED_SERVERS;

/// A write goes to the leader, is committed, reaches the relays in other nodes, and is vouched for.
const CROSSINGS_AMONG_NODES: u32 = 4;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Geography {
    /// Sites of 2 relays each. The servers are dealt among the nodes' own relays and these
    #[arg(long, default_value_t = 0)]
    pub(crate) sites: usize,
    /// Each site has 3 relays, which count as being on separate hosts and so witness the time
    #[arg(long, requires = "sites")]
    pub(crate) separate_hosts: bool,
    /// Round trips from the sites to the nodes, which the sites take in turn
    #[arg(long, value_name = "TIME", value_delimiter = ',', requires = "sites")]
    #[arg(value_parser = humantime::parse_duration)]
    distances: Vec<Duration>,
    /// Round trips of the links that each node dials, which the nodes take in turn
    #[arg(long, value_name = "TIME", value_delimiter = ',')]
    #[arg(value_parser = humantime::parse_duration)]
    node_distances: Vec<Duration>,
}

impl Geography {
    /// In each site.
    pub(crate) fn relays(&self) -> usize {
        inforce_local::usual_relays(self.separate_hosts)
    }

    /// The first server is beside the nodes, so that no site's fault reaches it.
    pub(crate) fn site_of(&self, host: usize) -> Option<usize> {
        (host % (self.sites + 1)).checked_sub(1)
    }

    /// Lays the lines of a fleet that has yet to start.
    pub(crate) fn lay(&self, network: &Network, nodes: usize, servers: usize) -> Result<()> {
        ensure!(
            self.sites < servers.min(WIRED_SERVERS),
            "each site needs one of the first {WIRED_SERVERS} servers, and so do the nodes"
        );
        for (site, &distance) in (0..self.sites).zip(self.distances.iter().cycle()) {
            let relays = (1..=self.relays()).map(|nth| site * self.relays() + nth);
            let hosts = (0..servers).filter(|&host| self.site_of(host) == Some(site));
            let members = (relays.map(|number| format!("relay-{number}")))
                .chain(hosts.map(|host| format!("server-{}", host + 1)));
            network.lay(Line::new(distance, None), members);
        }
        for (node, &distance) in (1..=nodes).zip(self.node_distances.iter().cycle()) {
            network.lay(Line::new(distance, None), [format!("node-{node}")]);
        }
        Ok(())
    }

    /// What the lines alone add to a write.
    pub(crate) fn travel(&self) -> Duration {
        let longest = |all: &[Duration]| all.iter().copied().max().unwrap_or_default();
        longest(&self.distances) + CROSSINGS_AMONG_NODES * longest(&self.node_distances)
    }
}
