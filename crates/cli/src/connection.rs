//! The flags that say which cluster a command talks to, and as whom.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::CommandFactory;
use inforce_api::client::Client;
use inforce_api::{AT_REHEARSAL, AT_RETIRED};
use inforce_link::{CA_FILE, CRL_FILE};
use inforce_local::ClusterFile;

use crate::failure::BadInput;
use crate::output::warn;
use crate::settings::urls_on_file;
use crate::startup::start_again;

/// A token is never a flag, since any user of the machine can read a command line.
const TOKEN_VARIABLE: &str = "INFORCE_TOKEN";

/// How often a service looks whether its config file names other nodes.
const SETTINGS_POLL: Duration = Duration::from_secs(2);

/// How to reach the HTTP API.
///
/// There is no default cluster: a revocation that succeeds on the wrong one looks just like success.
#[derive(clap::Args)]
#[command(next_help_heading = "Reaching the cluster", about = None, long_about = None)]
pub(crate) struct Connection {
    /// A directory made by `inforce up`, which supplies the URLs and the token.
    #[arg(long, value_name = "DIR")]
    pub(crate) cluster: Option<PathBuf>,
    /// A node's HTTP API. Name several, and the command fails over between them.
    #[arg(long = "url", value_name = "URL", value_delimiter = ',')]
    urls: Vec<String>,
    /// A file that holds your bearer token, unless INFORCE_TOKEN does.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Trust only these certificate authorities for https, instead of the system's. A crl.pem beside
    /// a ca.pem counts too.
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// Give up on a call after this long, retries included.
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Let a rehearsal take the change, although no server follows it.
    #[arg(long, conflicts_with = "at_retired")]
    at_rehearsal: bool,
    /// Let retired nodes give out what they hold, although a restore has replaced it.
    #[arg(long)]
    at_retired: bool,
    /// What `token_file` held. It may be a pipe, and some commands need two clients.
    #[arg(skip)]
    token_from_file: OnceLock<String>,
}

impl Connection {
    /// Whether any flag names a cluster.
    pub(crate) fn is_given(&self) -> bool {
        self.cluster.is_some() || !self.urls.is_empty()
    }

    /// The contents of `cluster.json`, if `--cluster` was given.
    pub(crate) fn cluster_file(&self) -> Result<Option<ClusterFile>> {
        self.cluster.as_deref().map(ClusterFile::read).transpose()
    }

    /// A client of the cluster.
    pub(crate) fn client(&self) -> Result<Client> {
        self.configure().context(BadInput)
    }

    /// Has this process, which runs `subcommand`, start again once the config file that gave it its nodes
    /// names others. It would otherwise outlive them all.
    pub(crate) fn follow_config_file(&self, subcommand: &'static str) {
        let grammar: clap::Command = crate::Cli::command();
        let Some(urls) = urls_on_file(&grammar, subcommand).filter(|it| *it == self.urls) else {
            return;
        };
        tokio::spawn(async move {
            while urls_on_file(&grammar, subcommand).is_none_or(|it| it == urls) {
                tokio::time::sleep(SETTINGS_POLL).await;
            }
            warn(format_args!("starting again, since the config file names other nodes"));
            warn(format_args!("warning: cannot start again: {}", start_again()));
        });
    }

    fn configure(&self) -> Result<Client> {
        if !self.is_given() {
            bail!("say which cluster: --cluster DIR from `inforce up`, or --url and --token-file");
        }
        let cluster = self.cluster_file()?;
        let urls = cluster.as_ref().map_or(Ok(self.urls.clone()), |it| self.urls_within(it))?;
        let token = match (&self.token_file, self.token_from_file.get()) {
            (_, Some(token)) => token.clone(),
            (Some(file), None) => {
                let token = read(file)?;
                self.token_from_file.get_or_init(|| token).clone()
            }
            (None, None) => std::env::var(TOKEN_VARIABLE)
                .ok()
                .or(cluster.map(|cluster| cluster.token))
                .context("give a token, with --token-file or INFORCE_TOKEN")?,
        };
        let authority = self.ca_file.as_ref().map(read_authority).transpose()?;
        let client = Client::with_authority(urls, &token, authority.as_deref().map(str::as_bytes))?;
        let client = match (self.at_rehearsal, self.at_retired) {
            (true, _) => client.at(AT_REHEARSAL),
            (_, true) => client.at(AT_RETIRED),
            _ => client,
        };
        Ok(client.with_timeout(self.timeout))
    }

    /// Either may come from a forgotten variable, so neither is allowed to overrule the other.
    fn urls_within(&self, cluster: &ClusterFile) -> Result<Vec<String>> {
        let all: Vec<String> = cluster.nodes.iter().filter_map(|node| node.url.clone()).collect();
        if let Some(stranger) = self.urls.iter().find(|url| !all.contains(url)) {
            bail!(
                "--url {stranger} is no node of --cluster: look at your variables and config file"
            );
        }
        Ok(if self.urls.is_empty() { all } else { self.urls.clone() })
    }
}

/// The authorities in `file`. In a member's directory, their revocation list follows them.
pub(crate) fn read_authority(file: &PathBuf) -> Result<String> {
    let list =
        Some(file.with_file_name(CRL_FILE)).filter(|it| file.ends_with(CA_FILE) && it.exists());
    Ok(read(file)? + "\n" + &list.as_ref().map(read).transpose()?.unwrap_or_default())
}

pub(crate) fn read(path: &PathBuf) -> Result<String> {
    inforce_files::read_text(path).with_context(|| format!("cannot read {}", path.display()))
}
