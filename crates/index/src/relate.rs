//! Evaluates a check under a model: what the tuples of a store allow.
//!
//! 1. A suspension of the user, or of a directory group above it, denies. That is decided outside
//!    the model, so that no exclusion can invert it.
//! 2. The [`machine`] walks down from the object, by the steps of the model's [`plan`].
//! 3. Plain [`groups`] are collected once, upwards from the user, and intersected.
//!
//! It allocates nothing and does not recurse. It reads only through a [`Source`], and tells a
//! [`Recorder`] what it does.

mod groups;
mod machine;
pub mod plan;
mod source;
mod truth;

use inforce_model::{Malformed, Object, Step, Tuple};

use self::machine::{Asker, Machine};
pub use self::machine::{MAX_DEPTH, MAX_VISITS};
pub use self::source::Source;
pub use self::truth::Truth;
use crate::walk::Reached;
use crate::{Damaged, Edge, Id, Relation, Space};

/// Which tuples and which model answer a check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scope<'a> {
    /// A store's id or name.
    pub store: &'a str,
    /// The id of one of its models. By default, the newest.
    pub model: Option<&'a str>,
}

/// Why a check under a model is neither allowed nor denied. Asking again will not help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages explain them")]
pub enum Unanswerable {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("there is no such store")]
    NoStore,
    #[error("the store has no such model, or it has been retired")]
    NoModel,
    #[error("the model does not define this relation for the object's type")]
    UnknownRelation,
    #[error("the model does not define the user's type, or the relation of its userset")]
    UnknownUser,
    #[error("the check goes over {MAX_DEPTH} tuples deep, or makes over {MAX_VISITS} visits")]
    TooComplex,
}

impl Unanswerable {
    const CODES: [(Self, &'static str); 8] = [
        (Self::Malformed(Malformed::User), "malformed_user"),
        (Self::Malformed(Malformed::Relation), "malformed_relation"),
        (Self::Malformed(Malformed::Object), "malformed_object"),
        (Self::NoStore, "no_store"),
        (Self::NoModel, "no_model"),
        (Self::UnknownRelation, "unknown_relation"),
        (Self::UnknownUser, "unknown_user"),
        (Self::TooComplex, "too_complex"),
    ];

    /// A stable error code, for metrics and for other languages.
    pub fn code(self) -> &'static str {
        Self::CODES.iter().find(|it| it.0 == self).expect("all are listed").1
    }

    /// The error that has this code.
    pub fn of_code(code: &str) -> Option<Self> {
        Self::CODES.iter().find(|it| it.1 == code).map(|it| it.0)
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
    let Tuple { user, relation, object } = question;
    let names = [user.object, object].map(Object::subject);
    let [holder, target] = source.find_subjects([&names[0], &names[1]])?;
    let model = plan::model(source, scope)?;
    let definition = plan::definition(source, model, object.kind, Some(relation))?;
    let definition = definition.ok_or(Unanswerable::UnknownRelation)?;
    let kind = plan::definition(source, model, user.object.kind, user.relation)?;
    let kind = kind.ok_or(Unanswerable::UnknownUser)?.0;

    let holder = holder.filter(|_| !user.is_wildcard());
    if let Some(suspended) = holder.map(|it| suspension(source, it)).transpose()?.flatten() {
        recorder.suspended(suspended);
        return Ok(false);
    }
    // Names that the source lacks get ids that nothing has, so that they can still be compared.
    let object_id = target.map_or(Id(u32::MAX), |it| it.0);
    let stranger = if user.object == object { object_id } else { Id(u32::MAX - 1) };
    let (id, record) = (holder.map_or(stranger, |it| it.0), holder.map(|it| it.1));
    let mut machine = Machine::new(source, recorder, Asker { id, record, kind });
    match machine.run((object_id, target.map(|it| it.1)), definition)? {
        Truth::Yes => Ok(true),
        Truth::No | Truth::Undecided => Ok(false),
        Truth::TooDeep => Err(Unanswerable::TooComplex.into()),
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
