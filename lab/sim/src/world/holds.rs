//! The scene in which servers have holds: a storm, on links that lose messages only when they end.

use super::World;
use super::storm::BOTH_LANES;
use crate::clock::{Time, ms};
use crate::judge::Verdict;
use crate::party::{Party, ServerId};
use crate::plan::{Plan, Weather};
use crate::store::Model;

/// Longer than a receipt counts a silent server as unheard.
const SILENCE: Time = ms(5_000);
const WRITING: Time = ms(1_000);

impl Plan {
    pub(super) fn with_holds(self) -> Self {
        let weather = Weather { loss: 0.0, duplication: 0.0, straggling: 0.0, ..self.weather };
        Self { weather, has_holds: true, restored: false, recovers_idle: false, ..self }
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

    /// L8: the writes that take a server's holds away come only once it has long been silent.
    pub(super) fn lose_a_server_with_holds(&mut self) -> Verdict {
        let lost = [Party::Server(ServerId(0))];
        let others = Vec::from_iter(self.parties().into_iter().filter(|it| !lost.contains(it)));
        self.cut(&lost, &others, BOTH_LANES, SILENCE + WRITING);
        self.cut(&others, &lost, BOTH_LANES, SILENCE + WRITING);
        self.writing = false;
        self.run_for(SILENCE)?;
        self.writing = true;
        self.run_for(WRITING)
    }
}
