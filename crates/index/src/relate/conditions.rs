//! What a tuple counts as in a check: the model must admit its condition, and that must hold.
//! A tombstone counts as at most `Undecided`, so it grants nothing and still blocks.
//!
//! A tuple is the same edge with a condition as without. Its [`Terms`] lie in a record apart, which
//! a check looks for only in a store whose models have admitted a condition.

use inforce_model::{Condition, Context};

use super::plan::{self, Chosen};
use super::{Scope, Source, Truth, Unanswerable, text};
use crate::{Damaged, Edge, Id, Space};

/// The name of a tuple's condition, and its context.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms(String);

impl Terms {
    /// Stands for a condition that is not to be evaluated. Its tuple blocks, and grants nothing.
    pub const UNDECIDED: Self = Self(String::new());

    /// A condition's name has no space.
    pub fn new(name: &str, context: &str) -> Self {
        Self([name, " ", context].concat())
    }

    /// The terms of a tuple that is given at its home.
    pub fn read(source: &impl Source, tuple: Edge) -> Result<Option<Self>, Damaged> {
        Ok(text::read(source, &plan::terms_name(tuple))?.map(Self))
    }

    /// The name and the context.
    pub fn parts(&self) -> (&str, &str) {
        self.0.split_once(' ').unwrap_or_default()
    }

    /// As the index holds them.
    pub fn text(&self) -> &str {
        &self.0
    }
}

/// Judges the tuples that one check finds, within one budget.
pub(super) struct Conditions<'a> {
    model: Chosen,
    evaluator: engine::Evaluator<'a>,
    failure: Option<Unanswerable>,
}

impl<'a> Conditions<'a> {
    #[inline]
    pub(super) fn under(model: Chosen, scope: Scope<'a>) -> Self {
        let context = scope.given.map_or(Context::EMPTY, |given| &given.context);
        Self { model, evaluator: engine::Evaluator::new(context), failure: None }
    }

    /// What a tuple that exists counts as, apart from what it leads to. It is given at its `home`.
    #[inline]
    pub(super) fn holds<S: Source>(
        &mut self,
        source: &S,
        home: S::Record,
        tuple: Edge,
    ) -> Result<Truth, Damaged> {
        Ok(self.are_met(source, tuple)?.and(liveness(source, home, tuple)?))
    }

    /// The same, whether or not it is a tombstone.
    #[inline]
    pub(super) fn are_met(&mut self, source: &impl Source, tuple: Edge) -> Result<Truth, Damaged> {
        if self.model.uses.conditions { self.judge(source, tuple) } else { Ok(Truth::Yes) }
    }

    /// Whether the store has any supplied label.
    #[inline]
    pub(super) fn may_lack_links(&self) -> bool {
        self.model.uses.supplied_links
    }

    /// Whether `label` is supplied, and the check has not brought its tuples on `object`.
    #[inline(never)]
    pub(super) fn lacks(
        &mut self,
        source: &impl Source,
        label: Id,
        object: Id,
    ) -> Result<bool, Damaged> {
        let lacks = !source.has_links(label, object) && plan::is_supplied(source, label)?;
        if lacks {
            self.failure = Some(plan::missing_link(source, label)?);
        }
        Ok(lacks)
    }

    /// Why a condition or a link was last [`Truth::Failed`].
    pub(super) fn failure(&self) -> Unanswerable {
        self.failure.unwrap_or(Unanswerable::TooComplex)
    }

    /// The units of work that conditions have taken.
    #[inline]
    pub(super) fn spent(&self) -> usize {
        self.evaluator.spent()
    }

    #[inline(never)]
    fn judge(&mut self, source: &impl Source, tuple: Edge) -> Result<Truth, Damaged> {
        let truth = self.meets(source, tuple.to, source.terms(tuple)?)?;
        let stored = if truth == Truth::No { source.displaced(tuple)? } else { None };
        let stored = stored.map_or(Ok(Truth::No), |terms| self.meets(source, tuple.to, terms))?;
        // A stored tuple that a false one displaces no longer grants, but it still blocks.
        Ok(if stored == Truth::No { truth } else { Truth::Undecided })
    }

    fn meets(
        &mut self,
        source: &impl Source,
        label: Id,
        terms: Option<Terms>,
    ) -> Result<Truth, Damaged> {
        // OpenFGA ignores a tuple whose terms the model no longer admits, which would lift a block.
        let Some(terms) = terms else {
            let is_admitted = admits_bare(source, self.model, label)?;
            return Ok(if is_admitted { Truth::Yes } else { Truth::Undecided });
        };
        if terms == Terms::UNDECIDED {
            return Ok(Truth::Undecided);
        }
        let (name, context) = terms.parts();
        let Some(condition) = plan::condition(source, self.model.number, label, name)? else {
            return Ok(Truth::Undecided);
        };
        let outcome = engine::holds(&mut self.evaluator, Condition(&condition), context);
        self.failure = outcome.err().or(self.failure);
        Ok(outcome.map_or(Truth::Failed, Truth::of))
    }
}

/// The most that a tuple can count as, whatever its condition.
#[inline]
pub(super) fn liveness<S: Source>(
    source: &S,
    home: S::Record,
    tuple: Edge,
) -> Result<Truth, Damaged> {
    Ok(if source.is_tombstone(home, tuple)? { Truth::Undecided } else { Truth::Yes })
}

/// Whether `model` admits a contextual tuple with these terms, given that it has the label.
pub(super) fn admits(
    source: &impl Source,
    model: Chosen,
    label: Id,
    terms: Option<&Terms>,
) -> Result<bool, Damaged> {
    let Some((name, context)) = terms.map(Terms::parts) else {
        return admits_bare(source, model, label);
    };
    let condition = plan::condition(source, model.number, label, name)?;
    Ok(condition.is_some_and(|it| engine::fits(Condition(&it), context)))
}

pub(super) fn admits_bare(source: &impl Source, model: Chosen, label: Id) -> Result<bool, Damaged> {
    Ok(source.find(Space::Action, &plan::demand_name(model.number, label))?.is_none())
}

#[cfg(feature = "conditions")]
mod engine {
    pub(super) use inforce_condition::Evaluator;

    use super::{Condition, Unanswerable};

    pub(super) fn holds(
        evaluator: &mut Evaluator<'_>,
        condition: Condition<'_>,
        context: &str,
    ) -> Result<bool, Unanswerable> {
        evaluator.holds(condition, context)
    }

    pub(super) fn fits(condition: Condition<'_>, context: &str) -> bool {
        inforce_condition::fits(condition, context).is_ok()
    }
}

/// Without CEL, every condition that a check meets is an error.
#[cfg(not(feature = "conditions"))]
mod engine {
    use super::{Condition, Unanswerable};

    pub(super) struct Evaluator<'a>(std::marker::PhantomData<&'a str>);

    impl<'a> Evaluator<'a> {
        pub(super) const fn new(_: &'a str) -> Self {
            Self(std::marker::PhantomData)
        }

        pub(super) const fn spent(&self) -> usize {
            0
        }
    }

    pub(super) fn holds(_: &mut Evaluator, _: Condition, _: &str) -> Result<bool, Unanswerable> {
        Err(Unanswerable::NoConditions)
    }

    pub(super) fn fits(_: Condition<'_>, _: &str) -> bool {
        true
    }
}
