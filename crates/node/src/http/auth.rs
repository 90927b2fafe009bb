//! Authenticates, authorizes and rate-limits a request, before a byte of its body is read.
//!
//! This node's copy of the rights may lag, so a change is judged again at its own position. A read
//! is judged after a read index, so no dismissal is ever missed.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::request::Parts;
use inforce_api::{Name, Problem, ProblemKind, Rights};
use inforce_http::{Charge, Payer, Secret};
use inforce_ledger::Pin;
use inforce_protocol::{Rate, TokenBucket};
use inforce_rights::{Actor, Credential, Need, Presented, Refusal};
use parking_lot::Mutex;

use super::Api;
use super::oidc::Provider;
use super::owners::Ownership;
use super::problems::unavailable;
use super::request_log;

/// An administrator may send this many seconds' worth of requests at once.
const BURST_SECONDS: u32 = 10;

/// Past this many names, those whose allowance is whole again are forgotten.
const NAMES_KEPT: usize = 10_000;

/// Who may use the API.
pub struct Access {
    /// The token that has every right.
    pub root: Secret,
    /// The identity provider whose tokens name administrators, if there is one.
    pub provider: Option<Arc<Provider>>,
    /// The Kubernetes service accounts whose pods may enrol, if any.
    pub service_accounts: Option<super::ServiceAccounts>,
    /// The requests that each administrator but root may send this node in a second.
    pub requests_per_second: NonZeroU32,
    /// The directory in which to record who read what, and who was turned away, if any.
    pub decision_log: Option<PathBuf>,
}

/// Someone who has proved their name. That gives them nothing until they have been
/// [admitted](Api::admit), or [given the state to read](Api::read).
#[derive(Clone)]
pub(super) struct Caller(pub(super) Actor, Ownership);

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, Problem> {
        Self::authenticate(request, api).await?.charge(api).await
    }
}

impl Caller {
    /// The caller of a SCIM request, who may be one that [may only remove](inforce_state::AppliedRights::may_only_remove).
    pub(super) async fn provider(request: &Parts, api: &Api) -> Result<Self, Problem> {
        let caller = Self::authenticate(request, api).await?;
        if !api.may_only_remove(&caller) {
            let admitted =
                async { api.admit(&caller.clone().charge(api).await?, Need::Provision).await };
            match admitted.await {
                Err(_) if api.may_only_remove(&caller) => {}
                admitted => return admitted.map(|_| caller),
            }
        }
        api.rate_limiter.charge(&caller.0.name, api.access.requests_per_second)?;
        if let Some(charge) = Charge::current().filter(|it| it.payer() == Payer::Stranger) {
            charge.transfer(Payer::Caller(caller.0.name.as_str().into()))?;
        }
        Ok(caller)
    }

    async fn authenticate(request: &Parts, api: &Api) -> Result<Self, Problem> {
        let token = inforce_http::bearer(&request.headers)?;
        let is_root = api.access.root.matches(token);
        api.admit_to_history(is_root)?;
        let actor = match (Presented::parse(token), &api.access.provider) {
            _ if is_root => Actor::root(),
            (Some(token), _) => api.identify(&token)?,
            (None, Some(provider)) => Box::pin(provider.identify(token)).await?,
            (None, None) => return Err(Refusal::BadToken.into()),
        };
        request_log::note_caller(&actor.name);
        Ok(Self(actor, Ownership::on(request)))
    }

    async fn charge(self, api: &Api) -> Result<Self, Problem> {
        api.limit_rate(&self)?;
        // A stranger's budget has no room for a body, so it is settled now who pays.
        if let Some(charge) = Charge::current().filter(|it| it.payer() == Payer::Stranger) {
            Box::pin(api.screen(&self)).await?;
            // A node that was starting has loaded its state by now.
            api.admit_to_history(self.0.credential == Credential::Root)?;
            charge.transfer(api.payer_for(&self))?;
        }
        Ok(self)
    }
}

/// An administrator who still had the right `operate` when their request arrived.
pub(super) struct Operator(pub(super) Actor);

impl FromRequestParts<Arc<Api>> for Operator {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, Problem> {
        let caller = Caller::from_request_parts(request, api).await?;
        api.admit_afresh(&caller, Need::Operate).await?;
        Ok(Self(caller.0))
    }
}

impl Api {
    /// H5, H6: only the real nodes know who is an administrator by now, so a client must go on to one.
    pub(super) fn admit_to_history(&self, is_root: bool) -> Result<(), Problem> {
        if !is_root && self.node.reader.is_rehearsal() {
            return Err(unavailable("this node holds a rehearsal, which serves only root"));
        }
        if !is_root {
            crate::write::refuse_if_retired(&self.leases)?;
        }
        Ok(())
    }

    /// Who pays for a request, by what this node knows without waiting. It gives nobody a right.
    pub(super) fn payer(&self, headers: &HeaderMap) -> Payer {
        let Ok(token) = inforce_http::bearer(headers) else { return Payer::Stranger };
        let actor = match Presented::parse(token) {
            _ if self.access.root.matches(token) => Some(Actor::root()),
            Some(token) => self.identify(&token).ok(),
            None => self.access.provider.as_ref().and_then(|provider| provider.remembers(token)),
        };
        actor.map_or(Payer::Stranger, |actor| self.payer_for(&Caller(actor, Ownership::Counts)))
    }

    /// Whoever has a token that is not good now is a stranger, and must not use up its holder's rate.
    /// They have one of their own, since turning them away can take a question to the leader.
    fn limit_rate(&self, caller @ Caller(actor, _): &Caller) -> Result<(), Problem> {
        if actor.credential == Credential::Root {
            return Ok(());
        }
        let is_good = self.judge(caller, Need::Nothing).is_ok();
        let limiter = if is_good { &self.rate_limiter } else { &self.strangers_limiter };
        limiter.charge(&actor.name, self.access.requests_per_second)
    }

    fn payer_for(&self, caller: &Caller) -> Payer {
        let name = caller.0.name.as_str().into();
        match self.judge(caller, Need::Nothing) {
            Ok(rights) if rights.operate => Payer::Operator(name),
            Ok(_) => Payer::Caller(name),
            Err(_) => Payer::Stranger,
        }
    }

    /// The caller's rights, if they meet `need`. This takes no majority unless they seem not to.
    pub(super) async fn admit(&self, caller: &Caller, need: Need) -> Result<Rights, Problem> {
        match self.judge(caller, need) {
            Ok(rights) => Ok(rights),
            // They may have been given the right a moment ago, through another node.
            Err(_) => Box::pin(self.admit_afresh(caller, need)).await,
        }
    }

    /// The same, by rights that include every change acknowledged before the call.
    pub(super) async fn admit_afresh(
        &self,
        caller: &Caller,
        need: Need,
    ) -> Result<Rights, Problem> {
        // Root cannot have been dismissed, and may be needed when there is no majority.
        if caller.0.credential != Credential::Root {
            self.screen(caller).await?;
            self.node.reader.refresh_rights().await.map_err(unavailable)?;
        }
        Ok(self.judge(caller, need)?)
    }

    /// The state with every change acknowledged before the call, for a caller who may read it.
    pub(super) async fn read(&self, caller: &Caller) -> Result<Pin, Problem> {
        Ok(self.read_with_rights(caller).await?.0)
    }

    /// The same, and the rights by which it was handed out.
    pub(super) async fn read_with_rights(&self, caller: &Caller) -> Result<(Pin, Rights), Problem> {
        self.screen(caller).await?;
        let pin = self.node.reader.pin().await.map_err(unavailable)?;
        self.hand_out(caller, pin)
    }

    /// As much of `pin` as the caller may read, now that it has been taken.
    pub(super) fn hand_out(&self, caller: &Caller, pin: Pin) -> Result<(Pin, Rights), Problem> {
        let rights = self.judge(caller, Need::Read)?;
        request_log::note_position(pin.position());
        Ok((pin.confined_to(rights.confinement()), rights))
    }

    /// Whether the caller meets `need`, and may still read all that the rights which they `had` allowed.
    pub(super) fn judge_again(
        &self,
        caller: &Caller,
        need: Need,
        had: &Rights,
    ) -> Result<(), Refusal> {
        let has = self.judge(caller, need)?;
        let is_narrower =
            |now: &[_]| had.confinement().is_none_or(|old| old.iter().any(|it| !now.contains(it)));
        if has.confinement().is_some_and(is_narrower) { Need::Read.check(&has) } else { Ok(()) }
    }

    /// Turns away whoever is no administrator.
    pub(super) async fn screen(&self, caller: &Caller) -> Result<(), Problem> {
        match self.judge(caller, Need::Nothing) {
            Ok(_) => return Ok(()),
            Err(Refusal::BadToken) => return Err(Refusal::BadToken.into()),
            // They may have been appointed or resumed a moment ago, through another node.
            Err(_) => self.node.reader.refresh_rights().await.map_err(unavailable)?,
        }
        Ok(self.judge(caller, Need::Nothing).map(drop)?)
    }

    /// Judges by the administrators as this node has applied them so far.
    pub(super) fn judge(
        &self,
        Caller(actor, ownership): &Caller,
        need: Need,
    ) -> Result<Rights, Refusal> {
        let applied = self.node.reader.rights.get();
        let clock = &self.peers.wall_clock;
        let expiry_ms = applied.administrators.expiry_ms(actor.credential);
        let rights = match ownership.admit(need, |it| applied.admit(actor, it, clock.unix_ms())) {
            Err(Refusal::BadToken) if expiry_ms.is_some_and(|it| clock.disputes(it)) => {
                return Err(Refusal::NoTime);
            }
            judged => judged?,
        };
        self.leases.admit_until(expiry_ms)?;
        Ok(rights)
    }

    pub(super) fn may_only_remove(&self, Caller(actor, _): &Caller) -> bool {
        let applied = self.node.reader.rights.get();
        applied.may_only_remove(actor, self.peers.wall_clock.unix_ms())
            && self.leases.admit_until(applied.administrators.expiry_ms(actor.credential)).is_ok()
    }

    fn identify(&self, token: &Presented) -> Result<Actor, Problem> {
        let (applied, administrators) = self.node.reader.administrators_as_of();
        if applied < token.id {
            return Err(unavailable("the token is newer than this node's log"));
        }
        let now = inforce_api::time(self.peers.wall_clock.unix_ms());
        let note_refusal = |_: &_| self.token_expiry.note_unknown(&administrators, token, now);
        let actor = administrators.identify(token).inspect_err(note_refusal)?;
        self.token_expiry.note_use(&administrators, actor.credential, now);
        Ok(actor)
    }
}

/// What each administrator has left of their rate of requests.
#[derive(Default)]
pub(super) struct RateLimiter(Mutex<HashMap<Name, TokenBucket<Instant>>>);

impl RateLimiter {
    pub(super) fn charge(&self, name: &Name, per_second: NonZeroU32) -> Result<(), Problem> {
        let mut buckets = self.0.lock();
        let now = Instant::now();
        if buckets.len() > NAMES_KEPT {
            buckets.retain(|_, bucket| !bucket.is_full(now));
        }
        let rate =
            Rate::per_second(per_second.get(), per_second.get().saturating_mul(BURST_SECONDS));
        let bucket = buckets.entry(name.clone()).or_insert(TokenBucket::full(now, rate));
        if !bucket.try_take(now, 1) {
            return Err(Problem::new(ProblemKind::Overloaded, "you are sending requests too fast"));
        }
        Ok(())
    }
}
