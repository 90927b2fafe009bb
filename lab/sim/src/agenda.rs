//! What is going to happen, in order.

use std::collections::BTreeMap;

use crate::clock::Time;
use crate::event::Event;

/// Events by their time. Those at one time keep the order in which they were added.
#[derive(Default)]
pub(crate) struct Agenda {
    events: BTreeMap<(Time, u64), Box<Event>>,
    added: u64,
}

impl Agenda {
    pub(crate) fn add(&mut self, at: Time, event: Event) {
        self.added += 1;
        self.events.insert((at, self.added), Box::new(event));
    }

    pub(crate) fn len(&self) -> usize {
        self.events.len()
    }

    /// Takes the next event, unless it is after `limit`.
    pub(crate) fn take_by(&mut self, limit: Time) -> Option<(Time, Event)> {
        let next = self.events.first_entry().filter(|next| next.key().0 <= limit)?;
        Some((next.key().0, *next.remove()))
    }
}
