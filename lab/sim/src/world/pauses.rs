//! A storm on virtual machines, whose clocks stand still while they are paused.
//!
//! Servers and relays that are put back to a snapshot run on. A node then only answers datagrams until
//! it restarts, since its links break, and the ordinary crash of a node already starts it from any old disk.

use std::collections::BTreeMap;
use std::time::Duration;

use inforce_protocol::{ClockTrust, HOST_SKEW};
use strum::VariantArray;

use super::World;
use super::storm::BOTH_LANES;
use crate::clock::ms;
use crate::event::{Event, ToNode};
use crate::judge::Verdict;
use crate::network::{Cut, Lane};
use crate::party::{NodeId, Party, RelayAt, ServerId, StationId};
use crate::plan::{LONGEST_FAULT, Plan};
use crate::relay::Relay;
use crate::server::Image;
use crate::store::Model;
use crate::tally::Count;

/// The host's clock cannot show a much quicker one. Without a clock, a revert may take no time at all.
const QUICKEST_REVERT: Duration = ms(100);

/// Nor can the gap in a cache's readings, if the guest's clock is moved forward.
const QUICKEST_TIMELESS_REVERT: Duration = ms(300);

#[derive(Clone, Copy, Debug, VariantArray)]
enum Interruption {
    FreezeServer,
    FreezeNode,
    Migrate,
    MigrateUnseen,
    TakeImage,
    Revert,
    /// An image is taken, and the replies to what the server then asks arrive only after the revert.
    RevertAheadOfReplies,
    /// A server reports entries that only its relay has, and loses them before the other nodes catch up.
    RevertBehindReports,
    FreezeRelay,
    /// A relay goes back by a moment, in which it has granted and reported, and its caches hear no more of the log.
    RevertRelay,
    /// A node forgets its vouch just as a server resumes that has missed the write, while another node lags.
    RevertNode,
}

impl<M: Model> World<M> {
    pub(super) fn pauses(&mut self, plan: &Plan) -> Verdict {
        let virtual_clocks = [ClockTrust::Host, ClockTrust::None];
        self.deal_clocks(&ClockTrust::ALL);
        let trust = self.env.dice.pick(&virtual_clocks);
        self.servers[0].host.virtualize(trust, &mut self.env.dice);
        let servers = (0..self.servers.len()).map(ServerId);
        let guests = servers.filter(|it| virtual_clocks.contains(&self.servers[it.0].host.trust));
        self.storm_on_guests(plan, &Vec::from_iter(guests))
    }

    /// Gives each server one of the `clocks`, and checks that wait.
    pub(super) fn deal_clocks(&mut self, clocks: &[ClockTrust]) {
        for server in &mut self.servers {
            server.host.virtualize(self.env.dice.pick(clocks), &mut self.env.dice);
            server.host.checks_wait = true;
        }
    }

    fn storm_on_guests(&mut self, plan: &Plan, guests: &[ServerId]) -> Verdict {
        let mut kinds = vec![self.env.dice.pick(Interruption::VARIANTS)];
        for &kind in Interruption::VARIANTS {
            kinds.extend(std::iter::repeat_n(kind, self.env.dice.pick(&[0, 0, 1, 4])));
        }
        let mut images = BTreeMap::new();
        // A guest distrusts its host's clock for some seconds after a pause, so this storm is longer.
        while self.env.now < 2 * plan.storm {
            if !self.wait_and_maybe_strike(plan)? {
                let kind = self.env.dice.pick(&kinds);
                let guest = self.env.dice.pick(guests);
                self.interrupt(kind, guest, &mut images)?;
            }
        }
        let thaws = self.servers.iter().map(|it| it.host.frozen_until());
        let thaws = thaws.chain(self.nodes.iter().map(|it| it.paused_until));
        let thaws = thaws.chain(self.stations.iter().map(|it| it.paused_until));
        self.run_for(thaws.max().unwrap_or_default().saturating_sub(self.env.now))
    }

    fn interrupt(
        &mut self,
        kind: Interruption,
        guest: ServerId,
        images: &mut BTreeMap<ServerId, Image<M>>,
    ) -> Verdict {
        let node = self.env.any_member();
        // The short ones can hide in the skew between two hosts.
        let longest =
            self.env.dice.pick(&[2 * HOST_SKEW, 2 * HOST_SKEW, ms(500), ms(3_000), ms(8_000)]);
        let span = self.env.dice.up_to(longest);
        let now = self.env.now;
        self.env.note(format_args!("FAULT: {kind:?} ({node} or {guest}, for {span:?})"));
        let server = &mut self.servers[guest.0];
        match kind {
            Interruption::FreezeServer => {
                self.env.tally.count(Count::ServersFrozen);
                server.host.freeze(now, now + span);
            }
            Interruption::FreezeNode => {
                self.env.tally.count(Count::NodesFrozen);
                self.nodes[node.0].freeze(now, now + span);
            }
            Interruption::Migrate => {
                self.env.tally.count(Count::Migrations);
                server.host.freeze(now, now + span);
                server.host.migrate(&mut self.env.dice);
                // The switches may take a while to find it.
                let unreachable = self.env.outage();
                self.hold_replies(guest, BOTH_LANES, unreachable);
            }
            Interruption::MigrateUnseen => {
                server.host.migrate_unseen(now);
                self.hold_replies(guest, BOTH_LANES, LONGEST_FAULT);
                self.write();
            }
            Interruption::TakeImage => _ = images.insert(guest, server.image(now)),
            Interruption::Revert => {
                images.get(&guest).into_iter().for_each(|it| self.revert(guest, it, span))
            }
            Interruption::RevertAheadOfReplies => {
                let image = server.image(now);
                let first_run = self.env.dice.spell(ms(400));
                let second_run = self.env.dice.spell(ms(400));
                self.hold_replies(guest, BOTH_LANES, first_run + span + second_run);
                self.run_for(first_run)?;
                self.revert(guest, &image, span);
            }
            Interruption::RevertBehindReports => self.revert_behind_reports(guest, span / 8)?,
            Interruption::FreezeRelay => {
                if let Some(station) = self.any_guest_station() {
                    self.env.tally.count(Count::RelaysFrozen);
                    self.stations[station.0].freeze(now, now + span);
                }
            }
            Interruption::RevertRelay => self.revert_relay()?,
            Interruption::RevertNode => self.revert_node(node, guest)?,
        }
        Ok(())
    }

    fn any_guest_station(&mut self) -> Option<StationId> {
        let guests =
            Vec::from_iter(self.stations().filter(|it| !self.sites[it.site()].trusts_clocks));
        (!guests.is_empty()).then(|| self.env.dice.pick(&guests))
    }

    fn revert_relay(&mut self) -> Verdict {
        let Some(station) = self.any_guest_station() else { return Ok(()) };
        let image: Relay = self.stations[station.0].clone();
        let taken = self.env.now;
        let first_run = self.env.dice.spell(ms(400));
        let [cut, takes] = [self.env.outage(), self.env.dice.spell(ms(20))];
        // Either it forgets entries that it has reported, or its caches never get those that it will.
        let parties = self.parties();
        let here = [Party::Station(station)];
        let forgets = self.env.dice.chance(0.5);
        if forgets {
            self.write();
        }
        self.run_for(first_run)?;
        self.env.tally.count(Count::RelaysReverted);
        self.env.note(format_args!("    {} is put back to its image", RelayAt::Station(station)));
        let resumes = self.env.now + takes;
        self.stations[station.0].revert(&mut self.env, image, taken, resumes);
        let (from, to) =
            if forgets { (&parties[..], &here[..]) } else { (&here[..], &parties[..]) };
        self.cut(from, to, &[Lane::Feed], cut);
        self.write();
        Ok(())
    }

    /// Q6b: it is reverted only if each other node has heard from it since, as a link would need too.
    fn revert_node(&mut self, node: NodeId, guest: ServerId) -> Verdict {
        let lagging = self.env.any_member();
        let Some(image) = self.nodes[node.0].image(self.env.now) else { return Ok(()) };
        let readings = Vec::from_iter(self.nodes.iter().map(|it| it.reading(self.env.now)));
        let thaws = self.env.now + ms(1_000);
        let ends = thaws + ms(300);
        self.servers[guest.0].host.freeze(self.env.now, thaws);
        self.hold_replies(guest, &[Lane::Feed], ends - self.env.now);
        self.nodes[lagging.0].stalled_until = ends;
        let hold = |world: &mut Self, from: NodeId, to: NodeId| {
            let wire = world.env.network.wire(Party::Node(from), Party::Node(to), Lane::Control);
            wire.cut(Cut::Holds, ends);
        };
        NodeId::all().filter(|&it| it != node).for_each(|peer| hold(self, peer, lagging));
        // Before it is paused, it hears only this node's vouch, or only its answers to pings.
        let hears_vouch = self.env.dice.chance(0.5);
        if hears_vouch {
            hold(self, lagging, node);
            self.write();
        }
        let span = self.env.dice.up_to(ms(200));
        self.run_for(span)?;
        hold(self, node, lagging);
        self.nodes[lagging.0].freeze(self.env.now, thaws);
        match hears_vouch {
            true => self.nodes[node.0].freeze(self.env.now, thaws),
            false => self.write(),
        }
        self.run_for(thaws - Duration::from_nanos(1) - self.env.now)?;
        let mut others =
            self.nodes.iter().zip(readings).enumerate().filter(|(it, _)| *it != node.0);
        if others.all(|(_, (it, then))| it.has_heard_since(&self.nodes[node.0], then)) {
            self.env.tally.count(Count::NodesReverted);
            self.env.note(format_args!("    {node} is put back to its image"));
            self.nodes[node.0].revert(&mut self.env, image);
            self.env.after(ends - self.env.now, Event::Node(node, ToNode::Start));
        }
        self.run_for(ends - self.env.now)
    }

    /// The nodes lag for longer than a guest distrusts its host's clock after a revert.
    fn revert_behind_reports(&mut self, guest: ServerId, takes: Duration) -> Verdict {
        let image = self.servers[guest.0].image(self.env.now);
        let lag = ms(3_000) + self.env.dice.up_to(ms(2_000));
        for node in
            NodeId::all().filter(|&it| Some(RelayAt::Node(it)) != self.servers[guest.0].home())
        {
            self.nodes[node.0].stalled_until = self.env.now + lag;
        }
        self.write();
        self.run_for(ms(300))?;
        self.revert(guest, &image, takes);
        self.hold_replies(guest, &[Lane::Feed], lag);
        self.run_for(lag)
    }

    fn revert(&mut self, guest: ServerId, image: &Image<M>, takes: Duration) {
        self.env.tally.count(Count::Reverts);
        self.env.note(format_args!("    {guest} is put back to its image"));
        let is_timed = self.servers[guest.0].host.trust == ClockTrust::Host;
        let resumes = self.env.now + if is_timed { takes.max(QUICKEST_REVERT) } else { takes };
        let is_old = self.env.now - image.taken >= QUICKEST_TIMELESS_REVERT;
        let moves_clock = is_timed && is_old && self.env.dice.chance(0.5);
        self.servers[guest.0].revert(&mut self.env, image, (!moves_clock).then_some(resumes));
    }

    pub(super) fn hold_replies(&mut self, guest: ServerId, lanes: &[Lane], span: Duration) {
        for party in self.parties() {
            for &lane in lanes {
                let wire = self.env.network.wire(party, Party::Server(guest), lane);
                wire.cut(Cut::Holds, self.env.now + span);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dice::Dice;
    use crate::plan::{Regime, Weather};
    use crate::store::Bits;
    use crate::{Scene, Violation};

    #[test]
    fn a_paused_server_that_trusts_its_own_clock_is_caught() {
        let is_stale = |&seed: &u64| {
            let mut dice = Dice::new(seed);
            let plan = Plan::draw(Scene::Pauses, Regime::Adaptive, &mut dice);
            let mut world = World::<Bits>::new(&plan, dice, false);
            world.begin();
            world.deal_clocks(&[ClockTrust::Steady]);
            matches!(world.storm_on_guests(&plan, &[ServerId(0)]), Err(Violation::Stale(_)))
        };
        let stale = (0..100).filter(is_stale).count();
        assert!(stale >= 10, "only {stale} of 100 seeds give a stale answer");
    }

    /// Node 0 is saved as node 2 and the server are paused, and vouches for a write together with node 1.
    /// That one is paused in turn as the others resume. If node 0 `is_reverted` by then, no trace is left.
    fn resume_after_a_snapshot(is_reverted: bool) -> Verdict {
        let mut dice = Dice::new(1);
        let plan = Plan {
            nodes: 3,
            leases: vec![None],
            homes: vec![None],
            sites: Vec::new(),
            weather: Weather::CALM,
            ..Plan::draw(Scene::Pauses, Regime::Adaptive, &mut dice)
        };
        let mut world = World::<Bits>::new(&plan, dice, false);
        world.deal_clocks(&[ClockTrust::None]);
        world.begin();
        world.run_for(ms(5_000))?;
        world.writing = false;
        world.run_for(ms(500))?;

        let saved = world.env.now;
        let [thaws, ends] = [saved + ms(2_000), saved + ms(2_300)];
        let image = world.nodes[0].image(saved).unwrap();
        world.servers[0].host.freeze(saved, thaws);
        world.hold_replies(ServerId(0), &[Lane::Feed], ends - saved);
        world.nodes[2].freeze(saved, thaws);
        world.nodes[2].stalled_until = ends;
        let [a, b, c] = [0, 1, 2].map(|it| Party::Node(NodeId(it)));
        world.cut(&[a, b], &[c], BOTH_LANES, ends - saved);
        let before = world.env.judge.acknowledged.position();
        world.write();
        world.run_for(thaws - saved - ms(1))?;
        assert!(world.env.judge.acknowledged.position() > before);

        world.nodes[1].freeze(world.env.now, ends);
        if is_reverted {
            world.nodes[0].revert(&mut world.env, image);
        }
        world.run_for(ends - world.env.now)
    }

    #[test]
    fn a_server_that_resumes_together_with_a_node_hears_of_a_write_from_the_other() {
        resume_after_a_snapshot(false).unwrap();
    }

    #[test]
    #[should_panic(expected = "Stale")]
    fn known_issue_a_revert_that_no_running_node_has_seen_gives_a_stale_answer() {
        resume_after_a_snapshot(true).unwrap();
    }
}
