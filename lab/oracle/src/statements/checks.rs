//! Every check, under every model, as a worker answers it from a cache.

use anyhow::{Result, bail, ensure};
use inforce_index::relate::Unanswerable;
use strum::VariantArray;

use super::Scene;
use crate::coverage::Seen;
use crate::names::{Entity, Relation, StoreName, Tuple, User};
use crate::product::Overdue;
use crate::world::{Check, Context, Truth, Venue};

impl Scene<'_> {
    pub(super) fn checks(&mut self) -> Result<()> {
        let world = &self.after.world;
        let mut count = 0;
        for check in world.checks() {
            count += 1;
            let answer = self.product.check(check, Context::Full);
            if answer != Ok(self.after.allowed.contains(&check)) {
                self.is_right(check, Context::Full, answer)?;
            }
        }
        self.coverage.count(Seen::CheckAllowed, self.after.allowed.len());
        self.coverage.count(Seen::CheckDenied, count - self.after.allowed.len());
        self.coverage.count(
            Seen::PinnedCheck,
            self.after.allowed.iter().filter(|it| it.is_pinned()).count(),
        );
        for check in world.checks().filter(|it| !it.is_pinned() && world.has_conditions(*it)) {
            self.is_right(check, Context::Empty, self.product.check(check, Context::Empty))?;
        }
        self.checks_in_capitals()?;
        self.absent_stores()
    }

    /// What denies a person reaches a spelling that no fact mentions, and what grants does not.
    fn checks_in_capitals(&mut self) -> Result<()> {
        let world = &self.after.world;
        for check in world.checks().filter(|it| !it.is_pinned()) {
            let Check::Tuple(venue, tuple @ Tuple { user: User::One(person), .. }) = check else {
                continue;
            };
            let truth = world.truth_in_capitals(venue, tuple);
            let answer = self.product.check_in_capitals(venue, tuple);
            let may_fail = truth == Truth::Undecided && world.has_conditions(check);
            ensure!(
                answer.map_or(may_fail, |it| it == (truth == Truth::Yes)),
                "{check} in capitals gives {answer:?} and should be {truth:?}"
            );
            if truth != Truth::Yes && self.is_everybodys(check) {
                let is_locked_out = world.is_locked_out(person.plain());
                self.coverage.note(if is_locked_out {
                    Seen::LockedOutInCapitals
                } else {
                    Seen::BlockedInCapitals
                });
            }
        }
        Ok(())
    }

    /// L3: no hold outlives its check, and each allowed check can be held.
    pub(super) fn holds(&self) -> Result<()> {
        if let Some(check) = self.product.stale_hold() {
            bail!("{check} is still held");
        }
        let allowed = self.after.allowed.iter().copied().filter(|it| !it.is_trivial());
        self.product.hold(allowed).map_or(Ok(()), |check| bail!("{check} cannot be held"))
    }

    /// C8: a cache that lacks an expiry answers as if it had it, or refuses because that matters.
    pub(super) fn overdue_checks(&mut self, answers: &[Overdue]) -> Result<()> {
        for &Overdue { check, context, answer } in answers {
            if let Some(answer) = answer {
                self.is_right(check, context, answer)?;
                continue;
            }
            let [before, after] =
                [self.before, self.after].map(|it| it.world.truth(check, context));
            // An undecided check may be a denial or an error, and the expiry can decide which.
            ensure!(before != after || before == Truth::Undecided, "{check} is refused in vain");
            self.coverage.note(Seen::OverdueCheckRefused);
        }
        Ok(())
    }

    /// A check may be an error only if a condition fails, and the rest does not settle it.
    pub(super) fn is_right(
        &mut self,
        check: Check,
        context: Context,
        answer: Result<bool, Unanswerable>,
    ) -> Result<()> {
        let truth = self.after.world.truth(check, context);
        let is_right = match answer {
            Ok(allowed) => allowed == (truth == Truth::Yes),
            Err(
                Unanswerable::MissingParameter(_)
                | Unanswerable::UndeclaredParameter(_)
                | Unanswerable::ConditionFailed,
            ) => {
                self.coverage.note(Seen::CheckWithoutAnswer);
                truth == Truth::Undecided && self.after.world.has_conditions(check)
            }
            Err(_) => false,
        };
        ensure!(
            is_right,
            "{check}, with the context {context:?}, gives {answer:?} and should be {truth:?}"
        );
        Ok(())
    }

    fn absent_stores(&self) -> Result<()> {
        let tuple = Tuple {
            user: User::One(Entity::Ana),
            relation: Relation::Reader,
            object: Entity::Ward,
        };
        for &store in StoreName::VARIANTS {
            let expected = match self.after.world.stores.get(&store) {
                None => Unanswerable::NoStore,
                Some(it) if it.models.is_empty() => Unanswerable::NoModel,
                Some(_) => continue,
            };
            let answer =
                self.product.check(Check::Tuple(Venue::newest(store), tuple), Context::Full);
            ensure!(answer == Err(expected), "{store} gives {answer:?}, and not {expected:?}");
        }
        Ok(())
    }
}
