//! Whether the node is in touch with its fleet. One that hears few of its servers is more likely
//! cut off than they are, and what it has missed of them says nothing against them.

use std::collections::HashSet;

use foldhash::fast::FixedState;

use crate::policy::tuning::{RECONNECTED_WITHIN, Scale, UNHEARD};
use crate::{CacheName, Moment};

/// When a cache on `server` was last heard.
pub(super) struct Heard<'a> {
    pub(super) server: &'a CacheName,
    pub(super) at: Moment,
    pub(super) scale: Scale,
}

/// Remembers that the node was cut off, for as long as its links may take to come back.
#[derive(Debug, Default)]
pub(super) struct Contact {
    regained_at: Moment,
}

impl Contact {
    pub(super) fn survey<'a>(
        &mut self,
        now: Moment,
        caches: impl Iterator<Item = Heard<'a>> + Clone,
    ) {
        let heard = caches.clone().filter(|it| now.since(it.at) < UNHEARD.at(it.scale));
        // Counting caches is far cheaper than counting servers, and nearly always settles it.
        if 2 * heard.clone().count() < caches.clone().count()
            && 2 * servers(heard) < servers(caches)
        {
            self.regained_at = now + RECONNECTED_WITHIN;
        }
    }

    pub(super) fn is_sound(&self, now: Moment) -> bool {
        now >= self.regained_at
    }
}

/// Each server counts once, however many incarnations it has run or left behind.
fn servers<'a>(caches: impl Iterator<Item = Heard<'a>>) -> usize {
    caches.map(|it| it.server).collect::<HashSet<_, FixedState>>().len()
}
