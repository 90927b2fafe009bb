//! The tokens and keys that servers may trade for a certificate, whichever node is asked.
//!
//! A signature is not enough. Whoever had stolen one node's issuer would trade what it signs for
//! another node's certificate, and so outlast the issuer's revocation.

use imbl::OrdMap;
use inforce_api::{Administration, unix_ms};
use inforce_enrol::Token;
use inforce_link::Identity;
use inforce_protocol::{CacheName, Position};
use inforce_rights::{Act, Actor, Credential, Refusal};
use serde::{Deserialize, Serialize};

use super::{At, Edition};

/// About 80 bytes each, in every snapshot.
const MAX_SPENT: usize = 100_000;

/// About as much again. Beyond these, the tenth that has been idle for longest must enrol anew.
const MAX_SERVERS: usize = 100_000;

/// Machines may share a name, and each has its own token and key.
const MAX_EACH: usize = 64;

const DAY_MS: u64 = 86_400_000;

/// A day longer than any token lasts, for a node whose clock is behind.
const KEPT_MS: u64 = Token::MAX_LIFETIME.as_millis() as u64 + DAY_MS;

/// The tokens that servers may enrol with, and the keys that they have enrolled.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Enrolments {
    /// For each token's id, the key that it was spent on, and when.
    spent: OrdMap<String, (String, u64)>,
    /// By the DNS name in their certificates.
    servers: OrdMap<String, Enrolled>,
    /// Whoever may have issued an unused token.
    #[serde(skip)]
    issuers: Vec<Issuer>,
}

#[derive(Clone)]
struct Issuer {
    actor: Actor,
    /// By then all their tokens have expired.
    until_ms: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Enrolled {
    /// Oldest first, as are the keys that tokens were spent on.
    unused: Vec<Invitation>,
    keys: Vec<String>,
    active_ms: u64,
}

/// What the log knows of a token that it has yet to see.
#[derive(Clone, Serialize, Deserialize)]
struct Invitation {
    by: Actor,
    /// The entry that issued it, which the token names too.
    position: Position,
    issued_ms: u64,
    expires_ms: u64,
}

impl Invitation {
    /// All of one person's sign-ins end together, and so count as one issuer.
    fn issuer(&self) -> Actor {
        let credential = match self.by.credential {
            Credential::Provider { .. } => Credential::Provider { expires_unix_ms: u64::MAX },
            other => other,
        };
        Actor { name: self.by.name.clone(), credential }
    }

    fn add_issuer_to(&self, issuers: &mut Vec<Issuer>) {
        let actor = self.issuer();
        match issuers.iter_mut().find(|it| it.actor == actor) {
            Some(known) => known.until_ms = known.until_ms.max(self.expires_ms),
            None => issuers.push(Issuer { actor, until_ms: self.expires_ms }),
        }
    }
}

impl Enrolments {
    /// Does its part of an act that its actor had the right to.
    pub(crate) fn note(&mut self, act: &Act, At { position, unix_ms: issued_ms, edition, .. }: At) {
        // Any token may have been used or ended in what a restore lacks.
        if matches!(act.action, Administration::Restore {}) && edition >= Edition::Third {
            self.end(|_| true);
        }
        // Or a stolen issuer could sign these keys into the name's next generation.
        if let Administration::RevokeServer { server } = act.action {
            self.servers.remove(&Identity::Cache(server).to_string());
        }
        if let Administration::IssueEnrolmentTokens { servers, expires_at } = &act.action {
            let by = act.actor.clone();
            let expires_ms = unix_ms(*expires_at);
            let invitation = Invitation { by, position, issued_ms, expires_ms };
            for &server in servers {
                self.invite(Identity::Cache(server).to_string(), invitation.clone());
            }
        }
    }

    fn invite(&mut self, server: String, invitation: Invitation) {
        if self.servers.len() == MAX_SERVERS {
            let mut all = Vec::from_iter(std::mem::take(&mut self.servers));
            all.sort_by_key(|(_, it)| it.active_ms);
            self.servers = all.into_iter().skip(MAX_SERVERS / 10).collect();
        }
        invitation.add_issuer_to(&mut self.issuers);
        let server = self.servers.entry(server).or_default();
        server.active_ms = invitation.issued_ms;
        server.unused.retain(|it| it.expires_ms > invitation.issued_ms);
        push_bounded(&mut server.unused, invitation);
    }

    /// Ends for good the tokens that would still work at `now_ms`, unless their issuer `may_operate`.
    pub(crate) fn end_unless(&mut self, now_ms: u64, may_operate: impl Fn(&Actor) -> bool) {
        let live = self.issuers.iter().filter(|it| now_ms < it.until_ms).map(|it| &it.actor);
        let lost = Vec::from_iter(live.filter(|it| !may_operate(it)).cloned());
        if !lost.is_empty() {
            self.end(|it| now_ms < it.expires_ms && lost.contains(&it.issuer()));
        }
    }

    /// Whether the API token `id` has issued an unused token that still works at `now_ms`.
    pub(crate) fn rely_on(&self, id: Position, now_ms: u64) -> bool {
        let mut unused = self.servers.values().flat_map(|it| &it.unused);
        // The list of issuers only saves the search: it is shorter on a node that has restarted.
        self.issuers.iter().any(|it| it.actor.credential == Credential::Token(id))
            && unused.any(|it| it.by.credential == Credential::Token(id) && now_ms < it.expires_ms)
    }

    fn end(&mut self, is_ended: impl Fn(&Invitation) -> bool) {
        let servers = self.servers.clone();
        for (name, _) in servers.iter().filter(|(_, it)| it.unused.iter().any(&is_ended)) {
            self.servers[name].unused.retain(|it| !is_ended(it));
        }
        self.index_issuers();
    }

    /// Finds the issuers anew, since no snapshot lists them.
    pub(crate) fn index_issuers(&mut self) {
        self.issuers.clear();
        let unused = self.servers.values().flat_map(|it| &it.unused);
        unused.for_each(|it| it.add_issuer_to(&mut self.issuers));
    }

    /// The servers that have enrolled a key, and have not been revoked by name since.
    pub fn servers(&self) -> impl Iterator<Item = CacheName> {
        let enrolled = self.servers.iter().filter(|(_, it)| !it.keys.is_empty());
        enrolled.filter_map(|(name, _)| name.parse::<Identity>().ok()?.server())
    }

    /// When the unused token expires that was issued for `server` at that position, if there is one.
    pub fn expiry_ms(&self, server: &str, issued_at: Position) -> Option<u64> {
        let unused = &self.servers.get(server)?.unused;
        unused.iter().find(|it| it.position == issued_at).map(|it| it.expires_ms)
    }

    /// `may_operate` judges whoever issued a token by their rights now, and their credential as of then.
    ///
    /// The same key again is a server that lost the reply. A certificate for that key is of no use
    /// to anybody else. It must still be a key of this very server, since an issuer chooses ids.
    pub(crate) fn spend(
        &mut self,
        server: &str,
        (token, issued_at): (&str, Position),
        key: &str,
        now_ms: u64,
        may_operate: impl Fn(&Actor, u64) -> bool,
    ) -> Result<(), Refusal> {
        if let Some((first, _)) = self.spent.get(token) {
            let why = "this token has been used already. If not by you, revoke the server";
            (first == key).then_some(()).ok_or_else(|| Refusal::Invalid(why.to_owned()))?;
            return self.renew(server, key, now_ms);
        }
        let is_valid = |it: &Invitation| {
            it.position == issued_at && now_ms < it.expires_ms && may_operate(&it.by, it.issued_ms)
        };
        let found = self.servers.get_mut(server);
        let found = found.and_then(|it| Some((it.unused.iter().position(is_valid)?, it)));
        let (place, server) =
            found.ok_or_else(|| unknown("unused token from a current operator"))?;
        // Only when full, since to a clock that is ahead every token looks expired.
        if self.spent.len() == MAX_SPENT {
            let spent = std::mem::take(&mut self.spent).into_iter();
            self.spent = spent.filter(|(_, (_, spent_ms))| spent_ms + KEPT_MS > now_ms).collect();
        }
        if self.spent.len() == MAX_SPENT {
            return Err(Refusal::Invalid(format!("{MAX_SPENT} enrolments in 8 days are the most")));
        }
        self.spent.insert(token.to_owned(), (key.to_owned(), now_ms));
        server.unused.remove(place);
        push_bounded(&mut server.keys, key.to_owned());
        Ok(())
    }

    pub(crate) fn renew(&mut self, server: &str, key: &str, now_ms: u64) -> Result<(), Refusal> {
        let server = self.servers.get_mut(server).filter(|it| it.keys.iter().any(|it| it == key));
        server.ok_or_else(|| unknown("such key"))?.active_ms = now_ms;
        Ok(())
    }
}

fn push_bounded<T>(list: &mut Vec<T>, newest: T) {
    if list.len() == MAX_EACH {
        list.remove(0);
    }
    list.push(newest);
}

fn unknown(what: &str) -> Refusal {
    Refusal::Invalid(format!("the log knows of no {what} for this server: enrol with a new token"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn invitation(issued_ms: u64) -> Invitation {
        Invitation {
            by: Actor::root(),
            position: Position(issued_ms),
            issued_ms,
            expires_ms: issued_ms + 1,
        }
    }

    #[test]
    fn a_full_list_forgets_only_tokens_that_have_expired() {
        let mut all = Enrolments::default();
        let mut spend = |token: &str, key: &str, now_ms: u64| {
            all.invite("web".into(), invitation(now_ms));
            all.spend("web", (token, Position(now_ms)), key, now_ms, |_, _| true)
        };
        for token in 0..MAX_SPENT as u64 {
            spend(&token.to_string(), "first", token).unwrap();
        }
        spend("new", "first", KEPT_MS - 1).unwrap_err();
        spend("new", "first", KEPT_MS).unwrap();
        spend("1", "second", KEPT_MS).unwrap_err();
        spend("1", "first", KEPT_MS).unwrap();
    }

    #[test]
    fn a_token_that_has_ended_cannot_take_the_place_of_a_valid_one() {
        let mut all = Enrolments::default();
        let may_operate = |_: &Actor, issued_ms| issued_ms == 1;
        all.invite("web".into(), Invitation { expires_ms: 9, ..invitation(0) });
        all.spend("web", ("ended", Position(0)), "thief", 0, may_operate).unwrap_err();
        all.invite("web".into(), invitation(1));
        all.spend("web", ("ended", Position(0)), "thief", 1, may_operate).unwrap_err();
        all.spend("web", ("valid", Position(1)), "server", 1, may_operate).unwrap();
    }

    #[test]
    fn a_spent_token_serves_no_other_name_and_nothing_outlasts_its_servers_revocation() {
        let mut all = Enrolments::default();
        let web = "web.cache.inforce";
        let token = ("spent", Position(0));
        all.invite(web.into(), invitation(0));
        all.invite(web.into(), invitation(0));
        all.spend(web, token, "key", 0, |_, _| true).unwrap();
        all.spend(web, token, "key", 0, |_, _| true).unwrap();
        all.spend("ghost.cache.inforce", token, "key", 0, |_, _| true).unwrap_err();

        let revoke = Administration::RevokeServer { server: "web".parse().unwrap() };
        all.note(
            &Act::new(Actor::root(), revoke, None),
            At { position: Position(1), unix_ms: 0, lead_ms: 0, edition: crate::Edition::CURRENT },
        );
        all.spend(web, token, "key", 0, |_, _| true).unwrap_err();
        all.spend(web, ("unused", Position(0)), "key", 0, |_, _| true).unwrap_err();
        all.renew(web, "key", 0).unwrap_err();
    }

    #[test]
    fn expired_tokens_stay_so_and_a_server_that_renews_outlasts_idle_ones() {
        let mut all = Enrolments::default();
        all.invite("web".into(), invitation(0));
        all.spend("web", ("late", Position(0)), "key", 1, |_, _| true).unwrap_err();
        all.invite("web".into(), invitation(2));
        all.spend("web", ("second", Position(2)), "key", 2, |_, _| true).unwrap();
        all.spend("web", ("forged", Position(2)), "other", 2, |_, _| true).unwrap_err();
        for now_ms in 3..2 * MAX_SERVERS as u64 {
            all.invite(now_ms.to_string(), invitation(now_ms));
            all.renew("web", "key", now_ms).unwrap();
        }
        assert!(all.servers.len() <= MAX_SERVERS);
    }
}
