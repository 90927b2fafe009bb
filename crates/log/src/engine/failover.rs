//! Fast failover: replaces a crashed leader at once, instead of after an election timeout.
//!
//! A frozen or unreachable leader is known only by its silence, but a dead one closes its
//! connections and refuses new ones. A follower that sees this drops the leader's Raft lease, and
//! campaigns. A false alarm deposes nobody: the pre-vote fails unless a majority has come to the
//! same view.

use std::convert::Infallible;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{sleep, timeout};

use super::applier::Raft;
use crate::net::{CallError, Reply, Request, RpcClient};
use crate::run::Run;
use crate::types::{Types, node_address};

/// A refusal takes one round trip. Anything slower is left to the election timeout.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(200);
const REDIAL_BACKOFF: Duration = Duration::from_millis(10);

/// Time for the other followers to notice too.
const CAMPAIGN_DELAY: Duration = Duration::from_millis(10);

/// The followers campaign in the order of their names, this far apart, so as not to split the vote.
const CAMPAIGN_STAGGER: Duration = Duration::from_millis(40);

pub(super) async fn watch(run: &Run, raft: &Raft) -> Result<Infallible, Fatal<Types>> {
    loop {
        run.leader_hung_up.notified().await;
        let metrics = raft.metrics().borrow_watched().clone();
        let members = &metrics.membership_config;
        let leader = members.nodes().find(|(name, _)| Some(**name) == metrics.current_leader);
        let Some(leader) = leader.map(node_address).filter(|it| it.name != run.name) else {
            continue;
        };
        if timeout(REFUSAL_TIMEOUT, is_gone(run.client(leader.clone()))).await != Ok(true) {
            continue;
        }
        // openraft's word for "this leader has resigned". Transferring the leadership to the leader
        // itself elects nobody.
        let resignation = TransferLeaderRequest::new(metrics.vote, leader.name, None);
        _ = raft.handle_transfer_leader(resignation).await?;

        let ahead = members.voter_ids().filter(|it| *it < run.name && *it != leader.name);
        sleep(CAMPAIGN_DELAY + CAMPAIGN_STAGGER * ahead.count() as u32).await;
        if raft.metrics().borrow_watched().vote == metrics.vote {
            raft.trigger().elect(true).await?;
        }
    }
}

/// A connection that breaks proves nothing: whatever broke the last one may have broken it too.
async fn is_gone(leader: RpcClient) -> bool {
    loop {
        match leader.call(Request::Report).await {
            Ok(Reply::Report(report)) => return !report.leads,
            Ok(_) | Err(CallError::Refused) => return true,
            Err(CallError::NotSent(_) | CallError::Lost) => sleep(REDIAL_BACKOFF).await,
        }
    }
}
