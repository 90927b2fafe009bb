//! Faults on links. Those of two lanes may overlap, and healing one must leave the other in place.

use std::time::Duration;

use inforce_local::{Flow, Network};
use parking_lot::Mutex;

/// What happens to the bytes between some members and others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trouble {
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
pub(super) struct Obstacle {
    pub(super) victims: Vec<String>,
    pub(super) others: Vec<String>,
    pub(super) trouble: Trouble,
}

impl Obstacle {
    fn flow(&self, sender: &str, receiver: &str) -> Flow {
        let among = |names: &[String], name| names.iter().any(|it| it == name);
        let outward = among(&self.victims, sender) && among(&self.others, receiver);
        let inward = among(&self.others, sender) && among(&self.victims, receiver);
        match self.trouble {
            Trouble::Cut | Trouble::Mute if outward => Flow::Cut,
            Trouble::Cut | Trouble::Deaf if inward => Flow::Cut,
            Trouble::Slow(delay) if outward || inward => Flow::Delayed(delay),
            Trouble::Choked(bytes) if inward => Flow::Choked(bytes),
            Trouble::Refused if outward || inward => Flow::Refused,
            _ => Flow::Open,
        }
    }
}

pub(super) struct Links<'a> {
    network: &'a Network,
    obstacles: Mutex<Vec<Obstacle>>,
}

impl<'a> Links<'a> {
    pub(super) fn new(network: &'a Network) -> Self {
        Self { network, obstacles: Mutex::default() }
    }

    pub(super) fn raise(&self, obstacle: &Obstacle) {
        self.obstacles.lock().push(obstacle.clone());
        self.update(obstacle);
    }

    pub(super) fn lift(&self, obstacle: &Obstacle) {
        // Only one: another lane may have raised its twin.
        self.obstacles.lock().extract_if(.., |it| it == obstacle).next();
        self.update(obstacle);
    }

    /// Sets each link that `changed` touches to the worst flow that any obstacle gives it.
    fn update(&self, changed: &Obstacle) {
        let obstacles = self.obstacles.lock();
        for victim in &changed.victims {
            for other in changed.others.iter().filter(|&other| other != victim) {
                for (sender, receiver) in [(victim, other), (other, victim)] {
                    let flows = obstacles.iter().map(|it| it.flow(sender, receiver));
                    self.network.set(sender, receiver, flows.max().unwrap_or_default());
                }
            }
        }
    }
}
