//! The bytes that nodes send to relays and caches, by the kernel's count for each connection.
//!
//! Those dial the nodes, so these are the connections that nodes accepted. What the leader sends to
//! other nodes goes over connections that it dialled, and is left out.

use std::collections::HashMap;
use std::process::Command;

/// Measures nothing if the nodes are elsewhere, or if `ss` from iproute2 is not installed.
#[derive(Default)]
pub(crate) struct Traffic {
    pub node_ports: Vec<u16>,
}

/// The bytes sent so far, by the two ends of each connection.
pub(crate) type Reading = Option<HashMap<String, u64>>;

impl Traffic {
    pub(crate) fn read(&self) -> Reading {
        self.node_ports.first()?;
        let ports: Vec<_> = self.node_ports.iter().map(|port| format!("sport = :{port}")).collect();
        let filter = format!("( {} )", ports.join(" or "));
        let listing = Command::new("ss").args(["-tinHO", &filter]).output().ok()?;
        let connections = String::from_utf8_lossy(&listing.stdout);
        listing.status.success().then(|| connections.lines().filter_map(connection).collect())
    }

    /// Misses what was sent on connections that have closed since.
    pub(crate) fn since(&self, before: Reading) -> Option<u64> {
        let before = before?;
        let now = self.read()?;
        let more = |(ends, sent): (_, &u64)| sent.saturating_sub(*before.get(ends).unwrap_or(&0));
        Some(now.iter().map(more).sum())
    }
}

fn connection(line: &str) -> Option<(String, u64)> {
    let mut fields = line.split_whitespace().skip(3);
    let ends = format!("{} {}", fields.next()?, fields.next()?);
    Some((ends, fields.find_map(|field| field.strip_prefix("bytes_sent:"))?.parse().ok()?))
}
