//! A machine that may run a node: its clock, its starts and its crashes.

mod disk;
mod feed;
mod process;

pub(crate) use disk::{Disk, Shown};
use inforce_protocol::node::Grantor;
use inforce_protocol::{Position, ToFeeder, ToGrantor};
use process::Process;

use crate::clock::{Clock, Time};
use crate::dice::Dice;
use crate::env::Env;
use crate::event::{NodeTimer, RunId, ToNode, ToServer};
use crate::judge::Verdict;
use crate::party::{NodeId, Party, ServerId};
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
}

impl<M: Model> Node<M> {
    pub(crate) fn new(id: NodeId, dice: &mut Dice) -> Self {
        Self {
            id,
            clock: Clock::of_node(dice),
            paused_until: Time::ZERO,
            stalled_until: Time::ZERO,
            run_id: RunId::default(),
            up_since: None,
            process: None,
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

    /// Whether its state names `peer` as a member.
    pub(crate) fn knows_of(&self, peer: NodeId) -> bool {
        self.process.as_ref().is_some_and(|process| process.knows_of(peer))
    }

    /// Pauses the whole machine, with its clock.
    pub(crate) fn freeze(&mut self, now: Time, until: Time) {
        self.paused_until = until.max(self.paused_until);
        self.clock = self.clock.stopped(now, until);
        self.process.iter_mut().for_each(|process| process.set_clock(self.clock));
    }

    pub(crate) fn crash(&mut self) {
        self.process = None;
        self.up_since = None;
        self.paused_until = Time::ZERO;
    }

    pub(crate) fn handle(&mut self, env: &mut Env, event: ToNode) -> Verdict {
        let Some(process) = &mut self.process else {
            self.handle_without_log(env, &event);
            return Ok(());
        };
        match event {
            ToNode::Start => Ok(()),
            ToNode::Timer(run_id, _) if run_id != self.run_id => Ok(()),
            ToNode::Timer(_, NodeTimer::Learn(_)) if env.now < self.stalled_until => Ok(()),
            ToNode::Timer(_, timer) => process.timer(env, timer),
            ToNode::Lease(from, message) => process.lease(env, from, message),
            ToNode::Feed(from, incarnation, message) => {
                process.subscriber(env, from, incarnation, message)
            }
            ToNode::FeedLinkClosed(from) => {
                process.feed.unfollow(from);
                Ok(())
            }
            ToNode::Gossip(from, gossip) => process.gossip(env, from, gossip),
            ToNode::Probe(from, probe) => {
                process.answer_probe(env, from, probe);
                Ok(())
            }
            ToNode::Show(to) => {
                env.show_records(self.id, Party::Node(to));
                Ok(())
            }
            ToNode::Records(_, records) => {
                process.learn_records(env, &records);
                Ok(())
            }
            ToNode::Echo(probe) => {
                process.echo(env, probe);
                Ok(())
            }
            ToNode::Answers(from, replies) => {
                replies.into_iter().for_each(|reply| process.feed.answer(from, reply));
                Ok(())
            }
        }
    }

    /// A node that waits to be founded says that it is starting.
    fn turn_away(&self, env: &mut Env, server: ServerId, message: &ToGrantor) {
        if let &ToGrantor::Request(request) = message {
            let now = self.clock.read(env.now);
            let reply = Grantor::new(now).request(now, server.name(), request);
            let shown = env.disks[self.id.0].show();
            env.tell_server(self.id, server, ToServer::Reply(self.id, shown, reply));
        }
    }

    fn handle_without_log(&mut self, env: &mut Env, event: &ToNode) {
        let is_up = self.up_since.is_some();
        match *event {
            ToNode::Start => {
                self.run_id.0 += 1;
                self.up_since.get_or_insert(env.now);
                let history = env.disks[self.id.0].history;
                self.process =
                    history.map(|it| Process::start(env, it, self.id, self.run_id, self.clock));
            }
            ToNode::Lease(from, ref message) if is_up => self.turn_away(env, from, message),
            ToNode::Lease(to, _) => {
                env.tell_server(self.id, to, ToServer::LeaseLinkClosed(self.id))
            }
            ToNode::Feed(to, _, ToFeeder::Load) if is_up => {
                env.show_records(self.id, Party::Server(to))
            }
            ToNode::Show(to) if is_up => env.show_records(self.id, Party::Node(to)),
            ToNode::Records(_, ref records) if is_up => env.disks[self.id.0].learn(records),
            ToNode::Feed(to, ..) => env.refuse_feed(self.id, to),
            ToNode::Timer(..)
            | ToNode::FeedLinkClosed(_)
            | ToNode::Gossip(..)
            | ToNode::Probe(..)
            | ToNode::Echo(_)
            | ToNode::Show(_)
            | ToNode::Records(..)
            | ToNode::Answers(..) => {}
        }
    }
}
