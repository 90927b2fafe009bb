//! The receipt of a write: what its changes did, and what they left as it was.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Because, Change, Grant, HoldsReceipt, Name, SourceName, StoreName, Timing, Ulid, WriteReply,
};

/// The most misses, and the most unseen effects, that a receipt spells out.
const MAX_MISSES: usize = 100;

/// The reply of `POST /v1/changes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChangesReply {
    /// Where the changes are in force. In a dry run, the position that they were tried on.
    #[serde(flatten)]
    pub write: WriteReply,
    /// The one field that a script needs.
    pub verdict: WriteVerdict,
    /// Nothing was applied, and the receipt says what would have happened.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dry_run: bool,
    /// The id of the store or the model that the request created.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created: Option<Ulid>,
    /// What happened.
    #[serde(flatten)]
    pub receipt: Option<Receipt>,
    /// The open sessions that the changes took away. It is absent from a dry run, and if the node cannot
    /// tell or the caller may not know.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holds: Option<HoldsReceipt>,
    /// The changes are in force, but the receipt's fields are absent. Unless it is `redacted`, this
    /// node lags or has forgotten, and another may answer a retry under the same id.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub receipt_unavailable: bool,
    /// The caller lacks the right `read`, and so is told nothing that depends on the state.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub redacted: bool,
    /// Where the time went, and whom the write waited for. It is absent from a dry run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timing: Option<Timing>,
}

impl ChangesReply {
    /// The reply that gives `receipt`, and its verdict. If the request [lets people in](crate::WriteRequest::lets_in)
    /// on purpose, then that does not count against it.
    pub fn with_receipt(write: WriteReply, mut receipt: Receipt, lets_in: bool) -> Self {
        let waivable = std::mem::take(&mut receipt.waivable);
        receipt.unverified.retain(|it| !lets_in || waivable.binary_search(it).is_err());
        let verdict = receipt.verdict();
        Self {
            verdict,
            receipt: Some(receipt),
            receipt_unavailable: false,
            ..Self::without_receipt(write, true)
        }
    }

    /// The reply to a request of which nothing is known but whether only a receipt could verify it.
    pub fn without_receipt(write: WriteReply, needs_one: bool) -> Self {
        Self {
            write,
            verdict: if needs_one { WriteVerdict::Unverified } else { WriteVerdict::Verified },
            dry_run: false,
            created: None,
            receipt: None,
            holds: None,
            receipt_unavailable: true,
            redacted: false,
            timing: None,
        }
    }

    /// The same with `holds`. A session that may still be open spoils the verdict. So does a server that
    /// was not heard, if the request is of a kind that `may_end_sessions`.
    #[must_use]
    pub fn with_holds(self, holds: HoldsReceipt, may_end_sessions: bool) -> Self {
        let is_in_doubt = holds.unconfirmed > 0 || (may_end_sessions && holds.servers_unheard > 0);
        let judged = if is_in_doubt { self.with_unknown_holds() } else { self };
        Self { holds: Some(holds), ..judged }
    }

    /// The same from a node that cannot tell whether every session has closed.
    #[must_use]
    pub fn with_unknown_holds(self) -> Self {
        match self.verdict {
            WriteVerdict::Verified => Self { verdict: WriteVerdict::Unverified, ..self },
            _ => self,
        }
    }
}

/// What a request did, at its own position. Changes are named by their index in the request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    /// How many changes altered something when their turn came.
    pub changed: u32,
    /// The others, such as the revocation of a grant that did not exist.
    pub unchanged: Vec<u32>,
    /// Each `revoke`, `leave`, `revoke_all` or `unset_parent` after which the access remains another
    /// way. Likewise each tuple that was deleted, or written as a block.
    pub still_allowed: Vec<Finding>,
    /// Each `grant`, `join` or `resume` whose subject a suspension still locks out, and each
    /// `revoke_all` that has suspended its subject to keep it so.
    /// Likewise each tuple that was written, or deleted as a block, whose user is still denied.
    pub still_denied: Vec<Finding>,
    /// Each change that may lift a block or end a lock-out, now or by an expiry. With `check`, the
    /// finding has an example of who got in.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub now_allowed: Vec<Finding>,
    /// Each `suspend`, `resume` or `revoke_all` of a typed name, which covers a second subject.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub also_covered: Vec<Covered>,
    /// How many people the request's suspensions lock out, if it has any. Each person counts once.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub people_reached: Option<u32>,
    /// Each `suspend` or `revoke_all` that reaches no person, and each removal or block with a name
    /// that nothing shows to be in use, such as a misspelt one or a renamed user's old one.
    pub reached_nobody: Vec<u32>,
    /// The first 100 changes that seem to have been meant as others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missed: Vec<Miss>,
    /// Every change that was not followed to its end, for whatever reason. It may belong in the
    /// lists above. If a `suspend` is here, `people_reached` is a minimum.
    pub unchecked: Vec<u32>,
    /// The first 100 of those whose effect depends on what applications bring to their checks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unseen: Vec<Unseen>,
    /// Each `revoke_all` that has removed a tuple which a source still has.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sourced: Vec<Sourced>,
    /// The removals and lock-outs that are unchecked, reached nobody or missed, and the changes that
    /// are in `now_allowed`, unless the request waives `lifts_lockout`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unverified: Vec<u32>,
    /// Those that are unverified only because they are in `now_allowed`. No reply has them.
    #[serde(skip)]
    pub waivable: Vec<u32>,
}

/// A subject that a change covers besides the name that it spells, as `user:ana` covers `ana`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Covered {
    /// The change's index.
    pub change: u32,
    /// That subject.
    pub subject: Name,
}

/// A change that has a name in the wrong case or place, the wrong `op`, or the wrong store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Miss {
    /// The change's index.
    pub change: u32,
    /// The change that would have had an effect.
    pub meant: Change,
}

/// A change that is unverified because no node can see how applications check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unseen {
    /// The change's index.
    pub change: u32,
    /// The store of those checks.
    pub store: StoreName,
    /// A supplied relation, as `type#relation`, through which rows may still give the access.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub supplied: Option<String>,
    /// An older model that checks may pin, under which the change may leave access or give it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model: Option<Ulid>,
}

/// An offboarding that a source may undo: its feed writes the tuple again when it next compares.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Sourced {
    /// The change's index.
    pub change: u32,
    /// One source that has such a tuple.
    pub source: SourceName,
    /// Whether the subject is suspended or deactivated, which outlasts any feed, and nobody else can
    /// get access through it. If not, the change is unverified.
    pub is_locked_out: bool,
}

/// A change that did not have the effect that it suggests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    /// The change's index.
    pub change: u32,
    /// A check that is still allowed. For `leave` and `revoke_all` it is one example.
    /// Under a model, it is the user, relation and object that `because` is about.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check: Option<Grant>,
    /// The path, as `/v1/explain` gives it. One receipt has room for about 1,000 paths.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub because: Option<Because>,
    /// The store of `check`, if the change is a plain `revoke`, or alters a membership in several stores.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store: Option<StoreName>,
}

impl Finding {
    /// A finding without its path.
    pub fn bare(change: u32) -> Self {
        Self { change, check: None, because: None, store: None }
    }
}

/// Whether a request's removals and lock-outs did what they say. It is in force in every case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WriteVerdict {
    /// The access that they name is gone, and no block or lock-out is lifted without a waiver.
    Verified,
    /// One of them left access that it was meant to take: see `still_allowed`.
    AccessRemains,
    /// A change missed, may have let somebody in, or was not followed to its end: see `unverified`.
    /// Or a held session may still be open, or there is no receipt.
    Unverified,
}

impl Receipt {
    /// Notes that a change seems to have been `meant` as another, while there is room.
    pub fn note_miss(&mut self, change: u32, meant: Change) {
        if self.missed.len() < MAX_MISSES {
            self.missed.push(Miss { change, meant });
        }
    }

    /// Makes a change unchecked and unverified, and says why while there is room.
    pub fn note_unseen(&mut self, unseen: Unseen) {
        self.unchecked.push(unseen.change);
        self.unverified.push(unseen.change);
        if self.unseen.len() < MAX_MISSES && self.unseen.iter().all(|it| it.change != unseen.change)
        {
            self.unseen.push(unseen);
        }
    }

    /// The one answer that a script needs.
    pub fn verdict(&self) -> WriteVerdict {
        if !self.still_allowed.is_empty() {
            WriteVerdict::AccessRemains
        } else if !self.unverified.is_empty() {
            WriteVerdict::Unverified
        } else {
            WriteVerdict::Verified
        }
    }
}
