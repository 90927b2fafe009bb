//! Carries out an order on the node that is believed to lead. It is never passed on from here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use inforce_protocol::NodeName;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::raft::ClientWriteResponse;
use openraft::{ChangeMembers, Instant as _};
use tokio::time::timeout;

use super::{Done, Order};
use crate::ProposeError::{NotApplied, Unknown};
use crate::life::Life;
use crate::types::{Proposal, Raft, Types};
use crate::{ChangeError, Stamp};

/// A successor must have answered a heartbeat this recently.
const SUCCESSOR_SILENCE: Duration = Duration::from_millis(500);
const HAND_OVER_PATIENCE: Duration = Duration::from_secs(2);

type Written = Result<ClientWriteResponse<Types>, RaftError<Types, ClientWriteError<Types>>>;

impl Life {
    pub(crate) async fn obey(&self, order: Order) -> Result<Done, ChangeError> {
        let raft = self.raft.get().ok_or(NotApplied)?;
        let change = match order {
            Order::Append(command) => {
                return done(raft.client_write(Proposal { stamp: self.stamp(), command }).await);
            }
            Order::HandOver(from) => return Box::pin(self.hand_over(raft, from)).await,
            Order::AddLearner(node) => {
                ChangeMembers::SetNodes(BTreeMap::from([(node.name, node.address)]))
            }
            Order::SetVoters(voters) => ChangeMembers::ReplaceAllVoters(voters),
            Order::RemoveLearner(name) => ChangeMembers::RemoveNodes(BTreeSet::from([name])),
        };
        // A task of its own, so that a caller who gives up does not leave the voters half changed.
        let raft = raft.clone();
        let changing =
            self.runtime.spawn(async move { raft.change_membership(change, true).await });
        done(changing.await.map_err(|_| Unknown)?)
    }

    fn stamp(&self) -> Stamp {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        Stamp { life: self.id, unix_ms: now.as_millis().try_into().unwrap_or(u64::MAX) }
    }

    async fn hand_over(&self, raft: &Raft, from: NodeName) -> Result<Done, ChangeError> {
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

fn done(written: Written) -> Result<Done, ChangeError> {
    match written {
        Ok(written) => Ok(Done { id: Some(written.log_id), reply: written.data }),
        // openraft says this only of a proposal that it has not appended.
        Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_))) => Err(NotApplied.into()),
        Err(RaftError::APIError(ClientWriteError::ChangeMembershipError(refusal))) => {
            Err(ChangeError::Refused(refusal.to_string()))
        }
        Err(_) => Err(Unknown.into()),
    }
}
