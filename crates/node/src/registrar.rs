//! Certifies a server's key, when it enrols and when it renews, once the log has recorded that.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_api::{Administration, Name};
use inforce_enrol::{Reply, Request};
use inforce_link::{BACKDATED, Certificate, Identity, Issuer};
use inforce_log::WallClock;
use inforce_protocol::{CacheName, Position};
use inforce_rights::{Act, Actor, Refusal};
use parking_lot::Mutex;
use rcgen::SubjectPublicKeyInfo;

use crate::write::{Proposal, Writer};

/// Each request is an entry in the audit trail, which a hostile server must not be able to flood.
const MIN_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Registrar {
    writer: Arc<Writer>,
    lifetime: Duration,
    last_asked: Mutex<HashMap<CacheName, Instant>>,
}

impl Registrar {
    pub(crate) fn new(writer: Arc<Writer>, lifetime: Duration) -> Self {
        Self { writer, lifetime, last_asked: Mutex::default() }
    }

    /// Answers the holder of `proof`, which is a token or an earlier certificate.
    pub(crate) async fn answer(&self, proof: &Certificate, request: &Request) -> Reply {
        self.certify(proof, request).await.map_or_else(|failure| failure, Reply::Issued)
    }

    async fn certify(&self, proof: &Certificate, request: &Request) -> Result<String, Reply> {
        // Revoking a certificate that the authority issued would not end those that came of it.
        let enrolled = proof.holder.server().zip(proof.generation);
        let (server, generation) = enrolled.ok_or_else(|| refused("this server never enrolled"))?;
        self.check_clock()?;
        self.throttle(server)?;
        // First, so that no token is spent on a certificate that cannot be made.
        let key = SubjectPublicKeyInfo::from_der(&request.public_key).map_err(refused)?;
        let holder = Identity::Cache(server);
        let issuer = Issuer::of(&self.writer.credentials);
        let signed = issuer.and_then(|it| it.sign(&holder, generation, &key, self.lifetime));
        let chain = signed.map_err(unavailable)?;

        let actor =
            Actor { name: Name::new(holder.to_string()).map_err(refused)?, ..Actor::root() };
        let action = self.action(proof, request);
        let act = Act::new(actor, action, None);
        let written =
            self.writer.write(Proposal::limited_act(&self.writer, act, None), |_| ()).await;
        match written.map_err(unavailable)?.0 {
            Ok(_) => Ok(chain),
            Err(held @ Refusal::Held) => Err(unavailable(held)),
            Err(refusal) => Err(refused(refusal)),
        }
    }

    fn action(&self, proof: &Certificate, request: &Request) -> Administration {
        let key = blake3::hash(&request.public_key).to_hex()[..32].to_owned();
        let issuer = self.writer.name.to_string();
        match proof.holder {
            Identity::Enrolling(_) => {
                // No entry is at position 0, so the log refuses a token that names none.
                let issued_at = proof.issued_at.unwrap_or(Position::ZERO);
                Administration::Enrol { token: proof.id.to_string(), key, issuer, issued_at }
            }
            _ => Administration::RenewCertificate { key, issuer },
        }
    }

    /// No member refuses a postdated certificate, which would outlast `lifetime` and be renewed late.
    fn check_clock(&self) -> Result<(), Reply> {
        let agreed_ms = self.writer.leases.wall_clock.unix_ms();
        let ahead = Duration::from_millis(WallClock::local_ms().saturating_sub(agreed_ms));
        if ahead > BACKDATED {
            return Err(unavailable("this node's clock is over 1 day ahead of the others'"));
        }
        Ok(())
    }

    fn throttle(&self, server: CacheName) -> Result<(), Reply> {
        let mut last_asked = self.last_asked.lock();
        last_asked.retain(|_, at| at.elapsed() < MIN_INTERVAL);
        if last_asked.contains_key(&server) {
            return Err(unavailable("this server has only just asked"));
        }
        last_asked.insert(server, Instant::now());
        Ok(())
    }
}

fn refused(why: impl ToString) -> Reply {
    Reply::Refused(why.to_string())
}

fn unavailable(why: impl ToString) -> Reply {
    Reply::Unavailable(why.to_string())
}
