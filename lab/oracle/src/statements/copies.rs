//! An export, imported into an empty cluster, allows nothing that its source denies, after any line.

use anyhow::{Context as _, Result, ensure};
use inforce_api::Change;
use inforce_index::relate::Unanswerable;
use serde_json::json;

use super::Scene;
use crate::coverage::Seen;
use crate::product::Product;
use crate::step::{Step, WAIT_MINUTES};
use crate::world::{Check, Context, Truth, World};

impl Scene<'_> {
    pub(super) fn copies(&mut self) -> Result<()> {
        let Step::Reimport(name) = self.after.step else { return Ok(()) };
        let pin = &self.product.pin;
        let of_grants = |it: Check| matches!(it, Check::Grant(_));
        self.import(pin.copy_of_grants(), of_grants).context("of the grants")?;
        let Some(store) = pin.store(name.into()).ok().filter(|it| pin.can_copy(it)) else {
            return Ok(());
        };
        let of_store = |it: Check| matches!(it, Check::Tuple(venue, _) if venue.store == name);
        self.import(pin.copy_of_store(store), of_store).with_context(|| format!("of {name}"))
    }

    fn import(
        &mut self,
        lines: impl Iterator<Item = Change>,
        is_copied: impl Fn(Check) -> bool,
    ) -> Result<()> {
        let mut source = self.after.world.clone();
        let mut copy = Product::new(source.now_ms);
        let checks = Vec::from_iter(source.checks().filter(|&it| is_copied(it)));
        let mut is_closed = false;
        for line in lines {
            match line {
                Change::CloseStore { .. } => is_closed = true,
                Change::OpenStore { .. } => is_closed = false,
                _ => {}
            }
            let text = json!(line);
            // An import has to stop at a block that no model admits, as the step itself has found.
            if let Err(why) = copy.write(vec![line]) {
                ensure!(!self.after.is_applied, "{text} is refused: {why}");
                break;
            }
            self.allows_no_more(&mut copy, &source, &checks).with_context(|| format!("{text}"))?;
            for &check in checks.iter().filter(|it| is_closed && !it.is_pinned()).take(1) {
                let answer = copy.check(check, Context::Full);
                ensure!(
                    answer == Err(Unanswerable::NoModel),
                    "{check} gives {answer:?} after {text}"
                );
            }
        }
        source.pass(WAIT_MINUTES as u64 * 60_000);
        copy.node.machine.now_ms = source.now_ms;
        self.allows_no_more(&mut copy, &source, &checks).context("after a wait")
    }

    fn allows_no_more(
        &mut self,
        copy: &mut Product,
        source: &World,
        checks: &[Check],
    ) -> Result<()> {
        copy.settle(usize::MAX)?;
        let is_allowed =
            |it: &&Check| !it.is_trivial() && copy.check(**it, Context::Full) == Ok(true);
        for &check in checks.iter().filter(is_allowed) {
            ensure!(source.truth(check, Context::Full) == Truth::Yes, "{check} is allowed");
            self.coverage.note(Seen::CopyAllowed);
        }
        Ok(())
    }
}
