//! The proxies between a fleet's members, addressed by the members' names.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use inforce_link::Purpose;
use inforce_local::Router;
use parking_lot::Mutex;

use crate::{Datagrams, Flow, Line, Proxy};

/// The links of those members that were configured as proxied.
///
/// Its methods panic if they match no proxy, since a fault that silently does not fire would let
/// a test pass that proves nothing.
#[derive(Debug, Default)]
pub struct Network {
    paths: Mutex<Vec<Path>>,
    lines: Mutex<HashMap<String, Arc<Line>>>,
    datagrams: Mutex<Datagrams>,
}

/// The connections that one member dials to another.
#[derive(Debug)]
struct Path {
    dialer: String,
    listener: String,
    proxy: Proxy,
}

impl Router for Network {
    fn route(&self, dialer: &str, listener: &str, to: SocketAddr) -> io::Result<SocketAddr> {
        let lines = self.lines.lock();
        let is_shared = |line| lines.get(listener).is_some_and(|it| Arc::ptr_eq(it, line));
        let line = lines.get(dialer).filter(|line| !is_shared(line)).cloned();
        let proxy = Proxy::over(line.unwrap_or_default(), to)?;
        proxy.set_datagrams(*self.datagrams.lock());
        let address = proxy.address();
        self.paths.lock().push(Path { dialer: dialer.into(), listener: listener.into(), proxy });
        Ok(address)
    }
}

impl Network {
    /// Puts `members` behind one line, which they cross when they dial anybody else. It applies to
    /// the routes that are made from now on.
    pub fn lay(&self, line: Line, members: impl IntoIterator<Item = String>) {
        let line = Arc::new(line);
        self.lines.lock().extend(members.into_iter().map(|member| (member, line.clone())));
    }

    /// Whether a proxy stands between these two, whichever of them dials.
    pub fn joins(&self, one: &str, other: &str) -> bool {
        let ends = |path: &Path| {
            [(one, other), (other, one)].contains(&(path.dialer.as_str(), path.listener.as_str()))
        };
        self.paths.lock().iter().any(ends)
    }

    /// Cuts the links of these `purposes` everywhere, and heals those of all others.
    pub fn block(&self, purposes: &[Purpose]) {
        self.paths.lock().iter().for_each(|path| path.proxy.block(purposes));
    }

    /// The same, but only for the links of `member`.
    pub fn block_around(&self, member: &str, purposes: &[Purpose]) {
        self.each_of(member, |proxy| proxy.block(purposes));
    }

    /// Sets what becomes of datagrams everywhere, on later routes too. Healing leaves that as it is.
    pub fn set_datagrams(&self, datagrams: Datagrams) {
        *self.datagrams.lock() = datagrams;
        self.paths.lock().iter().for_each(|path| path.proxy.set_datagrams(datagrams));
    }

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
        for Path { dialer, listener, proxy } in &*self.paths.lock() {
            if chosen(dialer, listener) {
                proxy.set_forward(flow);
                matched = true;
            }
            if chosen(listener, dialer) {
                proxy.set_back(flow);
                matched = true;
            }
        }
        assert!(matched, "none of these links is proxied");
    }

    /// Breaks every open connection of `member`.
    pub fn reset(&self, member: &str) {
        self.each_of(member, Proxy::reset);
    }

    fn each_of(&self, member: &str, act: impl Fn(&Proxy)) {
        let paths = self.paths.lock();
        let touches = |path: &&Path| path.dialer == member || path.listener == member;
        assert!(paths.iter().any(|path| touches(&path)), "no link of {member} is proxied");
        paths.iter().filter(touches).for_each(|path| act(&path.proxy));
    }
}
