//! What the cache at the end of one link may be sent, given its server's scope (O1 to O3).
//!
//! Every range passes through here on its way to a cache.

use inforce_link::LinkError;
use inforce_protocol::{Allotment, Applicant, Position};

use crate::past::{Next, Past};

pub(crate) struct Recipient {
    applicant: Applicant,
    /// It is none while the relay has no head.
    allotment: Option<Allotment>,
    /// The [edition](Past::scopes_edition) of the scopes that it was taken from.
    edition: u64,
}

/// Recipients of one kind are sent the same of any range that the relay has kept.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Kind {
    pub(crate) edition: u64,
    digest: Option<u64>,
}

impl Recipient {
    pub(crate) fn new(applicant: Applicant) -> Self {
        Self { applicant, allotment: None, edition: 0 }
    }

    /// Takes in any change to the scopes. It fails if this relay may not serve the server at all.
    #[inline]
    pub(crate) fn refresh(&mut self, past: &Past) -> Result<(), LinkError> {
        if self.edition == past.scopes_edition() {
            return Ok(());
        }
        let (edition, scopes) = past.scopes();
        self.allotment = scopes.as_ref().and_then(|it| it.admit(self.applicant));
        if scopes.is_some() && self.allotment.is_none() {
            return Err(LinkError::Uncovered);
        }
        self.edition = edition;
        Ok(())
    }

    /// Its kind, unless a cache at `position` is to be sent no range.
    #[inline]
    pub(crate) fn kind_at(&mut self, past: &Past, position: Position) -> Option<Kind> {
        self.refresh(past).ok()?;
        let allotment = self.allotment.as_ref().filter(|it| it.since <= position)?;
        Some(Kind { edition: self.edition, digest: allotment.digest() })
    }

    /// Whether a cache at `position` has a state from before its server's present scope.
    pub(crate) fn is_rescoped_since(&self, position: Position) -> bool {
        self.allotment.as_ref().is_some_and(|it| it.since > position)
    }

    /// Its share of [`Past::next_after`]. If the scopes have just changed, there is none for now.
    pub(crate) fn next_after(
        &self,
        past: &Past,
        (position, upto): (Position, Position),
        max_bytes: usize,
    ) -> Next {
        let next = past.next_after(position, upto, max_bytes);
        let Next::Stretch(next) = next else { return next };
        let allotment = self.allotment.as_ref().filter(|_| self.edition == past.scopes_edition());
        allotment.and_then(|it| next.narrowed(position, it)).map_or(Next::Later, Next::Stretch)
    }
}
