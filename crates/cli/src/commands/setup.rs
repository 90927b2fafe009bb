//! `inforce setup`: the keys and settings of a deployment, laid out as its machines want them.

mod sites;

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};
use inforce_link::{Authority, CA_FILE, CERT_FILE, Credentials, Identity};
use inforce_protocol::NodeName;
use serde_json::json;
use toml_edit::{Array, DocumentMut, value};

use self::sites::{Relay, SITES};
use super::cert::{ensure_one_site, hosts_of};
use crate::failure::BadInput;
use crate::output::{Output, warn};

/// The ports that the samples listen on.
const LINK_PORT: u16 = 7400;
const HTTP_PORT: u16 = 7401;

/// Each file of settings, and the sample that it starts from.
const SETTINGS: [(&str, &str); 4] = [
    ("nodes/node.toml", include_str!("../../../../deploy/systemd/node.toml")),
    ("relays/relay.toml", include_str!("../../../../deploy/systemd/relay.toml")),
    (SERVER_SETTINGS, include_str!("../../../../deploy/systemd/server.toml")),
    ("upkeep/upkeep.toml", include_str!("../../../../deploy/systemd/upkeep.toml")),
];
/// The keys of each node and relay go into a directory of its name, beside these.
const DIRECTORIES: [&str; 7] = ["ca", "operator", "nodes", "relays", "servers", SITES, "upkeep"];
const SERVER_SETTINGS: &str = "servers/server.toml";
const OPERATOR_SETTINGS: &str = "operator.toml";
const ROOT_TOKEN: &str = "nodes/root.token";
const CHECKS_TOKEN: &str = "servers/checks.token";

/// Write the keys and settings for a cluster on machines of its own
///
/// Copy the contents of nodes/ and of NAME/ to a node's /etc/inforce, servers/ to a server's, and
/// upkeep/ to that of the machine that takes backups. operator.toml is your own --config. Run it
/// again when the nodes change: it keeps every edit, and rewrites the addresses. It keeps every key
/// too, unless a node's certificate lacks that node's new host.
///
/// For a site, copy relays/ and NAME/ to each relay, and sites/SITE/ to its servers, in place of
/// servers/. Later runs remember the site.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  inforce setup cluster node-{1..5}
  inforce setup cluster node-1=10.0.0.1 node-2=10.0.0.2 node-3=db7.example
  inforce setup cluster node-{1..5} --relay=east/east-{1,2} --relay=west/west-{1,2}")]
pub(crate) struct Args {
    /// Where to write. It will hold the authority's key and the root token.
    dir: PathBuf,
    /// Every node: its name, and its host's name or address if that differs.
    #[arg(value_name = "NAME[=HOST]", required = true)]
    nodes: Vec<Host>,
    /// Every relay of a site that is new or has changed.
    #[arg(long = "relay", value_name = "SITE/NAME[=HOST]")]
    relays: Vec<Relay>,
}

/// The machine of a node or a relay.
#[derive(Clone)]
struct Host {
    name: NodeName,
    host: String,
}

impl FromStr for Host {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, host) = text.split_once('=').unwrap_or((text, text));
        let is_host = !host.is_empty() && host.matches(':').count() != 1;
        ensure!(is_host, "give a host with no port: it will use {LINK_PORT} and {HTTP_PORT}");
        ensure!(!DIRECTORIES.contains(&name), "it cannot be called {name}, as a directory is");
        Ok(Self { name: name.parse()?, host: host.into() })
    }
}

impl Host {
    fn at(&self, port: u16) -> String {
        let Self { host, .. } = self;
        if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
    }

    /// What a new certificate in `tls` must name, unless the one that is there will do. The old
    /// names stay, since one may be a load balancer's.
    fn hosts_to_certify(&self, identity: &Identity, tls: &Path) -> Result<Option<Vec<String>>> {
        let host = self.host.parse().map_or(self.host.clone(), |ip: IpAddr| ip.to_string());
        if !tls.join(CERT_FILE).exists() {
            return Ok(Some(vec![host]));
        }
        let old = Credentials::load(tls)?;
        if old.identity() != identity {
            return Err(anyhow!("{} is {} already", self.name, old.identity()).context(BadInput));
        }
        let mut hosts = hosts_of(&old.certificate())?;
        if hosts.contains(&host) {
            return Ok(None);
        }
        warn(format_args!("{} gets a new certificate for {host}: copy it there", self.name));
        hosts.push(host);
        Ok(Some(hosts))
    }
}

pub(crate) fn run(Args { dir, nodes, relays }: Args, output: Output) -> Result<()> {
    let dir = std::path::absolute(dir).context(BadInput)?;
    write(&dir, &nodes, &relays).with_context(|| format!("cannot set up {}", dir.display()))?;
    let config = dir.join(OPERATOR_SETTINGS);
    let text = format!("Wrote {}. Your own settings are {}.", dir.display(), config.display());
    output.show(&json!({"dir": dir, "config": config}), text)
}

fn write(dir: &Path, nodes: &[Host], relays: &[Relay]) -> Result<()> {
    for kind in ["nodes", "relays", "servers", "upkeep"] {
        inforce_files::create_dir(&dir.join(kind))?;
    }
    issue_missing_certificates(dir, nodes, relays)?;
    for token in [ROOT_TOKEN, CHECKS_TOKEN].map(|file| dir.join(file)) {
        if !token.exists() {
            let [high, low]: [u128; 2] = rand::random();
            inforce_files::write(&token, format!("{high:032x}{low:032x}\n"))?;
        }
    }
    for (file, sample) in SETTINGS {
        name_nodes(&dir.join(file), sample, nodes)?;
    }
    sites::write(dir, relays)?;
    name_nodes(&dir.join(OPERATOR_SETTINGS), &operator_sample(dir), nodes)
}

fn issue_missing_certificates(dir: &Path, nodes: &[Host], relays: &[Relay]) -> Result<()> {
    let ca = dir.join("ca");
    let authority = if ca.exists() { Authority::open(&ca) } else { Authority::create(&ca) }?;
    let lifetime = Authority::DEFAULT_LIFETIME;
    if !dir.join("operator").join(CERT_FILE).exists() {
        authority.issue(&"admin.operator.inforce".parse()?, lifetime, &dir.join("operator"))?;
    }
    let mut members = Vec::from_iter(nodes.iter().map(|node| (node, Identity::Node(node.name))));
    for &Relay { site, ref host } in relays {
        members.push((host, Identity::Relay { name: host.name.as_str().parse()?, site }));
    }
    for (host, identity) in members {
        let tls = dir.join(host.name.as_str()).join("tls");
        ensure_one_site(&authority, &identity)?;
        if let Some(hosts) = host.hosts_to_certify(&identity, &tls)? {
            authority.issue_for_hosts(&identity, &hosts, lifetime, &tls)?;
        }
    }
    let trusted = fs::read(dir.join("operator").join(CA_FILE))?;
    Ok(inforce_files::write(&dir.join("upkeep").join(CA_FILE), trusted)?)
}

fn operator_sample(dir: &Path) -> String {
    let mut settings = DocumentMut::new();
    let paths = [
        ("ca", "ca"),
        ("tls", "operator"),
        ("ca-file", "operator/ca.pem"),
        ("token-file", ROOT_TOKEN),
    ];
    for (key, path) in paths {
        settings[key] = value(dir.join(path).display().to_string());
    }
    format!("{settings}peer = []\nurl = []\n")
}

/// Puts the nodes in each list of addresses that `file` has, or else that `sample` has.
fn name_nodes(file: &Path, sample: &str, nodes: &[Host]) -> Result<()> {
    let text = if file.exists() { fs::read_to_string(file)? } else { sample.to_owned() };
    let mut settings: DocumentMut = text.parse().with_context(|| file.display().to_string())?;
    let peers: Array = nodes.iter().map(|it| format!("{}={}", it.name, it.at(LINK_PORT))).collect();
    let urls: Array = nodes.iter().map(|it| format!("https://{}", it.at(HTTP_PORT))).collect();
    replace_lists(settings.as_table_mut(), &peers, &urls);
    Ok(inforce_files::write(file, settings.to_string())?)
}

fn replace_lists(table: &mut toml_edit::Table, peers: &Array, urls: &Array) {
    for (key, item) in table.iter_mut() {
        match (key.get(), item.as_table_mut()) {
            (_, Some(inner)) => replace_lists(inner, peers, urls),
            ("peer" | "node", None) => *item = value(peers.clone()),
            ("url", None) => *item = value(urls.clone()),
            _ => {}
        }
    }
}
