//! The administrators at one position. It is part of the log's state, so it reads no clock.

use std::collections::{BTreeMap, VecDeque};

use inforce_api::{
    Administration, Administrator, ApiToken, Name, Reason, RequestId, Rights, RightsChange,
    Timestamp, unix_ms,
};
use inforce_ledger::{Ledger, Request};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::{Actor, Credential, EXPIRY_ACTOR, Need, Presented, ROOT_ACTOR, Refusal, scope};

const MAX_ADMINISTRATORS: usize = 10_000;
const MAX_TOKENS: usize = 10_000;
const MAX_TOKEN_DAYS: u64 = 366;
const DAY_MS: u64 = 86_400_000;

/// Rights change rarely, so this many ids reach back much further than any retry.
const IDS_KEPT: usize = 10_000;

static EVERY_RIGHT: Rights =
    Rights { read: true, change: true, change_under: Vec::new(), operate: true, provision: true };

/// The administrators, and the hashes of their tokens.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Register {
    rights: BTreeMap<Name, Rights>,
    tokens: BTreeMap<Position, Issued>,
    attempts: VecDeque<Attempt>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Issued {
    to: Name,
    hash: [u8; 32],
    expires_at: Timestamp,
}

#[derive(Clone, Serialize, Deserialize)]
struct Attempt {
    id: [u8; 32],
    deed: [u8; 32],
    result: Result<Position, Refusal>,
}

/// A request that is about the service itself, as the log holds it. It needs `operate`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Act {
    /// Who asks.
    pub actor: Actor,
    /// The client's id, if doing this twice could do harm.
    pub id: Option<RequestId>,
    /// Why.
    pub reason: Option<Reason>,
    /// What.
    pub deed: Administration,
    /// The hash of the secret, if the deed is to issue a token.
    pub secret_hash: Option<[u8; 32]>,
}

/// An act that was not refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Done {
    /// It took effect at its own position.
    Now,
    /// It had taken effect already, under the same id, at this position.
    Before(Position),
}

impl Register {
    /// Whom a token was issued to, if it was.
    pub fn identify(&self, token: &Presented) -> Result<Actor, Refusal> {
        // `Hash` compares in constant time.
        let issued = self.tokens.get(&token.id).filter(|issued| token.hash == issued.hash);
        let name = issued.ok_or(Refusal::BadToken)?.to.clone();
        Ok(Actor { name, credential: Credential::Token(token.id) })
    }

    /// The rights of `actor` when the time is `now_ms`, provided that they meet `need`.
    pub fn admit(&self, actor: &Actor, need: Need, now_ms: u64) -> Result<&Rights, Refusal> {
        let rights = self.rights_of(&actor.name, actor.credential, now_ms)?;
        need.check(rights).map(|()| rights)
    }

    fn rights_of(
        &self,
        name: &str,
        credential: Credential,
        now_ms: u64,
    ) -> Result<&Rights, Refusal> {
        let expires_ms = match credential {
            Credential::Root => return Ok(&EVERY_RIGHT),
            Credential::Token(id) => self.tokens.get(&id).map_or(0, |it| unix_ms(it.expires_at)),
            Credential::Provider { expires_unix_ms } => expires_unix_ms,
        };
        if expires_ms <= now_ms {
            return Err(Refusal::BadToken);
        }
        self.rights.get(name).ok_or_else(|| Refusal::Stranger(name.to_owned()))
    }

    /// Whether its actor, proved by `credential`, may make this write, to the state just before it.
    pub fn admit_write(
        &self,
        credential: Credential,
        request: &Request<'_>,
        ledger: &Ledger,
        now_ms: u64,
    ) -> Result<(), Refusal> {
        let rights = self.rights_of(request.actor, credential, now_ms)?;
        Need::Change.check(rights)?;
        if rights.change { Ok(()) } else { scope::check(request, &rights.change_under, ledger) }
    }

    /// Everyone but root, by name.
    pub fn administrators(&self) -> Vec<Administrator> {
        self.rights.iter().map(|(name, rights)| self.describe(name, rights)).collect()
    }

    /// One administrator with their tokens.
    pub fn describe(&self, name: &Name, rights: &Rights) -> Administrator {
        let theirs = self.tokens.iter().filter(|(_, issued)| issued.to == *name);
        let tokens = theirs.map(|(&id, issued)| ApiToken { id, expires_at: issued.expires_at });
        Administrator { name: name.clone(), rights: rights.clone(), tokens: tokens.collect() }
    }

    /// Judges and applies an act that the leader appended when its wall clock read `now_ms`.
    pub fn apply(&mut self, position: Position, now_ms: u64, act: &Act) -> Result<Done, Refusal> {
        self.admit(&act.actor, Need::Operate, now_ms)?;
        let Some(id) = &act.id else {
            return self.perform(position, now_ms, act).map(|()| Done::Now);
        };
        let (id, deed) = (digest(id), digest(&act.deed));
        match self.attempts.iter().find(|attempt| attempt.id == id) {
            Some(first) if first.deed != deed => return Err(Refusal::IdReused),
            Some(first) => return first.result.clone().map(Done::Before),
            None => {}
        }
        let result = self.perform(position, now_ms, act).map(|()| position);
        if self.attempts.len() == IDS_KEPT {
            self.attempts.pop_front();
        }
        self.attempts.push_back(Attempt { id, deed, result: result.clone() });
        result.map(|_| Done::Now)
    }

    fn perform(&mut self, position: Position, now_ms: u64, act: &Act) -> Result<(), Refusal> {
        match &act.deed {
            Administration::Rights(change) => self.change(change),
            Administration::IssueToken { name, expires_at } => {
                let hash = act.secret_hash.ok_or_else(|| invalid("a token needs a secret"))?;
                self.issue(
                    position,
                    now_ms,
                    Issued { to: name.clone(), hash, expires_at: *expires_at },
                )
            }
            Administration::Trim { before } if unix_ms(*before) > now_ms => {
                Err(invalid("`before` is in the future"))
            }
            Administration::Trim { .. } | Administration::Roster(_) | Administration::Backup {} => {
                Ok(())
            }
        }
    }

    fn change(&mut self, change: &RightsChange) -> Result<(), Refusal> {
        match change {
            RightsChange::Appoint { name, rights } => {
                if [ROOT_ACTOR, EXPIRY_ACTOR].contains(&name.as_str()) {
                    return Err(invalid(format!("the name {name:?} is reserved")));
                }
                if self.rights.len() == MAX_ADMINISTRATORS && !self.rights.contains_key(name) {
                    return Err(invalid(format!(
                        "{MAX_ADMINISTRATORS} administrators are the most"
                    )));
                }
                self.rights.insert(name.clone(), rights.clone());
            }
            // A misspelt name is an error: its sender must not believe that someone is locked out.
            RightsChange::Dismiss { name } => {
                self.rights.remove(name).ok_or_else(|| no_such("administrator"))?;
                self.tokens.retain(|_, issued| issued.to != *name);
            }
            RightsChange::RevokeToken { name, id } => {
                self.tokens.get(id).filter(|it| it.to == *name).ok_or_else(|| no_such("token"))?;
                self.tokens.remove(id);
            }
        }
        Ok(())
    }

    fn issue(&mut self, id: Position, now_ms: u64, token: Issued) -> Result<(), Refusal> {
        if !self.rights.contains_key(&token.to) {
            return Err(no_such("administrator"));
        }
        if !(now_ms + 1..=now_ms + MAX_TOKEN_DAYS * DAY_MS).contains(&unix_ms(token.expires_at)) {
            return Err(invalid(format!(
                "a token must expire within {MAX_TOKEN_DAYS} days from now"
            )));
        }
        self.tokens.retain(|_, issued| unix_ms(issued.expires_at) > now_ms);
        if self.tokens.len() == MAX_TOKENS {
            return Err(invalid(format!("{MAX_TOKENS} tokens are the most: revoke some")));
        }
        self.tokens.insert(id, token);
        Ok(())
    }
}

fn digest(value: &impl Serialize) -> [u8; 32] {
    blake3::hash(&postcard::to_stdvec(value).expect("an act is plain data")).into()
}

fn invalid(why: impl Into<String>) -> Refusal {
    Refusal::Invalid(why.into())
}

fn no_such(what: &str) -> Refusal {
    Refusal::NoSuch(what.to_owned())
}
