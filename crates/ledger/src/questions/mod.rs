//! An administrator's questions, answered from a pin.
//!
//! The reverse index only proposes candidates. Whether one is allowed is always decided by the
//! evaluator that workers use, so a list cannot show what a check would deny.

mod explain;
mod lists;
mod profile;
mod searches;

use inforce_api::{HeldGrant, Name, Timestamp};
use inforce_index::{Edge, Id, Relation, Space, Verdict, View, WalkTooLong};

use crate::Pin;
use crate::pin::name_of;

/// A check that the answer depends on is an error, so the answer is one too.
#[derive(Debug, thiserror::Error)]
#[error("{from:?} cannot be checked: {cause}")]
pub struct TooComplex {
    from: Name,
    cause: WalkTooLong,
}

impl Pin {
    fn view(&self) -> View<'_> {
        self.index.view()
    }

    fn name(&self, space: Space, id: Id) -> Name {
        Name::new(name_of(self.view(), space, id)).expect("names are validated before the log")
    }

    fn held(&self, grant: Edge) -> HeldGrant {
        let time = |&unix_ms: &u64| Timestamp::from_millisecond(unix_ms.try_into().ok()?).ok();
        HeldGrant {
            subject: self.name(Space::Subject, grant.from),
            action: self.name(Space::Action, grant.action),
            resource: self.name(Space::Resource, grant.to),
            expires_at: self.expiries.get(&grant).and_then(time),
        }
    }

    /// `id` itself, and then every group, role or parent that is above it.
    fn above(&self, space: Space, id: Id) -> Result<Vec<Id>, TooComplex> {
        self.view().reach(upward(space), id).map_err(|cause| self.too_complex(id, cause))
    }

    /// The subject, or the nearest group of it, that is suspended.
    fn suspension(&self, subject: Id) -> Result<Option<Id>, TooComplex> {
        let groups = self.above(Space::Subject, subject)?;
        Ok(groups.into_iter().find(|&group| self.view().contains(Edge::suspension(group))))
    }

    /// The grant that makes a check of `asked` allowed.
    fn allowing(&self, asked: Edge) -> Result<Option<Edge>, TooComplex> {
        match self.view().decide(asked.from, asked.action, asked.to) {
            Ok(Verdict::Granted(grant)) => Ok(Some(grant)),
            Ok(Verdict::Suspended(_) | Verdict::NotGranted) => Ok(None),
            Err(cause) => Err(match cause.0.space() {
                Space::Subject => self.too_complex(asked.from, cause),
                Space::Action => self.too_complex(asked.action, cause),
                Space::Resource => self.too_complex(asked.to, cause),
            }),
        }
    }

    fn too_complex(&self, id: Id, cause: WalkTooLong) -> TooComplex {
        TooComplex { from: self.name(cause.0.space(), id), cause }
    }
}

/// The relation that a check follows from a name in this space.
fn upward(space: Space) -> Relation {
    match space {
        Space::Subject => Relation::Groups,
        Space::Action => Relation::Roles,
        Space::Resource => Relation::Parents,
    }
}
