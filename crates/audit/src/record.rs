//! The events that the log's state machine reports, and their encoding as audit records.
//!
//! A record's encoding is what the chain hashes, so the order of its fields can never change. A
//! [`Trailer`] follows the record, and is hashed with it.

use bytes::Bytes;
use inforce_api::{Administration, ApiToken, AuditOutcome};
use inforce_ledger::{Effects, Fact, Request};
use inforce_protocol::Position;
use inforce_rights::{Act, EXPIRY_ACTOR};
use serde::{Deserialize, Serialize};

use crate::stored::{EncodedRecord, Trailer};

/// A node saw `position` come into force at `unix_ms`.
///
/// A change comes into force after its record is made, and at another time on each node. So a node
/// puts the stamp in the log with the next request, or alone if none comes, and the stamp enters
/// the hash chain in the next record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InForceStamp {
    /// The position.
    pub position: Position,
    /// The node's wall clock.
    pub unix_ms: u64,
}

/// What one log entry contributes to the trail.
pub enum TrailInput {
    /// An event, which becomes a record.
    Event(Box<Event>),
    /// A stamp that was logged without a request, and makes no record.
    InForceStamp(InForceStamp),
}

/// Something that happened at one position.
pub struct Event {
    /// The log position.
    pub position: Position,
    /// When, by the leader's clock.
    pub unix_ms: u64,
    /// How much earlier it may have been, if the nodes' clocks disagreed.
    pub doubt_ms: Option<u64>,
    /// The proposing node's latest in-force stamp.
    pub in_force: InForceStamp,
    /// Whether the request applied.
    pub outcome: AuditOutcome,
    /// What happened.
    pub kind: EventKind,
    /// The token that its actor used.
    pub api_token: Option<ApiToken>,
}

/// The kinds of event.
pub enum EventKind {
    /// An encoded [`Request`], and what it did.
    Write(Bytes, Effects),
    /// Grants expired.
    Expiry(Effects),
    /// A request about the service itself.
    Act(Box<Act>),
    /// An act, the encoded [`Request`] that it amounted to, and what that did.
    ActWithWrite(Box<Act>, Bytes, Effects),
}

/// The start of a record, which can be read without the rest.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Header {
    pub(crate) position: Position,
    pub(crate) unix_ms: u64,
    pub(crate) in_force: InForceStamp,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Record<'a> {
    pub(crate) header: Header,
    pub(crate) outcome: AuditOutcome,
    #[serde(borrow)]
    pub(crate) request: Request<'a>,
    pub(crate) administration: Option<Administration>,
    /// For each change, whether it did what it says. A grant that was there already did not.
    pub(crate) effective: Vec<bool>,
    /// The facts added (true) or removed that no change spells out.
    #[serde(borrow)]
    pub(crate) implied: Vec<(Fact<&'a str>, bool)>,
}

impl From<Event> for TrailInput {
    fn from(event: Event) -> Self {
        Self::Event(Box::new(event))
    }
}

impl TrailInput {
    /// Roughly the memory that it holds while it waits to be written.
    pub(crate) fn weight(&self) -> usize {
        match self {
            Self::Event(event) => event.weight(),
            Self::InForceStamp(_) => size_of::<Self>(),
        }
    }
}

impl Event {
    fn weight(&self) -> usize {
        size_of::<Self>()
            + match &self.kind {
                EventKind::Write(request, effects)
                | EventKind::ActWithWrite(_, request, effects) => request.len() + effects.bytes(),
                EventKind::Expiry(effects) => effects.bytes(),
                EventKind::Act(_) => size_of::<Act>(),
            }
    }

    pub(crate) fn encode(&self) -> EncodedRecord {
        let (request, effects, administration) = match &self.kind {
            EventKind::Write(request, effects) => {
                (Request::decode(request).expect("the ledger has read it"), Some(effects), None)
            }
            EventKind::ActWithWrite(act, request, effects) => {
                let request = Request::decode(request).expect("this node has encoded it");
                (request, Some(effects), Some(act.action.clone()))
            }
            EventKind::Expiry(effects) => (no_changes("", EXPIRY_ACTOR, None), Some(effects), None),
            EventKind::Act(act) => {
                let id = act.id.as_deref().unwrap_or_default();
                (
                    no_changes(id, &act.actor.name, act.reason.as_deref()),
                    None,
                    Some(act.action.clone()),
                )
            }
        };
        let implied = effects.map(Effects::implied).unwrap_or_default();
        let record = Record {
            header: Header {
                position: self.position,
                unix_ms: self.unix_ms,
                in_force: self.in_force,
            },
            outcome: self.outcome,
            request,
            administration,
            effective: effects.map(|effects| effects.effective().to_vec()).unwrap_or_default(),
            implied: Vec::new(),
        };
        let trailer = Trailer { doubt_ms: self.doubt_ms, api_token: self.api_token.clone() };
        EncodedRecord::new(record, &implied, &trailer)
    }
}

fn no_changes<'a>(id: &'a str, actor: &'a str, reason: Option<&'a str>) -> Request<'a> {
    Request { id, actor, reason, preconditions: Vec::new(), changes: Vec::new() }
}

impl<'a> Record<'a> {
    /// Every fact that was added (true) or removed at this position. None is listed twice, but for a
    /// tuple that got another condition, which is removed and then added.
    pub(crate) fn effects(&self) -> impl DoubleEndedIterator<Item = (Fact<&'a str>, bool)> {
        let changes = self.request.changes.iter().zip(&self.effective);
        let spelled = changes.filter(|&(_, &effective)| effective).filter_map(|(op, _)| op.fact());
        spelled.chain(self.implied.iter().copied())
    }

    /// Whether the effects are the changes, no more and no fewer.
    pub(crate) fn did_as_asked(&self) -> bool {
        let effective = self.effective.iter().filter(|&&effective| effective).count();
        effective == self.request.changes.len() && self.implied.is_empty()
    }
}
