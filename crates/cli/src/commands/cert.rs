//! `inforce cert`: issuing, renewing and revoking the certificates of every kind of member.

pub(super) mod enrolment;
mod hearing;
mod revocation;
mod scope;

use std::fmt;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use inforce_link::{Authority, CERT_FILE, Credentials, Identity, MAY_HOLD, Placement, SCOPED_NAME};
use inforce_protocol::SiteName;
use jiff::Timestamp;
use serde::Serialize;
use serde_json::json;
use x509_parser::extensions::GeneralName;

use self::revocation::{Revoke, RevokeRelay};
use crate::failure::BadInput;
use crate::output::{Output, word};
use crate::runtime::block_on;

/// Issue, renew and revoke certificates, and enrol servers
///
/// Your own authority works as well. Give each member a directory with ca.pem, cert.pem and
/// key.pem, and optionally crl.pem. The certificate needs one DNS name NAME.node.inforce,
/// NAME.SITE.relay.inforce, NAME.cache.inforce or NAME.operator.inforce, and must allow client
/// authentication; a node's, a relay's and that of an agent that shares, server authentication too.
/// The further name holds.permitted.cache.inforce lets a server have holds, and
/// separate-host.witness.inforce says that a relay shares its host with no other of its site.
/// Running members notice changed files within 2 s.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Make a new certificate authority
    #[command(after_help = "Example:\n  inforce cert init --ca ca")]
    Init {
        /// The directory for its certificate and key. Keep it off the members' machines.
        #[arg(long, value_name = "DIR")]
        ca: PathBuf,
    },
    /// Make the credentials of a new member
    #[command(after_help = "Examples:
  inforce cert issue node node-1 --host node-1.example --ca ca --out tls/node-1
  inforce cert issue relay east-1 --site east --ca ca --out tls/east-1
  inforce cert issue cache web-17 --ca ca --out tls/web-17 --valid-for 90days")]
    Issue {
        /// What the member may do.
        role: Role,
        /// Its name: lowercase letters, digits and inner hyphens.
        name: String,
        /// For a relay, the site whose servers it serves.
        #[arg(long, value_name = "SITE", required_if_eq("role", "relay"))]
        site: Option<SiteName>,
        /// The directory to fill, which the member takes as --tls.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// A host name or IP address of the member, so that the certificate serves for https too.
        #[arg(long = "host", value_name = "HOST", value_delimiter = ',')]
        hosts: Vec<String>,
        /// For a cache or a relay: have it sent nothing until `inforce cert scope` says what it holds.
        #[arg(long)]
        scoped: bool,
        /// Let a cache have holds, for whose sessions a revocation waits.
        #[arg(long)]
        holds: bool,
        /// Give your word that no other relay of its site is on this one's physical host, so that it
        /// may witness the time for servers on virtual machines.
        #[arg(long, requires = "site")]
        separate_host: bool,
        #[command(flatten)]
        issuer: Issuer,
    },
    /// Replace members' keys and certificates; running members need no restart
    #[command(after_help = "Example:\n  inforce cert renew tls/* --ca ca")]
    Renew {
        /// The members' directories.
        #[arg(value_name = "TLS", required = true)]
        members: Vec<PathBuf>,
        #[command(flatten)]
        issuer: Issuer,
    },
    /// Revoke a certificate, which closes its links
    ///
    /// Given a cluster, this is an entry in its log, which every node and every cache acts on. It
    /// needs the right `operate`. Given --ca, the certificate goes on the authority's list, which
    /// works without a cluster and outlasts a restore.
    ///
    /// A member that is down or cut off accepts the certificate until it hears. The command waits 10 s
    /// for such members, and then names them and exits with 3, unless --publish has given them the list.
    #[command(after_help = "Examples:
  inforce cert revoke tls/web-17/cert.pem --reason stolen --ca ca --cluster demo
  inforce cert revoke tls/node-3/cert.pem --ca ca --publish tls/node-1 tls/node-2")]
    Revoke(Box<Revoke>),
    /// Revoke every certificate that a relay has had, in the log and on the authority's list
    #[command(after_help = "Example:
  inforce cert revoke-relay east-1 --reason stolen --ca ca --cluster demo")]
    RevokeRelay(Box<RevokeRelay>),
    /// List the certificates that the authority has issued. Those of enrolled servers are not among them
    #[command(after_help = "Example:\n  inforce cert list --ca ca")]
    List {
        /// The authority's directory.
        #[arg(long, value_name = "DIR")]
        ca: PathBuf,
    },
    #[command(flatten)]
    Enrolment(Box<enrolment::Command>),
    /// Say which stores some servers hold. They are sent no others, and answer for no others
    ///
    /// A running server loads its state afresh. Lock-outs reach it whatever its scope.
    #[command(after_help = "Examples:
  inforce cert scope cafe-1 cafe-2 --stores cafe,menu --cluster demo
  inforce cert scope cafe-1 --everything --cluster demo")]
    Scope(Box<scope::Args>),
    /// Say whose credentials a directory holds, and until when
    #[command(after_help = "Example:\n  inforce cert show tls/node-1")]
    Show {
        /// The member's directory.
        tls: PathBuf,
    },
}

#[derive(Clone, Copy, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Role {
    /// Keep the log, grant leases and vouch.
    Node,
    /// Pass changes and leases on to the servers of one site.
    Relay,
    /// Read the grants and hold leases, under its own name only.
    Cache,
    /// Create and repair the cluster.
    Operator,
}

#[derive(clap::Args)]
pub(crate) struct Issuer {
    /// The authority's directory.
    #[arg(long, value_name = "DIR")]
    ca: PathBuf,
    /// How long the certificate lasts.
    #[arg(long, value_name = "TIME", default_value = "365days")]
    #[arg(value_parser = humantime::parse_duration)]
    valid_for: Duration,
}

/// What a member's directory holds.
#[derive(Serialize)]
pub(super) struct Summary {
    pub(super) identity: String,
    pub(super) expires_at: Timestamp,
}

pub(crate) fn run(command: Command, output: Output) -> Result<ExitCode> {
    let done = match command {
        Command::Init { ca } => {
            Authority::create(&ca)?;
            output.show(&json!({"ca": ca}), format!("made an authority in {}", ca.display()))
        }
        Command::Issue {
            role,
            name,
            site,
            out,
            mut hosts,
            scoped,
            holds,
            separate_host,
            issuer,
        } => {
            if holds && !matches!(role, Role::Cache) {
                return Err(anyhow!("only a cache can have holds").context(BadInput));
            }
            hosts.extend(scoped.then(|| SCOPED_NAME.to_owned()));
            hosts.extend(holds.then(|| MAY_HOLD.to_owned()));
            hosts.extend(Placement::Separate.dns_name().filter(|_| separate_host).map(Into::into));
            issuer.issue(&identity(role, &name, site).context(BadInput)?, &hosts, &out, output)
        }
        Command::Renew { members, issuer } => members.iter().try_for_each(|tls| {
            let old = Credentials::load(tls)?;
            let mut hosts = hosts_of(&old.certificate())?;
            hosts.extend(old.may_hold().then(|| MAY_HOLD.to_owned()));
            issuer.issue(old.identity(), &hosts, tls, output)
        }),
        Command::Revoke(args) => return block_on(revocation::revoke(*args, output)),
        Command::RevokeRelay(args) => return block_on(revocation::revoke_relay(*args, output)),
        Command::List { ca } => revocation::list(&ca, output),
        Command::Enrolment(command) => return block_on(enrolment::run(*command, output)),
        Command::Scope(args) => block_on(scope::run(*args, output)),
        Command::Show { tls } => show(&tls, output),
    };
    done.map(|()| ExitCode::SUCCESS)
}

fn identity(role: Role, name: &str, site: Option<SiteName>) -> Result<Identity> {
    match (role, site) {
        (Role::Relay, Some(site)) => Ok(Identity::Relay { name: name.parse()?, site }),
        (_, None) => Ok(format!("{name}.{}.inforce", word(role)).parse()?),
        (_, Some(_)) => {
            Err(anyhow!("only a relay's certificate names a site: give a server's to its agent"))
        }
    }
}

impl Issuer {
    fn issue(
        &self,
        identity: &Identity,
        hosts: &[String],
        tls: &Path,
        output: Output,
    ) -> Result<()> {
        let authority = open(&self.ca)?;
        ensure_one_site(&authority, identity)?;
        authority.issue_for_hosts(identity, hosts, self.valid_for, tls)?;
        show(tls, output)
    }
}

/// `status`, the metrics and `revoke-relay` know a relay by its name alone.
pub(super) fn ensure_one_site(authority: &Authority, identity: &Identity) -> Result<()> {
    let &Identity::Relay { name, site } = identity else { return Ok(()) };
    for issued in authority.issued()?.iter().filter(|it| !it.revoked) {
        if let Identity::Relay { name: other, site: elsewhere } = issued.certificate.holder
            && (other == name && elsewhere != site)
        {
            let advice = "choose another name, or run `inforce cert revoke-relay` first";
            return Err(
                anyhow!("the site {elsewhere} has a relay {name}: {advice}").context(BadInput)
            );
        }
    }
    Ok(())
}

/// The names in a certificate that a renewal keeps, besides its identity.
pub(super) fn hosts_of(der: &[u8]) -> Result<Vec<String>> {
    let (_, certificate) = x509_parser::parse_x509_certificate(der)?;
    let names = certificate.subject_alternative_name()?.into_iter();
    let hosts = names.flat_map(|it| &it.value.general_names).filter_map(|name| match *name {
        GeneralName::DNSName(host) => {
            let is_statement = host == SCOPED_NAME || Placement::named(host).is_some();
            (is_statement || !host.ends_with(".inforce")).then(|| host.to_owned())
        }
        GeneralName::IPAddress(bytes) => {
            let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            Some(v4.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    });
    Ok(hosts.collect())
}

fn open(ca: &Path) -> Result<Authority> {
    Authority::open(ca).context("cannot open the authority; `inforce cert init` makes one")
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
