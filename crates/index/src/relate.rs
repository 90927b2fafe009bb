//! Evaluates a check under a model: what the tuples of a store allow.
//!
//! 1. A suspension of the user, or of a directory group above it, denies. That is decided outside
//!    the model, so that no exclusion can invert it.
//! 2. The [`machine`] walks down from the object, by the steps of the model's [`plan`].
//! 3. Plain [`groups`] are collected once, upwards from the user, and intersected.
//! 4. A tuple that is found counts only if its [`conditions`] hold.
//!
//! It does not recurse, and allocates only for a condition or for contextual tuples. It reads
//! only through a [`Source`], and tells a [`Recorder`] what it does.

mod conditions;
mod groups;
mod machine;
mod overlay;
pub mod plan;
mod source;
pub mod text;
mod truth;

pub use inforce_model::Unanswerable;
use inforce_model::{ContextualTuple, Given, Step, Tuple};

pub use self::conditions::{Conditions, Terms};
pub use self::machine::MAX_WORK;
use self::machine::{Asker, Machine};
pub use self::overlay::Overlay;
pub use self::source::{Lookup, Source};
pub use self::truth::Truth;
use crate::walk::Reached;
use crate::{Damaged, Edge, Id, Relation, Space};

/// The work that a check does not count towards its call's, so that any number of ordinary ones fit.
const FREE_WORK: usize = 256;

/// Which tuples and which model answer a check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scope<'a> {
    /// A store's id or name.
    pub store: &'a str,
    /// The id of one of its models. By default, the newest.
    pub model: Option<&'a str>,
    /// The check's context and its contextual tuples.
    pub given: Option<&'a Given>,
}

impl<'a> Scope<'a> {
    /// The newest model of `store`, with nothing given.
    pub const fn new(store: &'a str) -> Self {
        Self { store, model: None, given: None }
    }

    #[inline]
    fn contextual_tuples(self) -> &'a [ContextualTuple] {
        self.given.map_or(&[], |given| &given.contextual_tuples)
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

/// Watches an evaluation. Calls to `enter` and `leave` nest, and so describe a proof tree.
#[expect(unused_variables, reason = "by default nothing is recorded")]
pub trait Recorder {
    /// The check is denied, because this subject or group is suspended. Nothing else is recorded.
    fn suspended(&mut self, subject: Id) {}
    /// Begins a `step` of `definition` on `object`.
    fn enter(&mut self, object: Id, definition: Id, step: Step) {}
    /// Ends the step that began last.
    fn leave(&mut self, truth: Truth) {}
    /// The current step has found this tuple, given at its home.
    fn tuple(&mut self, tuple: Edge) {}
    /// It has found this one too, but the condition is not admitted, is false, or has failed.
    fn unmet(&mut self, tuple: Edge, truth: Truth) {}
    /// This tuple puts the user in a plain group, directly or through a group recorded earlier.
    fn membership(&mut self, tuple: Edge) {}
    /// An operand is settled without a step: it is known, or a cycle, or the user's own userset.
    fn recall(&mut self, object: Id, definition: Id, truth: Truth) {}
}

impl Recorder for () {}

/// Whether `question` holds in `scope`. An unknown name is no denial, since wildcards cover it.
pub fn check<S: Source>(
    source: &S,
    scope: Scope<'_>,
    question: Tuple<'_>,
    recorder: &mut impl Recorder,
) -> Result<bool, Stop> {
    check_and_count(source, scope, question, recorder, &mut 0)
}

/// The same, and adds its work, and that of its conditions, to `spent`.
#[inline]
pub(crate) fn check_and_count<S: Source>(
    source: &S,
    scope: Scope<'_>,
    question: Tuple<'_>,
    recorder: &mut impl Recorder,
    spent: &mut usize,
) -> Result<bool, Stop> {
    if scope.contextual_tuples().is_empty() {
        evaluate(source, scope, question, recorder, spent)
    } else {
        evaluate(&Overlay::new(source, scope)?, scope, question, recorder, spent)
    }
}

/// Apart, so that the stack holds one machine and not one for each kind of source.
#[inline(never)]
fn evaluate<S: Source>(
    source: &S,
    scope: Scope<'_>,
    question: Tuple<'_>,
    recorder: &mut impl Recorder,
    spent: &mut usize,
) -> Result<bool, Stop> {
    let Tuple { user, relation, object } = question;
    let (mut first, mut second) = Default::default();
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
    let (holder, target) = (source.finish(&subjects, 0)?, source.finish(&subjects, 1)?);

    let holder = holder.filter(|_| !user.is_wildcard());
    if let Some(suspended) = holder.map(|it| suspension(source, it)).transpose()?.flatten() {
        recorder.suspended(suspended);
        return Ok(false);
    }
    // Names that the source lacks get ids that nothing has, so that they can still be compared.
    let object_id = target.map_or(Id(u32::MAX), |it| it.0);
    let stranger = || if user.object == object { object_id } else { Id(u32::MAX - 1) };
    let (id, record) = (holder.map_or_else(stranger, |it| it.0), holder.map(|it| it.1));
    let mut conditions = Conditions::under(chosen, scope);
    let (truth, work) = {
        let mut machine =
            Machine::new(source, recorder, &mut conditions, Asker { id, record, kind });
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

/// The user, or the nearest directory group above it, that is suspended.
fn suspension<S: Source>(source: &S, user: (Id, S::Record)) -> Result<Option<Id>, Damaged> {
    let ((mut id, mut record), mut reached) = (user, Reached::new());
    reached.push(id);
    for visited in 1.. {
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
        let Some(&next) = reached.ids().get(visited) else { break };
        (id, record) = (next, source.record(Space::Subject, next)?);
    }
    Ok(None)
}
