//! How an operator's command reaches nodes whose Raft is not running yet.

use std::time::Duration;

use inforce_link::{Dialer, NodeAddress, Purpose};
use inforce_protocol::NodeName;
use tokio::runtime::Handle;

use crate::OperateError;
use crate::net::{Reply, Request, RpcClient};
use crate::repair::Report;

pub(crate) const FORMATION_POLL: Duration = Duration::from_millis(20);

/// A running cache reaches a node that has come back within this time: its dial to a silent
/// machine lasts up to 3 s, and its pause before the next one up to 0.6 s.
pub const REDIAL_TIME: Duration = Duration::from_secs(4);

pub(crate) fn client(dialer: &Dialer, node: &NodeAddress) -> RpcClient {
    RpcClient::new(&Handle::current(), dialer.clone(), node.clone(), Purpose::Operate, None)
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

pub(crate) async fn call(client: &RpcClient, request: Request) -> Result<Reply, OperateError> {
    client.call(request).await.map_err(|error| unreachable(client.peer().name, error))
}

pub(crate) fn starting(node: NodeName) -> OperateError {
    unreachable(node, "it is still reading its disk")
}

pub(crate) fn unreachable(node: NodeName, reason: impl ToString) -> OperateError {
    OperateError::Unreachable { node, reason: reason.to_string() }
}
