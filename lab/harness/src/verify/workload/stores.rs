//! Generates the changes to stores from a seed: tuples at any time, and models one after another.

use inforce_checker::{
    store::{Formula, GROUPS, Kind, Model, StoreOp, Tuple},
    ward::{Op, RESOURCES, SUBJECTS, Ward},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

/// A store holds about half this many tuples, which leaves both answers common.
const CROWDED: usize = 70;
/// A store has at most this many models that answer.
const MOST_MODELS: usize = 4;
/// One change to a store's models in this many deletes the store instead.
const DELETE_EVERY: u32 = 40;

/// Writes and deletes tuples, whatever has become of their stores and models meanwhile.
pub(crate) struct Tuples {
    random: StdRng,
    /// For each store, the ops that undo what it probably holds.
    undo: Vec<Vec<Op>>,
}

impl Tuples {
    pub(crate) fn new(seed: u64, stores: u8) -> Self {
        Self { random: StdRng::seed_from_u64(!seed), undo: vec![Vec::new(); stores.into()] }
    }

    /// The changes of one request. A long one spans stores.
    pub(crate) fn changes(&mut self) -> Vec<(Ward, Op)> {
        let stores = [0; 2].map(|_| self.random.random_range(0..self.undo.len() as u8));
        let size = if self.random.random() { 1 } else { self.random.random_range(2..8) };
        (0..size).map(|nth| (Ward::store(stores[nth / 5]), self.op(stores[nth / 5]))).collect()
    }

    fn op(&mut self, store: u8) -> Op {
        let Self { random, undo } = self;
        let undo = &mut undo[usize::from(store)];
        if random.random_range(0..CROWDED) < undo.len() {
            return undo.swap_remove(random.random_range(0..undo.len()));
        }
        let subject = random.random_range(0..SUBJECTS);
        let (op, undone) = match random.random_range(0..100) {
            0..4 => return Op::RevokeAll { subject },
            4..6 => (Op::Suspend { subject }, Op::Resume { subject }),
            _ => {
                let tuple = tuple(random, subject);
                (Op::Store(StoreOp::WriteTuple(tuple)), Op::Store(StoreOp::DeleteTuple(tuple)))
            }
        };
        undo.push(undone);
        op
    }
}

fn tuple(random: &mut StdRng, user: u8) -> Tuple {
    let group = random.random_range(0..GROUPS);
    let patient = random.random_range(0..RESOURCES);
    match random.random_range(0..100) {
        0..14 => Tuple(Kind::Member, user, group),
        14..18 => Tuple(Kind::Nested, group, (group + random.random_range(1..GROUPS)) % GROUPS),
        18..38 => Tuple(Kind::Staff, user, group),
        38..52 => Tuple(Kind::Unit, group, patient),
        52..76 => Tuple(Kind::Treats, user, patient),
        76..81 => Tuple(Kind::TeamTreats, group, patient),
        81..93 => Tuple(Kind::Blocked, user, patient),
        93..96 => Tuple(Kind::TeamBlocked, group, patient),
        _ => Tuple(Kind::Open, 0, patient),
    }
}

/// The life of one store: it is created, gains and retires models, is deleted, and begins again.
pub(crate) struct Lifecycle {
    random: StdRng,
    /// The numbers of the models that answer, the newest last. None while there is no store.
    models: Option<Vec<u32>>,
    written: u32,
}

impl Lifecycle {
    pub(crate) fn new(seed: u64, store: u8) -> Self {
        let random = StdRng::seed_from_u64(!seed ^ (u64::from(store) + 1) << 32);
        Self { random, models: None, written: 0 }
    }

    /// The next change, given that all earlier ones have applied.
    pub(crate) fn next(&mut self) -> StoreOp {
        let Self { random, models: state, written } = self;
        let Some(models) = state else {
            *state = Some(Vec::new());
            return StoreOp::Create;
        };
        if models.len() > 1 && random.random_ratio(1, DELETE_EVERY) {
            *state = None;
            return StoreOp::Delete;
        }
        if models.len() > random.random_range(1..MOST_MODELS) {
            return StoreOp::RetireModel(models.remove(random.random_range(0..models.len() - 1)));
        }
        // A store's first model follows no units, so that a later one must wait for their copy.
        let follows = !models.is_empty();
        *written += 1;
        models.push(*written);
        let permissions = std::array::from_fn(|_| permission(random, follows));
        let teams_treat = random.random_ratio(3, 4);
        StoreOp::WriteModel(Box::new(Model { number: *written, teams_treat, permissions }))
    }
}

/// Only blocks ever deny, so that `revoke_all` has tuples to remove as well as tombstones to leave.
fn permission(random: &mut StdRng, follows: bool) -> Formula {
    let relations = [Formula::Treats, Formula::Open, Formula::StaffFromUnit];
    let other = if follows { random.random_range(1..3) } else { 1 };
    let pair = Box::new([relations[0].clone(), relations[other].clone()]);
    let base = match random.random_range(0..5) {
        0 => relations[other].clone(),
        1 | 2 => Formula::Or(pair),
        _ => Formula::And(pair),
    };
    let excluded = match random.random_range(0..6) {
        0 | 1 => return base,
        2 => Formula::ButNot(Box::new([Formula::Blocked, Formula::Treats])),
        _ => Formula::Blocked,
    };
    Formula::ButNot(Box::new([base, excluded]))
}
