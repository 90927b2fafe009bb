//! Judgements that depend on a wrong clock or a full table, which a running cluster cannot show.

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
    let appoint =
        RightsChange::Appoint { name: name.clone(), rights: EVERY_RIGHT.clone(), directory: None };
    let issue = Administration::IssueToken { name: name.clone(), expires_at };
    for action in [Administration::Rights(appoint), issue] {
        let secret_hash = Some([0; 32]);
        let act = Act { actor: Actor::root(), id: None, reason: None, action, secret_hash };
        administrators
            .apply(Position(id), &act, Duration::ZERO, Ok(()), &|_, _| false, context)
            .unwrap();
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
        directory: None,
    };
    let stale = amend(&Rights { operate: false, ..EVERY_RIGHT.clone() });
    let reader = Rights { read: true, ..Rights::default() };
    administrators.change(&amend(&reader), Credential::Root).unwrap();
    administrators.change(&stale, Credential::Root).unwrap_err();
    assert_eq!(administrators.rights("maria"), Some(&reader));
    administrators.change(&RightsChange::Dismiss { name: name.clone() }, Credential::Root).unwrap();
    administrators.change(&stale, Credential::Root).unwrap_err();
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
        administrators.change(&revoke, Credential::Root).unwrap();
        assert_eq!(administrators.stopped_providers(now).len(), stopped, "token {id}");
    }
    appoint(&mut administrators, "okta", 3, now);
    assert_eq!(administrators.stopped_providers(now), []);
}

#[test]
fn a_providers_expired_token_is_still_known_as_its_once_the_next_is_issued() {
    let mut administrators = Administrators::default();
    let name = appoint(&mut administrators, "okta", 1, context(NOW_MS)).name;
    appoint(&mut administrators, "okta", 2, context(NOW_MS + 2 * DAY_MS));
    let old = Presented { id: Position(1), hash: [0; 32].into() };
    administrators.identify(&old).unwrap_err();
    assert!(administrators.was_a_providers(&old));
    assert_eq!(administrators.former_holder(old.id), Some(&name));
}

#[test]
fn a_revocation_ends_the_tokens_that_were_issued_with_that_one_except_its_sender() {
    let mut all = Administrators::default();
    let name = Name::new("maria").unwrap();
    let rights = Rights { operate: true, ..Rights::default() };
    let appoint = RightsChange::Appoint { name: name.clone(), rights, directory: None };
    all.change(&appoint, Credential::Root).unwrap();
    // Token 2 has expired, and is forgotten, by the time that token 4 is issued.
    for (id, credential, day, days) in [
        (1, Credential::Root, 0, 9),
        (2, token(1), 0, 1),
        (3, token(2), 0, 9),
        (4, token(3), 2, 9),
        (5, token(1), 2, 9),
        (6, token(5), 2, 9),
        (7, Credential::Provider { expires_unix_ms: u64::MAX }, 2, 9),
    ] {
        let issue = Administration::IssueToken {
            name: name.clone(),
            expires_at: time(NOW_MS + days * DAY_MS),
        };
        let act = Act::new(Actor { name: name.clone(), credential }, issue, None);
        let act = Act { secret_hash: Some([0; 32]), ..act };
        all.perform(Position(id), context(NOW_MS + day * DAY_MS), &act, &|_, _| false).unwrap();
    }
    let left = |all: &Administrators| Vec::from_iter(all.tokens().map(|it| it.id.0));
    assert_eq!(left(&all), [1, 3, 4, 5, 6, 7]);
    all.change(&RightsChange::RevokeToken { name, id: Position(1) }, token(5)).unwrap();
    assert_eq!(left(&all), [5, 6, 7]);
}

/// Has `sender` issue maria the token `id` on that `day`, for 2 days.
fn issue(all: &mut Administrators, sender: Credential, id: u64, day: u64) -> Result<(), Refusal> {
    let name = Name::new("maria").unwrap();
    let now_ms = NOW_MS + day * DAY_MS;
    let issue =
        Administration::IssueToken { name: name.clone(), expires_at: time(now_ms + 2 * DAY_MS) };
    let act = Act::new(Actor { name, credential: sender }, issue, None);
    all.perform(
        Position(id),
        context(now_ms),
        &Act { secret_hash: Some([0; 32]), ..act },
        &|_, _| false,
    )
}

fn revoke(all: &mut Administrators, sender: Credential, id: u64) -> Result<(), Refusal> {
    let name = Name::new("maria").unwrap();
    all.change(&RightsChange::RevokeToken { name, id: Position(id) }, sender)
}

fn with_operator() -> Administrators {
    let mut all = Administrators::default();
    let rights = Rights { operate: true, read: true, ..Rights::default() };
    let name = Name::new("maria").unwrap();
    all.change(&RightsChange::Appoint { name, rights, directory: None }, Credential::Root).unwrap();
    all
}

fn token(id: u64) -> Credential {
    Credential::Token(Position(id))
}

#[test]
fn replaced_tokens_take_no_room_and_revoking_any_of_them_ends_the_last_replacement() {
    let mut all = with_operator();
    let last = MAX_TOKENS as u64 + 10;
    issue(&mut all, Credential::Root, 2, 0).unwrap();
    for id in 3..=last {
        issue(&mut all, token(id - 1), id, 0).unwrap();
        revoke(&mut all, token(id), id - 1).unwrap();
    }
    assert!(all.tokens.values().map(|it| it.gone.len()).eq([MAX_GONE]));
    for leaked in 2..last {
        let mut all = all.clone();
        revoke(&mut all, Credential::Root, leaked).unwrap();
        assert_eq!(all.tokens().count(), 0, "token {leaked}");
    }
    for unrelated in [1, last + 1] {
        revoke(&mut all, Credential::Root, unrelated).unwrap_err();
    }
    let anothers = RightsChange::RevokeToken { name: Name::new("otto").unwrap(), id: Position(2) };
    all.change(&anothers, Credential::Root).unwrap_err();
}

#[test]
fn revoking_a_token_that_has_expired_and_is_forgotten_ends_those_that_were_issued_with_it() {
    let mut all = with_operator();
    for id in [1, 2] {
        issue(&mut all, Credential::Root, id, 0).unwrap();
    }
    issue(&mut all, token(1), 3, 1).unwrap();
    issue(&mut all, token(3), 4, 2).unwrap();
    issue(&mut all, Credential::Root, 5, 2).unwrap();
    revoke(&mut all, Credential::Root, 2).unwrap_err();
    revoke(&mut all, Credential::Root, 1).unwrap();
    assert_eq!(Vec::from_iter(all.tokens().map(|it| it.id.0)), [5]);
}

#[test]
fn a_full_table_of_keys_refuses_no_appointment_that_only_takes_rights_away() {
    let mut all = with_operator();
    let act =
        |id: String, action| Act { id: id.parse().ok(), ..Act::new(Actor::root(), action, None) };
    for id in 0..crate::attempts::MAX_KEPT {
        all.attempts.remember(&act(id.to_string(), Administration::Backup {}), Ok(Position(1)));
    }
    let name = Name::new("maria").unwrap();
    let reader = Rights { read: true, ..Rights::default() };
    let scoped = Rights { change_under: vec![name.clone()], ..Rights::default() };
    for (id, rights, applies) in
        [("a", &scoped, false), ("b", &reader, true), ("c", &reader, false)]
    {
        let change =
            RightsChange::Appoint { name: name.clone(), rights: rights.clone(), directory: None };
        let act = act(id.to_owned(), Administration::Rights(change));
        let done =
            all.apply(Position(2), &act, Duration::ZERO, Ok(()), &|_, _| false, context(NOW_MS));
        assert_eq!(done.is_ok(), applies, "{id}");
    }
}
