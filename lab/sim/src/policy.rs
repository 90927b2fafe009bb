//! The nodes' lease policy in a run: the product's, or one that decides at random.

use std::time::Duration;

use inforce_protocol::policy::{Cache, Decision, Policy, Suppression};
use inforce_protocol::{
    CacheName, LeaseLength, LeaseRequest, MAX_LEASE, Moment, Position, Report, Withheld,
};

use crate::dice::Dice;
use crate::env::Env;

/// With dice, it overrules every decision of the product's policy.
pub(crate) struct SimPolicy {
    usual: Suppression,
    dice: Option<Dice>,
}

impl SimPolicy {
    pub(crate) fn new(env: &mut Env) -> Self {
        let dice = env.regime.has_random_policy().then(|| Dice::new(env.dice.word()));
        Self { usual: Suppression::default(), dice }
    }
}

impl Policy for SimPolicy {
    type Account = <Suppression as Policy>::Account;

    fn decide(
        &mut self,
        now: Moment,
        server: CacheName,
        request: &LeaseRequest,
        cache: Cache<'_, Self::Account>,
    ) -> Decision {
        let Some(dice) = &mut self.dice else {
            return self.usual.decide(now, server, request, cache);
        };
        let length = if dice.chance(0.1) {
            Err(dice.pick(&[Withheld::Behind, Withheld::Suppressed]))
        } else {
            Ok(LeaseLength::clamped(dice.spell(MAX_LEASE + Duration::from_millis(500))))
        };
        let sooner_if_behind =
            if dice.chance(0.3) { dice.spell(MAX_LEASE) } else { Duration::ZERO };
        Decision { length, sooner_if_behind, warning: dice.chance(0.02) }
    }

    fn on_entries(&mut self, now: Moment, position: Position) {
        self.usual.on_entries(now, position);
    }

    fn on_applied(&mut self, now: Moment, position: Position) {
        self.usual.on_applied(now, position);
    }

    fn on_report(&mut self, now: Moment, report: Report, cache: Cache<'_, Self::Account>) {
        self.usual.on_report(now, report, cache);
    }

    fn on_survey(&mut self, now: Moment, caches: &mut [Cache<'_, Self::Account>]) {
        self.usual.on_survey(now, caches);
    }
}
