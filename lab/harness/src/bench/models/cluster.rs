//! One dataset in a cluster of its own and, if asked, in OpenFGA. Every answer is verified.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use inforce_api::client::Client;
use inforce_api::{Change, CheckReply, Grant, Verdict, WriteRequest};
use inforce_local::{Config, Fleet, Scratch};
use inforce_worker::{Cache, Demand, Question, Scope};
use serde_json::json;

use super::Args;
use super::datasets::{Case, Dataset, Names};
use super::openfga::Store;
use crate::bench::Machine;
use crate::bench::rows::Times;
use crate::models;

const STORE: &str = "bench";
const IMPORT_BATCH: usize = 100_000;
const IMPORTS_AT_ONCE: usize = 3;
/// For a write, and for the servers to load, while several clusters share the machine.
pub(super) const TIMEOUT: Duration = Duration::from_secs(300);

pub(super) struct Cluster {
    pub(super) data: Box<dyn Dataset>,
    pub(super) tuples: u64,
    pub(super) openfga: Option<Store>,
    /// None for grants.
    store: Option<&'static str>,
    client: Client,
    pub(super) fleet: Fleet,
    _disk: Scratch,
}

impl Cluster {
    /// The servers start last, and so load a snapshot, as after a restart.
    pub(super) async fn fill(data: Box<dyn Dataset>, args: &Args) -> Result<Self> {
        let cluster = Self::start(data, &args.machine, args.nodes, args.openfga.as_deref()).await?;
        cluster.fleet.add_servers(args.servers).await?;
        Ok(cluster)
    }

    /// The same without servers. `openfga` is the address of one to give the data too.
    pub(super) async fn start(
        data: Box<dyn Dataset>,
        machine: &Machine,
        nodes: usize,
        openfga: Option<&str>,
    ) -> Result<Self> {
        let _disk = Scratch::new(&machine.scratch)?;
        let model = data.model();
        let config = Config::new(machine.build()?.inforce, _disk.path());
        let fleet = Fleet::start(Config { nodes, timeout: TIMEOUT, ..config }).await?;
        let store = model.is_some().then_some(STORE);
        let client = fleet.client().with_timeout(TIMEOUT);
        let mut cluster = Self { data, tuples: 0, openfga: None, store, client, fleet, _disk };
        if let Some(definition) = model {
            if let Some(url) = openfga {
                let model = serde_json::from_str(&definition)?;
                cluster.openfga = Some(Store::create(url, model).await?);
            }
            let name = STORE.parse()?;
            let store = STORE.parse()?;
            cluster
                .write(vec![Change::CreateStore { name, id: None, allow_same_name: false }])
                .await?;
            cluster.write(vec![Change::WriteModel { store, definition, id: None }]).await?;
        }
        cluster.tuples = cluster.import().await?;
        Ok(cluster)
    }

    async fn import(&self) -> Result<u64> {
        let mut tuples = self.data.tuples();
        let mut count = 0;
        let batches = std::iter::from_fn(|| {
            let batch = self.changes(tuples.by_ref().take(IMPORT_BATCH), true);
            count += batch.len() as u64;
            (!batch.is_empty()).then_some(batch)
        });
        let send = async |batch: Vec<Change>| {
            if let Some(openfga) = &self.openfga {
                openfga.write(&batch).await?;
            }
            tokio::spawn(self.write(batch)).await?.map(drop)
        };
        let at_once = if self.openfga.is_some() { 1 } else { IMPORTS_AT_ONCE };
        stream::iter(batches).map(send).buffer_unordered(at_once).try_collect::<()>().await?;
        Ok(count)
    }

    /// The changes that make these tuples present, or absent.
    pub(super) fn changes(
        &self,
        tuples: impl Iterator<Item = Names>,
        present: bool,
    ) -> Vec<Change> {
        let change = |names: Names| match self.store.map(|it| it.parse().expect("a valid name")) {
            Some(store) if present => models::write(store, names),
            Some(store) => models::delete(store, names),
            None => {
                let grant = Grant::new(&names[0], &names[1], &names[2]).expect("valid names");
                if present { grant.grant() } else { grant.revoke() }
            }
        };
        tuples.map(change).collect()
    }

    /// Sends one request, and says how long it took to be in force.
    pub(super) fn write(
        &self,
        changes: Vec<Change>,
    ) -> impl Future<Output = Result<Duration>> + use<> {
        let client = self.client.clone();
        let request = WriteRequest::new(changes);
        async move {
            let sent = Instant::now();
            client.write(&request).await?;
            Ok(sent.elapsed())
        }
    }

    /// A new worker on the last server.
    pub(super) fn worker(&self) -> Cache {
        Cache::open(&self.fleet.servers().last().expect("there is a server").cache)
    }

    /// What the first server's region takes of `/dev/shm`.
    pub(super) fn region_bytes(&self) -> Result<u64> {
        Ok(self.fleet.server(0).cache.metadata()?.blocks() * 512)
    }

    /// Times the whole of a worker's call, which finds the store and its model by name each time.
    pub(super) fn ask(&self, worker: &Cache, cases: &[Case]) -> Result<Times> {
        let scope = self.store.map(Scope::new);
        let mut times = Times::default();
        for case @ Case { names: [subject, action, resource], .. } in cases {
            let question = Question { scope, ..Question::new(subject, action, resource) };
            let began = Instant::now();
            let decision = worker.ask(question, Demand::default());
            times.record(began.elapsed());
            case.judge(decision.map(|it| it.allowed).map_err(Into::into))?;
        }
        Ok(times)
    }

    /// The same in calls of 100, with the time that each check has taken of its call.
    pub(super) fn ask_together(&self, worker: &Cache, cases: &[Case]) -> Result<Times> {
        let scope = self.store.map(Scope::new);
        let mut times = Times::default();
        for cases in cases.chunks(100) {
            let questions =
                Vec::from_iter(cases.iter().map(|Case { names: [s, a, r], .. }| Question {
                    scope,
                    ..Question::new(s, a, r)
                }));
            let mut allowed = vec![false; cases.len()];
            let began = Instant::now();
            worker.check_many(&questions, &mut allowed, Demand::default())?;
            times.record(began.elapsed() / cases.len() as u32);
            cases.iter().zip(allowed).try_for_each(|(case, allowed)| case.judge(Ok(allowed)))?;
        }
        Ok(times)
    }

    /// Asks the first server's agent, as a program without our SDKs would.
    pub(super) async fn ask_agent(&self, cases: &[Case]) -> Result<Times> {
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?;
        let url = self.fleet.server(0).url.clone().context("the agent has no HTTP")? + "/v1/check";
        in_turn(cases, async |[subject, action, resource]| {
            let store = self.store;
            let body =
                json!({ "subject": subject, "action": action, "resource": resource, "store": store });
            let response = http.post(&url).json(&body).send().await?.error_for_status()?;
            Ok(response.json::<CheckReply>().await?.decision == Verdict::Allow)
        })
        .await
    }
}

/// Times each case, one after another.
pub(super) async fn in_turn(
    cases: &[Case],
    ask: impl AsyncFn([&str; 3]) -> Result<bool>,
) -> Result<Times> {
    let mut times = Times::default();
    for case in cases {
        let began = Instant::now();
        let answer = ask(case.names.each_ref().map(String::as_str)).await;
        times.record(began.elapsed());
        case.judge(answer)?;
    }
    Ok(times)
}

impl Case {
    fn judge(&self, answer: Result<bool>) -> Result<()> {
        let allowed = answer.with_context(|| format!("no answer for {:?}", self.names))?;
        ensure!(allowed == self.allowed, "wrong answer: {allowed} for {:?}", self.names);
        Ok(())
    }
}
