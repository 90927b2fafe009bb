//! Faults on the log nodes. Each begins only when all nodes have recovered from the last.

mod absences;
mod roster;
pub(super) mod stages;
mod traps;

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use inforce_api::{NodeState, client::Client};
use inforce_checker::history::{Event, Reach};
use inforce_faults::{DiskFault, ProcessFault, disk};
use inforce_link::Purpose;
use inforce_local::{Node, Process};
use rand::{RngExt, seq::SliceRandom};
use tokio::time::{sleep, timeout};

use self::{absences::Absence, roster::Operation, stages::Backup};
use super::{
    Card, Lane, POLL,
    active_fault::ActiveFault,
    links::{LinkFault, Partition},
};
use crate::verify::flags::Args;
use crate::verify::testbed::{Testbed, WIRED_SERVERS};

/// Nodes that have not resumed writes or recovered in this time are taken to hang.
const HANG: Duration = Duration::from_secs(30);

/// The victims. The first three are a minority.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Targets {
    Leader,
    Followers,
    Anyone,
    Majority,
    Everyone,
}

/// Who is on the other side of a partition.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Beyond {
    Nodes,
    /// And the relays of their sites.
    Servers,
    All,
}

#[derive(Clone, Copy)]
enum FaultKind {
    Process(ProcessFault, DiskFault),
    Link(LinkFault, Beyond),
    /// Only the links of the log and of vouches, so that relays still reach every node.
    Silence,
    Reset,
    TemptToVote(DiskFault),
    TemptToVouch,
    TemptToGrant,
    Roster(Operation),
    Without(Absence),
    Backup,
    Unbinding,
    Dismissal,
}

use {Beyond::*, Targets::*};

const DECK: &[Card<(Targets, FaultKind)>] = &[
    ("kill the leader", (Leader, FaultKind::Process(ProcessFault::Kill, DiskFault::None))),
    ("freeze the leader", (Leader, FaultKind::Process(ProcessFault::Freeze, DiskFault::None))),
    ("kill followers", (Followers, FaultKind::Process(ProcessFault::Kill, DiskFault::None))),
    ("freeze followers", (Followers, FaultKind::Process(ProcessFault::Freeze, DiskFault::None))),
    ("stop nodes", (Anyone, FaultKind::Process(ProcessFault::Stop, DiskFault::None))),
    ("wipe nodes' disks", (Anyone, FaultKind::Process(ProcessFault::Kill, DiskFault::Wipe))),
    (
        "roll back nodes' disks",
        (Anyone, FaultKind::Process(ProcessFault::Kill, DiskFault::RollBack)),
    ),
    ("corrupt nodes' disks", (Anyone, FaultKind::Process(ProcessFault::Kill, DiskFault::Corrupt))),
    ("cut off nodes", (Anyone, FaultKind::Link(LinkFault::Cut, All))),
    ("mute nodes", (Anyone, FaultKind::Link(LinkFault::Mute, All))),
    ("deafen nodes", (Anyone, FaultKind::Link(LinkFault::Deaf, All))),
    ("cut the leader from the nodes", (Leader, FaultKind::Link(LinkFault::Cut, Nodes))),
    ("deafen the leader to the nodes", (Leader, FaultKind::Link(LinkFault::Deaf, Nodes))),
    ("cut nodes from the servers", (Anyone, FaultKind::Link(LinkFault::Cut, Servers))),
    (
        "slow nodes' links",
        (Anyone, FaultKind::Link(LinkFault::Slow(Duration::from_millis(150)), All)),
    ),
    ("reset nodes' connections", (Anyone, FaultKind::Reset)),
    ("cut all nodes from each other", (Everyone, FaultKind::Link(LinkFault::Cut, Nodes))),
    ("leave all nodes without a leader", (Everyone, FaultKind::Silence)),
    ("freeze a majority", (Majority, FaultKind::Process(ProcessFault::Freeze, DiskFault::None))),
    ("kill a majority", (Majority, FaultKind::Process(ProcessFault::Kill, DiskFault::None))),
    (
        "kill every node, and corrupt some disks",
        (Everyone, FaultKind::Process(ProcessFault::Kill, DiskFault::Corrupt)),
    ),
    ("tempt a wiped node to vote", (Leader, FaultKind::TemptToVote(DiskFault::Wipe))),
    ("tempt a rolled-back node to vote", (Leader, FaultKind::TemptToVote(DiskFault::RollBack))),
    ("tempt a restarted node to vouch", (Followers, FaultKind::TemptToVouch)),
    ("replace the leader on the roster", (Leader, FaultKind::Roster(Operation::Replace))),
    ("replace a dead node on the roster", (Anyone, FaultKind::Roster(Operation::ReplaceDead))),
    (
        "add a node to the roster and remove one",
        (Anyone, FaultKind::Roster(Operation::AddThenRemove)),
    ),
    ("drain the leader and restart it", (Leader, FaultKind::Roster(Operation::Drain))),
    ("tempt the relay of a node that is cut off to grant", (Anyone, FaultKind::TemptToGrant)),
];

/// A deck of its own, since each of these keeps the whole cluster down for several seconds.
const ABSENCES: &[Card<(Targets, FaultKind)>] = &[
    ("cut the power, with a node missing", (Anyone, FaultKind::Without(Absence::Dead))),
    (
        "cut the power, with the leader alive but cut off",
        (Leader, FaultKind::Without(Absence::CutOff)),
    ),
];

pub(super) async fn lane(lane: Lane<'_>, args: &Args) -> Result<Vec<Backup>> {
    let mut this = NodeLane::new(lane)?;
    let mut hand = Vec::new();
    let (deck, mut stages) = match args {
        Args { stages: true, .. } => (stages::deck(args), Some(this.time_a_stage(args).await?)),
        Args { absences: true, .. } => (ABSENCES, None),
        _ => (DECK, None),
    };
    while let Some((kind, (targets, harm))) = this.lane.deal(deck, &mut hand) {
        this.lane.pause(1_500..3_500).await;
        this.line_up(targets).await?;
        let harmed = match &mut stages {
            Some(stages) => this.harm_a_stage(stages, kind, targets, harm).await,
            None => this.harm(kind, targets, harm).await,
        };
        harmed.with_context(|| format!("after \"{kind}\""))?;
    }
    Ok(this.backups)
}

pub(super) struct NodeLane<'a> {
    lane: Lane<'a>,
    /// The voters, with the next victims first.
    roster: Vec<Arc<Node>>,
    backups: Vec<Backup>,
}

impl<'a> NodeLane<'a> {
    pub(super) fn new(lane: Lane<'a>) -> Result<Self> {
        let fleet = &lane.testbed.fleet;
        let roster = fleet.nodes()[..fleet.config().nodes].to_vec();
        let this = Self { lane, roster, backups: Vec::new() };
        this.lane.testbed.administrator.turn_to(this.client()?);
        Ok(this)
    }

    /// Injects the fault of this name, with the node at this place in the fleet as its first `victim`.
    pub(super) async fn play(&mut self, kind: &str, victim: Option<usize>) -> Result<()> {
        let (targets, harm) = super::card(DECK, kind);
        self.line_up(targets).await?;
        victim.inspect(|&it| self.put_first(it));
        self.harm(kind, targets, harm).await
    }

    /// Drains the node at this place in the fleet, stops it and starts it.
    pub(super) async fn restart(&mut self, kind: &str, node: usize) -> Result<()> {
        self.put_first(node);
        self.harm(kind, Anyone, FaultKind::Roster(Operation::Drain)).await
    }

    fn put_first(&mut self, node: usize) {
        let first = &self.lane.testbed.fleet.nodes()[node];
        self.roster.sort_by_key(|it| it.name != first.name);
    }

    async fn line_up(&mut self, targets: Targets) -> Result<()> {
        let leader = self.lane.testbed.fleet.leader().await?;
        self.roster.sort_by(|one, other| one.name.cmp(&other.name));
        self.roster.shuffle(&mut self.lane.random);
        match targets {
            Leader => self.roster.sort_by_key(|node| node.name != leader.name),
            Followers => self.roster.sort_by_key(|node| node.name == leader.name),
            Anyone | Majority | Everyone => {}
        }
        Ok(())
    }

    async fn harm(&mut self, kind: &str, targets: Targets, harm: FaultKind) -> Result<()> {
        let testbed = self.lane.testbed;
        let all = self.roster.len();
        let (reach, count) = match (targets, harm) {
            (Everyone, FaultKind::Silence | FaultKind::Link(..)) => (Reach::Leaderless, all),
            (Everyone, _) => (Reach::Outage, all),
            (Majority, _) => (Reach::Outage, all / 2 + 1),
            _ => (Reach::Minority, self.lane.random.random_range(1..=all / 2)),
        };
        let victims = self.roster[..count].to_vec();
        let meanwhile = a_while(testbed, self.lane.some_time(700..3_000), reach == Reach::Minority);
        let begin = || ActiveFault::begin(testbed, kind, reach, &names(&victims).join(", "));
        let fault = match harm {
            FaultKind::TemptToVote(damage) => self.tempt_to_vote(kind, damage).await?,
            FaultKind::TemptToVouch => self.tempt_to_vouch(kind).await?,
            FaultKind::TemptToGrant => self.tempt_to_grant(kind).await,
            FaultKind::Without(absence) => self.go_on_without_one(kind, absence).await?,
            FaultKind::Unbinding => self.unbind(kind).await?,
            FaultKind::Dismissal => unreachable!("it needs a sender"),
            FaultKind::Backup => self.back_up(kind).await?,
            FaultKind::Roster(operation) => self.operate(kind, operation).await?,
            FaultKind::Process(process_fault, damage) => {
                let mut fault = begin();
                let unlucky = &victims[..count.min(all / 2)];
                self.prepare(damage, unlucky).await?;
                let fired = process_fault.inject(&processes(&victims)).await
                    && self.damage(damage, unlucky)?;
                fault.hold(fired, meanwhile).await;
                process_fault.heal_all(&processes(&victims)).await?;
                fault
            }
            FaultKind::Link(fault, beyond) => {
                let partition = self.partition(&victims, fault, beyond);
                let mut fault = begin();
                self.lane.links.raise(&partition);
                fault.hold(true, meanwhile).await;
                self.lane.links.lift(&partition);
                fault
            }
            FaultKind::Silence => {
                let mut fault = begin();
                testbed.network.block(&[Purpose::Raft, Purpose::Vouch]);
                fault.hold(true, meanwhile).await;
                testbed.network.block(&[]);
                fault
            }
            FaultKind::Reset => {
                let mut fault = begin();
                victims.iter().for_each(|node| testbed.network.reset(&node.name));
                fault.hold(true, meanwhile).await;
                fault
            }
        };
        if let FaultKind::Process(..)
        | FaultKind::Link(LinkFault::Cut | LinkFault::Mute | LinkFault::Deaf, _) = harm
        {
            self.record_isolated(&victims, &fault);
        }
        self.recovery().await?;
        fault.over();
        Ok(())
    }

    fn record_isolated(&self, nodes: &[Arc<Node>], fault: &ActiveFault<'_>) {
        for node in names(nodes) {
            self.lane.testbed.event_log.record(&Event::Isolated(node, fault.held()));
        }
    }

    /// A disk needs a past to be rolled back to.
    async fn prepare(&mut self, damage: DiskFault, nodes: &[Arc<Node>]) -> Result<()> {
        if damage == DiskFault::RollBack {
            nodes.iter().try_for_each(|node| disk::back_up(node, &node.data))?;
            a_while(self.lane.testbed, self.lane.some_time(100..1_000), true).await;
        }
        Ok(())
    }

    fn damage(&mut self, damage: DiskFault, nodes: &[Arc<Node>]) -> Result<bool> {
        let random = &mut self.lane.random;
        nodes.iter().try_fold(true, |fired, node| Ok(damage.inject(&node.data, random)? && fired))
    }

    fn partition(&self, victims: &[Arc<Node>], fault: LinkFault, beyond: Beyond) -> Partition {
        let mut others = Vec::new();
        if beyond != Servers {
            others.extend(names(&self.roster));
        }
        if beyond != Nodes {
            let wired = self.lane.testbed.hosts.iter().take(WIRED_SERVERS);
            others.extend(wired.map(|host| host.server.name.clone()));
            others.extend(self.lane.testbed.fleet.relays().iter().map(|it| it.name.clone()));
        }
        Partition { victims: names(victims), others, fault }
    }

    /// Waits until writes succeed, and every voter says that it serves and has caught up.
    async fn recovery(&self) -> Result<()> {
        let testbed = self.lane.testbed;
        a_while(testbed, Duration::ZERO, true).await;
        let client = self.client()?;
        let told = testbed.administrator.publisher.latest().told();
        for (index, node) in self.roster.iter().enumerate() {
            let client = client.only(index);
            let mut last_status = None;
            let recovered = async {
                while !last_status.insert(client.status().await).as_ref().is_ok_and(|status| {
                    status.state == NodeState::Serving && status.in_force.0 >= told
                }) {
                    sleep(POLL).await;
                }
            };
            let outcome = timeout(HANG, recovered).await;
            outcome.with_context(|| format!("{} did not recover: {last_status:?}", node.name))?;
        }
        Ok(())
    }

    fn client(&self) -> Result<Client> {
        let urls = self.roster.iter().map(|node| &node.url);
        Ok(Client::new(urls, self.lane.testbed.fleet.token())?.with_timeout(Duration::from_secs(2)))
    }
}

/// Waits for `time` and, if `until_a_write`, for one that was sent meanwhile to be acknowledged.
/// If none is, the checker will say so.
async fn a_while(testbed: &Testbed, time: Duration, until_a_write: bool) {
    let began = testbed.clock.now();
    sleep(time).await;
    while until_a_write
        && !testbed.administrator.has_succeeded_since(began)
        && testbed.clock.now() < began + HANG
    {
        sleep(POLL).await;
    }
}

fn names(nodes: &[Arc<Node>]) -> Vec<String> {
    nodes.iter().map(|node| node.name.clone()).collect()
}

fn processes(nodes: &[Arc<Node>]) -> Vec<&Process> {
    nodes.iter().map(|node| -> &Process { node }).collect()
}
