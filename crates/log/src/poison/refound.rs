//! Founds the cluster anew from one node's log, for a skip (S1) or a forced excuse (D4).
//!
//! As after a restore, the state is made once and has a new history. So every other node copies it
//! (D8), and every cache loads again (H1).

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use futures_util::future::join_all;
use inforce_link::Identity;
use inforce_protocol::{NodeName, Position};
use openraft::{EntryPayload, LogIdOptionExt};

use super::{Marker, Skip, Skipped};
use crate::ballot::Ballot;
use crate::clock::median_ms;
use crate::disk::{Contents, DataDir, Disk, Edit, Header, off_thread};
use crate::history::HistoryId;
use crate::net::RpcClient;
use crate::operate::unreachable;
use crate::repair::Report;
use crate::run::Run;
use crate::types::{Addresses, Membership, Vote, committed, position};
use crate::{Body, Machine, OperateError};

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

    /// Replaces the node's log in one rename. Until then a crash leaves everything as it was.
    pub(crate) async fn refound(
        &self,
        dir: &DataDir,
        old: &Disk,
        marker: &Arc<Marker>,
        mut machine: Box<dyn Machine>,
        history: HistoryId,
        skipped: Vec<Skipped>,
    ) -> io::Result<Box<dyn Machine>> {
        tracing::warn!(?skipped, "an operator has asked to found the cluster anew from this log");
        let place = dir.clone();
        let disk = old.clone();
        let marker = marker.clone();
        // The others copy only a voter's log, so a founder that was leaving the roster stays in it.
        let founder =
            Report::new(self.id, &old.contents()).electorate.voters.remove_entry(&self.name);
        let written = off_thread(move || {
            let header = replay(&disk, &marker, &mut *machine, &skipped)?;
            let members = header.members.membership();
            let voters = members.get_joint_config().last().into_iter().flatten();
            let voters = voters.filter_map(|name| Some((*name, members.get_node(name)?.clone())));
            let header =
                header.refounded(founder.into_iter().chain(voters).collect::<Addresses>(), history);
            let copy = place.begin_copy()?;
            let snapshot = copy.draft()?.fill(header, machine.snapshot())?;
            io::Result::Ok((machine, copy, snapshot))
        });
        let (machine, copy, snapshot) = written.await?;
        let term = snapshot.header.last.map_or(0, |id| id.leader_id.term);
        copy.write(Edit::Join(history));
        copy.write(Edit::Vote(Vote::new(term, self.name)));
        copy.start_from(snapshot).await?;
        let dir = dir.clone();
        let old = old.clone();
        let swapped = off_thread(move || {
            old.close();
            dir.swap_in(&copy)
        });
        let new = swapped.await?;
        self.join(history);
        *self.disk.lock() = Some(new);
        Ok(machine)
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

/// Applies the whole log. Its end may not be committed, but then nobody was told that it failed.
fn replay(
    disk: &Disk,
    marker: &Marker,
    machine: &mut dyn Machine,
    skipped: &[Skipped],
) -> io::Result<Header> {
    let mut header = Header::default();
    if let Some(snapshot) = disk.snapshot()? {
        machine.restore(&mut snapshot.body(), snapshot.header.founding())?;
        header = snapshot.header;
    }
    let entries: Vec<_> =
        disk.contents().entries(header.last.next_index()..u64::MAX).cloned().collect();
    for entry in entries {
        header.advance(&entry);
        let mut entry = committed(entry);
        if let Some(skipped) = skipped.iter().find(|it| it.position == entry.position)
            && let Body::Proposed { stamp, command: Some(command) } = &entry.body
        {
            inforce_files::write(&skipped.file, command)?;
            entry.body = Body::Skipped { stamp: *stamp, skipped: skipped.clone() };
        }
        marker.replay(machine, entry)?;
    }
    Ok(header)
}
