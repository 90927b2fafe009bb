//! Which scopes each edge and each name is in.
//!
//! A scoped copy has the same ids as the whole state, and only some of its edges and names. An edge
//! has one [`Audience`], or none if no check can reach it. That follows from the edge and from the
//! names of [plans' records](crate::relate::plan), so any copy can be narrowed further.
//!
//! | edges | audience |
//! | --- | --- |
//! | grants, roles and parents | `Grants` |
//! | tuples, their tombstones, terms and renewals; labels, models and stores | their store |
//! | suspensions, memberships, departures, bound tuples, people, the clock and the commit | `Common` |
//!
//! A name goes wherever an edge that mentions it does, except that a common edge names no `group/…`.
//! [`split`] applies these rules to a delta, and [`selection`] to a snapshot.

pub(crate) mod selection;
pub(crate) mod split;

use foldhash::HashMap;
use inforce_model::Object;
use inforce_protocol::{Audience, ServerScope, StoreId};

use crate::layout::state::State;
use crate::relate::Scope;
use crate::relate::plan::{self, Belonging};
use crate::{Damaged, Edge, Id, Relation, Space, View, mentioned_by};

/// Begins the name of each of the directory's groups.
const GROUP: &str = "group/";

impl Edge {
    /// The state is a copy that has only some of the stores.
    pub(crate) const STORES_WITHHELD: Self = Self::link(Relation::Withheld, Id(0), Id(0));

    /// It has no plain grants either, and so lacks the names of most groups.
    pub(crate) const GRANTS_WITHHELD: Self = Self::link(Relation::Withheld, Id(0), Id(1));
}

impl State<'_> {
    /// Whether the state has this edge of [`Relation::Withheld`].
    pub(crate) fn withholds(self, mark: Edge) -> Result<bool, Damaged> {
        let Some(record) = self.record(Space::Action, mark.from)? else { return Ok(false) };
        Ok(self.seek(record, mark.relation, mark.key())? == Some(mark.key()))
    }

    /// Whether it lacks the store that `scope` names, or else plain grants, by its server's scope.
    pub(crate) fn withholds_from(self, scope: Option<Scope<'_>>) -> Result<bool, Damaged> {
        let Some(Scope { store, .. }) = scope.filter(|it| it.parents().is_none()) else {
            return self.withholds(Edge::GRANTS_WITHHELD);
        };
        Ok(self.withholds(Edge::STORES_WITHHELD)?
            && self.find(Space::Action, plan::store_name(store).as_bytes())?.is_none())
    }

    /// Whether `user` could be a group that is locked out, and whose name this copy lacks.
    #[inline]
    pub(crate) fn may_hide(self, user: Object<'_>) -> Result<bool, Damaged> {
        Ok(GROUP.strip_suffix('/') == Some(user.kind)
            && self.withholds(Edge::GRANTS_WITHHELD)?
            && self.find(Space::Subject, user.subject().as_bytes())?.is_none())
    }
}

/// Finds the audiences of the edges of one state.
struct Audiences<'a> {
    view: View<'a>,
    of_records: HashMap<Id, Option<Audience>>,
    /// By their numbers, for those that have been [noted](Self::note_model).
    of_models: HashMap<u32, Audience>,
}

impl<'a> Audiences<'a> {
    fn new(view: View<'a>) -> Self {
        Self { view, of_records: HashMap::default(), of_models: HashMap::default() }
    }

    /// If `record` is a model's, lets its definitions be placed. Nothing else says whose those are.
    fn note_model(&mut self, record: Id) {
        if let Some(Belonging::ModelOf(store)) = self.belonging(record)
            && let Some((number, audience)) = self.first_operand(record).zip(self.of_record(store))
        {
            self.of_models.insert(number.0, audience);
        }
    }

    fn of(&mut self, edge: Edge) -> Option<Audience> {
        use Relation::*;
        match edge.relation {
            Grants | Holders | Roles | Actions | Parents | Children => Some(Audience::Grants),
            Groups | Members | Suspended | Clock | Departing | Committed => Some(Audience::Common),
            Spellings | Person => Some(Audience::Common),
            Objects | Usersets | Links | Nestings | Users | Shares | Tombstones => {
                self.of_label(edge.to)
            }
            Departures => match edge.to.0.checked_sub(1) {
                Some(label) => self.of_label(Id(label)),
                None => Some(Audience::Common),
            },
            Plan | Text | Traits => self.of_record(edge.from),
            Withheld => None,
        }
    }

    /// A staged tuple can outlast its label, whose id may by then be that of something else.
    fn of_label(&mut self, label: Id) -> Option<Audience> {
        if let Some(&known) = self.of_records.get(&label) {
            return known;
        }
        let audience = match self.belonging(label) {
            Some(Belonging::Label(store)) => Some(store.map_or(Audience::Common, Audience::Store)),
            _ => None,
        };
        *self.of_records.entry(label).or_insert(audience)
    }

    fn of_record(&mut self, record: Id) -> Option<Audience> {
        match self.belonging(record)? {
            Belonging::Store => {
                let by_id = self.view.name(Space::Action, self.first_operand(record)?)?;
                StoreId::new(plan::store_in(&by_id)?).map(Audience::Store)
            }
            Belonging::ModelOf(store) => self.of_record(store),
            Belonging::InModel(number) => self.of_models.get(&number).copied(),
            Belonging::Terms(label) => self.of_label(label),
            Belonging::Label(_) => self.of_label(record),
        }
    }

    fn belonging(&self, record: Id) -> Option<Belonging> {
        Belonging::of(&self.view.name(Space::Action, record)?)
    }

    fn first_operand(&self, record: Id) -> Option<Id> {
        Some(self.view.edges(Relation::Plan, record).next()?.action)
    }
}

/// The names that go with an edge. A check finds a member by name, and the groups above it by id.
fn named_by(edge: Edge) -> impl Iterator<Item = (Space, Id)> {
    mentioned_by(edge).take(match edge.relation {
        Relation::Departures => 0,
        Relation::Groups => 1,
        _ => usize::MAX,
    })
}

/// Those in `scope` who are told `name`, if a common edge of `relation` names it.
fn told_of<'a>(
    name: &'a str,
    relation: Relation,
    scope: &'a ServerScope,
) -> impl Iterator<Item = Audience> {
    let is_bound = relation.holds_tuples() || relation == Relation::Tombstones;
    let only = match name.starts_with(GROUP) {
        false => Some(Audience::Common),
        true => (!is_bound).then_some(Audience::Grants),
    };
    let stores = scope.stores().take_while(move |_| only.is_none());
    let bound = stores.filter(|(_, prefix)| prefix.is_some_and(|it| name.starts_with(it)));
    only.filter(|&it| scope.is_in(it)).into_iter().chain(bound.map(|it| Audience::Store(it.0)))
}
