//! How all the tuples of one user end at one position, wherever they are stored.
//!
//! They are not one set, and those that can deny must not simply end. So the user's record gets a
//! [mark](Edge::departure) instead. While it is there, each tuple that names the user counts as:
//!
//! | the tuple | counts as |
//! | --- | --- |
//! | has a [renewal](Edge::renewal), since it was written after the mark | what is stored |
//! | has none, and its label [can deny](Edge::denial) | a tombstone |
//! | has none, and its label cannot | absent |
//!
//! Later deltas store what each tuple counts as, and then remove the mark. Only a [`View`] applies
//! these rules, so a worker reads through one for as long as the state has [`Edge::DEPARTING`].

use crate::edge::Key;
use crate::layout::record::Record;
use crate::layout::state::State;
use crate::relate::{Source, Stored};
use crate::{Damaged, Edge, Id, Pinned, Relation, View};

/// What one read of a set finds. A search with a budget pays for each, since many may find nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Probe {
    /// An edge.
    Counts(Edge),
    /// One that is stored but absent, as are all that come before this one.
    AbsentUpTo(Edge),
}

impl Probe {
    /// The edge, if it counts.
    pub fn edge(self) -> Option<Edge> {
        if let Self::Counts(edge) = self { Some(edge) } else { None }
    }

    pub(crate) fn next(self) -> Key {
        match self {
            Self::Counts(edge) => edge.key().successor(),
            Self::AbsentUpTo(edge) => edge.key(),
        }
    }
}

impl Edge {
    /// It must be there while any subject has a [`departure`](Self::departure).
    pub const DEPARTING: Self = Self::link(Relation::Departing, Id(0), Id(0));

    /// The mark of a subject whose tuples have been taken. It is the first edge of its set.
    pub const fn departure(subject: Id) -> Self {
        Self::link(Relation::Departures, subject, Id(0))
    }

    /// Says that the tuples of `label` can deny. It must not come or go while a departure has any.
    pub const fn denial(label: Id) -> Self {
        Self::link(Relation::Traits, label, Id(0))
    }

    /// Says that the user of a label's tuples is a wildcard. That is nobody, so it never departs.
    pub const fn wildcard(label: Id) -> Self {
        Self::link(Relation::Traits, label, Id(1))
    }

    /// The edge that exempts a tuple from its user's departure, if this holds, mirrors or reverses one.
    pub const fn renewal(self) -> Option<Self> {
        let [user, object] = match self.relation {
            Relation::Objects | Relation::Nestings | Relation::Shares => [self.from, self.action],
            Relation::Usersets | Relation::Links | Relation::Users => [self.action, self.from],
            _ => return None,
        };
        Some(Self::tuple(Relation::Departures, user, Id(self.to.0 + 1), object))
    }
}

impl State<'_> {
    /// A damaged record counts as a yes, since reading through a view is never wrong.
    #[inline]
    pub(crate) fn has_departures(self) -> bool {
        let Edge { relation, from, .. } = Edge::DEPARTING;
        let record = self.record(relation.space(), from);
        let root = record.and_then(|it| it.map_or(Ok(None), |record| record.set(relation)));
        !matches!(root, Ok(None))
    }
}

impl<'a> View<'a> {
    /// Whether an edge of `relation` may count as something else than what is stored.
    pub fn overrides(self, relation: Relation) -> bool {
        use Relation::{Holders, Members, Shares, Tombstones, Users};
        match self.forward {
            Some(_) => matches!(relation, Holders | Members | Users | Shares),
            None => self.has_departures && (relation.holds_tuples() || relation == Tombstones),
        }
    }

    /// Whether a departure covers this tuple, which is then absent or a tombstone.
    pub fn has_departed(self, tuple: Edge) -> bool {
        crate::view::intact(self.covers(tuple))
    }

    /// Reads `first`, or else the next edge of its set. A tombstone that is not stored is found only
    /// by asking for that very one.
    pub(crate) fn try_probe(
        self,
        record: Record<'a>,
        first: Edge,
    ) -> Result<Option<Probe>, Damaged> {
        let is_overridden = self.overrides(first.relation);
        if is_overridden && first.relation == Relation::Tombstones && self.implies(first)? {
            return Ok(Some(Probe::Counts(first)));
        }
        let Some(edge) = Source::seek(&self.state, Stored(record), first)? else { return Ok(None) };
        let beyond = if is_overridden {
            self.forward.map_or(self, Pinned::view).beyond(edge)?
        } else {
            None
        };
        let absent = |key| Probe::AbsentUpTo(Edge::with_key(edge.relation, edge.from, key));
        Ok(Some(beyond.map_or(Probe::Counts(edge), absent)))
    }

    /// Where a search goes on, unless this stored edge counts.
    fn beyond(self, edge: Edge) -> Result<Option<Key>, Damaged> {
        let next = edge.key().successor();
        let Some(renewal) = edge.renewal() else {
            // Ending a subject's grants or groups does not touch their reverses.
            let counts = edge.reversed().map_or(Ok(true), |it| self.stores(it))?;
            return Ok((!counts).then_some(next));
        };
        if !self.covers(edge)? || self.stores(Edge::denial(edge.to))? {
            return Ok(None);
        }
        if matches!(edge.relation, Relation::Usersets | Relation::Links | Relation::Users) {
            return Ok(Some(next));
        }
        // In the user's own record, all of the label is absent up to its next renewal.
        let renewed = self.stored_at(renewal)?.filter(|it| it.to == renewal.to);
        Ok(Some(
            renewed.map_or(Key::new(Id(edge.to.0 + 1), Id(0)), |it| Key::new(edge.to, it.action)),
        ))
    }

    fn implies(self, tombstone: Edge) -> Result<bool, Damaged> {
        for relation in [Relation::Objects, Relation::Usersets] {
            let tuple = Edge { relation, ..tombstone };
            if self.stores(tuple)? {
                return Ok(self.covers(tuple)? && self.stores(Edge::denial(tuple.to))?);
            }
        }
        Ok(false)
    }

    fn covers(self, tuple: Edge) -> Result<bool, Damaged> {
        let Some(renewal) = tuple.renewal().filter(|_| self.has_departures) else {
            return Ok(false);
        };
        Ok(self.stores(Edge::departure(renewal.from))?
            && !self.stores(renewal)?
            && !self.stores(Edge::wildcard(tuple.to))?)
    }

    fn stores(self, edge: Edge) -> Result<bool, Damaged> {
        Ok(self.stored_at(edge)? == Some(edge))
    }

    fn stored_at(self, first: Edge) -> Result<Option<Edge>, Damaged> {
        let record = self.try_stored(first.relation.space(), first.from)?;
        record.map_or(Ok(None), |record| Source::seek(&self.state, Stored(record), first))
    }
}
