//! The administrators, their rights and their tokens at one position. This is replicated state, so
//! the code reads no clock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use inforce_api::{
    Administration, ApiToken, Name, Reason, RequestId, Rights, RightsChange, StoppedProvider,
    Timestamp, unix_ms,
};
use inforce_ledger::{Ledger, Request};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::{
    Actor, Attempts, Credential, EXPIRY_ACTOR, Need, Presented, ROOT_ACTOR, Refusal, ReviewList,
    scope,
};

const MAX_ADMINISTRATORS: usize = 10_000;
const MAX_TOKENS: usize = 10_000;
const MAX_TOKEN_DAYS: u64 = 366;
const MAX_ISSUERS: usize = 8;
const MAX_GONE: usize = 64;
const MAX_FORMER_TOKENS: usize = 8;
const DAY_MS: u64 = 86_400_000;

static EVERY_RIGHT: Rights = Rights {
    read: true,
    change: true,
    change_under: Vec::new(),
    operate: true,
    provision: true,
    own_stores: Vec::new(),
};

/// The administrators, and the hashes of their tokens.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Administrators {
    /// Every act clones the administrators, and one administrator's scopes can take 100 kB.
    rights: BTreeMap<Name, Arc<Rights>>,
    tokens: BTreeMap<Position, Issued>,
    /// For each holder of `provision`, the token that was revoked while it had no other, until it is
    /// issued another.
    lost_tokens: BTreeMap<Name, Position>,
    /// For each holder of `provision`, the hashes of the newest tokens that are gone, since it may
    /// still be sending one.
    former_tokens: BTreeMap<Name, BTreeMap<Position, [u8; 32]>>,
    /// The idempotency keys of recent acts.
    pub attempts: Attempts,
    /// Who has broken the glass.
    pub review_list: ReviewList,
}

/// What a judgement depends on, besides the administrators.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    /// The wall clock: for an entry of the log, the leader's.
    pub now_ms: u64,
    /// Whether the person of this name is suspended, herself or through a group.
    pub locked_out: &'a dyn Fn(&str) -> bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Issued {
    to: Name,
    hash: [u8; 32],
    expires_at: Timestamp,
    /// See [`ApiToken::issued_by`].
    issuers: Arc<[Name]>,
    /// The token that it was issued with. If that is gone, the one before it in the chain.
    parent: Option<Position>,
    /// The tokens of the chain between `parent` and this one, which are gone, the oldest first.
    /// Revoking one still ends this token, since a thief may have replaced it, or let it expire.
    /// Once the list is full, its first two stand for all that lie between them.
    gone: Arc<[Position]>,
}

impl Issued {
    /// Whether a token of `holder` with this `id`, which is gone, may be among those.
    fn may_follow(&self, holder: &Name, id: Position) -> bool {
        let is_left_out = self.gone.len() == MAX_GONE && (self.gone[0]..self.gone[1]).contains(&id);
        (is_left_out || self.gone.contains(&id)) && self.issuers.contains(holder)
    }

    /// Takes the place in the chain of its parent, the token `id`, which is gone.
    fn succeed(&mut self, id: Position, parent: &Self) {
        let mut gone = [&parent.gone[..], &[id], &self.gone].concat();
        let surplus = gone.len().saturating_sub(MAX_GONE);
        gone.drain(1..1 + surplus);
        self.gone = gone.into();
        self.parent = parent.parent;
    }
}

/// An API token, and whom it stands for.
pub struct HeldToken<'a> {
    /// The position that issued it.
    pub id: Position,
    /// When it stops working.
    pub expires_at: Timestamp,
    /// The administrator.
    pub holder: &'a Name,
    /// The administrator's rights.
    pub rights: &'a Rights,
}

/// A request that is about the service itself, as the log holds it. It needs `operate`, unless
/// it breaks the glass or reviews that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Act {
    /// Who asks.
    pub actor: Actor,
    /// The client's idempotency key, if doing this twice could do harm.
    pub id: Option<RequestId>,
    /// Why.
    pub reason: Option<Reason>,
    /// What is asked for.
    pub action: Administration,
    /// The hash of the secret, if the action is to issue a token.
    pub secret_hash: Option<[u8; 32]>,
}

impl Act {
    /// An act with no idempotency key, that issues no token.
    pub fn new(actor: Actor, action: Administration, reason: Option<Reason>) -> Self {
        Self { actor, id: None, reason, action, secret_hash: None }
    }
}

/// An act that was not refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Done {
    /// It took effect at its own position.
    Now,
    /// It had taken effect already, under the same id, at this position.
    Before(Position),
}

impl Administrators {
    /// Whom a token was issued to, if it was.
    pub fn identify(&self, token: &Presented) -> Result<Actor, Refusal> {
        // `Hash` compares in constant time.
        let issued = self.tokens.get(&token.id).filter(|issued| token.hash == issued.hash);
        let name = issued.ok_or(Refusal::BadToken)?.to.clone();
        Ok(Actor { name, credential: Credential::Token(token.id) })
    }

    /// Whether `token` is one that a provider had, until it was revoked or had expired.
    pub fn was_a_providers(&self, token: &Presented) -> bool {
        let mut hashes = self.former_tokens.values().filter_map(|it| it.get(&token.id));
        hashes.any(|hash| token.hash == *hash)
    }

    /// The holder of `provision` who had the token `id`, unless that has been revoked once more.
    pub fn former_holder(&self, id: Position) -> Option<&Name> {
        let (name, _) = self.former_tokens.iter().find(|(_, theirs)| theirs.contains_key(&id))?;
        self.rights(name)?.provision.then_some(name)
    }

    /// The rights of `actor`, provided that they meet `need`.
    pub fn admit(
        &self,
        actor: &Actor,
        need: Need,
        context: Context<'_>,
    ) -> Result<&Rights, Refusal> {
        let rights = self.rights_of(&actor.name, actor.credential, context)?;
        need.check(rights).map(|()| rights)
    }

    /// When `credential` expires. Only the root token never does.
    pub fn expiry_ms(&self, credential: Credential) -> Option<u64> {
        Some(match credential {
            Credential::Root => return None,
            Credential::Token(id) => self.tokens.get(&id).map_or(0, |it| unix_ms(it.expires_at)),
            Credential::Provider { expires_unix_ms } => expires_unix_ms,
        })
    }

    fn rights_of(
        &self,
        name: &str,
        credential: Credential,
        Context { now_ms, locked_out }: Context<'_>,
    ) -> Result<&Rights, Refusal> {
        let Some(expires_ms) = self.expiry_ms(credential) else { return Ok(&EVERY_RIGHT) };
        if expires_ms <= now_ms {
            return Err(Refusal::BadToken);
        }
        let rights = self.rights.get(name).ok_or_else(|| Refusal::Stranger(name.to_owned()))?;
        // A leader whose clock was years ahead must not have issued a token that lasts for years.
        let is_token = matches!(credential, Credential::Token(_));
        if is_token && expires_ms - now_ms > (MAX_TOKEN_DAYS + 1) * DAY_MS {
            return Err(Refusal::BadToken);
        }
        if locked_out(name) {
            return Err(Refusal::LockedOut(name.to_owned()));
        }
        let may_issue =
            |it: &Name| self.rights.get(it).is_some_and(|it| it.operate) && !locked_out(it);
        let mut others = self
            .issuers_of(credential)
            .iter()
            .filter(|it| ![name, ROOT_ACTOR].contains(&it.as_str()));
        others
            .find(|it| !may_issue(it))
            .map_or(Ok(rights), |it| Err(Refusal::Issuer(it.to_string())))
    }

    /// Those who have seen the API token behind `credential`, and so could be using it.
    pub fn issuers_of(&self, credential: Credential) -> &[Name] {
        let Credential::Token(id) = credential else { return &[] };
        self.tokens.get(&id).map_or(&[], |token| &token.issuers)
    }

    /// What is known of the API token behind `credential`, unless it has been revoked.
    pub fn token(&self, credential: Credential) -> Option<ApiToken> {
        let Credential::Token(id) = credential else { return None };
        let expires_at = self.tokens.get(&id)?.expires_at;
        Some(ApiToken { id, expires_at, issued_by: self.issuers_of(credential).to_vec() })
    }

    /// Whether its actor, proved by `credential`, may make this write, to the state just before it.
    pub fn admit_write(
        &self,
        credential: Credential,
        request: &Request<'_>,
        ledger: &Ledger,
        context: Context<'_>,
    ) -> Result<(), Refusal> {
        let rights = self.rights_of(request.actor, credential, context)?;
        Need::Change.check(rights)?;
        if rights.change { Ok(()) } else { scope::check(request, rights, ledger) }
    }

    /// What `name` was appointed to, whether or not they are locked out. Root was never appointed.
    pub fn rights(&self, name: &str) -> Option<&Rights> {
        self.rights.get(name).map(Arc::as_ref)
    }

    /// Whether `name` has been appointed, and not dismissed.
    pub fn contains(&self, name: &str) -> bool {
        self.rights.contains_key(name)
    }

    /// Everyone but root, by name.
    pub fn all(&self) -> impl Iterator<Item = (&Name, &Rights)> {
        self.rights.iter().map(|(name, rights)| (name, &**rights))
    }

    /// Every token that has not been revoked or forgotten, even if it has expired.
    pub fn tokens(&self) -> impl Iterator<Item = HeldToken<'_>> {
        self.tokens.iter().filter_map(|(&id, Issued { to, expires_at, .. })| {
            Some(HeldToken {
                id,
                expires_at: *expires_at,
                holder: to,
                rights: self.rights.get(to)?,
            })
        })
    }

    /// The holders of `provision` who are turned away because of what was done to somebody's rights.
    /// Nobody may have meant that, and a provider tells nobody that its deactivations fail.
    pub fn stopped_providers(&self, context: Context<'_>) -> Vec<StoppedProvider> {
        let providers = self.rights.iter().filter(|(_, rights)| rights.provision);
        let describe = |(name, _): (&Name, _)| {
            let lockout = (context.locked_out)(name).then(|| "it is locked out".to_owned());
            let loss = self.lost_tokens.get(name).map(|id| format!("token {id} was revoked"));
            Some(StoppedProvider { name: name.clone(), why: lockout.or(loss)? })
        };
        providers.filter_map(describe).collect()
    }

    /// The tokens of one administrator.
    pub fn tokens_of(&self, name: &Name) -> Vec<ApiToken> {
        let theirs = self.tokens.iter().filter(|(_, issued)| issued.to == *name);
        theirs.filter_map(|(&id, _)| self.token(Credential::Token(id))).collect()
    }

    /// Whether revoking the token `id` of `name` would end any: that one, or one that has replaced it.
    pub fn has_token_or_successor(&self, name: &Name, id: Position) -> bool {
        match self.tokens.get(&id) {
            Some(token) => token.to == *name,
            None => self.tokens.values().any(|it| it.may_follow(name, id)),
        }
    }

    /// Whether `action` leaves an administrator with fewer rights, and does nothing else.
    pub fn only_takes_rights(&self, action: &Administration) -> bool {
        let Administration::Rights(
            RightsChange::Appoint { name, rights, directory: None }
            | RightsChange::Amend { name, rights, directory: None, .. },
        ) = action
        else {
            return false;
        };
        self.rights(name).is_some_and(|held| covers(held, rights) && !covers(rights, held))
    }

    /// Judges and applies an act. No trim may reach into the last `min_retention`. What the rest of
    /// the state says, `allowed`, does not count for a repeat: the first attempt may have applied.
    /// A forgotten token passes for a revoked one, so `is_kept` can spare one that seems expired.
    pub fn apply(
        &mut self,
        position: Position,
        act: &Act,
        min_retention: Duration,
        allowed: Result<(), Refusal>,
        is_kept: &dyn Fn(Position, Timestamp) -> bool,
        context: Context<'_>,
    ) -> Result<Done, Refusal> {
        self.admit(&act.actor, Need::Operate, context)?;
        if let Administration::Trim { before } = act.action {
            check_retention(before, min_retention, context.now_ms)?;
        }
        if let Some(first) = self.attempts.recall(act) {
            return first;
        }
        allowed?;
        if !self.only_takes_rights(&act.action) {
            self.attempts.make_room(act)?;
        }
        let result = self.perform(position, context, act, is_kept).map(|()| position);
        self.attempts.remember(act, result.clone());
        result.map(|_| Done::Now)
    }

    fn perform(
        &mut self,
        position: Position,
        context: Context<'_>,
        act: &Act,
        is_kept: &dyn Fn(Position, Timestamp) -> bool,
    ) -> Result<(), Refusal> {
        match &act.action {
            Administration::Rights(change) => self.change(change, act.actor.credential),
            Administration::IssueToken { name, expires_at } => {
                let hash = act.secret_hash.ok_or_else(|| invalid("a token needs a secret"))?;
                let is_provider = self.rights(name).is_some_and(|it| it.provision);
                if is_provider && act.actor.credential != Credential::Root {
                    return Err(Refusal::ProvidersToken);
                }
                let issuers = self.chain_from(&act.actor)?.into();
                let parent = self.token(act.actor.credential).map(|it| it.id);
                let to = name.clone();
                let expires_at = *expires_at;
                let token = Issued { to, hash, expires_at, issuers, parent, gone: Arc::default() };
                self.issue(position, context.now_ms, token, is_kept)
            }
            // A restore may have brought back any other administrator, and a seal cannot be undone.
            Administration::Restore {}
            | Administration::Release {}
            | Administration::Seal {}
            | Administration::Amend { .. } => {
                let is_root = act.actor.credential == Credential::Root;
                is_root.then_some(()).ok_or(Refusal::RootOnly)
            }
            Administration::Trim { .. }
            | Administration::BreakGlass { .. }
            | Administration::Review { .. }
            | Administration::Roster(_)
            | Administration::Backup {}
            | Administration::Skip { .. }
            | Administration::Excuse { .. }
            | Administration::IssueEnrolmentTokens { .. }
            | Administration::Enrol { .. }
            | Administration::RenewCertificate { .. }
            | Administration::RevokeServer { .. }
            | Administration::SetCeiling { .. }
            | Administration::SetScope { .. }
            | Administration::StrikeOff { .. }
            | Administration::RevokeCertificate { .. } => Ok(()),
        }
    }

    fn change(&mut self, change: &RightsChange, sender: Credential) -> Result<(), Refusal> {
        match change {
            RightsChange::Appoint { name, rights, .. } => {
                if [ROOT_ACTOR, EXPIRY_ACTOR].contains(&name.as_str()) {
                    return Err(invalid(format!("the name {name:?} is reserved")));
                }
                if self.rights.len() == MAX_ADMINISTRATORS && !self.rights.contains_key(name) {
                    return Err(invalid(format!(
                        "{MAX_ADMINISTRATORS} administrators are the most"
                    )));
                }
                self.check_issuers(name, rights)?;
                self.rights.insert(name.clone(), rights.clone().into());
            }
            RightsChange::Amend { name, from, rights, .. } => {
                self.check_issuers(name, rights)?;
                let held = self.rights.get_mut(name).ok_or_else(|| no_such("administrator"))?;
                if **held != *from {
                    return Err(invalid("their rights have changed since; look at them again"));
                }
                *held = rights.clone().into();
            }
            // A misspelt name is an error: its sender must not believe that someone is locked out.
            RightsChange::Dismiss { name } => {
                self.rights.remove(name).ok_or_else(|| no_such("administrator"))?;
                self.end_tokens_of(name);
            }
            RightsChange::RevokeToken { name, id } => {
                let is_known = match self.tokens.get(id) {
                    Some(token) => token.to == *name,
                    None => {
                        self.end_warnings(name, *id)
                            || self.tokens.values().any(|it| it.may_follow(name, *id))
                    }
                };
                is_known.then(|| self.revoke(name, *id, sender)).ok_or_else(|| no_such("token"))?;
            }
        }
        Ok(())
    }

    /// Ends for good the tokens that the person who was the administrator `name` has held or seen.
    pub fn end_tokens_of(&mut self, name: &Name) {
        self.lost_tokens.remove(name);
        self.former_tokens.remove(name);
        self.tokens.retain(|_, it| it.to != *name && !it.issuers.contains(name));
    }

    /// Forgets that the provider `name` had the token `id`, and says whether that was known.
    fn end_warnings(&mut self, name: &Name, id: Position) -> bool {
        let was_last = self.lost_tokens.get(name) == Some(&id);
        if was_last {
            self.lost_tokens.remove(name);
        }
        self.former_tokens.get_mut(name).and_then(|it| it.remove(&id)).is_some() || was_last
    }

    /// A thief may have issued others with a token, so those end too. The `sender` is spared, since
    /// that is how a token is replaced.
    fn revoke(&mut self, holder: &Name, revoked: Position, sender: Credential) {
        let is_gone = !self.tokens.contains_key(&revoked);
        let mut ended = BTreeSet::new();
        self.remove_tokens(|id, token| {
            let descends = token.parent.is_some_and(|it| ended.contains(&it))
                || (is_gone && token.may_follow(holder, revoked));
            let ends = id == revoked || (descends && sender != Credential::Token(id));
            ended.extend(ends.then_some(id));
            ends
        });
        let is_provider = self.rights.get(holder).is_some_and(|it| it.provision);
        if !is_gone && is_provider && self.tokens.values().all(|it| it.to != *holder) {
            self.lost_tokens.insert(holder.clone(), revoked);
        }
    }

    /// Asks of each token whether it `ends`, the oldest first, and closes the gaps in the chains.
    fn remove_tokens(&mut self, mut ends: impl FnMut(Position, &Issued) -> bool) {
        let mut ended = BTreeMap::new();
        self.tokens.retain(|&id, token| {
            let ends = ends(id, token);
            if let Some((&id, parent)) = token.parent.and_then(|it| ended.get_key_value(&it)) {
                token.succeed(id, parent);
            }
            if ends {
                ended.insert(id, token.clone());
            }
            !ends
        });
        for (id, Issued { to, hash, .. }) in ended {
            if self.rights(&to).is_some_and(|it| it.provision) {
                let theirs = self.former_tokens.entry(to).or_default();
                if theirs.len() == MAX_FORMER_TOKENS {
                    theirs.pop_first();
                }
                theirs.insert(id, hash);
            }
        }
    }

    /// A provider's token must outlast everybody's departure, so it can be from nobody but root.
    fn check_issuers(&self, name: &Name, rights: &Rights) -> Result<(), Refusal> {
        let is_from_root =
            |token: &Issued| token.issuers.iter().all(|it| it.as_str() == ROOT_ACTOR);
        let mut tokens = self.tokens.iter().take_while(|_| rights.provision);
        match tokens.find(|(_, token)| token.to == *name && !is_from_root(token)) {
            Some((id, _)) => Err(invalid(format!(
                "a holder of `provision` may have only tokens that root issued: revoke token {id}"
            ))),
            None => Ok(()),
        }
    }

    /// Whoever issued the token that `issuer` holds may be the one who is using it. Without them, an
    /// operator could shed their name by issuing a second token with the first.
    fn chain_from(&self, issuer: &Actor) -> Result<Vec<Name>, Refusal> {
        let earlier = self.issuers_of(issuer.credential).iter().filter(|it| **it != issuer.name);
        let chain: Vec<_> = [&issuer.name].into_iter().chain(earlier).cloned().collect();
        if chain.len() > MAX_ISSUERS {
            return Err(invalid(format!("your own token has {MAX_ISSUERS} issuers: use another")));
        }
        Ok(chain)
    }

    fn issue(
        &mut self,
        id: Position,
        now_ms: u64,
        token: Issued,
        is_kept: &dyn Fn(Position, Timestamp) -> bool,
    ) -> Result<(), Refusal> {
        if !self.rights.contains_key(&token.to) {
            return Err(no_such("administrator"));
        }
        if !(now_ms + 1..=now_ms + MAX_TOKEN_DAYS * DAY_MS).contains(&unix_ms(token.expires_at)) {
            return Err(invalid(format!(
                "a token must expire within {MAX_TOKEN_DAYS} days from now"
            )));
        }
        // Forgetting is for good, and to a clock that is ahead everybody's tokens look expired.
        let anyones = self.tokens.len() == MAX_TOKENS;
        self.remove_tokens(|id, old| {
            unix_ms(old.expires_at) <= now_ms
                && (anyones || (old.to == token.to && !is_kept(id, old.expires_at)))
        });
        if self.tokens.len() == MAX_TOKENS {
            return Err(invalid(format!("{MAX_TOKENS} tokens are the most: revoke some")));
        }
        self.lost_tokens.remove(&token.to);
        self.tokens.insert(id, token);
        Ok(())
    }
}

/// Whether `held` includes every one of `rights`.
fn covers(held: &Rights, rights: &Rights) -> bool {
    let Rights { read, change, change_under, operate, provision, own_stores } = rights;
    (held.read || !read)
        && (held.change || !change)
        && (held.change || change_under.iter().all(|it| held.change_under.contains(it)))
        && ((held.read && held.change) || own_stores.iter().all(|it| held.own_stores.contains(it)))
        && (held.operate || !operate)
        && (held.provision || !provision)
}

fn check_retention(before: Timestamp, minimum: Duration, now_ms: u64) -> Result<(), Refusal> {
    let age_ms = now_ms.checked_sub(unix_ms(before));
    if Duration::from_millis(age_ms.ok_or_else(|| invalid("`before` is in the future"))?) < minimum
    {
        let days = minimum.as_secs_f64() * 1e3 / DAY_MS as f64;
        return Err(invalid(format!(
            "the trail is kept for at least {days} days, by the nodes' --audit-min-retention"
        )));
    }
    Ok(())
}

fn invalid(why: impl Into<String>) -> Refusal {
    Refusal::Invalid(why.into())
}

fn no_such(what: &str) -> Refusal {
    Refusal::NoSuch(what.to_owned())
}

#[cfg(test)]
mod tests;
