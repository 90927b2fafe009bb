//! Lets a node hide some names from a [`View`], and observe what is read through it.

use std::sync::Arc;

use crate::{Edge, Halt, Id, Relation, Space, View};

/// What a [`View`] is read through. Caches have none.
#[derive(Clone, Default)]
pub struct Lens {
    /// The names that are stored, and count as absent.
    pub hidden: Option<Arc<dyn Fn(Space, Id) -> bool + Send + Sync>>,
    /// Is told of each read, except those of [`View::ids`] and of checks.
    pub observer: Option<Arc<dyn Observer>>,
    /// May end the reader's work.
    pub halt: Option<Halt>,
}

/// One read of a state.
#[derive(Clone, Copy, Debug)]
pub enum Read<'a> {
    /// Whether a name has an id.
    Name(Space, &'a str),
    /// A name that was found, and is hidden.
    HiddenName,
    /// One edge.
    Edge(Edge),
    /// The edges that have the relation, the owner and the target of this one.
    Run(Edge, Concern),
    /// Any part of the set of this owner.
    Set(Relation, Id, Concern),
}

/// The changes that could alter what a reader of several edges concludes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Concern {
    /// Any.
    All,
    /// Only new edges.
    Additions,
    /// Only new memberships, other than a deactivation.
    Joins,
}

/// Counts or notes reads.
pub trait Observer: Send + Sync {
    /// Is told of a read as it begins.
    fn note(&self, read: Read<'_>);

    /// Whether a scan may take another step. If not, it ends as if its set did.
    fn allows_step(&self) -> bool;
}

impl<'a> View<'a> {
    /// The same state, through `lens` or through none.
    #[must_use]
    pub fn through(self, lens: Option<&'a Lens>) -> Self {
        Self { lens, ..self }
    }

    /// The same, for a reader whose conclusion stands if edges that it has scanned are removed.
    #[must_use]
    pub fn ignoring_removals(self) -> Self {
        Self { concern: Concern::Additions, ..self }
    }

    /// The same, for such a reader of memberships who also passes over a deactivation.
    #[must_use]
    pub fn ignoring_deactivations(self) -> Self {
        let concern = if self.concern == Concern::All { Concern::All } else { Concern::Joins };
        Self { concern, ..self }
    }

    /// Says that such a reader's conclusion rests on the edges of one set after all.
    pub fn rely_on(self, relation: Relation, owner: Id) {
        self.note(Read::Set(relation, owner, Concern::All));
    }

    /// The same for one edge.
    pub fn rely_on_edge(self, edge: Edge) {
        self.note(Read::Edge(edge));
    }

    /// The id of `name`, if the lens hides it.
    pub fn hidden_id(self, space: Space, name: &str) -> Option<Id> {
        self.lens?.hidden.as_ref()?;
        self.through(None).id(space, name).filter(|&id| self.hides(space, id))
    }

    /// Whether the lens hides the name of `id`.
    #[inline]
    pub fn hides(self, space: Space, id: Id) -> bool {
        self.lens.and_then(|it| it.hidden.as_ref()).is_some_and(|hides| hides(space, id))
    }

    /// What a search for `name` has `found`, unless the lens hides that.
    #[inline]
    pub(crate) fn shown<T>(
        self,
        space: Space,
        name: &str,
        found: Option<(Id, T)>,
    ) -> Option<(Id, T)> {
        self.note(Read::Name(space, name));
        if found.as_ref().is_some_and(|&(id, _)| self.hides(space, id)) {
            self.note(Read::HiddenName);
            return None;
        }
        found
    }

    #[inline]
    pub(crate) fn observer(self) -> Option<&'a dyn Observer> {
        self.lens?.observer.as_deref()
    }

    #[inline]
    pub(crate) fn note(self, read: Read<'_>) {
        if let Some(observer) = self.observer() {
            observer.note(read);
        }
    }
}
