//! Enrols an agent with the token of its pod's Kubernetes service account.

use std::path::PathBuf;

use anyhow::{Context, Result};
use inforce_api::client::Client;
use inforce_enrol::Server;

use crate::connection::read;

/// How a pod proves itself to the nodes.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct ServiceAccount {
    /// Enrol, and renew, with this token of a Kubernetes service account, for the audience `inforce`.
    #[arg(long, value_name = "FILE", requires = "enrol_urls", conflicts_with = "enrol_token_file")]
    service_account_token_file: Option<PathBuf>,
    /// The nodes' API, which takes that token.
    #[arg(long = "enrol-url", value_name = "URL", value_delimiter = ',')]
    enrol_urls: Vec<String>,
    /// The authority of that API's certificate [default: the system's]
    #[arg(long, value_name = "FILE")]
    enrol_ca_file: Option<PathBuf>,
}

impl ServiceAccount {
    pub(crate) fn is_given(&self) -> bool {
        self.service_account_token_file.is_some()
    }

    /// Gets the server a new certificate. A pod enrols afresh each time, since the log remembers only
    /// the latest keys of a name that pods share, and since its account may have been struck off.
    pub(crate) async fn certify(&self, server: &Server) -> Result<()> {
        let Some(file) = &self.service_account_token_file else { return Ok(server.renew().await?) };
        let authority = self.enrol_ca_file.as_ref().map(read).transpose()?;
        let authority = authority.as_deref().map(str::as_bytes);
        let client = Client::with_authority(&self.enrol_urls, &read(file)?, authority)?;
        // The host's name is the pod's, so the server keeps its own name when it renews.
        let number = blake3::hash(&std::fs::read("/proc/sys/kernel/hostname")?).as_bytes()[0];
        let reply = client.account_token(number).await;
        let tokens = reply.context("cannot enrol with the service account's token")?.tokens;
        let token = tokens.into_values().next().context("the node sent no token")?;
        Ok(server.enrol(&token.parse()?).await?)
    }
}
