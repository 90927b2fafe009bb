//! The first part of a run, in which faults strike at random and overlap.

use std::time::Duration;

use super::World;
use crate::clock::ms;
use crate::event::{CacheTimer, Event, RelayTimer, ToNode, ToRelay};
use crate::judge::{Verdict, Violation};
use crate::network::{Cut, Lane};
use crate::party::{NodeId, Nodes, Party, RelayAt, ServerId};
use crate::plan::{Fault, Plan};
use crate::store::Model;
use crate::tally::Count;

pub(super) const BOTH_LANES: &[Lane] = &[Lane::Control, Lane::Feed];

impl<M: Model> World<M> {
    pub(super) fn storm(&mut self, plan: &Plan) -> Verdict {
        let mut restore_at = plan.restored.then(|| self.env.dice.up_to(plan.storm));
        while self.env.now < plan.storm {
            let gap = self.env.dice.up_to(plan.fault_gap);
            self.run_for(gap)?;
            if restore_at.take_if(|at| *at <= self.env.now).is_some() {
                self.restore();
            }
            let fault = self.env.dice.pick(&plan.faults);
            self.strike(fault);
        }
        Ok(())
    }

    /// Runs until the next fault is due. Half of the time it strikes, and otherwise the caller is to.
    pub(super) fn wait_and_maybe_strike(&mut self, plan: &Plan) -> Result<bool, Violation> {
        let gap = self.env.dice.up_to(plan.fault_gap);
        self.run_for(gap)?;
        let strikes = self.env.dice.chance(0.5);
        if strikes {
            let fault = self.env.dice.pick(&plan.faults);
            self.strike(fault);
        }
        Ok(strikes)
    }

    fn strike(&mut self, fault: Fault) {
        let node = self.env.any_member();
        let server = self.any_server();
        let span = self.env.outage();
        let until = self.env.now + span;
        self.env.note(format_args!("FAULT: {fault:?} ({node} or {server}, for {span:?})"));
        let count = match fault {
            Fault::CutLink => self.cut_link(node, server, span),
            Fault::Isolate => self.isolate(node, server, span),
            Fault::Partition => self.partition(span),
            Fault::CloseLink => self.close_link(node, server),
            Fault::PauseNode => {
                self.nodes[node.0].paused_until = until.max(self.nodes[node.0].paused_until);
                Count::Pauses
            }
            Fault::PauseCache => {
                let host = &mut self.servers[server.0].host;
                host.paused_until = until.max(host.paused_until);
                Count::Pauses
            }
            Fault::PauseRelay
            | Fault::SuspendRelay
            | Fault::CrashRelay
            | Fault::StopRelay
            | Fault::CutSite => {
                return self.strike_site(fault, span);
            }
            Fault::StallNode => {
                self.nodes[node.0].stalled_until = until;
                Count::NodeStalls
            }
            Fault::SlowCache => {
                self.servers[server.0].host.slow = (until, self.env.outage());
                Count::CacheSlowdowns
            }
            Fault::CrashNode => self.crash_node(node),
            Fault::CrashCache => {
                self.servers[server.0].crash();
                self.servers[server.0].host.start_after(&mut self.env, span / 4);
                Count::CacheCrashes
            }
            Fault::StopCache => {
                let host = &self.servers[server.0].host;
                return host.set_timer(&mut self.env, Duration::ZERO, CacheTimer::Stop);
            }
            Fault::PowerCut => {
                for node in self.env.log().last().members.clone() {
                    self.crash_node(node);
                }
                Count::PowerCuts
            }
            Fault::Election => return self.elect(),
            Fault::ChangeRoster => {
                let roster = self.any_roster();
                return self.change_roster(roster);
            }
        };
        self.env.tally.count(count);
    }

    fn strike_site(&mut self, fault: Fault, span: Duration) {
        let stations = Vec::from_iter(self.stations());
        if stations.is_empty() {
            return;
        }
        let station = self.env.dice.pick(&stations);
        let relay = &mut self.stations[station.0];
        let until = self.env.now + span;
        self.env.note(format_args!("    it is {}", RelayAt::Station(station)));
        let count = match fault {
            Fault::PauseRelay => {
                relay.paused_until = until.max(relay.paused_until);
                Count::Pauses
            }
            Fault::SuspendRelay => {
                relay.suspend(self.env.now, until);
                Count::RelaysSuspended
            }
            Fault::CrashRelay => {
                relay.crash(&mut self.env);
                self.env.after(span / 4, Event::Relay(RelayAt::Station(station), ToRelay::Start));
                Count::RelayCrashes
            }
            Fault::StopRelay => {
                return relay.set_timer(&mut self.env, Duration::ZERO, RelayTimer::Stop);
            }
            _ => self.cut_site(station.site(), span),
        };
        self.env.tally.count(count);
    }

    pub(super) fn cut_site(&mut self, site: usize, span: Duration) -> Count {
        let (inside, outside): (Vec<_>, Vec<_>) =
            self.parties().into_iter().partition(|&it| self.site_of(it) == Some(site));
        self.cut(&inside, &outside, BOTH_LANES, span);
        self.cut(&outside, &inside, BOTH_LANES, span);
        Count::SitesCut
    }

    /// It often comes back well within the leases that it has forgotten, and is slow to catch up.
    fn crash_node(&mut self, id: NodeId) -> Count {
        let node = &mut self.nodes[id.0];
        node.crash(&mut self.env);
        let downtime = self.env.dice.spell(ms(1_000));
        self.env.after(downtime, Event::Node(id, ToNode::Start));
        if self.env.dice.chance(0.3) {
            node.stalled_until = self.env.now + self.env.outage();
        }
        Count::NodeCrashes
    }

    /// Cuts one direction of a cache's link to its home, or of that relay's link to a node.
    fn cut_link(&mut self, node: NodeId, server: ServerId, span: Duration) -> Count {
        let relay = [self.servers[server.0].home().unwrap_or(RelayAt::Node(node)).party()];
        let other = [self.env.dice.pick(&[Party::Node(node), Party::Server(server)])];
        let (from, to) = if self.env.dice.chance(0.5) { (relay, other) } else { (other, relay) };
        let lanes = self.env.dice.pick(&[&[Lane::Control], &[Lane::Feed], BOTH_LANES]);
        self.cut(&from, &to, lanes, span);
        Count::LinksCut
    }

    fn isolate(&mut self, node: NodeId, server: ServerId, span: Duration) -> Count {
        let home = self.servers[server.0].home().unwrap_or(RelayAt::Node(node)).party();
        let victim = self.env.dice.pick(&[Party::Node(node), home, Party::Server(server)]);
        self.separate(|party| party == victim, span)
    }

    fn partition(&mut self, span: Duration) -> Count {
        let sides = self.env.dice.word();
        // No party goes by so high a bit. Consensus goes on, which is harder on partial leases than life is.
        if sides >> 62 == 0 {
            for node in NodeId::all() {
                let others = NodeId::all().filter(|&it| it != node).map(Party::Node);
                self.cut(&[Party::Node(node)], &Vec::from_iter(others), BOTH_LANES, span);
            }
            return Count::Partitions;
        }
        self.separate(|party| sides >> (party.index() % 62) & 1 == 1, span)
    }

    /// Cuts off the parties that are `inside`: both ways, one way, or only from data.
    fn separate(&mut self, inside: impl Fn(Party) -> bool, span: Duration) -> Count {
        let (inside, outside): (Vec<_>, Vec<_>) =
            self.parties().into_iter().partition(|&it| inside(it));
        let (inward, outward) = self.env.dice.pick(&[(true, true), (true, false), (false, true)]);
        let lanes = self.env.dice.pick(&[BOTH_LANES, BOTH_LANES, &[Lane::Feed]]);
        if inward {
            self.cut(&outside, &inside, lanes, span);
        }
        if outward {
            self.cut(&inside, &outside, lanes, span);
        }
        // Consensus loses touch with the nodes inside, or with none.
        if self.env.dice.chance(0.5) {
            for party in inside {
                if let Party::Node(node) = party {
                    self.nodes[node.0].stalled_until = self.env.now + span;
                }
            }
        }
        Count::Partitions
    }

    pub(super) fn cut(&mut self, from: &[Party], to: &[Party], lanes: &[Lane], span: Duration) {
        let cut = self.env.dice.pick(&[Cut::Drops, Cut::Holds]);
        let cut = if self.env.judge.holds.is_on { Cut::Holds } else { cut };
        self.env.note(format_args!("    {from:?} -> {to:?} {lanes:?}: {cut:?}"));
        for (&from, &to) in from.iter().flat_map(|from| to.iter().map(move |to| (from, to))) {
            for &lane in lanes {
                self.env.network.wire(from, to, lane).cut(cut, self.env.now + span);
            }
        }
    }

    fn close_link(&mut self, node: NodeId, server: ServerId) -> Count {
        let relay = self.servers[server.0].home().unwrap_or(RelayAt::Node(node));
        if self.env.dice.chance(0.5) {
            self.servers[server.0].lose_link(&mut self.env, relay);
        } else if let Some(link) = self.relay(relay).link_to(node) {
            self.env
                .after(Duration::ZERO, Event::Relay(relay, ToRelay::NodeLinkClosed(node, link)));
        }
        Count::LinksClosed
    }

    pub(super) fn any_server(&mut self) -> ServerId {
        ServerId(self.env.dice.within(0..self.servers.len()))
    }

    /// It may share any number of nodes with the present one, or none.
    fn any_roster(&mut self) -> Nodes {
        let size = self.env.dice.pick(&[3, 3, 4, 5]);
        let mut roster = Nodes::new();
        while roster.len() < size {
            roster.insert(NodeId(self.env.dice.within(0..NodeId::COUNT)));
        }
        roster
    }
}
