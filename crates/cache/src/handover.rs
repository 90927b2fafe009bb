//! What one incarnation of a cache leaves to the next.

use std::ops::Range;

use inforce_index::machine::HostWatch;
use inforce_protocol::{Moment, NodeAddress};

use crate::Config;
use crate::records::Records;

pub(crate) struct Handover {
    /// The nodes to load from.
    pub(crate) nodes: Vec<NodeAddress>,
    /// The last incarnation's last pause, for the next to tell the nodes of.
    pub(crate) last_pause: Option<Range<Moment>>,
    /// The host's clock as it was before the next incarnation began to load.
    pub(crate) host_watch: HostWatch,
    pub(crate) records: Records,
}

impl Handover {
    /// For the first incarnation of a process.
    pub(crate) fn new(config: &Config) -> Self {
        let records = Records::new(config.dialer.clone());
        Self {
            nodes: config.nodes.clone(),
            last_pause: None,
            host_watch: HostWatch::default(),
            records,
        }
    }
}
