//! The objects that a row knows, and the labels of the tuples that join them.

use std::ops::Index;

use inforce_model::filter::{Column, ID};
use inforce_model::{ColumnFault, Step};

use super::tree::List;
use super::{FilterQuestion, invalid};
use crate::relate::conditions::admits_bare;
use crate::relate::hidden::HiddenGroups;
use crate::relate::plan::{self, Chosen};
use crate::relate::{Source, Stop, Unanswerable};
use crate::{Damaged, Edge, Id, Relation, Space};

/// The place of the row itself.
pub(super) const ROW: usize = 0;

/// The row itself, or the objects that one of its columns names.
pub(super) struct Place<'a> {
    pub(super) name: &'a str,
    /// The type of its objects.
    pub(super) kind: String,
    pub(super) many: bool,
    /// The place that its tuples start from, and their label.
    link: Option<(usize, Id)>,
    /// The labels of its relation, for every kind of user.
    relation: Vec<Id>,
}

impl Place<'_> {
    /// Takes the hidden groups out of one of its lists, but for those that the store's own tuples
    /// name here. A row could have any other, supplied or not. Where its block would be lost, that is
    /// an error.
    pub(super) fn leave_out<S: Source>(
        &self,
        source: &S,
        hidden: &HiddenGroups,
        list: &mut List,
    ) -> Result<(), Stop> {
        let mut name = Vec::new();
        for id in Vec::from_iter(
            list.ids.iter().copied().filter(|it| self.kind == "group" && it.0 < Id::LIMIT),
        ) {
            let record = source.record(Space::Subject, id)?;
            source.copy_name(record, &mut name);
            if !hidden.include(str::from_utf8(&name).map_err(|_| Damaged)?) {
                continue;
            }
            match self.link {
                Some((_, label)) if is_named_by(source, (id, record), label)? => {
                    // The directory's own tuples bring no names to a server.
                    if plan::is_shared(source, label)? {
                        return Err(Unanswerable::HiddenGroup.into());
                    }
                }
                _ if !list.selects => return Err(Unanswerable::HiddenGroup.into()),
                _ => _ = list.ids.remove(&id),
            }
        }
        Ok(())
    }
}

/// Whether a tuple of `label` has this subject, or one of its usersets, as its user.
fn is_named_by<S: Source>(
    source: &S,
    (id, record): (Id, S::Record),
    label: Id,
) -> Result<bool, Damaged> {
    let has = |relation| {
        Ok(source.seek(record, Edge::link(relation, id, label))?.is_some_and(|it| it.to == label))
    };
    Ok(has(Relation::Objects)? || has(Relation::Shares)?)
}

/// Each comes after the one that it starts from.
pub(super) struct Places<'a>(Vec<Place<'a>>);

impl<'a> Places<'a> {
    pub(super) fn of(
        source: &impl Source,
        model: Chosen,
        question: &FilterQuestion<'a>,
    ) -> Result<Self, Stop> {
        let kind = question.kind.to_owned();
        let row = Place { name: ID, kind, many: false, link: None, relation: Vec::new() };
        let mut places = Self(vec![row]);
        let mut waiting = Vec::from_iter(question.columns);
        while let Some(&(first, _)) = waiting.first() {
            let is_ready = |(nth, (_, column)): (usize, &(_, &Column))| {
                let via = column.via.as_deref().unwrap_or(ID);
                Some((nth, places.0.iter().position(|it| it.name == via && !it.many)?))
            };
            let ready = waiting.iter().enumerate().find_map(is_ready);
            let (nth, from) = ready.ok_or_else(|| invalid(first, ColumnFault::Via))?;
            let (name, column) = waiting.remove(nth);
            places.add(source, model, (name, column), from)?;
            // A column stands for all of its relation's tuples, and so would hide a contextual one.
            let owner = places[from].kind.as_str();
            let given = question.scope.and_then(|it| it.given);
            if given.iter().flat_map(|it| &it.contextual_tuples).any(|it| {
                column.link.as_ref() == Some(&it.relation)
                    && it.object.split(':').next() == Some(owner)
            }) {
                return Err(invalid(name, ColumnFault::Link));
            }
        }
        Ok(places)
    }

    fn add(
        &mut self,
        source: &impl Source,
        model: Chosen,
        (name, column): (&'a str, &Column),
        from: usize,
    ) -> Result<(), Stop> {
        let link = column.link.as_deref().ok_or_else(|| invalid(name, ColumnFault::Link))?;
        let definition = plan::definition(source, model.number, &self[from].kind, Some(link))?;
        let steps = definition.map_or(Ok(Vec::new()), |it| plan::assignments(source, it))?;
        let mut fitting = Vec::new();
        for &(label, step) in &steps {
            let (Step::Direct { kind, .. }
            | Step::Userset { target: kind, .. }
            | Step::Groups { target: kind, .. }) = step
            else {
                return Err(invalid(name, ColumnFault::NotPlain));
            };
            if !admits_bare(source, model, label)? {
                return Err(invalid(name, ColumnFault::NotPlain));
            }
            let kind = plan::name_of_definition(source, Id(kind))?;
            if column.kind.as_ref().is_none_or(|wanted| *wanted == kind) {
                fitting.push((label, kind));
            }
        }
        let fault = if steps.is_empty() { ColumnFault::Link } else { ColumnFault::Kind };
        let [(label, mut kind)] = <[_; 1]>::try_from(fitting).map_err(|_| invalid(name, fault))?;
        kind.truncate(kind.find('#').unwrap_or(kind.len()));
        let relation = steps.into_iter().map(|(label, _)| label).collect();
        self.0.push(Place { name, kind, many: column.many, link: Some((from, label)), relation });
        Ok(())
    }

    /// The columns that hold the tuples of `label` on the object at `from`.
    pub(super) fn linked(&self, from: usize, label: Id) -> impl Iterator<Item = usize> {
        (0..self.0.len()).filter(move |&place| self[place].link == Some((from, label)))
    }

    /// Whether the rows have the relation of `label` there, for this or another kind of user.
    pub(super) fn have_relation(&self, from: usize, label: Id) -> bool {
        self.starting(from).any(|it| it.relation.contains(&label))
    }

    /// Whether the rows know any link of the object at `from`.
    pub(super) fn go_beyond(&self, from: usize) -> bool {
        self.starting(from).next().is_some()
    }

    fn starting(&self, from: usize) -> impl Iterator<Item = &Place<'a>> {
        self.0.iter().filter(move |it| it.link.is_some_and(|link| link.0 == from))
    }
}

impl<'a> Index<usize> for Places<'a> {
    type Output = Place<'a>;

    fn index(&self, place: usize) -> &Place<'a> {
        &self.0[place]
    }
}
