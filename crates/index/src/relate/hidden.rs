//! The groups outside a bound store's prefix. They count in every answer, but no question may name one.
//!
//! A server that holds only some stores has such a group without its name. It would take the name for
//! one that nothing mentions, and miss a block. So every server fails alike.

use inforce_model::{Object, Tuple, is_hidden_group};

use super::plan::{self, Chosen};
use super::{Source, Stop, Unanswerable, text};
use crate::Damaged;

/// The prefix of a store, if that hides any group.
pub(super) struct HiddenGroups(Option<String>);

impl HiddenGroups {
    pub(super) fn of(source: &impl Source, model: Chosen) -> Result<Self, Damaged> {
        let read = || {
            text::read(source, &plan::prefix_name(&plan::store_id(source, model)?))?.ok_or(Damaged)
        };
        model.uses.hidden_groups.then(read).transpose().map(Self)
    }

    /// Fails if a check names one. Only if it names some group is the prefix read.
    #[inline(never)]
    pub(super) fn spare(source: &impl Source, model: Chosen, check: Tuple<'_>) -> Result<(), Stop> {
        let ends = [check.user.object, check.object];
        if ends.iter().all(|it| it.kind != "group") {
            return Ok(());
        }
        Ok(Self::of(source, model)?.are_not_among(&ends)?)
    }

    pub(super) fn are_not_among(&self, objects: &[Object<'_>]) -> Result<(), Unanswerable> {
        let is_named = self.0.is_some() && objects.iter().any(|it| self.include(&it.subject()));
        if is_named { Err(Unanswerable::HiddenGroup) } else { Ok(()) }
    }

    /// Whether a record that has this name is one. A server that may not know the name has none.
    pub(super) fn include(&self, subject: &str) -> bool {
        self.0.as_ref().is_some_and(|prefix| subject.is_empty() || is_hidden_group(prefix, subject))
    }
}
