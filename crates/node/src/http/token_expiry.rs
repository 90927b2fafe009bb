//! Finds the API tokens to warn of. A program whose token has expired tells nobody, and an identity
//! provider then deactivates nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use inforce_api::{StoppedProvider, Timestamp, TokenWarning};
use inforce_protocol::Position;
use inforce_rights::{Administrators, Credential, HeldToken, Presented};
use parking_lot::Mutex;

/// As long as for a certificate, and longer than most holidays.
const NOTICE: Duration = Duration::from_secs(21 * 86_400);

/// Longer than a provider waits between its attempts.
const REFUSAL_SHOWN: Duration = Duration::from_secs(3_600);

/// When this node last refused each expired token, and each former token of a provider. Only one
/// whose secret was right is noted, and only while the log knows it, so the log's limits bound this.
#[derive(Default)]
pub(super) struct TokenExpiry(Mutex<BTreeMap<Position, Refused>>);

#[derive(Clone, Copy)]
struct Refused {
    at: Timestamp,
    /// Whether the token was gone by then. Issuing the next ends the warning about earlier refusals.
    is_gone: bool,
}

impl TokenExpiry {
    /// Somebody has proved that they hold `credential`.
    pub(super) fn note_use(&self, all: &Administrators, credential: Credential, now: Timestamp) {
        if let Some(token) = all.token(credential).filter(|it| it.expires_at <= now) {
            self.note_refusal(all, token.id, now);
        }
    }

    /// Somebody has sent a `token` that stands for nobody.
    pub(super) fn note_unknown(&self, all: &Administrators, token: &Presented, now: Timestamp) {
        if all.was_a_providers(token) {
            self.note_refusal(all, token.id, now);
        }
    }

    fn note_refusal(&self, all: &Administrators, id: Position, now: Timestamp) {
        let mut refused = self.0.lock();
        if refused
            .insert(id, Refused { at: now, is_gone: all.former_holder(id).is_some() })
            .is_none()
        {
            refused.retain(|&id, _| {
                all.token(Credential::Token(id)).is_some() || all.former_holder(id).is_some()
            });
        }
    }

    /// The providers that still send a token that is gone. The next may never have been installed.
    pub(super) fn stopped(&self, all: &Administrators, now: Timestamp) -> Vec<StoppedProvider> {
        let refused = self.0.lock().clone();
        let describe = |(id, Refused { at, is_gone })| {
            let name = all.former_holder(id).filter(|_| is_gone && now < at + REFUSAL_SHOWN)?;
            let why = format!("it sent token {id} at {at:.0}, which no longer works");
            Some(StoppedProvider { name: name.clone(), why })
        };
        refused.into_iter().filter_map(describe).collect()
    }

    /// Soonest first. A newer token ends no warning, since it may not have been installed.
    pub(super) fn warnings(&self, all: &Administrators, now: Timestamp) -> Vec<TokenWarning> {
        let refused = self.0.lock().clone();
        let warning = |HeldToken { id, expires_at, holder, rights }: HeldToken<'_>| {
            let expired = expires_at <= now;
            let refused_at =
                refused.get(&id).map(|it| it.at).filter(|&at| now < at + REFUSAL_SHOWN);
            // A provider may be calling another node, or have given up.
            let is_missed = rights.provision || refused_at.is_some();
            let is_due = if expired { is_missed } else { expires_at < now + NOTICE };
            is_due.then(|| TokenWarning {
                name: holder.clone(),
                id,
                expires_at,
                expired,
                refused_at,
            })
        };
        let mut warnings = Vec::from_iter(all.tokens().filter_map(warning));
        warnings.sort_by_key(|it| it.expires_at);
        warnings
    }
}
