//! How many caches share a machine, as far as the addresses of their links tell.
//!
//! Caches that wake on the same cores need a longer beat than those that each have a machine. Several
//! machines behind one address count as one, which only costs writes a few milliseconds. If one machine has
//! many addresses, the queue that its caches form lengthens the beat instead.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;

/// The open links of one relay, by address.
#[derive(Default)]
pub(crate) struct Machines(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    by_address: HashMap<IpAddr, u64>,
    links: u64,
    /// For each link, the links of its address, summed.
    pairs: u64,
    /// The links from this machine, where there may be any number of other relays' caches, or a proxy.
    local: u64,
}

/// Counts one link for as long as it lasts.
pub(crate) struct Presence(Arc<Machines>, IpAddr);

impl Machines {
    pub(crate) fn enter(self: &Arc<Self>, address: IpAddr) -> Presence {
        let counts = &mut *self.0.lock();
        let here = counts.by_address.entry(address).or_default();
        counts.pairs += 2 * *here + 1;
        *here += 1;
        counts.links += 1;
        counts.local += u64::from(address.is_loopback());
        Presence(Arc::clone(self), address)
    }

    /// The links on the average link's machine, unless most links say nothing of their machines.
    pub(crate) fn neighbours(&self) -> Option<u32> {
        let counts = self.0.lock();
        (2 * counts.local < counts.links).then(|| (counts.pairs / counts.links) as u32)
    }
}

impl Drop for Presence {
    fn drop(&mut self) {
        let counts = &mut *self.0.0.lock();
        let left = counts.by_address.remove(&self.1).expect("the link was counted") - 1;
        counts.by_address.extend((left > 0).then_some((self.1, left)));
        counts.pairs -= 2 * left + 1;
        counts.links -= 1;
        counts.local -= u64::from(self.1.is_loopback());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_are_neighbours_if_they_share_an_address_and_local_ones_tell_nothing() {
        let machines = Arc::new(Machines::default());
        let enter = |address: [u8; 4]| machines.enter(address.into());
        let apart = Vec::from_iter((1..=10).map(|host| enter([192, 0, 2, host])));
        assert_eq!(machines.neighbours(), Some(1));
        let together = Vec::from_iter((0..90).map(|_| enter([192, 0, 2, 99])));
        assert_eq!(machines.neighbours(), Some(81));
        drop(together);
        assert_eq!(machines.neighbours(), Some(1));
        let _local = Vec::from_iter((0..10).map(|_| enter([127, 0, 0, 1])));
        assert_eq!(machines.neighbours(), None);
        drop(apart);
        assert_eq!(machines.0.lock().by_address.len(), 1);
    }
}
