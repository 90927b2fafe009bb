//! The operator's side of `inforce skip`, which leaves a poison entry out of the log.

use futures_util::future::join_all;
use inforce_link::{Dialer, NodeAddress};

use super::{Skip, Skipped};
use crate::OperateError;
use crate::net::{Reply, Request};
use crate::operate::{client, command, unreachable};
use crate::recovery::excuse::check_histories;

/// Parks `nodes`, and has the voter with the latest log found the cluster anew without some
/// entries. An entry that this node's snapshot already includes is kept, and so is not returned.
///
/// A node that is not parked yet stops, and must be started again before a later call succeeds.
pub async fn skip(
    dialer: &Dialer,
    nodes: &[NodeAddress],
    skip: &Skip,
) -> Result<Vec<Skipped>, OperateError> {
    let present = nodes.iter().filter(|node| !skip.without.contains(&node.name));
    let clients: Vec<_> = present.map(|node| client(dialer, node)).collect();
    let healths = join_all(clients.iter().map(async |client| {
        let silent = || unreachable(client.peer().name, "start it, or name it in --without");
        client.health().await.ok_or_else(silent)
    }));
    let healths: Vec<_> = healths.await.into_iter().collect::<Result<_, _>>()?;
    let is_harmless =
        |position| healths.iter().all(|it| !it.evidence.crashes.contains_key(position));
    if let Some(position) = skip.positions.iter().find(|position| is_harmless(*position)) {
        return Err(OperateError::NoCrash(*position));
    }
    // Only for a voter do the others wait, should their holds end meanwhile.
    let voters = clients.iter().zip(&healths).filter(|(_, health)| health.is_voter);
    check_histories(voters.clone().map(|(client, health)| (client.peer().name, health)))?;
    let park = |on| join_all(clients.iter().map(move |client| command(client, Request::Park(on))));
    park(true).await.into_iter().collect::<Result<(), _>>()?;

    let latest = voters.max_by_key(|(client, it)| (it.rank(), client.peer().name));
    let (founder, _) = latest.ok_or(OperateError::BadMembers)?;
    let skipped = match founder.call(Request::Skip(skip.clone())).await {
        Ok(Reply::Skipped(outcome)) => outcome?,
        _ => return Err(OperateError::SkipInterrupted(founder.peer().name)),
    };
    // A node that misses this ends its parking a little later by itself.
    park(false).await;
    Ok(skipped)
}
