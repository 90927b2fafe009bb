//! Judgements that depend on the edition or on a wrong clock, which a running cluster cannot show.

use inforce_api::time;

use super::*;

const NOW_MS: u64 = 20_000 * DAY_MS;

fn context(edition: Edition, now_ms: u64) -> Context<'static> {
    Context { edition, now_ms, locked_out: &|name| name == "fred" }
}

/// Appoints `name`, and issues them a token for a day.
fn appoint(
    administrators: &mut Administrators,
    name: &str,
    id: u64,
    context: Context<'_>,
) -> Actor {
    let (name, expires_at) = (Name::new(name).unwrap(), time(context.now_ms + DAY_MS));
    let appoint = RightsChange::Appoint { name: name.clone(), rights: EVERY_RIGHT.clone() };
    let issue = Administration::IssueToken { name: name.clone(), expires_at };
    for action in [Administration::Rights(appoint), issue] {
        let secret_hash = Some([0; 32]);
        let act = Act { actor: Actor::root(), id: None, reason: None, action, secret_hash };
        administrators.apply(Position(id), &act, Duration::ZERO, context).unwrap();
    }
    Actor { name, credential: Credential::Token(Position(id)) }
}

#[test]
fn an_entry_of_the_first_edition_is_judged_as_it_was() {
    let (mut administrators, first) = (Administrators::default(), context(Edition::First, NOW_MS));
    let fred = appoint(&mut administrators, "fred", 1, first);
    assert!(administrators.token(fred.credential).unwrap().issued_by.is_empty());
    administrators.admit(&fred, Need::Change, first).unwrap();
    let judged = administrators.admit(&fred, Need::Change, context(Edition::Second, NOW_MS));
    assert_eq!(judged, Err(Refusal::LockedOut("fred".into())));
}

#[test]
fn a_token_issued_in_the_future_neither_lasts_until_then_nor_ends_the_others() {
    let (mut administrators, now) = (Administrators::default(), context(Edition::Second, NOW_MS));
    let maria = appoint(&mut administrators, "maria", 1, now);
    let otto = appoint(&mut administrators, "otto", 2, context(Edition::Second, 2 * NOW_MS));
    administrators.admit(&maria, Need::Change, now).unwrap();
    assert_eq!(administrators.admit(&otto, Need::Change, now), Err(Refusal::BadToken));
}
