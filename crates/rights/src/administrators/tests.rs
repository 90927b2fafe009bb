//! Judgements that depend on a wrong clock, which a running cluster cannot show.

use inforce_api::time;

use super::*;

const NOW_MS: u64 = 20_000 * DAY_MS;

fn context(now_ms: u64) -> Context<'static> {
    Context { now_ms, locked_out: &|_| false }
}

/// Appoints `name`, and issues them a token for a day.
fn appoint(
    administrators: &mut Administrators,
    name: &str,
    id: u64,
    context: Context<'_>,
) -> Actor {
    let name = Name::new(name).unwrap();
    let expires_at = time(context.now_ms + DAY_MS);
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
fn a_token_issued_in_the_future_neither_lasts_until_then_nor_ends_the_others() {
    let mut administrators = Administrators::default();
    let now = context(NOW_MS);
    let maria = appoint(&mut administrators, "maria", 1, now);
    let otto = appoint(&mut administrators, "otto", 2, context(2 * NOW_MS));
    administrators.admit(&maria, Need::Change, now).unwrap();
    assert_eq!(administrators.admit(&otto, Need::Change, now), Err(Refusal::BadToken));
}

#[test]
fn an_amendment_gives_back_nothing_that_was_taken_since_the_rights_were_read() {
    let mut administrators = Administrators::default();
    let name = appoint(&mut administrators, "maria", 1, context(NOW_MS)).name;
    let amend = |rights: &Rights| RightsChange::Amend {
        name: name.clone(),
        from: EVERY_RIGHT.clone(),
        rights: rights.clone(),
    };
    let stale = amend(&Rights { operate: false, ..EVERY_RIGHT.clone() });
    let reader = Rights { read: true, ..Rights::default() };
    administrators.change(&amend(&reader)).unwrap();
    administrators.change(&stale).unwrap_err();
    assert_eq!(administrators.rights("maria"), Some(&reader));
    administrators.change(&RightsChange::Dismiss { name: name.clone() }).unwrap();
    administrators.change(&stale).unwrap_err();
    assert_eq!(administrators.rights("maria"), None);
}

#[test]
fn a_provider_whose_last_token_is_revoked_shows_as_stopped_until_it_has_another() {
    let mut administrators = Administrators::default();
    let now = context(NOW_MS);
    let name = appoint(&mut administrators, "okta", 1, now).name;
    appoint(&mut administrators, "okta", 2, now);
    for (id, stopped) in [(1, 0), (2, 1)] {
        let revoke = RightsChange::RevokeToken { name: name.clone(), id: Position(id) };
        administrators.change(&revoke).unwrap();
        assert_eq!(administrators.stopped_providers(now).len(), stopped, "token {id}");
    }
    appoint(&mut administrators, "okta", 3, now);
    assert_eq!(administrators.stopped_providers(now), []);
}
