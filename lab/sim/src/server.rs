//! A server: a cache that starts, loads, stops and crashes, and the regions that it leaves behind.

mod holds;
mod hypervisor;
mod process;
mod proofs;
mod region;
mod rounds;
mod witnesses;
mod worker;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use hypervisor::Hypervisor;
pub(crate) use hypervisor::Image;
use inforce_index::machine::HostAnchor;
use inforce_protocol::cache::Replica;
use inforce_protocol::proof::Reply;
use inforce_protocol::{ClockTrust, FoundingRecord, Foundings, LeaseLength, Moment, SignedRecord};
use process::{Ending, Process};
use region::Region;
use worker::Worker;

use crate::clock::{Clock, Time, ms};
use crate::dice::Dice;
use crate::env::Env;
use crate::event::{CacheTimer, Event, RunId, ToNode, ToRelay, ToServer};
use crate::judge::{self, Knowledge, Verdict};
use crate::log::{Entry, HistoryId, Snapshot};
use crate::party::{Nodes, Party, RelayAt, ServerId};
use crate::store::Model;
use crate::tally::Count;

/// How long a loading cache waits for one relay's snapshot before it asks another.
const LOAD_TIMEOUT: Duration = ms(300);

const CARRY_EVERY: Duration = ms(1_000);

/// What outlasts any one process on a server.
#[derive(Clone)]
pub(crate) struct Host {
    id: ServerId,
    clock: Clock,
    pub(crate) trust: ClockTrust,
    hypervisor: Hypervisor,
    /// Its deadline then proves nothing by itself, and only its answers are judged.
    was_reverted: bool,
    /// Whether a check that finds no lease waits for one.
    pub(crate) checks_wait: bool,
    /// Without one, the length adapts.
    pub(crate) lease: Option<LeaseLength>,
    pub(crate) paused_until: Time,
    /// Until the first time, each range takes the second to apply.
    pub(crate) slow: (Time, Duration),
    run_id: RunId,
    /// When the present process started.
    started: Moment,
    /// The relays of its site, if that has any.
    pub(crate) site_relays: Vec<RelayAt>,
    /// Whether those witness the time, and the checks that wait for them.
    pub(crate) has_witnesses: bool,
    witnessed: Vec<witnesses::Check>,
    /// How many checks it has refused.
    pub(crate) refusals: Cell<u64>,
    /// Workers may go on reading a region after its writer has died. The last is the current one.
    regions: Vec<Rc<Region>>,
    checkpoints: Vec<Snapshot>,
    /// The nodes that its operator has listed. Without a list, the operator keeps up with the roster.
    pub(crate) seeds: Option<Nodes>,
    /// The nodes that the last incarnation of this process was linked to.
    last_linked: Nodes,
    /// What it has heard since its disk was last emptied.
    pub(crate) knows: Knowledge,
    foundings: Foundings,
    /// When it may next carry records to each relay.
    next_carry: [Time; RelayAt::COUNT],
    /// Counts its requests for a snapshot, which go to the relays in turn.
    loads: usize,
}

#[derive(Clone)]
enum Cache<M: Model> {
    Down,
    Loading,
    Running(Box<Process<M::Index>>),
}

#[derive(Clone)]
pub(crate) struct Server<M: Model> {
    pub(crate) host: Host,
    cache: Cache<M>,
    worker: Worker,
}

impl<M: Model> Server<M> {
    pub(crate) fn new(id: ServerId, lease: Option<LeaseLength>, dice: &mut Dice) -> Self {
        let host = Host {
            id,
            clock: Clock::of_cache(dice),
            trust: ClockTrust::Steady,
            hypervisor: Hypervisor::default(),
            was_reverted: false,
            checks_wait: false,
            lease,
            paused_until: Time::ZERO,
            slow: Default::default(),
            run_id: RunId::default(),
            started: Moment::ZERO,
            site_relays: Vec::new(),
            has_witnesses: false,
            witnessed: Vec::new(),
            refusals: Cell::default(),
            regions: Vec::new(),
            checkpoints: Vec::new(),
            seeds: None,
            last_linked: Nodes::new(),
            knows: Knowledge::default(),
            foundings: Foundings::default(),
            next_carry: Default::default(),
            loads: 0,
        };
        Self { host, cache: Cache::Down, worker: Worker::Idle }
    }

    pub(crate) fn home(&self) -> Option<RelayAt> {
        self.replica()?.home().map(RelayAt::of)
    }

    pub(crate) fn has_lost_witnesses(&self) -> bool {
        self.replica().is_some_and(Replica::has_lost_witnesses)
    }

    /// The history that it holds, if it is running.
    pub(crate) fn history(&self) -> Option<HistoryId> {
        self.replica().and(self.host.regions.last()).map(|region| region.state().history)
    }

    fn replica(&self) -> Option<&Replica> {
        if let Cache::Running(process) = &self.cache { Some(process.replica()) } else { None }
    }

    /// Its link to `relay` breaks.
    pub(crate) fn lose_link(&self, env: &mut Env, relay: RelayAt) {
        if let Cache::Running(process) = &self.cache
            && let Some(link) = process.dials.link(relay)
        {
            env.after(
                Duration::ZERO,
                Event::Server(self.host.id, ToServer::LinkClosed(relay, link)),
            );
        }
    }

    /// Since when its process has been running without a pause, if it is, and dials `relay`.
    pub(crate) fn seeks_since(&self, relay: RelayAt) -> Option<Time> {
        let has_address = match (&self.cache, relay) {
            (Cache::Down, _) => false,
            (Cache::Running(process), _) => process.dials.wanted().any(|it| it == relay),
            (Cache::Loading, RelayAt::Node(node)) => {
                self.host.seeds.as_ref().is_some_and(|it| it.contains(&node))
            }
            (Cache::Loading, RelayAt::Station(_)) => self.host.site_relays.contains(&relay),
        };
        has_address.then(|| self.host.clock.reaches(self.host.started).max(self.host.paused_until))
    }

    /// Kills the cache. Its region stays as it is, deadline and all.
    pub(crate) fn crash(&mut self) {
        self.cache = Cache::Down;
        self.host.paused_until = Time::ZERO;
        self.host.run_id.0 += 1;
    }

    /// When the check began that its worker is waiting with, if any.
    pub(crate) fn waiting_since(&self) -> Option<Time> {
        self.worker.waiting_since()
    }

    pub(crate) fn hear_reply(&mut self, from: RelayAt, reply: Reply) {
        self.worker.hear(from, reply);
    }

    pub(crate) fn run_worker(&mut self, env: &mut Env) -> Verdict {
        self.worker.run(env, &self.host)
    }

    pub(crate) fn handle(&mut self, env: &mut Env, event: ToServer) -> Verdict {
        if let ToServer::Reading(nth, nonce, reading) = event {
            self.host.hear_witness(env, (nth, nonce), reading)?;
        }
        match (&mut self.cache, event) {
            (_, ToServer::Timer(run_id, _)) if run_id != self.host.run_id => {}
            (Cache::Down, ToServer::Start) => self.start(env)?,
            (Cache::Loading, ToServer::Timer(_, CacheTimer::Load)) => self.load(env),
            (Cache::Loading, ToServer::Records(from, shown)) => {
                self.host.hear_records(env, from, &shown.records);
                self.host.knows.add(shown.knows);
            }
            (Cache::Loading, ToServer::Snapshot(from, shown, snapshot)) => {
                self.host.hear_records(env, from, &shown.records);
                self.host.knows.add(shown.knows);
                self.take_snapshot(env, snapshot)?;
            }
            (Cache::Down | Cache::Loading, _) => {}
            (Cache::Running(process), event) => match process.handle(env, &mut self.host, event)? {
                Some(Ending::Exit) => {
                    self.crash();
                    self.host.start_after(env, Duration::ZERO);
                }
                Some(Ending::Reload) => {
                    self.host.last_linked = process.members();
                    self.crash();
                    // A crash may undo the removal.
                    if self.host.seeds.is_none() || env.dice.chance(0.7) {
                        self.host.checkpoints.clear();
                    }
                    self.load(env);
                }
                None => {}
            },
        }
        Ok(())
    }

    /// Starts from any of its checkpoints, however old, or from none.
    fn start(&mut self, env: &mut Env) -> Verdict {
        self.host.started = self.host.clock.read(env.now);

        self.host.last_linked.clear();
        if env.dice.chance(0.5) {
            self.host.leave_for_predecessor(env);
        }
        let checkpoints = &self.host.checkpoints;
        let checkpoint = checkpoints.get(env.dice.within(0..checkpoints.len() + 1)).cloned();
        let Some(checkpoint) = checkpoint.filter(|it| self.host.admits(&it.entry)) else {
            self.load(env);
            return Ok(());
        };
        env.tally.count(Count::CheckpointsLoaded);
        self.follow(env, &checkpoint)
    }

    fn load(&mut self, env: &mut Env) {
        self.cache = Cache::Loading;
        let nodes = match &self.host.seeds {
            None => [env.any_member()].into(),
            Some(seeds) => seeds | &self.host.last_linked,
        };
        let nodes = nodes.into_iter().map(RelayAt::Node);
        let relays = Vec::from_iter(self.host.site_relays.iter().copied().chain(nodes));
        self.host.loads += 1;
        self.host.tell(env, relays[self.host.loads % relays.len()], ToRelay::Load(self.host.id));
        self.host.set_timer(env, LOAD_TIMEOUT, CacheTimer::Load);
    }

    /// H1. A cache writes its first checkpoint at once.
    fn take_snapshot(&mut self, env: &mut Env, snapshot: Snapshot) -> Verdict {
        if !self.host.admits(&snapshot.entry) {
            return Ok(());
        }
        if self.host.seeds.is_some() {
            self.host.checkpoints.push(snapshot.clone());
        }
        self.follow(env, &snapshot)
    }

    fn follow(&mut self, env: &mut Env, snapshot: &Snapshot) -> Verdict {
        self.cache = Cache::Running(Box::new(Process::start(env, &mut self.host, snapshot)?));
        Ok(())
    }
}

impl Host {
    /// Whether a check that began `then` would be answered now.
    pub(crate) fn has_lease_at(&self, then: Time) -> bool {
        self.regions.last().is_some_and(|region| self.clock.read(then) < region.deadline())
    }

    /// Promise 2, for a check that began now in any region, without waiting for a worker to try.
    pub(crate) fn check_fresh(&self, env: &Env) -> Verdict {
        let now = self.clock.read(env.now);
        let mut open = self.regions.iter().filter(|region| {
            let at = self.at_the_latest(env.now, now, region.anchor.get());
            env.now >= self.frozen_until() && at.is_some_and(|at| at < region.deadline())
        });
        open.try_for_each(|region| judge::fresh(self.id, &region.state(), region.required(env)))
    }

    /// C11: the reading `at` of its own clock, with any time added that the clock may have lost.
    fn at_the_latest(&self, now: Time, at: Moment, anchor: Option<HostAnchor>) -> Option<Moment> {
        if self.trust == ClockTrust::Steady {
            return Some(at);
        }
        Some(anchor?.correct(at, self.hypervisor.read(now)?)?.max(at))
    }

    /// H1: keeps the records that `relay` has `shown`, and carries it those that it lacks.
    fn hear_records(&mut self, env: &mut Env, relay: RelayAt, shown: &[SignedRecord]) {
        shown.iter().for_each(|it| _ = self.foundings.learn(it.clone()));
        let lacking = self.foundings.unknown_to(shown);
        if lacking.is_empty() || env.now < self.next_carry[relay.index()] {
            return;
        }
        self.next_carry[relay.index()] = env.now + CARRY_EVERY;
        let here = Party::Server(self.id);
        match relay {
            RelayAt::Node(node) => env.tell_node(here, node, ToNode::Records(here, lacking.into())),
            RelayAt::Station(_) => self.tell(env, relay, ToRelay::Records(lacking.into())),
        }
    }

    /// H1: whether the state after `entry` may be loaded.
    fn admits(&mut self, entry: &Entry) -> bool {
        self.foundings.learn(SignedRecord::unsigned(FoundingRecord::of(&entry.head)));
        self.foundings.allows(entry.head.history.origin())
    }

    /// C9: a wholly new list is the operator's word that those nodes are the ones to follow.
    pub(crate) fn change_seeds(&mut self, seeds: Nodes) {
        if self.seeds.as_ref().is_some_and(|old| old.is_disjoint(&seeds)) {
            self.foundings.move_away();
            self.knows.forget_unreplaced();
        }
        self.seeds = Some(seeds);
    }

    /// Its cache must be down.
    pub(crate) fn empty_disk(&mut self) {
        self.checkpoints.clear();
        self.foundings = Foundings::default();
        self.knows = Knowledge::default();
    }

    pub(crate) fn start_after(&self, env: &mut Env, delay: Duration) {
        env.after(delay, Event::Server(self.id, ToServer::Start));
    }

    pub(crate) fn set_timer(&self, env: &mut Env, delay: Duration, timer: CacheTimer) {
        env.after(delay, Event::Server(self.id, ToServer::Timer(self.run_id, timer)));
    }

    fn tell(&self, env: &mut Env, relay: RelayAt, message: ToRelay) {
        env.tell_relay(Party::Server(self.id), relay, message);
    }

    /// C5, on behalf of an incarnation that died.
    fn leave_for_predecessor(&self, env: &mut Env) {
        let Some(region) = self.regions.last() else { return };
        env.tally.count(Count::PredecessorsClosed);
        region.set_deadline(Moment::ZERO);
        let nodes = env.log().last().members.clone().into_iter().map(RelayAt::Node);
        for relay in nodes.chain(self.site_relays.iter().copied()) {
            self.tell(env, relay, ToRelay::Left(self.id, region.incarnation));
        }
    }
}
