//! `inforce cert tokens`, `enrol` and `revoke-server`: servers that get their own certificates.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use inforce_api::{EnrolmentRequest, MAX_SERVERS, Reason, RevokeServerRequest, ScopeRequest};
use inforce_enrol::{Server, Token};
use inforce_link::Identity;
use inforce_protocol::{CacheName, NodeAddress};
use serde_json::json;

use super::hearing::Revocation;
use super::scope::ScopeFlags;
use crate::connection::{Connection, read};
use crate::failure::BadInput;
use crate::output::{Output, count};
use crate::times::When;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Make one-time tokens, with which servers get and renew their own certificates
    ///
    /// Give each server its own file, as the agent's --enrol-token-file. Until it is used, a token
    /// is as secret as a key.
    #[command(
        after_help = "Example:\n  inforce cert tokens web-{1..1200} --out tokens --cluster demo"
    )]
    Tokens(Tokens),
    /// Enrol this server, or renew its certificate now. An agent does both by itself
    #[command(after_help = "Example:
  inforce cert enrol --tls tls --enrol-token-file web-17.token --node node-1=10.0.0.1:7400")]
    Enrol(Enrol),
    /// Revoke every certificate and token that a server has; with a new token it can enrol again
    #[command(after_help = "Example:
  inforce cert revoke-server web-17 --reason stolen --cluster demo")]
    RevokeServer(RevokeServer),
}

#[derive(clap::Args)]
pub(crate) struct Tokens {
    /// The servers' names: lowercase letters, digits and inner hyphens.
    #[arg(value_name = "NAME", required = true)]
    names: Vec<CacheName>,
    /// The directory for the tokens, which go into NAME.token.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// When they stop working: after a time such as 2h, or at one in RFC 3339. At most 7 days.
    #[arg(long, value_name = "WHEN", default_value = "24h")]
    expires: When,
    #[command(flatten)]
    scope: ScopeFlags,
    /// Let these servers have holds, for whose sessions a revocation waits.
    #[arg(long)]
    holds: bool,
    /// Why, for the audit trail.
    #[arg(long)]
    reason: Option<Reason>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
pub(crate) struct Enrol {
    /// The server's credentials, or where they are to be.
    #[arg(long, value_name = "DIR")]
    tls: PathBuf,
    #[command(flatten)]
    nodes: Nodes,
}

/// How a server reaches the nodes, and first proves itself to them.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct Nodes {
    /// A node. The log names any that are left out.
    #[arg(long = "node", value_name = "NAME=ADDR", value_delimiter = ',', required = true)]
    nodes: Vec<NodeAddress>,
    /// Dial a node at another address than its own.
    #[arg(long = "route", value_name = "NAME=ADDR", value_delimiter = ',')]
    routes: Vec<NodeAddress>,
    /// A token from `inforce cert tokens`. It is read only while --tls holds no certificate.
    #[arg(long, value_name = "FILE")]
    enrol_token_file: Option<PathBuf>,
}

#[derive(clap::Args)]
pub(crate) struct RevokeServer {
    /// The server's name.
    #[arg(value_name = "NAME")]
    server: CacheName,
    /// Revoke it even if it has not asked for a lease lately.
    #[arg(long)]
    allow_unknown: bool,
    /// Why, for the audit trail.
    #[arg(long)]
    reason: Option<Reason>,
    #[command(flatten)]
    connection: Connection,
}

impl Nodes {
    /// The server whose credentials are in `tls`, and the token to enrol it with, if it needs one.
    pub(crate) fn server(self, tls: &Path) -> Result<(Server, Option<Token>)> {
        let server = Server { tls: tls.to_owned(), nodes: self.nodes, routes: self.routes };
        let file = self.enrol_token_file.filter(|_| !server.has_certificate());
        let token = file.map(|file| anyhow::Ok(read(&file)?.parse()?)).transpose();
        Ok((server, token.context(BadInput)?))
    }
}

pub(super) async fn run(command: Command, output: Output) -> Result<ExitCode> {
    match command {
        Command::Tokens(args) => tokens(args, output).await?,
        Command::Enrol(Enrol { tls, nodes }) => {
            match nodes.server(&tls)? {
                (server, Some(token)) => server.enrol(&token).await?,
                (server, None) => server.renew().await?,
            }
            super::show(&tls, output)?;
        }
        Command::RevokeServer(args) => return revoke_server(args, output).await,
    }
    Ok(ExitCode::SUCCESS)
}

async fn revoke_server(args: RevokeServer, output: Output) -> Result<ExitCode> {
    let RevokeServer { server, allow_unknown, reason, connection } = args;
    let client = connection.client()?;
    // Whoever misspells a name must not believe that a stolen key is locked out.
    ensure!(
        allow_unknown || client.status().await?.caches.iter().any(|it| it.name == server),
        "`inforce status` lists no server {server}, so nothing was revoked. If it is only off, or \
         has yet to enrol, add --allow-unknown"
    );
    let reply = client.revoke_server(&RevokeServerRequest { server, reason }).await?;
    let position = reply.position;
    let holder = &Identity::Cache(server);
    let revocation = Revocation { holder, position, issued: &[], published: &[] };
    let text = format!("revoked {server}, in force at position {position}");
    Ok(revocation.unheard(&client).await.report(reply, &text, output))
}

async fn tokens(args: Tokens, output: Output) -> Result<()> {
    let Tokens { names, out, expires, scope, holds, reason, connection } = args;
    let scope = scope.spec();
    let client = connection.client()?;
    let expires_at = expires.ahead(&client).await?;
    let unwritable = || format!("cannot write to {}", out.display());
    inforce_files::create_dir(&out).with_context(unwritable)?;
    for servers in names.chunks(MAX_SERVERS).map(<[_]>::to_vec) {
        // First, so that no token is ever good for more. Without one, any earlier scope stays.
        if scope.is_some() {
            let request = ScopeRequest::new(servers.clone(), scope.clone());
            client.set_scope(&ScopeRequest { reason: reason.clone(), ..request }).await?;
        }
        let request = EnrolmentRequest { servers, expires_at, holds, reason: reason.clone() };
        for (name, token) in client.enrolment_tokens(&request).await?.tokens {
            let file = out.join(format!("{name}.token"));
            inforce_files::write(&file, token + "\n").with_context(unwritable)?;
        }
    }
    let made = count(names.len(), "token");
    let text = format!("wrote {made} to {}, valid until {expires_at:.0}", out.display());
    output.show(&json!({"tokens": names.len(), "out": out, "expires_at": expires_at}), text)
}
