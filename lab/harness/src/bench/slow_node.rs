//! One node that is slow, or off, while a storm goes on.
//!
//! Proxies delay what it sends. They would cost too much in front of every node, so the node is
//! chosen once, before the servers and the load are told where to dial.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{slice, thread};

use anyhow::{Context, Result, ensure};
use inforce_faults::{Flow, Network};
use inforce_link::NodeAddress;
use inforce_local::{Node, Router};

use crate::bench::clock::sleep_until;
use crate::bench::scenario::{Fault, FaultKind};
use crate::bench::starvation;
use crate::chance::random_range;

const DELAYS: RangeInclusive<Duration> = Duration::from_millis(30)..=Duration::from_millis(70);
const BETWEEN_DRAWS: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Role {
    Follower,
    Leader,
}

pub(crate) struct SlowNode {
    node: Arc<Node>,
    role: Role,
    /// Carries the links between nodes, in a run that delays this one.
    network: Option<Arc<Network>>,
}

impl SlowNode {
    /// The leader comes first in `nodes`.
    pub(crate) fn choose(role: Role, nodes: &[Arc<Node>], network: Option<Arc<Network>>) -> Self {
        let place = if role == Role::Leader { 0 } else { nodes.len() - 1 };
        Self { node: nodes[place].clone(), role, network }
    }

    /// Where the servers must dial it, if not at its own address.
    pub(crate) fn route(&self) -> Result<Option<NodeAddress>> {
        self.proxy("servers", self.node.address.address.parse()?)
    }

    /// Where the load must send its requests for `node`.
    pub(crate) fn url_of(&self, node: &Node) -> Result<String> {
        if node.name != self.node.name {
            return Ok(node.url.clone());
        }
        let api = node.url.strip_prefix("http://").context("a local node serves plain HTTP")?;
        let proxy = self.proxy("load", api.parse()?)?;
        Ok(format!("http://{}", proxy.as_ref().map_or(api, |it| &it.address)))
    }

    /// Fails if an earlier scenario has changed the leader so that this one would be mislabelled.
    pub(crate) fn ensure_role(&self, leader: &Node) -> Result<()> {
        let Self { node, role, .. } = self;
        ensure!(
            (leader.name == node.name) == (*role == Role::Leader),
            "{} is not what --slow-node asks for, since {} leads: play this scenario first",
            node.name,
            leader.name
        );
        Ok(())
    }

    /// Returns once the `fault` has ended.
    pub(crate) fn inject(&self, fault: &Fault, begin: Instant) -> Result<()> {
        if fault.harm == FaultKind::ThrottleCpu {
            return starvation::inject(fault, slice::from_ref(&self.node), begin);
        }
        sleep_until(begin + fault.at);
        let end = begin + fault.at + fault.lasts;
        if fault.harm == FaultKind::Delay {
            self.delay_until(end);
            return Ok(());
        }
        self.node.kill();
        sleep_until(end);
        self.node.start()
    }

    fn delay_until(&self, end: Instant) {
        let network = self.network.as_ref().expect("a run that delays a node has proxies");
        while Instant::now() < end {
            network.set_from(&self.node.name, Flow::Delayed(random_range(DELAYS)));
            thread::sleep(BETWEEN_DRAWS);
        }
        network.heal();
    }

    fn proxy(&self, dialer: &str, to: SocketAddr) -> Result<Option<NodeAddress>> {
        let Some(network) = &self.network else { return Ok(None) };
        let address = network.route(dialer, &self.node.name, to)?.to_string();
        Ok(Some(NodeAddress { name: self.node.address.name, address }))
    }
}
