//! A whole cluster on this machine: its members' command lines, and its start and end.

use std::fmt::Display;
use std::net::SocketAddr;
use std::path::{self, Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use inforce_api::client::Client;
use inforce_link::{Identity, NodeAddress};
use parking_lot::Mutex;
use rustix::process::Signal;

use crate::directory::Directory;
use crate::{Config, Node, Process, Relay, Router, Server, ServerConfig, site_name};

/// A running cluster. Dropping it kills every member and removes their regions.
pub struct Fleet {
    // The members come first, so that they are dead before the directory gives up their ports.
    servers: Mutex<Vec<Arc<Server>>>,
    relays: Vec<Arc<Relay>>,
    nodes: Vec<Arc<Node>>,
    pub(crate) directory: Mutex<Directory>,
    config: Config,
    operator_tls: PathBuf,
    token: String,
}

impl Fleet {
    /// Creates or resumes a cluster, and returns once every node vouches and every cache answers.
    pub async fn start(mut config: Config) -> Result<Self> {
        inforce_files::raise_open_file_limit()?;
        config.dir = path::absolute(&config.dir)?;
        config.binary = path::absolute(&config.binary)?;
        let directory = Directory::open(&config.dir, config.nodes)?;
        let mut fleet = Self {
            servers: Mutex::default(),
            relays: Vec::new(),
            nodes: Vec::new(),
            operator_tls: directory.tls("operator", &Identity::Operator("operator".into()))?,
            token: directory.token()?,
            directory: Mutex::new(directory),
            config,
        };
        fleet.nodes = fleet.plan_nodes()?;
        fleet.relays = fleet.plan_relays()?;
        let is_new = !fleet.directory.lock().is_created();
        ensure!(
            is_new || fleet.founders().iter().any(|node| has_files(&node.data)),
            "{} held a cluster, but every node's data is gone. Put it back, or delete the whole \
             directory to start afresh",
            fleet.dir().display()
        );
        fleet.founders().iter().try_for_each(|node| node.start())?;
        if is_new {
            fleet.init().await?;
        }
        fleet.relays.iter().try_for_each(|relay| relay.start())?;
        fleet.wait_for_nodes().await?;
        fleet.wait_for_relays(&fleet.relays).await?;
        fleet.add_servers(fleet.config.servers).await?;
        Ok(fleet)
    }

    /// Starts more servers like the configured ones, and returns once their caches answer.
    pub async fn add_servers(&self, count: usize) -> Result<Vec<Arc<Server>>> {
        let first = self.servers.lock().len();
        let plans = (first..first + count).map(|index| {
            let site = self.config.server.site.or(index.checked_rem(self.config.sites));
            self.plan_server(&ServerConfig { site, ..self.config.server.clone() })
        });
        let servers = plans.collect::<Result<Vec<_>>>()?;
        self.directory.lock().save()?;
        servers.iter().try_for_each(|server| server.start())?;
        self.wait_for_servers(&servers).await?;
        Ok(servers)
    }

    /// Adds a server, with credentials, ports and routes, whose agent is not started.
    pub fn plan_server(&self, config: &ServerConfig) -> Result<Arc<Server>> {
        let mut directory = self.directory.lock();
        let mut servers = self.servers.lock();
        let name = format!("server-{}", servers.len() + 1);
        let tls = directory.tls(&name, &Identity::Cache(name.parse()?))?;
        let data = directory.data(&name)?;
        let cache = directory.regions().join(&name);
        let http = config.http.then(|| directory.http_port(&name)).transpose()?;
        let nodes = self.node_addresses();
        let routes = if config.proxied { self.routes(&name, &nodes)? } else { Vec::new() };
        let site = config.site.map(site_name);
        let relays = config.site.map(|site| self.relays_for(&name, site, config.proxied));
        let relays = relays.transpose()?.unwrap_or_default();
        let argv = self
            .command("agent", &tls)
            .flag("--data", [data.display()])
            .flag("--clock", self.config.clock)
            .flag("--cache", [cache.display()])
            .flag("--http", http)
            .flag("--node", &nodes)
            .flag("--route", &routes)
            .flag("--site", site)
            .flag("--relay", &relays)
            .flag("--lease", config.lease.map(|it| humantime::format_duration(it.get())))
            .finish(&config.args);
        let process = Process::new(argv, directory.log(&name));
        let url = http.map(url);
        let server =
            Arc::new(Server { name, url, tls, data, cache, routes, site, relays, process });
        servers.push(server.clone());
        Ok(server)
    }

    /// Stops the servers, and then the relays, so that they can give up their leases. The nodes are last.
    pub async fn stop(&self) {
        let servers = self.servers();
        Process::stop_all(servers.iter().map(|server| &server.process).collect::<Vec<_>>()).await;
        Process::stop_all(self.relays.iter().map(|relay| &relay.process).collect::<Vec<_>>()).await;
        Process::stop_all(self.nodes.iter().map(|node| &node.process).collect::<Vec<_>>()).await;
    }

    /// Every node, spare ones last.
    pub fn nodes(&self) -> &[Arc<Node>] {
        &self.nodes
    }

    /// Where every node listens, spare ones last.
    pub fn node_addresses(&self) -> Vec<NodeAddress> {
        self.nodes.iter().map(|node| node.address.clone()).collect()
    }

    /// Every relay that runs apart from the nodes, site by site.
    pub fn relays(&self) -> &[Arc<Relay>] {
        &self.relays
    }

    /// Every server, in the order that they were added in.
    pub fn servers(&self) -> Vec<Arc<Server>> {
        self.servers.lock().clone()
    }

    /// The server at this place in [`servers`](Self::servers).
    pub fn server(&self, index: usize) -> Arc<Server> {
        self.servers.lock()[index].clone()
    }

    /// A new client of every node, in the order of [`nodes`](Self::nodes).
    pub fn client(&self) -> Client {
        let urls = self.nodes.iter().map(|node| &node.url);
        let authority = self.config.http_certificate.as_ref().map(String::as_bytes);
        Client::with_authority(urls, &self.token, authority)
            .expect("the fleet's own URLs and token are well formed")
    }

    /// The bearer token of the HTTP API.
    pub fn token(&self) -> &str {
        &self.token
    }

    /// The credentials of an operator.
    pub fn operator_tls(&self) -> &Path {
        &self.operator_tls
    }

    /// The fleet's directory. Its certificate authority is in `ca` below it.
    pub fn dir(&self) -> &Path {
        &self.config.dir
    }

    /// A directory in shared memory that goes when the fleet does.
    pub fn regions(&self) -> PathBuf {
        self.directory.lock().regions().to_owned()
    }

    /// The shape that the fleet was started with.
    pub fn config(&self) -> &Config {
        &self.config
    }

    pub(crate) fn founders(&self) -> &[Arc<Node>] {
        &self.nodes[..self.config.nodes]
    }

    fn plan_nodes(&self) -> Result<Vec<Arc<Node>>> {
        let mut peers = Vec::new();
        for number in 1..=self.config.nodes + self.config.spare_nodes {
            let name = format!("node-{number}");
            let address = self.directory.lock().link_port(&name)?.to_string();
            peers.push(NodeAddress { name: name.parse()?, address });
        }
        let nodes = peers.iter().map(|address| self.plan_node(address, &peers).map(Arc::new));
        let nodes = nodes.collect::<Result<_>>()?;
        self.directory.lock().save()?;
        Ok(nodes)
    }

    fn plan_node(&self, address: &NodeAddress, peers: &[NodeAddress]) -> Result<Node> {
        let mut directory = self.directory.lock();
        let name = address.name.to_string();
        let tls = directory.tls(&name, &Identity::Node(address.name))?;
        let data = directory.data(&name)?;
        let http = directory.http_port(&name)?;
        let routes =
            if self.config.proxied_nodes { self.routes(&name, peers)? } else { Vec::new() };
        let argv = self
            .command("node", &tls)
            .flag("--data", [data.display()])
            .flag("--clock", self.config.clock)
            .flag("--listen", [&address.address])
            .flag("--http", [http])
            .flag("--token-file", [directory.token_file().display()])
            .flag("--longest-lease", self.config.longest_lease())
            .flag("--peer", peers)
            .flag("--route", routes)
            .finish(&self.config.node_args);
        let process = Process::new(argv, directory.log(&name));
        let is_https = self.config.http_certificate.is_some();
        let url = if is_https { format!("https://{http}") } else { url(http) };
        Ok(Node { name, address: address.clone(), url, tls, data, process })
    }

    pub(crate) fn routes(&self, dialer: &str, nodes: &[NodeAddress]) -> Result<Vec<NodeAddress>> {
        let others = nodes.iter().filter(|node| node.name.as_str() != dialer);
        let route = |&NodeAddress { name, ref address }: &NodeAddress| {
            let proxy = self.router()?.route(dialer, name.as_str(), address.parse()?)?;
            Ok(NodeAddress { name, address: proxy.to_string() })
        };
        others.map(route).collect()
    }

    pub(crate) fn router(&self) -> Result<&dyn Router> {
        self.config.router.as_deref().context("a proxied member needs a router")
    }

    async fn init(&self) -> Result<()> {
        if self.directory.lock().has_new_authority {
            std::fs::write(self.operator_tls.join(crate::NEW_AUTHORITY_FILE), "")?;
        }
        let founders = self.founders().iter().map(|node| &node.address);
        let argv = self.command("init", &self.operator_tls).flag("--peer", founders);
        let init = Process::new(argv.finish(&[]), self.directory.lock().log("init"));
        init.start()?;
        let status = init.ended_by(Instant::now() + self.config.timeout).await;
        self.founders().iter().try_for_each(|node| crate::ready::alive(&node.name, node))?;
        let status = status.context("`inforce init` did not finish")?;
        ensure!(status.success(), "`inforce init` failed:\n{}", init.log_tail());
        self.directory.lock().note_created()
    }

    pub(crate) fn command(&self, name: &str, tls: &Path) -> Argv {
        Argv(vec![self.config.binary.display().to_string(), name.to_owned()])
            .flag("--tls", [tls.display()])
    }
}

impl Drop for Fleet {
    /// Lets a thousand agents die side by side, before each is waited for in turn.
    fn drop(&mut self) {
        self.servers.get_mut().iter().for_each(|server| server.signal(Signal::KILL));
        self.relays.iter().for_each(|relay| relay.kill());
        self.nodes.iter().for_each(|node| node.kill());
        self.servers.get_mut().iter().for_each(|server| server.kill());
    }
}

pub(crate) struct Argv(Vec<String>);

impl Argv {
    /// Repeats the flag for each of `values`.
    pub(crate) fn flag(mut self, flag: &str, values: impl IntoIterator<Item: Display>) -> Self {
        self.0.extend(values.into_iter().flat_map(|value| [flag.to_owned(), value.to_string()]));
        self
    }

    pub(crate) fn finish(mut self, rest: &[String]) -> Vec<String> {
        self.0.extend_from_slice(rest);
        self.0
    }
}

fn has_files(dir: &Path) -> bool {
    dir.read_dir().is_ok_and(|mut files| files.next().is_some())
}

pub(crate) fn url(address: SocketAddr) -> String {
    format!("http://{address}")
}
