//! A model of what a cache and its checks do with their witnesses (Q1 to Q5).
//!
//! Their datagrams are lost, repeated, held back and cut off like any other message.

use std::rc::Rc;

use inforce_protocol::Moment;
use inforce_protocol::cache::Replica;
use inforce_protocol::witness::{Finding, READ_EVERY, Reading, Testimony};

use super::Host;
use super::region::Region;
use crate::env::Env;
use crate::event::ToRelay;
use crate::judge::{self, Verdict};
use crate::log::Entry;
use crate::party::RelayAt;
use crate::tally::Count;

/// A check that waits for its witnesses.
#[derive(Clone)]
pub(super) struct Check {
    nonce: u64,
    testimony: Testimony,
    /// The state that it answers from, and what had been acknowledged when it began.
    state: Rc<Entry>,
    required: Option<Rc<Entry>>,
}

/// Checks overlap, so that some are under way at every pause and snapshot.
const CHECKS_UNDER_WAY: usize = 4;

impl Host {
    /// Sends the cache's round of readings if that is `due`, and begins a check beside it.
    pub(super) fn ask_witnesses(&mut self, env: &mut Env, replica: &mut Replica, due: &mut Moment) {
        let now = self.clock.read(env.now);
        if !self.has_witnesses || now < *due {
            return;
        }
        *due = now + READ_EVERY;
        replica.ask_witnesses(now, self.ask_the_time(env));
        let Some(region) = self.regions.last().filter(|_| env.dice.chance(0.3)) else { return };
        if let Some(testimony) = self.testimony(env, region) {
            let required = region.required(env).cloned();
            let nonce = self.ask_the_time(env);
            self.witnessed.insert(0, Check { nonce, testimony, state: region.state(), required });
            self.witnessed.truncate(CHECKS_UNDER_WAY);
        }
    }

    fn ask_the_time(&self, env: &mut Env) -> u64 {
        let nonce = env.dice.word();
        for (nth, &relay) in self.site_relays.iter().enumerate() {
            self.tell(env, relay, ToRelay::Time(self.id, nth, nonce));
        }
        nonce
    }

    /// K1 and Q3, for a check that begins now.
    fn testimony(&self, env: &Env, region: &Region) -> Option<Testimony> {
        let at = self.clock.read(env.now);
        region.warrant.get().testimony(at).filter(|_| at < region.deadline())
    }

    /// Gives a reply to the check whose `nonce` it has, and holds promise 2 against its answer.
    pub(super) fn hear_witness(
        &mut self,
        env: &mut Env,
        (nth, nonce): (usize, u64),
        reading: Reading,
    ) -> Verdict {
        let Some(place) = self.witnessed.iter().position(|it| it.nonce == nonce) else {
            return Ok(());
        };
        if let Finding::Proved { .. } = self.witnessed[place].testimony.hear(nth, reading) {
            let Check { state, required, .. } = self.witnessed.remove(place);
            env.tally.count(Count::ChecksProvedByWitnesses);
            judge::fresh(self.id, &state, required.as_ref())?;
        }
        Ok(())
    }

    /// Promise 2, for a check that began now in any region, and had every witness's reply at once.
    pub(crate) fn check_witnessed(
        &self,
        env: &Env,
        read: impl Fn(RelayAt) -> Option<Reading>,
    ) -> Verdict {
        if !self.has_witnesses || env.now < self.frozen_until() {
            return Ok(());
        }
        for region in &self.regions {
            let Some(mut testimony) = self.testimony(env, region) else { continue };
            for (nth, &relay) in self.site_relays.iter().enumerate() {
                read(relay).map(|reading| testimony.hear(nth, reading));
            }
            if let Finding::Proved { .. } = testimony.finding() {
                judge::fresh(self.id, &region.state(), region.required(env))?;
            }
        }
        Ok(())
    }
}
