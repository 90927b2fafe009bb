//! Turns some of a history's requests into stages, which stay open during the next few steps.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::generate::Generator;
use crate::names::Entity;
use crate::step::{Change, Lifetime, NewTuple, Request, Step};
use crate::world::World;

/// The most steps that come between a stage's first entry and its commit.
const MOST_BETWEEN: u64 = 4;

pub(crate) struct Stager {
    random: StdRng,
    /// The open stage's request, and how many steps are still to come before its commit.
    open: Option<(Request, u64)>,
    /// How many steps the generator has given.
    drawn: usize,
}

impl Stager {
    pub(crate) fn new(seed: u64) -> Self {
        Self { random: StdRng::seed_from_u64(!seed), open: None, drawn: 0 }
    }

    pub(crate) fn step(&mut self, generator: &mut Generator, world: &World) -> Step {
        if self.open.take_if(|(_, left)| *left == 0).is_some() {
            return Step::Commit;
        }
        if let Some((request, left)) = &mut self.open {
            *left -= 1;
            let change = &request.changes[self.random.random_range(0..request.changes.len())];
            if let Some(change) = clash_with(change).filter(|_| self.random.random_bool(0.5)) {
                return Step::Write(Request { changes: vec![change], is_guarded: false });
            }
        }
        self.drawn += 1;
        match generator.step(self.drawn - 1, world) {
            Step::Write(mut request) if self.open.is_none() && can_be_staged(&request) => {
                let more = self.random.random_range(0..5);
                request.changes.extend((0..more).map(|_| generator.change(world)));
                if request.changes.iter().any(names_bound_user) {
                    return Step::Write(request);
                }
                let between = self.random.random_range(0..=MOST_BETWEEN);
                self.open = Some((request.clone(), between));
                Step::Stage { request, between }
            }
            step => step,
        }
    }
}

fn can_be_staged(Request { changes, .. }: &Request) -> bool {
    use Change::{BindGroups, CreateStore, DeleteStore, RetireModel, WriteModel};
    let stands_alone = |it: &Change| {
        matches!(
            it,
            CreateStore(_) | DeleteStore(_) | WriteModel(..) | RetireModel(_) | BindGroups { .. }
        )
    };
    !changes.is_empty() && !changes.iter().any(stands_alone)
}

/// Whether it has a user like `user:group:nurses`, which only a binding can write. The world would not
/// know that to be malformed once the binding had gone.
fn names_bound_user(change: &Change) -> bool {
    let (Change::WriteTuple(NewTuple { tuple, .. }) | Change::DeleteTuple(_, tuple)) = change
    else {
        return false;
    };
    tuple.user.to_string().matches(':').count() > 1
}

/// A change to what `change` reads or writes. Chance alone would rarely find one.
fn clash_with(change: &Change) -> Option<Change> {
    Some(match *change {
        Change::Grant(grant, Lifetime::Permanent) => Change::RevokeAll(grant.subject),
        Change::Grant(grant, _) => Change::Revoke(grant),
        Change::Revoke(grant) if grant.subject.entity != Entity::Stranger => {
            Change::Grant(grant, Lifetime::Permanent)
        }
        Change::Join(link) => Change::Leave(link),
        Change::Leave(link) => Change::Join(link),
        Change::SetParent(link) => Change::UnsetParent(link),
        Change::UnsetParent(link) => Change::SetParent(link),
        Change::Suspend(name) | Change::RevokeAll(name) => Change::Resume(name),
        Change::Resume(name) => Change::Suspend(name),
        Change::WriteTuple(new) if new.condition.is_none() => {
            Change::RevokeAll(new.tuple.user.subject()?)
        }
        Change::WriteTuple(new) => Change::DeleteTuple(new.store, new.tuple),
        // The stranger stands for everybody who has no tuple.
        Change::DeleteTuple(store, tuple) if !tuple.mentions(Entity::Stranger) => {
            Change::WriteTuple(NewTuple {
                store,
                tuple,
                condition: None,
                lifetime: Lifetime::Permanent,
            })
        }
        _ => return None,
    })
}
