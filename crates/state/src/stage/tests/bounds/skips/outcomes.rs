//! After a skip, what was turned down stays so, and what was acknowledged waits for no sweep.

use super::*;
use crate::stage::{StageCommand, Step};

impl Logger {
    /// Logs `entry` as a node does before it answers.
    fn answer(&mut self, entry: &Bytes) -> Bytes {
        let reply = self.log(entry.clone());
        if let Some(note) = command::declined(entry, self.leader.state.ledger.position(), &reply) {
            self.log(note);
        }
        reply
    }

    pub(super) fn sweep(&mut self) {
        while self.leader.state.ledger.needs_sweep() {
            self.log(Command::Sweep(InForceStamp::default()).encode());
        }
    }
}

pub(super) fn model(relations: &[&str]) -> Value {
    let each = |it: Value| Value::from_iter(relations.iter().map(|&name| (name, it.clone())));
    let metadata = each(json!({"directly_related_user_types": [{"type": "user"}]}));
    let doc = json!({"type": "doc", "relations": each(json!({"this": {}})), "metadata": {"relations": metadata}});
    let definition = json!({"schema_version": "1.1", "type_definitions": [{"type": "user"}, doc]});
    json!({"op": "write_model", "store": "docs", "definition": definition})
}

fn models(node: &Leader) -> usize {
    node.state.ledger.pin().store("docs").unwrap().models().count()
}

/// Its first entry has left a service's tuples to the sweep.
pub(super) fn offboarding() -> Logger {
    let mut leader = Leader::new();
    leader.given([json!({"op": "create_store", "name": "docs"})]);
    leader.given([model(&["reader"])]);
    leader.given((0..4 * COUNT).map(|it| {
        json!({"op": "write_tuple", "store": "docs", "user": "user:service", "relation": "reader", "object": format!("doc:{it}")})
    }));
    leader.sweep();
    let mut logger = Logger::after(leader);
    assert_eq!(reply(&logger.log(write([of("revoke_all", "service")]))), APPLIED);
    logger
}

#[test]
fn a_model_applies_although_the_log_now_lacks_one_of_its_sweeps() {
    let mut logger = offboarding();
    logger.sweep();
    assert_eq!(reply(&logger.answer(&write([model(&["reader", "owner"])]))), APPLIED);
    assert_eq!(models(&logger.without(1)), 2);
}

#[test]
fn a_model_that_was_only_told_to_wait_does_not() {
    let mut logger = offboarding();
    assert!(reply(&logger.answer(&write([model(&["reader", "owner"])]))).unwrap().must_wait());
    logger.sweep();
    assert_eq!(models(&logger.without(0)), 1);
}

#[test]
fn a_request_whose_precondition_failed_keeps_that_outcome() {
    let mut leader = Leader::new();
    leader.given([on_ward("grant", "ana")]);
    let mut logger = Logger::after(leader);
    logger.log(write([on_ward("revoke", "ana")]));
    let wanted = json!({"must": "exist", "subject": "ana", "action": "read", "resource": "ward"});
    let request = json!({"preconditions": [wanted], "changes": [on_ward("grant", "locum")]});
    let request = write_as(&Actor::root(), request);
    let failed = Ok(Outcome::PreconditionFailed { index: 0 });
    assert_eq!(reply(&logger.answer(&request)), failed);
    let mut node = logger.without(0);
    assert!(node.allows("ana") && !node.allows("locum"));
    assert_eq!(reply(&node.log(&request)), failed);
}

#[test]
fn the_request_of_an_administrator_who_was_locked_out_stays_refused() {
    let mut leader = Leader::new();
    let maria = leader.appoint("maria", json!({"change": true}));
    let mut logger = Logger::after(leader);
    logger.log(write([of("suspend", "maria")]));
    let request = write_as(&maria, json!({"changes": [on_ward("grant", "locum")]}));
    assert!(reply(&logger.answer(&request)).is_err());
    assert!(!logger.without(0).allows("locum"));
}

#[test]
fn so_does_a_providers() {
    let mut logger = Logger::after(Leader::new());
    for is_first in [true, false] {
        let entry = logger.leader.provision(&hire("ana").1);
        assert_eq!(is_done(&logger.answer(&entry)), is_first);
    }
    assert!(!logger.without(0).state.directory.has_user("ana"));
}

#[test]
fn a_change_that_now_needs_more_fuel_applies_unless_it_had_been_given_up() {
    let role = |actions: Value| json!({"op": "define_role", "role": "nurse", "actions": actions});
    let mut leader = Leader::new();
    let many = (0..500).map(|it| format!("action-{it}")).chain(["read".into()]);
    leader.given([role(Value::from_iter(many))]);
    leader.given([json!({"op": "grant", "subject": "ana", "action": "nurse", "resource": "ward"})]);
    let mut logger = Logger::after(leader);
    logger.log(write([role(json!(["read"]))]));
    assert_eq!(
        reply(&logger.log(command::fueled(600, &write([role(json!(["suggest"]))])))),
        APPLIED
    );
    assert!(logger.log(command::fueled(1, &write([on_ward("grant", "locum")]))).is_empty());
    logger.log(Command::Declined(logger.leader.state.ledger.position()).encode());
    let node = logger.without(0);
    assert!(!node.allows("ana") && !node.allows("locum"));
}

#[test]
fn a_staged_offboarding_outlasts_the_skip_of_one_of_its_pieces() {
    let mut leader = Leader::new();
    leader.given(grants(0..COUNT));
    let mut logger = Logger::after(leader);
    logger.stage(write((0..COUNT).map(|it| of("revoke_all", it))));
    let is_piece = |it: &Bytes| {
        let (command, _) = Command::decode(it).unwrap();
        matches!(command, Command::Stage(StageCommand::Step { step: Step::Piece(_), .. }))
    };
    let piece = logger.log.iter().position(is_piece).unwrap();
    let node = logger.without(piece);
    assert!((0..COUNT).all(|it| !node.allows(it)));
}

#[test]
fn an_offboarding_does_not_move_to_an_attempt_that_ran_out_of_fuel() {
    for is_staged in [false, true] {
        let mut leader = Leader::new();
        leader.given(grants(0..COUNT));
        let mut logger = Logger::after(leader);
        logger.log(write([on_ward("grant", "a-new-name")]));
        let leavers = (0..if is_staged { COUNT } else { 1 }).map(|it| of("revoke_all", it));
        let request = write(leavers.chain([of("revoke_all", "ana")]));
        let mut job = logger.job(request.clone());
        let commit = is_staged.then(|| logger.prepare(&mut job));
        assert!(logger.log(command::fueled(1, &request)).is_empty());
        logger.log(write([on_ward("grant", "ana")]));
        if let Some(commit) = commit {
            if logger.log(commit).is_empty() {
                logger.finish(job);
            }
        } else {
            for fuel in [1, 1_000] {
                logger.log(command::fueled(fuel, &request));
            }
        }
        assert!(!logger.leader.allows("ana"));
        assert!(!logger.without(0).allows("ana"), "staged: {is_staged}");
    }
}

#[test]
fn a_refusal_that_only_a_retry_heard_holds_for_the_first_attempt() {
    let mut leader = Leader::new();
    leader.given([on_ward("grant", "ana")]);
    let mut logger = Logger::after(leader);
    logger.log(write([on_ward("revoke", "ana")]));
    let wanted = json!({"must": "exist", "subject": "ana", "action": "read", "resource": "ward"});
    let request = json!({"preconditions": [wanted], "changes": [on_ward("grant", "locum")]});
    let request = command::fueled(1_000, &write_as(&Actor::root(), request));
    logger.log(request.clone());
    assert_ne!(reply(&logger.answer(&request)), APPLIED);
    assert!(!logger.without(0).allows("locum"));
}

#[test]
fn a_request_that_now_needs_more_fuel_does_not_move_to_its_retry() {
    let role = |actions: Value| json!({"op": "define_role", "role": "nurse", "actions": actions});
    let mut leader = Leader::new();
    leader.given([role(Value::from_iter((0..500).map(|it| format!("action-{it}"))))]);
    let mut logger = Logger::after(leader);
    logger.log(write([role(json!(["read"]))]));
    let request = command::fueled(
        600,
        &write([role(json!(["suggest"])), on_ward("grant", "locum"), on_ward("grant", "ana")]),
    );
    assert_eq!(reply(&logger.answer(&request)), APPLIED);
    logger.answer(&write([on_ward("revoke", "locum")]));
    assert!(matches!(reply(&logger.answer(&request)), Ok(Outcome::Repeated { .. })));
    let node = logger.without(0);
    assert!(node.allows("ana") && !node.allows("locum"));
}

fn nurses_may(actions: usize) -> Value {
    let actions = Value::from_iter((0..actions).map(|it| format!("action-{it}")));
    json!({"op": "define_role", "role": "nurse", "actions": actions})
}

#[test]
fn a_request_does_not_move_to_a_retry_that_was_never_answered() {
    for is_retry_costly in [false, true] {
        let mut leader = Leader::new();
        leader.given([nurses_may(500)]);
        let mut logger = Logger::after(leader);
        logger.log(write([nurses_may(1)]));
        let changes = [nurses_may(2), on_ward("grant", "locum"), on_ward("grant", "ana")];
        let request = write(changes);
        assert_eq!(reply(&logger.log(command::fueled(600, &request))), APPLIED);
        logger.log(write([on_ward("revoke", "locum")]));
        let retry = logger.log(command::fueled(if is_retry_costly { 1 } else { 600 }, &request));
        assert!(matches!(reply(&retry), Ok(Outcome::Repeated { .. })));
        for (skipped, is_applied) in [(0, true), (1, false), (3, true)] {
            let node = logger.without(skipped);
            assert_eq!(
                ["ana", "locum"].map(|it| node.allows(it)),
                [is_applied, false],
                "{skipped}"
            );
        }
    }
}

#[test]
fn a_request_that_has_run_out_applies_only_with_more_fuel() {
    let mut leader = Leader::new();
    leader.given([nurses_may(500)]);
    let mut logger = Logger::after(leader);
    logger.log(write([on_ward("grant", "a-new-name")]));
    let request = write([nurses_may(2), on_ward("revoke", "ana")]);
    assert!(logger.log(command::fueled(600, &request)).is_empty());
    logger.log(write([nurses_may(1), on_ward("grant", "ana")]));
    logger.leader = logger.leader.twin();
    assert!(logger.log(command::fueled(600, &request)).is_empty());
    assert_eq!(reply(&logger.log(command::fueled(601, &request))), APPLIED);
    assert!(!logger.without(0).allows("ana"));
}

/// Ana's revocation runs out, and applies only at its retry, after a grant. In between, enough `others`
/// run out to fill the state's memory of such writes twice over.
fn stays_at_its_retry_amid(others: impl Fn(&mut Logger, &Bytes)) {
    let mut leader = Leader::new();
    leader.given([nurses_may(500)]);
    let mut logger = Logger::after(leader);
    logger.log(write([on_ward("grant", "a-new-name")]));
    let request = command::fueled(600, &write([nurses_may(2), on_ward("revoke", "ana")]));
    assert!(logger.log(request.clone()).is_empty());
    for _ in 0..2 * crate::shortfalls::KEPT {
        let other = write([on_ward("grant", "locum")]);
        assert!(logger.log(command::fueled(0, &other)).is_empty());
        others(&mut logger, &other);
        logger.leader.state.shortfalls_to_forget().map(|it| logger.log(it));
    }
    logger.log(write([nurses_may(1), on_ward("grant", "ana")]));
    if logger.log(request.clone()).is_empty() {
        logger.log(command::fueled(601, Command::decode(&request).unwrap().1));
    }
    assert!(!logger.leader.allows("ana"));
    assert!(!logger.without(0).allows("ana"), "the revocation has moved");
}

#[test]
fn a_request_stays_at_its_retry_however_many_others_run_out_and_then_apply() {
    stays_at_its_retry_amid(|logger, other| _ = logger.log(command::fueled(1_000, other)));
}

#[test]
fn a_request_stays_at_its_retry_however_many_others_run_out_and_never_apply() {
    stays_at_its_retry_amid(|_, _| {});
}

#[test]
fn a_write_that_has_run_out_is_forgotten_only_once_an_entry_lists_it() {
    let mut leader = Leader::new();
    let requests = Vec::from_iter((0..3 * crate::shortfalls::KEPT).map(|_| write(grants(0..1))));
    let remembered = |leader: &Leader| {
        let attempts = requests.iter().flat_map(|it| crate::shortfalls::Attempt::of(0, it));
        attempts.filter(|&it| leader.state.shortfalls.rule_out(it)).count()
    };
    requests.iter().for_each(|it| assert!(leader.log(&command::fueled(0, it)).is_empty()));
    assert_eq!(remembered(&leader), requests.len());
    while let Some(entry) = leader.state.shortfalls_to_forget() {
        leader.log(&entry);
    }
    assert_eq!(remembered(&leader), requests.len() - crate::shortfalls::KEPT);
}

#[test]
fn a_write_that_its_stage_has_applied_no_longer_counts_as_having_run_out() {
    let mut logger = Logger::after(Leader::new());
    let request = write(grants(0..COUNT));
    let attempt = crate::shortfalls::Attempt::of(1, &request).unwrap();
    logger.log(command::fueled(1, &request));
    assert!(logger.leader.state.shortfalls.rule_out(attempt));
    logger.stage(request.clone());
    assert!(!logger.leader.state.shortfalls.rule_out(attempt));
}

#[test]
fn the_record_of_a_skip_says_when_earlier_entries_were_in_force() {
    let in_force = InForceStamp { position: Position(1), unix_ms: 7 };
    let request = json!({"id": "poison", "changes": [on_ward("grant", "ana")]});
    let entry = command::write(&Actor::root(), &serde_json::from_value(request).unwrap(), in_force);
    for is_staged in [false, true] {
        let mut logger = Logger::after(Leader::new());
        let last = match is_staged {
            true => logger.prepare(&mut logger.job(entry.clone())),
            false => command::fueled(1_000, &entry),
        };
        assert_eq!(reply(&logger.log(last)), APPLIED);
        assert_eq!(logger.without(logger.log.len() - 1).in_force, in_force, "staged: {is_staged}");
    }
}

#[test]
fn the_retry_of_a_refused_write_without_a_key_still_undoes_no_revocation() {
    let tuple = |op: &str| json!({"op": op, "store": "docs", "user": "user:ana", "relation": "reader", "object": "doc:1", "strict": true});
    let mut leader = Leader::new();
    leader.given([json!({"op": "create_store", "name": "docs"})]);
    leader.given([model(&["reader"])]);
    leader.given([tuple("write_tuple")]);
    let rota = leader.appoint("rota", json!({"change": true}));
    let attempt = |nth: u32| {
        let id = format!("{}{nth}", crate::KEYLESS);
        write_as(&rota, json!({"id": id, "changes": [tuple("write_tuple")]}))
    };
    let mut logger = Logger::after(leader);
    logger.log(write([on_ward("grant", "a-new-name")]));
    assert!(matches!(reply(&logger.answer(&attempt(1))), Ok(Outcome::Refused(_))));
    assert_eq!(reply(&logger.answer(&write([tuple("delete_tuple")]))), APPLIED);
    let refusal = Objection { hazard: Hazard::UndoesLaterChange, change: 0 };
    assert_eq!(reply(&logger.without(0).log(&attempt(2))), Ok(Outcome::Refused(refusal)));
}

#[test]
fn a_model_whose_first_attempt_ran_out_of_fuel_keeps_its_id() {
    let mut leader = Leader::new();
    leader.given([json!({"op": "create_store", "name": "docs"})]);
    let mut logger = Logger::after(leader);
    logger.log(write([on_ward("grant", "a-new-name")]));
    let request = write([model(&["reader"])]);
    assert!(logger.answer(&command::fueled(0, &request)).is_empty());
    assert_eq!(reply(&logger.answer(&request)), APPLIED);
    let id =
        |it: &Leader| it.state.ledger.pin().store("docs").unwrap().models().next().unwrap().id();
    assert_eq!(id(&logger.without(0)), id(&logger.leader));
}

#[test]
fn a_request_outlives_the_skip_of_a_commit_that_was_overtaken() {
    let mut leader = Leader::new();
    leader.given(grants(0..COUNT));
    let mut logger = Logger::after(leader);
    let mut job = logger.job(write((0..COUNT).map(|it| of("revoke_all", it))));
    let commit = logger.prepare(&mut job);
    logger.log(write([join(7, "nurses")]));
    let overtaken = logger.log.len();
    assert!(logger.log(commit).is_empty());
    logger.finish(job);
    let (node, lost) = logger.skip(overtaken);
    assert!(!node.allows(7) && lost.is_empty());
}

#[test]
fn a_providers_staged_rename_does_not_move_ahead_of_a_revocation() {
    let mut leader = Leader::new();
    let (id, hiring) = hire("ana");
    assert!(is_done(&leader.log(&leader.provision(&hiring))));
    leader.given([on_ward("grant", "ana"), join("ana", "nurses")]);
    let mut logger = Logger::after(leader);
    logger.log(write([on_ward("grant", "a-new-name")]));
    let user = json!({"userName": "anna", "active": true});
    let revision = Revision::of_document(Kind::User, user.as_object().unwrap()).unwrap();
    let rename = logger.leader.provision(&Operation::Revise(id, revision));
    assert!(logger.log(command::fueled(0, &rename)).is_empty());
    logger.log(write([on_ward("revoke", "ana")]));
    logger.stage(rename);
    let node = logger.without(0);
    assert!(node.state.directory.has_user("anna") && !node.allows("anna"));
}

#[test]
fn a_providers_rename_that_its_stage_refused_does_not_apply_where_it_ran_out_of_fuel() {
    let mut leader = Leader::new();
    let (id, hiring) = hire("ana");
    assert!(is_done(&leader.log(&leader.provision(&hiring))));
    leader.given([on_ward("grant", "ana")]);
    let mut logger = Logger::after(leader);
    logger.log(write([on_ward("grant", "a-new-name")]));
    let user = json!({"userName": "anna", "active": true});
    let revision = Revision::of_document(Kind::User, user.as_object().unwrap()).unwrap();
    let rename = logger.leader.provision(&Operation::Revise(id, revision));
    assert!(logger.answer(&command::fueled(0, &rename)).is_empty());
    let namesake = logger.log.len();
    assert!(is_done(&logger.log(logger.leader.provision(&hire("anna").1))));
    let last = logger.prepare(&mut logger.job(rename.clone()));
    let answer = logger.log(last);
    let refusal = command::declined(&rename, logger.leader.state.ledger.position(), &answer);
    logger.log(refusal.expect("the name is taken"));
    for skipped in [0, namesake] {
        let node = logger.without(skipped);
        assert!(node.state.directory.has_user("ana"), "without entry {skipped}");
        assert!(node.allows("ana") && !node.allows("anna"), "without entry {skipped}");
    }
}

#[test]
fn a_providers_staged_rename_moves_a_tuple_that_only_an_older_model_admits() {
    let mut leader = Leader::new();
    let (id, hiring) = hire("ana");
    assert!(is_done(&leader.log(&leader.provision(&hiring))));
    leader.given([json!({"op": "create_store", "name": "docs"})]);
    leader.given([model(&["reader", "blocked"])]);
    leader.given([json!({"op": "write_tuple", "store": "docs", "user": "user:ana", "relation": "blocked", "object": "doc:1"})]);
    leader.given([model(&["reader"])]);
    let mut logger = Logger::after(leader);
    logger.log(write([on_ward("grant", "a-new-name")]));
    let user = json!({"userName": "anna", "active": true});
    let revision = Revision::of_document(Kind::User, user.as_object().unwrap()).unwrap();
    logger.stage(logger.leader.provision(&Operation::Revise(id, revision)));
    for node in [&logger.leader, &logger.without(0)] {
        let pin = node.state.ledger.pin();
        let mut lines = pin.export(pin.store("docs").unwrap()).map(|it| json!(it));
        assert!(lines.any(|it| it["user"] == "user:anna" && it["relation"] == "blocked"));
    }
}
