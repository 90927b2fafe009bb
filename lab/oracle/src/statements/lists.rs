//! `permissions` and `holders`: every row is an allowed check, and none is left out in silence.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result, ensure};
use inforce_api::{Access, AccessPage, LeftOut};
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::Scene;
use super::records::held_grant;
use crate::coverage::Seen;
use crate::names::{Entity, Grant, Name, Tuple, Type, User};
use crate::product::read;
use crate::world::{Check, Context, Truth, Venue};

/// All the pages of a list.
#[derive(Default)]
struct List {
    rows: BTreeSet<Check>,
    left_out: Vec<LeftOut>,
}

impl Scene<'_> {
    pub(super) fn permissions(&mut self, subject: Name) -> Result<()> {
        let pin = &self.product.pin;
        let list = self.list(json!({"subject": subject.as_str()}), subject, |query| {
            pin.permissions(&read(query), &|| false)
        })?;
        self.is_whole(&list, |check| check.subject().entity == subject.entity)
    }

    pub(super) fn holders(&mut self, resource: Name) -> Result<()> {
        let pin = &self.product.pin;
        let mut list = self.list(json!({"resource": resource.as_str()}), resource, |query| {
            pin.holders(&read(query), &|| false)
        })?;
        // The row of `user:*` stands for everybody who has the access.
        for row in list.rows.clone() {
            if let Check::Tuple(venue, tuple @ Tuple { user: User::One(Entity::Stranger), .. }) =
                row
            {
                let everybody = Entity::all_of(Type::User)
                    .map(|it| Check::Tuple(venue, Tuple { user: User::One(it), ..tuple }));
                list.rows.extend(everybody.filter(|it| self.after.allowed.contains(it)));
            }
        }
        self.is_whole(&list, |check| check.resource().entity == resource.entity)
    }

    fn list(
        &mut self,
        mut query: Value,
        name: Name,
        ask: impl Fn(&Value) -> AccessPage,
    ) -> Result<List> {
        query["limit"] = json!([3, 100, 100].choose(&mut self.random));
        let mut list = List::default();
        loop {
            let page = ask(&query);
            super::same(
                page.covers.iter().map(|it| &**it),
                [name.entity.plain().as_str(), name.entity.typed().as_str()],
            )?;
            // The reference model knows no usersets but those of `member`.
            let is_known =
                |it: &&Access| it.subject.split_once('#').is_none_or(|it| it.1 == "member");
            for row in page.access.iter().filter(is_known) {
                let check = self.row(row).with_context(|| json!(row).to_string())?;
                ensure!(list.rows.insert(check), "{check} is listed twice");
            }
            list.left_out.extend(page.left_out);
            let Some(next) = page.next else { return Ok(list) };
            query["after"] = next.to_string().into();
        }
    }

    /// The check that a row says is allowed, which it must be without a context.
    fn row(
        &mut self,
        Access { subject, action, resource, grant, store }: &Access,
    ) -> Result<Check> {
        let world = &self.after.world;
        let check = if let Some(store) = store {
            self.coverage.note(Seen::ListedTuple);
            let subject =
                if **subject == *"user:*" { Entity::Stranger.typed().as_str() } else { subject };
            Check::Tuple(Venue::newest(store.parse()?), Tuple::parse(subject, action, resource)?)
        } else {
            self.coverage.note(Seen::ListedGrant);
            let check = Grant::parse(subject, action, resource)?;
            let grant = held_grant(grant.as_ref().context("it has no grant")?, world)?;
            ensure!(world.reaches(grant, check), "that grant does not allow it");
            Check::Grant(check)
        };
        ensure!(world.truth(check, Context::Empty) == Truth::Yes, "{check} is not allowed");
        Ok(check)
    }

    fn is_whole(&mut self, list: &List, is_asked: impl Fn(Check) -> bool) -> Result<()> {
        self.coverage.count(Seen::ListLeftOut, list.left_out.len());
        let expected = self
            .after
            .allowed
            .iter()
            .filter(|&&it| is_asked(it) && !it.is_pinned() && !it.is_trivial());
        for &check in expected.filter(|it| !list.rows.contains(it)) {
            // The small world meets no bound, so only a condition can be an excuse.
            let is_excused = self.after.world.has_conditions(check)
                && list.left_out.iter().any(|it| covers(it, check));
            ensure!(is_excused, "{check} is missing, and only {:?} are said to be", list.left_out);
        }
        Ok(())
    }
}

fn covers(LeftOut { store, subject, action, resource, .. }: &LeftOut, check: Check) -> bool {
    let Check::Tuple(venue, Tuple { user, relation, object }) = check else { return false };
    let is = |part: &Option<inforce_api::Name>, name: String| {
        part.as_deref().is_none_or(|it| it == name)
    };
    let is_everybody = subject.as_deref() == Some("user:*") && matches!(user, User::One(_));
    **store == venue.store.to_string()
        && (is_everybody || is(subject, user.to_string()))
        && is(action, relation.to_string())
        && is(resource, object.typed().to_string())
}
