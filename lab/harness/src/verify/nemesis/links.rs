//! Faults on links. Those of two lanes may overlap, and healing one must leave the other in place.

use std::time::Duration;

use inforce_faults::{Flow, Network};
use parking_lot::Mutex;

/// What happens to the bytes between some members and others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LinkFault {
    Cut,
    /// They are not heard, but hear.
    Mute,
    /// They are heard, but hear nothing.
    Deaf,
    Slow(Duration),
    /// They hear only this many bytes of each connection.
    Choked(usize),
    /// Cut, and they learn so as soon as they dial.
    Refused,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) struct Partition {
    pub(super) victims: Vec<String>,
    pub(super) others: Vec<String>,
    pub(super) fault: LinkFault,
}

impl Partition {
    fn flow(&self, sender: &str, receiver: &str) -> Flow {
        let among = |names: &[String], name| names.iter().any(|it| it == name);
        let outward = among(&self.victims, sender) && among(&self.others, receiver);
        let inward = among(&self.others, sender) && among(&self.victims, receiver);
        match self.fault {
            LinkFault::Cut | LinkFault::Mute if outward => Flow::Cut,
            LinkFault::Cut | LinkFault::Deaf if inward => Flow::Cut,
            LinkFault::Slow(delay) if outward || inward => Flow::Delayed(delay),
            LinkFault::Choked(bytes) if inward => Flow::Choked(bytes),
            LinkFault::Refused if outward || inward => Flow::Refused,
            _ => Flow::Open,
        }
    }
}

pub(super) struct Links<'a> {
    network: &'a Network,
    partitions: Mutex<Vec<Partition>>,
    /// Held to harm a site, and by whoever relies on that not happening.
    pub(super) sites: tokio::sync::Mutex<()>,
}

impl<'a> Links<'a> {
    pub(super) fn new(network: &'a Network) -> Self {
        Self { network, partitions: Mutex::default(), sites: Default::default() }
    }

    pub(super) fn raise(&self, partition: &Partition) {
        self.partitions.lock().push(partition.clone());
        self.update(partition);
    }

    pub(super) fn lift(&self, partition: &Partition) {
        // Only one: another lane may have raised an equal one.
        self.partitions.lock().extract_if(.., |it| it == partition).next();
        self.update(partition);
    }

    /// Sets each link that `changed` touches to the worst flow that any partition gives it.
    fn update(&self, changed: &Partition) {
        let partitions = self.partitions.lock();
        for victim in &changed.victims {
            let others = changed.others.iter().filter(|other| self.network.joins(victim, other));
            let others = Vec::from_iter(others);
            assert!(!others.is_empty(), "no link of {victim} to {:?} is proxied", changed.others);
            for other in others {
                for (sender, receiver) in [(victim, other), (other, victim)] {
                    let flows = partitions.iter().map(|it| it.flow(sender, receiver));
                    self.network.set(sender, receiver, flows.max().unwrap_or_default());
                }
            }
        }
    }
}
