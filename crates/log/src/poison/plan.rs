//! Decides whether a skip may go ahead, and what it leaves out (S1).

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use inforce_link::Identity;
use inforce_protocol::{NodeName, Position};
use openraft::{EntryPayload, LogIdOptionExt};

use super::{Skip, Skipped};
use crate::OperateError;
use crate::clock::median_ms;
use crate::disk::{Contents, Disk};
use crate::history::HistoryId;
use crate::net::RpcClient;
use crate::operate::unreachable;
use crate::recovery::ballot::Ballot;
use crate::repair::Report;
use crate::run::Run;
use crate::types::{Membership, position};

/// A skip that may go ahead.
pub(super) struct Plan {
    pub(super) skipped: Vec<Skipped>,
    pub(super) ballot: Ballot,
    /// The other voters that take part.
    pub(super) voters: Vec<RpcClient>,
}

impl Run {
    /// The plan of a skip, if every voter is parked and none has a later log than this one.
    pub(super) async fn plan_skip(
        &self,
        disk: &Disk,
        voters: &[RpcClient],
        skip: &Skip,
        operator: &Identity,
    ) -> Result<Plan, OperateError> {
        let own = Report::new(self.id, &disk.contents());
        if !own.electorate.has_majority_without(&skip.without) {
            return Err(OperateError::Failed("no majority remains; restore a backup".into()));
        }
        let mut evidence = BTreeMap::from([(self.name, self.health().evidence)]);
        let healths = join_all(voters.iter().map(RpcClient::health)).await;
        let peers = healths.iter().flatten().filter(|it| it.run_id != self.id);
        let history = HistoryId::replacing(own.history, median_ms(peers.map(|it| it.unix_ms)));
        let mut ballot = Ballot { history, source: own.history, last: own.last }.above(own.term);
        let mut others = Vec::new();
        for (voter, health) in voters.iter().zip(healths) {
            let name = voter.peer().name;
            match health {
                _ if name == self.name => {}
                None if skip.without.contains(&name) => {}
                Some(peer)
                    if peer.parked && (peer.history, peer.last) <= (own.history, own.last) =>
                {
                    evidence.insert(name, peer.evidence);
                    ballot = ballot.above(peer.term);
                    others.push(voter.clone());
                }
                Some(_) => return Err(unreachable(name, "it is not parked; name it as a --peer")),
                None => return Err(unreachable(name, "start it, or name it in --without")),
            }
        }
        let log = disk.contents();
        // One node is enough to feed an entry to servers, even a learner. Nothing is known of a
        // member that is not parked.
        let maybe_acknowledged = |position| {
            let clears = |name| evidence.get(name).is_some_and(|it| it.clears(position));
            !members_since(&log, position).iter().all(clears)
        };
        let commands = log.entries(log.snapshot().last.next_index()..u64::MAX).filter(
            |entry| matches!(&entry.payload, EntryPayload::Normal(it) if it.command.is_some()),
        );
        let positions = commands.map(|entry| position(Some(entry.log_id)));
        let skipped = positions.filter(|it| skip.positions.contains(it)).map(|position| Skipped {
            position,
            operator: operator.to_string(),
            maybe_acknowledged: maybe_acknowledged(position),
            node: self.name,
            file: self.config.data.join(format!("skipped-{}", position.0)),
        });
        let skipped: Vec<_> = skipped.collect();
        match skipped.iter().find(|it| it.maybe_acknowledged && !skip.accept_loss) {
            Some(first) => Err(OperateError::MaybeAcknowledged(first.position)),
            None => Ok(Plan { skipped, ballot, voters: others }),
        }
    }
}

/// The voters and learners that may have been sent the entry at `since`.
fn members_since(log: &Contents, since: Position) -> BTreeSet<NodeName> {
    let names = |members: &Membership| BTreeSet::from_iter(members.nodes().map(|(name, _)| *name));
    let mut all = names(log.snapshot().members.membership());
    for entry in log.entries(log.snapshot().last.next_index()..u64::MAX) {
        if let EntryPayload::Membership(members) = &entry.payload {
            if position(Some(entry.log_id)) < since {
                all.clear();
            }
            all.extend(names(members));
        }
    }
    all
}
