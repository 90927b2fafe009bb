//! The stores of a run: their tuples and models, and what those mean, as the documents describe it.
//!
//! A store has a [ward](crate::ward)'s 128 questions: 8 users, 4 permissions and 4 patients. Every
//! model has the same relations, and defines the permissions by [`Formula`]s of its own.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::ward::{ACTIONS, Op, Triple};

/// The teams of a store, and also its units.
pub const GROUPS: u8 = 3;

/// Writing one more retires the oldest.
const MOST_MODELS: usize = 64;

/// A relation, and the kind of user that has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// A user is a member of a team.
    Member,
    /// A team's members are members of another.
    Nested,
    /// A user is on a unit's staff.
    Staff,
    /// A unit has a patient.
    Unit,
    /// A user treats a patient.
    Treats,
    /// A team's members do.
    TeamTreats,
    /// A user is blocked by a patient.
    Blocked,
    /// A team's members are.
    TeamBlocked,
    /// Every user may see a patient: a wildcard, whose user is always number 0.
    Open,
}

/// The kind, the user and the object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tuple(pub Kind, pub u8, pub u8);

/// Who has a permission on a patient.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "relations of a patient, and OpenFGA's operators")]
pub enum Formula {
    Treats,
    Blocked,
    Open,
    StaffFromUnit,
    Or(Box<[Self; 2]>),
    And(Box<[Self; 2]>),
    ButNot(Box<[Self; 2]>),
}

/// One model of a store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Model {
    /// Its number in its store.
    pub number: u32,
    /// Whether it admits [`Kind::TeamTreats`]. If not, those tuples are kept and ignored.
    pub teams_treat: bool,
    /// What each permission means.
    pub permissions: [Formula; ACTIONS as usize],
}

/// An op of the HTTP API that only a store takes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the ops are those of the HTTP API")]
pub enum StoreOp {
    Create,
    Delete,
    WriteModel(Box<Model>),
    RetireModel(u32),
    WriteTuple(Tuple),
    DeleteTuple(Tuple),
}

/// What a check under a model must give.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Answer {
    Allow,
    Deny,
    NoStore,
    NoModel,
}

/// How to read the operators. A wrong reading shows whether a denial put one to the test.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reading {
    Right,
    WithoutExclusion,
    WithoutIntersection,
}

/// Whether a relation lies under an even or an odd number of exclusions. A tombstone counts only
/// where it denies.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Grants,
    Denies,
}

/// A store's name at one position, and its users.
#[derive(Clone, Default)]
pub(crate) struct Store {
    exists: bool,
    /// Those that answer, the newest last.
    models: Vec<Arc<Model>>,
    tuples: BTreeSet<Tuple>,
    /// The tuples that could deny when `revoke_all` took them, unless written or deleted since.
    tombstones: BTreeSet<Tuple>,
    /// The kinds that any model so far has reached through an odd number of exclusions.
    can_deny: BTreeSet<Kind>,
    /// Whether any model so far has followed [`Kind::Unit`].
    follows_units: bool,
    /// A suspension outlasts the store.
    suspended: BTreeSet<u8>,
}

impl Store {
    /// Whether a request with this op may apply. A request is judged by the state before it.
    pub(crate) fn takes(&self, op: &Op) -> bool {
        let Op::Store(op) = op else { return true };
        match op {
            StoreOp::Create => !self.exists,
            StoreOp::Delete | StoreOp::WriteModel(_) | StoreOp::DeleteTuple(_) => self.exists,
            StoreOp::RetireModel(number) => {
                self.models.iter().rev().skip(1).any(|model| model.number == *number)
            }
            StoreOp::WriteTuple(Tuple(kind, ..)) => {
                self.models.last().is_some_and(|it| it.teams_treat || *kind != Kind::TeamTreats)
            }
        }
    }

    /// Whether this is a model that may have to wait until tuples have been indexed for it.
    pub(crate) fn may_need_a_copy(&self, op: &Op) -> bool {
        matches!(op, Op::Store(StoreOp::WriteModel(it)) if !self.follows_units && it.follows_units())
    }

    /// Applies one change.
    pub(crate) fn apply(&mut self, op: &Op) {
        match op {
            Op::Suspend { subject } => _ = self.suspended.insert(*subject),
            Op::Resume { subject } => _ = self.suspended.remove(subject),
            Op::RevokeAll { subject } => {
                let of_users = [Kind::Member, Kind::Staff, Kind::Treats, Kind::Blocked];
                let is_theirs = |it: &Tuple| it.1 == *subject && of_users.contains(&it.0);
                let removed = self.tuples.extract_if(.., is_theirs);
                self.tombstones.extend(removed.filter(|it| self.can_deny.contains(&it.0)));
            }
            Op::Store(StoreOp::Create) => self.exists = true,
            Op::Store(StoreOp::Delete) => {
                *self = Self { suspended: self.suspended.clone(), ..Self::default() };
            }
            Op::Store(StoreOp::WriteModel(model)) => self.add_model(model),
            Op::Store(StoreOp::RetireModel(number)) => {
                self.models.retain(|model| model.number != *number);
            }
            Op::Store(StoreOp::WriteTuple(tuple)) => {
                self.tombstones.remove(tuple);
                self.tuples.insert(*tuple);
            }
            Op::Store(StoreOp::DeleteTuple(tuple)) => {
                self.tombstones.remove(tuple);
                self.tuples.remove(tuple);
            }
            _ => panic!("{op:?} is not for a store"),
        }
    }

    fn add_model(&mut self, model: &Model) {
        for (relation, _) in model.relations().filter(|&(_, denies)| denies) {
            self.can_deny.extend(match relation {
                Formula::Treats if model.teams_treat => {
                    &[Kind::Treats, Kind::TeamTreats, Kind::Member][..]
                }
                Formula::Treats => &[Kind::Treats],
                Formula::Blocked => &[Kind::Blocked, Kind::TeamBlocked, Kind::Member],
                Formula::StaffFromUnit => &[Kind::Staff],
                _ => &[],
            });
        }
        self.follows_units |= model.follows_units();
        self.models.push(Arc::new(model.clone()));
        self.models.drain(..self.models.len().saturating_sub(MOST_MODELS));
    }

    pub(crate) fn newest(&self) -> Option<u32> {
        self.models.last().map(|model| model.number)
    }

    /// The answer under the model with this number, or else under the newest.
    pub(crate) fn answer(&self, pin: Option<u32>, question: Triple, reading: Reading) -> Answer {
        let Some(model) = self.models.iter().rfind(|it| pin.is_none_or(|pin| it.number == pin))
        else {
            return if self.exists { Answer::NoModel } else { Answer::NoStore };
        };
        let formula = &model.permissions[usize::from(question.action())];
        let relates = |relation: &_, side| self.relates(model, relation, side, question);
        let holds = formula.holds(reading, Side::Grants, &relates);
        match holds && !self.suspended.contains(&question.subject()) {
            true => Answer::Allow,
            false => Answer::Deny,
        }
    }

    fn relates(&self, model: &Model, relation: &Formula, side: Side, question: Triple) -> bool {
        let user = question.subject();
        let patient = question.resource();
        let has = |kind, user, object| self.counts(Tuple(kind, user, object), side);
        let by_a_team = |kind| self.teams(user, side).iter().any(|&team| has(kind, team, patient));
        match relation {
            Formula::Treats => {
                has(Kind::Treats, user, patient) || model.teams_treat && by_a_team(Kind::TeamTreats)
            }
            Formula::Blocked => has(Kind::Blocked, user, patient) || by_a_team(Kind::TeamBlocked),
            Formula::Open => has(Kind::Open, 0, patient),
            _ => (0..GROUPS).any(|it| has(Kind::Unit, it, patient) && has(Kind::Staff, user, it)),
        }
    }

    fn counts(&self, tuple: Tuple, side: Side) -> bool {
        self.tuples.contains(&tuple) || side == Side::Denies && self.tombstones.contains(&tuple)
    }

    fn teams(&self, user: u8, side: Side) -> Vec<u8> {
        let own = (0..GROUPS).filter(|&it| self.counts(Tuple(Kind::Member, user, it), side));
        self.above(own.collect())
    }

    /// These teams, and all that they are nested in.
    fn above(&self, mut teams: Vec<u8>) -> Vec<u8> {
        while let Some(&Tuple(.., team)) = self.tuples.iter().find(|&&Tuple(kind, from, team)| {
            kind == Kind::Nested && teams.contains(&from) && !teams.contains(&team)
        }) {
            teams.push(team);
        }
        teams
    }
}

impl Model {
    fn follows_units(&self) -> bool {
        self.relations().any(|(relation, _)| *relation == Formula::StaffFromUnit)
    }

    /// Each mention of a relation, and whether it lies under an odd number of exclusions.
    fn relations(&self) -> impl Iterator<Item = (&Formula, bool)> {
        self.permissions.iter().flat_map(|formula| formula.relations(false))
    }
}

impl Formula {
    fn holds(&self, reading: Reading, side: Side, relates: &impl Fn(&Self, Side) -> bool) -> bool {
        let holds = |operand: &Self| operand.holds(reading, side, relates);
        match self {
            Self::And(both) if reading != Reading::WithoutIntersection => both.iter().all(holds),
            Self::Or(either) | Self::And(either) => either.iter().any(holds),
            Self::ButNot(pair) => {
                let other = if side == Side::Grants { Side::Denies } else { Side::Grants };
                let is_excluded = || pair[1].holds(reading, other, relates);
                holds(&pair[0]) && (reading == Reading::WithoutExclusion || !is_excluded())
            }
            relation => relates(relation, side),
        }
    }

    fn relations(&self, denies: bool) -> Vec<(&Self, bool)> {
        match self {
            Self::Or(pair) | Self::And(pair) | Self::ButNot(pair) => {
                let inverts = matches!(self, Self::ButNot(_));
                [pair[0].relations(denies), pair[1].relations(denies != inverts)].concat()
            }
            relation => vec![(relation, denies)],
        }
    }
}
