//! Every check by brute force: each walks every path, and remembers nothing.

use std::collections::BTreeSet;
use std::fmt::{self, Display};

use super::{Store, Terms, World, above};
use crate::model::{Expression, Key, Label, Model, Rule, UserKind};
use crate::names::{Entity, Grant, Name, Relation, StoreName, Tuple, Type, User};

/// The hour at which every check with a context is made.
pub(crate) const HOUR: i64 = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Check {
    Grant(Grant),
    Tuple(Venue, Tuple),
}

/// A store, and one of its models.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Venue {
    pub(crate) store: StoreName,
    /// How many models are newer.
    pub(crate) age: usize,
}

/// What a check brings for a condition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Context {
    /// The [`HOUR`], and for every other parameter a value that would let the user in.
    Full,
    Empty,
}

/// Kleene's logic, in which `or` is the maximum and `and` the minimum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Truth {
    No,
    Undecided,
    Yes,
}

impl Venue {
    pub(crate) fn newest(store: StoreName) -> Self {
        Self { store, age: 0 }
    }
}

impl Check {
    /// Whom it is about. A tuple's user has the plain name.
    pub(crate) fn subject(self) -> Name {
        match self {
            Self::Grant(grant) => grant.subject,
            Self::Tuple(_, tuple) => tuple.user.subject().unwrap_or(Entity::Stranger.plain()),
        }
    }

    pub(crate) fn resource(self) -> Name {
        match self {
            Self::Grant(grant) => grant.resource,
            Self::Tuple(_, tuple) => tuple.object.plain(),
        }
    }

    /// Whether it asks if a group's members are its members, which no change can alter.
    pub(crate) fn is_trivial(self) -> bool {
        matches!(self, Self::Tuple(_, Tuple { user, relation: Relation::Member, object })
            if user == User::Members(object))
    }

    pub(crate) fn is_pinned(self) -> bool {
        matches!(self, Self::Tuple(venue, _) if venue.age > 0)
    }
}

impl World {
    /// Every check that has an answer.
    pub(crate) fn checks(&self) -> impl Iterator<Item = Check> {
        let under_models = self.stores.iter().flat_map(|(&store, it)| {
            let models = it.models.iter().rev().enumerate();
            models.flat_map(move |(age, model)| {
                questions(model).map(move |tuple| Check::Tuple(Venue { store, age }, tuple))
            })
        });
        Grant::all().map(Check::Grant).chain(under_models)
    }

    /// The checks that are allowed, if they bring the full context.
    pub(crate) fn allowed(&self) -> BTreeSet<Check> {
        let holds = |&check: &Check| self.holds(check, Context::Full) == Truth::Yes;
        self.checks().filter(holds).filter(|it| !self.is_locked_out(it.subject())).collect()
    }

    pub(crate) fn truth(&self, check: Check, context: Context) -> Truth {
        if self.is_locked_out(check.subject()) { Truth::No } else { self.holds(check, context) }
    }

    /// The answer to a person's check under a spelling that nothing mentions. She has what a stranger
    /// has, and whatever denies her.
    pub(crate) fn truth_in_capitals(&self, venue: Venue, question: Tuple) -> Truth {
        let person = question.user.entity().filter(|it| self.people.contains(it));
        match self.model(venue) {
            Some(model) if !person.is_some_and(|it| self.is_locked_out(it.plain())) => {
                let store = &self.stores[&venue.store];
                let question = Tuple { user: User::One(Entity::Stranger), ..question };
                Walk { store, model, context: Context::Full, person }.relation(question, None)
            }
            _ => Truth::No,
        }
    }

    /// Whether the check is of a store in which some tuple has a condition.
    pub(crate) fn has_conditions(&self, check: Check) -> bool {
        let Check::Tuple(venue, _) = check else { return false };
        self.stores
            .get(&venue.store)
            .is_some_and(|it| it.tuples.values().any(|it| it.condition.is_some()))
    }

    /// Whether the check is of grants, or of a model that is there.
    pub(crate) fn answers(&self, check: Check) -> bool {
        !matches!(check, Check::Tuple(venue, _) if self.model(venue).is_none())
    }

    pub(crate) fn model(&self, Venue { store, age }: Venue) -> Option<&Model> {
        self.stores.get(&store)?.models.iter().nth_back(age)
    }

    /// Whether `grant` is one that would allow `check`, were nobody suspended.
    pub(crate) fn reaches(&self, grant: Grant, check: Grant) -> bool {
        above(check.action, &self.roles).contains(&grant.action)
            && above(check.resource, &self.parents).contains(&grant.resource)
            && self.groups_of(check.subject).contains(&grant.subject)
    }

    /// The answer, were nobody suspended.
    fn holds(&self, check: Check, context: Context) -> Truth {
        match check {
            Check::Grant(check) => {
                let groups = self.groups_of(check.subject);
                let mut held = self.grants.keys().filter(|it| groups.contains(&it.subject));
                held.any(|&grant| self.reaches(grant, check)).into()
            }
            Check::Tuple(venue, question) => match self.model(venue) {
                Some(model) => self.stores[&venue.store].truth(model, question, context),
                None => Truth::No,
            },
        }
    }
}

impl Store {
    pub(crate) fn truth(&self, model: &Model, question: Tuple, context: Context) -> Truth {
        let person = question.user.entity().filter(|it| self.people.contains(it));
        Walk { store: self, model, context, person }.relation(question, None)
    }
}

/// Every check that `model` defines.
fn questions(model: &Model) -> impl Iterator<Item = Tuple> {
    model.definitions.keys().flat_map(|&Key { kind, relation }| {
        Entity::all_of(kind)
            .flat_map(move |object| User::all().map(move |user| Tuple { object, relation, user }))
    })
}

struct Walk<'a> {
    store: &'a Store,
    model: &'a Model,
    context: Context,
    /// Whose tuples block the user, under any spelling.
    person: Option<Entity>,
}

/// The questions that wait for the current one.
struct Path<'a> {
    question: Tuple,
    before: Option<&'a Path<'a>>,
}

impl Walk<'_> {
    fn relation(&self, question: Tuple, before: Option<&Path<'_>>) -> Truth {
        let key = Key::of(question);
        let Some(definition) = self.model.definitions.get(&key) else { return Truth::No };
        if question.relation == Relation::Member && question.user == User::Members(question.object)
        {
            return Truth::Yes;
        }
        // A cycle adds nobody. None of these models has one through a `but not`.
        if std::iter::successors(before, |it| it.before).any(|it| it.question == question) {
            return Truth::No;
        }
        self.rule(&definition.rule, &Path { question, before })
    }

    fn rule(&self, rule: &Rule, path: &Path<'_>) -> Truth {
        let question = path.question;
        let ask =
            |object, relation| self.relation(Tuple { object, relation, ..question }, Some(path));
        match rule {
            Rule::This => self.any_tuple(question.object, question.relation, |user| match user {
                User::Members(group) => ask(group, Relation::Member),
                User::One(_) | User::Literal(_) if user == question.user => Truth::Yes,
                User::One(it) | User::Literal(it) if Some(it) == self.person => Truth::Undecided,
                User::One(_) | User::Literal(_) => Truth::No,
                User::Everybody => (Label::of(question).user == UserKind::One(Type::User)).into(),
            }),
            &Rule::Computed(relation) => ask(question.object, relation),
            &Rule::FromUnit(relation) => self.any_tuple(question.object, Relation::Unit, |unit| {
                unit.entity().map_or(Truth::No, |unit| ask(unit, relation))
            }),
            Rule::Or(sides) => self.rule(&sides[0], path).max(self.rule(&sides[1], path)),
            Rule::And(sides) => self.rule(&sides[0], path).min(self.rule(&sides[1], path)),
            Rule::ButNot(sides) => self.rule(&sides[0], path).min(self.rule(&sides[1], path).not()),
        }
    }

    /// Whether some tuple on `object` counts, and its user `leads_on`.
    fn any_tuple(
        &self,
        object: Entity,
        relation: Relation,
        leads_on: impl Fn(User) -> Truth,
    ) -> Truth {
        let first = Tuple { object, relation, user: User::One(Entity::Ana) };
        let tuples = self.store.tuples.range(first..=Tuple { user: User::Everybody, ..first });
        let truths =
            tuples.map(|(&tuple, &terms)| self.counts(tuple, terms).min(leads_on(tuple.user)));
        truths.max().unwrap_or(Truth::No)
    }

    fn counts(&self, tuple: Tuple, terms: Terms) -> Truth {
        let is_conditional = terms.condition.is_some();
        if !self.model.admits(tuple, is_conditional) {
            // If only its condition, or its lack of one, is not admitted, it goes on blocking.
            return if self.model.admits(tuple, !is_conditional) {
                Truth::Undecided
            } else {
                Truth::No
            };
        }
        let condition = match (terms.condition.map(|it| it.until), self.context) {
            (None, _) | (Some(None), Context::Full) => Truth::Yes,
            (Some(_), Context::Empty) => Truth::Undecided,
            // The tuple has a limit, and the model has no parameter of that name.
            (Some(Some(_)), _) if self.model.condition == Expression::Renamed => Truth::Undecided,
            (Some(Some(until)), _) => (HOUR < until).into(),
        };
        if terms.is_tombstone { condition.min(Truth::Undecided) } else { condition }
    }
}

impl Truth {
    fn not(self) -> Self {
        match self {
            Self::No => Self::Yes,
            Self::Undecided => Self::Undecided,
            Self::Yes => Self::No,
        }
    }
}

impl From<bool> for Truth {
    fn from(holds: bool) -> Self {
        if holds { Self::Yes } else { Self::No }
    }
}

impl Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Grant(grant) => write!(f, "`{grant}`"),
            Self::Tuple(Venue { store, age: 0 }, tuple) => write!(f, "`{tuple}` in {store}"),
            Self::Tuple(Venue { store, age }, tuple) => {
                write!(f, "`{tuple}` in {store}, {age} models ago")
            }
        }
    }
}
