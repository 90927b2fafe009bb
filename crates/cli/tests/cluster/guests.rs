//! A server in a virtual machine, which QEMU pauses or reverts while a revocation is acknowledged.

mod nodes;
mod witnesses;

use std::path::PathBuf;
use std::time::Duration;

use inforce_faults::{Guest, GuestConfig};
use inforce_local::ServerConfig;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::Answer::{self, Allow, Deny};
use crate::harness::{BINARY, Cluster, eventually, reader};

/// A machine that has been moved hears nothing until the switches have learnt where it is.
const NETWORK_LAG: Duration = Duration::from_millis(200);

/// A guest with an agent, and a worker that answers at its terminal.
struct Server {
    guest: Guest,
    cluster: Cluster,
}

/// The flags by which a member in a guest reaches the nodes.
fn routes(cluster: &Cluster) -> String {
    String::from_iter(cluster.node_addresses().iter().map(|node| {
        let routed = node.to_string().replace("127.0.0.1", &Guest::HOST.to_string());
        format!(" --node {node} --route {routed}")
    }))
}

impl Server {
    async fn boot(agent_flags: &str) -> Self {
        Self::boot_in(Cluster::start(0).await, agent_flags, Vec::new())
    }

    /// A guest that has only just started may answer under a shorter lease than it asks for.
    async fn boot_with_long_lease(agent_flags: &str) -> Self {
        let mut server = Self::boot(&format!("--lease 2s {agent_flags}")).await;
        server.grant().await;
        eventually("the guest has most of its lease left", async || {
            let caches = server.cluster.client.status().await.unwrap().caches;
            caches.iter().any(|cache| cache.lease_left_ms > 1_500)
        })
        .await;
        server
    }

    /// The guest also runs the commands that are `beside` its agent, each with a directory.
    fn boot_in(cluster: Cluster, agent_flags: &str, beside: Vec<(String, PathBuf)>) -> Self {
        let (mut commands, mut files): (Vec<_>, Vec<_>) = beside.into_iter().unzip();
        let tls = cluster.plan_server(&ServerConfig::default()).unwrap().tls.clone();
        let nodes = routes(&cluster);
        let cache = "--cache /dev/shm/inforce/cache";
        let terminal = Guest::TERMINAL;
        commands.extend([
            format!(
                "inforce agent --tls {} --data /data {cache} {nodes} {agent_flags}",
                tls.display()
            ),
            format!("exec <{terminal} >{terminal}; echo booted; inforce check --stdin {cache}"),
        ]);
        files.push(tls);
        let config = GuestConfig {
            dir: cluster.dir().join("guest"),
            programs: vec![BINARY.into()],
            files,
            commands,
            ..GuestConfig::default()
        };
        let mut guest = Guest::boot(config).unwrap();
        assert_eq!(guest.line().unwrap(), "booted");
        Self { guest, cluster }
    }

    fn ask(&mut self) {
        self.guest.send_line(&json!(reader("ana")).to_string()).unwrap();
    }

    fn answer(&mut self) -> Answer {
        let line: Value = serde_json::from_str(&self.guest.line().unwrap()).unwrap();
        Answer::deserialize(&line["decision"]).unwrap()
    }

    async fn comes_to(&mut self, expected: Answer) {
        eventually(&format!("the guest answers {expected:?}"), async || {
            self.ask();
            self.answer() == expected
        })
        .await;
    }

    async fn grant(&mut self) {
        self.cluster.write([reader("ana").grant()]).await;
        self.comes_to(Allow).await;
    }

    /// Lets the paused guest go on, and returns its answer to a check that begins at once.
    async fn first_answer(&mut self) -> Answer {
        self.guest.set_network(false).unwrap();
        self.ask();
        self.guest.resume().unwrap();
        sleep(NETWORK_LAG).await;
        self.guest.set_network(true).unwrap();
        let first = self.answer();
        self.comes_to(Deny).await;
        first
    }

    async fn answer_after_a_pause(&mut self) -> Answer {
        self.grant().await;
        self.guest.set_network(false).unwrap();
        self.guest.pause().unwrap();
        self.cluster.write([reader("ana").revoke()]).await;
        self.first_answer().await
    }

    async fn answer_after_a_revert(&mut self) -> Answer {
        self.grant().await;
        self.guest.snapshot().unwrap();
        self.guest.resume().unwrap();
        self.cluster.write([reader("ana").revoke()]).await;
        self.comes_to(Deny).await;
        self.guest.revert().unwrap();
        self.first_answer().await
    }

    async fn allows_nothing_revoked(mut self, clock: &str) {
        for _ in 0..3 {
            assert_ne!(self.answer_after_a_pause().await, Allow);
        }
        assert_ne!(self.answer_after_a_revert().await, Allow);
        assert_eq!(self.cluster.client.status().await.unwrap().caches[0].clock.as_str(), clock);
    }
}

#[tokio::test]
#[ignore = "needs QEMU: run `cargo xtask test guests`"]
async fn a_guest_with_default_settings_allows_nothing_that_was_revoked_meanwhile() {
    Server::boot("").await.allows_nothing_revoked("none").await;
}

#[tokio::test]
#[ignore = "needs QEMU: run `cargo xtask test guests`"]
async fn nor_does_a_guest_with_most_of_a_long_lease_left() {
    Server::boot_with_long_lease("").await.allows_nothing_revoked("none").await;
}

/// This shows that QEMU does stop the guest's clock, and so that the other tests could fail.
#[tokio::test]
#[ignore = "needs QEMU: run `cargo xtask test guests`"]
async fn a_guest_that_is_wrongly_declared_steady_answers_from_the_past() {
    let mut server = Server::boot_with_long_lease("--clock steady").await;
    assert_eq!(server.answer_after_a_pause().await, Allow);
}
