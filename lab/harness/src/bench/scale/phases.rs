//! The phases of `bench scale`. Each ends by checking the state that it left.

use std::fs::{self, File};
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use inforce_api::client::Client;
use inforce_api::{
    Change, Grant, GrantsWriter, MAX_CHANGES, NameKind, NamesQuery, PageSize, Timestamp,
    WriteRequest,
};
use inforce_faults::Wipe;
use inforce_local::{Fleet, Process, Server};
use inforce_worker::Cache;
use tokio::task::{spawn, spawn_blocking};
use tokio::time::sleep;

use crate::bench::data::{Data, Key, Names, Question, SHUFFLE};
use crate::binaries::ensure_readable;

pub(crate) const TIMEOUT: Duration = Duration::from_secs(3_600);
const POLL: Duration = Duration::from_millis(10);
const EXPIRING: u64 = 20_000;
const BURST: u64 = 20_000;
const LIFETIME: Duration = Duration::from_secs(3);
const SAMPLES: usize = 1_000;
const SINGLES_IN_FLIGHT: usize = 256;

pub(crate) struct Phases<'a> {
    fleet: &'a Fleet,
    /// Not the canary's, whose connection would otherwise queue behind these.
    client: Client,
    data: Data,
    file: PathBuf,
}

impl<'a> Phases<'a> {
    pub(crate) fn new(fleet: &'a Fleet, data: Data) -> Self {
        Self { fleet, client: fleet.client(), data, file: fleet.dir().join("grants.csv") }
    }

    pub(crate) fn write_file(&self, shuffled: bool) -> Result<()> {
        let mut file = GrantsWriter::new(BufWriter::new(File::create(&self.file)?));
        let mut names = Names::default();
        for row in 0..self.data.grants() {
            let key = if shuffled { row * SHUFFLE % self.data.grants() } else { row };
            self.data.spell(Question::About(Key(key)), &mut names);
            file.write(&names.subject, names.action, &names.resource)?;
        }
        // Or the nodes' first syncs would wait for it.
        Ok(file.finish()?.into_inner()?.sync_all()?)
    }

    pub(super) async fn rest(&self, length: Duration) -> Result<()> {
        sleep(length).await;
        Ok(())
    }

    pub(crate) fn importer(&self) -> Process {
        importer(self.fleet, &self.file)
    }

    /// Runs `import` to its end, and removes the file.
    pub(crate) async fn finish_import(&self, import: &Process) -> Result<()> {
        import_to_its_end(import).await?;
        let file = self.file.clone();
        spawn_blocking(|| fs::remove_file(file));
        Ok(())
    }

    pub(super) async fn import(&self) -> Result<()> {
        self.interrupted_import(0.5, async { Ok(()) }).await
    }

    /// Awaits `meanwhile` once this `share` of the grants is in force, and then kills the import and
    /// resumes it.
    pub(super) async fn interrupted_import(
        &self,
        share: f64,
        meanwhile: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let import = self.importer();
        import.start()?;
        let worker = Cache::open(&self.fleet.server(0).cache);
        until(|| !import.is_running() || self.share_allowed(&worker) >= share).await?;
        meanwhile.await?;
        import.kill();
        if self.share_allowed(&worker) < 1.0 {
            import.edit_argv(|argv| argv.push("--resume".into()));
            self.finish_import(&import).await?;
        }
        self.await_answers(&self.fleet.server(0)).await
    }

    /// On subjects all over the index.
    pub(super) async fn largest_request(&self) -> Result<()> {
        for change in [Grant::revoke, Grant::grant] {
            let data = self.data;
            let client = self.client.clone();
            let write = async move {
                let keys = (0..MAX_CHANGES as u64).map(|row| row * SHUFFLE % data.grants());
                let changes = keys.map(|key| change(grant(data, Key(key)))).collect();
                client.write(&WriteRequest::new(changes)).await
            };
            spawn(write).await??;
        }
        self.await_answers(&self.fleet.server(0)).await
    }

    /// Requests of 20,000 grants that come and go, on subjects all over the index, for ever.
    pub(super) async fn bursts(&self) -> Result<()> {
        for first in (0..).step_by(BURST as usize) {
            for change in [Grant::grant, Grant::revoke] {
                let changes = (first..first + BURST).map(|row| change(self.visit(row))).collect();
                self.client.write(&WriteRequest::new(changes)).await?;
            }
        }
        Ok(())
    }

    /// Grants that come and go, each under an id of its own.
    pub(super) async fn singles(&self, requests: u64) -> Result<()> {
        let come_and_go = |pair| {
            let visit = self.visit(pair);
            let client = self.client.clone();
            spawn(async move {
                for change in [visit.clone().grant(), visit.revoke()] {
                    client.write(&WriteRequest::new(vec![change])).await?;
                }
                anyhow::Ok(())
            })
        };
        let pairs = stream::iter(0..requests / 2).map(come_and_go);
        pairs.buffer_unordered(SINGLES_IN_FLIGHT).map(|pair| pair?).try_collect().await
    }

    /// Makes grants that all expire at one moment, and returns at that moment.
    pub(super) async fn grant_until_now(&self) -> Result<()> {
        let end = Timestamp::now() + LIFETIME;
        let changes = (0..EXPIRING).map(|row| {
            let Grant { subject, action, resource } = self.visit(row);
            Change::Grant { subject, action, resource, expires_at: Some(end) }
        });
        self.client.write(&WriteRequest::new(changes.collect())).await?;
        let left = Timestamp::now().duration_until(end).try_into();
        sleep(left.context("the grants expired before they were in force")?).await;
        Ok(())
    }

    pub(super) async fn expiry(&self) -> Result<()> {
        let worker = Cache::open(&self.fleet.server(0).cache);
        let last = self.visit(EXPIRING - 1);
        let check = || worker.check(&last.subject, &last.action, &last.resource);
        until(|| check().is_ok_and(|decision| !decision.allowed)).await
    }

    pub(super) async fn restart_agent(&self) -> Result<()> {
        let server = self.fleet.server(1);
        let before = fs::read(server.log())?.len();
        self.kill_and_start(&server).await?;
        let log = fs::read_to_string(server.log())?;
        ensure!(!log[before..].contains("downloaded"), "it did not use its checkpoint");
        Ok(())
    }

    pub(crate) async fn kill_and_start(&self, server: &Arc<Server>) -> Result<()> {
        let worker = Cache::open(&server.cache);
        let restarting = server.clone();
        spawn_blocking(move || restarting.restart()).await??;
        // The dead agent's region may answer for a moment yet, but not from a later position.
        let later = self.client.write(&WriteRequest::new(Vec::new())).await?.position;
        until(|| worker.status().is_ok_and(|now| now.position >= later)).await?;
        self.await_answers(server).await
    }

    pub(crate) async fn new_agent(&self) -> Result<()> {
        let server = self.fleet.plan_server(&self.fleet.config().server)?;
        server.start()?;
        self.await_answers(&server).await
    }

    pub(super) async fn search(&self) -> Result<()> {
        let prefix = self.data.names(Key(0)).subject;
        let limit = PageSize::default();
        let query = NamesQuery {
            kind: NameKind::Subject,
            prefix,
            contains: String::new(),
            after: None,
            limit,
        };
        ensure!(self.client.names(&query).await?.names.len() == 1, "the search went wrong");
        Ok(())
    }

    pub(super) async fn export(&self) -> Result<()> {
        let mut export = self.client.export().await?;
        let count = async move {
            let mut lines = 0;
            while let Some(chunk) = export.chunk().await? {
                lines += chunk.iter().filter(|&&byte| byte == b'\n').count() as u64;
            }
            anyhow::Ok(lines)
        };
        // Besides the header, the canary's grant may be there.
        let extra = spawn(count).await??.checked_sub(self.data.grants());
        ensure!(matches!(extra, Some(1 | 2)), "the export is not what was imported");
        Ok(())
    }

    /// Not the leader, nor the node that the canary talks to.
    pub(crate) async fn restart_node(&self, wiped: bool) -> Result<()> {
        let leader = self.fleet.leader().await?;
        let nodes = self.fleet.nodes();
        let index =
            nodes.iter().rposition(|node| node.name != leader.name).context("no follower")?;
        let node = nodes[index].clone();
        let restart = move || {
            node.kill();
            if wiped {
                node.wipe()?;
            }
            node.start()
        };
        spawn_blocking(restart).await??;
        self.fleet.wait_for_node(index).await
    }

    /// Waits until a server answers, and holds a sample of its answers against the data.
    pub(crate) async fn await_answers(&self, server: &Server) -> Result<()> {
        let worker = Cache::open(&server.cache);
        let is_unreadable = |refusal| ensure_readable(refusal).is_err();
        until(|| worker.status().err().is_none_or(is_unreadable)).await?;
        worker.status().map(drop).or_else(ensure_readable)?;
        for key in self.sample() {
            for (question, allowed) in
                [(Question::About(key), true), (Question::Beside(key), false)]
            {
                let answer = self.answer(&worker, question);
                ensure!(answer != Some(!allowed), "{} is wrong on {question:?}", server.name);
            }
        }
        Ok(())
    }

    /// A grant that the data does not have, between names that it has.
    fn visit(&self, row: u64) -> Grant {
        let action = "visit".parse().expect("it is a valid name");
        Grant { action, ..grant(self.data, Key(row * SHUFFLE % self.data.grants())) }
    }

    fn share_allowed(&self, worker: &Cache) -> f64 {
        let allowed = |&key: &Key| self.answer(worker, Question::About(key)) == Some(true);
        self.sample().filter(allowed).count() as f64 / SAMPLES as f64
    }

    fn sample(&self) -> impl Iterator<Item = Key> {
        (1..=SAMPLES as u64).map(|nth| Key(nth * self.data.grants() / SAMPLES as u64 - 1))
    }

    fn answer(&self, worker: &Cache, question: Question) -> Option<bool> {
        let mut names = Names::default();
        self.data.spell(question, &mut names);
        worker.check(&names.subject, names.action, &names.resource).ok().map(|it| it.allowed)
    }
}

/// `inforce import`, not yet started.
pub(crate) fn importer(fleet: &Fleet, file: &Path) -> Process {
    let dir = fleet.dir();
    let binary = fleet.config().binary.as_path();
    let [binary, file, cluster] = [binary, file, dir].map(|it| it.display().to_string());
    let argv = vec![binary, "import".into(), file, "--cluster".into(), cluster];
    Process::new(argv, dir.join("import.log"))
}

pub(crate) async fn import_to_its_end(import: &Process) -> Result<()> {
    import.start()?;
    let status = import.ended_by(Instant::now() + TIMEOUT).await;
    ensure!(status.is_some_and(|it| it.success()), "{}", import.log_tail());
    Ok(())
}

fn grant(data: Data, key: Key) -> Grant {
    let Names { subject, action, resource } = data.names(key);
    Grant::new(&subject, action, &resource).expect("the data's names are valid")
}

pub(super) async fn until(condition: impl Fn() -> bool) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        ensure!(Instant::now() < deadline, "nothing happened for {TIMEOUT:?}");
        sleep(POLL).await;
    }
    Ok(())
}
