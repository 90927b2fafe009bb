//! Keeps the names in a check as their parts. Joined, a name with a `#` or a `:` may be read as another.

use inforce_model::{Object, Tuple, User};

/// A [`User`] or an [`Object`] that owns its text.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Named {
    kind: String,
    id: String,
    relation: Option<String>,
}

/// The same for a [`Tuple`].
pub(super) struct Asked {
    user: Named,
    relation: String,
    object: Named,
}

impl Named {
    pub(super) fn of(User { object: Object { kind, id }, relation }: User<'_>) -> Self {
        Self { kind: kind.to_owned(), id: id.to_owned(), relation: relation.map(str::to_owned) }
    }

    pub(super) fn user(&self) -> User<'_> {
        let object = Object { kind: &self.kind, id: &self.id };
        User { object, relation: self.relation.as_deref() }
    }
}

impl Asked {
    pub(super) fn of(Tuple { user, relation, object }: Tuple<'_>) -> Self {
        let object = Named::of(User { object, relation: None });
        Self { user: Named::of(user), relation: relation.to_owned(), object }
    }

    pub(super) fn question(&self) -> Tuple<'_> {
        Tuple {
            user: self.user.user(),
            relation: &self.relation,
            object: self.object.user().object,
        }
    }
}
