//! The flags by which an agent or a private cache finds its site's relays.

use inforce_protocol::{NodeAddress, SiteName};
use inforce_worker::Site;

#[derive(Clone, clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct SiteFlags {
    /// This server's site. It accepts only relays whose certificates name that site.
    #[arg(long, value_name = "NAME")]
    site: Option<SiteName>,
    /// One of that site's relays. The nodes' own serve if none is given, or while all are gone.
    #[arg(long = "relay", value_name = "NAME=ADDR", value_delimiter = ',', requires = "site")]
    relays: Vec<NodeAddress>,
}

impl SiteFlags {
    pub(crate) fn site(self) -> Option<Site> {
        self.site.map(|name| Site { name, relays: self.relays })
    }
}
