//! A cluster, a database with shifts and blocks, and the file that joins them.

use std::fs;

use inforce_api::{CommitInForce, CommitWait, PageSize, SourceStatus, TuplesQuery};
use inforce_local::Process;
use reqwest::Method;

use super::postgres::{END_OF_LOG, PASSWORD, Postgres};
use super::{SHIFTS, TABLE, hospital};
use crate::harness::{BINARY, Cluster, Ran, eventually, logged};

pub(super) const BLOCKS: &str = r#"
[[table]]
name = "blocks"
user = "user:{who}"
relation = "blocked"
object = "ward:{ward}"
"#;

const BLOCKS_TABLE: &str =
    "CREATE TABLE blocks (who text, ward int); ALTER TABLE blocks REPLICA IDENTITY FULL";

pub(super) struct Scene {
    pub(super) cluster: Cluster,
    pub(super) database: Postgres,
}

impl Scene {
    pub(super) async fn start(servers: usize) -> Self {
        Self::of(hospital(servers).await, Postgres::start().await)
    }

    pub(super) fn of(cluster: Cluster, database: Postgres) -> Self {
        let scene = Self { cluster, database };
        scene.database.run(&format!("{TABLE} {BLOCKS_TABLE}"));
        scene.write_file(&format!("{SHIFTS}{BLOCKS}"));
        scene
    }

    pub(super) async fn replace_database(&mut self) {
        self.database.start_afresh().await;
        self.database.run(&format!("{TABLE} {BLOCKS_TABLE}"));
    }

    pub(super) fn write_file(&self, tables: &str) {
        let address = self.database.address();
        let authority = self.database.certificate();
        let file = format!(
            "name = 'rota'\nstore = 'ehr'\npostgres = '{address} password={PASSWORD} sslmode=require'\n\
             postgres_ca = {authority:?}\n{tables}"
        );
        fs::write(self.cluster.dir().join("rota.toml"), file).unwrap();
    }

    /// A feed that has not been started.
    pub(super) fn plan_feed(&self, name: &str) -> Process {
        let dir = self.cluster.dir().display();
        let argv = [
            BINARY.to_owned(),
            "sync".into(),
            format!("{dir}/rota.toml"),
            format!("--cluster={dir}"),
        ];
        Process::new(argv.into(), format!("{dir}/feed-{name}.log"))
    }

    /// One that has copied the tables.
    pub(super) async fn feed(&self, name: &str) -> Process {
        let feed = self.plan_feed(name);
        feed.start().unwrap();
        logged(&feed, "following from").await;
        feed
    }

    /// Runs `statements`, and returns once they are in force.
    pub(super) async fn commit(&self, statements: &str) -> CommitInForce {
        self.database.run(statements);
        let server = Some(self.database.run(END_OF_LOG).parse().unwrap());
        let wait = CommitWait { source: "rota".parse().unwrap(), server };
        self.cluster.client.wait_for_commit(&wait).await.unwrap()
    }

    /// Runs `statements`, and then `inforce source wait`.
    pub(super) async fn wait_after(&self, statements: &str) -> Ran {
        self.database.run(statements);
        let wait = format!("source wait rota {}", self.database.run(END_OF_LOG));
        self.cluster.inforce(&wait).run().await
    }

    /// Accepts the history of the feed's server as an operator would, and returns the list that she saw.
    pub(super) async fn accept(&self) -> String {
        let listed = self.cluster.inforce("sync rota.toml --dry-run").run().await;
        let (_, command) = listed.stderr.split_once("inforce source accept").unwrap();
        let claim = self.source().await.claim;
        self.cluster.inforce(&format!("source accept{command}")).run().await.succeeded();
        eventually("the feed starts again", async || self.source().await.claim > claim).await;
        listed.stdout
    }

    /// Only the transactions that opt in wait.
    pub(super) fn wait_for_standbys(&self, names: &str) {
        self.database.run(&format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'"));
        self.database.run("SELECT pg_reload_conf()");
        // Commits go by what the checkpointer has read.
        while self.database.run("SHOW synchronous_standby_names") != names {}
        self.database.run("CHECKPOINT");
    }

    pub(super) async fn until_a_commit_waits(&self) {
        let waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        eventually("a commit waits", async || self.database.run(waiting) == "1").await;
    }

    /// The store's, sorted, each with any expiry.
    pub(super) async fn tuples(&self) -> Vec<String> {
        let store = "ehr".parse().unwrap();
        let query = TuplesQuery {
            store,
            object: None,
            tombstones: false,
            after: None,
            limit: PageSize::MAX,
        };
        let listed = self.cluster.client.tuples(&query).await.unwrap().tuples;
        let mut tuples = Vec::from_iter(listed.into_iter().map(|it| it.tuple).map(|it| {
            let end = it.expires_at.map_or(String::new(), |it| format!(" {it}"));
            format!("{} {} {}{end}", it.user, it.relation, it.object)
        }));
        tuples.sort_unstable();
        tuples
    }

    pub(super) async fn source(&self) -> SourceStatus {
        self.cluster.client.sources().await.unwrap().sources.remove(0)
    }

    pub(super) async fn metric(&self, name: &str) -> f64 {
        let scrape = self
            .cluster
            .http(0, Method::GET, "/metrics")
            .send()
            .await
            .unwrap()
            .text()
            .await
            .unwrap();
        let value = scrape.lines().find_map(|it| it.strip_prefix(&format!("inforce_{name} ")));
        value.unwrap().parse().unwrap()
    }
}
