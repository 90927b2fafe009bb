//! The operator's `init` (D3), and the steps of founding a cluster that a restore shares.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use inforce_link::{Dialer, NodeAddress};
use inforce_protocol::{FOUNDING_WAIT, Position};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::clock::median_ms;
use crate::disk::{Disk, Edit};
use crate::health::Health;
use crate::history::HistoryId;
use crate::net::{Reply, Request, RpcClient};
use crate::operate::{FORMATION_POLL, REDIAL_TIME, call, client, command, report, starting};
use crate::repair::Report;
use crate::run::Run;
use crate::types::{Addresses, Entry, Membership, Proposal, Vote, addresses, log_id, node_address};
use crate::{OperateError, Stamp};

/// How long the members of a new cluster get to find each other and elect a leader.
pub(crate) const FORMATION_TIMEOUT: Duration = Duration::from_secs(30);

/// The end of [`REDIAL_TIME`], by which the leases of nodes that were stopped before it have run out.
const LAST_STRETCH: Duration = Duration::from_millis(1_500);

/// A year. It bounds how far a server that lies can push the generations into the future.
const MAX_CLOCK_LAG_MS: u64 = 365 * 24 * 3_600_000;

/// A command that `init` puts into the log ahead of any leader's entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FirstEntry {
    /// For its [`Stamp`].
    pub run_id: u64,
    /// For the machine.
    pub command: Bytes,
}

/// Creates a cluster of `members`, unless one of them has a log or does not answer (D3).
pub async fn init(
    dialer: &Dialer,
    members: &[NodeAddress],
    first: Option<FirstEntry>,
) -> Result<(), OperateError> {
    let founder = client(dialer, founder(members)?);
    command(&founder, Request::Found(addresses(members), first)).await?;
    await_formation(dialer, members, FORMATION_TIMEOUT).await?;
    await_founding_wait(dialer, members).await;
    Ok(())
}

async fn health(node: &RpcClient) -> Result<Health, OperateError> {
    match call(node, Request::Health).await? {
        Reply::Health(health) => Ok(health),
        _ => Err(starting(node.peer().name)),
    }
}

/// H4: returns once the `members` of a new cluster take requests, so that the operator's next is not
/// refused. If they take too long, the cluster exists all the same, and the refusal says why.
pub async fn await_founding_wait(dialer: &Dialer, members: &[NodeAddress]) {
    let clients: Vec<_> = members.iter().map(|member| client(dialer, member)).collect();
    let deadline = Instant::now() + FORMATION_TIMEOUT + FOUNDING_WAIT;
    while Instant::now() < deadline {
        let healths = join_all(clients.iter().map(RpcClient::health)).await;
        if healths.iter().flatten().all(|health| !health.is_in_founding_wait) {
            return;
        }
        sleep(FORMATION_POLL).await;
    }
}

/// Gives every running cache the time to reach `members`, which must be up and empty throughout.
///
/// Empty disks may be lost ones, and then only the caches remember that there was a cluster. So
/// unless `force` is set, it is refused if one holds a history (D3).
///
/// Returns whether a cache was still answering near the end, which shows that other nodes run.
pub async fn listen_for_caches(
    dialer: &Dialer,
    members: &[NodeAddress],
    force: bool,
) -> Result<bool, OperateError> {
    founder(members)?;
    let clients: Vec<_> = members.iter().map(|member| client(dialer, member)).collect();
    let deadline = Instant::now() + REDIAL_TIME;
    let mut answered_early = 0;
    loop {
        // Read before asking, so that the last answers come after the deadline.
        let is_last_round = Instant::now() >= deadline;
        let is_early = Instant::now() + LAST_STRETCH < deadline;
        let mut seen = Position::ZERO;
        let mut answered = 0;
        for node in &clients {
            let health = health(node).await?;
            if health.last.is_some() {
                return Err(OperateError::NotEmpty(node.peer().name));
            }
            seen = seen.max(health.caches_seen.highest);
            answered += health.caches_seen.answering;
        }
        if is_early {
            answered_early = answered;
        }
        if seen > Position::ZERO && !force {
            return Err(OperateError::NeedsRestore(seen));
        } else if is_last_round {
            return Ok(answered > answered_early);
        }
        sleep(FORMATION_POLL).await;
    }
}

/// Always the same one, so that of two commands at once the second is refused.
pub(crate) fn founder(members: &[NodeAddress]) -> Result<&NodeAddress, OperateError> {
    let founder = members.iter().min().filter(|_| addresses(members).len() == members.len());
    founder.ok_or(OperateError::BadMembers)
}

/// Waits until every member has the log, one of them leads, and a majority can put writes in force.
pub(crate) async fn await_formation(
    dialer: &Dialer,
    members: &[NodeAddress],
    timeout: Duration,
) -> Result<(), OperateError> {
    let clients: Vec<_> = members.iter().map(|member| client(dialer, member)).collect();
    let deadline = Instant::now() + timeout;
    loop {
        let reports = join_all(clients.iter().map(report)).await;
        let has_log = |report: &Result<Report, _>| report.as_ref().is_ok_and(|r| r.last.is_some());
        let lack = match reports.iter().position(|report| !has_log(report)) {
            Some(index) => format!("{} has not joined it", members[index].name),
            None if !reports.iter().flatten().any(|report| report.leads) => {
                "it has elected no leader".to_owned()
            }
            None if has_majority_loaded(&clients).await => return Ok(()),
            None => "most of its nodes are still loading".to_owned(),
        };
        if Instant::now() >= deadline {
            return Err(OperateError::NotFormed(lack));
        }
        sleep(FORMATION_POLL).await;
    }
}

/// A node votes while it loads, but knows of no leader until it has.
async fn has_majority_loaded(members: &[RpcClient]) -> bool {
    let healths = join_all(members.iter().map(RpcClient::health)).await;
    healths.iter().flatten().filter(|health| health.has_leader).count() > members.len() / 2
}

/// The history that `init` or a restore is about to found.
pub(crate) struct Lineage {
    pub(crate) history: HistoryId,
    /// The median of the members' clocks.
    unix_ms: u64,
    /// Whether a server has told a member of an earlier history.
    has_predecessor: bool,
}

impl Run {
    /// D3. Writes the log's first entries here; the others then get them by their ordinary repair.
    pub(crate) async fn found(
        &self,
        members: Addresses,
        first: Option<FirstEntry>,
    ) -> Result<(), OperateError> {
        let _turn = self.repairing.founding.lock().await;
        let Lineage { history, unix_ms, has_predecessor } = self.new_lineage(&members, 0).await;
        let disk = self.disk_to_found_on(&members, history).await?;
        disk.write(Edit::Join(history));
        // The term tells the machine of the generation, and so the caches (D8).
        if has_predecessor && disk.contents().term() < history.generation {
            disk.write(Edit::Vote(Vote::new(history.generation, self.name)));
        }
        let payload = EntryPayload::Membership(Membership::from(members));
        let mut entries = vec![Entry { log_id: log_id(0, 0), payload }];
        if let Some(FirstEntry { run_id, command }) = first {
            // No majority of a running cluster has witnessed this time.
            let stamp = Stamp { run_id, unix_ms, lead_ms: unix_ms, steady_ms: 0 };
            let payload = EntryPayload::Normal(Proposal { stamp, command: Some(command) });
            entries.push(Entry { log_id: log_id(0, 1), payload });
        }
        disk.write(Edit::Append(entries));
        disk.sync().await.map_err(|error| OperateError::Failed(error.to_string()))
    }

    /// D8: a history that is later than `generation`, and than any that was founded since, though
    /// one clock be wrong.
    pub(crate) async fn new_lineage(&self, members: &Addresses, generation: u64) -> Lineage {
        let others = members.iter().filter(|(name, _)| **name != self.name);
        let healths = others.map(async |it| self.client(node_address(it)).health().await);
        let healths: Vec<_> = join_all(healths).await.into_iter().flatten().collect();
        let now_ms = median_ms(healths.iter().map(|it| it.unix_ms));
        let own = *self.caches_seen.lock();
        let caches = healths.iter().map(|it| it.caches_seen).chain([own]);
        let seen = caches.map(|it| it.generation.max(it.term)).max().unwrap_or_default();
        let credible = generation.max(now_ms).saturating_add(MAX_CLOCK_LAG_MS);
        let history = HistoryId::after(generation.max(seen.min(credible)), now_ms);
        Lineage { history, unix_ms: now_ms, has_predecessor: seen > 0 }
    }

    /// This node's disk, if it is one of `members` and all their logs are empty (D3). They
    /// are all asked to join `history`, so that their empty disks count as witnesses of it (D8).
    pub(crate) async fn disk_to_found_on(
        &self,
        members: &Addresses,
        history: HistoryId,
    ) -> Result<Disk, OperateError> {
        if !members.contains_key(&self.name) {
            return Err(OperateError::BadMembers);
        }
        let empty_disk = || match self.disk() {
            Some(disk) if disk.contents().last().is_none() => Ok(disk),
            Some(_) => Err(OperateError::NotEmpty(self.name)),
            None => Err(starting(self.name)),
        };
        empty_disk()?;
        for member in members.iter().filter(|(name, _)| **name != self.name) {
            let client = self.client(node_address(member));
            if report(&client).await?.last.is_some() {
                return Err(OperateError::NotEmpty(*member.0));
            }
            command(&client, Request::Introduce(members.clone(), history)).await?;
        }
        // The repair may have found a cluster meanwhile.
        empty_disk().inspect(|_| self.join(history))
    }
}
