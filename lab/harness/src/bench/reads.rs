//! `inforce-lab bench reads`: questions to the nodes, short and long, and checks at an agent's port.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use inforce_api::{Change, WriteRequest};
use inforce_local::{Config, Fleet, Scratch};
use reqwest::RequestBuilder;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::{Value, json};

use crate::bench::Machine;
use crate::bench::rows::{Figure, Report, Row, Times};

const CHANGES_A_REQUEST: usize = 50_000;
const CLIENTS: usize = 64;

/// The resource that everybody holds, both by a grant and in the large store.
const SHARED: &str = "doc:handbook";

/// Measure questions to the nodes, and checks over HTTP at an agent
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  taskset -c 0-5 inforce-lab bench reads --holders 500000")]
pub(crate) struct Args {
    /// How many people hold the resource that is listed, by grants and again in a store
    #[arg(long, default_value_t = 500_000, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(100..))]
    holders: usize,
    /// The large store's other tuples
    #[arg(long, default_value_t = 2_000_000)]
    tuples: usize,
    /// How long each kind of short question is asked
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    length: Duration,
    #[command(flatten)]
    machine: Machine,
}

struct Bench<'a> {
    args: &'a Args,
    fleet: &'a Fleet,
    http: reqwest::Client,
}

#[derive(Deserialize)]
struct Holders {
    access: Vec<IgnoredAny>,
    next: Option<String>,
}

#[derive(Deserialize)]
struct Changes {
    changes: Vec<IgnoredAny>,
    continuation_token: String,
}

pub(crate) fn run(args: &Args, show: &mut dyn FnMut(&Row)) -> Result<Vec<Row>> {
    let mut report = Report::new(show);
    crate::bench::runtime()?.block_on(async {
        let disk = Scratch::new(&args.machine.scratch)?;
        let config = Config::new(args.machine.build()?.inforce, disk.path());
        let fleet = &Fleet::start(Config { servers: 2, ..config }).await?;
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?;
        Bench { args, fleet, http }.measure(&mut report).await
    })?;
    Ok(report.rows)
}

impl Bench<'_> {
    async fn measure(&self, report: &mut Report<'_>) -> Result<()> {
        let [small, large] = self.fill().await?;
        let leader = self.fleet.leader().await?;
        let follower = self.fleet.nodes().iter().find(|it| it.name != leader.name);
        let node = &*follower.context("there is no follower")?.url;
        for (role, node) in [("the leader", &*leader.url), ("a follower", node)] {
            report.add(format!("a short question to {role}"), self.short_questions(node).await?);
        }
        let rate = self.rate(|| self.short_question(node)).await?;
        report.add(format!("the same from {CLIENTS} clients"), rate);

        for (what, query) in [("by grants", "action=read"), ("in a store", "only_stores=true")] {
            let began = Instant::now();
            let rows = Figure::count("rows", self.all_holders(node, query).await?);
            report
                .add(format!("all holders {what}"), [Figure::time("took", began.elapsed()), rows]);
        }
        report.add("a short question beside two slow ones", self.beside_slow(node).await?);

        for nth in ["first", "second"] {
            let began = Instant::now();
            ensure!(self.changes(node, &small, usize::MAX).await? == 1, "a change is missing");
            let what = format!("ReadChanges of a small store, the {nth} time");
            report.add(what, [Figure::time("took", began.elapsed())]);
        }
        let began = Instant::now();
        let rows = Figure::count("rows", self.changes(node, &large, 500).await?);
        let took = Figure::time("took", began.elapsed());
        report.add("500 pages of ReadChanges of the large store", [took, rows]);

        let agent = self.fleet.server(0).url.clone().context("the agent has no port")?;
        let check = json!({"subject": "user:0", "action": "read", "resource": SHARED});
        let batch = json!({"checks": vec![check; 100]}).to_string();
        let ask = || self.http.post(format!("{agent}/v1/checks")).body(batch.clone());
        report.add("batches of 100 checks at an agent", self.rate(ask).await?);
        Ok(())
    }

    /// Returns the ids of the small store and the large one.
    async fn fill(&self) -> Result<[String; 2]> {
        let ids = ["1", "2"].map(|digit| digit.repeat(26));
        let users = json!({"directly_related_user_types": [{"type": "user"}]});
        let doc = json!({"type": "doc", "relations": {"reader": {"this": {}}}, "metadata": {"relations": {"reader": users}}});
        let model = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, doc]});
        for id in &ids {
            self.write([json!({"op": "create_store", "name": &id[..1], "id": id})]).await?;
            self.write([json!({"op": "write_model", "store": id, "definition": model})]).await?;
        }
        let Args { holders, tuples, .. } = *self.args;
        // In another order than that of their names.
        let user = |n: usize| format!("user:{:x}", (n % holders).reverse_bits() >> 32);
        let tuple = |store: &str, n, object: &str| json!({"op": "write_tuple", "store": store, "user": user(n), "relation": "reader", "object": object});
        let grant =
            |n| json!({"op": "grant", "subject": user(n), "action": "read", "resource": SHARED});
        self.write((0..holders).map(grant)).await?;
        self.write((0..holders).map(|n| tuple(&ids[1], n, SHARED))).await?;
        let other = |n| tuple(&ids[1], n, &format!("doc:{}", n / 3));
        self.write((0..tuples / 2).map(other)).await?;
        self.write([tuple(&ids[0], 0, "doc:memo")]).await?;
        self.write((tuples / 2..tuples).map(other)).await?;
        Ok(ids)
    }

    async fn write(&self, changes: impl IntoIterator<Item = Value>) -> Result<()> {
        let mut changes = changes.into_iter().map(serde_json::from_value::<Change>).peekable();
        while changes.peek().is_some() {
            let some = changes.by_ref().take(CHANGES_A_REQUEST).collect::<Result<_, _>>()?;
            self.fleet.client().write(&WriteRequest::new(some)).await?;
        }
        Ok(())
    }

    fn get(&self, url: String) -> RequestBuilder {
        self.http.get(url).bearer_auth(self.fleet.token())
    }

    fn short_question(&self, node: &str) -> RequestBuilder {
        self.get(format!("{node}/v1/explain?subject=user:0&action=read&resource={SHARED}"))
    }

    async fn short_questions(&self, node: &str) -> Result<Vec<Figure>> {
        let mut times = Times::default();
        let end = Instant::now() + self.args.length;
        while let began = Instant::now()
            && began < end
        {
            let explained: Value = send(self.short_question(node)).await?;
            times.record(began.elapsed());
            ensure!(explained["decision"] == "allow", "a wrong answer: {explained}");
        }
        Ok(times.figures())
    }

    async fn rate(&self, request: impl Fn() -> RequestBuilder) -> Result<Vec<Figure>> {
        let began = Instant::now();
        let end = began + self.args.length;
        let client = |request: RequestBuilder| async move {
            let mut count = 0;
            while Instant::now() < end {
                send::<IgnoredAny>(request.try_clone().context("it has a plain body")?).await?;
                count += 1;
            }
            anyhow::Ok(count)
        };
        let counts = try_join_all((0..CLIENTS).map(|_| tokio::spawn(client(request())))).await?;
        let count = counts.into_iter().sum::<Result<u64>>()?;
        Ok(vec![Figure::count("a second", (count as f64 / began.elapsed().as_secs_f64()) as u64)])
    }

    async fn all_holders(&self, node: &str, query: &str) -> Result<u64> {
        let url = format!("{node}/v1/holders?resource={SHARED}&limit=10000&{query}");
        let mut rows = 0;
        let mut after = None;
        loop {
            let page: Holders = send(self.get(url.clone()).query(&[("after", after)])).await?;
            rows += page.access.len();
            after = page.next;
            if after.is_none() {
                ensure!(rows == self.args.holders, "{rows} holders were listed");
                return Ok(rows as u64);
            }
        }
    }

    /// The first page of a long list looks at all of it.
    async fn beside_slow(&self, node: &str) -> Result<Vec<Figure>> {
        let is_done = Cell::new(false);
        let slow = async || {
            while !is_done.get() {
                send::<Holders>(self.get(format!("{node}/v1/holders?resource={SHARED}"))).await?;
            }
            anyhow::Ok(())
        };
        let short = async { self.short_questions(node).await.inspect(|_| is_done.set(true)) };
        Ok(tokio::try_join!(slow(), slow(), short)?.2)
    }

    /// How many changes the first `pages` have, or all if there are fewer.
    async fn changes(&self, node: &str, store: &str, pages: usize) -> Result<u64> {
        let mut count = 0;
        let mut token = String::new();
        for _ in 0..pages {
            let request = self.get(format!("{node}/stores/{store}/changes"));
            let page: Changes = send(request.query(&[("continuation_token", &token)])).await?;
            count += page.changes.len() as u64;
            if page.changes.is_empty() && count > 0 {
                break;
            }
            token = page.continuation_token;
        }
        Ok(count)
    }
}

async fn send<T: DeserializeOwned>(request: RequestBuilder) -> Result<T> {
    let reply = request.send().await?;
    let status = reply.status();
    let body = reply.bytes().await?;
    ensure!(status.is_success(), "{status}: {}", String::from_utf8_lossy(&body));
    Ok(serde_json::from_slice(&body)?)
}
