//! The tokens and keys that servers may trade for a certificate, whichever node is asked.
//!
//! A signature is not enough. Whoever had stolen one node's issuer would trade what it signs for
//! another node's certificate, and so outlast the issuer's revocation.

use imbl::OrdMap;
use inforce_api::{Administration, unix_ms};
use inforce_enrol::Token;
use inforce_link::Identity;
use inforce_rights::{Act, Refusal};
use serde::{Deserialize, Serialize};

/// About 80 bytes each, in every snapshot.
const MAX_SPENT: usize = 100_000;

/// About as much again. Beyond these, the tenth that has been idle for longest must enrol anew.
const MAX_SERVERS: usize = 100_000;

/// Machines may share a name, and each has its own key.
const KEYS_EACH: usize = 64;

const DAY_MS: u64 = 86_400_000;

/// A day longer than any token lasts, for a node whose clock is behind.
const KEPT_MS: u64 = Token::MAX_LIFETIME.as_millis() as u64 + DAY_MS;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Enrolments {
    /// For each token's id, the key that it was spent on, and when.
    spent: OrdMap<String, (String, u64)>,
    /// By the DNS name in their certificates.
    servers: OrdMap<String, Enrolled>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Enrolled {
    /// Issued and not yet spent, and when the last of them expires.
    tokens: u32,
    tokens_expire_ms: u64,
    /// Those that its tokens were spent on, oldest first.
    keys: Vec<String>,
    active_ms: u64,
}

impl Enrolments {
    /// Does its part of an act that its actor had the right to.
    pub(crate) fn apply(&mut self, act: &Act, now_ms: u64) -> Result<(), Refusal> {
        match &act.action {
            Administration::IssueEnrolmentTokens { servers, expires_at } => {
                for &server in servers {
                    self.invite(Identity::Cache(server).to_string(), unix_ms(*expires_at), now_ms);
                }
                Ok(())
            }
            Administration::Enrol { token, key, .. } => {
                self.spend(&act.actor.name, token, key, now_ms)
            }
            Administration::RenewCertificate { key, .. } => {
                self.renew(&act.actor.name, key, now_ms)
            }
            _ => Ok(()),
        }
    }

    fn invite(&mut self, server: String, expires_ms: u64, now_ms: u64) {
        if self.servers.len() == MAX_SERVERS {
            let mut all = Vec::from_iter(std::mem::take(&mut self.servers));
            all.sort_by_key(|(_, it)| it.active_ms);
            self.servers = all.into_iter().skip(MAX_SERVERS / 10).collect();
        }
        let server = self.servers.entry(server).or_default();
        server.tokens = server.unspent(now_ms).saturating_add(1);
        server.tokens_expire_ms = expires_ms.max(server.tokens_expire_ms);
        server.active_ms = now_ms;
    }

    /// The same key again is a server that lost the reply. A certificate for that key is of no use
    /// to anybody else.
    fn spend(&mut self, server: &str, token: &str, key: &str, now_ms: u64) -> Result<(), Refusal> {
        if let Some((first, _)) = self.spent.get(token) {
            let why = "this token has been used already. If not by you, revoke the server";
            return (first == key).then_some(()).ok_or_else(|| Refusal::Invalid(why.to_owned()));
        }
        let server = self.servers.get_mut(server).filter(|it| it.unspent(now_ms) > 0);
        let server = server.ok_or_else(|| unknown("unused token"))?;
        // Only when full, since to a clock that is ahead every token looks expired.
        if self.spent.len() == MAX_SPENT {
            let spent = std::mem::take(&mut self.spent).into_iter();
            self.spent = spent.filter(|(_, (_, spent_ms))| spent_ms + KEPT_MS > now_ms).collect();
        }
        if self.spent.len() == MAX_SPENT {
            return Err(Refusal::Invalid(format!("{MAX_SPENT} enrolments in 8 days are the most")));
        }
        self.spent.insert(token.to_owned(), (key.to_owned(), now_ms));
        if server.keys.len() == KEYS_EACH {
            server.keys.remove(0);
        }
        server.keys.push(key.to_owned());
        server.tokens -= 1;
        Ok(())
    }

    fn renew(&mut self, server: &str, key: &str, now_ms: u64) -> Result<(), Refusal> {
        let server = self.servers.get_mut(server).filter(|it| it.keys.iter().any(|it| it == key));
        server.ok_or_else(|| unknown("such key"))?.active_ms = now_ms;
        Ok(())
    }
}

impl Enrolled {
    fn unspent(&self, now_ms: u64) -> u32 {
        if now_ms < self.tokens_expire_ms { self.tokens } else { 0 }
    }
}

fn unknown(what: &str) -> Refusal {
    Refusal::Invalid(format!("the log knows of no {what} for this server: enrol with a new token"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_list_forgets_only_tokens_that_have_expired() {
        let mut all = Enrolments::default();
        let mut spend = |token: &str, key: &str, now_ms: u64| {
            all.invite("web".into(), u64::MAX, now_ms);
            all.spend("web", token, key, now_ms)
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
    fn expired_tokens_stay_so_and_a_server_that_renews_outlasts_idle_ones() {
        let mut all = Enrolments::default();
        all.invite("web".into(), 1, 0);
        all.spend("web", "late", "key", 1).unwrap_err();
        all.invite("web".into(), 9, 2);
        all.spend("web", "second", "key", 2).unwrap();
        all.spend("web", "forged", "other", 2).unwrap_err();
        for now_ms in 3..2 * MAX_SERVERS as u64 {
            all.invite(now_ms.to_string(), 0, now_ms);
            all.renew("web", "key", now_ms).unwrap();
        }
        assert!(all.servers.len() <= MAX_SERVERS);
    }
}
