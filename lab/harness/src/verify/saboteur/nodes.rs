//! Faults on the log nodes. Each begins only when all nodes have recovered from the last.

mod roster;
mod traps;

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use inforce_api::{NodeState, client::Client};
use inforce_checker::history::Reach;
use inforce_local::{Node, Process};
use rand::{RngExt, seq::SliceRandom};
use tokio::time::{sleep, timeout};

use self::roster::Operation;
use super::{
    Card, Lane, POLL,
    disks::{self, Damage},
    injury::{Blow, Injury},
    links::{Obstacle, Trouble},
};
use crate::verify::stage::{Stage, WIRED_SERVERS};

/// Nodes that have not resumed writes or recovered in this time are taken to hang.
const HANG: Duration = Duration::from_secs(30);

/// The victims. The first three are a minority.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Whom {
    Leader,
    Followers,
    Anyone,
    Majority,
    Everyone,
}

/// Who is on the other side of an obstacle.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Beyond {
    Nodes,
    Servers,
    All,
}

#[derive(Clone, Copy)]
enum Harm {
    Process(Blow, Damage),
    Link(Trouble, Beyond),
    Reset,
    TemptToVote(Damage),
    TemptToVouch,
    Roster(Operation),
}

use {Beyond::*, Whom::*};

const DECK: &[Card<(Whom, Harm)>] = &[
    ("kill the leader", (Leader, Harm::Process(Blow::Kill, Damage::None))),
    ("freeze the leader", (Leader, Harm::Process(Blow::Freeze, Damage::None))),
    ("kill followers", (Followers, Harm::Process(Blow::Kill, Damage::None))),
    ("freeze followers", (Followers, Harm::Process(Blow::Freeze, Damage::None))),
    ("stop nodes", (Anyone, Harm::Process(Blow::Stop, Damage::None))),
    ("wipe nodes' disks", (Anyone, Harm::Process(Blow::Kill, Damage::Wipe))),
    ("roll back nodes' disks", (Anyone, Harm::Process(Blow::Kill, Damage::RollBack))),
    ("corrupt nodes' disks", (Anyone, Harm::Process(Blow::Kill, Damage::Corrupt))),
    ("cut off nodes", (Anyone, Harm::Link(Trouble::Cut, All))),
    ("mute nodes", (Anyone, Harm::Link(Trouble::Mute, All))),
    ("deafen nodes", (Anyone, Harm::Link(Trouble::Deaf, All))),
    ("cut the leader from the nodes", (Leader, Harm::Link(Trouble::Cut, Nodes))),
    ("deafen the leader to the nodes", (Leader, Harm::Link(Trouble::Deaf, Nodes))),
    ("cut nodes from the servers", (Anyone, Harm::Link(Trouble::Cut, Servers))),
    ("slow nodes' links", (Anyone, Harm::Link(Trouble::Slow(Duration::from_millis(150)), All))),
    ("reset nodes' connections", (Anyone, Harm::Reset)),
    ("cut all nodes from each other", (Everyone, Harm::Link(Trouble::Cut, Nodes))),
    ("freeze a majority", (Majority, Harm::Process(Blow::Freeze, Damage::None))),
    ("kill a majority", (Majority, Harm::Process(Blow::Kill, Damage::None))),
    (
        "kill every node, and corrupt some disks",
        (Everyone, Harm::Process(Blow::Kill, Damage::Corrupt)),
    ),
    ("tempt a wiped node to vote", (Leader, Harm::TemptToVote(Damage::Wipe))),
    ("tempt a rolled-back node to vote", (Leader, Harm::TemptToVote(Damage::RollBack))),
    ("tempt a restarted node to vouch", (Followers, Harm::TemptToVouch)),
    ("replace the leader on the roster", (Leader, Harm::Roster(Operation::Replace))),
    ("replace a dead node on the roster", (Anyone, Harm::Roster(Operation::ReplaceDead))),
    ("add a node to the roster and remove one", (Anyone, Harm::Roster(Operation::AddThenRemove))),
    ("drain the leader and restart it", (Leader, Harm::Roster(Operation::Drain))),
];

pub(super) async fn lane(lane: Lane<'_>) -> Result<()> {
    let fleet = &lane.stage.fleet;
    let roster = fleet.nodes()[..fleet.config().nodes].to_vec();
    let (mut this, mut hand) = (NodeLane { lane, roster }, Vec::new());
    this.lane.stage.administrator.turn_to(this.client()?);
    while let Some((kind, (whom, harm))) = this.lane.deal(DECK, &mut hand) {
        this.lane.pause(1_500..3_500).await;
        this.line_up(whom).await?;
        this.harm(kind, whom, harm).await.with_context(|| format!("after \"{kind}\""))?;
    }
    Ok(())
}

struct NodeLane<'a> {
    lane: Lane<'a>,
    /// The voters, with the next victims first.
    roster: Vec<Arc<Node>>,
}

impl<'a> NodeLane<'a> {
    async fn line_up(&mut self, whom: Whom) -> Result<()> {
        let leader = self.lane.stage.fleet.leader().await?;
        self.roster.sort_by(|one, other| one.name.cmp(&other.name));
        self.roster.shuffle(&mut self.lane.random);
        match whom {
            Leader => self.roster.sort_by_key(|node| node.name != leader.name),
            Followers => self.roster.sort_by_key(|node| node.name == leader.name),
            Anyone | Majority | Everyone => {}
        }
        Ok(())
    }

    async fn harm(&mut self, kind: &str, whom: Whom, harm: Harm) -> Result<()> {
        let (stage, all) = (self.lane.stage, self.roster.len());
        let (reach, count) = match (whom, harm) {
            (Everyone, Harm::Link(..)) => (Reach::Leaderless, all),
            (Everyone, _) => (Reach::Outage, all),
            (Majority, _) => (Reach::Outage, all / 2 + 1),
            _ => (Reach::Minority, self.lane.random.random_range(1..=all / 2)),
        };
        let victims = self.roster[..count].to_vec();
        let meanwhile = a_while(stage, self.lane.some_time(700..3_000), reach == Reach::Minority);
        let begin = || Injury::begin(stage, kind, reach, &names(&victims).join(", "));
        let injury = match harm {
            Harm::TemptToVote(damage) => self.tempt_to_vote(kind, damage).await?,
            Harm::TemptToVouch => self.tempt_to_vouch(kind).await?,
            Harm::Roster(operation) => self.operate(kind, operation).await?,
            Harm::Process(blow, damage) => {
                let (mut injury, unlucky) = (begin(), &victims[..count.min(all / 2)]);
                self.prepare(damage, unlucky).await?;
                let fired =
                    blow.deal(&processes(&victims)).await && self.damage(damage, unlucky)?;
                injury.hold(fired, meanwhile).await;
                blow.undo(&processes(&victims)).await?;
                injury
            }
            Harm::Link(trouble, beyond) => {
                let (mut injury, obstacle) = (begin(), self.obstacle(&victims, trouble, beyond));
                self.lane.links.raise(&obstacle);
                injury.hold(true, meanwhile).await;
                self.lane.links.lift(&obstacle);
                injury
            }
            Harm::Reset => {
                let mut injury = begin();
                victims.iter().for_each(|node| stage.fleet.network().reset(&node.name));
                injury.hold(true, meanwhile).await;
                injury
            }
        };
        self.recovery().await?;
        injury.over();
        Ok(())
    }

    /// A disk needs a past to be rolled back to.
    async fn prepare(&mut self, damage: Damage, nodes: &[Arc<Node>]) -> Result<()> {
        if damage == Damage::RollBack {
            nodes.iter().try_for_each(|node| disks::back_up(node, &node.data))?;
            a_while(self.lane.stage, self.lane.some_time(100..1_000), true).await;
        }
        Ok(())
    }

    fn damage(&mut self, damage: Damage, nodes: &[Arc<Node>]) -> Result<bool> {
        let random = &mut self.lane.random;
        nodes.iter().try_fold(true, |fired, node| Ok(damage.inflict(&node.data, random)? && fired))
    }

    fn obstacle(&self, victims: &[Arc<Node>], trouble: Trouble, beyond: Beyond) -> Obstacle {
        let mut others = Vec::new();
        if beyond != Servers {
            others.extend(names(&self.roster));
        }
        if beyond != Nodes {
            let wired = self.lane.stage.hosts.iter().take(WIRED_SERVERS);
            others.extend(wired.map(|host| host.server.name.clone()));
        }
        Obstacle { victims: names(victims), others, trouble }
    }

    /// Waits until writes succeed, and every voter says that it serves and has caught up.
    async fn recovery(&self) -> Result<()> {
        let stage = self.lane.stage;
        a_while(stage, Duration::ZERO, true).await;
        let (client, told) = (self.client()?, stage.administrator.herald.latest().told());
        for (index, node) in self.roster.iter().enumerate() {
            let (client, mut last_status) = (client.only(index), None);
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
        Ok(Client::new(urls, self.lane.stage.fleet.token())?.with_timeout(Duration::from_secs(2)))
    }
}

/// Waits for `time` and, if `until_a_write`, for one that was sent meanwhile to be acknowledged.
/// If none is, the checker will say so.
async fn a_while(stage: &Stage, time: Duration, until_a_write: bool) {
    let began = stage.clock.now();
    sleep(time).await;
    while until_a_write
        && !stage.administrator.has_succeeded_since(began)
        && stage.clock.now() < began + HANG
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
