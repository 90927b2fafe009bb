//! What workers see of one incarnation.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use inforce_index::machine::HostAnchor;
use inforce_protocol::witness::Warrant;
use inforce_protocol::{Incarnation, Moment};

use super::proofs::Table;
use crate::env::Env;
use crate::judge::Knowledge;
use crate::log::Entry;

/// A few words of shared memory, which are stored and loaded separately.
#[derive(Clone)]
pub(super) struct Region {
    pub(super) incarnation: Incarnation,
    /// The entry after which the published state was found to be the true one.
    state: RefCell<Rc<Entry>>,
    deadline: Cell<Moment>,
    /// C10: the newest round, and the newest that is confirmed.
    pub(super) round: Cell<u64>,
    pub(super) confirmed: Cell<u64>,
    /// Q6d.
    pub(super) table: RefCell<Table>,
    /// C11.
    pub(super) anchor: Cell<Option<HostAnchor>>,
    /// Q2.
    pub(super) warrant: Cell<Warrant>,
    /// What its cache has heard, and has had the time to act on.
    pub(super) knows: Cell<Knowledge>,
}

impl Region {
    pub(super) fn new(incarnation: Incarnation, state: Rc<Entry>, knows: Knowledge) -> Self {
        Self {
            incarnation,
            state: RefCell::new(state),
            deadline: Cell::new(Moment::ZERO),
            round: Cell::default(),
            confirmed: Cell::default(),
            table: RefCell::default(),
            anchor: Cell::default(),
            warrant: Cell::default(),
            knows: Cell::new(knows),
        }
    }

    /// What a check that begins now must reflect.
    pub(super) fn required<'a>(&self, env: &'a Env) -> Option<&'a Rc<Entry>> {
        env.judge.required(&env.logs[self.state.borrow().history.0], self.knows.get())
    }

    /// Puts every word back to what it was when `copy` was made.
    pub(super) fn revert(&self, copy: &Self) {
        self.publish(copy.state());
        self.deadline.set(copy.deadline());
        self.round.set(copy.round.get());
        self.confirmed.set(copy.confirmed.get());
        self.table.replace(copy.table.borrow().clone());
        self.anchor.set(copy.anchor.get());
        self.warrant.set(copy.warrant.get());
        self.knows.set(copy.knows.get());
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
