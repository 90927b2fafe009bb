//! A server's side of enrolment: it makes its key, and asks the nodes to certify that.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use inforce_link::{
    CA_FILE, CERT_FILE, Credentials, CredentialsError, Dialer, KEY_FILE, LinkError, NodeAddress,
    Purpose, new_key,
};
use rand::seq::SliceRandom;
use rcgen::{KeyPair, PublicKeyData};

use crate::{MIN_INTERVAL, Reply, Request, Token};

/// Longer than a node waits for an entry to be in force.
const REPLY_TIMEOUT: Duration = Duration::from_secs(15);

/// Outlasts an election, and a node's start.
const PATIENCE: Duration = Duration::from_secs(30);

/// Why a server has no new certificate.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The log has turned the request down.
    #[error("the cluster gives no certificate: {0}")]
    Refused(String),
    /// What went wrong with each node. It is safe to try again, with the same token too.
    #[error("no node gave a certificate: {}", .0.join("; "))]
    Unanswered(Vec<String>),
    /// The directory could not be read or written.
    #[error("cannot keep the credentials: {0}")]
    Io(#[from] io::Error),
    /// The token's certificate, or the server's, is unusable.
    #[error(transparent)]
    Credentials(#[from] CredentialsError),
    /// The key could not be made or read.
    #[error("cannot use the server's key: {0}")]
    Key(#[from] rcgen::Error),
}

/// A server's directory of credentials, and how it reaches the nodes.
#[derive(Clone, Debug)]
pub struct Server {
    /// Where its key and certificate are, or are to be.
    pub tls: PathBuf,
    /// The nodes to ask.
    pub nodes: Vec<NodeAddress>,
    /// Addresses to use instead of theirs.
    pub routes: Vec<NodeAddress>,
}

impl Server {
    /// Whether it has a certificate, from anywhere.
    pub fn has_certificate(&self) -> bool {
        self.tls.join(CERT_FILE).exists()
    }

    /// Trades `token` for a certificate. The key is on disk before any node hears of it, so after
    /// a crash or a lost reply this asks for the same again, which the log allows.
    pub async fn enrol(&self, token: &Token) -> Result<(), Error> {
        let _only_one = inforce_files::lock_dir(&self.tls)?;
        if !self.tls.join(KEY_FILE).exists() {
            inforce_files::write(&self.tls.join(KEY_FILE), new_key()?.serialize_pem())?;
        }
        inforce_files::write(&self.tls.join(CA_FILE), &token.authorities)?;
        let unpacked = tempfile::tempdir_in(&self.tls)?;
        token.unpack(unpacked.path())?;
        self.certify(unpacked.path()).await
    }

    /// Replaces the certificate. The key stays, so one file changes, and no crash can tear the pair.
    pub async fn renew(&self) -> Result<(), Error> {
        self.certify(&self.tls).await
    }

    async fn certify(&self, proof: &Path) -> Result<(), Error> {
        let key = KeyPair::from_pem(&fs::read_to_string(self.tls.join(KEY_FILE))?)?;
        let request = Request { public_key: key.subject_public_key_info() };
        let dialer = Dialer::new(Credentials::load(proof)?, self.routes.clone());
        let chain = self.ask_nodes(&dialer, &request).await?;
        Ok(inforce_files::write(&self.tls.join(CERT_FILE), chain)?)
    }

    async fn ask_nodes(&self, dialer: &Dialer, request: &Request) -> Result<String, Error> {
        let started = Instant::now();
        let mut nodes = self.nodes.clone();
        // So that no one node's issuer has signed for the whole fleet.
        nodes.shuffle(&mut rand::rng());
        loop {
            let mut failures = Vec::new();
            let mut may_pass = false;
            for (nth, node) in nodes.iter().enumerate() {
                let mut reply = ask(dialer, node, request).await;
                if let Ok(Reply::Issued(chain)) = &reply {
                    let others_first = nodes[nth + 1..].iter().chain(&nodes[..=nth]);
                    reply = self.try_out(chain, others_first).await?.and(reply);
                }
                may_pass |= !reply.as_ref().is_err_and(is_rejection);
                match reply.unwrap_or_else(|error| Reply::Unavailable(error.to_string())) {
                    Reply::Issued(chain) => return Ok(chain),
                    Reply::Refused(why) => return Err(Error::Refused(why)),
                    Reply::Unavailable(why) => failures.push(format!("{}: {why}", node.name)),
                }
            }
            if !may_pass || started.elapsed() > PATIENCE {
                return Err(Error::Unanswered(failures));
            }
            // Any sooner, a node would say only that it has just been asked, and hide its reason.
            tokio::time::sleep(MIN_INTERVAL).await;
        }
    }

    /// What the first of `judges` that answers says to `chain`. A server that kept a certificate
    /// which others reject, as from a node whose clock is months behind, could not even renew it.
    async fn try_out(
        &self,
        chain: &str,
        judges: impl Iterator<Item = &NodeAddress>,
    ) -> Result<Result<(), LinkError>, Error> {
        let trial = tempfile::tempdir_in(&self.tls)?;
        for file in [CA_FILE, KEY_FILE] {
            fs::copy(self.tls.join(file), trial.path().join(file))?;
        }
        fs::write(trial.path().join(CERT_FILE), chain)?;
        let dialer = Dialer::new(Credentials::load(trial.path())?, self.routes.clone());
        let mut verdict = Err(LinkError::TimedOut);
        for judge in judges {
            verdict = dialer.dial(judge, Purpose::Enrol).await.map(drop);
            if verdict.as_ref().err().is_none_or(is_rejection) {
                break;
            }
        }
        Ok(verdict)
    }
}

/// Trying again will not help.
fn is_rejection(error: &LinkError) -> bool {
    matches!(error, LinkError::Revoked | LinkError::Tls(_))
}

async fn ask(dialer: &Dialer, node: &NodeAddress, request: &Request) -> Result<Reply, LinkError> {
    let mut link = dialer.dial(node, Purpose::Enrol).await?;
    link.send(request).await?;
    link.receive_within(REPLY_TIMEOUT).await
}
