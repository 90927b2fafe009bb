//! A machine's relay, inside a node or apart: its two clocks, its starts and its crashes.

mod cpu;
mod process;

use std::time::Duration;

use inforce_protocol::proof::{Statement, Weight};
use inforce_protocol::relay::Clocks;
use inforce_protocol::witness::Reading;
use process::Process;

use crate::clock::{Clock, Time};
use crate::dice::Dice;
use crate::env::Env;
use crate::event::{Event, RelayTimer, RunId, ToRelay, ToServer};
use crate::judge::{Knowledge, Verdict};
use crate::links::Link;
use crate::log::HistoryId;
use crate::party::{NodeId, Nodes, RelayAt};

/// What a relay's process may use of its machine.
#[derive(Clone, Copy)]
struct Machine {
    at: RelayAt,
    trusts_clock: bool,
    raw: Clock,
    boot: Clock,
    run_id: RunId,
}

#[derive(Clone)]
pub(crate) struct Relay {
    machine: Machine,
    boot_id: u64,
    /// Names the present start of its process.
    start: u64,
    pub(crate) paused_until: Time,
    /// The nodes that its operator has listed. Without a list, the operator keeps up with the roster.
    pub(crate) seeds: Option<Nodes>,
    /// What its process has heard. It has no disk.
    pub(crate) knows: Knowledge,
    process: Option<Box<Process>>,
}

impl Machine {
    fn clocks(&self, now: Time) -> Clocks {
        Clocks { raw: self.raw.read(now), boot: self.boot.read(now) }
    }

    fn set_timer(&self, env: &mut Env, delay: Duration, timer: RelayTimer) {
        env.after(delay, Event::Relay(self.at, ToRelay::Timer(self.run_id, timer)));
    }
}

impl Relay {
    pub(crate) fn new(at: RelayAt, trusts_clock: bool, dice: &mut Dice) -> Self {
        let raw = Clock::of_node(dice);
        let boot = Clock::of_cache(dice);
        Self {
            machine: Machine { at, trusts_clock, raw, boot, run_id: RunId::default() },
            boot_id: at.index() as u64,
            start: 0,
            paused_until: Time::ZERO,
            seeds: if let RelayAt::Node(own) = at { Some([own].into()) } else { None },
            knows: Knowledge::default(),
            process: None,
        }
    }

    pub(crate) fn trusts_clock(&self) -> bool {
        self.machine.trusts_clock
    }

    /// Q1: what it would reply as a witness, if it is up.
    pub(crate) fn reading(&self, now: Time) -> Option<Reading> {
        let start = self.process.as_ref().map(|_| self.start)?;
        Some(Reading { boot: self.boot_id, start, at: self.machine.boot.read(now) })
    }

    /// Gives it the boot id of `other`, with which it must from now on be paused and reverted.
    pub(crate) fn share_kernel_with(&mut self, other: &Self) {
        self.boot_id = other.boot_id;
    }

    /// Since when all its threads have been running, if it is up.
    pub(crate) fn attentive_since(&self) -> Option<Time> {
        self.process.as_ref().map(|process| process.attentive_since)
    }

    /// The history that it follows, or did last.
    pub(crate) fn followed(&self) -> Option<HistoryId> {
        self.process.as_ref()?.followed
    }

    /// What it tells a worker, for a whole majority.
    pub(crate) fn statement(&self, now: Time) -> Option<Statement> {
        self.process.as_ref()?.upstream.basis()?.state(self.machine.boot.read(now), Weight::Whole)
    }

    pub(crate) fn dials(&self, node: NodeId) -> bool {
        self.process.iter().any(|process| process.dials.wanted().any(|it| it == node))
    }

    pub(crate) fn link_to(&self, node: NodeId) -> Option<Link> {
        self.process.as_ref()?.dials.link(node)
    }

    pub(crate) fn set_slow(&mut self, is_slow: bool) {
        self.process.iter_mut().for_each(|process| process.upstream.set_slow(is_slow));
    }

    pub(crate) fn set_timer(&self, env: &mut Env, delay: Duration, timer: RelayTimer) {
        self.machine.set_timer(env, delay, timer);
    }

    pub(crate) fn start(&mut self, env: &mut Env) {
        if self.process.is_none() {
            self.machine.run_id.0 += 1;
            self.start = env.now.as_nanos() as u64;
            self.knows = Knowledge::default();
            env.listeners.set(self.machine.at, true);
            self.process = Some(Box::new(Process::start(env, &self.machine)));
        }
    }

    pub(crate) fn crash(&mut self, env: &mut Env) {
        self.process = None;
        self.paused_until = self.machine.boot.resumes().max(self.machine.raw.resumes());
        env.listeners.set(self.machine.at, false);
    }

    /// The machine sleeps, and only one of its clocks runs on.
    pub(crate) fn suspend(&mut self, now: Time, until: Time) {
        self.paused_until = until.max(self.paused_until);
        self.machine.raw = self.machine.raw.stopped(now, until);
    }

    /// Pauses the whole machine, with both its clocks.
    pub(crate) fn freeze(&mut self, now: Time, until: Time) {
        self.suspend(now, until);
        self.machine.boot = self.machine.boot.stopped(now, until);
    }

    /// Goes on from an `image` of itself, which was `taken` earlier, without noticing. Its links last
    /// for a while, as they might.
    pub(crate) fn revert(&mut self, env: &mut Env, image: Self, taken: Time, resumes: Time) {
        let run_id = RunId(self.machine.run_id.0 + 1);
        *self = image;
        self.machine.run_id = run_id;
        self.freeze(taken, resumes);
        match &mut self.process {
            Some(process) => process.set_timers_again(env, &self.machine),
            None => env.after(Duration::ZERO, Event::Relay(self.machine.at, ToRelay::Start)),
        }
        if !env.listeners.is_listening(self.machine.at) {
            env.listeners.set(self.machine.at, true);
        }
    }

    pub(crate) fn handle(&mut self, env: &mut Env, event: ToRelay) -> Verdict {
        let at = self.machine.at;
        match (&mut self.process, event) {
            (_, ToRelay::Start) => self.start(env),
            (_, ToRelay::Time(server, nth, nonce)) => {
                if let Some(reading) = self.reading(env.now) {
                    env.tell_server(at, server, ToServer::Reading(nth, nonce, reading));
                }
            }
            (_, ToRelay::Cache(server, link, _)) if !env.listeners.knows(at, link) => {
                env.tell_server(at, server, ToServer::LinkClosed(at, link));
            }
            (_, ToRelay::Timer(run_id, _)) if run_id != self.machine.run_id => {}
            (Some(process), event) => {
                if process.handle(env, &self.machine, &mut self.knows, self.seeds.as_ref(), event) {
                    self.crash(env);
                    let downtime = env.lag();
                    env.after(downtime, Event::Relay(at, ToRelay::Start));
                }
            }
            (None, _) => {}
        }
        Ok(())
    }
}
