//! What workers see of one incarnation.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use inforce_protocol::{Incarnation, Moment};

use crate::log::Entry;

/// Two words of shared memory, which are stored and loaded separately.
pub(super) struct Region {
    pub(super) incarnation: Incarnation,
    /// The entry after which the published state was found to be the true one.
    state: RefCell<Rc<Entry>>,
    deadline: Cell<Moment>,
}

impl Region {
    pub(super) fn new(incarnation: Incarnation, state: Rc<Entry>) -> Self {
        Self { incarnation, state: RefCell::new(state), deadline: Cell::new(Moment::ZERO) }
    }

    pub(super) fn state(&self) -> Rc<Entry> {
        self.state.borrow().clone()
    }

    pub(super) fn publish(&self, state: Rc<Entry>) {
        self.state.replace(state);
    }

    pub(super) fn deadline(&self) -> Moment {
        self.deadline.get()
    }

    pub(super) fn set_deadline(&self, deadline: Moment) {
        self.deadline.set(deadline);
    }
}
