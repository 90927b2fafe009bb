//! The sites of a fleet, each with its relays.

use std::sync::Arc;

use anyhow::Result;
use inforce_link::{Identity, Placement};
use inforce_protocol::SiteName;

use crate::fleet::url;
use crate::{Fleet, Process, Relay};

/// The name of a fleet's site, counting from 0.
pub fn site_name(index: usize) -> SiteName {
    format!("site-{}", index + 1).parse().expect("a word and a number make a name")
}

/// How many relays a site has, unless somebody says otherwise.
pub const fn usual_relays(separate_hosts: bool) -> usize {
    if separate_hosts { inforce_protocol::witness::WITNESSES } else { 2 }
}

impl Fleet {
    /// The relays of the site at this place, counting from 0.
    pub fn relays_of(&self, site: usize) -> &[Arc<Relay>] {
        let each = self.config().relays_per_site;
        &self.relays()[site * each..][..each]
    }

    pub(crate) fn plan_relays(&self) -> Result<Vec<Arc<Relay>>> {
        let each = self.config().relays_per_site;
        let plan = |index| self.plan_relay(index, site_name(index / each)).map(Arc::new);
        (0..self.config().sites * each).map(plan).collect()
    }

    fn plan_relay(&self, index: usize, site: SiteName) -> Result<Relay> {
        let config = self.config();
        let mut directory = self.directory.lock();
        let name = format!("relay-{}", index + 1);
        let identity = Identity::Relay { name: name.parse()?, site };
        let statement = Placement::Pretended.dns_name().filter(|_| config.separate_hosts);
        let tls = directory.tls_stating(&name, &identity, statement)?;
        let address = directory.link_port(&name)?;
        let http = directory.http_port(&name)?;
        let nodes = self.node_addresses();
        let routes = if config.proxied_relays { self.routes(&name, &nodes)? } else { Vec::new() };
        let argv = self
            .command("relay", &tls)
            .flag("--clock", config.clock)
            .flag("--listen", [address])
            .flag("--http", [http])
            .flag("--longest-lease", config.longest_lease())
            .flag("--node", nodes)
            .flag("--route", routes)
            .finish(&config.relay_args);
        let process = Process::new(argv, directory.log(&name));
        Ok(Relay { name, site, address, url: url(http), tls, process })
    }

    /// The relays of a site as `NAME=ADDRESS`, for a `server` that may have to dial proxies.
    pub(crate) fn relays_for(
        &self,
        server: &str,
        site: usize,
        proxied: bool,
    ) -> Result<Vec<String>> {
        let dialled = self.relays_of(site).iter().map(|relay| {
            let address = match proxied {
                true => self.router()?.route(server, &relay.name, relay.address)?,
                false => relay.address,
            };
            Ok(format!("{}={address}", relay.name))
        });
        dialled.collect()
    }
}
