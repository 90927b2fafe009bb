//! One run: the parties, and the loop that moves them one step at a time.

mod consensus;
mod contacts;
mod drills;
mod foundings;
mod holds;
mod overload;
mod pauses;
mod recovery;
mod storm;
mod witnesses;

use std::time::Duration;

use inforce_protocol::proof::{Reading, Reply, Thinning};
use inforce_protocol::{DEFAULT_LONGEST_LEASE, MAX_LEASE, Position};
use strum::VariantArray;

use crate::clock::Time;
use crate::dice::Dice;
use crate::env::Env;
use crate::event::{CacheTimer, Event, ToServer};
use crate::judge::{Verdict, Violation, require};
use crate::log::{HistoryId, Log};
use crate::network::{Lane, Network};
use crate::node::{Disk, Node};
use crate::party::{NodeId, Party, RelayAt, ServerId, StationId};
use crate::plan::{Plan, Regime, Scene, Site};
use crate::relay::Relay;
use crate::server::Server;
use crate::store::{Bits, Hospital, Model};
use crate::tally::{Count, Tally};

/// A run that has this many waiting would go on to take all of the machine's memory.
const MAX_EVENTS: usize = 1_000_000;

/// Runs one scene of one seed from beginning to end.
pub(crate) fn run(seed: u64, scene: Scene, traced: bool) -> Result<Tally, Violation> {
    let one_seed_in = match scene {
        Scene::Holds => 3,
        Scene::Overload => overload::ONE_SEED_IN,
        Scene::Witnesses => witnesses::ONE_SEED_IN,
        _ => 1,
    };
    if !seed.is_multiple_of(one_seed_in) {
        return Ok(Tally::default());
    }
    if scene != Scene::Storm {
        // These are longer, so a seed gets one regime. Half of all seeds get the one that users do.
        let mut dice = Dice::new(seed ^ (scene as u64) << 56);
        let regime =
            if dice.chance(1.0 / 3.0) { Regime::Adaptive } else { dice.pick(Regime::VARIANTS) };
        let plan = Plan::draw(scene, regime, &mut dice);
        let plan = match scene {
            Scene::Holds => plan.with_holds(),
            Scene::Overload => plan.with_a_crowd(&mut dice),
            Scene::Witnesses if dice.chance(0.2) => plan.with_witnesses(&mut dice).with_holds(),
            Scene::Witnesses => plan.with_witnesses(&mut dice),
            _ => plan,
        };
        return World::<Bits>::new(&plan, dice, traced).run(&plan);
    }
    let mut tally = Tally::default();
    for &regime in Regime::VARIANTS {
        let mut dice = Dice::new(seed);
        let plan = Plan::draw(scene, regime, &mut dice);
        // The index knows nothing of leases, and costs the most, so one regime is enough for it.
        let real_index = plan.real_index && regime == Regime::Fixed;
        tally.add(Count::SeedsWithTheRealLedgerAndIndex, real_index.into());
        tally += if real_index {
            World::<Hospital>::new(&plan, dice, traced).run(&plan)?
        } else {
            World::<Bits>::new(&plan, dice, traced).run(&plan)?
        };
    }
    Ok(tally)
}

struct World<M: Model> {
    env: Env,
    nodes: Vec<Node<M>>,
    /// By [`StationId`], whether its site has it or not.
    stations: Vec<Relay>,
    sites: Vec<Site>,
    servers: Vec<Server<M>>,
    /// Each history's writes, oldest first.
    writes: Vec<Vec<Write<M>>>,
    contacts: contacts::Contacts,
    /// The disks that operators have taken out of machines.
    old_disks: Vec<(NodeId, Disk)>,
    writing: bool,
}

#[derive(Clone)]
struct Write<M> {
    position: Position,
    committed_at: Time,
    /// The truth after it.
    model: M,
}

impl<M: Model> World<M> {
    fn new(plan: &Plan, mut dice: Dice, traced: bool) -> Self {
        let nodes =
            NodeId::all().map(|id| Node::new(id, plan.nodes_trust_clocks, &mut dice)).collect();
        let station = |id: StationId| {
            let trusts_clock = plan.sites.get(id.site()).is_some_and(|site| site.trusts_clocks);
            Relay::new(RelayAt::Station(id), trusts_clock, &mut dice)
        };
        let stations = (0..StationId::COUNT).map(StationId).map(station).collect();
        let is_any_fixed = plan.leases.iter().any(Option::is_some);
        let servers = plan.leases.iter().enumerate();
        let servers = servers.map(|(id, &it)| Server::new(ServerId(id), it, &mut dice)).collect();
        let env = Env {
            listeners: Default::default(),
            longest_lease: if is_any_fixed { MAX_LEASE } else { DEFAULT_LONGEST_LEASE },
            now: Time::ZERO,
            dice,
            regime: plan.regime,
            weather: plan.weather,
            window: plan.window,
            servers: plan.leases.len(),
            cost: Duration::ZERO,
            cadence: Duration::ZERO,
            requests: 0,
            agenda: Default::default(),
            network: Network::new(plan.leases.len()),
            logs: vec![Log::new(&NodeId::all().take(plan.nodes).collect())],
            current: HistoryId::default(),
            disks: std::array::from_fn(|_| Disk::joining(HistoryId::default())),
            judge: Default::default(),
            tally: Tally::default(),
            traced,
        };
        let mut world = Self {
            env,
            nodes,
            stations,
            sites: plan.sites.clone(),
            servers,
            writes: vec![Vec::new()],
            contacts: Default::default(),
            old_disks: Vec::new(),
            writing: true,
        };
        world.lay_out_sites(&plan.homes);
        world
    }

    /// Gives each server its site's relays, and each wire that leaves a site its length.
    fn lay_out_sites(&mut self, homes: &[Option<usize>]) {
        for (server, site) in homes.iter().enumerate() {
            let relays =
                self.stations().filter(|it| Some(it.site()) == *site).map(RelayAt::Station);
            self.servers[server].host.site_relays = relays.collect();
        }
        for (from, to) in self
            .parties()
            .into_iter()
            .flat_map(|from| self.parties().into_iter().map(move |to| (from, to)))
            .collect::<Vec<_>>()
        {
            let ends = [self.site_of(from), self.site_of(to)];
            let distance = ends.into_iter().flatten().map(|site| self.sites[site].distance).max();
            for lane in [Lane::Control, Lane::Feed] {
                self.env.network.wire(from, to, lane).distance =
                    distance.filter(|_| ends[0] != ends[1]).unwrap_or_default();
            }
        }
    }

    /// The relays apart from the nodes that this run has.
    fn stations(&self) -> impl Iterator<Item = StationId> + use<M> {
        let sites = self.sites.clone().into_iter().enumerate();
        sites.flat_map(|(site, it)| {
            (0..it.relays).map(move |nth| StationId(StationId::PER_SITE * site + nth))
        })
    }

    fn parties(&self) -> Vec<Party> {
        let servers = (0..self.servers.len()).map(|id| Party::Server(ServerId(id)));
        NodeId::all()
            .map(Party::Node)
            .chain(self.stations().map(Party::Station))
            .chain(servers)
            .collect()
    }

    fn site_of(&self, party: Party) -> Option<usize> {
        match party {
            Party::Node(_) => None,
            Party::Station(station) => Some(station.site()),
            Party::Server(server) => {
                self.site_of(self.servers[server.0].host.site_relays.first()?.party())
            }
        }
    }

    fn relay(&self, at: RelayAt) -> &Relay {
        match at {
            RelayAt::Node(node) => &self.nodes[node.0].relay,
            RelayAt::Station(station) => &self.stations[station.0],
        }
    }

    fn begin(&mut self) {
        self.elect();
        self.start_members();
        self.stations().for_each(|station| self.stations[station.0].start(&mut self.env));
        for (id, server) in self.servers.iter().enumerate() {
            server.host.start_after(&mut self.env, Duration::ZERO);
            self.env.after(Duration::ZERO, Event::Worker(ServerId(id)));
        }
        self.env.after(Duration::ZERO, Event::Write);
    }

    fn run(mut self, plan: &Plan) -> Result<Tally, Violation> {
        self.env.note(format_args!("{plan:?}"));
        self.env.judge.holds.is_on = plan.has_holds;
        if plan.scene == Scene::Witnesses {
            self.seat_witnesses();
        }
        self.env.cadence = Duration::from_millis(self.env.dice.pick(&[0, 0, 0, 7, 25]));
        self.env.note(format_args!("the cadence is {:?}", self.env.cadence));
        self.begin();
        match plan.scene {
            Scene::Storm | Scene::Holds => self.storm(plan)?,
            Scene::Pauses => self.pauses(plan)?,
            Scene::Witnesses => self.witnesses(plan)?,
            Scene::Foundings => self.foundings(plan)?,
            Scene::Overload => self.overload(plan)?,
        }
        if plan.regime.has_random_policy() {
            self.env.tally.count(Count::StormsWithARandomPolicy);
        } else {
            self.recover(plan)?;
            if plan.scene == Scene::Witnesses {
                self.go_back_to_witnesses()?;
            }
            if plan.has_holds {
                self.count_holds_exactly()?;
                self.lose_a_server_with_holds()?;
            }
            plan.drill
                .filter(|_| plan.scene == Scene::Storm)
                .map_or(Ok(()), |drill| self.drill(drill))?;
        }
        self.env.tally.add(Count::SimulatedSeconds, self.env.now.as_secs());
        Ok(self.env.tally)
    }

    fn run_for(&mut self, span: Duration) -> Verdict {
        self.run_until(span, |_| false).map(drop)
    }

    /// Runs until `done`, which is asked before and after each step, or until `limit` has passed.
    /// Returns whether it was done.
    fn run_until(
        &mut self,
        limit: Duration,
        mut done: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let end = self.env.now + limit;
        while !done(self) {
            let Some((at, event)) = self.env.agenda.take_by(end) else {
                self.env.now = end;
                return Ok(false);
            };
            self.env.now = at;
            match self.paused_until(&event).filter(|&until| at < until) {
                Some(until) => self.env.agenda.add(until, event),
                None => self.step(event)?,
            }
        }
        Ok(true)
    }

    fn paused_until(&self, event: &Event) -> Option<Time> {
        let host = |server: &ServerId| &self.servers[server.0].host;
        match event {
            Event::Node(node, _)
            | Event::Relay(RelayAt::Node(node), _)
            | Event::Ask(RelayAt::Node(node), ..) => Some(self.nodes[node.0].paused_until),
            Event::Relay(relay, _) | Event::Ask(relay, ..) => Some(self.relay(*relay).paused_until),
            Event::Server(it, ToServer::Timer(_, CacheTimer::Publish))
            | Event::Worker(it)
            | Event::Reply(it, ..) => Some(host(it).frozen_until()),
            Event::Server(it, _) => Some(host(it).paused_until.max(host(it).frozen_until())),
            Event::Commit(..) | Event::Write | Event::Contacts => None,
        }
    }

    /// Q6: a relay speaks for a majority if it can, and otherwise its node speaks for itself.
    fn answer_worker(&mut self, at: RelayAt, server: ServerId, nonce: u64) {
        let now = self.env.now;
        let statement = self.relay(at).statement(now).or_else(|| match at {
            RelayAt::Node(node) => self.nodes[node.0].statement(now),
            RelayAt::Station(_) => None,
        });
        if statement.is_some() {
            let reply =
                Reply { nonce, reading: Reading::default(), statement, thinning: Thinning::NONE };
            self.env.send_datagram(
                at.party(),
                Party::Server(server),
                Event::Reply(server, at, reply),
            );
        }
    }

    fn step(&mut self, event: Event) -> Verdict {
        if self.env.traced && !event.is_routine() {
            self.env.note(format_args!("{event}"));
        }
        self.env.tally.count(Count::Steps);
        require!(self.env.agenda.len() < MAX_EVENTS, Stuck, "messages multiply without end");
        let acknowledged = self.env.judge.acknowledged.position();
        let actor = if let Event::Server(it, _) = event { it.0..it.0 + 1 } else { 0..0 };
        match event {
            Event::Node(node, event) => self.nodes[node.0].handle(&mut self.env, event)?,
            Event::Relay(RelayAt::Node(node), event) => {
                self.nodes[node.0].relay.handle(&mut self.env, event)?
            }
            Event::Relay(RelayAt::Station(it), event) => {
                self.stations[it.0].handle(&mut self.env, event)?
            }
            Event::Server(server, event) => self.servers[server.0].handle(&mut self.env, event)?,
            Event::Worker(server) => self.servers[server.0].run_worker(&mut self.env)?,
            Event::Ask(relay, server, nonce) => self.answer_worker(relay, server, nonce),
            Event::Reply(server, from, reply) => self.servers[server.0].hear_reply(from, reply),
            Event::Commit(history, proposal) => self.commit(history, proposal),
            Event::Contacts => self.follow_contacts(),
            Event::Write => self.keep_writing(),
        }
        self.env.judge.check_grants()?;
        if self.servers[0].host.has_witnesses {
            self.check_witnessed()?;
        }
        // A crowd has one history and no frozen machine. So only its own step, or an acknowledgement,
        // can make a server stale.
        let looks_at_all = self.servers.len() <= ServerId::FEW
            || acknowledged != self.env.judge.acknowledged.position();
        let servers = if looks_at_all { &self.servers } else { &self.servers[actor] };
        servers.iter().try_for_each(|it| it.host.check_fresh(&self.env))
    }
}
