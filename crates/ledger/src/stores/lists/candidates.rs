//! The checks of one store that may be allowed for a name, whatever their relations and types.

use std::collections::BTreeSet;

use inforce_api::{Name, RowKey};
use inforce_model::{Object, Plan, Tuple, User, WILDCARD, spellings};

use super::{Lister, walk};
use crate::queries::End;

/// The most candidates that one page takes from a store. Those that are denied fill no row, so this
/// is what bounds the page's work. It is over the largest page.
const MAX_CANDIDATES: usize = 20_000;

/// The walks ran out of time, so any candidate may be missing.
pub(crate) struct Late;

/// The first candidates after a cursor.
pub(crate) struct Candidates<'a> {
    about: End,
    action: Option<&'a str>,
    after: Option<&'a RowKey>,
    pub(crate) first: BTreeSet<RowKey>,
    /// Whether more come after those.
    pub(crate) is_cut: bool,
    /// The relations whose walk passed its budget.
    pub(crate) too_long: BTreeSet<&'a str>,
}

/// A type, or a relation of one, and its place in the plan.
#[derive(Clone, Copy)]
struct Definition<'a> {
    place: u32,
    kind: &'a str,
    relation: Option<&'a str>,
}

impl<'a> Lister<'a> {
    /// Proposes the checks after `after` that have `name` at the end that the list is `about`.
    pub(crate) fn candidates(
        &mut self,
        about: End,
        name: &str,
        action: Option<&'a str>,
        after: Option<&'a RowKey>,
    ) -> Result<Candidates<'a>, Late> {
        let mut found = Candidates {
            about,
            action,
            after,
            first: BTreeSet::new(),
            is_cut: false,
            too_long: BTreeSet::new(),
        };
        let userset = User::parse(name).ok().filter(|user| user.relation.is_some());
        for definition in definitions(self.graph.plan) {
            let Definition { kind, relation, .. } = definition;
            let object = match userset {
                Some(user) if about == End::Subject && user.relation == relation => {
                    Some(user.object.to_string()).filter(|_| user.object.kind == kind)
                }
                _ => as_object(kind, name),
            };
            let Some(object) = object.as_deref().and_then(Object::parse) else { continue };
            match about {
                End::Subject => self.objects_of(object, definition, &mut found)?,
                End::Resource => self.users_of(object, definition, &mut found)?,
            }
        }
        Ok(found)
    }

    /// `asker` says whether the user is `who` itself, or which userset of it.
    fn objects_of(
        &mut self,
        who: Object<'_>,
        asker: Definition<'a>,
        found: &mut Candidates<'a>,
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
            for id in ids {
                let name = self.graph.name(id);
                found.offer(Tuple { user, relation, object: Object::of_subject(root.kind, &name) });
            }
        }
        Ok(())
    }

    fn users_of(
        &mut self,
        object: Object<'_>,
        root: Definition<'a>,
        found: &mut Candidates<'a>,
    ) -> Result<(), Late> {
        let relation = found.wanted(root).filter(|_| object.id != WILDCARD);
        let Some(relation) = relation else { return Ok(()) };
        for asker in definitions(self.graph.plan) {
            self.in_time()?;
            let Ok(ids) = walk::users(&mut self.graph, object, root.place, asker.place) else {
                found.too_long.insert(relation);
                continue;
            };
            for id in ids.into_keys() {
                let name = self.graph.name(id);
                let who = Object::of_subject(asker.kind, &name);
                let user = User { object: who, relation: asker.relation };
                found.offer(Tuple { user, relation, object });
            }
        }
        Ok(())
    }

    fn in_time(&self) -> Result<(), Late> {
        if (self.is_late)() { Err(Late) } else { Ok(()) }
    }
}

impl<'a> Candidates<'a> {
    /// The relation that `definition` is, if the list has it.
    fn wanted(&self, definition: Definition<'a>) -> Option<&'a str> {
        definition.relation.filter(|&it| self.action.is_none_or(|only| only == it))
    }

    fn offer(&mut self, check: Tuple<'_>) {
        // A userset has relations on its own object with no tuple at all, which tells nothing.
        if check.user.relation.is_some() && check.user.object == check.object {
            return;
        }
        let Some(key) = self.key(check).filter(|key| Some(key) > self.after) else { return };
        self.first.insert(key);
        if self.first.len() > MAX_CANDIDATES {
            self.first.pop_last();
            self.is_cut = true;
        }
    }

    /// Nothing, if no check can spell it, as when a group of the directory has a space in its name.
    fn key(&self, Tuple { user, relation, object }: Tuple<'_>) -> Option<RowKey> {
        let subject = Name::new(user.to_string()).ok()?;
        let resource = Name::new(object.to_string()).ok()?;
        let parsed = Tuple::parse(&subject, relation, &resource).ok()?;
        let action = Name::new(relation).ok().filter(|_| parsed.user == user)?;
        Some(self.about.key(subject, action, resource))
    }
}

fn definitions(plan: &Plan) -> impl Iterator<Item = Definition<'_>> {
    (0..).zip(&plan.definitions).map(|(place, definition)| match definition.name.split_once('#') {
        Some((kind, relation)) => Definition { place, kind, relation: Some(relation) },
        None => Definition { place, kind: &definition.name, relation: None },
    })
}

/// The object of this type that `name` covers, if there is one.
fn as_object(kind: &str, name: &str) -> Option<String> {
    spellings(name).find_map(|subject| {
        let object = Object::of_subject(kind, &subject).to_string();
        Object::parse(&object).is_some_and(|it| *it.subject() == *subject).then_some(object)
    })
}
