//! What workers see of one incarnation.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use inforce_protocol::{Incarnation, Moment};

use crate::env::Env;
use crate::judge::Knowledge;
use crate::log::Entry;

/// Two words of shared memory, which are stored and loaded separately.
pub(super) struct Region {
    pub(super) incarnation: Incarnation,
    /// The entry after which the published state was found to be the true one.
    state: RefCell<Rc<Entry>>,
    deadline: Cell<Moment>,
    /// What its cache has heard, and has had the time to act on.
    pub(super) knows: Cell<Knowledge>,
}

impl Region {
    pub(super) fn new(incarnation: Incarnation, state: Rc<Entry>, knows: Knowledge) -> Self {
        Self {
            incarnation,
            state: RefCell::new(state),
            deadline: Cell::new(Moment::ZERO),
            knows: Cell::new(knows),
        }
    }

    /// What a check that begins now must reflect.
    pub(super) fn required<'a>(&self, env: &'a Env) -> Option<&'a Rc<Entry>> {
        env.judge.required(&env.logs[self.state.borrow().history.0], self.knows.get())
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
