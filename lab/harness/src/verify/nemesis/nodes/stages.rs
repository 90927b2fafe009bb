//! Faults, dismissals, unbindings and backups that come while a large request is being staged.
//!
//! No interface shows a stage. So each comes a part of the way through the time that such a request
//! takes, and only if the request has no outcome yet.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use inforce_api::AT_REHEARSAL;
use inforce_api::client::Client;
use inforce_checker::history::{Outcome, Position, Reach, Request};
use inforce_faults::{Wipe, disk::reboot};
use inforce_local::{Config, Fleet};
use rand::RngExt;
use serde_json::Value;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use super::{
    ActiveFault, Beyond::Nodes, Card, DiskFault, FaultKind, HANG, LinkFault, NodeLane,
    ProcessFault, Targets, Targets::*,
};
use crate::verify::{commands, flags::Args, testbed::Testbed, workload::Workload};

const FREEZE: FaultKind = FaultKind::Process(ProcessFault::Freeze, DiskFault::None);
const KILL: FaultKind = FaultKind::Process(ProcessFault::Kill, DiskFault::None);

const CLERK: &str = "clerk";

/// The checker knows nothing of this store. It judges what the unbinding does to the others.
const STORE: &str = "directory";
const MODEL: &str = r#"{"schema_version": "1.1", "type_definitions": [{"type": "user"},
    {"type": "group", "relations": {"member": {"this": {}}},
     "metadata": {"relations": {"member": {"directly_related_user_types":
        [{"type": "user"}, {"type": "group", "relation": "member"}]}}}}]}"#;

/// They come last.
const BACKUP_CARDS: usize = 2;

const DECK: &[Card<(Targets, FaultKind)>] = &[
    ("freeze the leader in a stage", (Leader, FREEZE)),
    ("freeze followers in a stage", (Followers, FREEZE)),
    ("freeze a majority in a stage", (Majority, FREEZE)),
    ("kill the leader in a stage", (Leader, KILL)),
    ("kill every node in a stage", (Everyone, KILL)),
    ("cut off the leader in a stage", (Leader, FaultKind::Link(LinkFault::Cut, Nodes))),
    ("dismiss the sender of a stage", (Anyone, FaultKind::Dismissal)),
    ("unbind a store in a stage", (Anyone, FaultKind::Unbinding)),
    ("take a backup in a stage", (Anyone, FaultKind::Backup)),
    ("take another backup in a stage", (Anyone, FaultKind::Backup)),
];

pub(in crate::verify) struct Backup {
    file: PathBuf,
    /// The highest position acknowledged before it was asked for.
    told: Position,
    position: Position,
}

/// The large requests of a run.
pub(super) struct Stages {
    workload: Workload,
    size: usize,
    may_expire: bool,
    /// How long the last one took that met no fault.
    took: Duration,
}

pub(super) fn deck(args: &Args) -> &'static [Card<(Targets, FaultKind)>] {
    if args.backups { DECK } else { &DECK[..DECK.len() - BACKUP_CARDS] }
}

impl Stages {
    fn request(&mut self, testbed: &Testbed) -> Request {
        self.workload.expiring_burst(self.size, self.may_expire.then(|| testbed.clock.now()))
    }

    fn send(&mut self, testbed: &Testbed) -> JoinHandle<()> {
        tokio::spawn(testbed.administrator.clone().send(self.request(testbed)))
    }
}

impl<'a> NodeLane<'a> {
    /// Makes the store to unbind, and times a large request that meets no fault.
    pub(super) async fn time_a_stage(&mut self, args: &Args) -> Result<Stages> {
        let model: PathBuf = self.lane.testbed.fleet.dir().join("model.json");
        std::fs::write(&model, MODEL)?;
        self.command(&["store", "create", STORE]).await?;
        self.command(&["model", "write", STORE, &model.display().to_string()]).await?;
        self.command(&["join", "porter", "group/porters"]).await?;
        let mut stages: Stages = Stages {
            workload: Workload::new(self.lane.random.random(), args.load.wards).apart(),
            size: args.load.large.context("--stages needs --large")?,
            may_expire: !args.backups,
            took: HANG,
        };
        let began: Instant = Instant::now();
        timeout(HANG, stages.send(self.lane.testbed)).await.context("a large request hangs")??;
        Ok(Stages { took: began.elapsed(), ..stages })
    }

    /// Does the `harm` while a large request is under way.
    pub(super) async fn harm_a_stage(
        &mut self,
        stages: &mut Stages,
        kind: &str,
        targets: Targets,
        harm: FaultKind,
    ) -> Result<()> {
        match harm {
            FaultKind::Dismissal => return self.dismiss(stages, kind).await,
            FaultKind::Unbinding => _ = self.command(&["store", "bind", STORE, "member"]).await?,
            _ => {}
        }
        loop {
            let began: Instant = Instant::now();
            if timeout(self.part_of(stages), stages.send(self.lane.testbed)).await.is_err() {
                return self.harm(kind, targets, harm).await;
            }
            stages.took = began.elapsed();
        }
    }

    fn part_of(&mut self, stages: &Stages) -> Duration {
        stages.took.mul_f64(self.lane.random.random_range(0.15..0.6))
    }

    async fn command(&self, args: &[&str]) -> Result<Value> {
        commands::administer(&self.lane.testbed.fleet, &self.roster, args).await
    }

    /// A fault that spares a majority must see a write acknowledged.
    async fn command_amid_writes(&self, args: &[&str]) -> Result<Value> {
        tokio::join!(self.command(args), super::a_while(self.lane.testbed, Duration::ZERO, true)).0
    }

    /// The request must apply before the dismissal, or not at all.
    async fn dismiss(&mut self, stages: &mut Stages, kind: &str) -> Result<()> {
        let testbed: &Testbed = self.lane.testbed;
        self.command(&["admin", "appoint", CLERK, "--change"]).await?;
        let issued: Value = self.command(&["admin", "issue-token", CLERK]).await?;
        let token: &str = issued["token"].as_str().context("no token was issued")?;
        let clerk: Client = Client::new([&self.roster[0].url], token)?.with_timeout(HANG);
        let sending = testbed.administrator.clone().send_as(clerk, stages.request(testbed));
        let sending: JoinHandle<Outcome> = tokio::spawn(sending);
        sleep(self.part_of(stages)).await;
        let mut fault: ActiveFault<'_> = ActiveFault::begin(testbed, kind, Reach::Minority, CLERK);
        let dismissal: Value =
            fault.hold(true, self.command_amid_writes(&["admin", "dismiss", CLERK])).await?;
        let dismissed: Position = dismissal["position"].as_u64().context("it has no position")?;
        if let Outcome::InForce(applied) = sending.await? {
            ensure!(applied < dismissed, "dismissed at {dismissed}, and obeyed at {applied}");
        }
        fault.over();
        Ok(())
    }

    pub(super) async fn unbind(&mut self, kind: &str) -> Result<ActiveFault<'a>> {
        let mut fault: ActiveFault<'a> =
            ActiveFault::begin(self.lane.testbed, kind, Reach::Minority, STORE);
        fault.hold(true, self.command_amid_writes(&["store", "unbind", STORE])).await?;
        Ok(fault)
    }

    pub(super) async fn back_up(&mut self, kind: &str) -> Result<ActiveFault<'a>> {
        let testbed = self.lane.testbed;
        let dir = testbed.fleet.dir().join(format!("backup-{}", self.backups.len()));
        std::fs::create_dir(&dir)?;
        let file = dir.join("backup");
        let told = testbed.administrator.publisher.latest().told();
        let mut fault = ActiveFault::begin(testbed, kind, Reach::Minority, &self.roster[0].name);
        let args = ["backup", &file.display().to_string()];
        let report = fault.hold(true, self.command_amid_writes(&args));
        let position = report.await?["position"].as_u64().context("a backup has no position")?;
        self.backups.push(Backup { file, told, position });
        Ok(fault)
    }
}

/// Restores each backup on a node of its own, and records its grants as an export of its position.
pub(in crate::verify) async fn rehearse(testbed: &Testbed, backups: Vec<Backup>) -> Result<()> {
    let Config { binary, dir, clock, .. } = testbed.fleet.config();
    for (nth, Backup { file, told, position }) in backups.into_iter().enumerate() {
        let config = Config::new(binary, dir.join(format!("rehearsal-{nth}")));
        let fleet = Fleet::start(Config { nodes: 1, clock: *clock, ..config }).await?;
        let node = &fleet.nodes()[0];
        node.kill();
        node.wipe().and_then(|()| reboot(node)).and_then(|()| node.start())?;
        let args = vec![
            "restore".to_owned(),
            file.display().to_string(),
            format!("--signed-by={}", dir.join("ca").join("ca.pem").display()),
            format!("--tls={}", fleet.operator_tls().display()),
            format!("--peer={}", node.address),
        ];
        commands::run(&fleet, args).await?;
        let client = fleet.client().at(AT_REHEARSAL);
        testbed.administrator.record_export(&client, told, Some(position)).await?;
    }
    Ok(())
}
