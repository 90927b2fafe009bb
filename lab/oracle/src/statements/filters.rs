//! Filters, each of which selects just the rows that checks allow, or is an error.

use anyhow::{Result, ensure};
use inforce_index::relate::Unanswerable;
use inforce_model::filter::Filter;

use super::{Scene, same};
use crate::coverage::Seen;
use crate::names::{Entity, Grant, RESOURCES, Tuple};
use crate::product::Planned;
use crate::world::{Check, Context, Truth};

impl Scene<'_> {
    /// Judges the filters around the checks that the step has reversed, and around `check`.
    pub(super) fn filters(&mut self, check: Check) -> Result<()> {
        let changed = self.gained().chain(self.lost()).filter(|it| self.after.world.answers(*it));
        for check in changed.step_by(7).chain([check]) {
            let planned = self.product.plan(check);
            ensure!(planned.answer.is_some(), "the plan around {check} is refused");
            self.filter(&planned)?;
        }
        self.coverage.note_if(self.product.is_departing(), Seen::FilterDuringDeparture);
        Ok(())
    }

    /// C8: a cache that lacks an expiry plans as if it had it, or refuses because that matters.
    pub(super) fn filter(&mut self, &Planned { check, ref answer }: &Planned) -> Result<()> {
        let has_conditions =
            [self.before, self.after].iter().any(|it| it.world.has_conditions(check));
        match answer {
            Some(Ok(filter)) => {
                let allowed =
                    rows(check).into_iter().filter(|it| self.after.allowed.contains(&it.1));
                let listed = match filter {
                    Filter::In { ids, .. } => &ids[..],
                    _ => &[],
                };
                ensure!(listed.len() == filter.id_count(), "{filter:?} is more than one list");
                self.coverage.count(Seen::FilteredRow, listed.len());
                same(listed.iter().map(String::as_str), allowed.map(|it| it.0))
                    .map_err(|error| error.context(format!("around {check}")))
            }
            Some(Err(why)) => {
                let is_of_condition = matches!(
                    why,
                    Unanswerable::UndeclaredParameter(_) | Unanswerable::ConditionFailed
                );
                ensure!(is_of_condition && has_conditions, "the plan around {check} gives {why:?}");
                Ok(())
            }
            None => {
                let matters = |&(_, row): &(&str, Check)| {
                    let [before, after] = [self.before, self.after]
                        .map(|it| it.world.truth(row, Context::Full) == Truth::Yes);
                    before != after
                };
                // A condition that fails in one of the two states is a difference too.
                ensure!(
                    has_conditions || rows(check).iter().any(matters),
                    "{check} is refused in vain"
                );
                self.coverage.note(Seen::OverdueFilterRefused);
                Ok(())
            }
        }
    }
}

/// The id and the check of each row that the filter around `check` speaks of.
fn rows(check: Check) -> Vec<(&'static str, Check)> {
    match check {
        Check::Grant(it) => RESOURCES
            .map(|resource| (resource.as_str(), Check::Grant(Grant { resource, ..it })))
            .into(),
        Check::Tuple(venue, it) => Entity::all_of(it.object.kind())
            .map(|object| (object.id(), Check::Tuple(venue, Tuple { object, ..it })))
            .collect(),
    }
}
