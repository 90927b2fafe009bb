//! Finds the API tokens to warn of. A program whose token has expired tells nobody, and an identity
//! provider then deactivates nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use inforce_api::{Timestamp, TokenWarning};
use inforce_protocol::Position;
use inforce_rights::{Administrators, Credential, HeldToken};
use parking_lot::Mutex;

/// As long as for a certificate, and longer than most holidays.
const NOTICE: Duration = Duration::from_secs(21 * 86_400);

/// Longer than a provider waits between its attempts.
const REFUSAL_SHOWN: Duration = Duration::from_secs(3_600);

/// When this node last refused each expired token. Only one whose secret was right is noted, and
/// only while the log knows it, so the limit on tokens bounds this too.
#[derive(Default)]
pub(super) struct TokenExpiry(Mutex<BTreeMap<Position, Timestamp>>);

impl TokenExpiry {
    /// Somebody has proved that they hold `credential`.
    pub(super) fn note_use(&self, all: &Administrators, credential: Credential, now: Timestamp) {
        let Some(token) = all.token(credential).filter(|it| it.expires_at <= now) else { return };
        let mut refused = self.0.lock();
        if refused.insert(token.id, now).is_none() {
            refused.retain(|&id, _| all.token(Credential::Token(id)).is_some());
        }
    }

    /// Soonest first. A newer token ends no warning, since it may not have been installed.
    pub(super) fn warnings(&self, all: &Administrators, now: Timestamp) -> Vec<TokenWarning> {
        let refused = self.0.lock().clone();
        let warning = |HeldToken { id, expires_at, holder, rights }: HeldToken<'_>| {
            let expired = expires_at <= now;
            let refused_at = refused.get(&id).copied().filter(|&at| now < at + REFUSAL_SHOWN);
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
