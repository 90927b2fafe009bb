//! Flaws in what a scoped server answers.

use inforce_checker::{Rule, history::*};

use crate::history::*;

/// The second server is left the plain grants at position 40, and loses them at position 50.
fn scoped() -> History {
    let mut history = History::sound();
    for (position, ms, grants) in [(40, 70_000, true), (50, 71_000, false)] {
        let scope = Some(Held { stores: Vec::new(), grants });
        let change = Rescoping { server: 1, position, acknowledged: at(ms), scope };
        history.events.push(Event::Rescoping(change));
    }
    history.check(1, 70_500, 30, Reply::Deny(10));
    history.check(1, 71_500, 30, Reply::OutOfScope);
    history
}

#[test]
fn a_server_answers_within_its_scope_and_disowns_the_rest() {
    scoped().passes();
}

#[test]
fn an_answer_outside_an_acknowledged_scope_is_wrong_whatever_position_it_names() {
    for lead in [10, 20] {
        let mut history = scoped();
        history.check(1, 72_000, 30, Reply::Deny(lead));
        history.breaks(&[Rule::Scope]);
    }
}

#[test]
fn a_server_must_not_disown_what_it_holds() {
    let mut history = scoped();
    history.check(0, 72_000, 30, Reply::OutOfScope);
    history.breaks(&[Rule::Scope]);
}
