//! Spells the checker's stores, tuples and models as the API does.

use inforce_api::{Change, ModelJson, Name, Ulid};
use inforce_checker::{
    store::{Formula, Kind, Model, StoreOp, Tuple},
    ward::{ACTIONS, Op, Triple},
};

use crate::models::Rule;

const PERMISSIONS: [&str; ACTIONS as usize] = ["may_0", "may_1", "may_2", "may_3"];

pub(super) fn store(store: u8) -> String {
    format!("clinic-{store}")
}

pub(super) fn model_id(number: u32) -> Ulid {
    u128::from(number).into()
}

/// The user, the relation and the object. All stores share their patients and teams, so that
/// confusing two stores shows. Each has users of its own, since a suspension spans stores.
pub(super) fn question(store: u8, triple: Triple) -> [String; 3] {
    let user = format!("user:{}", person(store, triple.subject()));
    [
        user,
        PERMISSIONS[usize::from(triple.action())].into(),
        format!("patient:{}", triple.resource()),
    ]
}

fn person(store: u8, number: u8) -> String {
    format!("nurse-{store}-{number}")
}

pub(super) fn change(number: u8, op: &Op) -> Change {
    let store = store(number).parse().expect("a valid name");
    let subject = |subject| name(person(number, subject));
    match *op {
        Op::RevokeAll { subject: it } => Change::RevokeAll { subject: subject(it) },
        Op::Suspend { subject: it } => Change::Suspend { subject: subject(it) },
        Op::Resume { subject: it } => Change::Resume { subject: subject(it) },
        Op::Store(StoreOp::Create) => {
            Change::CreateStore { name: store, id: None, allow_same_name: false }
        }
        Op::Store(StoreOp::Delete) => Change::DeleteStore { store },
        Op::Store(StoreOp::WriteModel(ref it)) => {
            Change::WriteModel { store, definition: model(it), id: Some(model_id(it.number)) }
        }
        Op::Store(StoreOp::RetireModel(it)) => Change::RetireModel { store, model: model_id(it) },
        Op::Store(StoreOp::WriteTuple(it)) => crate::models::write(store, tuple(number, it)),
        Op::Store(StoreOp::DeleteTuple(it)) => crate::models::delete(store, tuple(number, it)),
        _ => panic!("{op:?} is not for a store"),
    }
}

fn name(text: String) -> Name {
    Name::new(text).expect("every spelling is a valid name")
}

fn tuple(store: u8, Tuple(kind, from, to): Tuple) -> [String; 3] {
    let user = format!("user:{}", person(store, from));
    let team = format!("team:{from}#member");
    let (user, relation, object) = match kind {
        Kind::Member => (user, "member", "team"),
        Kind::Nested => (team, "member", "team"),
        Kind::Staff => (user, "staff", "unit"),
        Kind::Unit => (format!("unit:{from}"), "unit", "patient"),
        Kind::Treats => (user, "treats", "patient"),
        Kind::TeamTreats => (team, "treats", "patient"),
        Kind::Blocked => (user, "blocked", "patient"),
        Kind::TeamBlocked => (team, "blocked", "patient"),
        Kind::Open => ("user:*".into(), "open", "patient"),
    };
    [user, relation.into(), format!("{object}:{to}")]
}

fn model(model: &Model) -> ModelJson {
    let with_teams = || Rule::Direct(&["user", "team#member"]);
    let mut definitions = vec![
        ("team", "member", with_teams()),
        ("unit", "staff", Rule::Direct(&["user"])),
        ("patient", "unit", Rule::Direct(&["unit"])),
        (
            "patient",
            "treats",
            if model.teams_treat { with_teams() } else { Rule::Direct(&["user"]) },
        ),
        ("patient", "blocked", with_teams()),
        ("patient", "open", Rule::Direct(&["user:*"])),
    ];
    let permissions = PERMISSIONS.into_iter().zip(&model.permissions);
    definitions.extend(permissions.map(|(name, formula)| ("patient", name, rule(formula))));
    crate::models::model(&definitions)
}

fn rule(formula: &Formula) -> Rule {
    match formula {
        Formula::Treats => Rule::Computed("treats"),
        Formula::Blocked => Rule::Computed("blocked"),
        Formula::Open => Rule::Computed("open"),
        Formula::StaffFromUnit => Rule::From("staff", "unit"),
        Formula::Or(pair) => rule(&pair[0]).or(rule(&pair[1])),
        Formula::And(pair) => rule(&pair[0]).and(rule(&pair[1])),
        Formula::ButNot(pair) => rule(&pair[0]).but_not(rule(&pair[1])),
    }
}
