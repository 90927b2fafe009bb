//! What an operator does to groups of nodes, with the product's own commands.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use inforce_api::{Grant, WriteRequest, client::Client};
use inforce_checker::restores::{Founding, Origin, Point, Record};
use inforce_faults::{Flow, Network, Wipe, disk::reboot};
use inforce_local::{Fleet, Node};
use serde_json::Value;

use super::GROUPS;
use super::clients::{Clients, point};
use crate::verify::commands;

pub(super) struct Operator<'a> {
    pub(super) fleet: &'a Fleet,
    pub(super) network: &'a Network,
    pub(super) clients: &'a Clients,
    /// The cluster in use.
    pub(super) current: Cluster,
}

/// A history, and the group of nodes that it was founded on.
#[derive(Clone, Copy)]
pub(super) struct Cluster {
    pub(super) group: usize,
    pub(super) origin: Origin,
}

pub(super) struct Backup {
    file: PathBuf,
    origin: Origin,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Intent {
    Replace,
    Rehearse,
}

impl<'a> Operator<'a> {
    /// Fills the fleet's first cluster, and turns the clients to it.
    pub(super) async fn take_over(
        fleet: &'a Fleet,
        network: &'a Network,
        clients: &'a Clients,
    ) -> Result<Self> {
        let mut this = Self { fleet, network, clients, current: Cluster { group: 0, origin: 0 } };
        let began = clients.clock.now();
        let start = clients.prepare(&this.client(0)).await?;
        this.current.origin = start.origin;
        clients.record(Record::Founding(Founding {
            origin: start.origin,
            began,
            backup: None,
            is_rehearsal: false,
        }));
        clients.expect(start);
        this.write_also_to(&[]);
        (0..GROUPS).for_each(|group| this.keep_apart(group));
        Ok(this)
    }

    /// An empty node would otherwise ask another group's nodes which cluster it belongs to.
    fn keep_apart(&self, group: usize) {
        for node in self.nodes(group) {
            node.edit_argv(|argv| {
                while let Some(at) = argv.iter().position(|it| it == "--peer") {
                    argv.drain(at..at + 2);
                }
                argv.extend(self.peer_flags(group));
            });
        }
    }

    pub(super) async fn back_up(&self) -> Result<Backup> {
        let dir = self.fleet.dir().join(format!("backup-{}", self.clients.clock.now().0));
        std::fs::create_dir(&dir)?;
        let file = dir.join("backup");
        self.administer(self.current.group, &["backup", &file.display().to_string()]).await?;
        Ok(Backup { file, origin: self.current.origin })
    }

    /// Starts the empty nodes of `group`, restores `backup` on them, and releases the result.
    pub(super) async fn restore(
        &self,
        backup: &Backup,
        group: usize,
        intent: Intent,
    ) -> Result<Cluster> {
        let began = self.clients.clock.now();
        self.start(group)?;
        let mut args = vec!["restore".to_owned(), backup.file.display().to_string()];
        args.push(format!("--tls={}", self.fleet.operator_tls().display()));
        args.extend(self.peer_flags(group));
        args.extend((intent == Intent::Replace).then(|| "--old-nodes-are-stopped".to_owned()));
        let position =
            commands::run(self.fleet, args).await?["position"].as_u64().context("no position")?;
        let released = self.administer(group, &["release"]).await?;
        let start = point(serde_json::from_value(released["token"].clone())?);
        let backup = Some(Point { origin: backup.origin, position });
        let is_rehearsal = intent == Intent::Rehearse;
        self.clients.record(Record::Founding(Founding {
            origin: start.origin,
            began,
            backup,
            is_rehearsal,
        }));
        if !is_rehearsal {
            self.clients.expect(start);
            self.clients.write_to(vec![self.client(group)]);
        }
        Ok(Cluster { group, origin: start.origin })
    }

    /// Most changes go to the cluster in use, and some to these.
    pub(super) fn write_also_to(&self, others: &[Cluster]) {
        let clusters = [&self.current].into_iter().chain(others);
        self.clients.write_to(clusters.map(|it| self.client(it.group)).collect());
    }

    /// Returns once the cluster in use takes changes.
    pub(super) async fn await_writes(&self) -> Result<()> {
        let change = Grant::new("operator", "read", "runbook")?.grant();
        Ok(self
            .client(self.current.group)
            .write(&WriteRequest::new(vec![change]))
            .await
            .map(drop)?)
    }

    /// Starts the nodes of a history that has been replaced.
    pub(super) fn bring_back(&self, old: Cluster) -> Result<()> {
        self.start(old.group)?;
        self.note_return(old);
        Ok(())
    }

    pub(super) fn note_return(&self, old: Cluster) {
        self.clients.record(Record::Return(old.origin, self.clients.clock.now()));
    }

    pub(super) fn start(&self, group: usize) -> Result<()> {
        self.nodes(group).iter().try_for_each(|node| node.start())
    }

    /// Fails if a node has ended by itself.
    pub(super) fn kill(&self, group: usize) -> Result<()> {
        for node in self.nodes(group) {
            ensure!(node.is_running(), "{} has ended:\n{}", node.name, node.log_tail());
            node.kill();
        }
        Ok(())
    }

    /// Kills the nodes, and leaves them as new machines would be.
    pub(super) fn scrap(&self, group: usize) -> Result<()> {
        self.kill(group)?;
        self.nodes(group).iter().try_for_each(|node| node.wipe().and_then(|()| reboot(node)))
    }

    /// Kills the nodes, and exchanges each one's disk for the one on `shelf`, which is empty at first.
    pub(super) fn swap_disks(&self, group: usize, shelf: &std::path::Path) -> Result<()> {
        self.kill(group)?;
        for node in self.nodes(group) {
            let shelved = shelf.join(&node.name);
            let in_hand = shelf.join("in-hand");
            std::fs::create_dir_all(&shelved)?;
            std::fs::rename(&node.data, &in_hand)?;
            std::fs::rename(&shelved, &node.data)?;
            std::fs::rename(&in_hand, &shelved)?;
            reboot(node)?;
        }
        Ok(())
    }

    /// Cuts the links between `server` and the nodes of `group`.
    pub(super) fn cut(&self, server: usize, group: usize) {
        let server = &self.fleet.server(server).name;
        for node in self.nodes(group) {
            self.network.set(server, &node.name, Flow::Cut);
            self.network.set(&node.name, server, Flow::Cut);
        }
    }

    pub(super) fn nodes(&self, group: usize) -> &[Arc<Node>] {
        let size = self.fleet.config().nodes;
        &self.fleet.nodes()[group * size..][..size]
    }

    fn peer_flags(&self, group: usize) -> impl Iterator<Item = String> {
        self.nodes(group).iter().map(|node| format!("--peer={}", node.address))
    }

    fn client(&self, group: usize) -> Client {
        let urls = self.nodes(group).iter().map(|node| &node.url);
        Client::new(urls, self.fleet.token())
            .expect("the fleet's URLs and token are well formed")
            .at(inforce_api::AT_REHEARSAL)
    }

    /// Runs a command against the HTTP API of `group`, as root.
    async fn administer(&self, group: usize, args: &[&str]) -> Result<Value> {
        commands::administer(self.fleet, self.nodes(group), args).await
    }
}
