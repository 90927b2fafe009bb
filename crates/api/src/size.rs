//! The size of the state, and the ceiling on it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Reason, RequestId};

/// How much of each server's shared memory the state takes, and may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StateSize {
    /// An estimate from its names and facts, which is the same on every node.
    pub bytes: u64,
    /// What is set aside for the names of the identity provider's users, since a deactivation adds
    /// one to the state and is never refused. It counts towards the ceiling together with `bytes`.
    #[serde(default)]
    pub reserved_bytes: u64,
    /// From this size on, only removals, lock-outs, blocks and breaking the glass apply.
    pub ceiling_bytes: u64,
    /// What the identity provider's users and groups take of each node's memory. They are not part
    /// of `bytes`, and may take as much as the ceiling by themselves.
    #[serde(default)]
    pub directory_bytes: u64,
    /// What the expiries take of each node's memory. That is not part of `bytes` either, and may be
    /// 1.5 times the ceiling.
    #[serde(default)]
    pub expiry_bytes: u64,
}

impl StateSize {
    /// The directory's size, to be judged by the same ceiling.
    pub fn of_directory(self) -> Self {
        Self { bytes: self.directory_bytes, reserved_bytes: 0, ..self }
    }

    /// The size of the expiries, and their own ceiling. By default, that fits 62 million of them.
    pub fn of_expiries(self) -> Self {
        let ceiling_bytes = self.ceiling_bytes.saturating_add(self.ceiling_bytes / 2);
        Self { bytes: self.expiry_bytes, reserved_bytes: 0, ceiling_bytes, ..self }
    }

    /// What counts towards the ceiling.
    pub fn taken_bytes(self) -> u64 {
        self.bytes + self.reserved_bytes
    }

    /// Whether it has reached the ceiling.
    pub fn is_full(self) -> bool {
        self.taken_bytes() >= self.ceiling_bytes
    }

    /// Whether it has reached 75% of the ceiling, so that somebody should make room.
    pub fn is_filling_up(self) -> bool {
        self.taken_bytes() >= self.ceiling_bytes / 4 * 3
    }
}

/// `POST /v1/ceiling`: a new ceiling on the size of the state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CeilingRequest {
    /// The idempotency key. A repeat applies nothing, so a late retry cannot undo a later ceiling.
    pub id: RequestId,
    /// The ceiling, which is at least 1 MB.
    pub bytes: u64,
    /// Kept in the audit trail.
    pub reason: Option<Reason>,
}
