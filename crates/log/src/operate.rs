//! The operator's `init` (D3) and `excuse` (D4), for nodes whose Raft is not running yet.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use inforce_link::{Dialer, NodeAddress, Purpose};
use inforce_protocol::{NodeName, Position};
use openraft::EntryPayload;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use crate::disk::{Disk, Edit};
use crate::health::Health;
use crate::net::{Reply, Request, RpcClient};
use crate::repair::Report;
use crate::run::Run;
use crate::types::{Addresses, Entry, Membership, addresses, log_id, node_address, position};
use crate::{OperateError, Phase};

/// How long the members of a new cluster get to find each other and elect a leader.
pub(crate) const FORMATION_TIMEOUT: Duration = Duration::from_secs(30);
const FORMATION_POLL: Duration = Duration::from_millis(20);

/// Nodes that are up and have not heard each other in this time are cut off from each other.
const MEETING_TIMEOUT: Duration = Duration::from_secs(2);

/// A running cache reaches a node that has come back within this time: its dial to a silent
/// machine lasts up to 3 s, and its pause before the next one up to 0.6 s.
const REDIAL_TIME: Duration = Duration::from_secs(4);

/// Creates a cluster of `members`, unless one of them has a log or does not answer (D3).
///
/// Unless `force` is set, it first listens for caches, and is refused if one holds a history.
pub async fn init(
    dialer: &Dialer,
    members: &[NodeAddress],
    force: bool,
) -> Result<(), OperateError> {
    let founder = client(dialer, founder(members)?);
    if !force {
        rule_out_history(dialer, members).await?;
    }
    command(&founder, Request::Found(addresses(members))).await?;
    await_formation(dialer, members, FORMATION_TIMEOUT).await
}

/// Empty disks may be lost ones, and then only the caches remember that there was a cluster.
async fn rule_out_history(dialer: &Dialer, members: &[NodeAddress]) -> Result<(), OperateError> {
    let clients: Vec<_> = members.iter().map(|member| client(dialer, member)).collect();
    let deadline = Instant::now() + REDIAL_TIME;
    loop {
        // Read before asking, so that the last answers come after the deadline.
        let is_last_round = Instant::now() >= deadline;
        let mut seen = Position::ZERO;
        for node in &clients {
            let Reply::Health(health) = call(node, Request::Health).await? else {
                return Err(starting(node.peer().name));
            };
            if health.last.is_some() {
                return Err(OperateError::NotEmpty(node.peer().name));
            }
            seen = seen.max(health.caches_seen.highest);
        }
        if seen > Position::ZERO {
            return Err(OperateError::NeedsRestore(seen));
        } else if is_last_round {
            return Ok(());
        }
        sleep(FORMATION_POLL).await;
    }
}

/// Always the same one, so that of two commands at once the second is refused.
pub(crate) fn founder(members: &[NodeAddress]) -> Result<&NodeAddress, OperateError> {
    let founder = members.iter().min().filter(|_| addresses(members).len() == members.len());
    founder.ok_or(OperateError::BadMembers)
}

/// Waits until every member has the log, and one of them leads.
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
            None if reports.iter().flatten().any(|report| report.leads) => return Ok(()),
            None => "it has elected no leader".to_owned(),
        };
        if Instant::now() >= deadline {
            return Err(OperateError::NotFormed(lack));
        }
        sleep(FORMATION_POLL).await;
    }
}

/// Tells those of `nodes` that wait for `member` to go on without it (D4), and names them.
///
/// If `member` held the only good copy of a change, that change is lost. Unless `force` is set, the
/// excuse is refused when a cache shows that to be so.
pub async fn excuse(
    dialer: &Dialer,
    nodes: &[NodeAddress],
    member: NodeName,
    force: bool,
) -> Result<Vec<NodeName>, OperateError> {
    let others = nodes.iter().filter(|node| node.name != member);
    let others: Vec<_> = others.map(|node| client(dialer, node)).collect();
    let healths = healths_once_met(&others).await;
    let seen = healths.iter().flatten().map(|it| it.caches_seen.highest).max().unwrap_or_default();
    let logged = position(healths.iter().flatten().filter_map(|it| it.last).max());
    if seen > logged && !force {
        return Err(OperateError::WouldLose { seen, logged });
    }
    let outcomes = join_all(others.iter().zip(&healths).map(async |(node, health)| {
        let name = node.peer().name;
        health
            .as_ref()
            .ok_or_else(|| unreachable(name, "it is down, or turns this caller away"))?;
        command(node, Request::Excuse(member)).await.map(|()| name)
    }));
    let outcomes = outcomes.await;
    let released: Vec<_> = outcomes.iter().flatten().copied().collect();
    if !released.is_empty() {
        return Ok(released);
    }
    let refusals = outcomes.into_iter().filter_map(Result::err);
    let most_telling = refusals.min_by_key(|error| match error {
        OperateError::NoMajority(_) => 0,
        OperateError::NotAwaited(_) => 1,
        _ => 2,
    });
    Err(most_telling.unwrap_or(OperateError::BadMembers))
}

/// Gives nodes that have just started the time to hear each other. One that still missed another
/// would refuse an excuse for lack of a majority, and go on waiting while the rest took it.
async fn healths_once_met(nodes: &[RpcClient]) -> Vec<Option<Health>> {
    let deadline = Instant::now() + MEETING_TIMEOUT;
    loop {
        let healths = join_all(nodes.iter().map(RpcClient::health)).await;
        let is_missed = |name| healths.iter().flatten().any(|it| it.awaited.contains(&name));
        let mut up = nodes.iter().zip(&healths).filter(|(_, health)| health.is_some());
        if !up.any(|(node, _)| is_missed(node.peer().name)) || Instant::now() >= deadline {
            return healths;
        }
        sleep(FORMATION_POLL).await;
    }
}

pub(crate) fn client(dialer: &Dialer, node: &NodeAddress) -> RpcClient {
    RpcClient::new(&Handle::current(), dialer.clone(), node.clone(), Purpose::Operate)
}

pub(crate) async fn command(client: &RpcClient, request: Request) -> Result<(), OperateError> {
    match call(client, request).await? {
        Reply::Operated(outcome) => outcome,
        _ => Err(starting(client.peer().name)),
    }
}

pub(crate) async fn report(client: &RpcClient) -> Result<Report, OperateError> {
    match call(client, Request::Report).await? {
        Reply::Report(report) => Ok(report),
        _ => Err(starting(client.peer().name)),
    }
}

async fn call(client: &RpcClient, request: Request) -> Result<Reply, OperateError> {
    client.call(request).await.map_err(|error| unreachable(client.peer().name, error))
}

fn starting(node: NodeName) -> OperateError {
    unreachable(node, "it is still reading its disk")
}

pub(crate) fn unreachable(node: NodeName, reason: impl ToString) -> OperateError {
    OperateError::Unreachable { node, reason: reason.to_string() }
}

impl Run {
    /// D3. Writes the log's first entry here; the others then get it by their ordinary repair.
    pub(crate) async fn found(&self, members: Addresses) -> Result<(), OperateError> {
        let _turn = self.founding.lock().await;
        let disk = self.disk_to_found_on(&members).await?;
        let payload = EntryPayload::Membership(Membership::from(members));
        disk.write(Edit::Append(vec![Entry { log_id: log_id(0, 0), payload }]));
        disk.sync().await.map_err(|error| OperateError::Failed(error.to_string()))
    }

    /// This node's disk, if it is one of `members` and all their logs are empty (D3).
    pub(crate) async fn disk_to_found_on(&self, members: &Addresses) -> Result<Disk, OperateError> {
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
            command(&client, Request::Introduce(members.clone())).await?;
        }
        // The repair may have found a cluster meanwhile.
        empty_disk()
    }

    pub(crate) fn awaited(&self) -> BTreeSet<NodeName> {
        match self.phase() {
            Phase::WaitingFor(missing) | Phase::RulingOutLeader(missing) => missing,
            _ => BTreeSet::new(),
        }
    }

    /// D4.
    pub(crate) fn excuse(&self, member: NodeName) -> Result<(), OperateError> {
        let missing = self.awaited();
        if !missing.contains(&member) {
            return Err(OperateError::NotAwaited(member));
        }
        let mut excused = self.excused.lock();
        // The repair checks this too, by the highest log that it hears of. Here it is for the
        // operator's sake, and by this node's own log, which may be empty.
        let absent = &missing | &*excused;
        if self.report().is_some_and(|own| !own.electorate.has_majority_without(&absent)) {
            return Err(OperateError::NoMajority(member));
        }
        tracing::warn!("an operator has excused {member} from the repair of {}", self.name);
        excused.insert(member);
        Ok(())
    }
}
