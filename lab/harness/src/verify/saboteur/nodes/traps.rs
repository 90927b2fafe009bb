//! Sequences of faults that one rule alone stands against, and that chance would hardly ever make.

use std::time::Duration;

use anyhow::Result;
use inforce_checker::history::Reach;
use rand::RngExt;
use tokio::time::sleep;

use super::{
    Beyond::Nodes, Blow, Damage, Injury, NodeLane, Obstacle, Trouble, a_while, names, processes,
};
use crate::verify::stage::WIRED_SERVERS;

impl<'a> NodeLane<'a> {
    /// The case that repair exists for (D1). A minority misses some acknowledged writes. All the
    /// others die, and one comes back having forgotten those writes. Together they are a majority
    /// that has never heard of them, and must not elect a leader.
    pub(super) async fn tempt_to_vote(&mut self, kind: &str, damage: Damage) -> Result<Injury<'a>> {
        let stage = self.lane.stage;
        let roster = self.roster.clone();
        let (knowing, behind) = roster.split_at(roster.len() / 2 + 1);
        let (witnesses, forgetful) = knowing.split_at(knowing.len() - 1);

        let names_behind = names(behind).join(", ");
        let mut lag = Injury::begin(stage, "leave nodes behind", Reach::Minority, &names_behind);
        self.prepare(damage, forgetful).await?;
        let obstacle = self.obstacle(behind, Trouble::Cut, Nodes);
        self.lane.links.raise(&obstacle);
        lag.hold(true, a_while(stage, Duration::from_secs(1), true)).await;

        let mut injury = Injury::begin(stage, kind, Reach::Outage, &forgetful[0].name);
        lag.over();
        let fired = Blow::Kill.deal(&processes(knowing)).await && self.damage(damage, forgetful)?;
        // What the cut held back would otherwise arrive after all.
        behind.iter().for_each(|node| stage.fleet.network().reset(&node.name));
        self.lane.pause(100..200).await;
        self.lane.links.lift(&obstacle);
        Blow::Kill.undo(&processes(forgetful)).await?;
        injury.hold(fired, self.lane.pause(3_500..4_500)).await;
        Blow::Kill.undo(&processes(witnesses)).await?;
        Ok(injury)
    }

    /// The case that a node's silence after a start exists for (N4). A server comes to rely on a
    /// bare majority, and is then cut off just as one of that majority restarts and forgets its
    /// lease. With the nodes that never had one, it could put a write in force too early.
    pub(super) async fn tempt_to_vouch(&mut self, kind: &str) -> Result<Injury<'a>> {
        let (stage, links) = (self.lane.stage, self.lane.links);
        let (relied_on, spurned) = self.roster.split_at(self.roster.len() / 2 + 1);
        let host = self.lane.random.random_range(1..stage.hosts.len().min(WIRED_SERVERS));
        let server = &stage.hosts[host].server.name;
        let [first_cut, second_cut] = [spurned, relied_on].map(|nodes| Obstacle {
            victims: vec![server.clone()],
            others: names(nodes),
            trouble: Trouble::Cut,
        });

        let mut isolation = Injury::begin(
            stage,
            "cut off a server in two steps",
            Reach::Hampered(vec![host]),
            server,
        );
        links.raise(&first_cut);
        isolation.hold(true, sleep(stage.lease + Duration::from_secs(1))).await;

        let mut injury = Injury::begin(stage, kind, Reach::Minority, &relied_on[0].name);
        links.raise(&second_cut);
        let forgetful = processes(&relied_on[..1]);
        let fired = Blow::Kill.deal(&forgetful).await;
        Blow::Kill.undo(&forgetful).await?;
        injury.hold(fired, a_while(stage, stage.lease, true)).await;
        [first_cut, second_cut].iter().for_each(|cut| links.lift(cut));
        isolation.over();
        Ok(injury)
    }
}
