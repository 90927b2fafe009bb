//! The proxies between a fleet's members, addressed by the members' names.

use std::io;
use std::net::SocketAddr;

use inforce_link::NodeAddress;
use inforce_local::Router;
use inforce_protocol::NodeName;
use parking_lot::Mutex;

use crate::{Flow, Proxy};

/// The links of those members that were configured as proxied.
///
/// Its methods panic if they match no proxy, since a fault that silently does not fire would let
/// a test pass that proves nothing.
#[derive(Debug, Default)]
pub struct Network(Mutex<Vec<Path>>);

/// The connections that one member dials to one node.
#[derive(Debug)]
struct Path {
    dialer: String,
    node: NodeName,
    proxy: Proxy,
}

impl Router for Network {
    fn route(&self, dialer: &str, node: NodeName, to: SocketAddr) -> io::Result<NodeAddress> {
        let proxy = Proxy::start(to)?;
        let route = NodeAddress { name: node, address: proxy.address().to_string() };
        self.0.lock().push(Path { dialer: dialer.to_owned(), node, proxy });
        Ok(route)
    }
}

impl Network {
    /// Sets what becomes of the bytes that `from` sends to `to`, whichever of them dialed.
    pub fn set(&self, from: &str, to: &str, flow: Flow) {
        self.set_where(|sender, receiver| (sender, receiver) == (from, to), flow);
    }

    /// Sets what becomes of everything that `member` sends.
    pub fn set_from(&self, member: &str, flow: Flow) {
        self.set_where(|sender, _| sender == member, flow);
    }

    /// Sets what becomes of everything that is sent to `member`.
    pub fn set_to(&self, member: &str, flow: Flow) {
        self.set_where(|_, receiver| receiver == member, flow);
    }

    /// Sets both directions of all of a member's links.
    pub fn set_around(&self, member: &str, flow: Flow) {
        self.set_where(|sender, receiver| sender == member || receiver == member, flow);
    }

    /// Opens every direction of every link.
    pub fn heal(&self) {
        self.set_where(|_, _| true, Flow::Open);
    }

    /// Sets every direction whose sender and receiver are `chosen`.
    pub fn set_where(&self, chosen: impl Fn(&str, &str) -> bool, flow: Flow) {
        let mut matched = false;
        for Path { dialer, node, proxy } in &*self.0.lock() {
            if chosen(dialer, node.as_str()) {
                proxy.set_forward(flow);
                matched = true;
            }
            if chosen(node.as_str(), dialer) {
                proxy.set_back(flow);
                matched = true;
            }
        }
        assert!(matched, "none of these links is proxied");
    }

    /// Breaks every open connection of `member`.
    pub fn reset(&self, member: &str) {
        let paths = self.0.lock();
        let touches = |path: &&Path| path.dialer == member || path.node.as_str() == member;
        assert!(paths.iter().any(|path| touches(&path)), "no link of {member} is proxied");
        paths.iter().filter(touches).for_each(|path| path.proxy.reset());
    }
}
