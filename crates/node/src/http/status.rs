//! Builds the replies of `GET /v1/status` and `/v1/waits`: the cluster and its caches, as this node
//! sees them.

mod fleet;

use std::collections::BTreeSet;
use std::time::Instant;

use inforce_api::{
    CacheState, LeaseLengths, NodeState, NodeStatus, Outage, Spread, Status, StoppedProvider, Waits,
};
use inforce_log::{CachesSeen, Phase};
use inforce_protocol::{NodeAddress, NodeName, Position, Roster, Standing, Version};
use inforce_state::{AppliedRights, FoundingKind};

pub(super) use self::fleet::Listed;
use self::fleet::{older_servers, relay_status};
use super::Api;
use crate::upgrade::Laggards;

/// How many of the caches that a position or an upgrade waits for are named.
const WAITING_NAMED: usize = 12;

impl Api {
    /// The cluster and its caches, as this node sees them. It needs no other node.
    pub(super) fn status(&self, caches: &[Listed]) -> Status {
        let in_force = *self.leases.watch_in_force().borrow();
        let log = self.node.log().status();
        let membership = self.leases.membership();
        let excuse = self.advice_to_excuse(&log, &membership.roster);
        let emptied = emptied(self.node.name(), &log);
        let rights = self.node.reader.rights.get();
        let (state, waiting_for) = match log.phase {
            Phase::Running => (self.state_of(&self.node.name()), Vec::new()),
            Phase::WaitingFor(nodes)
            | Phase::RulingOutLeader(nodes)
            | Phase::TooFewWitnesses(nodes) => (NodeState::Repairing, nodes.into_iter().collect()),
            _ => (NodeState::Repairing, Vec::new()),
        };
        let grants = |node: &NodeName| self.leases.service_of(node).is_some_and(|it| it.granting);
        let listed: Vec<_> = caches.iter().map(Listed::status).collect();
        let leased = listed.iter().filter(|it| it.lease_left_ms > 0);
        let delaying = caches.iter().filter(|it| it.view.standing == Standing::Delaying);
        let (upgrade_waits_for, older_servers) = self.laggards(&membership.nodes, caches);
        Status {
            node: self.node.name(),
            state,
            waiting_for,
            reaches_majority: membership.roster.reached_by_majority(|node| self.hears(node)),
            outage: self
                .retired()
                .or((rights.founding_kind == FoundingKind::Rehearsal).then(rehearsal))
                .or_else(|| membership.held.then(|| self.hold()))
                .or(emptied)
                .or_else(|| self.contested(caches))
                .or_else(|| {
                    outage(
                        self.node.name(),
                        membership.roster.reached_by_majority(grants),
                        caches,
                        excuse,
                    )
                }),
            two_histories: self.advice_to_amend(),
            rehearsal: rights.founding_kind == FoundingKind::Rehearsal,
            sealed: rights.mode.sealed,
            leader: log.leader,
            term: log.term,
            committed: log.committed.max(in_force),
            in_force,
            nodes: membership
                .nodes
                .iter()
                .map(|node| self.status_of(node, &membership.roster))
                .collect(),
            leases: LeaseLengths::of(leased.map(|it| it.lease_ms)),
            relays: self.relay_statuses(),
            caches: listed,
            scopes: Vec::new(),
            sources: self.sources(),
            missing_servers: self.leases.missing().into_iter().map(|(name, _)| name).collect(),
            delaying: delaying.map(Listed::delay).collect(),
            slowest_writes: self.slow_writes.lock().list(Instant::now()),
            version: self.node.credentials.cluster_version(),
            size: Some(rights.size),
            upgrade_waits_for,
            older_servers,
            stopped_providers: self.stopped_providers(&rights),
            unidentified_administrators: rights.unidentified(),
            token_warnings: self.token_expiry.warnings(
                &rights.administrators,
                inforce_api::time(self.peers.wall_clock.unix_ms()),
            ),
        }
    }

    fn hears(&self, node: &NodeName) -> bool {
        self.state_of(node) != NodeState::Unreachable
    }

    fn relay_statuses(&self) -> Vec<inforce_api::RelayStatus> {
        let witnesses = self.node.credentials.linked_witnesses();
        self.leases.relays().iter().map(|it| relay_status(it, &witnesses)).collect()
    }

    fn stopped_providers(&self, rights: &AppliedRights) -> Vec<StoppedProvider> {
        let now_ms = self.peers.wall_clock.unix_ms();
        let context = inforce_rights::Context { now_ms, locked_out: &|it| rights.locks_out(it) };
        let mut stopped = rights.administrators.stopped_providers(context);
        // No `resume` ends this lock-out, so the usual reason would mislead.
        for provider in stopped.iter_mut().filter(|it| rights.directory.may_have_left(&it.name)) {
            provider.why = "it could be a user who has left; if it is the identity provider, \
                            appoint it again with --provision --outside-directory"
                .to_owned();
        }
        let refused = self.token_expiry.stopped(&rights.administrators, inforce_api::time(now_ms));
        for provider in refused {
            if stopped.iter().all(|it| it.name != provider.name) {
                stopped.push(provider);
            }
        }
        stopped
    }

    /// H5.
    fn retired(&self) -> Option<Outage> {
        let replacer = self.leases.retired_by()?;
        let summary = format!(
            "This node has retired, because the history {replacer} has replaced its own, {}.",
            self.leases.origin()
        );
        let advice = "Use the new nodes, and stop this one. It has erased nothing, and still gives \
                      backups. See \"Retired nodes\" in docs/backups.md.";
        Some(Outage { summary, advice: advice.to_owned() })
    }

    /// H2, with a warning if a release will not be enough.
    fn hold(&self) -> Outage {
        let mut outage = held();
        if let Some(advice) = self.advice_to_amend() {
            outage.advice += &format!(" Servers also know of another history. {advice}");
        }
        outage
    }

    /// H1: such servers are loading, and so are not among the `caches`.
    fn contested(&self, caches: &[Listed]) -> Option<Outage> {
        let advice = self.advice_to_amend()?;
        let summary = "Servers refuse checks, because they know of another history, which this one \
                       has not replaced.";
        let is_any_served = caches.iter().any(|it| it.state() != CacheState::Refusing);
        (!is_any_served).then(|| Outage { summary: summary.to_owned(), advice })
    }

    fn advice_to_amend(&self) -> Option<String> {
        let own = self.leases.records.own().filter(|_| self.leases.is_granting())?;
        let rivals = Vec::from_iter(self.leases.records.rivals().iter().map(ToString::to_string));
        (!rivals.is_empty()).then(|| {
            format!(
                "If the last restore or `init` made this cluster, stop the other history's nodes for \
                 good, and then run `inforce amend --keep {own} --replace {}` with the root token. If \
                 these are the old nodes, stop them. See \"When servers know of two histories\" in \
                 docs/nodes.md.",
                rivals.join(",")
            )
        })
    }

    /// Whom the cluster version waits for, and the older servers.
    fn laggards(&self, nodes: &[NodeAddress], caches: &[Listed]) -> (Vec<String>, Vec<String>) {
        let credentials = &self.node.credentials;
        let laggards = Laggards::of(Version::NEWEST, credentials, &self.leases, nodes);
        let servers = older_servers(&laggards, caches);
        let awaited = laggards.awaited.iter().chain(&servers).take(WAITING_NAMED);
        let waits = credentials.cluster_version() < Version::NEWEST;
        (awaited.filter(|_| waits).cloned().collect(), servers)
    }

    /// Which caches have `position`, and which it waits for. It is for people to watch: what is
    /// in force is decided by vouches alone.
    pub(super) async fn spread(&self, position: Position) -> Spread {
        let caches = &self.survey().await.caches;
        let behind = || caches.iter().filter(|cache| cache.view.applied < position);
        let waiting: Vec<_> = behind().filter(|cache| !cache.view.lease_left.is_zero()).collect();
        Spread {
            position,
            confirmed: caches.len() - behind().count(),
            fenced: behind().count() - waiting.len(),
            waiting: waiting.len(),
            waiting_for: waiting.into_iter().take(WAITING_NAMED).map(Listed::delay).collect(),
        }
    }

    pub(super) fn waits(&self) -> Waits {
        let waits = self.leases.recent_waits().into_iter();
        Waits { longest_ms: waits.map(|wait| Some(wait?.as_millis() as u64)).collect() }
    }

    /// D4: the command and its risk, if this node or another cannot start without an operator.
    fn advice_to_excuse(&self, log: &inforce_log::Status, roster: &Roster) -> Option<String> {
        if let Some(advice) = log.phase.advice() {
            let CachesSeen { count, highest, .. } = log.caches_seen;
            let last = log.last;
            return Some(format!(
                "{advice} This node's log ends at position {last}. Servers heard from: {count}, \
                 and the highest position that one has applied is {highest}."
            ));
        }
        let service = |node: &NodeName| self.leases.service_of(node);
        let waits = |node: &&NodeName| service(node).is_some_and(|it| it.waiting);
        let waiting: BTreeSet<_> = roster.0.iter().filter(waits).copied().collect();
        let absent: BTreeSet<_> =
            roster.0.iter().filter(|it| service(it).is_none()).copied().collect();
        if waiting.is_empty() {
            None
        } else if absent.is_empty() {
            Phase::TooFewWitnesses(waiting).advice()
        } else {
            Phase::WaitingFor(absent).advice()
        }
    }

    fn status_of(&self, node: &NodeAddress, roster: &Roster) -> NodeStatus {
        NodeStatus {
            name: node.name,
            address: node.address.clone(),
            voter: roster.0.contains(&node.name),
            state: self.state_of(&node.name),
            vouched: self.leases.vouched_by(&node.name),
        }
    }

    pub(super) fn state_of(&self, node: &NodeName) -> NodeState {
        match self.leases.service_of(node) {
            Some(service) if service.stalled => NodeState::Stalled,
            Some(service) if service.granting && service.vouching => {
                let is_behind = self.lag.is_behind(self.leases.vouched_by(node))
                    || *node == self.node.name() && !self.node.writer.has_been_current();
                if is_behind { NodeState::CatchingUp } else { NodeState::Serving }
            }
            Some(_) => NodeState::Starting,
            None => NodeState::Unreachable,
        }
    }
}

/// H6. It counts as an outage, in case the operator meant to restore for real.
fn rehearsal() -> Outage {
    let summary = "This cluster is a rehearsal of a restore, and no server follows it.";
    let advice = "To restore for real, stop these nodes, empty their directories, and repeat \
                  `inforce restore` with --old-nodes-are-stopped.";
    Outage { summary: summary.to_owned(), advice: advice.to_owned() }
}

fn held() -> Outage {
    let summary = "Every server refuses checks, because the cluster is held after a restore.";
    let advice = "Repeat the revocations that the restore may have lost, and then run `inforce \
                  release` with the root token. See \"A restore\" in docs/runbook.md.";
    Outage { summary: summary.to_owned(), advice: advice.to_owned() }
}

/// D3: only the caches remember that there was a cluster.
fn emptied(node: NodeName, log: &inforce_log::Status) -> Option<Outage> {
    let highest = log.caches_seen.highest;
    (log.phase == Phase::AwaitingInit && highest > Position::ZERO).then(|| Outage {
        summary: format!(
            "The nodes that {node} reaches are empty, and so is {node}, but a server holds a \
             history up to position {highest}."
        ),
        advice: "Start the downtime procedure. Unless another node still has its disk, the nodes \
                 need `inforce restore`. Do not run `inforce init`, which would turn every allow \
                 into a deny. See \"A restore\" in docs/runbook.md."
            .to_owned(),
    })
}

/// A node that has restarted knows no caches, so a lost majority counts even with none listed.
fn outage(
    node: NodeName,
    majority_grants: bool,
    caches: &[Listed],
    excuse: Option<String>,
) -> Option<Outage> {
    // While a majority grants, a lease that has only just lapsed is about to be renewed.
    let refuses = |cache: &Listed| {
        cache.view.refusing || (!majority_grants && cache.state() == CacheState::Refusing)
    };
    if !caches.iter().all(refuses) || (caches.is_empty() && majority_grants) {
        return None;
    }
    let (summary, next) = if majority_grants {
        (
            format!("Every server that {node} knows is refusing checks, although the nodes serve."),
            "run `inforce doctor` on a server: its agent is down, or cannot reach a relay",
        )
    } else {
        (
            format!(
                "Servers need a majority of the nodes, and {node} sees too few of them serving."
            ),
            "start or reconnect the nodes that are not serving",
        )
    };
    let advice = format!(
        "Unless another node's status shows servers current, start the downtime procedure, and \
         {next}. See \"A lost majority\" in docs/runbook.md."
    );
    let advice = [advice].into_iter().chain(excuse).collect::<Vec<_>>().join("\n");
    Some(Outage { summary, advice })
}
