//! Roster changes and drains, as operators make them. No check may be refused for one.

use std::sync::Arc;

use anyhow::{Context, Result};
use inforce_api::{Drain, Progress, RosterChange, client::Error};
use inforce_checker::history::Reach;
use inforce_faults::Wipe;
use inforce_local::Node;
use tokio::time::{sleep, timeout};

use super::{ActiveFault, HANG, NodeLane, POLL, ProcessFault, a_while};

#[derive(Clone, Copy)]
pub(super) enum Operation {
    Replace,
    ReplaceDead,
    AddThenRemove,
    Drain,
}

impl<'a> NodeLane<'a> {
    /// A node that has left the roster is killed at once and wiped, and is the next to join.
    pub(super) async fn operate(
        &mut self,
        kind: &str,
        operation: Operation,
    ) -> Result<ActiveFault<'a>> {
        let testbed = self.lane.testbed;
        let old = self.roster[0].clone();
        let on_roster = |node: &Node| self.roster.iter().any(|it| it.name == node.name);
        let spare =
            testbed.fleet.nodes().iter().find(|node| !on_roster(node)).context("no spare")?;
        let mut fault = ActiveFault::begin(testbed, kind, Reach::Minority, &old.name);
        match operation {
            Operation::Replace => self.change(Some(spare), Some(&old)).await?,
            Operation::ReplaceDead => {
                old.kill();
                self.change(Some(spare), Some(&old)).await?;
            }
            Operation::AddThenRemove => {
                self.change(Some(spare), None).await?;
                self.lane.pause(0..1_000).await;
                self.change(None, Some(&old)).await?;
            }
            Operation::Drain => {
                let client = self.client()?;
                let drain = Drain { node: old.address.name, force: false };
                complete(async || client.drain(&drain).await).await?;
                ProcessFault::Stop.inject(&[&old]).await;
            }
        }
        fault
            .hold(!old.is_running(), a_while(testbed, self.lane.some_time(200..1_000), true))
            .await;
        if let Operation::Drain = operation {
            old.start()?;
        }
        Ok(fault)
    }

    async fn change(&mut self, add: Option<&Arc<Node>>, remove: Option<&Arc<Node>>) -> Result<()> {
        let administrator = &self.lane.testbed.administrator;
        if let Some(node) = add {
            node.start()?;
            self.roster.push(node.clone());
        }
        let client = self.client()?;
        administrator.turn_to(client.clone());
        let change = RosterChange {
            add: add.map(|node| node.address.clone()),
            remove: remove.map(|node| node.address.name),
            force: false,
        };
        complete(async || client.change_roster(&change).await).await?;
        if let Some(node) = remove {
            node.kill();
            node.wipe()?;
            self.roster.retain(|it| it.name != node.name);
        }
        administrator.turn_to(self.client()?);
        Ok(())
    }
}

/// Repeats a call until it waits for nothing, as the API asks.
async fn complete(call: impl AsyncFn() -> Result<Progress, Error>) -> Result<()> {
    let mut last = None;
    let repeat = async {
        while !last.insert(call().await).as_ref().is_ok_and(|it| it.waiting_for.is_none()) {
            sleep(POLL).await;
        }
    };
    let outcome = timeout(HANG, repeat).await;
    outcome.with_context(|| format!("the operation did not complete: {last:?}"))
}
