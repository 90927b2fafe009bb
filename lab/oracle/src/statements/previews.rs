//! What the console shows before a change: a subject's profile, and the impact of suspending it.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result, ensure};
use serde_json::json;

use super::records::{held_grant, held_tuple};
use super::{Scene, same};
use crate::coverage::Seen;
use crate::names::{Name, SUBJECTS};
use crate::product::read;
use crate::world::Check;

impl Scene<'_> {
    pub(super) fn profile(&mut self, name: Name) -> Result<()> {
        let world = &self.after.world;
        let profile =
            self.product.pin.profile(&read(&json!({"kind": "subject", "name": name.as_str()})));
        ensure!(
            profile.suspended.is_some() == world.is_locked_out(name),
            "it is locked out by {:?}",
            profile.suspended
        );
        let links = world.memberships.iter();
        same(
            names(&profile.above.some)?,
            links.clone().filter(|it| it.below == name).map(|it| it.above),
        )?;
        same(names(&profile.below.some)?, links.filter(|it| it.above == name).map(|it| it.below))?;
        let groups = world.groups_of(name);
        let grants = profile
            .grants
            .some
            .iter()
            .map(|it| held_grant(it, world))
            .collect::<Result<Vec<_>>>()?;
        same(&grants, world.grants.keys().filter(|it| groups.contains(&it.subject)))?;
        for listed in &profile.tuples.some {
            let store =
                world.stores.get(&listed.store.parse()?).context("there is no such store")?;
            let tuple = held_tuple(&listed.tuple, store, false)?;
            ensure!(listed.can_deny == store.can_deny(tuple), "`{tuple}` is shown as {listed:?}");
        }
        let live = world.stores.values().flat_map(|it| it.live_tuples());
        let held = live.filter(|it| it.0.user.subject() == Some(name)).count();
        ensure!(profile.tuples.total == held, "it has {held} tuples");
        let has_tuples = world
            .stores
            .values()
            .flat_map(|it| it.live_tuples())
            .any(|it| it.0.mentions(name.entity));
        ensure!(
            profile.also_spelled.is_some() || !name.is_typed || !has_tuples,
            "it hides the other spelling's tuples"
        );
        self.coverage.note_if(held > 0 && !grants.is_empty(), Seen::Profile);
        Ok(())
    }

    /// The preview names whoever would lose access, and does not say that nothing is at stake.
    pub(super) fn impact(&mut self, name: Name) -> Result<()> {
        let world = &self.after.world;
        let impact = self.product.pin.impact(&read(&json!({"subjects": [name.as_str()]})));
        let shown = BTreeSet::from_iter(
            names(&impact.people.some)?.into_iter().chain(names(&impact.groups.some)?),
        );
        let is_reached = |it: &Name| world.groups_of(*it).iter().any(|&it| name.covers(it));
        ensure!(shown.iter().all(is_reached), "not all of {shown:?} would be locked out");
        let reached = Vec::from_iter(SUBJECTS.into_iter().filter(is_reached));
        for check in self
            .after
            .allowed
            .iter()
            .filter(|it| reached.contains(&it.subject()) && !it.is_trivial())
        {
            let is_at_stake = match *check {
                Check::Grant(_) => impact.grants > 0,
                // What `user:*` gives is nobody's own.
                Check::Tuple(..) if self.is_everybodys(*check) => continue,
                Check::Tuple(..) => impact.tuples > 0,
            };
            ensure!(is_at_stake && shown.contains(&check.subject()), "{impact:?} misses {check}");
        }
        self.coverage.note_if(impact.grants > 0 && impact.tuples > 0, Seen::Impact);
        Ok(())
    }
}

fn names(names: &[inforce_api::Name]) -> Result<Vec<Name>> {
    names.iter().map(|it| it.parse()).collect()
}
