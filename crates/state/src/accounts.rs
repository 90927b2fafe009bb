//! What each administrator has added to the things that last: the log and the audit trail, the
//! state, and the list of revoked certificates. The code here reads no clock.
//!
//! Root has no account. It must be able to import everything, and to clean up after anybody.

use imbl::OrdMap;
use inforce_api::{Name, Rights};
use serde::{Deserialize, Serialize};

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
const MB: u64 = 1_000_000;

/// A token bucket: this many bytes at once, and as many again in each period.
#[derive(Clone, Copy)]
pub struct Allowance {
    /// The most that may be taken at once.
    pub bytes: u64,
    period_ms: u64,
}

impl Allowance {
    pub(crate) const fn daily(bytes: u64) -> Self {
        Self { bytes, period_ms: DAY_MS }
    }

    const fn hourly(bytes: u64) -> Self {
        Self { bytes, period_ms: HOUR_MS }
    }

    /// What an administrator may add to the log.
    pub fn for_log(rights: &Rights) -> Self {
        if rights.change || rights.provision || rights.operate {
            // 60 million grants, or a provider's 3 million accounts, go in at once.
            Self::daily(24_000 * MB)
        } else if rights.has_scope() {
            // 500 requests of 500 bytes in every second.
            Self::hourly(1_000 * MB)
        } else {
            // Breaking the glass 100 times with the longest reasons, or 3,000 reviews.
            Self::hourly(MB)
        }
    }
}

/// What has been taken of an [`Allowance`]. It is no [`inforce_protocol::TokenBucket`], since its
/// fields are a disk format, and its rounding decides how old entries replay.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Used {
    bytes: u64,
    as_of_ms: u64,
}

impl Used {
    /// The bytes that have not been refilled by `now_ms`.
    pub fn at(self, now_ms: u64, allowance: Allowance) -> u64 {
        // In either direction, so that a clock that was once ahead holds nobody back for long.
        let elapsed_ms = u128::from(now_ms.abs_diff(self.as_of_ms));
        let refilled = elapsed_ms * u128::from(allowance.bytes) / u128::from(allowance.period_ms);
        self.bytes.saturating_sub(refilled.try_into().unwrap_or(u64::MAX))
    }

    /// The bytes that may be taken at `now_ms`.
    pub fn left(self, now_ms: u64, allowance: Allowance) -> u64 {
        allowance.bytes.saturating_sub(self.at(now_ms, allowance))
    }

    /// Takes more, on credit if need be, or gives some back.
    pub(crate) fn add(&mut self, bytes: i64, now_ms: u64, allowance: Allowance) {
        let bytes = self.at(now_ms, allowance).saturating_add_signed(bytes);
        *self = Self { bytes, as_of_ms: now_ms };
    }
}

/// One administrator's charges.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Account {
    /// Their entries of the log, applied or refused, most of which the audit trail keeps.
    pub logged: Used,
    /// What their entries added to the size of the state, less what they removed.
    pub stored: Used,
    /// The lock-outs and blocks that the state, or their share of it, had no room for.
    pub reserve: Used,
    /// What they added to the list of revoked certificates, which never shrinks.
    pub revocations: usize,
}

/// The accounts of those who are appointed. A clone costs next to nothing.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Accounts(OrdMap<Name, Account>);

impl Accounts {
    /// The account of `name`, which is empty if it was never charged.
    pub fn of(&self, name: &str) -> Account {
        self.0.get(name).copied().unwrap_or_default()
    }

    pub(crate) fn open(&mut self, name: &Name) -> &mut Account {
        self.0.entry(name.clone()).or_default()
    }

    pub(crate) fn close(&mut self, name: &str) {
        self.0.remove(name);
    }
}
