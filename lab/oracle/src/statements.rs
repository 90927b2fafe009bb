//! What the product's tools say after a step, each held to the reference model.
//!
//! Checks, receipts and invariants are judged in full. The other tools are asked about a few names,
//! which mostly are those whose access the step has changed.

mod audit;
mod checks;
mod copies;
mod explanations;
mod filters;
mod invariants;
mod lifts;
mod lists;
mod openfga;
mod previews;
mod receipts;
mod records;
mod verdicts;
mod vouching;

use std::fmt::Debug;

use anyhow::{Context, Result, bail, ensure};
use inforce_api::Receipt;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use crate::coverage::Coverage;
use crate::names::{Name, Relation, Tuple};
use crate::product::{Overdue, Planned, Product};
use crate::step::Step;
use crate::trial::Moment;
use crate::world::Check;

/// The product after a step, and the truth before and after it.
pub(crate) struct Scene<'a> {
    product: &'a Product,
    moments: &'a [Moment],
    before: &'a Moment,
    after: &'a Moment,
    coverage: &'a mut Coverage,
    random: StdRng,
}

pub(crate) fn judge(
    mut scene: Scene<'_>,
    receipt: Option<&Receipt>,
    overdue: &[Overdue],
    overdue_plans: &[Planned],
) -> Result<()> {
    scene.checks().context("a check")?;
    scene.holds().context("a hold")?;
    scene.overdue_checks(overdue).context("a check while expiries are overdue")?;
    overdue_plans.iter().try_for_each(|it| scene.filter(it)).context("a filter while they are")?;
    scene.copies().context("a copy")?;
    scene.tuple_effects().context("the trail's effects on tuples")?;
    scene.tuples().context("the list of tuples")?;
    scene.scim_documents().context("SCIM")?;
    if scene.after.is_applied {
        scene.note_step();
        scene.invariants().context("an invariant")?;
    }
    if let (Step::Write(request), Some(receipt)) = (&scene.after.step, receipt) {
        let judged = scene.receipt(&request.changes, receipt);
        judged.with_context(|| format!("the receipt {}", serde_json::json!(receipt)))?;
    }
    let check = scene.telling_check();
    let subject = scene.either_spelling(check.subject());
    let resource = scene.either_spelling(check.resource());
    scene.explain(check).with_context(|| format!("explain {check}"))?;
    scene.filters(check).context("a filter")?;
    scene.permissions(subject).with_context(|| format!("permissions {subject}"))?;
    scene.holders(resource).with_context(|| format!("holders {resource}"))?;
    scene.openfga_lists(check).with_context(|| format!("OpenFGA's lists around {check}"))?;
    scene.profile(subject).with_context(|| format!("the profile of {subject}"))?;
    scene.impact(subject).with_context(|| format!("the impact of suspending {subject}"))?;
    scene.audit_search(subject, resource).context("an audit search")?;
    // It builds a ledger of the past, which costs as much as all the other questions together.
    if scene.random.random_ratio(1, 4) {
        scene.audit_explain().context("audit explain")?;
    }
    Ok(())
}

/// Judges only what does not depend on how the last moment came about.
pub(crate) fn judge_facts(mut scene: Scene<'_>) -> Result<()> {
    scene.checks().context("a check")?;
    scene.tuples().context("the list of tuples")?;
    scene.scim_documents().context("SCIM")
}

impl<'a> Scene<'a> {
    pub(crate) fn new(
        product: &'a Product,
        moments: &'a [Moment],
        coverage: &'a mut Coverage,
        salt: u64,
    ) -> Self {
        let [.., before, after] = moments else { panic!("a step has been taken") };
        Self { product, moments, before, after, coverage, random: StdRng::seed_from_u64(salt) }
    }

    fn note_step(&mut self) {
        self.coverage.note(&self.after.step);
        match &self.after.step {
            Step::Write(request) => request.changes.iter().for_each(|it| self.coverage.note(it)),
            Step::Provision(provision) => self.coverage.note(provision),
            _ => {}
        }
    }

    /// The checks that the step has turned into allows.
    fn gained(&self) -> impl Iterator<Item = Check> + use<'a> {
        self.after.allowed.difference(&self.before.allowed).copied().filter(|it| !it.is_trivial())
    }

    fn lost(&self) -> impl Iterator<Item = Check> + use<'a> {
        self.before.allowed.difference(&self.after.allowed).copied().filter(|it| !it.is_trivial())
    }

    /// A check that the step has reversed, one that is allowed, one that is blocked, or any.
    fn telling_check(&mut self) -> Check {
        let world = &self.after.world;
        let has_answer = |it: &Check| world.answers(*it);
        let chosen = match self.random.random_range(0..5) {
            0 | 1 => self.gained().chain(self.lost()).filter(has_answer).choose(&mut self.random),
            2 => self
                .after
                .allowed
                .iter()
                .copied()
                .filter(|it| !it.is_trivial())
                .choose(&mut self.random),
            3 => world
                .checks()
                .filter(|&it| Self::is_blocked(self.after, it))
                .choose(&mut self.random),
            _ => None,
        };
        chosen.or_else(|| world.checks().choose(&mut self.random)).expect("grants have checks")
    }

    /// Whether `check` is of a `reader` whom the same object has `blocked`.
    fn is_blocked(after: &Moment, check: Check) -> bool {
        let Check::Tuple(venue, tuple @ Tuple { relation: Relation::Reader, .. }) = check else {
            return false;
        };
        after.allowed.contains(&Check::Tuple(venue, Tuple { relation: Relation::Blocked, ..tuple }))
    }

    fn either_spelling(&mut self, name: Name) -> Name {
        Name { is_typed: self.random.random(), ..name }
    }
}

/// Fails unless what a tool has `said` is the `truth`, and names a difference.
fn same<T: Ord + Debug>(
    said: impl IntoIterator<Item = T>,
    truth: impl IntoIterator<Item = T>,
) -> Result<()> {
    let mut said = Vec::from_iter(said);
    let mut truth = Vec::from_iter(truth);
    said.sort();
    truth.sort();
    if let Some(missing) = truth.iter().find(|it| !said.contains(it)) {
        bail!("{missing:?} is missing");
    }
    if let Some(extra) = said.iter().find(|it| !truth.contains(it)) {
        bail!("{extra:?} is untrue");
    }
    ensure!(said == truth, "something is there twice: {said:?}");
    Ok(())
}
