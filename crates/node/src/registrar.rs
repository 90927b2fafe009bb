//! Certifies a server's key, when it enrols and when it renews, once the log has recorded that.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use inforce_api::{Administration, Name};
use inforce_enrol::{MIN_INTERVAL, Reply, Request};
use inforce_link::{BACKDATED, Certificate, Identity, Issuer};
use inforce_log::WallClock;
use inforce_protocol::{CacheName, Member, Position};
use inforce_rights::{Act, Actor, Refusal};
use parking_lot::Mutex;
use rcgen::SubjectPublicKeyInfo;

use crate::read::StateReader;
use crate::write::{Proposal, Writer};

pub(crate) struct Registrar {
    reader: StateReader,
    writer: Arc<Writer>,
    lifetime: Duration,
    last_asked: Mutex<HashMap<CacheName, Instant>>,
}

impl Registrar {
    pub(crate) fn new(reader: StateReader, writer: Arc<Writer>, lifetime: Duration) -> Self {
        Self { reader, writer, lifetime, last_asked: Mutex::default() }
    }

    /// Answers the holder of `proof`, which is a token or an earlier certificate.
    pub(crate) async fn answer(&self, proof: &Certificate, request: &Request) -> Reply {
        self.certify(proof, request).await.map_or_else(|failure| failure, Reply::Issued)
    }

    async fn certify(&self, proof: &Certificate, request: &Request) -> Result<String, Reply> {
        // Revoking a certificate that the authority issued would not end those that came of it.
        let enrolled = proof.holder.server().zip(proof.generation);
        let (server, generation) = enrolled.ok_or_else(|| refused("this server never enrolled"))?;
        let leases = &self.writer.leases;
        // N4: until the first lease, the node may not even know how many clocks are a majority.
        check_clock(leases.is_granting().then_some(&leases.peers.wall_clock))?;
        if self.reader.is_rehearsal() {
            return Err(unavailable("this node holds a rehearsal"));
        }
        self.throttle(server)?;
        // First, so that no token is spent on a certificate that cannot be made.
        let key = SubjectPublicKeyInfo::from_der(&request.public_key).map_err(refused)?;
        let holder = Identity::Cache(server);
        let issuer = Issuer::of(&self.writer.credentials).map_err(unavailable)?;
        if let (Identity::Enrolling(_), Some(issued_at)) = (&proof.holder, proof.issued_at) {
            let all = self.reader.read(|it| it.enrolments.clone()).await.map_err(unavailable)?;
            let expiry_ms = all.expiry_ms(&holder.to_string(), issued_at);
            leases
                .admit_until(expiry_ms)
                .map_err(|_| unavailable("this token may have expired"))?;
        }
        // O3: after that read, this node knows of any scope that was set before the token.
        let is_scoped =
            proof.is_scoped || leases.membership().scopes.of(Member::Server(server)).is_some();
        let issuer = if is_scoped { issuer.of_scoped_servers() } else { issuer };
        let chain = issuer
            .sign(&holder, generation, proof.may_hold, &key, self.lifetime)
            .map_err(unavailable)?;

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

/// No member refuses a postdated certificate, which would outlast its lifetime and be renewed late.
/// Most of the clocks that are heard may be wrong, so this goes by the time that ends grants.
fn check_clock(clock: Option<&WallClock>) -> Result<(), Reply> {
    let witnessed_ms = clock.and_then(WallClock::witnessed_ms);
    let witnessed_ms = witnessed_ms
        .ok_or_else(|| unavailable("this node has yet to hear the time from a majority"))?;
    if Duration::from_millis(WallClock::local_ms().saturating_sub(witnessed_ms)) > BACKDATED {
        return Err(unavailable("this node's clock is over 1 day ahead of the others'"));
    }
    Ok(())
}

fn refused(why: impl ToString) -> Reply {
    Reply::Refused(why.to_string())
}

fn unavailable(why: impl ToString) -> Reply {
    Reply::Unavailable(why.to_string())
}

#[cfg(test)]
mod tests {
    use inforce_protocol::{Membership, NodeAddress, NodeName, Roster};

    use super::*;

    /// Whether one of `nodes` signs, having heard clocks that are so many days behind its own.
    fn signs(nodes: u64, days_behind: &[u64]) -> bool {
        let clock = WallClock::default();
        let roster = Roster((0..nodes).map(NodeName::from).collect());
        clock.follow(&Membership { roster, ..Membership::default() });
        for (peer, days) in (1_u64..).zip(days_behind) {
            clock.hear(peer.into(), WallClock::local_ms() - days * 86_400_000);
        }
        check_clock(Some(&clock)).is_ok()
    }

    #[test]
    fn a_node_signs_if_a_majoritys_clocks_have_reached_its_own() {
        assert!(signs(1, &[]) && signs(3, &[0]) && signs(3, &[0, 200]));
        assert!(signs(5, &[0, 0]) && signs(5, &[200, 0, 0]) && signs(5, &[200, 200, 0, 0]));
    }

    #[test]
    fn it_declines_while_it_hears_too_few() {
        assert!(!signs(3, &[]) && !signs(5, &[0]));
    }

    /// Its own clock may be right, but so may the one that is behind it.
    #[test]
    fn it_declines_if_only_a_minoritys_have() {
        assert!(!signs(3, &[10]) && !signs(3, &[10, 10]));
        assert!(!signs(5, &[0, 10]), "2 clocks of 5 that are ahead have outvoted the only other");
    }

    #[test]
    fn a_learner_of_two_declines_on_the_word_of_one_voter() {
        let member = |nth: u64| NodeAddress { name: nth.into(), address: String::new() };
        let clock = WallClock::of(3.into());
        clock.follow(&Membership {
            nodes: (0..5).map(member).collect(),
            roster: Roster((0..3).map(NodeName::from).collect()),
            ..Membership::default()
        });
        clock.hear(0.into(), WallClock::local_ms());
        assert!(check_clock(Some(&clock)).is_err(), "both may be ahead, as 2 clocks of 5");
        clock.hear(1.into(), WallClock::local_ms());
        assert!(check_clock(Some(&clock)).is_ok());
    }
}
