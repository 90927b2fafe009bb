//! A stored tuple by its names, and the changes that write, delete and rename it.

use inforce_api::{Change, Name, OldCondition, StoreName, Ulid, time};
use inforce_model::{Object, Tuple, TupleCondition};

use crate::TupleKey;

/// A tuple that is in a store, spelled as it was written.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "`Change::WriteTuple` explains the first")]
pub struct StoredTuple {
    pub store: String,
    pub user: String,
    pub relation: String,
    pub object: String,
    pub expires_unix_ms: Option<u64>,
    pub condition: Option<TupleCondition>,
    /// Whether removing it could give somebody access.
    pub can_deny: bool,
    /// Whether it could give somebody access.
    pub can_grant: bool,
    /// Whether it stands for a membership in the directory, and so comes and goes with that.
    pub is_bound: bool,
    /// Whether an offboarding has left it only to block.
    pub is_tombstone: bool,
}

impl StoredTuple {
    /// The change that writes it, if that `model` admits it. There is none if it is misspelled, as
    /// the tuple for a group with a space in its name is.
    pub fn write(&self, model: Option<Ulid>) -> Option<Change> {
        let (store, [user, relation, object]) = self.names()?;
        let expires_at = self.expires_unix_ms.map(time);
        let condition = self.condition.clone();
        Some(Change::WriteTuple {
            store,
            user,
            relation,
            object,
            model,
            expires_at,
            strict: false,
            condition,
            old_condition: OldCondition::Replace,
            tombstone: self.is_tombstone,
        })
    }

    /// The change that deletes it, on the same terms.
    pub fn delete(&self) -> Option<Change> {
        let (store, [user, relation, object]) = self.names()?;
        Some(Change::DeleteTuple { store, user, relation, object, strict: false })
    }

    /// The change that does to it what `revoke_all` does to the tuples of its subject.
    pub fn offboard(self) -> Option<Change> {
        if self.can_deny { Self { is_tombstone: true, ..self }.write(None) } else { self.delete() }
    }

    /// The same tuple once the subject `old` is called `new`, unless no tuple can spell that.
    pub fn renamed(&self, old: &str, new: &str) -> Option<Self> {
        let mut tuple = self.parse()?;
        let label = tuple.label();
        for end in [&mut tuple.user.object, &mut tuple.object] {
            if *end.subject() == *old {
                *end = Object::of_subject(end.kind, new);
            }
        }
        let renamed =
            Self { user: tuple.user.to_string(), object: tuple.object.to_string(), ..self.clone() };
        // `*` would turn one person into everybody, and `a#b` into a userset.
        let read = renamed.parse().filter(|read| *read == tuple && read.label() == label)?;
        let has_new_name = [read.user.object, read.object].iter().any(|end| *end.subject() == *new);
        has_new_name.then_some(renamed)
    }

    /// Whether it grants and blocks whenever `other`, which has the same names, would.
    pub fn covers(&self, other: &Self) -> bool {
        let end = |it: &Self| it.expires_unix_ms.unwrap_or(u64::MAX);
        end(self) >= end(other)
            && (!self.is_tombstone || other.is_tombstone)
            && (self.condition.is_none() || self.condition == other.condition)
    }

    /// Whether it puts a userset in itself, which says nothing, and which no request may write.
    pub fn is_circular(&self) -> bool {
        self.user.split_once('#') == Some((&self.object, &self.relation))
    }

    /// Whether its user is everybody of a type.
    pub fn is_wildcard(&self) -> bool {
        self.user.ends_with(":*")
    }

    fn parse(&self) -> Option<Tuple<'_>> {
        if self.is_tombstone { self.key().parse_stored() } else { self.key().parse() }.ok()
    }

    pub(super) fn key(&self) -> TupleKey<'_> {
        let Self { store, user, relation, object, .. } = self;
        TupleKey { store, user, relation, object }
    }

    fn names(&self) -> Option<(StoreName, [Name; 3])> {
        self.parse()?;
        let [user, relation, object] =
            [&self.user, &self.relation, &self.object].map(|it| it.parse().ok());
        Some((self.store.parse().ok()?, [user?, relation?, object?]))
    }
}
