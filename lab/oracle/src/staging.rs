//! Turns some of a history's requests into stages, which stay open during the next few steps.

use std::ops::Range;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use strum::{IntoStaticStr, VariantNames};

use crate::foundings::REFOUNDED;
use crate::generate::Generator;
use crate::names::Entity;
use crate::step::{Change, Lifetime, NewTuple, Request, Step, Trouble, WAIT_MINUTES};
use crate::world::World;
use crate::{Coverage, FIRST_SCOPED_SEED, FIRST_STAGED_SEED};

/// The most steps that come between a stage's first entry and its commit.
const MOST_BETWEEN: u64 = 4;

/// The seeds of the histories whose stages mostly meet what is rare in others: expiries, restarts,
/// models, unbindings, and each [`Trouble`]. Those of the second range have scopes.
pub const TROUBLED: [Range<u64>; 2] = [
    FIRST_STAGED_SEED / 4 * 5..FIRST_STAGED_SEED / 2 * 3,
    FIRST_SCOPED_SEED / 2 * 3..2 * FIRST_SCOPED_SEED,
];

/// What those histories are to meet inside a stage.
#[derive(Clone, Copy, Debug, IntoStaticStr, VariantNames)]
#[strum(serialize_all = "snake_case", prefix = "in a stage: ")]
pub(crate) enum SeenTroubled {
    Wait,
    Restart,
    Model,
    Binding,
    Unbinding,
    Dismissal,
    OwnFactsExpired,
    OneEntryAfterAll,
}

impl SeenTroubled {
    pub(crate) fn of(step: &Step) -> Option<Self> {
        Some(match step {
            Step::Wait => Self::Wait,
            Step::Restart => Self::Restart,
            Step::Write(request) => match request.changes[..] {
                [Change::WriteModel(..)] => Self::Model,
                [Change::BindGroups { is_bound: true, .. }] => Self::Binding,
                [Change::BindGroups { is_bound: false, .. }] => Self::Unbinding,
                _ => return None,
            },
            _ => return None,
        })
    }
}

impl Coverage {
    /// What troubled stages are to meet, and never did.
    pub fn missing_of_troubles(&self) -> Vec<&'static str> {
        self.missing_of(SeenTroubled::VARIANTS.to_vec())
    }
}

pub(crate) struct Stager {
    random: StdRng,
    /// The open stage's request, and how many steps are still to come before its commit.
    open: Option<(Request, u64)>,
    /// How many steps the generator has given.
    drawn: usize,
    is_troubled: bool,
}

impl Stager {
    pub(crate) fn new(seed: u64) -> Self {
        let is_troubled = TROUBLED.iter().chain(&REFOUNDED).any(|it| it.contains(&seed));
        Self { random: StdRng::seed_from_u64(!seed), open: None, drawn: 0, is_troubled }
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
        if self.open.is_some() && self.is_troubled && self.random.random_bool(0.7) {
            return self.upset(generator, world);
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
                let trouble = self.trouble(&mut request);
                self.open = Some((request.clone(), between));
                Step::Stage { request, between, trouble }
            }
            step => step,
        }
    }

    /// A step that changes much of what an open stage rests on.
    fn upset(&mut self, generator: &mut Generator, world: &World) -> Step {
        let bound = world.stores.iter().find(|it| it.1.is_bound).map(|it| *it.0);
        let change = match (self.random.random_range(0..6), bound) {
            (0 | 1, _) => return Step::Wait,
            (2, _) => return Step::Restart,
            (3, Some(store)) => Change::BindGroups { store, is_bound: false },
            _ => generator.store_change(world),
        };
        Step::Write(Request { changes: vec![change], is_guarded: false })
    }

    fn trouble(&mut self, request: &mut Request) -> Trouble {
        if !self.is_troubled {
            return Trouble::None;
        }
        for change in &mut request.changes {
            if let Change::Grant(_, lifetime) | Change::WriteTuple(NewTuple { lifetime, .. }) =
                change
                && self.random.random_bool(0.4)
            {
                *lifetime = Lifetime::Minutes(WAIT_MINUTES / 2);
            }
        }
        match self.random.random_range(0..6) {
            0 => Trouble::Dismissal,
            1 | 2 => Trouble::FewPlans(self.random.random_range(1..3)),
            _ => Trouble::Lapses,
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
