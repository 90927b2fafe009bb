//! Random models of a hospital, with blocks, separated duties, nested teams and wildcards.

use std::collections::BTreeMap;

use super::Generator;
use crate::model::Rule::{And, ButNot, Computed, FromUnit, Or, This};
use crate::model::UserKind::{Everybody, Members, One};
use crate::model::{Admission, Definition, Expression, Key, Model, Rule, UserKind};
use crate::names::Relation::{self, Auditor, Blocked, Member, Reader, Treats, Unit};
use crate::names::Type::{self, Group, Patient, Team, User, Ward};

impl Generator {
    pub(super) fn model(&mut self) -> Model {
        let mut definitions = BTreeMap::new();
        let mut define = |kind, relation, it| definitions.insert(Key { kind, relation }, it);
        define(Group, Member, direct([One(User), Members(Group)]));
        define(Patient, Unit, direct([One(Ward), One(Group)]));
        let conditional = self.pick([0.0, 0.2]);
        for (kind, relation, rules) in choices() {
            let rule = self.pick(rules);
            define(kind, relation, self.definition(rule, conditional));
        }
        let odd = self.pick([Expression::Timestamp, Expression::Renamed, Expression::Malformed]);
        Model { definitions, condition: self.mostly([Expression::Plain], odd) }
    }

    fn definition(&mut self, rule: Rule, conditional: f64) -> Definition {
        let chances =
            [(One(User), 0.9), (Members(Group), 0.6), (Members(Team), 0.5), (Everybody, 0.2)];
        let mut admits = Vec::new();
        for (user, chance) in chances.into_iter().filter(|_| is_direct(&rule)) {
            let plain = self.chance(chance).then_some(false);
            let both = plain.into_iter().chain(self.chance(conditional).then_some(true));
            admits.extend(both.map(|is_conditional| Admission { user, is_conditional }));
        }
        // A relation that admits only usersets might have no way in, which is invalid.
        if is_direct(&rule) && admits.iter().all(|it| it.user == Members(Team)) {
            admits.push(Admission { user: Members(Group), is_conditional: false });
        }
        Definition { rule, admits }
    }
}

/// The rules that each relation may have.
fn choices() -> [(Type, Relation, Vec<Rule>); 8] {
    let or = |one, other| Or(Box::new([one, other]));
    let but_not = |one, other| ButNot(Box::new([one, other]));
    let unless_blocked = |rule| but_not(rule, Computed(Blocked));
    let readers = vec![
        or(This, Computed(Treats)),
        unless_blocked(Computed(Treats)),
        unless_blocked(or(This, Computed(Treats))),
        unless_blocked(or(This, FromUnit(Reader))),
        or(This, unless_blocked(or(Computed(Treats), FromUnit(Member)))),
        And(Box::new([or(This, Computed(Treats)), FromUnit(Reader)])),
    ];
    let blocks = vec![This, This, or(This, FromUnit(Blocked)), but_not(This, FromUnit(Member))];
    [
        (Team, Member, vec![This]),
        (Ward, Treats, vec![This]),
        (Ward, Blocked, vec![This]),
        (Ward, Reader, vec![or(This, Computed(Treats)), unless_blocked(Computed(Treats))]),
        (Patient, Treats, vec![This]),
        (Patient, Blocked, blocks),
        (Patient, Reader, readers),
        (Patient, Auditor, vec![This, This, but_not(This, Computed(Reader))]),
    ]
}

fn direct<const N: usize>(users: [UserKind; N]) -> Definition {
    let admits = users.map(|user| Admission { user, is_conditional: false }).into();
    Definition { rule: This, admits }
}

fn is_direct(rule: &Rule) -> bool {
    match rule {
        Or(sides) | And(sides) | ButNot(sides) => sides.iter().any(is_direct),
        leaf => *leaf == This,
    }
}
