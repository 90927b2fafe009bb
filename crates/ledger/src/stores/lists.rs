//! The objects that a user has a relation on, and the users who have one on an object.
//!
//! A [`walk`] over the [`graph`] of tuples proposes candidates, and ignores conditions, exclusions
//! and suspensions. The workers' evaluator then decides each. So a list shows nothing that a check
//! would deny, and it is either whole or an error.

mod candidates;
mod graph;
pub(crate) mod walk;

use std::collections::BTreeSet;

use inforce_index::people::fold_subject;
use inforce_index::relate::{Scope, Unanswerable};
use inforce_index::{Id, Space};
use inforce_model::{Malformed, Object, Tuple, User, WILDCARD, fold_case};

use self::graph::Graph;
use self::walk::Sign;
use crate::case::people::{is_person, others_of, possible_spellings, unstored_spellings};
use crate::{Model, Pin};

/// The most objects or users of one list.
pub const MAX_LISTED: usize = 100_000;

/// Why there is no list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages explain them")]
pub enum ListError {
    #[error(transparent)]
    Unanswerable(#[from] Unanswerable),
    #[error("the model does not define this type")]
    UnknownType,
    #[error("the model does not define this relation for the type")]
    UnknownRelation,
    #[error("the list has over {MAX_LISTED} entries, or takes too long; none is ever cut short")]
    TooLong,
}

/// A type of user, or a kind of userset.
#[derive(Clone, Copy, Debug)]
pub struct UserKind<'a> {
    /// The type.
    pub kind: &'a str,
    /// The relation of a userset.
    pub relation: Option<&'a str>,
}

/// The ids of some users of one kind, sorted.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct UserIds {
    /// Those who have the relation. A wildcard stands for all who are not `excluded` or suspended.
    pub allowed: Vec<String>,
    /// Those who do not, although the wildcard does.
    pub excluded: Vec<String>,
    /// The folded names of the people among those. The wildcard stands for no spelling of theirs.
    pub excluded_in_any_case: Vec<String>,
}

/// Makes lists in one scope.
pub struct Lister<'a> {
    pin: &'a Pin,
    scope: Scope<'a>,
    graph: Graph<'a>,
    is_late: &'a dyn Fn() -> bool,
}

impl Pin {
    /// Lists in `scope`, which give up once `is_late`.
    pub fn lister<'a>(
        &'a self,
        scope: Scope<'a>,
        is_late: &'a dyn Fn() -> bool,
    ) -> Result<Lister<'a>, Unanswerable> {
        Ok(Lister { pin: self, scope, graph: Graph::new(self, scope)?, is_late })
    }
}

impl Lister<'_> {
    /// The model that answers.
    pub fn model(&self) -> &Model {
        self.graph.model
    }

    /// Reads the object of a question.
    pub fn object<'t>(&self, text: &'t str) -> Result<Object<'t>, ListError> {
        let object = Object::parse_known(text, &|it| self.pin.knows_subject(it));
        let object = object
            .filter(|it| it.id != WILDCARD)
            .ok_or(Unanswerable::Malformed(Malformed::Object))?;
        self.graph.store.may_name(object)?;
        Ok(object)
    }

    /// The objects of type `kind` on which `user` has `relation`, sorted.
    pub fn objects(
        &mut self,
        user: &str,
        relation: &str,
        kind: &str,
    ) -> Result<Vec<String>, ListError> {
        let root = self.definition(kind, Some(relation))?;
        self.graph.is_whole_below(root)?;
        let user = User::parse_known(user, &|it| self.pin.knows_subject(it))
            .map_err(Unanswerable::from)?;
        let asker = self.definition(user.object.kind, user.relation);
        let asker = asker.map_err(|_| Unanswerable::UnknownUser)?;
        self.graph.store.may_name(user.object)?;
        let mut objects = Vec::new();
        for candidate in walk::objects(&mut self.graph, user.object, asker, root)? {
            let Some(name) = self.graph.name(candidate) else { continue };
            let object = Object::of_subject(kind, &name);
            if self.allows(Tuple { user, relation, object })? {
                push(&mut objects, object.to_string())?;
            }
        }
        objects.sort_unstable();
        Ok(objects)
    }

    /// The users of one kind who have `relation` on `object`.
    pub fn users(
        &mut self,
        wanted: UserKind<'_>,
        relation: &str,
        object: &str,
    ) -> Result<UserIds, ListError> {
        let kind = self.definition(wanted.kind, wanted.relation)?;
        let object = self.object(object)?;
        let root = self.definition(object.kind, Some(relation))?;
        self.graph.is_whole_below(root)?;
        let mut ids = UserIds::default();
        let candidates = walk::users(&mut self.graph, object, root, kind)?;
        let others = self.other_spellings(&candidates, wanted);
        for (candidate, sign) in candidates.into_iter().chain(others) {
            let Some(name) = self.graph.name(candidate) else { continue };
            let who = Object::of_subject(wanted.kind, &name);
            let user = User { object: who, relation: wanted.relation };
            match self.allows(Tuple { user, relation, object })? {
                // Only the wildcard can have let such a user in.
                true if sign == Sign::Negative => {}
                true => push(&mut ids.allowed, who.id.to_owned())?,
                false => ids.excluded.push(who.id.to_owned()),
            }
        }
        if !ids.allowed.iter().any(|id| id == WILDCARD) {
            ids.excluded.clear();
        } else if wanted.kind == "user" && wanted.relation.is_none() {
            self.exclude_spellings(&mut ids, relation, object)?;
        }
        ids.allowed.sort_unstable();
        ids.excluded.sort_unstable();
        (ids.excluded.len() <= MAX_LISTED).then_some(ids).ok_or(ListError::TooLong)
    }

    /// Takes from the wildcard the denied spellings that no fact mentions. Those have all of a person's
    /// blocks and none of her other ways in, so she may be listed herself.
    fn exclude_spellings(
        &self,
        ids: &mut UserIds,
        relation: &str,
        object: Object<'_>,
    ) -> Result<(), ListError> {
        let view = self.pin.index.view();
        let allows = |id: &str| {
            let user = User { object: Object { kind: "user", id }, relation: None };
            self.allows(Tuple { user, relation, object })
        };
        let mut people = Vec::from_iter(ids.excluded.iter().filter(|it| is_person(view, it)));
        let listed = BTreeSet::from_iter(&ids.allowed);
        for &id in &listed {
            if let Some(other) = possible_spellings(view, id).find(|it| !listed.contains(it))
                && !allows(&other)?
            {
                people.push(id);
            }
        }
        let mut folded = BTreeSet::from_iter(people.iter().map(|it| fold_subject(it).into_owned()));
        let unstored =
            BTreeSet::from_iter(people.iter().flat_map(|it| unstored_spellings(view, it)));
        for id in unstored {
            if !allows(&id)? {
                folded.insert(fold_case(&id).into_owned());
                ids.excluded.push(id);
            }
        }
        ids.excluded_in_any_case = Vec::from_iter(folded);
        Ok(())
    }

    /// The spellings that are not among the sorted `candidates`, and that their blocks would reach.
    fn other_spellings(&self, candidates: &[(Id, Sign)], wanted: UserKind<'_>) -> Vec<(Id, Sign)> {
        let view = self.pin.index.view();
        let wildcard = view.id(Space::Subject, WILDCARD);
        let is_candidate = |id: &Id| candidates.binary_search_by_key(id, |it| it.0).is_ok();
        if wanted.relation.is_some() || !wildcard.as_ref().is_some_and(is_candidate) {
            return Vec::new();
        }
        let mut seen = BTreeSet::new();
        for &(id, _) in candidates.iter().filter(|it| it.0.0 < Id::LIMIT) {
            if !seen.contains(&id) {
                seen.extend(others_of(view, id));
            }
        }
        // No check can name the subject `user:ana`.
        let is_user = |&id: &Id| self.graph.name(id).is_some_and(|it| !it.contains(':'));
        let others = seen.into_iter().filter(|it| !is_candidate(it)).filter(is_user);
        others.map(|id| (id, Sign::Negative)).collect()
    }

    /// The users that the live tuples of one relation on `object` name, if the model admits them. Sorted.
    pub fn named(&mut self, object: Object<'_>, relation: &str) -> Result<Vec<String>, ListError> {
        let id = self.graph.id(object);
        let subject = object.subject();
        let prefix = format!("{}#{relation}@", object.kind);
        let labels = (0..).zip(&self.graph.plan.labels);
        let mut users = BTreeSet::new();
        for (place, label) in labels.filter(|(_, label)| label.name.starts_with(&prefix)) {
            self.graph.is_stored(place)?;
            let named = self.graph.users(place, id);
            for user in named.filter(|&user| !self.graph.is_tombstone(place, user, id)) {
                let Some(user) = self.graph.name(user) else { continue };
                users.extend(
                    Tuple::of_label(&label.name, &user, &subject).map(|it| it.user.to_string()),
                );
                if users.len() > MAX_LISTED || (self.is_late)() {
                    return Err(ListError::TooLong);
                }
            }
        }
        Ok(Vec::from_iter(users))
    }

    fn definition(&self, kind: &str, relation: Option<&str>) -> Result<u32, ListError> {
        let place = |name: &str| self.graph.plan.definition(name).map(|place| place as u32);
        let of_type = place(kind).filter(|_| !kind.contains('#')).ok_or(ListError::UnknownType)?;
        let Some(relation) = relation else { return Ok(of_type) };
        place(&format!("{kind}#{relation}")).ok_or(ListError::UnknownRelation)
    }

    fn allows(&self, question: Tuple<'_>) -> Result<bool, ListError> {
        if (self.is_late)() {
            return Err(ListError::TooLong);
        }
        Ok(self.pin.relates(self.scope, question, &mut ())?)
    }
}

fn push(list: &mut Vec<String>, entry: String) -> Result<(), ListError> {
    list.push(entry);
    if list.len() > MAX_LISTED { Err(ListError::TooLong) } else { Ok(()) }
}
