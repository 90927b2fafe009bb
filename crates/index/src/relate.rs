//! Evaluates a check under a model: what the tuples of a store allow.
//!
//! 1. A suspension of the user, or of a directory group above it, denies. That is decided outside
//!    the model, so that no exclusion can invert it.
//! 2. The [`machine`] walks down from the object, by the steps of the model's [`plan`], and builds a
//!    [`circuit`] in which each relation on each object is evaluated once.
//! 3. Plain [`groups`] are collected once, upwards from the user, and intersected. A [`sieve`] does
//!    as much for other relations that only list users.
//! 4. A tuple that is found counts only as far as its [`conditions`] hold, and it is no tombstone.
//! 5. A step that needs a supplied link, which the check did not bring, fails as a condition can.
//! 6. The suspensions and the blocks of a person's other [`spellings`] deny her too.
//!
//! It does not recurse, and allocates only for a condition, for tuples that are given, for a name with
//! several spellings or beyond ASCII, or for a circuit of hundreds of gates.
//! It reads only through a [`Source`], and tells a [`Recorder`] what it does.

mod circuit;
mod conditions;
pub(crate) mod filter;
mod groups;
mod hidden;
mod machine;
mod overlay;
pub mod plan;
mod records;
mod sieve;
mod source;
mod spellings;
pub mod text;
mod truth;
mod visited;

pub use inforce_model::Unanswerable;
use inforce_model::{Given, Step, Tuple, User};

pub use self::circuit::GateId;
use self::conditions::Conditions;
pub use self::conditions::Terms;
use self::hidden::HiddenGroups;
use self::machine::Machine;
pub use self::overlay::Overlay;
pub(crate) use self::source::Stored;
pub use self::source::{Lookup, Source};
use self::spellings::Spellings;
pub use self::truth::Truth;
use crate::walk::Reached;
use crate::{Damaged, Edge, Id, Relation, Space, people};

/// The work that a check does not count towards its call's, so that any number of ordinary ones fit.
const FREE_WORK: usize = 256;

/// The id of an object that nothing mentions, and that so has no record.
const UNKNOWN_OBJECT: Id = Id(u32::MAX);

/// Which tuples and which model answer a check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scope<'a> {
    /// A store's id or name.
    pub store: &'a str,
    /// The id of one of its models. By default, the newest.
    pub model: Option<&'a str>,
    /// The check's context, contextual tuples and links.
    pub given: Option<&'a Given>,
}

impl<'a> Scope<'a> {
    /// The newest model of `store`, with nothing given.
    pub const fn new(store: &'a str) -> Self {
        Self { store, model: None, given: None }
    }

    /// No store, but grants: the resource has the `parents` that are `given`, of which there must
    /// be some.
    pub const fn of_grants(given: &'a Given) -> Self {
        Self { store: "", model: None, given: Some(given) }
    }

    /// That of a request which may name a `store`, and whose `given` goes with that.
    pub fn of_request(
        store: Option<&'a str>,
        model: Option<&'a str>,
        given: &'a Given,
    ) -> Option<Self> {
        let given = Some(given).filter(|it| !it.is_empty());
        store.map(|store| Self { store, model, given }).or(given.map(Self::of_grants))
    }

    /// Those parents, if this is such a scope.
    #[inline]
    pub fn parents(self) -> Option<&'a [String]> {
        let parents = &self.given.filter(|_| self.store.is_empty())?.parents;
        (!parents.is_empty()).then_some(parents)
    }

    /// Whether `other` is equal, and shares what is given, so that this need not be compared.
    pub fn is_same(self, other: Scope<'_>) -> bool {
        (self.store, self.model) == (other.store, other.model)
            && self.given.map(std::ptr::from_ref) == other.given.map(std::ptr::from_ref)
    }

    /// What is given, if that has tuples or links.
    #[inline]
    fn overlaid(self) -> Option<&'a Given> {
        self.given.filter(|it| !it.contextual_tuples.is_empty() || !it.links.is_empty())
    }
}

/// Why an evaluation stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// The question has no answer in this state.
    Unanswerable(Unanswerable),
    /// The source could not be read.
    Damaged,
}

impl From<Damaged> for Stop {
    fn from(_: Damaged) -> Self {
        Self::Damaged
    }
}

impl From<Unanswerable> for Stop {
    fn from(why: Unanswerable) -> Self {
        Self::Unanswerable(why)
    }
}

/// A relation on an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Goal {
    /// The object.
    pub object: Id,
    /// The record of the relation in the model's [`plan`].
    pub definition: Id,
}

/// The user of a check.
#[derive(Clone, Copy)]
struct Asker<'a, Record> {
    id: Id,
    /// Absent for a wildcard, and for a name that nothing mentions.
    record: Option<Record>,
    /// The definition of its type or, for a userset, of its relation.
    kind: Id,
    spellings: &'a Spellings,
}

impl<Record> Asker<'_, Record> {
    /// The most that a tuple on the way to the user counts as. It is given at its home.
    #[inline]
    fn share_in(&self, tuple: Edge) -> Truth {
        let is_anothers = tuple.relation == Relation::Objects && tuple.from != self.id;
        if is_anothers { Spellings::TRUTH } else { Truth::Yes }
    }
}

/// Watches an evaluation build its circuit. Tuples are given at their homes.
#[expect(unused_variables, reason = "by default nothing is recorded")]
pub trait Recorder {
    /// Whether it must be told of a tombstone even on a way that leads nowhere for the user.
    const JUDGES_DEAD_ENDS: bool = true;
    /// Whether the check is held to the limits of [`Narrow`].
    const IS_NARROW: bool = false;
    /// Whether the check may name a group that its store hides. Only a node has all their names.
    const NAMES_ANY_GROUP: bool = false;

    /// The check is denied, because this subject or group is suspended. Nothing else is recorded.
    fn suspended(&mut self, subject: Id) {}
    /// The next gate is for an `operator` of `goal`. The first for a goal gives that its value.
    fn open(&mut self, goal: Goal, operator: Step) {}
    /// The next operand of `gate` is on the same object.
    fn operand(&mut self, gate: GateId, operand: GateId) {}
    /// A userset or a link, which itself counts as `truth`, leads from `gate` to `operand`.
    fn follow(&mut self, gate: GateId, tuple: Edge, truth: Truth, operand: GateId) {}
    /// This tuple counts as `truth`, by its condition and by whether it is a tombstone.
    fn judge(&mut self, tuple: Edge, truth: Truth) {}
    /// A tuple that named the user would be an input of `gate`.
    fn seek_user(&mut self, gate: GateId) {}
    /// These tuples lead from `gate` all the way down to the user, and count as `truth`.
    fn found(&mut self, gate: GateId, tuples: impl Iterator<Item = Edge>, truth: Truth) {}
    /// `gate` has its value for good, even if some of its operands have none.
    fn settle(&mut self, gate: GateId, truth: Truth) {}
}

impl Recorder for () {
    const JUDGES_DEAD_ENDS: bool = false;
}

/// Records nothing, and gives up exactly where release 0.1 did: after 1,024 relations on objects,
/// or 50,000 steps. The outcomes of that release's log entries can depend on it.
pub struct Narrow;

impl Recorder for Narrow {
    const JUDGES_DEAD_ENDS: bool = false;
    const IS_NARROW: bool = true;
}

/// Whether `question` holds in `scope`. An unknown name is no denial, since wildcards cover it.
pub fn check<S: Source>(
    source: &S,
    scope: Scope<'_>,
    question: Tuple<'_>,
    recorder: &mut impl Recorder,
) -> Result<bool, Stop> {
    check_and_count(source, scope, question, recorder, &mut Work::default())
}

/// What the questions of one call share. All of them must be put to the same source.
#[derive(Default)]
pub(crate) struct Work<'a> {
    /// Their work so far, and that of their conditions.
    pub(crate) spent: usize,
    /// The last one's overlay. A page of rows would otherwise lay all its links again for each row.
    laid: Option<(Scope<'a>, Box<Overlay<'static, ()>>)>,
}

/// The same, as a part of a call's `work`.
#[inline]
pub(crate) fn check_and_count<'a, S: Source>(
    source: &S,
    scope: Scope<'a>,
    question: Tuple<'_>,
    recorder: &mut impl Recorder,
    Work { spent, laid }: &mut Work<'a>,
) -> Result<bool, Stop> {
    let Some(given) = scope.overlaid() else {
        return evaluate(source, scope, question, recorder, spent);
    };
    let overlay = match laid.take().filter(|(last, _)| last.is_same(scope)) {
        Some((_, overlay)) => overlay.over(source),
        None => {
            *spent += given.links.len();
            Overlay::new(source, scope)?
        }
    };
    let outcome = evaluate(&overlay, scope, question, recorder, spent);
    *laid = Some((scope, Box::new(overlay.over(&()))));
    outcome
}

/// Apart, so that the stack holds one machine and not one for each kind of source.
#[inline(never)]
fn evaluate<S: Source, R: Recorder>(
    source: &S,
    scope: Scope<'_>,
    question: Tuple<'_>,
    recorder: &mut R,
    spent: &mut usize,
) -> Result<bool, Stop> {
    let Tuple { user, relation, object } = question;
    let mut first = Default::default();
    let mut second = Default::default();
    let names = [user.object.subject_in(&mut first), object.subject_in(&mut second)];
    // The plan is found while the two subjects are on their way from memory.
    let mut subjects = source.look_up(names)?;
    let chosen @ plan::Chosen { number: model, .. } = plan::choose(source, scope)?;
    source.advance(&mut subjects)?;
    let definition = plan::definition(source, model, object.kind, Some(relation))?;
    source.advance(&mut subjects)?;
    let definition = definition.ok_or(Unanswerable::UnknownRelation)?;
    let kind = plan::definition(source, model, user.object.kind, user.relation)?;
    let kind = kind.ok_or(Unanswerable::UnknownUser)?.0;
    if chosen.uses.hidden_groups && !R::NAMES_ANY_GROUP {
        HiddenGroups::spare(source, chosen, question)?;
    }
    let holder = source.finish(&subjects, 0)?;
    let target = source.finish(&subjects, 1)?;

    let holder = holder.filter(|_| !user.is_wildcard());
    let others = other_spellings(source, user, names[0], holder)?;
    if let Some(suspended) = suspension(source, holder, &others)? {
        recorder.suspended(suspended);
        return Ok(false);
    }
    let spellings = &Spellings::of(source, &others)?;
    // Names that the source lacks get ids that nothing has, so that they can still be compared.
    let object_id = target.map_or(UNKNOWN_OBJECT, |it| it.0);
    let stranger = || if user.object == object { object_id } else { Id(u32::MAX - 1) };
    let id = holder.map_or_else(stranger, |it| it.0);
    let record = holder.map(|it| it.1);
    let mut conditions = Conditions::under(chosen, scope);
    let (truth, work) = {
        let mut machine =
            Machine::new(source, recorder, &mut conditions, Asker { id, record, kind, spellings });
        (machine.run((object_id, target.map(|it| it.1)), definition)?, machine.work())
    };
    *spent += work.saturating_sub(FREE_WORK) + conditions.spent();
    match truth {
        Truth::Yes => Ok(true),
        Truth::No | Truth::Undecided => Ok(false),
        Truth::TooDeep => Err(Unanswerable::TooComplex.into()),
        Truth::Failed => Err(conditions.failure().into()),
    }
}

/// The other subjects that are the same person as `user`, whose own is `name`.
#[inline]
fn other_spellings<S: Source>(
    source: &S,
    user: User<'_>,
    name: &str,
    found: Option<(Id, S::Record)>,
) -> Result<Vec<Id>, Damaged> {
    if user.is_wildcard() { Ok(Vec::new()) } else { people::other_spellings(source, name, found) }
}

/// The user or one of the `others` of her spellings, or else the nearest directory group above
/// those, that is suspended.
pub(crate) fn suspension<S: Source>(
    source: &S,
    mut user: Option<(Id, S::Record)>,
    others: &[Id],
) -> Result<Option<Id>, Damaged> {
    let mut reached = Reached::new();
    user.iter().map(|it| &it.0).chain(others).for_each(|&id| reached.push(id));
    for visited in 0.. {
        let Some(&id) = reached.ids().get(visited) else { break };
        let record =
            user.take().map_or_else(|| source.record(Space::Subject, id), |it| Ok(it.1))?;
        if source.seek(record, Edge::suspension(id))?.is_some() {
            return Ok(Some(id));
        }
        let mut from = Edge::link(Relation::Groups, id, Id(0));
        while let Some(Edge { to: group, .. }) = source.seek(record, from)? {
            if !reached.contains(group) {
                reached.push(group);
            }
            from.to = Id(group.0 + 1);
        }
    }
    Ok(None)
}
