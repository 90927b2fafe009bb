//! A node's feed links, served from the production window.

use std::collections::BTreeMap;

use inforce_protocol::Position;
use inforce_protocol::node::Window;

use crate::env::Env;
use crate::event::{ToServer, TrueRange};
use crate::party::{NodeId, ServerId};

pub(super) struct Feed {
    node: NodeId,
    window: Window<TrueRange>,
    /// How far each subscriber has been served.
    sent: BTreeMap<ServerId, Position>,
}

impl Feed {
    pub(super) fn new(env: &Env, node: NodeId, start: Position) -> Self {
        Self { node, window: Window::new(start, env.window), sent: BTreeMap::new() }
    }

    /// The node has jumped to a snapshot, so it has no ranges before `start`.
    pub(super) fn restart(&mut self, env: &mut Env, start: Position) {
        self.window = Window::new(start, env.window);
        self.serve(env);
    }

    pub(super) fn push(&mut self, env: &mut Env, range: TrueRange) {
        self.window.push(range.end.position(), range, 1);
        self.serve(env);
    }

    pub(super) fn follow(&mut self, env: &mut Env, server: ServerId, applied: Position) {
        self.sent.insert(server, applied);
        self.serve(env);
    }

    pub(super) fn unfollow(&mut self, server: ServerId) {
        self.sent.remove(&server);
    }

    fn serve(&mut self, env: &mut Env) {
        self.sent.retain(|&server, sent| {
            let Some(ranges) = self.window.after(*sent) else {
                env.tell_server(self.node, server, ToServer::Compacted(self.node));
                return false;
            };
            for (upto, range) in ranges {
                env.tell_server(self.node, server, ToServer::Range(self.node, range.clone()));
                *sent = upto;
            }
            true
        });
    }
}
