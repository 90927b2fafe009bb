//! The test harness: a cluster for one test, with its client, command line and workers.

mod command;
mod leases;
mod load;
mod shell;
mod transcript;
mod worker;

use std::cell::Cell;
use std::num::NonZero;
use std::ops::Deref;
use std::path::Path;
use std::sync::{Arc, LazyLock, Weak};
use std::time::{Duration, Instant};

use inforce_api::client::Client;
use inforce_api::{Change, Grant, WriteReply, WriteRequest};
use inforce_faults::Network;
use inforce_local::{Config, Fleet, Process};
use inforce_protocol::LeaseLength;
use reqwest::{Method, RequestBuilder};
use serde_json::Value;
use tempfile::TempDir;
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};

pub(crate) use self::command::{Inforce, Ran, inforce};
pub(crate) use self::leases::{
    Counts, LEASE, clock, lease_flag, lease_if_fixed, leases_are_fixed, with_exact_counts,
};
pub(crate) use self::shell::Shell;
pub(crate) use self::transcript::{Page, Transcript};
pub(crate) use self::worker::{Answer, Worker};

pub(crate) const BINARY: &str = env!("CARGO_BIN_EXE_inforce");

/// How long to wait for what is bound to happen. No test measures speed by it.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);

const CORES_A_CLUSTER: usize = 4;

/// A test's permission to run clusters.
type Turn = Arc<OnceCell<SemaphorePermit<'static>>>;

/// A cluster that is starved of CPU loses its leases, so only so many tests of this process run at
/// once. A test's clusters share one turn, or on a small machine they would wait for each other.
pub(crate) async fn turn() -> Turn {
    thread_local!(static OF_THIS_TEST: Cell<Weak<OnceCell<SemaphorePermit<'static>>>> = Cell::default());
    static TURNS: LazyLock<Semaphore> = LazyLock::new(|| {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        Semaphore::new(cores.div_ceil(CORES_A_CLUSTER))
    });
    let turn = OF_THIS_TEST.take().upgrade().unwrap_or_default();
    OF_THIS_TEST.set(Arc::downgrade(&turn));
    turn.get_or_init(async || TURNS.acquire().await.unwrap()).await;
    turn
}

/// A running cluster. If the test fails, its directory is kept and the ends of its logs are printed.
pub(crate) struct Cluster {
    fleet: Fleet,
    pub(crate) network: Arc<Network>,
    pub(crate) client: Client,
    dir: TempDir,
    _turn: Turn,
}

impl Cluster {
    /// Three nodes and this many servers.
    pub(crate) async fn start(servers: usize) -> Self {
        Self::start_with(|config| config.servers = servers).await
    }

    /// The same, with leases that are fixed at this length, or adaptive if it is `None`.
    pub(crate) async fn start_with_lease(servers: usize, lease: Option<LeaseLength>) -> Self {
        Self::start_with(|config| {
            config.servers = servers;
            config.server.lease = lease;
        })
        .await
    }

    pub(crate) async fn start_with(shape: impl FnOnce(&mut Config)) -> Self {
        let _turn = turn().await;
        let dir = TempDir::with_prefix("inforce-test-").unwrap();
        let mut config = Config { timeout: TIMEOUT, ..Config::new(BINARY, dir.path()) };
        config.server.lease = leases::default_lease();
        let network = Arc::new(Network::default());
        config.router = Some(network.clone());
        shape(&mut config);
        let fleet = Fleet::start(config).await.unwrap();
        fleet.write_cluster_file().unwrap();
        Self { client: fleet.client(), fleet, network, dir, _turn }
    }

    /// Returns once `changes` are in force.
    pub(crate) async fn write(&self, changes: impl IntoIterator<Item = Change>) -> WriteReply {
        self.client.write(&WriteRequest::new(changes.into_iter().collect())).await.unwrap()
    }

    /// A command, split at spaces, that runs in this cluster's directory and talks to it.
    pub(crate) fn inforce(&self, line: &str) -> Inforce {
        inforce(line).env("INFORCE_CLUSTER", self.dir()).within(self.dir())
    }

    /// A shell in this cluster's directory, whose commands talk to it as its operator.
    pub(crate) fn shell(&self) -> Shell {
        let peers: Vec<_> = self.node_addresses().iter().map(ToString::to_string).collect();
        let variables = [
            ("PATH", format!("{}:/usr/bin:/bin", Path::new(BINARY).parent().unwrap().display())),
            ("INFORCE_CLUSTER", self.dir().display().to_string()),
            ("INFORCE_TLS", self.operator_tls().display().to_string()),
            ("INFORCE_PEER", peers.join(",")),
        ];
        Shell::local(self.dir(), &variables)
    }

    /// A new worker process on the server at this index in `servers()`.
    pub(crate) fn worker(&self, server: usize) -> Worker {
        let cache = &self.server(server).cache;
        match self.config().server.lease {
            Some(_) => Worker::without_grace(cache),
            None => Worker::with_grace(cache),
        }
    }

    /// The longest lease that any node has lately granted to this server.
    pub(crate) async fn longest_lease(&self, server: &str) -> Duration {
        let mut longest_ms = 0;
        for node in 0..self.nodes().len() {
            let caches = self.client.only(node).status().await.unwrap().caches;
            let cache = caches.iter().find(|it| it.name.as_str() == server).unwrap();
            longest_ms = longest_ms.max(cache.lease_ms).max(cache.lease_left_ms);
        }
        Duration::from_millis(longest_ms)
    }

    /// A request to the node at this index in `nodes()`, with the token.
    pub(crate) fn http(&self, node: usize, method: Method, path: &str) -> RequestBuilder {
        http(method, format!("{}{path}", self.nodes()[node].url)).bearer_auth(self.token())
    }

    /// The rows of an export, without its header, sorted.
    pub(crate) async fn export(&self) -> Vec<String> {
        let file = self.inforce("export --csv").run().await.succeeded();
        let mut rows: Vec<String> = file.lines().skip(1).map(str::to_owned).collect();
        rows.sort();
        rows
    }
}

impl Deref for Cluster {
    type Target = Fleet;

    fn deref(&self) -> &Fleet {
        &self.fleet
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if !self.servers().is_empty() || !self.relays().is_empty() {
            leases::leases_matter();
        }
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            self.nodes().iter().for_each(|it| eprintln!("{}:\n{}", it.name, it.log_tail()));
            self.servers().iter().for_each(|it| eprintln!("{}:\n{}", it.name, it.log_tail()));
            eprintln!("the cluster's directory is kept: {}", self.dir().display());
        }
    }
}

/// The grant that lets `subject` read `ward/4`.
pub(crate) fn reader(subject: impl ToString) -> Grant {
    Grant::new(&subject.to_string(), "read", "ward/4").unwrap()
}

/// A plain HTTP/1.1 request, as curl would send it.
pub(crate) fn http(method: Method, url: String) -> RequestBuilder {
    #[expect(deprecated, reason = "the post-quantum provider needs more than Rust to build")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(TIMEOUT);
    client.build().unwrap().request(method, url)
}

/// The status and the JSON body of the reply to `request`.
pub(crate) async fn reply(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}

/// Waits until `condition` holds.
pub(crate) async fn eventually(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Waits until a member has logged `words`, and returns its log. A member writes its lines in order
/// but a moment late, so only those up to these words are sure to be there, and a kill loses the rest.
pub(crate) async fn logged(member: &Process, words: &str) -> String {
    let log = || std::fs::read_to_string(member.log()).unwrap();
    eventually(&format!("{words:?} is logged"), async || log().contains(words)).await;
    log()
}

/// Stops a member, which makes it write every line, and returns its log.
pub(crate) async fn final_log(member: &Process) -> String {
    member.stop().await;
    std::fs::read_to_string(member.log()).unwrap()
}
