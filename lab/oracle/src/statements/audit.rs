//! The audit trail: a search finds each step that named or touched a name, and the past is as it was.

use std::collections::BTreeMap;

use anyhow::{Context as _, Result, bail, ensure};
use inforce_api::{AuditEntry, AuditQuery, Effect, TupleEffects, Verdict, time};
use inforce_audit::ReadError;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::json;

use super::explanations::{reason, spelled};
use super::{Scene, same};
use crate::coverage::Seen;
use crate::model::Key;
use crate::names::{Entity, Name, StoreName, Tuple};
use crate::product::{question, read};
use crate::step::{Mentions, Step};
use crate::world::{Check, Context, Venue};

impl Scene<'_> {
    pub(super) fn audit_search(&mut self, subject: Name, resource: Name) -> Result<()> {
        let (filter, name) =
            if self.random.random() { ("subject", subject) } else { ("resource", resource) };
        let is_named = |it: &Mentions| {
            if filter == "subject" { &it.subjects } else { &it.resources }.contains(&name.entity)
        };
        let query = json!({filter: name.as_str(), "limit": 1_000, "changes_each": 0});
        let page = self.product.node.trail().search(&read(&query))?;
        ensure!(page.next.is_none(), "a short trail takes several pages");
        self.coverage.count(Seen::AuditEntryFound, page.entries.len());
        let at_first = |it: &AuditEntry| {
            *self.product.node.first_swept_at.get(&it.position).unwrap_or(&it.position)
        };
        let positions = Vec::from_iter(page.entries.iter().map(at_first));
        for (pair, nth) in self.moments.windows(2).zip(1..) {
            let [before, after] = pair else { unreachable!("it is a pair") };
            let is_found = positions.iter().any(|&it| before.position < it && it <= after.position);
            let is_due = after.mentions.iter().any(is_named);
            ensure!(is_found || !is_due || !after.is_applied, "{query} misses step {nth}");
            // Other steps may write more than comes of it, such as a deactivation that is there.
            let is_exact = matches!(after.step, Step::Wait | Step::Restart)
                || matches!(&after.step, Step::Write(it) if it.changes.len() == 1);
            ensure!(
                is_due || !is_found || !is_exact || name.entity == Entity::Stranger,
                "{query} finds step {nth}"
            );
        }
        Ok(())
    }

    /// Whoever follows a store's effects, as ReadChanges does, has its tuples and their conditions.
    pub(super) fn tuple_effects(&mut self) -> Result<()> {
        for (name, store) in &self.after.world.stores {
            let Some(old) = self.before.world.stores.get(name) else { continue };
            if matches!(self.after.step, Step::Reimport(_)) {
                continue;
            }
            // A tuple whose writing the follower has seen is as it was written.
            let mut followed =
                BTreeMap::from_iter(old.live_tuples().map(|(it, terms)| (it, terms.condition)));
            for (tuple, is_added) in self.effects_in(*name)? {
                let condition = store.tuples.get(&tuple).and_then(|it| it.condition);
                followed.remove(&tuple);
                followed.extend(is_added.then_some((tuple, condition)));
                self.coverage.note(Seen::TupleEffect);
            }
            let is_listed =
                |it: &(Tuple, _)| Key::of(it.0) != Key::BOUND || store.is_bound == old.is_bound;
            let live = store.live_tuples().map(|(it, terms)| (it, terms.condition));
            same(followed.into_iter().filter(is_listed), live.filter(is_listed))?;
        }
        Ok(())
    }

    /// The tuples that the step is said to have added to a store or removed from it, in order.
    fn effects_in(&self, store: StoreName) -> Result<Vec<(Tuple, bool)>> {
        let label_prefix = format!("{}:", self.product.pin.store(store.into())?.info().id);
        let groups = self.after.world.stores[&store].is_bound.then(|| "group/".to_owned());
        let query = AuditQuery {
            after: Some(self.before.position),
            oldest_first: true,
            only_tuples: Some(TupleEffects { label_prefix, groups, skipped: 0, most: 1_000 }),
            ..read(&json!({"limit": 1_000}))
        };
        let entries = self.product.node.trail().search(&query)?.entries;
        let parse = |effect: &Effect| {
            let (_, it) = effect.tuple().context("an effect is not on a tuple")?;
            let tuple = Tuple::parse(&it.user.to_string(), it.relation, &it.object.to_string())?;
            Ok((tuple, effect.added))
        };
        entries.iter().flat_map(|it| it.effects.iter().flatten()).map(parse).collect()
    }

    /// Asks about an earlier moment, and if it can, about a check that has been reversed since.
    pub(super) fn audit_explain(&mut self) -> Result<()> {
        let then = self.moments[1..].choose(&mut self.random).expect("a step has been taken");
        let has_answer = |it: &Check| then.world.answers(*it);
        let reversed = then.allowed.symmetric_difference(&self.after.allowed).copied();
        let Some(check) =
            reversed.filter(|it| !it.is_pinned() && has_answer(it)).choose(&mut self.random)
        else {
            return Ok(());
        };
        let trail = self.product.node.trail();
        let pin = &self.product.pin;
        let at = time(then.world.now_ms);
        let explanation = match check {
            Check::Grant(grant) => trail.explain_at(&spelled(grant), at, pin),
            Check::Tuple(Venue { store, .. }, tuple) => {
                self.product.within(Venue::newest(store), Context::Empty, |scope| {
                    trail.explain_at_in(scope, question(tuple), at, pin)
                })
            }
        };
        let nth = self.moments.iter().position(|it| std::ptr::eq(it, then)).unwrap_or_default();
        let explanation = match explanation {
            Ok(explanation) => explanation,
            Err(ReadError::Conditional)
                if self.moments.iter().any(|it| it.world.admits_conditions()) =>
            {
                return Ok(());
            }
            Err(error) => bail!("{check} after step {nth}: {error}"),
        };
        let was_allowed = then.allowed.contains(&check);
        ensure!(
            (explanation.decision == Verdict::Allow) == was_allowed,
            "{check} after step {nth} gives {explanation:?}"
        );
        reason(&then.world.without_expiries(), check, &explanation.because)
            .with_context(|| format!("{check} after step {nth}"))?;
        self.coverage.note(Seen::PastDiffered);
        Ok(())
    }
}
