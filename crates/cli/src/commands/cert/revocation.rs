//! `inforce cert revoke`, `revoke-relay` and `list`: ending certificates, and finding them.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow};
use inforce_api::client::Client;
use inforce_api::{Reason, RevokeCertificateRequest};
use inforce_link::{CRL_FILE, Certificate, Identity, Issued};
use inforce_protocol::{Position, RelayName};
use jiff::Timestamp;
use serde::Serialize;
use serde_json::json;

use super::hearing::{Revocation, Unheard};
use super::open;
use crate::connection::Connection;
use crate::failure::BadInput;
use crate::output::{Output, count, table};

#[derive(clap::Args)]
pub(crate) struct Revoke {
    /// The certificate.
    certificate: PathBuf,
    /// The authority's directory, to add the certificate to its revocation list.
    #[arg(long, value_name = "DIR")]
    ca: Option<PathBuf>,
    /// Members' directories to put that list in.
    #[arg(long, value_name = "TLS", num_args = 1.., requires = "ca")]
    publish: Vec<PathBuf>,
    /// Why, for the audit trail.
    #[arg(long)]
    reason: Option<Reason>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
pub(crate) struct RevokeRelay {
    /// The relay's name.
    #[arg(value_name = "NAME")]
    name: RelayName,
    /// The authority's directory, which lists the relay's certificates.
    #[arg(long, value_name = "DIR")]
    ca: PathBuf,
    /// Members' directories to put the authority's revocation list in.
    #[arg(long, value_name = "TLS", num_args = 1..)]
    publish: Vec<PathBuf>,
    /// Why, for the audit trail.
    #[arg(long)]
    reason: Option<Reason>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Listed {
    identity: String,
    id: String,
    expires_at: Timestamp,
    revoked: bool,
}

pub(super) async fn revoke(args: Revoke, output: Output) -> Result<ExitCode> {
    let Revoke { certificate: file, ca, publish, reason, connection } = args;
    let certificate = std::fs::read_to_string(&file).unwrap_or_default();
    let Certificate { id, holder, generation, .. } = Certificate::from_pem(&certificate)
        .ok_or_else(|| anyhow!("{} holds no certificate of a member", file.display()))
        .context(BadInput)?;
    let client =
        (connection.is_given() || ca.is_none()).then(|| connection.client()).transpose()?;
    let mut text = format!("revoked {holder}'s certificate {id}");
    // The authority's list cannot name what a node has issued.
    let ca = ca.filter(|_| generation.is_none() || client.is_none());
    let mut issued = Vec::new();
    if let Some(ca) = &ca {
        let authority = open(ca)?;
        authority.revoke(&file)?;
        publish.iter().try_for_each(|tls| authority.publish_revocations(tls))?;
        text += &format!("\nthe authority's new list went to {}", count(publish.len(), "member"));
        issued = authority.issued()?;
    }
    let published = if ca.is_some() { &publish[..] } else { &[] };
    let mut position = None;
    let unheard = match &client {
        Some(client) => {
            let position = *position.insert(record(client, certificate, reason).await?);
            text += &format!("\nin force at position {position}");
            let revocation = Revocation { holder: &holder, position, issued: &issued, published };
            revocation.unheard(client).await
        }
        None => Unheard::without_cluster(),
    };
    let list = ca.map(|ca| ca.join(CRL_FILE));
    let result =
        json!({"id": id.to_string(), "list": list, "published": published, "position": position});
    Ok(unheard.report(result, &text, output))
}

pub(super) async fn revoke_relay(args: RevokeRelay, output: Output) -> Result<ExitCode> {
    let RevokeRelay { name, ca, publish, reason, connection } = args;
    let client = connection.client()?;
    let authority = open(&ca)?;
    // Expired ones too, which a member whose clock is behind would accept. The newest comes first,
    // since it is the one that is likely to be in use.
    let issued = authority.issued()?;
    let own = Vec::from_iter(issued.iter().filter(
        |it| matches!(it.certificate.holder, Identity::Relay { name: it, .. } if it == name),
    ));
    let mut position = None;
    for Issued { pem, revoked, .. } in own.iter().rev() {
        if !revoked {
            authority.revoke_pem(pem)?;
        }
        position = Some(record(&client, pem.clone(), reason.clone()).await?);
    }
    let (position, newest) = position
        .zip(own.last())
        .ok_or_else(|| anyhow!("`inforce cert list` shows no relay {name}, so nothing was revoked"))
        .context(BadInput)?;
    publish.iter().try_for_each(|tls| authority.publish_revocations(tls))?;
    let holder = &newest.certificate.holder;
    let revocation = Revocation { holder, position, issued: &issued, published: &publish };
    let ids = Vec::from_iter(own.iter().map(|it| it.certificate.id.to_string()));
    let revoked = count(ids.len(), "certificate");
    let text = format!("revoked {revoked} of {name}, in force at position {position}");
    let result = json!({"ids": ids, "published": publish, "position": position});
    Ok(revocation.unheard(&client).await.report(result, &text, output))
}

async fn record(client: &Client, certificate: String, reason: Option<Reason>) -> Result<Position> {
    let reply = client.revoke_certificate(&RevokeCertificateRequest { certificate, reason }).await;
    Ok(reply.context("the log may not have the revocation; it is safe to repeat this")?.position)
}

pub(super) fn list(ca: &Path, output: Output) -> Result<()> {
    let listed = open(ca)?.issued()?.into_iter().map(|it| {
        Ok(Listed {
            identity: it.certificate.holder.to_string(),
            id: it.certificate.id.to_string(),
            expires_at: it.expires_at.try_into()?,
            revoked: it.revoked,
        })
    });
    let listed: Vec<Listed> = listed.collect::<Result<_>>()?;
    let rows = listed.iter().map(|it| {
        let state = match it.revoked {
            true => "revoked",
            false if it.expires_at < Timestamp::now() => "expired",
            false => "valid",
        };
        [it.identity.clone(), it.id.clone(), format!("{:.0}", it.expires_at), state.to_owned()]
    });
    output.show(&json!({"certificates": listed}), table(["HOLDER", "ID", "EXPIRES", "STATE"], rows))
}
