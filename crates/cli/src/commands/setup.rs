//! `inforce setup`: the keys and settings of a deployment, laid out as its machines want them.

mod hosts;
mod sites;

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};
use inforce_link::{Authority, CA_FILE, CERT_FILE, Credentials, Identity, Placement};
use inforce_protocol::NodeName;
use serde_json::json;
use toml_edit::{Array, DocumentMut, value};

use self::hosts::Answer;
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
  inforce setup cluster node-{1..5} --relay=east/east-{1..3} --separate-hosts east=yes")]
pub(crate) struct Args {
    /// Where to write. It will hold the authority's key and the root token.
    dir: PathBuf,
    /// Every node: its name, and its host's name or address if that differs.
    #[arg(value_name = "NAME[=HOST]", required = true)]
    nodes: Vec<Host>,
    /// Every relay of a site that is new or has changed.
    #[arg(long = "relay", value_name = "SITE/NAME[=HOST]")]
    relays: Vec<Relay>,
    /// Whether each relay of a site has a physical host to itself. A new site needs an answer.
    ///
    /// With a yes, checks on that site's virtual machines ask two of its relays for the time, and do
    /// not cross the line to the nodes. They can then be stale if a server and two of those relays are
    /// ever paused together.
    #[arg(long, value_name = "SITE=yes|no")]
    separate_hosts: Vec<Answer>,
}

/// The machine of a node or a relay.
#[derive(Clone, PartialEq)]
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

    fn tls(&self, dir: &Path) -> PathBuf {
        dir.join(self.name.as_str()).join("tls")
    }

    /// What a new certificate in `tls` must name, unless the one that is there will do. The old
    /// names stay, since one may be a load balancer's.
    fn hosts_to_certify(
        &self,
        identity: &Identity,
        tls: &Path,
        is_separate: Option<bool>,
    ) -> Result<Option<Vec<String>>> {
        let statement = Placement::Separate.dns_name().filter(|_| is_separate == Some(true));
        let host = self.host.parse().map_or(self.host.clone(), |ip: IpAddr| ip.to_string());
        if !tls.join(CERT_FILE).exists() {
            return Ok(Some([host].into_iter().chain(statement.map(Into::into)).collect()));
        }
        let old = Credentials::load(tls)?;
        if old.identity() != identity {
            return Err(anyhow!("{} is {} already", self.name, old.identity()).context(BadInput));
        }
        let mut hosts = hosts_of(&old.certificate())?;
        if is_separate.is_some_and(|it| it != (old.placement() == Placement::Separate)) {
            hosts.retain(|it| Placement::named(it).is_none());
            hosts.extend(statement.map(Into::into));
            warn(format_args!(
                "{} gets a new certificate: copy it there, and restart it",
                self.name
            ));
        } else if hosts.contains(&host) {
            return Ok(None);
        }
        if !hosts.contains(&host) {
            warn(format_args!("{} gets a new certificate for {host}: copy it there", self.name));
            hosts.push(host);
        }
        Ok(Some(hosts))
    }
}

pub(crate) fn run(Args { dir, nodes, relays, separate_hosts }: Args, output: Output) -> Result<()> {
    let dir = std::path::absolute(dir).context(BadInput)?;
    let failure = || format!("cannot set up {}", dir.display());
    let known = sites::known(&dir).with_context(failure)?;
    let stated = hosts::settle(&dir, &known, &relays, &separate_hosts).context(BadInput)?;
    write(&dir, &nodes, &stated).with_context(failure)?;
    let config = dir.join(OPERATOR_SETTINGS);
    let text = format!("Wrote {}. Your own settings are {}.", dir.display(), config.display());
    output.show(&json!({"dir": dir, "config": config}), text)
}

fn write(dir: &Path, nodes: &[Host], relays: &[(Relay, Option<bool>)]) -> Result<()> {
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
    sites::write(dir, relays.iter().map(|(relay, _)| relay))?;
    name_nodes(&dir.join(OPERATOR_SETTINGS), &operator_sample(dir), nodes)
}

fn issue_missing_certificates(
    dir: &Path,
    nodes: &[Host],
    relays: &[(Relay, Option<bool>)],
) -> Result<()> {
    let ca = dir.join("ca");
    let authority = if ca.exists() { Authority::open(&ca) } else { Authority::create(&ca) }?;
    let lifetime = Authority::DEFAULT_LIFETIME;
    if !dir.join("operator").join(CERT_FILE).exists() {
        authority.issue(&"admin.operator.inforce".parse()?, lifetime, &dir.join("operator"))?;
    }
    let mut members =
        Vec::from_iter(nodes.iter().map(|node| (node, Identity::Node(node.name), None)));
    for &(Relay { site, ref host }, is_separate) in relays {
        members.push((
            host,
            Identity::Relay { name: host.name.as_str().parse()?, site },
            is_separate,
        ));
    }
    for (host, identity, is_separate) in members {
        let tls = host.tls(dir);
        ensure_one_site(&authority, &identity)?;
        if let Some(hosts) = host.hosts_to_certify(&identity, &tls, is_separate)? {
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
