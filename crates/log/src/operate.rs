//! The two commands that an operator gives to nodes whose Raft is not running: D3 and D4.

use std::time::Duration;

use futures_util::future::join_all;
use inforce_link::{Dialer, NodeAddress, Purpose};
use inforce_protocol::NodeName;
use openraft::EntryPayload;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use crate::disk::Edit;
use crate::life::Life;
use crate::net::{Line, Reply, Request};
use crate::repair::Report;
use crate::types::{Addresses, Entry, Membership, addresses, log_id, node_address};
use crate::{OperateError, Phase};

/// How long `init` lingers to see the first leader. The cluster exists either way.
const FIRST_LEADER_PATIENCE: Duration = Duration::from_secs(10);
const FIRST_LEADER_POLL: Duration = Duration::from_millis(20);

/// Creates a cluster of `members`, unless one of them has a log or does not answer (D3).
pub async fn init(dialer: &Dialer, members: &[NodeAddress]) -> Result<(), OperateError> {
    // Always the same founder, so that of two commands at once the second is refused.
    let founder = members.iter().min().filter(|_| addresses(members).len() == members.len());
    let founder = founder.ok_or(OperateError::BadMembers)?;
    command(&line(dialer, founder), Request::Found(addresses(members))).await?;

    let lines: Vec<_> = members.iter().map(|member| line(dialer, member)).collect();
    let deadline = Instant::now() + FIRST_LEADER_PATIENCE;
    while Instant::now() < deadline {
        let reports = join_all(lines.iter().map(report)).await;
        if reports.into_iter().flatten().any(|report| report.leads) {
            break;
        }
        sleep(FIRST_LEADER_POLL).await;
    }
    Ok(())
}

/// Tells those of `nodes` that wait for `member` to go on without it (D4), and names them.
///
/// If `member` held the only good copy of a change, that change is lost.
pub async fn excuse(
    dialer: &Dialer,
    nodes: &[NodeAddress],
    member: NodeName,
) -> Result<Vec<NodeName>, OperateError> {
    let others = nodes.iter().filter(|node| node.name != member);
    let outcomes = join_all(others.map(async |node| {
        command(&line(dialer, node), Request::Excuse(member)).await.map(|()| node.name)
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

fn line(dialer: &Dialer, node: &NodeAddress) -> Line {
    Line::new(&Handle::current(), dialer.clone(), node.clone(), Purpose::Operate)
}

async fn command(line: &Line, request: Request) -> Result<(), OperateError> {
    match line.call(request).await {
        Ok(Reply::Operated(outcome)) => outcome,
        Ok(_) => Err(starting(line.peer().name)),
        Err(error) => Err(unreachable(line.peer().name, error)),
    }
}

async fn report(line: &Line) -> Result<Report, OperateError> {
    match line.call(Request::Report).await {
        Ok(Reply::Report(report)) => Ok(report),
        Ok(_) => Err(starting(line.peer().name)),
        Err(error) => Err(unreachable(line.peer().name, error)),
    }
}

fn starting(node: NodeName) -> OperateError {
    unreachable(node, "it is still reading its disk")
}

fn unreachable(node: NodeName, reason: impl ToString) -> OperateError {
    OperateError::Unreachable { node, reason: reason.to_string() }
}

impl Life {
    /// D3. Writes the log's first entry here; the others then get it by their ordinary repair.
    pub(crate) async fn found(&self, members: Addresses) -> Result<(), OperateError> {
        if !members.contains_key(&self.name) {
            return Err(OperateError::BadMembers);
        }
        let disk = self.disk().ok_or_else(|| starting(self.name))?;
        let is_empty = || disk.contents().last().is_none();
        is_empty().then_some(()).ok_or(OperateError::NotEmpty(self.name))?;
        for member in members.iter().filter(|(name, _)| **name != self.name) {
            if report(&self.line(node_address(member))).await?.last.is_some() {
                return Err(OperateError::NotEmpty(*member.0));
            }
        }
        // Again, with no wait before the write: another command may have come first.
        is_empty().then_some(()).ok_or(OperateError::NotEmpty(self.name))?;
        let payload = EntryPayload::Membership(Membership::from(members));
        disk.write(Edit::Append(vec![Entry { log_id: log_id(0, 0), payload }]));
        disk.sync().await.map_err(|error| unreachable(self.name, error))
    }

    /// D4.
    pub(crate) fn excuse(&self, member: NodeName) -> Result<(), OperateError> {
        let missing = match self.phase() {
            Phase::WaitingFor(missing) if missing.contains(&member) => missing,
            _ => return Err(OperateError::NotAwaited(member)),
        };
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
