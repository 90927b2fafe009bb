//! The leader's part in changing the members, and in handing over to another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use inforce_protocol::{NodeName, Position};
use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, Instant as _, Precondition};
use tokio::time::timeout;

use super::obey::done;
use super::{Change, Done};
use crate::ChangeError;
use crate::ProposeError::{NotApplied, Unknown};
use crate::engine::applier::Raft;
use crate::life::Life;
use crate::types::position;

/// A successor must have answered a heartbeat this recently.
const SUCCESSOR_SILENCE: Duration = Duration::from_millis(500);
const HAND_OVER_PATIENCE: Duration = Duration::from_secs(2);

/// Former voters stay learners (R3).
const RETAIN: bool = true;

impl Life {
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
        let turn = Arc::clone(&self.changing).try_lock_owned().ok();
        let turn = turn.filter(|_| position(last_membership_log_id) == basis);
        let turn = turn.ok_or(ChangeError::Overtaken)?;
        let change = match change {
            Change::AddLearner(node) => {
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
            raft.change_membership_if(change, RETAIN, [unchanged]).await
        });
        done(changing.await.map_err(|_| Unknown)?)
    }

    /// Completes a change of voters that a leader began and lost its office in. Until then two
    /// majorities are needed for everything.
    pub(crate) fn finish_abandoned_change(&self, raft: &Raft) {
        let members = raft.metrics().borrow_watched().membership_config.clone();
        if let [_, goal] = members.get_joint_config().as_slice()
            && raft.is_leader()
            && let Ok(turn) = Arc::clone(&self.changing).try_lock_owned()
        {
            let (raft, goal) = (raft.clone(), ChangeMembers::ReplaceAllVoters(goal.clone()));
            let last_membership_log_id = *members.log_id();
            self.runtime.spawn(async move {
                let _turn = turn;
                let unchanged = Precondition::LastMembershipLogId { last_membership_log_id };
                _ = raft.change_membership_if(goal, RETAIN, [unchanged]).await;
            });
        }
    }

    pub(super) async fn hand_over(&self, raft: &Raft, from: NodeName) -> Result<Done, ChangeError> {
        if !raft.is_leader() {
            return Err(NotApplied.into());
        }
        if from == self.name {
            let refusal = || ChangeError::Refused("no other voter is up to take over".into());
            let successor = successor(raft).ok_or_else(refusal)?;
            raft.trigger().transfer_leader(successor).await.map_err(|_| Unknown)?;
            let replaced = self.router.find(|leader| leader.node.name != from);
            timeout(HAND_OVER_PATIENCE, replaced).await.map_err(|_| NotApplied)?;
        }
        Ok(Done::default())
    }
}

/// The live voter whose log is longest.
fn successor(raft: &Raft) -> Option<NodeName> {
    let metrics = raft.metrics().borrow_watched().clone();
    let (heard, matched) = (metrics.heartbeat?, metrics.replication?);
    let is_live = |voter: &NodeName| {
        heard.get(voter).copied().flatten().is_some_and(|at| at.elapsed() < SUCCESSOR_SILENCE)
    };
    let others = metrics.membership_config.voter_ids().filter(|voter| *voter != metrics.id);
    others.filter(is_live).max_by_key(|voter| matched.get(voter))
}
