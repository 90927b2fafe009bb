//! Raft membership changes and leadership transfer, as executed on the leader.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use inforce_link::NodeAddress;
use inforce_protocol::{NodeName, Position};
use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, Instant as _, Precondition};
use tokio::time::{sleep, timeout};

use super::execute::done;
use super::{Change, Done};
use crate::ProposeError::{NotApplied, Unknown};
use crate::engine::applier::Raft;
use crate::run::Run;
use crate::types::{node_address, position};
use crate::{ChangeError, Status};

/// A successor must have answered a heartbeat this recently. A leader that is too slow to lead also
/// looks no longer than this for one, since writes suffer meanwhile.
const SUCCESSOR_SILENCE: Duration = Duration::from_millis(500);
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a voter that was just started at a new address gets to answer there.
const MOVE_TIMEOUT: Duration = Duration::from_secs(3);
const MOVE_POLL: Duration = Duration::from_millis(50);

/// Former voters stay learners (R3).
const KEEP_AS_LEARNERS: bool = true;

impl Run {
    /// Makes `change`, unless the members are no longer those of the entry at `basis`.
    pub(super) async fn change_members(
        &self,
        raft: &Raft,
        change: Change,
        basis: Position,
    ) -> Result<Done, ChangeError> {
        let last_membership_log_id = *raft.metrics().borrow_watched().membership_config.log_id();
        if !raft.is_leader() {
            return Err(NotApplied.into());
        }
        let turn = Arc::clone(&self.running.changing).try_lock_owned().ok();
        let turn = turn.filter(|_| position(last_membership_log_id) == basis);
        let turn = turn.ok_or(ChangeError::Overtaken)?;
        let change = match change {
            Change::AddLearner(node) => {
                self.check_move(raft, &node).await?;
                self.check_history(&node).await?;
                ChangeMembers::SetNodes(BTreeMap::from([(node.name, node.address)]))
            }
            Change::SetVoters(voters) => ChangeMembers::ReplaceAllVoters(voters),
            Change::RemoveLearner(name) => ChangeMembers::RemoveNodes([name].into()),
        };
        // A task of its own, so that a caller who gives up does not leave the voters half changed.
        let raft = raft.clone();
        let changing = self.runtime.spawn(async move {
            let _turn = turn;
            let unchanged = Precondition::LastMembershipLogId { last_membership_log_id };
            raft.change_membership_if(change, KEEP_AS_LEARNERS, [unchanged]).await
        });
        done(changing.await.map_err(|_| Unknown)?)
    }

    /// Completes a change of voters that a former leader left unfinished. Until then Raft is in
    /// joint consensus, and needs 2 quorums for everything.
    pub(crate) fn finish_abandoned_change(&self, raft: &Raft) {
        let members = raft.metrics().borrow_watched().membership_config.clone();
        if let [_, goal] = members.get_joint_config().as_slice()
            && raft.is_leader()
            && let Ok(turn) = Arc::clone(&self.running.changing).try_lock_owned()
        {
            let raft = raft.clone();
            let goal = ChangeMembers::ReplaceAllVoters(goal.clone());
            let last_membership_log_id = *members.log_id();
            self.runtime.spawn(async move {
                let _turn = turn;
                let unchanged = Precondition::LastMembershipLogId { last_membership_log_id };
                _ = raft.change_membership_if(goal, KEEP_AS_LEARNERS, [unchanged]).await;
            });
        }
    }

    pub(crate) async fn hand_over(&self, raft: &Raft, from: NodeName) -> Result<Done, ChangeError> {
        if !raft.is_leader() {
            return Err(NotApplied.into());
        }
        if from == self.name {
            self.transfer(raft, self.successor(raft).await).await?;
        }
        Ok(Done::default())
    }

    /// Over a congested link no successor answers in time, while the heartbeats that still get through
    /// keep the followers from an election. So this node then lets its term lapse, as in D7.
    pub(crate) async fn step_down(&self) -> Result<(), ChangeError> {
        let raft = self.raft.get().ok_or(NotApplied)?;
        let status = Some(self.status()).filter(Status::holds_term).ok_or(NotApplied)?;
        let successor = timeout(SUCCESSOR_SILENCE, self.successor(raft)).await.ok().flatten();
        let outcome = self.transfer(raft, successor).await;
        outcome.inspect_err(|_| _ = self.running.resigned_term.fetch_max(status.term, Relaxed))
    }

    async fn transfer(&self, raft: &Raft, successor: Option<NodeName>) -> Result<(), ChangeError> {
        let refusal = || ChangeError::Refused("no other voter is up to take over".into());
        raft.trigger()
            .transfer_leader(successor.ok_or_else(refusal)?)
            .await
            .map_err(|_| Unknown)?;
        let replaced = self.router.find(|leader| leader.node.name != self.name);
        Ok(timeout(HAND_OVER_TIMEOUT, replaced).await.map(drop).map_err(|_| NotApplied)?)
    }

    /// The best of the candidates whose disk works.
    async fn successor(&self, raft: &Raft) -> Option<NodeName> {
        for node in candidates(raft)? {
            if self.client(node.clone()).health().await.is_some_and(|health| !health.stalled) {
                return Some(node.name);
            }
        }
        None
    }

    /// D8: a node of another history would never follow this leader.
    async fn check_history(&self, node: &NodeAddress) -> Result<(), ChangeError> {
        let history = self.client(node.clone()).health().await.and_then(|health| health.history);
        if history.is_some_and(|it| Some(&it) != self.history.get()) {
            return Err(ChangeError::BadAddress(format!(
                "{} holds the log of another history, as from a trial or a rehearsal; start it \
                 with an empty data directory first",
                node.name
            )));
        }
        Ok(())
    }

    /// A voter that is moved to where it does not listen is lost at once, and with it perhaps the
    /// majority that could move it back.
    async fn check_move(&self, raft: &Raft, new: &NodeAddress) -> Result<(), ChangeError> {
        let members = raft.metrics().borrow_watched().membership_config.clone();
        let is_voter = members.voter_ids().any(|voter| voter == new.name);
        let Some(old) = members.get_node(&new.name).filter(|_| is_voter) else { return Ok(()) };
        let name = new.name;
        let address = &new.address;
        let here = self.client(node_address((&name, old)));
        let there = self.client(new.clone());
        let arrived = timeout(MOVE_TIMEOUT, async {
            loop {
                match there.health().await {
                    Some(health) => break health,
                    None => sleep(MOVE_POLL).await,
                }
            }
        });
        let arrived = arrived.await.ok();
        let problem = match (here.health().await, arrived) {
            (_, None) => format!("{name} does not answer at {address}; start it there first"),
            (Some(before), Some(after)) if before.run_id != after.run_id => {
                format!("another process still runs as {name} at {old}; stop it first")
            }
            _ => return Ok(()),
        };
        Err(ChangeError::BadAddress(problem))
    }
}

/// The other live voters, the one with the longest log first.
fn candidates(raft: &Raft) -> Option<Vec<NodeAddress>> {
    let metrics = raft.metrics().borrow_watched().clone();
    let heard = metrics.heartbeat?;
    let matched = metrics.replication?;
    let is_live = |voter: &NodeName| {
        heard.get(voter).copied().flatten().is_some_and(|at| at.elapsed() < SUCCESSOR_SILENCE)
    };
    let others = metrics.membership_config.voter_ids().filter(|voter| *voter != metrics.id);
    let address = |name| Some(node_address((&name, metrics.membership_config.get_node(&name)?)));
    let mut live: Vec<_> = others.filter(is_live).filter_map(address).collect();
    live.sort_by_key(|node| Reverse(matched.get(&node.name)));
    Some(live)
}
