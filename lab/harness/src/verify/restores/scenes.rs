//! The ways in which a run comes to have several live histories.

use std::time::Duration;

use anyhow::{Result, ensure};
use inforce_checker::RECOVERY_TIME;
use inforce_checker::history::{Event, Fault, Moment, Reach, Span};
use inforce_checker::restores::Record;
use inforce_faults::Wipe;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::time::{Instant, sleep};

use super::GROUPS;
use super::operator::{Cluster, Intent, Operator};

/// The first server is spared. Each of these has its own trouble, and any others have none.
const CUT_OFF: usize = 1;
const RESTARTED: usize = 2;
const EMPTIED: usize = 3;
pub(super) const LEAST_SERVERS: usize = 4;

/// For every server within reach to load a history that has just been released, and answer from it.
const SETTLING: Duration = Duration::from_secs(3);

/// Longer than the checker lets old nodes take to hear that they are replaced.
const SIDE_BY_SIDE: Duration = Duration::from_secs(13);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Scene {
    OldNodesReturn,
    OldNodesThaw,
    OldDisksReturn,
    Twice,
    Rehearsal,
}

const SCENES: [(&str, Scene); 5] = [
    ("restore elsewhere, and then start the old nodes", Scene::OldNodesReturn),
    ("restore elsewhere, and thaw the old nodes before the release", Scene::OldNodesThaw),
    ("restore in place, and then put the old disks back", Scene::OldDisksReturn),
    ("restore one backup twice, and run all three clusters", Scene::Twice),
    ("rehearse beside the cluster", Scene::Rehearsal),
];

/// Plays each scene whose name contains `only` once, before any again, until the time is up.
pub(super) async fn play(
    operator: &mut Operator<'_>,
    seed: u64,
    duration: Duration,
    only: &str,
) -> Result<()> {
    let until = Instant::now() + duration;
    let mut random = StdRng::seed_from_u64(seed);
    let mut scenes = Vec::from_iter(SCENES.into_iter().filter(|(name, _)| name.contains(only)));
    scenes.shuffle(&mut random);
    for &(name, scene) in scenes.iter().cycle().take_while(|_| Instant::now() < until) {
        // Every server owes answers again before the next.
        sleep(RECOVERY_TIME + Duration::from_secs(1)).await;
        let began = operator.clients.clock.now();
        let mut act =
            Act { operator, random: &mut random, uninformed: Vec::new(), outage_ended: None };
        let played = act.play(scene).await;
        act.finish(name, began);
        played?;
        for server in operator.fleet.servers() {
            ensure!(server.is_running(), "{} has ended:\n{}", server.name, server.log_tail());
        }
    }
    Ok(())
}

/// One playing of a scene.
struct Act<'a, 'b> {
    operator: &'a mut Operator<'b>,
    random: &'a mut StdRng,
    /// The servers that cannot know of the newest history from its own nodes, and since when.
    uninformed: Vec<(usize, Moment)>,
    /// When the cluster in use last came back.
    outage_ended: Option<Moment>,
}

impl Act<'_, '_> {
    async fn play(&mut self, scene: Scene) -> Result<()> {
        let old = self.operator.current;
        let [next, last] = [1, 2].map(|step| (old.group + step) % GROUPS);
        let backup = self.operator.back_up().await?;
        // These changes are lost.
        sleep(self.some_time(200..1_500)).await;
        match scene {
            Scene::OldNodesReturn | Scene::Twice => {
                let mut replaced = Vec::new();
                self.cut_off(&[next, last]);
                for &group in &[next, last][..if scene == Scene::Twice { 2 } else { 1 }] {
                    replaced.push(self.operator.current);
                    self.operator.kill(self.operator.current.group)?;
                    let new = self.operator.restore(&backup, group, Intent::Replace).await?;
                    self.turn_to(new);
                    sleep(SETTLING).await;
                }
                self.trouble_servers()?;
                // So the old nodes can hear only what the restarted server has kept on its disk.
                let untroubled =
                    [0].into_iter().chain(LEAST_SERVERS..self.operator.fleet.servers().len());
                untroubled.for_each(|server| self.operator.cut(server, old.group));
                replaced.iter().try_for_each(|&it| self.operator.bring_back(it))?;
                self.run_beside(&replaced).await
            }
            Scene::OldNodesThaw => {
                self.cut_off(&[next]);
                let pause = self.some_time(12_000..17_000);
                let nodes = self.operator.nodes(old.group);
                nodes.iter().for_each(|node| node.freeze());
                let thaw = async {
                    sleep(pause).await;
                    nodes.iter().for_each(|node| node.thaw());
                };
                let new =
                    tokio::join!(self.operator.restore(&backup, next, Intent::Replace), thaw).0?;
                self.turn_to(new);
                self.operator.note_return(old);
                sleep(SETTLING).await;
                self.trouble_servers()?;
                self.run_beside(&[old]).await
            }
            Scene::OldDisksReturn => {
                let shelf = tempfile::tempdir_in(self.operator.fleet.dir())?;
                self.cut_off(&[old.group]);
                self.operator.swap_disks(old.group, shelf.path())?;
                let new = self.operator.restore(&backup, old.group, Intent::Replace).await?;
                self.turn_to(new);
                sleep(SETTLING).await;
                self.operator.swap_disks(old.group, shelf.path())?;
                self.trouble_servers()?;
                self.operator.network.heal();
                self.operator.bring_back(old)?;
                sleep(SIDE_BY_SIDE).await;
                self.operator.swap_disks(old.group, shelf.path())?;
                self.operator.start(old.group)?;
                self.operator.await_writes().await?;
                self.turn_to(self.operator.current);
                Ok(())
            }
            Scene::Rehearsal => {
                let rehearsal = self.operator.restore(&backup, next, Intent::Rehearse).await?;
                self.operator.cut(CUT_OFF, old.group);
                self.trouble_servers()?;
                self.run_beside(&[rehearsal]).await
            }
        }
    }

    /// Heals the links, and records who had an excuse for what. Old nodes and rehearsals are none
    /// for a server that reaches the cluster in use.
    fn finish(self, name: &str, began: Moment) {
        self.operator.network.heal();
        let clients = self.operator.clients;
        for (server, since) in self.uninformed {
            clients.record(Record::Uninformed(server, clients.clock.until_now(since)));
        }
        let excuse = |kind: &str, servers, span| {
            let reach = Reach::Hampered(servers);
            let fault = Fault { kind: kind.into(), reach, span, held: span, fired: true };
            clients.event_log.record(&Event::Fault(fault));
        };
        excuse(name, vec![CUT_OFF, RESTARTED, EMPTIED], clients.clock.until_now(began));
        if let Some(to) = self.outage_ended {
            let all = (0..self.operator.fleet.servers().len()).collect();
            excuse("go without a cluster", all, Span { from: began, to });
        }
    }

    fn turn_to(&mut self, cluster: Cluster) {
        self.operator.current = cluster;
        self.outage_ended = Some(self.operator.clients.clock.now());
    }

    /// One server will hear nothing from the nodes of `groups`.
    fn cut_off(&mut self, groups: &[usize]) {
        self.uninformed.push((CUT_OFF, self.operator.clients.clock.now()));
        groups.iter().for_each(|&group| self.operator.cut(CUT_OFF, group));
    }

    /// Two servers that have followed the cluster in use lose it, and restart: one with its disk,
    /// which must remember, and one without.
    fn trouble_servers(&mut self) -> Result<()> {
        self.uninformed.push((EMPTIED, self.operator.clients.clock.now()));
        for number in [RESTARTED, EMPTIED] {
            let server = self.operator.fleet.server(number);
            self.operator.cut(number, self.operator.current.group);
            server.kill();
            if number == EMPTIED {
                server.wipe()?;
            }
            server.start()?;
        }
        Ok(())
    }

    /// Lets `others` run and take changes beside the cluster in use, and then scraps them.
    async fn run_beside(&self, others: &[Cluster]) -> Result<()> {
        self.operator.write_also_to(others);
        sleep(SIDE_BY_SIDE).await;
        self.operator.write_also_to(&[]);
        others.iter().try_for_each(|it| self.operator.scrap(it.group))
    }

    fn some_time(&mut self, milliseconds: std::ops::Range<u64>) -> Duration {
        Duration::from_millis(self.random.random_range(milliseconds))
    }
}
