//! The one rule for which of a source's changes take access away.
//!
//! The ledger says which relations can grant and which can deny, under every model that answers. A
//! change makes its tuple last for less time or for more. Those two facts decide, and nothing else does:
//! an expiry that moves forward is a removal, although it is sent as a write.

use inforce_api::{Name, SourceRelations};

use crate::tuples::Key;

/// What a change can do to anybody's access. They are in the order in which it is safe to apply them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Effect {
    /// It lets nobody in.
    Takes,
    /// Its relation both grants and denies, so it may let one person in and keep another out.
    Either,
    /// It keeps nobody out.
    Gives,
}

impl Effect {
    /// That of a change to `key`, which `shrinks` if the tuple is to go, or to end sooner than it did.
    pub(crate) fn of(relations: &SourceRelations, key: &Key, shrinks: bool) -> Self {
        let [.., relation, kind] = key.label();
        Self::in_relation(relations, kind, relation, shrinks)
    }

    /// The same for any tuple of `relation` on an object of this `kind`.
    pub(crate) fn in_relation(
        relations: &SourceRelations,
        kind: &str,
        relation: &str,
        shrinks: bool,
    ) -> Self {
        let is_among =
            |all: &[Name]| all.iter().any(|it| it.split_once('#') == Some((kind, relation)));
        match (is_among(&relations.can_grant), is_among(&relations.can_deny)) {
            (true, true) => Self::Either,
            (_, is_block) if is_block != shrinks => Self::Takes,
            _ => Self::Gives,
        }
    }
}
