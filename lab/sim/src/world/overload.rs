//! The scene `overload`: a crowd of caches, whose relays run short of CPU time in the midst of a storm.
//!
//! Relays cost what real ones do, except in spells in which their hosts withhold most of the time. The
//! storm's usual faults strike meanwhile. No promise may break, and afterwards the crowd must recover.

#[cfg(test)]
mod tests;

use std::time::Duration;

use super::World;
use crate::clock::ms;
use crate::dice::Dice;
use crate::judge::Verdict;
use crate::party::ServerId;
use crate::plan::{Plan, Weather};
use crate::store::Model;

/// One seed in this many has the scene, which takes as long as all the scenes of 10 seeds.
pub(super) const ONE_SEED_IN: u64 = 100;

/// A real relay takes 47 µs for a turn, which is one read and one step.
pub(super) const USUAL_COST: Duration = Duration::from_micros(24);

/// How many times the usual cost a spell may have.
const SLOWDOWNS: [u32; 5] = [1, 3, 10, 10, 30];

/// The policy takes fewer than 33 caches for a fleet that can overload nothing.
const CROWDS: [usize; 3] = [60, 120, ServerId::MAX_COUNT];

/// It makes for 500 writes a second.
const WRITE_GAP: Duration = ms(4);

impl Plan {
    /// Repeats its servers until they are a crowd. Links lose and reorder messages only in a fault, as
    /// TCP does. With the usual weather, a run could take ten times as many steps.
    pub(super) fn with_a_crowd(self, dice: &mut Dice) -> Self {
        let servers = dice.pick(&CROWDS);
        let write_gap = dice.pick(&[WRITE_GAP, ms(60)]);
        Self {
            leases: self.leases.iter().copied().cycle().take(servers).collect(),
            homes: self.homes.iter().copied().cycle().take(servers).collect(),
            weather: Weather { write_gap, loss: 0.0, straggling: 0.0, ..self.weather },
            window: 1_000,
            ..self
        }
    }
}

impl<M: Model> World<M> {
    pub(super) fn overload(&mut self, plan: &Plan) -> Verdict {
        self.env.cost = USUAL_COST;
        while self.env.now < plan.storm {
            if !self.wait_and_maybe_strike(plan)? {
                self.env.cost = USUAL_COST * self.env.dice.pick(&SLOWDOWNS);
                self.env.note(format_args!("FAULT: a relay's step takes {:?}", self.env.cost));
            }
        }
        self.env.cost = USUAL_COST;
        Ok(())
    }
}
