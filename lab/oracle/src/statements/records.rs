//! The facts as the product shows them: a store's tuples, and SCIM's users and groups.

use anyhow::{Context, Result, ensure};
use inforce_api::{HeldGrant, HeldTuple, unix_ms};
use inforce_ledger::{Selection, StoredTuple, TupleCursor};
use serde_json::json;

use super::{Scene, same};
use crate::coverage::Seen;
use crate::model::Key;
use crate::names::{GROUPS, Grant, PEOPLE, Tuple, Type};
use crate::product::named_by;
use crate::step::{Shift, Step};
use crate::world::{Store, Terms, World, bound_tuple};

/// More than the small world has room for.
const PAGE: usize = 1_000;

impl Scene<'_> {
    /// Live tuples are listed, tombstones are listed apart, and a bound relation is the directory.
    pub(super) fn tuples(&mut self) -> Result<()> {
        let pin = &self.product.pin;
        let world = &self.after.world;
        for (name, store) in &world.stores {
            let stored = pin.store(name.into())?;
            let read = |tuples: Vec<StoredTuple>, is_tombstone| {
                let held = tuples
                    .into_iter()
                    .map(|it| held_tuple(&pin.listed(it).tuple, store, is_tombstone));
                held.collect::<Result<Vec<_>>>()
            };
            let live =
                read(pin.tuples(stored, Selection::All, TupleCursor::default(), PAGE).0, false)?;
            let buried =
                read(pin.tombstones(stored, Selection::All, TupleCursor::default(), PAGE).0, true)?;
            same(live.iter().chain(&buried), store.tuples.keys())
                .with_context(|| name.to_string())?;
            if store.is_bound {
                let bound =
                    Vec::from_iter(live.into_iter().filter(|&it| Key::of(it) == Key::BOUND));
                self.coverage.count(Seen::BoundTuple, bound.len());
                same(bound, world.memberships.iter().filter_map(|&it| bound_tuple(it)))?;
            }
        }
        Ok(())
    }

    /// SCIM shows the provider's own view, and a user as inactive exactly if they are locked out so.
    pub(super) fn scim_documents(&mut self) -> Result<()> {
        let world = &self.after.world;
        if !matches!(self.after.step, Step::Provision(_) | Step::Restart) {
            return Ok(());
        }
        for entity in PEOPLE.into_iter().chain(GROUPS) {
            let document = self.product.document(entity);
            ensure!(
                document.is_some() == world.provisioned.contains(&entity),
                "{entity:?} is {document:?}"
            );
            let Some(document) = document else { continue };
            ensure!(document[named_by(entity)] == entity.id(), "{entity:?} is {document}");
            if entity.kind() == Type::User {
                ensure!(
                    (document["active"] == false) == world.is_deactivated(entity),
                    "{entity:?} is {document}"
                );
            }
            let members = document["members"].as_array().into_iter().flatten();
            let listed = world.listed.iter().filter(|it| it.above == entity);
            same(
                members.map(|it| it["value"].as_str().unwrap_or_default().to_owned()),
                listed.map(|it| self.product.id(it.below).to_string()),
            )?;
            self.coverage.note(Seen::ScimDocument);
        }
        Ok(())
    }
}

/// The grant that a tool shows, if it is there with that expiry.
pub(super) fn held_grant(held: &HeldGrant, world: &World) -> Result<Grant> {
    let grant = Grant::parse(&held.subject, &held.action, &held.resource)?;
    let truth = world.grants.get(&grant);
    ensure!(truth == Some(&held.expires_at.map(unix_ms)), "{held:?} is shown, and it is {truth:?}");
    Ok(grant)
}

/// The tuple that a tool shows, if it is there with those terms.
pub(super) fn held_tuple(held: &HeldTuple, store: &Store, is_tombstone: bool) -> Result<Tuple> {
    let tuple = Tuple::parse(&held.user, &held.relation, &held.object)?;
    let condition =
        held.condition.as_ref().map(|it| Shift { until: json!(it)["context"]["until"].as_i64() });
    let shown = Terms { expires_ms: held.expires_at.map(unix_ms), condition, is_tombstone };
    let truth = store.tuples.get(&tuple);
    ensure!(truth == Some(&shown), "`{tuple}` is shown with {shown:?}, and has {truth:?}");
    Ok(tuple)
}
