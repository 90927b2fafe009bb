//! The operator's `excuse` (D4), which lets a repair end without a member's word.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use inforce_link::{Dialer, Identity, NodeAddress};
use inforce_protocol::NodeName;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::clock::median_ms;
use crate::disk::off_thread;
use crate::health::Health;
use crate::history::HistoryId;
use crate::net::{Reply, Request, RpcClient};
use crate::operate::{FORMATION_POLL, REDIAL_TIME, call, client, command, starting, unreachable};
use crate::recovery::ballot::Ballot;
use crate::repair::Attendance;
use crate::run::Run;
use crate::types::{LogId, position};
use crate::{OperateError, Phase, Stopped};

/// Nodes that are up and have not heard each other in this time are cut off from each other.
const MEETING_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a node that the command has stopped gets to be started again by its supervisor.
const RESTART_TIMEOUT: Duration = Duration::from_secs(20);

const HAS_LEADER: &str = "it has a leader, so nobody needs an excuse";

/// What an [`excuse`] has done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Excused {
    /// The nodes that no longer wait for the member.
    pub released: Vec<NodeName>,
    /// The members that they still wait for.
    pub awaited: BTreeSet<NodeName>,
    /// The node from whose log a new history has been founded, if one has.
    pub founder: Option<NodeName>,
}

/// An excuse, as the node that founds the new history has seen it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excusal {
    /// Who asked, by the name in their certificate.
    pub operator: String,
    /// The members whose word the founder lacked.
    pub members: BTreeSet<NodeName>,
    /// The node whose log goes on.
    pub founder: NodeName,
}

/// Tells those of `nodes` that are repairing to go on without the word of `member` (D4).
///
/// Unless `force` is set, it is refused if the witnesses are too few, or if a cache shows that a
/// change would be lost. Even so an old disk may hide a loss, whose positions would then be used
/// again. So the last excuse that is needed always founds a new history.
pub async fn excuse(
    dialer: &Dialer,
    nodes: &[NodeAddress],
    member: NodeName,
    force: bool,
) -> Result<Excused, OperateError> {
    let clients = nodes.iter().map(|node| (node.name, client(dialer, node))).collect();
    let deadline = Instant::now() + REDIAL_TIME;
    loop {
        // Read before asking, so that the last answers come after the caches have redialled.
        let is_last_round = force || Instant::now() >= deadline;
        let nodes = Nodes::once_met(&clients, member).await;
        nodes.check_majority().await?;
        if !force {
            nodes.rule_out_loss()?;
        }
        if force || !nodes.are_of_one_mind() {
            check_histories(nodes.voters().into_iter().map(|name| (name, &nodes.healths[&name])))?;
        }
        if !is_last_round {
            sleep(FORMATION_POLL).await;
        } else if !(nodes.is_last_needed() && nodes.restart_running().await?) {
            return nodes.excuse().await;
        }
    }
}

/// D8: a founding replaces every log but one, so it is refused if the latest may be the wrong one.
pub(crate) fn check_histories<'a>(
    voters: impl Iterator<Item = (NodeName, &'a Health)>,
) -> Result<(), OperateError> {
    let logs: Vec<_> = voters.filter_map(|(name, it)| Some((it.history?, it.last, name))).collect();
    check_logs(&logs)
}

pub(crate) fn check_logs(logs: &[VoterLog]) -> Result<(), OperateError> {
    check_lineage(logs)?;
    check_latest_has_run(logs)?;
    check_no_fork(logs)
}

/// A voter's history, the end of its log, and its name.
pub(crate) type VoterLog = (HistoryId, Option<LogId>, NodeName);

/// A history that has had a leader was joined by a majority, which ended the earlier ones. One that
/// has had none may be left over from an interrupted command, while an earlier one went on.
fn check_latest_has_run(logs: &[VoterLog]) -> Result<(), OperateError> {
    let Some(&(latest, last, founder)) = logs.iter().max() else { return Ok(()) };
    match logs.iter().filter(|(history, ..)| *history < latest).max() {
        Some((.., other)) if !latest.has_run(last) => Err(OperateError::Failed(format!(
            "{founder} holds a history that has not run, and {other} an earlier one that may have \
             gone on since; the wrong log is that of {founder} if the cluster has worked since an \
             excuse or a skip was interrupted, and otherwise that of {other}; stop the one that \
             has the wrong log, move its data directory away, start it again, and repeat the \
             command if the nodes still wait"
        ))),
        _ => Ok(()),
    }
}

/// D10: an excuse beside a bad disk can revive a history, or found a second from the same one.
fn check_no_fork(logs: &[VoterLog]) -> Result<(), OperateError> {
    let Some(&(latest, last, founder)) = logs.iter().max() else { return Ok(()) };
    match logs.iter().find(|(it, end, _)| *end > last || latest.may_have_missed(*it, *end)) {
        Some((.., other)) => Err(OperateError::Failed(format!(
            "{founder} and {other} hold histories of which each may have acknowledged changes that \
             the other lacks; stop the one that the cluster has lately worked without, move its \
             data directory away, start it again, and repeat the command if the nodes still wait"
        ))),
        None => Ok(()),
    }
}

/// A trial may come before its cluster or after it, so only the operator can choose.
fn check_lineage(logs: &[VoterLog]) -> Result<(), OperateError> {
    let Some(&(history, _, first)) = logs.first() else { return Ok(()) };
    match logs.iter().find(|(it, ..)| !it.shares_lineage(history)) {
        None => Ok(()),
        Some((.., second)) => Err(OperateError::Failed(format!(
            "{first} and {second} hold logs of different clusters; stop the one that has the wrong \
             log, move its data directory away, start it again, and repeat the command"
        ))),
    }
}

/// The nodes that answer the operator, at one moment.
struct Nodes<'a> {
    clients: &'a BTreeMap<NodeName, RpcClient>,
    healths: BTreeMap<NodeName, Health>,
    member: NodeName,
}

impl<'a> Nodes<'a> {
    /// Gives nodes that have just started the time to hear each other. One that still missed
    /// another would see no majority.
    async fn once_met(clients: &'a BTreeMap<NodeName, RpcClient>, member: NodeName) -> Self {
        let deadline = Instant::now() + MEETING_TIMEOUT;
        loop {
            let healths = clients.iter().map(async |(name, it)| Some((*name, it.health().await?)));
            let healths = join_all(healths).await.into_iter().flatten().collect();
            let nodes = Self { clients, healths, member };
            if nodes.have_met() || Instant::now() >= deadline {
                return nodes;
            }
            sleep(FORMATION_POLL).await;
        }
    }

    fn have_met(&self) -> bool {
        self.healths.values().all(|health| {
            let Some(Attendance { present, has_majority, .. }) = &health.attendance else {
                return true;
            };
            let is_missed = |name| self.healths.contains_key(name) && !present.contains(name);
            *has_majority && !health.awaited.iter().any(is_missed)
        })
    }

    /// The attendances of the nodes that wait for the member.
    fn attendances(&self) -> impl Iterator<Item = &Attendance> {
        let waiting = self.healths.values().filter(|it| it.awaited.contains(&self.member));
        waiting.filter_map(|it| it.attendance.as_ref())
    }

    fn voters(&self) -> BTreeSet<NodeName> {
        self.attendances().flat_map(|it| &it.present).copied().collect()
    }

    /// Every voter that remains must answer, or else it would go on waiting, and its log and its
    /// caches would not count.
    async fn check_majority(&self) -> Result<(), OperateError> {
        let silent =
            |name| unreachable(name, "it is down, is no --peer, or turns this caller away");
        if self.healths.is_empty() {
            let other = self.clients.keys().min_by_key(|name| **name == self.member);
            Err(other.copied().map_or(OperateError::BadMembers, silent))
        } else if self.attendances().next().is_none() {
            Err(OperateError::NotAwaited(self.member))
        } else if self.attendances().any(|it| !it.has_majority) {
            Err(self.still_starting().await.map_or(OperateError::NoMajority(self.member), starting))
        } else {
            let missed = self.voters().into_iter().find(|name| !self.healths.contains_key(name));
            missed.map(silent).map_or(Ok(()), Err)
        }
    }

    /// A node that is up but has not been heard, since it is still reading its disk.
    async fn still_starting(&self) -> Option<NodeName> {
        let unheard = self.clients.iter().filter(|(name, _)| !self.healths.contains_key(name));
        let calls =
            unheard.map(async |(name, client)| client.call(Request::Health).await.map(|_| *name));
        join_all(calls).await.into_iter().flatten().next()
    }

    fn rule_out_loss(&self) -> Result<(), OperateError> {
        let caches = || self.healths.values().map(|it| it.caches_seen);
        let seen = caches().map(|it| it.highest).max().unwrap_or_default();
        let last = self.best().and_then(|(_, it)| it.last);
        // A deposed leader's log may be long enough, with other entries than those that committed.
        let term = last.map_or(0, |id| id.leader_id.term);
        if seen > position(last) || caches().any(|it| it.term > term) {
            return Err(OperateError::WouldLose { seen, logged: position(last) });
        }
        match self.attendances().find(|it| !it.unwitnessed.is_empty()) {
            Some(attendance) => Err(OperateError::MayLose(attendance.unwitnessed.clone())),
            None => Ok(()),
        }
    }

    /// Whether every voter waits for the member and has witnesses enough. They have then all taken
    /// up one history, although after a skip most have yet to copy it.
    fn are_of_one_mind(&self) -> bool {
        self.attendances().all(|it| it.unwitnessed.is_empty())
            && self.voters().iter().all(|name| self.healths[name].awaited.contains(&self.member))
    }

    fn unix_ms(&self) -> u64 {
        median_ms(self.healths.values().map(|it| it.unix_ms))
    }

    /// The voter with the highest log of the latest history.
    fn best(&self) -> Option<(NodeName, &Health)> {
        let voters = self.voters().into_iter();
        let voters = voters.filter_map(|name| Some((name, self.healths.get(&name)?)));
        voters.max_by_key(|(_, it)| it.rank())
    }

    /// The other absent members that somebody waits for.
    fn awaited(&self) -> BTreeSet<NodeName> {
        let voters = self.voters();
        let awaited = self.healths.values().flat_map(|it| &it.awaited).copied();
        awaited.filter(|name| *name != self.member && !voters.contains(name)).collect()
    }

    /// Whether each other absent member has been excused at some node. A node that has restarted
    /// since has forgotten that, and one that lacks witnesses names those that it has excused too.
    fn is_last_needed(&self) -> bool {
        let waiting = || self.healths.values().filter(|it| it.awaited.contains(&self.member));
        let lacks_only_witnesses =
            |it: &Health| it.attendance.as_ref().is_some_and(|seen| seen.unwitnessed == it.awaited);
        let is_excused =
            |name| waiting().any(|it| !it.awaited.contains(name) || lacks_only_witnesses(it));
        self.awaited().iter().all(is_excused)
    }

    async fn excuse(&self) -> Result<Excused, OperateError> {
        let voters = self.voters();
        let mut awaited = self.awaited();
        let mut members = BTreeSet::from([self.member]);
        let best = self.best().filter(|_| self.is_last_needed());
        let mut joins = None;
        if let Some((founder, health)) = best {
            joins = Some(self.refound(founder, health).await?);
            members.append(&mut awaited);
        }
        let repairing = self.healths.iter().filter(|(_, it)| it.attendance.is_some());
        let released: Vec<_> = repairing.map(|(name, _)| *name).collect();
        let unix_ms = self.unix_ms();
        let told = released.iter().flat_map(|name| {
            let joins = joins.filter(|_| voters.contains(name));
            let client = &self.clients[name];
            members
                .iter()
                .map(move |&member| command(client, Request::Excuse { member, joins, unix_ms }))
        });
        join_all(told).await.into_iter().collect::<Result<(), _>>()?;
        Ok(Excused { released, awaited, founder: best.map(|(name, _)| name) })
    }

    /// Raft cannot be paused, so a voter that is past its repair must restart to change histories.
    /// False if there is none.
    async fn restart_running(&self) -> Result<bool, OperateError> {
        let mut running = self.voters();
        running.retain(|name| self.healths[name].attendance.is_none());
        if let Some(name) = running.iter().find(|name| self.healths[name].has_leader) {
            return Err(unreachable(*name, HAS_LEADER));
        }
        let restarts = join_all(running.iter().map(|name| self.restart(*name))).await;
        restarts.into_iter().collect::<Result<(), _>>().map(|()| !running.is_empty())
    }

    async fn restart(&self, name: NodeName) -> Result<(), OperateError> {
        let client = &self.clients[&name];
        // It may stop before its reply has left.
        if let Ok(Reply::Operated(Err(refusal))) = client.call(Request::StopForExcuse).await {
            return Err(refusal);
        }
        let deadline = Instant::now() + RESTART_TIMEOUT;
        while client.health().await.is_none_or(|it| it.run_id == self.healths[&name].run_id) {
            if Instant::now() >= deadline {
                let next = "start it again, and repeat the command";
                return Err(OperateError::Failed(format!("{name} had to be stopped; {next}")));
            }
            sleep(FORMATION_POLL).await;
        }
        Ok(())
    }

    /// Waits until `founder` has the new history on its disk, which takes as long as a start.
    async fn refound(&self, founder: NodeName, before: &Health) -> Result<HistoryId, OperateError> {
        let client = &self.clients[&founder];
        let voters = self.voters();
        let history = HistoryId::replacing(before.history, self.unix_ms());
        let ballot = Ballot { history, source: before.history, last: before.last };
        let ballot = voters.iter().map(|name| self.healths[name].term).fold(ballot, Ballot::above);
        ballot.put_to(voters.iter().map(|name| &self.clients[name])).await?;
        let history = ballot.history;
        command(client, Request::Refound(history)).await?;
        loop {
            let Reply::Health(now) = call(client, Request::Health).await? else {
                return Err(starting(founder));
            };
            if now.history == Some(history) {
                return Ok(history);
            } else if now.run_id != before.run_id
                || now.history > before.history
                || now.term != history.generation
            {
                return Err(unreachable(founder, "it was interrupted"));
            } else if now.attendance.is_none() {
                return Err(OperateError::NotAwaited(self.member));
            }
            sleep(FORMATION_POLL).await;
        }
    }
}

impl Run {
    /// The members whose word the repair lacks.
    pub(crate) fn awaited(&self) -> BTreeSet<NodeName> {
        match self.phase() {
            Phase::WaitingFor(missing) if !self.repairing.attendance.lock().has_majority => missing,
            // The phase shows an excuse only after the next round, and the next may come sooner.
            Phase::WaitingFor(missing) | Phase::RulingOutLeader(missing) => {
                self.repairing.still_awaited(missing)
            }
            Phase::TooFewWitnesses(missing) => missing,
            _ => BTreeSet::new(),
        }
    }

    /// The repair itself sees to it that a majority remains, and that the witnesses are enough.
    pub(crate) fn excuse(
        &self,
        member: NodeName,
        joins: Option<HistoryId>,
        unix_ms: u64,
    ) -> Result<(), OperateError> {
        // D10: a founding takes long, and a node that has restarted may have taken changes meanwhile.
        let has_gone_on = self.history.get().is_some_and(|own| Some(*own) != joins);
        if joins.is_some() && (has_gone_on || *self.repairing.voted_for.lock() != joins) {
            return Err(self.no_vote());
        }
        tracing::warn!("an operator has excused {member} from the repair of {}", self.name);
        // First, or the repair might end in the old history.
        joins.into_iter().for_each(|history| self.join(history));
        *self.repairing.excused_at_ms.lock() = unix_ms;
        let mut excuses = self.repairing.excuses.lock();
        excuses.members.insert(member);
        excuses.are_in_force |= joins.is_some();
        Ok(())
    }

    pub(crate) fn order_founding(
        &self,
        history: HistoryId,
        operator: &Identity,
    ) -> Result<(), OperateError> {
        let own = self.disk().and_then(|disk| disk.contents().history());
        // Not by its phase. After a skip, this ballot takes the place of the others' votes for that.
        let is_elected =
            *self.repairing.voted_for.lock() == Some(history) && self.history.get().is_none();
        if own.is_none_or(|own| own >= history) || !is_elected {
            return Err(unreachable(self.name, "it waits for nobody, or has no log to go on from"));
        }
        // By what this node knows itself, so that no operator can choose what the trail says.
        let mut members = self.awaited();
        members.extend(&self.repairing.excuses.lock().members);
        let excusal = Excusal { operator: operator.to_string(), members, founder: self.name };
        *self.repairing.excusal.lock() = Some(excusal);
        *self.repairing.to_found.lock() = Some(history);
        Ok(())
    }

    /// Its next repair then waits for every voter, like that of a node that has been parked.
    pub(crate) async fn stop_for_excuse(self: Arc<Self>) -> Result<(), OperateError> {
        if self.router.leader().is_some() {
            return Err(unreachable(self.name, HAS_LEADER));
        }
        let run = self.clone();
        let noted = off_thread(move || run.memory.park_at_next_start()).await;
        noted.map_err(|error| OperateError::Failed(error.to_string()))?;
        self.halt.stop(Stopped::ForExcuse);
        Ok(())
    }
}
