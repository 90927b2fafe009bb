//! The scene in which servers have holds: a storm, on links that lose messages only when they end.

use super::World;
use crate::clock::ms;
use crate::judge::Verdict;
use crate::plan::{Plan, Weather};
use crate::store::Model;

impl Plan {
    pub(super) fn with_holds(self) -> Self {
        let weather = Weather { loss: 0.0, duplication: 0.0, straggling: 0.0, ..self.weather };
        Self { weather, restored: false, recovers_idle: false, ..self }
    }
}

impl<M: Model> World<M> {
    /// The cluster has recovered, so no closing goes uncounted any longer.
    pub(super) fn count_holds_exactly(&mut self) -> Verdict {
        let first = self.env.log().last().position().next();
        self.run_for(ms(1_000))?;
        let end = self.env.log().last().position().next();
        self.run_for(ms(3_000))?;
        self.env.judge.holds.check_exact(self.env.log(), first..end)
    }
}
