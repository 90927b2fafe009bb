//! Judgements that depend on the edition or on a wrong clock, which a running cluster cannot show.

use inforce_api::time;

use super::*;

const NOW_MS: u64 = 20_000 * DAY_MS;

fn context(edition: Edition, now_ms: u64) -> Context<'static> {
    Context { edition, now_ms, locked_out: &|name| name == "fred" }
}

/// Appoints `name`, and issues them a token for a day.
fn appoint(register: &mut Register, name: &str, id: u64, context: Context<'_>) -> Actor {
    let (name, expires_at) = (Name::new(name).unwrap(), time(context.now_ms + DAY_MS));
    let appoint = RightsChange::Appoint { name: name.clone(), rights: EVERY_RIGHT.clone() };
    let issue = Administration::IssueToken { name: name.clone(), expires_at };
    for deed in [Administration::Rights(appoint), issue] {
        let secret_hash = Some([0; 32]);
        let act = Act { actor: Actor::root(), id: None, reason: None, deed, secret_hash };
        register.apply(Position(id), &act, Duration::ZERO, context).unwrap();
    }
    Actor { name, credential: Credential::Token(Position(id)) }
}

#[test]
fn an_entry_of_the_first_edition_is_judged_as_it_was() {
    let (mut register, first) = (Register::default(), context(Edition::First, NOW_MS));
    let fred = appoint(&mut register, "fred", 1, first);
    assert!(register.token(fred.credential).unwrap().issued_by.is_empty());
    register.admit(&fred, Need::Change, first).unwrap();
    let judged = register.admit(&fred, Need::Change, context(Edition::Second, NOW_MS));
    assert_eq!(judged, Err(Refusal::LockedOut("fred".into())));
}

#[test]
fn a_token_issued_in_the_future_neither_lasts_until_then_nor_ends_the_others() {
    let (mut register, now) = (Register::default(), context(Edition::Second, NOW_MS));
    let maria = appoint(&mut register, "maria", 1, now);
    let otto = appoint(&mut register, "otto", 2, context(Edition::Second, 2 * NOW_MS));
    register.admit(&maria, Need::Change, now).unwrap();
    assert_eq!(register.admit(&otto, Need::Change, now), Err(Refusal::BadToken));
}
