//! Draws the next step at random. Removals mostly aim at what is there, and writes at what fits.

mod models;

use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use strum::VariantArray;

use crate::model::{Key, Label, UserKind};
use crate::names::{
    Action, Entity, GROUPS, Grant, Link, Name, PEOPLE, RESOURCES, Relation, SUBJECTS, StoreName,
    Tuple, Type, User,
};
use crate::step::{
    Change, Emergency, Lifetime, NewTuple, Provision, Request, Shift, Step, WAIT_MINUTES,
};
use crate::world::{Check, HOUR, World};
use crate::{FIRST_SCOPED_SEED, FIRST_STAGED_SEED};

/// The seeds of the histories that bind many stores: plain ones, staged ones, and ones with scopes.
pub const MANY_BINDINGS: [Range<u64>; 3] = [
    FIRST_STAGED_SEED / 2..FIRST_STAGED_SEED,
    FIRST_STAGED_SEED / 2 * 3..FIRST_SCOPED_SEED,
    2 * FIRST_SCOPED_SEED..3 * FIRST_SCOPED_SEED,
];

pub(crate) struct Generator {
    random: StdRng,
    /// Steps that have to come next, since chance would rarely put them in a row.
    planned: Vec<Step>,
    /// Whether the history starts by binding every store there is. Otherwise it uses only two.
    binds_many: bool,
}

impl Generator {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            random: StdRng::seed_from_u64(seed),
            planned: Vec::new(),
            binds_many: MANY_BINDINGS.iter().any(|it| it.contains(&seed)),
        }
    }

    /// The `nth` step of a history. The first few furnish the world.
    pub(crate) fn step(&mut self, nth: usize, world: &World) -> Step {
        let store = StoreName::Hospital;
        let changes = match nth {
            0 => vec![Change::CreateStore(store)],
            1 => vec![Change::WriteModel(store, self.model())],
            2 => vec![Change::BindGroups { store, is_bound: self.chance(0.6) }],
            3..6 => return Step::Provision(Provision::Create(self.provisionable())),
            6 => (0..14).map(|_| self.directory_addition()).collect(),
            7 => self.furniture(store, world),
            _ if self.binds_many
                && let Some(&store) = StoreName::VARIANTS.get(nth / 4 - 1) =>
            {
                match nth % 4 {
                    0 => vec![Change::CreateStore(store)],
                    1 => vec![Change::WriteModel(store, self.model())],
                    2 => vec![Change::BindGroups { store, is_bound: true }],
                    _ => self.furniture(store, world),
                }
            }
            _ => return self.planned.pop().unwrap_or_else(|| self.any_step(world)),
        };
        Step::Write(Request { changes, is_guarded: false })
    }

    /// How many steps furnish the stores after the first.
    pub(crate) fn extra_steps(&self) -> usize {
        if self.binds_many { 4 * (StoreName::VARIANTS.len() - 1) } else { 0 }
    }

    fn furniture(&mut self, store: StoreName, world: &World) -> Vec<Change> {
        (0..24).filter_map(|_| self.fitting_tuple(store, world)).map(Change::WriteTuple).collect()
    }

    fn any_store(&mut self) -> StoreName {
        let all = StoreName::VARIANTS;
        self.pick(if self.binds_many { all } else { &all[..2] }.iter().copied())
    }

    /// A seed for the questions that are asked after a step.
    pub(crate) fn salt(&mut self) -> u64 {
        self.random.random()
    }

    fn any_step(&mut self, world: &World) -> Step {
        let changes = match self.random.random_range(0..100) {
            0..32 => vec![self.change(world)],
            32 => return self.offboard_and_bury(world),
            33..36 => {
                let name = self.lockable();
                self.planned.push(Step::Write(Request {
                    changes: vec![Change::Resume(name)],
                    is_guarded: false,
                }));
                vec![Change::Suspend(name)]
            }
            36..50 => (0..self.random.random_range(2..5)).map(|_| self.change(world)).collect(),
            50..60 => vec![self.store_change(world)],
            60..84 => return Step::Provision(self.provision(world)),
            84..87 => return Step::WriteUnlessThere(self.duplicate(world)),
            87..93 => return self.break_glass(world),
            93..96 => return Step::Wait,
            96 => return Step::Restart,
            97 => return Step::Namesake(self.store(world)),
            _ => return Step::Reimport(self.store(world)),
        };
        Step::Write(Request { changes, is_guarded: self.chance(0.2) })
    }

    pub(crate) fn change(&mut self, world: &World) -> Change {
        match self.random.random_range(0..20) {
            0..3 => self.directory_addition(),
            3..5 => {
                let fresh = self.grant();
                Change::Revoke(self.mostly(world.grants.keys().copied(), fresh))
            }
            5..7 => {
                let fresh = self.membership();
                let ordinary =
                    world.memberships.iter().filter(|it| it.above.entity.kind() != Type::Scim);
                Change::Leave(self.mostly(ordinary.copied(), fresh))
            }
            7 => {
                let fresh = self.parenthood();
                Change::UnsetParent(self.mostly(world.parents.iter().copied(), fresh))
            }
            8..10 => Change::Suspend(self.lockable()),
            10..12 => {
                let fresh = self.lockable();
                let suspended = world.suspended.iter().filter(|it| it.entity.kind() != Type::Scim);
                let entity = self.mostly(suspended.copied(), fresh).entity;
                Change::Resume(Name { entity, is_typed: self.chance(0.5) })
            }
            12..14 => Change::RevokeAll(self.lockable()),
            14..17 => Change::WriteTuple(self.new_tuple(world)),
            17 if let Some(change) = self.revocation_of_check(world) => change,
            _ => {
                let NewTuple { store, tuple, .. } = self.duplicate(world);
                Change::DeleteTuple(store, tuple)
            }
        }
    }

    /// An administrator often revokes what the application checks, though no tuple says that.
    fn revocation_of_check(&mut self, world: &World) -> Option<Change> {
        let deletions = world.allowed().into_iter().filter_map(|check| match check {
            Check::Tuple(venue, tuple) if tuple.relation == Relation::Reader => {
                Some(Change::DeleteTuple(venue.store, tuple))
            }
            _ => None,
        });
        deletions.choose(&mut self.random)
    }

    fn directory_addition(&mut self) -> Change {
        match self.random.random_range(0..14) {
            0..5 => Change::Grant(self.grant(), self.lifetime()),
            5..11 => Change::Join(self.membership()),
            11 => Change::SetParent(self.parenthood()),
            12 => {
                let actions = Action::VARIANTS
                    .iter()
                    .copied()
                    .filter(|_| self.random.random_bool(0.4))
                    .collect();
                Change::DefineRole {
                    role: self.pick([Action::Nurse, Action::Nurse, Action::Reader]),
                    actions,
                }
            }
            _ => Change::Join(Link {
                below: self.pick(GROUPS).plain(),
                above: Entity::Adoptable.plain(),
            }),
        }
    }

    pub(crate) fn store_change(&mut self, world: &World) -> Change {
        let store = self.store(world);
        match self.random.random_range(0..12) {
            0..2 => Change::CreateStore(self.any_store()),
            2 if self.chance(0.5) => Change::DeleteStore(store),
            2..8 => Change::WriteModel(store, self.model()),
            8 => Change::RetireModel(store),
            _ => {
                let was_bound = world.stores.get(&store).is_some_and(|it| it.is_bound);
                Change::BindGroups { store, is_bound: was_bound == self.chance(0.1) }
            }
        }
    }

    fn provision(&mut self, world: &World) -> Provision {
        let mut known = |kind| {
            let fresh = self.someone(kind);
            self.mostly(world.provisioned.iter().copied().filter(|it| it.kind() == kind), fresh)
        };
        let person = known(Type::User);
        let group = known(Type::Group);
        let either = self.pick([person, group]);
        let others =
            Entity::all_of(either.kind()).filter(|&it| it != either && it != Entity::Stranger);
        let unknown = others.clone().filter(|it| !world.provisioned.contains(it));
        let other = self.pick(others);
        let new = self.mostly(unknown, other);
        let link = Link { below: if either == group { other } else { person }, above: group };
        match self.random.random_range(0..16) {
            0..4 => Provision::Create(new),
            4..7 => Provision::Delete(either),
            7..10 => Provision::Rename { old: either, new },
            10 => Provision::Activate(person),
            11 => Provision::Deactivate(person),
            12..14 => Provision::AddMember(link),
            _ => Provision::RemoveMember(self.mostly(world.listed.iter().copied(), link)),
        }
    }

    /// Mostly the person is given the right first.
    fn break_glass(&mut self, world: &World) -> Step {
        let resource = self.pick(RESOURCES.into_iter().chain([Entity::Patient17.typed(); 4]));
        let store = (resource.is_typed && self.chance(0.5)).then(|| self.store(world));
        let via = if resource.is_typed {
            self.pick([Relation::Reader, Relation::Treats])
        } else {
            Relation::Reader
        };
        let emergency = Emergency { person: self.pick(PEOPLE), resource, store, via };
        if self.chance(0.2) {
            return Step::BreakGlass(emergency);
        }
        self.planned.push(Step::BreakGlass(emergency));
        let changes = vec![Change::Grant(emergency.right(), Lifetime::Permanent)];
        Step::Write(Request { changes, is_guarded: false })
    }

    /// Whoever is offboarded mostly has a tuple of the tombstone's kind.
    fn offboard_and_bury(&mut self, world: &World) -> Step {
        let new = NewTuple { lifetime: Lifetime::Permanent, ..self.new_tuple(world) };
        let there = world.stores.get(&new.store).into_iter().flat_map(|it| it.tuples.keys());
        let alike = there.filter(|it| Label::of(**it) == Label::of(new.tuple));
        let anybody = self.lockable();
        Step::OffboardAndBury(self.mostly(alike.filter_map(|it| it.user.subject()), anybody), new)
    }

    /// A tuple that a store mostly has already, with other terms.
    fn duplicate(&mut self, world: &World) -> NewTuple {
        let new = self.new_tuple(world);
        let there = world.stores.get(&new.store).into_iter().flat_map(|it| it.tuples.keys());
        let tuple = self.mostly(there.copied(), new.tuple);
        NewTuple { tuple, lifetime: Lifetime::Permanent, ..new }
    }

    fn new_tuple(&mut self, world: &World) -> NewTuple {
        let store = self.store(world);
        let fitting = self.fitting_tuple(store, world).filter(|_| self.random.random_bool(0.85));
        fitting.unwrap_or_else(|| {
            let user = self.pick(User::all().filter(|&it| it != User::One(Entity::Stranger)));
            let relation = self.pick([Relation::Member, Relation::Reader, Relation::Blocked]);
            let kind = if relation == Relation::Member { Type::Group } else { Type::Patient };
            let tuple = Tuple { user, relation, object: self.someone(kind) };
            NewTuple { store, tuple, condition: None, lifetime: Lifetime::Permanent }
        })
    }

    /// A tuple of a kind that the newest model admits.
    fn fitting_tuple(&mut self, name: StoreName, world: &World) -> Option<NewTuple> {
        let store = world.stores.get(&name)?;
        let model = store.models.last()?;
        let open = model.definitions.iter().filter(|it| !store.is_bound || *it.0 != Key::BOUND);
        let admissions = open.flat_map(|(key, it)| it.admits.iter().map(move |it| (key, it)));
        let (key, admission) = self.pick(admissions);
        let user = match admission.user {
            UserKind::One(kind) => User::One(self.someone(kind)),
            UserKind::Members(kind) => User::Members(self.someone(kind)),
            UserKind::Everybody => User::Everybody,
        };
        let tuple = Tuple { user, relation: key.relation, object: self.someone(key.kind) };
        let until = self.pick([None, Some(HOUR - 4), Some(HOUR + 4), Some(HOUR + 4)]);
        let condition = admission.is_conditional.then_some(Shift { until });
        let new = NewTuple { store: name, tuple, condition, lifetime: self.lifetime() };
        (user.entity() != Some(tuple.object)).then_some(new)
    }

    fn grant(&mut self) -> Grant {
        let action = self.pick(Action::VARIANTS.iter().copied());
        Grant { subject: self.pick(SUBJECTS), action, resource: self.pick(RESOURCES) }
    }

    fn membership(&mut self) -> Link {
        let odd = self.pick([Entity::Night.plain(), Entity::Nurses.typed()]);
        let above = self.mostly(GROUPS.map(Entity::plain), odd);
        Link { below: self.pick(SUBJECTS.into_iter().filter(|&it| it != above)), above }
    }

    fn parenthood(&mut self) -> Link {
        let odd = self.pick(RESOURCES);
        let above = self.mostly([Entity::Ward.plain()], odd);
        Link { below: self.pick(RESOURCES.into_iter().filter(|&it| it != above)), above }
    }

    fn lockable(&mut self) -> Name {
        let kind = self.pick([
            Type::User,
            Type::User,
            Type::User,
            Type::Group,
            Type::Group,
            Type::Team,
            Type::Ward,
        ]);
        Name { entity: self.someone(kind), is_typed: self.chance(0.4) }
    }

    fn provisionable(&mut self) -> Entity {
        self.pick(PEOPLE.into_iter().chain(GROUPS))
    }

    fn someone(&mut self, kind: Type) -> Entity {
        self.pick(Entity::all_of(kind).filter(|&it| it != Entity::Stranger))
    }

    fn store(&mut self, world: &World) -> StoreName {
        let any = self.any_store();
        self.mostly(world.stores.keys().copied(), any)
    }

    fn lifetime(&mut self) -> Lifetime {
        match self.random.random_range(0..30) {
            0 => Lifetime::Minutes(-1),
            1..4 => Lifetime::Minutes(WAIT_MINUTES / 2),
            4..6 => Lifetime::Minutes(WAIT_MINUTES * 3 / 2),
            _ => Lifetime::Permanent,
        }
    }

    /// One of the `likely`, or now and then, and if there is none, the `other`.
    fn mostly<T>(&mut self, likely: impl IntoIterator<Item = T>, other: T) -> T {
        likely.into_iter().choose(&mut self.random).filter(|_| self.chance(0.85)).unwrap_or(other)
    }

    fn pick<T>(&mut self, among: impl IntoIterator<Item = T>) -> T {
        among.into_iter().choose(&mut self.random).expect("there is a choice")
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }
}
