//! The one classification of changes: which of them can take access away, and from whom.
//!
//! Three questions go by it, and so cannot disagree: whether a reply without a receipt is `verified`,
//! which of a receipt's claims count towards its verdict, and whose open sessions a request answers
//! for (L7). It reads only the change and the time. A question that has the state at hand may use that to
//! prove that a change which [connects](Bearing::Connects) is a plain addition, and for nothing else.

use crate::{Op, TupleKey};

/// What a change can do to access, whatever the state.
#[derive(Clone, Copy)]
pub(crate) enum Bearing<'a> {
    /// It can only give.
    Gives,
    /// It gives, unless it leads somebody to a suspension or a block.
    Connects(Whom<'a>),
    /// The same, but with a condition, which may replace a wider one.
    Narrows(Whom<'a>),
    /// It is a removal or a lock-out, or alters rules in a way that a receipt must judge.
    Takes(Whom<'a>),
    /// Checks may get other answers, but it names no access, and lifts no block.
    Rearranges,
}

/// Who may lose by a change.
#[derive(Clone, Copy)]
pub(crate) enum Whom<'a> {
    /// This subject and its members, and only under plain grants.
    Holder(&'a str),
    /// The same, and whoever has access through this subject in a store.
    Subject(&'a str),
    /// Whoever has access through this tuple.
    UserOf(TupleKey<'a>),
    Anybody,
}

impl<'a> Op<'a> {
    /// It names every kind of change, so that a new one cannot go unjudged.
    pub(crate) fn bearing(&self, unix_ms: u64) -> Bearing<'a> {
        use Bearing::{Connects, Gives, Narrows, Rearranges, Takes};
        use Whom::{Anybody, Holder, Subject, UserOf};
        let has_passed = |end: Option<u64>| end.is_some_and(|end| end <= unix_ms);
        match *self {
            Op::Grant { grant, expires_unix_ms } if has_passed(expires_unix_ms) => {
                Takes(Holder(grant.subject))
            }
            // Only a store without a model can be closed.
            Op::Grant { .. } | Op::Resume { .. } | Op::SetParent { .. } | Op::SetClosed { .. } => {
                Gives
            }
            Op::Revoke { grant } => Takes(Holder(grant.subject)),
            Op::RevokeAll { subject } | Op::Suspend { subject } | Op::Leave { subject, .. } => {
                Takes(Subject(subject))
            }
            Op::Join { subject, .. } => Connects(Subject(subject)),
            Op::WriteTuple { tuple, expires_unix_ms, tombstone, .. }
                if tombstone || has_passed(expires_unix_ms) =>
            {
                Takes(UserOf(tuple))
            }
            Op::WriteTuple { tuple, condition: Some(_), .. } => Narrows(UserOf(tuple)),
            Op::WriteTuple { tuple, .. } => Connects(UserOf(tuple)),
            Op::DeleteTuple { tuple, .. } => Takes(UserOf(tuple)),
            Op::CreateStore { .. } | Op::Bind { .. } | Op::BindGroups { relation: Some(_), .. } => {
                Connects(Anybody)
            }
            Op::UnsetParent { .. }
            | Op::DefineRole { .. }
            | Op::WriteModel { .. }
            | Op::RollBackModel { .. }
            | Op::BindGroups { relation: None, .. }
            | Op::Supply { is_supplied: false, .. }
            | Op::AddPeople { .. } => Takes(Anybody),
            // It changes no fact.
            Op::Source { .. } => Gives,
            Op::DeleteStore { .. } | Op::RetireModel { .. } | Op::Supply { .. } => Rearranges,
        }
    }

    /// The removal that it acts as, if it is a grant or a tuple whose time has passed at `unix_ms`.
    pub(crate) fn as_removal(&self, unix_ms: u64) -> Option<Self> {
        match (self, self.bearing(unix_ms)) {
            (&Op::Grant { grant, .. }, Bearing::Takes(_)) => Some(Op::Revoke { grant }),
            (&Op::WriteTuple { tuple, tombstone: false, .. }, Bearing::Takes(_)) => {
                Some(Op::DeleteTuple { tuple, strict: false })
            }
            _ => None,
        }
    }

    /// Whether only a receipt can verify it at `unix_ms`. Any tuple may be a block. A `join` needs one
    /// too, while [the models](crate::Pin::joins_may_lift_blocks) let it lift a block.
    pub fn needs_receipt(&self, unix_ms: u64) -> bool {
        match self.bearing(unix_ms) {
            Bearing::Takes(_) | Bearing::Narrows(_) | Bearing::Connects(Whom::UserOf(_)) => true,
            Bearing::Gives | Bearing::Connects(_) | Bearing::Rearranges => false,
        }
    }
}
