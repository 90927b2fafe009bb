//! A storm on a site of virtual machines whose relays witness the time (Q1 to Q5).
//!
//! Machines are paused and put back to snapshots in every company that the rules allow: the server with
//! at most one machine that has witnesses, or any witnesses without the server.

use std::time::Duration;

use inforce_protocol::witness::{WITNESSES, YOUNGEST_REVERT};
use inforce_protocol::{ClockTrust, MAX_LEASE};

use super::World;
use super::storm::BOTH_LANES;
use crate::clock::{Time, ms};
use crate::dice::Dice;
use crate::judge::{Verdict, require};
use crate::network::Lane;
use crate::party::{NodeId, RelayAt, ServerId, StationId};
use crate::plan::{Plan, Site, Weather};
use crate::relay::Relay;
use crate::server::{Image, Server};
use crate::store::Model;
use crate::tally::Count;

/// The readings make this scene cost several times as much as the others.
pub(super) const ONE_SEED_IN: u64 = 10;

const GUEST: ServerId = ServerId(0);
const LONGEST_WITHOUT_WITNESSES: Duration = ms(70_000);
const INCIDENTS: usize = 5;

/// The machines that are struck together.
#[derive(Debug)]
struct Company {
    has_server: bool,
    witnesses: Vec<StationId>,
}

/// What a machine goes on from.
enum Saved<M: Model> {
    Server(Box<Image<M>>),
    Witness(StationId, Box<Relay>, Time),
}

impl Plan {
    pub(super) fn with_witnesses(self, dice: &mut Dice) -> Self {
        let distance = ms(dice.pick(&[0, 10, 42, 75]));
        let latency = self.weather.latency.min(ms(10));
        let leases = Vec::from_iter(self.leases.iter().copied().take(2));
        Self {
            sites: vec![Site { relays: WITNESSES, trusts_clocks: false, distance }],
            homes: vec![Some(0); leases.len()],
            leases,
            weather: Weather { latency, pausing: self.weather.pausing / 10.0, ..self.weather },
            ..self
        }
    }
}

impl<M: Model> World<M> {
    /// Call it before the run begins.
    pub(super) fn seat_witnesses(&mut self) {
        self.deal_clocks(&[ClockTrust::None]);
        self.servers.iter_mut().for_each(|it| it.host.has_witnesses = true);
    }

    pub(super) fn witnesses(&mut self, plan: &Plan) -> Verdict {
        // A hold is timed by its server's own clock, so beside holds only processes stall.
        if self.env.judge.holds.is_on {
            return self.storm(plan);
        }
        let shares_a_kernel = self.env.dice.chance(0.3);
        if shares_a_kernel {
            self.env.tally.count(Count::WitnessesOnOneKernel);
            let first = self.stations[0].clone();
            self.stations[1].share_kernel_with(&first);
        }
        let machines: &[&[usize]] =
            if shares_a_kernel { &[&[0, 1], &[2]] } else { &[&[0], &[1], &[2]] };
        let restore_in = plan.restored.then(|| self.env.dice.within(0..INCIDENTS));
        for incident in 0..INCIDENTS {
            // Incidents that lie further apart than any lease are not together.
            self.run_for(MAX_LEASE + YOUNGEST_REVERT)?;
            self.wait_and_maybe_strike(plan)?;
            if restore_in == Some(incident) {
                self.restore();
            }
            let dice = &mut self.env.dice;
            let has_server = dice.chance(0.75);
            let count = if has_server { dice.pick(&[0, 1, 1]) } else { dice.within(1..6) };
            let mut witnesses = Vec::from_iter((0..count).flat_map(|_| dice.pick(machines)));
            witnesses.sort();
            witnesses.dedup();
            let witnesses = witnesses.into_iter().map(|&it| StationId(it)).collect();
            self.strike_together(&Company { has_server, witnesses })?;
        }
        Ok(())
    }

    /// In the calm, every server takes the new name that it needs.
    pub(super) fn go_back_to_witnesses(&mut self) -> Verdict {
        let are_back = |world: &Self| !world.servers.iter().any(Server::has_lost_witnesses);
        let is_back = self.run_until(LONGEST_WITHOUT_WITNESSES, are_back)?;
        require!(is_back, Stuck, "a server has not gone back to its witnesses");
        self.become_well(LONGEST_WITHOUT_WITNESSES)
    }

    /// Saves the machines, perhaps lets them run on, and has them go on from what was saved.
    fn strike_together(&mut self, company: &Company) -> Verdict {
        let dice = &mut self.env.dice;
        let longest = ms(dice.pick(&[80, 80, 300, 300, 1_000, 3_000]));
        let age = dice.up_to(longest);
        let is_revert = dice.chance(0.5);
        let age = if is_revert { age.max(YOUNGEST_REVERT) } else { age };
        self.env.note(format_args!("FAULT: {company:?} for {age:?}, reverted: {is_revert}"));
        self.env.tally.count(match (company.has_server, company.witnesses.is_empty()) {
            (true, true) => Count::ServersStruckBesideWitnesses,
            (true, false) => Count::ServersStruckWithAWitness,
            (false, _) => Count::WitnessesStruck,
        });
        if !is_revert {
            self.starve(age)?;
        }
        let now = self.env.now;
        let resumes = now + age;
        let witnesses = company.witnesses.iter();
        let witnesses =
            witnesses.map(|&it| Saved::Witness(it, self.stations[it.0].clone().into(), now));
        let server = company.has_server.then(|| self.servers[GUEST.0].image(now));
        let saved = Vec::from_iter(witnesses.chain(server.map(|it| Saved::Server(it.into()))));
        if is_revert {
            let first_run = self.env.dice.pick(&[age, age / 2, age / 8]);
            self.report_ahead_of_the_nodes(age);
            self.run_for(first_run)?;
            let starved = age + self.env.outage();
            self.hold_replies(GUEST, &[Lane::Feed], starved);
        }
        saved.into_iter().for_each(|it| self.go_on_from(it, is_revert, resumes));
        self.write();
        self.run_for(resumes - self.env.now)
    }

    fn go_on_from(&mut self, saved: Saved<M>, is_revert: bool, resumes: Time) {
        let now = self.env.now;
        match saved {
            Saved::Server(image) if is_revert => {
                // Some hypervisors set the clock forward, so that only the witnesses could tell.
                let keeps_time = now < resumes || self.env.dice.chance(0.7);
                self.servers[GUEST.0].revert(&mut self.env, &image, keeps_time.then_some(resumes));
            }
            Saved::Server(_) => self.servers[GUEST.0].host.freeze(now, resumes),
            Saved::Witness(id, image, taken) if is_revert => {
                self.stations[id.0].revert(&mut self.env, *image, taken, resumes);
            }
            Saved::Witness(id, ..) => self.stations[id.0].freeze(now, resumes),
        }
    }

    /// Leaves the server near the end of its lease and without the log, until well after a `pause`.
    /// It still hears its witnesses, since only the long line and the feed are cut.
    fn starve(&mut self, pause: Duration) -> Verdict {
        let before = self.env.dice.spell(ms(600));
        let span = before + pause + self.env.outage();
        if self.env.dice.chance(0.5) {
            self.cut_site(0, span);
        } else {
            let lanes = self.env.dice.pick(&[&[Lane::Feed], &[Lane::Feed], BOTH_LANES]);
            self.hold_replies(GUEST, lanes, span);
        }
        self.write();
        self.run_for(before)
    }

    /// The server may report a write that is acknowledged only long after it has been reverted.
    fn report_ahead_of_the_nodes(&mut self, age: Duration) {
        if self.env.dice.chance(0.5) {
            let until = self.env.now + age + self.env.outage();
            let spared = self.env.any_member();
            for node in NodeId::all().filter(|&it| it != spared) {
                self.nodes[node.0].stalled_until = until;
            }
        }
        self.write();
    }

    /// Promise 2, for any check that the witnesses could prove at this moment.
    pub(super) fn check_witnessed(&self) -> Verdict {
        let read = |relay: RelayAt| self.relay(relay).reading(self.env.now);
        self.servers.iter().try_for_each(|it| it.host.check_witnessed(&self.env, read))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::Regime;
    use crate::store::Bits;
    use crate::{Scene, Violation};

    /// How many of 60 seeds give a stale answer if the server is struck with these `witnesses`.
    fn stale_seeds(witnesses: &[usize]) -> usize {
        let witnesses = witnesses.iter().copied().map(StationId).collect();
        let company = Company { has_server: true, witnesses };
        let is_stale = |&seed: &u64| {
            let mut dice = Dice::new(seed);
            let plan = Plan::draw(Scene::Witnesses, Regime::Adaptive, &mut dice);
            let plan = Plan { weather: Weather::CALM, ..plan.with_witnesses(&mut dice) };
            let mut world = World::<Bits>::new(&plan, dice, false);
            world.seat_witnesses();
            world.begin();
            let verdict = (0..3).try_for_each(|_| {
                world.run_for(ms(6_000))?;
                world.strike_together(&company)
            });
            matches!(verdict.and_then(|()| world.run_for(ms(500))), Err(Violation::Stale(_)))
        };
        (0..60).filter(is_stale).count()
    }

    #[test]
    fn a_server_that_is_paused_together_with_two_witnesses_is_caught_and_with_one_is_right() {
        let stale = stale_seeds(&[0, 1]);
        assert!(stale >= 10, "only {stale} of 60 seeds give a stale answer");
        assert_eq!(stale_seeds(&[0]), 0);
    }
}
