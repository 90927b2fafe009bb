//! `/v1/holds` on an agent, and what a write's receipt says of holds.

use std::ffi::OsString;
use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use inforce_model::{Context, ContextualTuple, Links, MAX_CONTEXTUAL_TUPLES, MAX_LINKS};
use inforce_protocol::{Position, Token};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Check, Name, bounded};

/// How long a write waits for an application to end a session, unless the hold says otherwise.
pub const DEFAULT_CLOSE_WITHIN_MS: u32 = 250;

/// The longest that a hold can make a write wait.
pub const MAX_CLOSE_WITHIN_MS: u32 = 1_000;

/// A stream of holds says `current` this often.
pub const HOLD_HEARTBEAT: Duration = Duration::from_millis(250);

/// The Unix socket at which the agent of this `cache` takes holds.
pub fn holds_socket(cache: &Path) -> PathBuf {
    let mut path = OsString::from(cache);
    path.push(".sock");
    path.into()
}

/// Names a hold or a stream of holds on one agent, in 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String)]
pub struct HoldId(pub u64);

/// Text that is no [`HoldId`].
#[derive(Debug, thiserror::Error)]
#[error("the id of a hold or a stream has 16 hexadecimal digits")]
pub struct BadHoldId;

impl FromStr for HoldId {
    type Err = BadHoldId;

    fn from_str(text: &str) -> Result<Self, BadHoldId> {
        let is_spelled = text.len() == 16 && text.bytes().all(|it| it.is_ascii_hexdigit());
        u64::from_str_radix(text, 16).ok().filter(|_| is_spelled).map(Self).ok_or(BadHoldId)
    }
}

impl TryFrom<String> for HoldId {
    type Error = BadHoldId;

    fn try_from(text: String) -> Result<Self, BadHoldId> {
        text.parse()
    }
}

impl fmt::Display for HoldId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl From<HoldId> for String {
    fn from(id: HoldId) -> Self {
        id.to_string()
    }
}

/// A check whose answer is to be held for as long as a session lasts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HoldRequest {
    /// Who acts.
    pub subject: Name,
    /// What they do.
    pub action: Name,
    /// What they do it to.
    pub resource: Name,
    /// As in a check.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store: Option<Name>,
    /// As in a check. Without it, the hold follows the store's newest model.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model: Option<Name>,
    /// As in a check. It stays as given, so a time in it does not advance.
    #[serde(default, skip_serializing_if = "Context::is_empty")]
    pub context: Context,
    /// As in a check.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "bounded::list::<MAX_CONTEXTUAL_TUPLES, _, _>")]
    #[schema(max_items = 100)]
    pub contextual_tuples: Vec<ContextualTuple>,
    /// As in a check.
    #[serde(default, skip_serializing_if = "Links::is_empty")]
    pub links: Links,
    /// As in a check.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "bounded::list::<MAX_LINKS, _, _>")]
    #[schema(max_items = 1_000)]
    pub parents: Vec<Name>,
    /// As in a check.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub at_least: Option<Token>,
    /// As in a check.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wait_ms: Option<u32>,
    /// How long the write that takes the hold away waits for the session's end. By default, 250.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(maximum = 1_000)]
    pub close_within_ms: Option<u32>,
    /// An open stream, which is to carry the revocation. The reply is then a single line.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream: Option<HoldId>,
    /// The caller's own number for the hold. Its revocation repeats it, since that may overtake the reply.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tag: Option<u64>,
}

impl From<Check> for HoldRequest {
    fn from(check: Check) -> Self {
        Self {
            subject: check.subject,
            action: check.action,
            resource: check.resource,
            store: check.store,
            model: check.model,
            context: check.context,
            contextual_tuples: check.contextual_tuples,
            links: check.links,
            parents: check.parents,
            at_least: None,
            wait_ms: None,
            close_within_ms: None,
            stream: None,
            tag: None,
        }
    }
}

impl From<HoldRequest> for Check {
    fn from(request: HoldRequest) -> Self {
        Self {
            subject: request.subject,
            action: request.action,
            resource: request.resource,
            store: request.store,
            model: request.model,
            context: request.context,
            contextual_tuples: request.contextual_tuples,
            links: request.links,
            parents: request.parents,
        }
    }
}

/// One line of a stream of holds. If none has come for 1 s, or the stream breaks, end all its sessions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum HoldEvent {
    /// Begins a stream that many holds can share.
    Opened {
        /// What a request for a hold names it by.
        stream: HoldId,
    },
    /// The check is allowed, and is held.
    Held {
        /// What to `DELETE` once the session has ended.
        hold: HoldId,
        /// Where it was checked.
        position: Position,
    },
    /// The check is denied, and nothing is held.
    Denied {
        /// Where it was checked.
        position: Position,
    },
    /// The holds that have not been revoked still stand.
    Current {
        /// Where they were last known to.
        position: Position,
    },
    /// End the session, and then `DELETE` the hold.
    Revoked {
        /// The hold.
        hold: HoldId,
        /// As in its request.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        tag: Option<u64>,
        /// That of the write which took it away, or else the server's.
        position: Position,
        /// Why.
        reason: HoldReason,
    },
}

/// Why a hold was revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldReason {
    /// Its check is denied now.
    Denied,
    /// It rests on a grant or a tuple whose time has passed, although the nodes have yet to expire that.
    ExpiryOverdue,
    /// Its check is an error now.
    Unanswerable,
    /// The agent had no time to check it again.
    Overloaded,
    /// The server cannot prove that it is current, or gives a reason that this version does not know.
    #[serde(other)]
    NotCurrent,
}

impl HoldReason {
    /// As it is spelled in JSON.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Denied => "denied",
            Self::ExpiryOverdue => "expiry_overdue",
            Self::Unanswerable => "unanswerable",
            Self::Overloaded => "overloaded",
            Self::NotCurrent => "not_current",
        }
    }
}

/// What became of the holds that a write took away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HoldsReceipt {
    /// Those whose applications have confirmed that the session has ended.
    pub closed: u32,
    /// Those whose applications were told, and have not confirmed in time.
    pub unconfirmed: u32,
    /// So many of the unconfirmed had been revoked before this write, as by an expiry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revoked_earlier: Option<u32>,
    /// The servers with holds that have not said whether the write took any of theirs.
    pub servers_unheard: u32,
    /// So many of those are [missing](crate::Status::missing_servers), so a repeat will not help.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub servers_missing: Option<u32>,
    /// If there are some: this long after the reply, any such hold has been revoked there too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unheard_end_within_ms: Option<u32>,
}

impl HoldsReceipt {
    /// Whether no session that the write took away may still be open.
    pub fn are_all_closed(&self) -> bool {
        self.unconfirmed == 0 && self.servers_unheard == 0
    }
}
