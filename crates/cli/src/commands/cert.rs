//! `inforce cert`: issuing, renewing and revoking the certificates of nodes, caches and operators.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use inforce_link::{Authority, CERT_FILE, CRL_FILE, Credentials, Identity};
use jiff::Timestamp;
use serde::Serialize;
use serde_json::json;

use crate::failure::BadInput;
use crate::output::{Output, word};

/// Issue, renew and revoke certificates
///
/// Your own authority works as well. Give each member a folder with ca.pem, cert.pem and key.pem,
/// and optionally crl.pem. The certificate needs one DNS name NAME.node.inforce,
/// NAME.cache.inforce or NAME.operator.inforce, and must allow client authentication; a node's, and
/// that of an agent that shares, server authentication too. Running members notice changed files
/// within two seconds.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Make a new certificate authority
    #[command(after_help = "Example:\n  inforce cert init --ca ca")]
    Init {
        /// The folder for its certificate and key. Keep it off the members' machines.
        #[arg(long, value_name = "DIR")]
        ca: PathBuf,
    },
    /// Make the credentials of a new member
    #[command(after_help = "Examples:
  inforce cert issue node node-1 --ca ca --out tls/node-1
  inforce cert issue cache web-17 --ca ca --out tls/web-17 --valid-for 90days")]
    Issue {
        /// What the member may do.
        role: Role,
        /// Its name: lowercase letters, digits and inner hyphens.
        name: String,
        /// The folder to fill, which the member takes as --tls.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        #[command(flatten)]
        issuer: Issuer,
    },
    /// Replace members' keys and certificates; running members need no restart
    #[command(after_help = "Example:\n  inforce cert renew tls/* --ca ca")]
    Renew {
        /// The members' folders.
        #[arg(value_name = "TLS", required = true)]
        members: Vec<PathBuf>,
        #[command(flatten)]
        issuer: Issuer,
    },
    /// Revoke a certificate; members that are given the new list drop its links
    #[command(after_help = "Example:
  inforce cert revoke tls/web-17/cert.pem --ca ca --publish tls/node-*")]
    Revoke {
        /// The certificate.
        certificate: PathBuf,
        /// The authority's folder.
        #[arg(long, value_name = "DIR")]
        ca: PathBuf,
        /// Members' folders to put the new revocation list in.
        #[arg(long, value_name = "TLS", num_args = 1..)]
        publish: Vec<PathBuf>,
    },
    /// Say whose credentials a folder holds, and until when
    #[command(after_help = "Example:\n  inforce cert show tls/node-1")]
    Show {
        /// The member's folder.
        tls: PathBuf,
    },
}

#[derive(Clone, Copy, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Role {
    /// Keep the log, grant leases and vouch.
    Node,
    /// Read the grants and hold leases, under its own name only.
    Cache,
    /// Create and repair the cluster.
    Operator,
}

#[derive(clap::Args)]
pub(crate) struct Issuer {
    /// The authority's folder.
    #[arg(long, value_name = "DIR")]
    ca: PathBuf,
    /// How long the certificate lasts.
    #[arg(long, value_name = "TIME", default_value = "365days")]
    #[arg(value_parser = humantime::parse_duration)]
    valid_for: Duration,
}

/// What a member's folder holds.
#[derive(Serialize)]
pub(super) struct Summary {
    pub(super) identity: String,
    pub(super) expires_at: Timestamp,
}

pub(crate) fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Init { ca } => {
            Authority::create(&ca)?;
            output.show(&json!({"ca": ca}), format!("made an authority in {}", ca.display()))
        }
        Command::Issue { role, name, out, issuer } => {
            let identity = format!("{name}.{}.inforce", word(role)).parse::<Identity>();
            issuer.issue(&identity.context(BadInput)?, &out, output)
        }
        Command::Renew { members, issuer } => members
            .iter()
            .try_for_each(|tls| issuer.issue(Credentials::load(tls)?.identity(), tls, output)),
        Command::Revoke { certificate, ca, publish } => revoke(&certificate, &ca, &publish, output),
        Command::Show { tls } => show(&tls, output),
    }
}

impl Issuer {
    fn issue(&self, identity: &Identity, tls: &Path, output: Output) -> Result<()> {
        open(&self.ca)?.issue(identity, self.valid_for, tls)?;
        show(tls, output)
    }
}

fn open(ca: &Path) -> Result<Authority> {
    Authority::open(ca).context("cannot open the authority; `inforce cert init` makes one")
}

fn revoke(certificate: &Path, ca: &Path, publish: &[PathBuf], output: Output) -> Result<()> {
    let authority = open(ca)?;
    authority.revoke(certificate)?;
    publish.iter().try_for_each(|tls| authority.publish_revocations(tls))?;
    let list = ca.join(CRL_FILE);
    let text = format!(
        "revoked, on the {} members given the new list. Copy {} into the folder of every other \
         node and, if this was a node's certificate, of every cache.",
        publish.len(),
        list.display()
    );
    output.show(&json!({"list": list, "published": publish}), text)
}

fn show(tls: &Path, output: Output) -> Result<()> {
    let summary = Summary::of(tls)?;
    output.show(&summary, &summary)
}

impl Summary {
    pub(super) fn of(tls: &Path) -> Result<Self> {
        let identity = Credentials::load(tls)?.identity().to_string();
        let (_, pem) = x509_parser::pem::parse_x509_pem(&std::fs::read(tls.join(CERT_FILE))?)?;
        let expires_at = Timestamp::from_second(pem.parse_x509()?.validity.not_after.timestamp())?;
        Ok(Self { identity, expires_at })
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, valid until {}", self.identity, self.expires_at)
    }
}
