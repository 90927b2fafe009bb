//! The audit trail: a search finds each step that named or touched a name, and the past is as it was.

use anyhow::{Context as _, Result, bail, ensure};
use inforce_api::{Verdict, time};
use inforce_audit::ReadError;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::json;

use super::Scene;
use super::explanations::{reason, spelled};
use crate::coverage::Seen;
use crate::names::{Entity, Name};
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
        for (pair, nth) in self.moments.windows(2).zip(1..) {
            let [before, after] = pair else { unreachable!("it is a pair") };
            let is_found = page
                .entries
                .iter()
                .any(|it| before.position < it.position && it.position <= after.position);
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
