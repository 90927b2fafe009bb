//! A model of what the driver does for checks on a machine whose clock may stop (C10, C11).

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use inforce_index::machine::HostWatch;
use inforce_protocol::cache::Replica;
use inforce_protocol::{ClockTrust, Moment, Round};

use super::Host;
use super::region::Region;
use crate::clock::ms;
use crate::env::Env;
use crate::judge::{self, Verdict};
use crate::log::Entry;
use crate::tally::Count;

const LONGEST_ROUND: Duration = ms(20);

#[derive(Clone, Default)]
pub(super) struct Rounds {
    /// Whether a check has called for a round since the last began.
    pub(super) is_awaited: bool,
    began_at: Moment,
    watch: HostWatch,
    /// The rounds that are not confirmed, each with what the last check before it must reflect.
    open: VecDeque<(u64, Option<Rc<Entry>>)>,
}

impl Rounds {
    /// Reads the host's clock, if there is one, and says whether the cache must take a new name.
    pub(super) fn has_break(&mut self, env: &Env, host: &Host, region: &Region) -> bool {
        if host.trust != ClockTrust::Host {
            return false;
        }
        let now = host.clock.read(env.now);
        region.anchor.set(self.watch.observe(now, host.hypervisor.read(env.now)));
        self.watch.take_break(now)
    }

    /// When the host's clock is to be read again, if nothing else wakes the cache.
    pub(super) fn next_wake(&self) -> Option<Moment> {
        self.watch.next_reading()
    }

    /// Call it after each event, and before the replica's effects are carried out.
    pub(super) fn advance(
        &mut self,
        env: &mut Env,
        host: &Host,
        region: &Region,
        replica: &mut Replica,
    ) {
        let now = host.clock.read(env.now);
        if host.trust == ClockTrust::Steady {
            return;
        }
        if self.is_awaited && replica.can_begin_round(now) || now >= self.began_at + LONGEST_ROUND {
            let round = Round { number: region.round.get() + 1, nonce: env.dice.word() };
            self.began_at = now;
            self.open.push_back((round.number, region.required(env).cloned()));
            region.round.set(round.number);
            replica.begin_round(now, round, std::mem::take(&mut self.is_awaited));
        }
    }

    /// Publishes `round`, and holds promise 2 against every check that could be waiting for it.
    pub(super) fn confirm(
        &mut self,
        env: &mut Env,
        host: &Host,
        region: &Region,
        round: u64,
    ) -> Verdict {
        region.confirmed.set(round);
        while let Some((_, required)) = self.open.pop_front_if(|(open, _)| *open <= round) {
            env.tally.count(Count::RoundsConfirmed);
            judge::fresh(host.id, &region.state(), required.as_ref())?;
        }
        Ok(())
    }
}
