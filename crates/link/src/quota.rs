//! How many links a listener keeps, for each member and in all.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Identity, Purpose};

/// Counts the open links. One over the limit is refused, so those that work go on working.
#[derive(Debug)]
pub(crate) struct Quota {
    each: usize,
    in_all: usize,
    open: Mutex<Open>,
}

#[derive(Debug, Default)]
struct Open {
    each: HashMap<(Identity, Purpose), usize>,
    in_all: usize,
}

/// One link's part of the quota, which is given back when this is dropped.
#[derive(Debug)]
pub(crate) struct Slot(Arc<Quota>, (Identity, Purpose));

impl Quota {
    pub(crate) fn new(each: usize, in_all: usize) -> Arc<Self> {
        Arc::new(Self { each, in_all, open: Mutex::default() })
    }

    /// Nodes are few and trusted, and caches must not crowd them out, so they have no limit.
    /// A whole site hangs on a relay, so that has only its own.
    pub(crate) fn take(self: &Arc<Self>, member: &Identity, purpose: Purpose) -> Option<Slot> {
        let mut open = self.open.lock();
        let key = (member.clone(), purpose);
        let held = open.each.get(&key).copied().unwrap_or(0);
        let is_full = open.in_all >= self.in_all && member.site().is_none();
        if (held >= self.each || is_full) && !matches!(member, Identity::Node(_)) {
            return None;
        }
        open.each.insert(key.clone(), held + 1);
        open.in_all += 1;
        Some(Slot(Arc::clone(self), key))
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut open = self.0.open.lock();
        open.in_all -= 1;
        match open.each.get_mut(&self.1) {
            Some(held @ 2..) => *held -= 1,
            _ => drop(open.each.remove(&self.1)),
        }
    }
}
