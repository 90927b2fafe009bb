//! The checks of one store that may be allowed for a name, whatever their relations and types.

use std::collections::BTreeSet;
use std::fmt::Write;

use inforce_api::Name;
use inforce_index::{Id, Space};
use inforce_model::{Object, Plan, User, WILDCARD, known_spellings};

use super::{Lister, walk};
use crate::Model;
use crate::queries::{End, Sorter};
use crate::reads::prefetched;

/// The walks ran out of time, so any candidate may be missing.
pub(crate) struct Late;

/// Where the candidates go.
struct Candidates<'a, 's> {
    model: &'a Model,
    about: End,
    action: Option<&'a str>,
    sorter: &'s mut Sorter,
    /// The relations whose walk passed its budget, or that have a name too long for any check.
    too_long: BTreeSet<&'a str>,
    /// The subject, the resource and the key of the last one.
    texts: [String; 3],
}

/// A type, or a relation of one, and its place in the plan.
#[derive(Clone, Copy)]
struct Definition<'a> {
    place: u32,
    kind: &'a str,
    relation: Option<&'a str>,
}

impl<'a> Lister<'a> {
    /// Offers the checks that have `name` at the end that the list is `about`. Returns the relations
    /// that are too long to list.
    pub(crate) fn candidates(
        &mut self,
        about: End,
        name: &str,
        action: Option<&'a str>,
        sorter: &mut Sorter,
    ) -> Result<Vec<String>, Late> {
        let too_long = BTreeSet::new();
        let pin = self.pin;
        let model = self.graph.model;
        let mut found =
            Candidates { model, about, action, sorter, too_long, texts: Default::default() };
        let is_known = &|it: &str| pin.knows_subject(it);
        let userset = User::parse_known(name, is_known).ok().filter(|user| user.relation.is_some());
        for definition in definitions(self.graph.plan) {
            let Definition { kind, relation, .. } = definition;
            let object = match userset {
                Some(user) if about == End::Subject && user.relation == relation => {
                    Some(user.object).filter(|_| user.object.kind == kind)
                }
                _ => self.as_object(kind, name),
            };
            let Some(object) = object.filter(|&it| self.graph.store.may_name(it).is_ok()) else {
                continue;
            };
            match about {
                End::Subject => self.objects_of(object, definition, &mut found)?,
                End::Resource => self.users_of(object, definition, &mut found)?,
            }
        }
        Ok(found.too_long.into_iter().map(str::to_owned).collect())
    }

    /// The relations in which only the application's rows could tell what `name` has, and why.
    pub(crate) fn lacking_links(
        &self,
        about: End,
        name: &str,
        action: Option<&str>,
    ) -> BTreeSet<(&'a str, String)> {
        let is_concerned = |it: &Definition| match about {
            End::Subject => known_spellings(name).all(|it| self.pin.lock_out(&it).is_none()),
            End::Resource => self.as_object(it.kind, name).is_some(),
        };
        let lacking = definitions(self.graph.plan).filter_map(|it| {
            let relation = it.relation.filter(|&it| action.is_none_or(|only| only == it))?;
            let why = self.graph.is_whole_below(it.place).err().filter(|_| is_concerned(&it))?;
            Some((relation, why.spelled()))
        });
        lacking.collect()
    }

    /// `asker` says whether the user is `who` itself, or which userset of it.
    fn objects_of(
        &mut self,
        who: Object<'_>,
        asker: Definition<'a>,
        found: &mut Candidates<'a, '_>,
    ) -> Result<(), Late> {
        let user = User { object: who, relation: asker.relation };
        // A suspension would deny each of what may be millions of candidates.
        if user.relation.is_none() && self.pin.lock_out(&who.subject()).is_some() {
            return Ok(());
        }
        for root in definitions(self.graph.plan) {
            let Some(relation) = found.wanted(root) else { continue };
            self.in_time()?;
            let Ok(ids) = walk::objects(&mut self.graph, who, asker.place, root.place) else {
                found.too_long.insert(relation);
                continue;
            };
            for name in self.names(ids.into_iter()) {
                found.offer(user, relation, Object::of_subject(root.kind, &name));
            }
        }
        Ok(())
    }

    fn users_of(
        &mut self,
        object: Object<'_>,
        root: Definition<'a>,
        found: &mut Candidates<'a, '_>,
    ) -> Result<(), Late> {
        let relation = found.wanted(root).filter(|_| object.id != WILDCARD);
        let Some(relation) = relation else { return Ok(()) };
        for asker in definitions(self.graph.plan) {
            self.in_time()?;
            let Ok(ids) = walk::users(&mut self.graph, object, root.place, asker.place) else {
                found.too_long.insert(relation);
                continue;
            };
            for name in self.names(ids.into_iter().map(|(id, _)| id)) {
                let who = Object::of_subject(asker.kind, &name);
                let user = User { object: who, relation: asker.relation };
                found.offer(user, relation, object);
            }
        }
        Ok(())
    }

    /// The object of this type that `name` covers, if there is one.
    fn as_object<'n>(&self, kind: &'n str, name: &'n str) -> Option<Object<'n>> {
        let is_known = &|it: &str| self.pin.knows_subject(it);
        let is_it = |&object: &Object<'_>| {
            Object::parse_known(&object.to_string(), is_known).is_some()
                && *object.subject() == *name
                && self.graph.model.can_name(object)
        };
        let typed = Object::parse_known(name, is_known).filter(|it| it.kind == kind);
        typed.or_else(|| Some(Object::of_subject(kind, name)).filter(is_it))
    }

    fn names(&self, ids: impl Iterator<Item = Id>) -> impl Iterator<Item = String> {
        let ids = prefetched(self.pin.index.view(), ids, |&id| (Space::Subject, id));
        ids.filter_map(|id| self.graph.name(id))
    }

    fn in_time(&self) -> Result<(), Late> {
        if (self.is_late)() { Err(Late) } else { Ok(()) }
    }
}

impl<'a> Candidates<'a, '_> {
    /// The relation that `definition` is, if the list has it.
    fn wanted(&self, definition: Definition<'a>) -> Option<&'a str> {
        definition.relation.filter(|&it| self.action.is_none_or(|only| only == it))
    }

    /// A check whose text would be read otherwise, as `user:ana#1` is, is offered all the same. The
    /// list then names it among what is left out.
    fn offer(&mut self, user: User<'_>, relation: &'a str, object: Object<'_>) {
        // A userset has relations on its own object with no tuple at all, which tells nothing.
        if user.relation.is_some() && user.object == object {
            return;
        }
        self.texts.iter_mut().for_each(String::clear);
        let [subject, resource, key] = &mut self.texts;
        _ = write!(subject, "{user}");
        _ = write!(resource, "{object}");
        let names = [subject.as_str(), relation, resource];
        if names.iter().any(|name| Name::check(name).is_err()) {
            self.too_long.insert(relation);
        } else if !user.object.id.contains(':') || self.model.can_name(user.object) {
            let [other, action, own] = self.about.order(names);
            key.extend([other, "\0", action, "\0", own]);
            self.sorter.offer(key.as_bytes(), Id(0));
        }
    }
}

fn definitions(plan: &Plan) -> impl Iterator<Item = Definition<'_>> {
    (0..).zip(&plan.definitions).map(|(place, definition)| match definition.name.split_once('#') {
        Some((kind, relation)) => Definition { place, kind, relation: Some(relation) },
        None => Definition { place, kind: &definition.name, relation: None },
    })
}
