//! Instead of the lanes: an operator who upgrades a fleet of the last release, goes back, and upgrades
//! it for good, with faults while two builds run side by side.
//!
//! A restart gives no worker leave to refuse. Disks are emptied on the way, so that each build loads
//! the other's snapshots, both of the log and of the caches.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use inforce_checker::history::{Event, Reach, RelayFault};
use inforce_faults::Wipe;
use inforce_local::Process;
use inforce_protocol::Version;
use tokio::time::{sleep, timeout};

use super::{Lane, POLL, active_fault::ActiveFault, nodes::NodeLane};
use crate::verify::testbed::Testbed;

/// Long enough for writes and checks to meet each mixture of builds.
const BETWEEN_STEPS: Duration = Duration::from_millis(500);

/// The release that a member is to run, and the flags that only that one knows.
#[derive(Clone, Copy)]
struct Release<'a> {
    name: &'static str,
    binary: &'a Path,
    node_flag: Option<&'a str>,
}

struct Operator<'a> {
    testbed: &'a Testbed,
    nodes: NodeLane<'a>,
    others: Lane<'a>,
}

pub(super) async fn run<'a>(nodes: Lane<'a>, others: Lane<'a>, new: &Path) -> Result<()> {
    let testbed = nodes.testbed;
    let fleet = &testbed.fleet;
    ensure!(fleet.config().sites == 1, "an upgrade takes one site");
    testbed.event_log.record(&Event::Upgrading);
    testbed.administrator.never_give_up();
    let mut operator = Operator { testbed, nodes: NodeLane::new(nodes)?, others };
    let before = operator.version().await?;
    ensure!(before < Version::NEWEST, "the earlier release already speaks version {before}");
    let pin = format!("--max-version={before}");
    let old = Release { name: "the old build", binary: &fleet.config().binary, node_flag: None };
    let new = Release { name: "the new build", binary: new, node_flag: None };

    operator.try_out(old, new, Release { node_flag: Some(&pin), ..new }).await?;
    ensure!(operator.version().await? == before, "the version rose in spite of {pin}");
    operator.go_back(old).await?;
    operator.upgrade(old, Release { node_flag: Some("--upgrade-trial=3s"), ..new }).await
}

impl Operator<'_> {
    /// The first node is `pinned` to the old version, which keeps the way back open.
    async fn try_out(
        &mut self,
        old: Release<'_>,
        new: Release<'_>,
        pinned: Release<'_>,
    ) -> Result<()> {
        let last = self.testbed.fleet.config().nodes - 1;
        for node in 0..last {
            self.restart_node(node, if node == 0 { pinned } else { new }).await?;
        }
        self.nodes.play("wipe nodes' disks", Some(last)).await?;
        self.nodes.play("kill the leader", None).await?;
        self.restart_node(last, new).await?;
        self.restart_relay(0, old).await?;
        self.restart_relays(new).await?;
        for host in 0..self.testbed.hosts.len() {
            self.restart_agent(host, new, Disk::Kept).await?;
        }
        self.others.play_on_a_server("freeze a cache").await
    }

    /// Two agents and a relay go back last, which is also how a fleet looks if it begins with those.
    async fn go_back(&mut self, old: Release<'_>) -> Result<()> {
        for host in 2..self.testbed.hosts.len() {
            self.restart_agent(host, old, Disk::Kept).await?;
        }
        self.restart_relay(1, old).await?;
        for node in (1..self.testbed.fleet.config().nodes).rev() {
            self.restart_node(node, old).await?;
        }
        self.nodes.play("wipe nodes' disks", Some(0)).await?;
        self.restart_node(0, old).await?;
        self.restart_relay(0, old).await?;
        for host in 0..2 {
            self.restart_agent(host, old, Disk::Kept).await?;
        }
        Ok(())
    }

    /// The version rises while every agent is old, and one of them is down.
    async fn upgrade(&mut self, old: Release<'_>, new: Release<'_>) -> Result<()> {
        let testbed = self.testbed;
        let absent = testbed.hosts.len() - 1;
        let server = &testbed.hosts[absent].server;
        let reach = Reach::Silenced(vec![absent]);
        let mut absence = ActiveFault::begin(testbed, "leave a server down", reach, &server.name);
        server.stop().await;
        let rise = async {
            for node in 0..testbed.fleet.config().nodes {
                self.restart_node(node, new).await?;
            }
            self.restart_relays(new).await?;
            self.await_rise().await
        };
        absence.hold(true, rise).await?;
        server.start()?;
        testbed.fleet.wait_for_servers(std::slice::from_ref(server)).await?;
        absence.over();

        self.nodes.play("kill the leader", None).await?;
        self.others.play_on_a_site("kill a relay").await?;
        // One is beside the nodes, and one in a site. The others stay old.
        for host in 0..2 {
            self.restart_agent(host, old, Disk::Emptied).await?;
            self.restart_agent(host, new, Disk::Kept).await?;
        }
        self.restart_agent(0, old, Disk::Kept).await
    }

    async fn version(&self) -> Result<Version> {
        Ok(self.testbed.fleet.client().status().await?.version)
    }

    async fn await_rise(&self) -> Result<()> {
        let has_risen = async {
            while !self.version().await.is_ok_and(|it| it == Version::NEWEST) {
                sleep(POLL).await;
            }
        };
        let patience = self.testbed.fleet.config().timeout;
        timeout(patience, has_risen).await.context("the cluster version did not rise")
    }

    async fn restart_node(&mut self, index: usize, release: Release<'_>) -> Result<()> {
        let node = self.testbed.fleet.nodes()[index].clone();
        install(&node, release);
        node.edit_argv(|argv| {
            argv.retain(|it| !it.starts_with("--max-version="));
            argv.extend(release.node_flag.map(str::to_owned));
        });
        self.nodes.restart(&format!("restart a node with {}", release.name), index).await
    }

    async fn restart_relays(&self, release: Release<'_>) -> Result<()> {
        for relay in 0..self.testbed.fleet.relays().len() {
            self.restart_relay(relay, release).await?;
        }
        Ok(())
    }

    async fn restart_relay(&self, index: usize, release: Release<'_>) -> Result<()> {
        let fleet = &self.testbed.fleet;
        let relay = &fleet.relays()[index];
        let relays = vec![fleet.nodes().len() + index];
        let reach = Reach::Relays(RelayFault { relays, ..RelayFault::default() });
        let kind = format!("restart a relay with {}", release.name);
        let mut fault = ActiveFault::begin(self.testbed, &kind, reach, &relay.name);
        install(relay, release);
        let status = relay.stop().await;
        fault.hold(status.is_some_and(|it| it.success()), async { relay.start() }).await?;
        fleet.wait_for_relays(std::slice::from_ref(relay)).await?;
        fault.over();
        sleep(BETWEEN_STEPS).await;
        Ok(())
    }

    async fn restart_agent(&self, host: usize, release: Release<'_>, disk: Disk) -> Result<()> {
        let server = &self.testbed.hosts[host].server;
        let kind = format!("restart an agent with {}", release.name);
        let mut fault =
            ActiveFault::begin(self.testbed, &kind, Reach::Restarted(host), &server.name);
        install(server, release);
        let status = server.stop().await;
        if disk == Disk::Emptied {
            server.wipe()?;
        }
        fault.hold(status.is_some_and(|it| it.success()), async { server.start() }).await?;
        self.testbed.fleet.wait_for_servers(std::slice::from_ref(server)).await?;
        fault.over();
        sleep(BETWEEN_STEPS).await;
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Disk {
    Kept,
    Emptied,
}

fn install(member: &Process, release: Release<'_>) {
    member.edit_argv(|argv| argv[0] = release.binary.display().to_string());
}
