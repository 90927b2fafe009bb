//! An identity provider's SCIM request, as the log holds it.

use serde::{Deserialize, Serialize};

use crate::{Id, Kind, Revision};

/// What a provider asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    /// Makes a resource under a new id.
    Create(Id, Revision),
    /// Replaces or patches one.
    Revise(Id, Revision),
    /// Deletes one.
    Delete(Id),
}

impl Operation {
    /// The bytes for the log. Its values need a format that describes itself.
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("an operation is JSON")
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &[u8]) -> serde_json::Result<Self> {
        serde_json::from_slice(bytes)
    }

    /// Whether it is about a user or a group.
    pub fn kind(&self) -> Kind {
        let (Self::Create(id, _) | Self::Revise(id, _) | Self::Delete(id)) = self;
        id.kind
    }

    /// Whether it deletes, deactivates, or only removes members. Capacity is reserved for these.
    pub fn is_protective(&self) -> bool {
        match self {
            Self::Create(..) => false,
            Self::Revise(_, revision) => revision.is_protective(),
            Self::Delete(_) => true,
        }
    }

    /// If it deactivates a user, the operation that does nothing else.
    pub fn deactivation(&self) -> Option<Self> {
        match self {
            Self::Revise(id, revision) if revision.active() == Some(false) => {
                Some(Self::Revise(*id, Revision::deactivation()))
            }
            _ => None,
        }
    }

    /// The same if it deletes a user too, since that also deactivates their name.
    pub fn lock_out(&self) -> Option<Self> {
        match *self {
            Self::Delete(id) if id.kind == Kind::User => {
                Some(Self::Revise(id, Revision::deactivation()))
            }
            _ => self.deactivation(),
        }
    }

    /// The part of it that deletes, deactivates or takes members out, if there is one. That adds
    /// nobody and renames nothing, so it can be applied alone, and more than once.
    pub fn removals(&self) -> Option<Self> {
        match self {
            Self::Create(..) => None,
            Self::Revise(id, revision) => Some(Self::Revise(*id, revision.removals(id.kind)?)),
            Self::Delete(id) => Some(Self::Delete(*id)),
        }
    }

    /// Whether it is nothing but its [removals](Self::removals).
    pub fn only_removes(&self) -> bool {
        match self {
            Self::Create(..) => false,
            Self::Revise(_, revision) => revision.only_removes(),
            Self::Delete(_) => true,
        }
    }

    /// Whether it gives an existing user a `userName`, which may be another than before.
    pub fn may_rename_user(&self) -> bool {
        matches!(self, Self::Revise(id, it) if id.kind == Kind::User && it.mentions(id.kind.named_by()))
    }

    /// The user whom it revises, and the `userName` that it sets, if it sets one.
    pub fn user_name(&self) -> Option<(Id, &str)> {
        match self {
            Self::Revise(id, it) if id.kind == Kind::User => {
                Some((*id, it.sets(id.kind.named_by())?.as_str()?))
            }
            _ => None,
        }
    }

    /// The members that it names.
    pub fn members(&self) -> usize {
        match self {
            Self::Create(_, revision) | Self::Revise(_, revision) => {
                revision.members.len() + revision.spared.len()
            }
            Self::Delete(_) => 0,
        }
    }

    /// For the audit trail.
    pub fn reason(&self) -> String {
        match self {
            Self::Create(id, _) => format!("SCIM: create {id}"),
            Self::Revise(id, _) => format!("SCIM: update {id}"),
            Self::Delete(id) => format!("SCIM: delete {id}"),
        }
    }

    /// Whether a request with this reason stands for an operation.
    pub fn is_reason(reason: &str) -> bool {
        reason.starts_with("SCIM: ")
    }

    /// The resource that such a request is for.
    pub fn id_in_reason(reason: &str) -> Option<Id> {
        Id::parse(reason.rsplit(' ').next().filter(|_| Self::is_reason(reason))?)
    }
}
