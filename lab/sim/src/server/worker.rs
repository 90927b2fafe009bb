//! A worker that makes one check after another, in the steps of K1, and may be paused between any.

use std::rc::Rc;
use std::time::Duration;

use inforce_index::machine::HostAnchor;
use inforce_protocol::proof::Reply;
use inforce_protocol::{ClockTrust, GRACE_PERIOD, Moment};

use super::Host;
use super::proofs::Asking;
use super::region::Region;
use crate::clock::{Time, ms};
use crate::env::Env;
use crate::event::{CacheTimer, Event};
use crate::judge::{self, Verdict, Violation};
use crate::log::Entry;
use crate::party::RelayAt;
use crate::tally::Count;

const LONGEST_GAP: Duration = ms(200);

/// A check has far fewer steps than a cache, so each is likelier to be the one that is paused.
const PAUSE_WEIGHT: f64 = 10.0;

/// How far a check has got.
#[derive(Clone)]
pub(super) enum Worker {
    Idle,
    Began(Check),
    ReadAnchor(Check, Option<HostAnchor>),
    ReadOwnClock(Check, Option<HostAnchor>),
    /// Each further attempt starts from here, with the first one's readings (K1).
    ReadClocks(Check),
    ReadDeadline(Check, Moment),
    Waiting(Check),
}

#[derive(Clone)]
pub(super) struct Check {
    region: Rc<Region>,
    began: Time,
    /// What had been acknowledged by then.
    required: Option<Rc<Entry>>,
    round: u64,
    /// By the machine's own clock.
    at: Moment,
    /// By a clock that cannot have stopped, if there is one.
    at_the_latest: Option<Moment>,
    asking: Option<Asking>,
}

impl Worker {
    pub(super) fn waiting_since(&self) -> Option<Time> {
        if let Self::Waiting(check) = self { Some(check.began) } else { None }
    }

    /// A datagram waits in the socket until the check looks.
    pub(super) fn hear(&mut self, from: RelayAt, reply: Reply) {
        if let Self::Waiting(check) | Self::ReadDeadline(check, _) = self {
            check.asking.iter_mut().for_each(|asking| asking.hear(from, reply));
        }
    }

    /// Goes on until the check ends or the worker is paused.
    pub(super) fn run(&mut self, env: &mut Env, host: &Host) -> Verdict {
        let delay = loop {
            *self = std::mem::replace(self, Self::Idle).step(env, host)?;
            if matches!(self, Self::Idle) {
                break env.dice.up_to(LONGEST_GAP);
            }
            if let Self::Waiting(check) = self {
                break (env.now - check.began).clamp(ms(1), LONGEST_GAP) / 2;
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
    fn step(self, env: &mut Env, host: &Host) -> Result<Self, Violation> {
        let at = host.clock.read(env.now);
        Ok(match self {
            Self::Idle => host.regions.last().map_or(Self::Idle, |region| {
                let required = region.required(env).cloned();
                Self::Began(Check {
                    region: Rc::clone(region),
                    began: env.now,
                    required,
                    round: region.round.get(),
                    at: Moment::ZERO,
                    at_the_latest: None,
                    asking: None,
                })
            }),
            Self::Began(check) => {
                let anchor = check.region.anchor.get();
                match host.trust {
                    ClockTrust::Host => Self::ReadAnchor(check, anchor),
                    _ => Self::ReadClocks(Check {
                        at,
                        at_the_latest: host.at_the_latest(env.now, at, None),
                        ..check
                    }),
                }
            }
            Self::ReadAnchor(check, anchor) => Self::ReadOwnClock(Check { at, ..check }, anchor),
            Self::ReadOwnClock(check, anchor) => Self::ReadClocks(Check {
                at_the_latest: host.at_the_latest(env.now, check.at, anchor),
                ..check
            }),
            Self::ReadClocks(check) | Self::Waiting(check) => {
                let deadline = check.region.deadline();
                Self::ReadDeadline(check, deadline)
            }
            Self::ReadDeadline(mut check, deadline) => {
                let is_proved = check.is_proved(env, host, deadline)?;
                let answered =
                    is_proved && check.at < deadline || check.is_covered(env, host, deadline);
                if !answered && host.checks_wait && at < check.at + GRACE_PERIOD {
                    return Ok(Self::Waiting(check));
                }
                check.finish(env, host, answered)?;
                Self::Idle
            }
        })
    }
}

impl Check {
    /// Q6. A proof rests on no lease, so it must be true even if the deadline keeps it from being used.
    /// Only a deadline, though, shows that the cache has turned away from a history (H1).
    fn is_proved(
        &mut self,
        env: &mut Env,
        host: &Host,
        deadline: Moment,
    ) -> Result<bool, Violation> {
        let is_needed = self.at_the_latest.is_none_or(|at| at >= deadline);
        if host.trust == ClockTrust::Steady || !is_needed {
            return Ok(false);
        }
        let asking = self.asking.get_or_insert_with(|| Asking::begin(env, host, &self.region));
        let is_proved = asking.proves(&self.region);
        if is_proved && env.logs.len() == 1 {
            judge::fresh(host.id, &self.region.state(), self.required.as_ref())?;
        }
        env.tally.add(Count::ProofsByDatagram, (is_proved && self.at < deadline).into());
        Ok(is_proved)
    }

    /// K1 and K5. It calls for a round if that is all it lacks.
    fn is_covered(&self, env: &mut Env, host: &Host, deadline: Moment) -> bool {
        if self.at_the_latest.is_some_and(|at| at < deadline) {
            let is_late = host.checks_wait && host.clock.read(env.now) >= deadline;
            env.tally.add(Count::ChecksAnsweredByALeaseThatHadEnded, is_late.into());
            env.tally
                .add(Count::ChecksAnsweredByTheHostsClock, (host.trust == ClockTrust::Host).into());
            return true;
        }
        let is_confirmed = self.region.confirmed.get() > self.round;
        if self.at < deadline && !is_confirmed {
            host.set_timer(env, Duration::ZERO, CacheTimer::Bell);
        }
        self.at < deadline && is_confirmed
    }

    fn finish(self, env: &mut Env, host: &Host, answered: bool) -> Verdict {
        let state = self.region.state();
        if !answered {
            env.tally.count(Count::ChecksRefused);
            host.refusals.set(host.refusals.get() + 1);
            let is_stale = self.required.is_some_and(|it| !state.reflects(&it));
            env.tally.add(Count::ChecksRefusedWhileStale, is_stale.into());
            return Ok(());
        }
        env.note(format_args!(
            "{} ({}) answers a check of {:?} and round {} from {state}",
            host.id,
            host.trust.as_str(),
            self.began,
            self.round
        ));
        env.tally.count(Count::ChecksAnswered);
        env.tally.add(Count::ChecksRacingAChange, (!state.reflects(env.log().last())).into());
        let is_outdated = state.history < env.judge.acknowledged.history;
        env.tally.add(Count::StaleAnswersThatNobodyCouldPrevent, is_outdated.into());
        judge::fresh(host.id, &state, self.required.as_ref())
    }
}
