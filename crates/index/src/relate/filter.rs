//! Plans a filter: evaluates a model for one user, and stops at the application's columns.
//!
//! 1. [`unfold`] goes down from the relation, and turns its operators into `and` and `or`, with every
//!    negation at a leaf. A leaf says that the row's id, or one of its [`columns`], is in some set.
//! 2. The [`network`] has a gate for each such set, and for each operator that those depend on.
//! 3. [`fill`] walks up from the user, and finds on which objects each gate is sure or possible. A
//!    leaf that selects rows takes the sure ones, and one that excludes rows takes both.
//! 4. The [`tree`] merges the lists of each column, and spells their ids.
//!
//! The first two read no tuple, so a column that is missing is an error for every user alike.
//! [`grants`] need only the last.

mod columns;
mod fill;
mod grants;
mod network;
mod tree;
mod unfold;

use inforce_model::filter::{Columns, Filter, ID, MAX_COLUMNS, MAX_READS, is_column_name};
use inforce_model::{ColumnFault, Object, Parameter, User, WILDCARD};

use self::columns::Places;
use self::network::Network;
use super::hidden::HiddenGroups;
use super::{
    Overlay, Scope, Source, Spellings, Stop, Unanswerable, other_spellings, plan, suspension,
};
use crate::edge::IdLimits;
use crate::layout::state::State;
use crate::{Damaged, Edge, Id, Space, View, people};

/// The id of a user who has no record.
const STRANGER: Id = Id(u32::MAX);

/// Stands for every spelling of a person's name that has no id of its own here.
const UNSTORED: Id = Id(u32::MAX - 1);

/// On which rows of one type may this subject do this action?
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FilterQuestion<'a> {
    /// Who asks.
    pub subject: &'a str,
    /// What they want to do.
    pub action: &'a str,
    /// The type of the rows. For grants, the prefix that makes a resource of a row's id.
    pub kind: &'a str,
    /// What the rows have besides their ids.
    pub columns: &'a Columns,
    /// With a scope, a model answers, and the subject and the action are a user and a relation.
    pub scope: Option<Scope<'a>>,
}

impl FilterQuestion<'_> {
    /// The filter, or why this state has none.
    pub(crate) fn answer(&self, state: State<'_>) -> Result<Result<Filter, Unanswerable>, Damaged> {
        if self.scope.is_none() && state.withholds(Edge::GRANTS_WITHHELD)? {
            return Ok(Err(Unanswerable::OutOfScope));
        }
        let user = User::parse(self.subject).ok().filter(|_| self.scope.is_some());
        let may_be_hidden = user.map_or(Ok(false), |user| state.may_hide(user.object))?;
        let planned = if state.has_departures() {
            self.plan(&View::new(state, IdLimits::default(), true))
        } else {
            self.plan(&state)
        };
        match planned {
            Ok(filter) if may_be_hidden && filter != Filter::Nothing => {
                Ok(Err(Unanswerable::OutOfScope))
            }
            Ok(filter) => Ok(Ok(filter)),
            Err(Stop::Unanswerable(why)) => Ok(Err(why)),
            Err(Stop::Damaged) => Err(Damaged),
        }
    }

    fn plan(&self, source: &impl Source) -> Result<Filter, Stop> {
        let is_misnamed = |&(nth, name): &(usize, &String)| {
            nth >= MAX_COLUMNS || name == ID || !is_column_name(name)
        };
        if let Some((_, name)) = self.columns.keys().enumerate().find(is_misnamed) {
            return Err(invalid(name, ColumnFault::Name));
        }
        match self.scope {
            None => grants::plan(source, self),
            Some(scope) if scope.overlaid().is_none() => self.plan_in(source, scope),
            Some(scope) => self.plan_in(&Overlay::new(source, scope)?, scope),
        }
    }

    fn plan_in<S: Source>(&self, source: &S, scope: Scope<'_>) -> Result<Filter, Stop> {
        let is_known = |name: &str| !matches!(source.find(Space::Subject, name), Ok(None));
        let user = User::parse_known(self.subject, &is_known).map_err(Unanswerable::from)?;
        let model = plan::choose(source, scope)?;
        let root = plan::definition(source, model.number, self.kind, Some(self.action))?;
        let root = root.ok_or(Unanswerable::UnknownRelation)?.0;
        let kind = plan::definition(source, model.number, user.object.kind, user.relation)?;
        let kind = kind.ok_or(Unanswerable::UnknownUser)?.0;
        let hidden = HiddenGroups::of(source, model)?;
        hidden.are_not_among(&[user.object])?;

        let places = Places::of(source, model, self)?;
        let mut budget = Budget::new();
        let mut network = Network::new(source, model, user, kind);
        let shape = unfold::shape(&mut network, &places, root, &mut budget)?;
        network.complete(&mut budget)?;

        let find = |object: Object<'_>| source.find(Space::Subject, &object.subject());
        let holder = find(user.object)?.filter(|_| !user.is_wildcard());
        let others = other_spellings(source, user, &user.object.subject(), holder)?;
        if suspension(source, holder, &others)?.is_some() {
            return Ok(Filter::Nothing);
        }
        let mut in_rows = Vec::new();
        let subject = user.object.subject();
        let is_one = user.relation.is_none() && !user.is_wildcard();
        if is_one && people::find(source, &subject)?.is_some() {
            in_rows = named(source, &others)?;
            in_rows.push(UNSTORED);
        }
        let asker = fill::Asker {
            id: holder.map_or(STRANGER, |it| it.0),
            wildcard: find(Object { id: WILDCARD, ..user.object })?.map(|it| it.0),
            others: &in_rows,
            spellings: &Spellings::of(source, &others)?,
        };
        let sets = fill::sets(&network, scope, asker, &mut budget)?;
        let mut tree = shape.filled(&sets, &mut budget)?;
        if model.uses.hidden_groups {
            tree = tree.revised(&|list| places[list.place].leave_out(source, &hidden, list))?;
        }
        tree.spelled(&|place, ids| {
            let place = &places[place];
            let mut names = Vec::with_capacity(ids.len());
            let (stored, unstored) = ids.split_at(ids.partition_point(|&id| id < UNSTORED));
            names.extend(unstored.contains(&STRANGER).then(|| user.object.id.to_owned()));
            if unstored.contains(&UNSTORED) {
                names.extend(people::likely_spellings(source, &subject)?);
            }
            each_name(source, Space::Subject, stored, |name| {
                names.push(Object::of_subject(&place.kind, name).id.to_owned());
            })?;
            Ok((place.name, names))
        })
    }
}

/// What is left of [`MAX_READS`]. It also ends a walk through a region that is being reused.
struct Budget(usize);

impl Budget {
    const fn new() -> Self {
        Self(MAX_READS)
    }

    #[inline]
    fn spend(&mut self, reads: usize) -> Result<(), Stop> {
        self.0 = self.0.checked_sub(reads).ok_or(Unanswerable::FilterTooLarge)?;
        Ok(())
    }
}

fn invalid(column: &str, fault: ColumnFault) -> Stop {
    Unanswerable::InvalidColumn(Parameter::new(column), fault).into()
}

/// The edge of the same set that would come right after `edge`.
const fn after(edge: Edge) -> Edge {
    Edge { action: Id(edge.action.0 + 1), ..edge }
}

/// Those `subjects` that have names. A scoped copy lacks that of a spelling which only other stores use.
fn named(source: &impl Source, subjects: &[Id]) -> Result<Vec<Id>, Damaged> {
    let mut ids = subjects.iter();
    let mut named = Vec::new();
    each_name(source, Space::Subject, subjects, |name| {
        named.extend(ids.next().filter(|_| !name.is_empty()));
    })?;
    Ok(named)
}

/// Visits the name of each of `ids`, a few of which wait for their cache misses together.
fn each_name(
    source: &impl Source,
    space: Space,
    ids: &[Id],
    mut visit: impl FnMut(&str),
) -> Result<(), Damaged> {
    let mut name = Vec::new();
    for some in ids.chunks(16) {
        if space == Space::Subject {
            source.prefetch_subjects(some);
        }
        for &id in some {
            source.copy_name(source.record(space, id)?, &mut name);
            visit(str::from_utf8(&name).map_err(|_| Damaged)?);
        }
    }
    Ok(())
}
