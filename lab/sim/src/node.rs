//! A machine that may run a node: its clock, its starts and its crashes.

mod disk;
mod hearsay;
mod process;

pub(crate) use disk::{Disk, Shown};
pub(crate) use hearsay::Image;
use inforce_protocol::node::Grantor;
use inforce_protocol::proof::Statement;
use inforce_protocol::{Moment, Position};
use process::Process;

use crate::clock::{Clock, Time};
use crate::dice::Dice;
use crate::env::Env;
use crate::event::{NodeTimer, RunId, ToNode, ToRelay};
use crate::judge::Verdict;
use crate::party::{NodeId, RelayAt};
use crate::relay::Relay;
use crate::store::Model;

pub(crate) struct Node<M: Model> {
    id: NodeId,
    clock: Clock,
    pub(crate) paused_until: Time,
    /// Until then it learns of no commit, as if consensus had lost touch with it.
    pub(crate) stalled_until: Time,
    run_id: RunId,
    /// When it started, if it is running.
    pub(crate) up_since: Option<Time>,
    /// A node that waits to be founded has none.
    process: Option<Process<M::Ledger>>,
    /// What it has been put back to, and when. That answers datagrams until the node starts again (D11).
    reverted: Option<(Image, Time)>,
    pub(crate) relay: Relay,
}

impl<M: Model> Node<M> {
    pub(crate) fn new(id: NodeId, trusts_clock: bool, dice: &mut Dice) -> Self {
        Self {
            id,
            clock: Clock::of_node(dice),
            paused_until: Time::ZERO,
            stalled_until: Time::ZERO,
            run_id: RunId::default(),
            up_since: None,
            process: None,
            reverted: None,
            relay: Relay::new(RelayAt::Node(id), trusts_clock, dice),
        }
    }

    /// Its present run, if it is running.
    pub(crate) fn run_id(&self) -> Option<RunId> {
        self.process.as_ref().map(|_| self.run_id)
    }

    /// What it would acknowledge.
    pub(crate) fn in_force(&self) -> Position {
        self.process.as_ref().map_or(Position::ZERO, Process::in_force)
    }

    /// Whether it has ended the silence that follows a start (N4).
    pub(crate) fn is_vouching(&self, now: Time) -> bool {
        self.process.as_ref().is_some_and(|process| process.is_vouching(now))
    }

    /// What it tells a worker.
    pub(crate) fn statement(&self, now: Time) -> Option<Statement> {
        match &self.reverted {
            Some((image, since)) => image.state(now - *since),
            None => self.image(now)?.state(Time::ZERO),
        }
    }

    /// All of its memory that a reply rests on, if it replies.
    pub(crate) fn image(&self, now: Time) -> Option<Image> {
        self.process.as_ref()?.image(self.reading(now))
    }

    /// What its clock shows.
    pub(crate) fn reading(&self, now: Time) -> Moment {
        self.clock.read(now)
    }

    /// Its links break, and only datagrams reach what is in the `image`.
    pub(crate) fn revert(&mut self, env: &mut Env, image: Image) {
        self.crash(env);
        self.reverted = Some((image, env.now));
    }

    /// Whether its links to `peer` would break if that went back to when this clock showed `then`.
    pub(crate) fn has_heard_since(&self, peer: &Self, then: Moment) -> bool {
        let vouched = peer.process.as_ref().map_or(Position::ZERO, Process::vouched);
        self.process.as_ref().is_none_or(|it| it.hearsay.has_heard_since(peer.id, then, vouched))
    }

    /// Whether its state names `peer` as a member.
    pub(crate) fn knows_of(&self, peer: NodeId) -> bool {
        self.process.as_ref().is_some_and(|process| process.knows_of(peer))
    }

    /// Pauses the whole machine, with its clock.
    pub(crate) fn freeze(&mut self, now: Time, until: Time) {
        self.paused_until = until.max(self.paused_until);
        self.clock = self.clock.stopped(now, until);
        self.relay.freeze(now, until);
        self.process.iter_mut().for_each(|process| process.set_clock(self.clock));
    }

    pub(crate) fn crash(&mut self, env: &mut Env) {
        self.relay.crash(env);
        self.process = None;
        self.up_since = None;
        self.paused_until = Time::ZERO;
    }

    pub(crate) fn handle(&mut self, env: &mut Env, event: ToNode) -> Verdict {
        let here = RelayAt::Node(self.id);
        match event {
            ToNode::Start if self.process.is_none() => self.start(env),
            ToNode::Lease(from, link, _) | ToNode::Feed(from, link, _)
                if !env.listeners.knows(here, link) =>
            {
                env.tell_relay(here.party(), from, ToRelay::NodeLinkClosed(self.id, link));
            }
            _ if self.up_since.is_none() => {}
            ToNode::Show(to, asker) => {
                let records = env.shown_by(self.id, asker).records;
                env.tell_node(here.party(), to, ToNode::Records(here.party(), records));
            }
            ToNode::Records(_, records) => {
                env.disks[self.id.0].learn(&records);
                self.process.iter_mut().for_each(|process| process.heed_disk(env));
                self.relay.handle(env, ToRelay::Records(env.disks[self.id.0].held.clone()))?;
            }
            event => return self.handle_with_log(env, event),
        }
        Ok(())
    }

    fn start(&mut self, env: &mut Env) {
        self.run_id.0 += 1;
        self.reverted = None;
        self.up_since.get_or_insert(env.now);
        let history = env.disks[self.id.0].history;
        self.process = history.map(|it| Process::start(env, it, self.id, self.run_id, self.clock));
        self.relay.start(env);
    }

    fn handle_with_log(&mut self, env: &mut Env, event: ToNode) -> Verdict {
        let Some(process) = &mut self.process else {
            // A node that waits to be founded says that it is starting.
            if let ToNode::Lease(from, link, message) = event {
                let now = self.clock.read(env.now);
                let grant = Grantor::new(now, self.id.name()).hear(now, from.id(), None, &message);
                process::reply(env, self.id, (from, link), &message, grant);
            }
            return Ok(());
        };
        match event {
            ToNode::Timer(run_id, _) if run_id != self.run_id => {}
            ToNode::Timer(_, NodeTimer::Learn(_)) if env.now < self.stalled_until => {}
            ToNode::Timer(_, timer) => process.timer(env, timer)?,
            ToNode::Lease(from, link, message) => process.lease(env, from, link, &message)?,
            ToNode::Feed(from, link, message) => process.feed(env, from, link, message),
            ToNode::Fetch(from, server, wanted) => process.fetch(env, from, server, wanted),
            ToNode::Vouch(from, vouch) => process.hear_vouch(env, from, vouch)?,
            ToNode::Probe(from, probe, sent) => process.answer_probe(env, from, probe, sent),
            ToNode::Echo(from, probe, answer) => {
                process.hearsay.hear_answer(from, answer);
                self.relay.set_slow(process.echo(env, probe));
            }
            ToNode::Start | ToNode::Show(..) | ToNode::Records(..) => {}
        }
        Ok(())
    }
}
