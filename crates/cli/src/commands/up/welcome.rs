//! What `up` tells a visitor, and the file that points their shell at the cluster.

use std::fs;
use std::path::Path;

use anyhow::Result;
use inforce_local::{ClusterFile, Fleet};

use super::demo;
use crate::output::{count, table};

const SHELL_FILE: &str = "env.sh";
/// Of the relays, and of the servers.
const SHOWN: usize = 8;

/// Names the binary, the cluster, its first node and its first server. It holds no secret.
pub(super) fn write_shell_file(fleet: &Fleet) -> Result<()> {
    let binaries = quote(&std::env::current_exe()?.with_file_name(""));
    let mut lines = vec![
        format!("export PATH={binaries}:\"$PATH\""),
        format!("export INFORCE_CLUSTER={}", quote(fleet.dir())),
        format!("NODE_URL={}", fleet.nodes()[0].url),
    ];
    if let Some(server) = fleet.servers().first() {
        lines.push(format!("export INFORCE_CACHE={}", quote(&server.cache)));
        lines.extend(server.url.as_ref().map(|url| format!("AGENT_URL={url}")));
        lines.extend(server.pid().map(|pid| format!("AGENT_PID={pid}")));
    }
    Ok(fs::write(fleet.dir().join(SHELL_FILE), lines.join("\n") + "\n")?)
}

/// The members, and what to try first.
pub(super) fn text(cluster: &ClusterFile, dir: &Path, is_demo: bool, console: &str) -> String {
    let others = cluster.relays.iter().take(SHOWN).chain(cluster.servers.iter().take(SHOWN));
    let members = cluster.nodes.iter().chain(others).map(|member| {
        let site = member.site.map(|site| format!(" ({site})")).unwrap_or_default();
        let pid = member.pid.unwrap_or_default().to_string();
        let cache = member.cache.as_ref().map(|cache| cache.display().to_string());
        [
            format!("{}{site}", member.name),
            pid,
            member.url.clone().unwrap_or_default(),
            cache.unwrap_or_default(),
        ]
    });
    let mut nodes = count(cluster.nodes.len(), "node");
    if !cluster.relays.is_empty() {
        nodes += &format!(", {}", count(cluster.relays.len(), "relay"));
    }
    let servers = cluster.servers.len();
    let (tour, again) = match is_demo {
        true => (format!("\n{}\n", demo::introduction(&quote(dir))), " --demo"),
        false => (tour(cluster, dir).unwrap_or_default(), ""),
    };
    let dir = quote(dir);
    format!(
        "{nodes} and {} are up. {dir}/cluster.json lists them all.\n\n{}\n{tour}\n\
         This link opens the console as root, so keep it to yourself:\n{console}\n\n\
         Ctrl-C stops them, and `inforce up --dir {dir}{again}` resumes them.",
        count(servers, "server"),
        table(["MEMBER", "PID", "URL", "CACHE"], members),
    )
}

fn tour(cluster: &ClusterFile, dir: &Path) -> Option<String> {
    let name = &cluster.servers.first()?.name;
    let shell_file = quote(&std::path::absolute(dir).ok()?.join(SHELL_FILE));
    Some(format!(
        "
Try this in another terminal:

  . {shell_file}

  inforce grant ana read ward/4     # returns once it is in force on every server
  inforce check ana read ward/4     # allow, from the shared memory of {name}
  inforce revoke ana read ward/4
  inforce check ana read ward/4     # deny: no check after that revoke can allow

Then freeze a server. The write waits out its lease, and it refuses rather than answer from the past:

  inforce grant ana read ward/4
  kill -STOP $AGENT_PID; inforce revoke ana read ward/4
  inforce check ana read ward/4     # refused
  inforce status
  kill -CONT $AGENT_PID; inforce check ana read ward/4 --wait 5s     # deny
"
    ))
}

/// Quotes for a POSIX shell, where that is needed.
fn quote(path: &Path) -> String {
    let word = path.display().to_string();
    let plain = |c: char| c.is_ascii_alphanumeric() || "/.-_=:".contains(c);
    if word.chars().all(plain) { word } else { format!("'{}'", word.replace('\'', r"'\''")) }
}
