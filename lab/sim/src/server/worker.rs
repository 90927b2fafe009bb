//! A worker that makes one check after another, in the steps of K1, and may be paused between any.

use std::rc::Rc;
use std::time::Duration;

use inforce_protocol::Moment;

use super::Host;
use super::region::Region;
use crate::clock::ms;
use crate::env::Env;
use crate::event::Event;
use crate::judge::{self, Verdict};
use crate::log::Entry;
use crate::tally::Count;

const LONGEST_GAP: Duration = ms(200);

/// A check has far fewer steps than a cache, so each is likelier to be the one that is paused.
const PAUSE_WEIGHT: f64 = 10.0;

/// How far a check has got.
pub(super) enum Worker {
    Idle,
    Began(Check),
    ReadClock(Check, Moment),
    ReadDeadline(Check, Moment, Moment),
}

pub(super) struct Check {
    region: Rc<Region>,
    /// What had been acknowledged when it began.
    required: Option<Rc<Entry>>,
}

impl Worker {
    /// Goes on until the check ends or the worker is paused.
    pub(super) fn run(&mut self, env: &mut Env, host: &Host) -> Verdict {
        let delay = loop {
            *self = std::mem::replace(self, Self::Idle).step(env, host)?;
            if matches!(self, Self::Idle) {
                break env.dice.up_to(LONGEST_GAP);
            }
            if env.dice.chance(env.weather.pausing * PAUSE_WEIGHT) {
                env.tally.count(Count::PausesInsideChecks);
                break env.outage();
            }
        };
        env.after(delay, Event::Worker(host.id));
        Ok(())
    }

    /// The clock is read as early as K1 allows, which gives a pause the most room to do harm.
    fn step(self, env: &mut Env, host: &Host) -> Result<Self, crate::Violation> {
        Ok(match self {
            Self::Idle => host.regions.last().map_or(Self::Idle, |region| {
                let required = region.required(env).cloned();
                Self::Began(Check { region: Rc::clone(region), required })
            }),
            Self::Began(check) => Self::ReadClock(check, host.clock.read(env.now)),
            Self::ReadClock(check, now) => {
                let deadline = check.region.deadline();
                Self::ReadDeadline(check, now, deadline)
            }
            Self::ReadDeadline(check, now, deadline) => {
                check.finish(env, host, now < deadline)?;
                Self::Idle
            }
        })
    }
}

impl Check {
    fn finish(self, env: &mut Env, host: &Host, answered: bool) -> Verdict {
        let state = self.region.state();
        if !answered {
            env.tally.count(Count::ChecksRefused);
            let is_stale = self.required.is_some_and(|it| !state.reflects(&it));
            env.tally.add(Count::ChecksRefusedWhileStale, is_stale.into());
            return Ok(());
        }
        env.tally.count(Count::ChecksAnswered);
        env.tally.add(Count::ChecksRacingAChange, (!state.reflects(env.log().last())).into());
        let is_outdated = state.history < env.judge.acknowledged.history;
        env.tally.add(Count::StaleAnswersThatNobodyCouldPrevent, is_outdated.into());
        judge::fresh(host.id, &state, self.required.as_ref())
    }
}
