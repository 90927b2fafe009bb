//! Logs in one process, on real sockets and real directories, around a machine that keeps a list.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bytes::Bytes;
use inforce_link::{Acceptor, Arrival, Authority, Credentials, Dialer, Identity, NodeAddress};
use inforce_log::{
    Body, Committed, Config, Extras, Log, Machine, Occasion, Phase, ProposeError, Saving,
};
use inforce_protocol::{NodeName, Position};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinSet;

/// Generous: it only bounds how long a failing test hangs.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Every command applied, by position. Its reply to a command is the command's length. It applies
/// and restores nothing while its flag is set.
#[derive(Clone, Default)]
pub(crate) struct List(pub(crate) Arc<Mutex<Vec<(Position, Bytes)>>>, Poison, Arc<AtomicBool>);

/// The commands that the machines fail on.
pub(crate) type Poison = Arc<Mutex<Vec<Bytes>>>;

/// A short command that takes 100 ms of CPU time to apply.
pub(crate) const HEAVY: &str = "heavy";

/// While this is their last command, the machines fail after they have let others use it.
pub(crate) const SLOW_POISON: &str = "slow poison";

fn spin(cpu_time: Duration) {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let until = used() + cpu_time;
    while used() < until {}
}

impl List {
    fn wait_while_paused(&self) {
        while self.2.load(SeqCst) {
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}

impl Machine for List {
    fn apply(&mut self, entries: &[Committed], before_use: &dyn Fn()) -> io::Result<Vec<Bytes>> {
        assert!(entries[1..].iter().all(|it| it.command_bytes() < 1 << 20), "a long command leads");
        self.wait_while_paused();
        let apply = |entry: &Committed| match &entry.body {
            Body::Proposed { command: Some(command), .. } if self.1.lock().contains(command) => {
                Err(io::Error::other("poison"))
            }
            Body::Proposed { command: Some(command), .. } => {
                if command == HEAVY {
                    spin(Duration::from_millis(100));
                }
                self.0.lock().push((entry.position, command.clone()));
                Ok(command.len().to_string().into())
            }
            _ => Ok(Bytes::new()),
        };
        let replies = entries.iter().map(apply).collect::<io::Result<_>>()?;
        before_use();
        if self.0.lock().last().is_some_and(|(_, command)| command == SLOW_POISON) {
            return Err(io::Error::other("slow poison"));
        }
        Ok(replies)
    }

    fn snapshot(&mut self, _: Occasion) -> Saving {
        let list = self.0.lock().clone();
        Saving::of(move |to: &mut dyn Write| to.write_all(&postcard::to_stdvec(&list).unwrap()))
    }

    fn restore(&mut self, from: &mut dyn Read, _: Extras) -> io::Result<()> {
        self.wait_while_paused();
        let mut bytes = Vec::new();
        from.read_to_end(&mut bytes)?;
        *self.0.lock() = postcard::from_bytes(&bytes).unwrap();
        Ok(())
    }
}

struct Node {
    address: NodeAddress,
    credentials: Credentials,
    /// Keeps the port while the node is down. It does not listen, so callers are refused.
    port: TcpSocket,
    running: Mutex<Option<Running>>,
}

struct Running {
    log: Log,
    list: List,
    listening: JoinSet<()>,
}

pub(crate) struct Cluster {
    nodes: Vec<Node>,
    founders: usize,
    snapshot_every: Option<NonZeroU64>,
    pub(crate) operator: Dialer,
    pub(crate) poison: Poison,
    pub(crate) acknowledged: Mutex<Vec<(Position, Bytes)>>,
    dir: TempDir,
}

impl Cluster {
    /// A running cluster of `founders` nodes, and two more nodes that are not started.
    pub(crate) async fn start(founders: usize, snapshot_every: Option<u64>) -> Self {
        let cluster = Self::prepare(founders, snapshot_every).await;
        (0..founders).for_each(|node| cluster.boot(node));
        cluster.reaches(0..founders, |phase| *phase == Phase::AwaitingInit).await;
        inforce_log::init(&cluster.operator, &cluster.seeds(), None).await.unwrap();
        cluster.runs(0..founders).await;
        cluster
    }

    pub(crate) async fn prepare(founders: usize, snapshot_every: Option<u64>) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let dir = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let authority = Authority::create(&dir.path().join("authority")).unwrap();
        let issue = |identity: Identity| {
            let place = dir.path().join(format!("tls-{identity}").replace([' ', '/'], "-"));
            authority.issue(&identity, Authority::DEFAULT_LIFETIME, &place).unwrap();
            Credentials::load(place).unwrap()
        };
        let mut nodes = Vec::new();
        for name in (0..founders + 2).map(name) {
            nodes.push(Node::new(name, issue(Identity::Node(name))));
        }
        let operator = Dialer::new(issue(Identity::Operator("ops".parse().unwrap())), Vec::new());
        let snapshot_every = snapshot_every.and_then(NonZeroU64::new);
        Self {
            nodes,
            founders,
            snapshot_every,
            operator,
            poison: Default::default(),
            acknowledged: Default::default(),
            dir,
        }
    }

    pub(crate) fn address(&self, node: usize) -> NodeAddress {
        self.nodes[node].address.clone()
    }

    pub(crate) fn seeds(&self) -> Vec<NodeAddress> {
        (0..self.founders).map(|node| self.address(node)).collect()
    }

    pub(crate) fn data(&self, node: usize) -> PathBuf {
        self.dir.path().join(name(node).as_str())
    }

    fn watermark(&self, node: usize) -> PathBuf {
        self.data(node).with_extension("watermark")
    }

    /// Clears what a reboot would, of a node that is stopped.
    pub(crate) fn reboot(&self, node: usize) {
        std::fs::rename(self.watermark(node), self.watermark(node).with_extension("lost")).unwrap();
    }

    /// Puts back what the last reboot has cleared, as restoring the machine's memory would.
    pub(crate) fn undo_reboot(&self, node: usize) {
        std::fs::rename(self.watermark(node).with_extension("lost"), self.watermark(node)).unwrap();
    }

    pub(crate) fn config(&self, node: usize) -> Config {
        Config {
            data: self.data(node),
            watermark: Some(self.watermark(node)),
            dialer: Dialer::new(self.nodes[node].credentials.clone(), Vec::new()),
            seeds: self.seeds(),
            snapshot_every: self.snapshot_every,
            clock: inforce_log::WallClock::default(),
        }
    }

    pub(crate) fn boot(&self, node: usize) {
        self.boot_with(node, self.config(node));
    }

    pub(crate) fn boot_cut_off_from(&self, node: usize, peer: usize) {
        let nowhere = NodeAddress { name: name(peer), address: "127.0.0.1:1".into() };
        let dialer = Dialer::new(self.nodes[node].credentials.clone(), vec![nowhere]);
        self.boot_with(node, Config { dialer, ..self.config(node) });
    }

    pub(crate) fn boot_with(&self, node: usize, config: Config) {
        self.boot_pausable(node, config, Arc::default());
    }

    pub(crate) fn boot_pausable(&self, node: usize, config: Config, paused: Arc<AtomicBool>) {
        let list = List(Arc::default(), self.poison.clone(), paused);
        let log = Log::start(config, list.clone()).unwrap();
        let listening = self.nodes[node].listen(log.clone());
        *self.nodes[node].running.lock() = Some(Running { log, list, listening });
    }

    pub(crate) async fn stop(&self, node: usize) {
        let log = self.nodes[node].running.lock().take().unwrap().log;
        log.stop().await;
    }

    /// The node keeps its links, but new ones hang for as long as the result is kept.
    pub(crate) async fn stop_accepting(&self, node: usize) -> TcpListener {
        let node = &self.nodes[node];
        let mut listening = std::mem::take(&mut node.running.lock().as_mut().unwrap().listening);
        listening.shutdown().await;
        node.listener()
    }

    pub(crate) fn accept_again(&self, node: usize) {
        let listening = self.nodes[node].listen(self.log(node));
        self.nodes[node].running.lock().as_mut().unwrap().listening = listening;
    }

    pub(crate) fn list(&self, node: usize) -> Vec<(Position, Bytes)> {
        self.nodes[node].running.lock().as_ref().unwrap().list.0.lock().clone()
    }

    pub(crate) fn log(&self, node: usize) -> Log {
        self.nodes[node].running.lock().as_ref().unwrap().log.clone()
    }

    pub(crate) async fn leader(&self, seen_by: usize) -> usize {
        until("a leader", || self.log(seen_by).status().leader.is_some()).await;
        let leader = self.log(seen_by).status().leader;
        (0..self.nodes.len()).find(|node| Some(name(*node)) == leader).unwrap()
    }

    pub(crate) async fn reaches(
        &self,
        nodes: impl IntoIterator<Item = usize>,
        wanted: impl Fn(&Phase) -> bool,
    ) {
        for node in nodes {
            let what = format!("the next phase of {}", name(node));
            until(&what, || wanted(&self.log(node).status().phase)).await;
        }
    }

    pub(crate) async fn runs(&self, nodes: impl IntoIterator<Item = usize>) {
        self.reaches(nodes, |phase| *phase == Phase::Running).await;
    }

    /// Proposes `command`, and remembers it if that is acknowledged.
    pub(crate) async fn propose(&self, node: usize, command: Bytes) -> Result<(), ProposeError> {
        let (position, reply) = self.log(node).propose(command.clone()).await?;
        assert_eq!(reply, command.len().to_string());
        self.acknowledged.lock().push((position, command));
        Ok(())
    }

    /// Commits `count` new commands at once, once a leader is established.
    pub(crate) async fn write(&self, node: usize, count: usize) {
        self.log(node).barrier().await.unwrap();
        let commands = (0..count).map(|_| self.propose(node, unique_command()));
        futures_util::future::try_join_all(commands).await.unwrap();
    }

    /// Asserts that `nodes` come to hold the same list, with every acknowledged command at its
    /// position and no command twice.
    pub(crate) async fn agree(&self, nodes: impl IntoIterator<Item = usize>) {
        let mut lists = Vec::new();
        for node in nodes {
            self.runs([node]).await;
            let end = self.log(node).barrier().await.unwrap();
            until("the barrier", || self.log(node).status().applied >= end).await;
            lists.push(self.list(node));
        }
        assert!(lists.iter().all(|list| *list == lists[0]), "the nodes hold different lists");
        let commands: BTreeSet<_> = lists[0].iter().map(|(_, command)| command).collect();
        assert_eq!(commands.len(), lists[0].len(), "a command was applied twice");
        for written in self.acknowledged.lock().iter() {
            assert!(lists[0].binary_search(written).is_ok(), "position {} is lost", written.0);
        }
    }
}

impl Node {
    fn new(name: NodeName, credentials: Credentials) -> Self {
        // Bound without sharing, so that the system picks a port that nobody else has.
        let port = TcpSocket::new_v4().unwrap();
        port.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        port.set_reuseport(true).unwrap();
        let address = NodeAddress { name, address: port.local_addr().unwrap().to_string() };
        Self { address, credentials, port, running: Mutex::default() }
    }

    fn listener(&self) -> TcpListener {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseport(true).unwrap();
        socket.bind(self.port.local_addr().unwrap()).unwrap();
        socket.listen(128).unwrap()
    }

    fn listen(&self, log: Log) -> JoinSet<()> {
        let listener = self.listener();
        let acceptor = Arc::new(Acceptor::new(self.credentials.clone()));
        JoinSet::from_iter([async move {
            while let Ok((socket, _)) = listener.accept().await {
                let acceptor = acceptor.clone();
                let log = log.clone();
                tokio::spawn(async move {
                    if let Ok(Arrival { peer, purpose, link }) = acceptor.accept(socket).await {
                        log.serve(peer, purpose, link);
                    }
                });
            }
        }])
    }
}

pub(crate) fn name(node: usize) -> NodeName {
    NodeName::from(node as u64)
}

pub(crate) fn unique_command() -> Bytes {
    format!("{:0100x}", rand::random::<u128>()).into()
}

pub(crate) async fn until(what: &str, mut happened: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !happened() {
        assert!(Instant::now() < deadline, "waited in vain for {what}");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Every file under `dir`, sorted.
pub(crate) fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    let mut all: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    all.sort();
    all
}

pub(crate) fn copy_dir(from: &Path, to: &Path) {
    for file in files(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        std::fs::create_dir_all(copy.parent().unwrap()).unwrap();
        std::fs::copy(file, copy).unwrap();
    }
}

/// Restores for real.
pub(crate) async fn restore(
    operator: &Dialer,
    members: &[NodeAddress],
    backup: &inforce_log::Backup,
) -> Result<(), inforce_log::OperateError> {
    let restoration = inforce_log::Restoration { id: rand::random(), is_rehearsal: false };
    inforce_log::restore(operator, members, backup, restoration, async { Ok(()) }).await
}
