//! What a request does to one resource, in the form that every provider's dialect is reduced to.

mod members;
mod read;

use std::collections::BTreeMap;
use std::ops::Not;

use serde::{Deserialize, Serialize};
use serde_json::Value;

pub use self::read::Unreadable;
use crate::edit::Edit;
use crate::schema::ACTIVE;
use crate::{Error, Id, Kind, Object};

/// What a request does to one resource. It does not depend on what the resource is like now.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revision {
    /// Whether it is a whole document, which replaces the attributes that it does not mention.
    pub(crate) is_whole: bool,
    edits: Vec<(String, Edit)>,
    /// Whether a group loses every member that is not added again.
    pub(crate) clears_members: bool,
    /// Members added (true) and removed. The last word on each one counts.
    pub(crate) members: Vec<(Id, bool)>,
    /// The members whom `clears_members` leaves as they are, in the group or out of it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) spared: Vec<Id>,
    /// Whether an operation removes `active`. A user who is no longer said to be active is not.
    #[serde(default, skip_serializing_if = "Not::not")]
    removes_active: bool,
    /// Whether its `userName` has a space at either end, which no new name may. It is noted when the
    /// request is read, so that the entries of release 0.1, which took such names, replay alike.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub(crate) pads_name: bool,
    /// Whether it is a document without `members`. That empties a group only if all of it applies.
    #[serde(skip)]
    omits_members: bool,
}

impl Revision {
    /// Whether a group loses every member that is not added again.
    pub fn clears_members(&self) -> bool {
        self.clears_members
    }

    pub(crate) fn apply(&self, mut attributes: Object) -> Result<Object, Error> {
        if self.is_whole {
            // A document that says nothing of `active` lets nobody back in.
            attributes.retain(|name, _| name == ACTIVE);
        }
        self.edits.iter().try_for_each(|(name, edit)| edit.apply(name, &mut attributes))?;
        Ok(attributes)
    }

    /// What the request itself says of `active`, whatever is stored.
    pub(crate) fn active(&self) -> Option<bool> {
        self.sets(ACTIVE)?.as_bool().or(self.removes_active.then_some(false))
    }

    /// The value that it leaves in `attribute`, if that does not depend on what is stored.
    pub(crate) fn sets(&self, attribute: &str) -> Option<&Value> {
        match self.edits.iter().rfind(|(name, _)| name == attribute)? {
            (_, Edit::Set(value)) => Some(value),
            _ => None,
        }
    }

    pub(crate) fn is_protective(&self) -> bool {
        let only_removes = self.edits.is_empty() && self.members.iter().all(|&(_, added)| !added);
        only_removes || self.active() == Some(false)
    }

    pub(crate) fn only_removes(&self) -> bool {
        !self.is_whole && self.is_protective() && self.edits.iter().all(|(name, _)| name == ACTIVE)
    }

    pub(crate) fn mentions(&self, attribute: &str) -> bool {
        self.edits.iter().any(|(name, _)| name == attribute)
    }

    /// A patch that only sets `active` to false.
    pub(crate) fn deactivation() -> Self {
        Self { edits: vec![(ACTIVE.to_owned(), Edit::Set(false.into()))], ..Self::default() }
    }

    /// The part of it that deactivates a user or takes members out of a group, if there is one.
    pub(crate) fn removals(&self, kind: Kind) -> Option<Self> {
        if kind == Kind::User {
            return (self.active() == Some(false)).then(Self::deactivation);
        }
        let last_words = BTreeMap::from_iter(self.members.iter().copied());
        let (added, members): (Vec<_>, Vec<_>) = last_words.into_iter().partition(|it| it.1);
        let clears_members = self.clears_members && !self.omits_members;
        let spared = self.spared.iter().copied().chain(added.into_iter().map(|(id, _)| id));
        let spared = spared.filter(|_| clears_members).collect();
        (clears_members || !members.is_empty()).then(|| Self {
            clears_members,
            members,
            spared,
            ..Self::default()
        })
    }
}
