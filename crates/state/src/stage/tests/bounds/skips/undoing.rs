//! An undo gives the state that the same requests would have given without the mistake.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::{Mishap, Undo};

impl Logger {
    /// The position of the last entry.
    fn position(&self) -> Position {
        self.leader.state.ledger.position()
    }

    /// Logs a request in the `nth` of the ways that a leader has, and gives its position and its reply.
    fn send(&mut self, request: &Bytes, way: u32) -> (Position, Bytes) {
        let fuels: &[u32] = [&[MAX_FUEL][..], &[0, MAX_FUEL], &[0]][way as usize];
        for &fuel in fuels {
            let reply = self.log(command::fueled(fuel, request));
            if !reply.is_empty() {
                return (self.position(), reply);
            }
        }
        let mut job = self.job(request.clone());
        let commit = self.prepare(&mut job);
        let reply = self.log(commit);
        let decided = (self.position(), job.finished(reply));
        while let Some((sweep, _)) = self.leader.next_of(&mut job) {
            self.log(sweep);
        }
        decided
    }

    fn undo(&self, mistake: Position) -> (Leader, Vec<(Position, Mishap)>) {
        let [mut truth, mut node] = [self.start.twin(), self.start.twin()];
        let stamp = Stamp { run_id: 1, unix_ms: node.now_ms, lead_ms: 0, steady_ms: node.now_ms };
        let first = node.state.ledger.position().0 + 1;
        let entries = Vec::from_iter(self.log.iter().cloned().zip(first..).map(|(command, at)| {
            let body = Body::Proposed { stamp, command: Some(command) };
            Committed { position: Position(at), term: 1, body }
        }));
        let mut undo = Undo::of([mistake]);
        for entry in &entries {
            truth.state.apply_noting(entry, &mut Consequences::default(), &mut undo).unwrap();
        }
        assert_eq!(undo.first_unfound(), None);
        let mut mishaps = Vec::new();
        for entry in &entries {
            let mishap = node.state.apply_undoing(entry, &mut Consequences::default(), &undo);
            mishaps.extend(mishap.unwrap().map(|it| (entry.position, it)));
        }
        node.restart(Some(Founding { id: 7, generation: 7, nodes: Vec::new() }));
        node.sweep();
        (node, mishaps)
    }
}

fn revise(id: Id, document: Value) -> Operation {
    Operation::Revise(id, Revision::of_document(id.kind(), document.as_object().unwrap()).unwrap())
}

fn random_request(random: &mut StdRng, leader: &Leader, users: &[Id]) -> (Bytes, bool) {
    let name = ["ana", "bo", "cy", "di"][random.random_range(0..4)];
    let user = users[random.random_range(0..users.len())];
    let change = match random.random_range(0..10) {
        0 | 1 => on_ward("grant", name),
        2 => on_ward("revoke", name),
        3 => join(name, "staff"),
        4 => of(["suspend", "resume", "revoke_all"][random.random_range(0..3)], name),
        5 if random.random_bool(0.3) => return (leader.provision(&Operation::Delete(user)), true),
        _ => {
            let document = json!({"userName": name, "active": random.random_bool(0.7)});
            return (leader.provision(&revise(user, document)), true);
        }
    };
    (write([change]), false)
}

/// A provider's request names the position at which it arrived, which the twin's shorter log lacks.
fn resent(request: &Bytes, to: &Leader) -> Bytes {
    match Command::decode(request).unwrap() {
        (Command::Provision(_), rest) => to.provision(&Operation::decode(rest).unwrap()),
        _ => request.clone(),
    }
}

#[test]
fn any_request_is_undone_as_if_it_had_never_been_sent() {
    let has_applied = |reply: &[u8], is_providers| {
        if is_providers { is_done(reply) } else { self::reply(reply) == APPLIED }
    };
    let mut dropped_in_all = 0;
    for seed in 0..12 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut leader = Leader::new();
        let users = ["ana", "bo"].map(|name| {
            let (id, hiring) = hire(name);
            assert!(is_done(&leader.log(&leader.provision(&hiring))));
            id
        });
        let mut logger = Logger::after(leader);
        let mut applied = Vec::new();
        for _ in 0..14 {
            let (request, is_providers) = random_request(&mut random, &logger.leader, &users);
            let (position, reply) = logger.send(&request, random.random_range(0..3));
            if has_applied(&reply, is_providers) {
                applied.push((position, request, is_providers));
            }
            // The retry of an earlier write, whose sender does not wait for the answer.
            let retry = applied.get(random.random_range(0..14)).filter(|it| !it.2);
            retry.map(|it| logger.send(&it.1, random.random_range(0..3)));
        }
        for &(mistake, ..) in &applied {
            let mut expected = logger.start.twin();
            let mut dropped = Vec::new();
            for (position, request, is_providers) in applied.iter().filter(|it| it.0 != mistake) {
                if !has_applied(&expected.log(&resent(request, &expected)), *is_providers) {
                    dropped.push((*position, Mishap::Dropped));
                }
            }
            expected.sweep();
            let (node, mishaps) = logger.undo(mistake);
            let names = |it: &Leader| users.map(|id| it.state.directory.subject(id).cloned());
            assert_eq!(
                (node.contents().0, names(&node), &mishaps),
                (expected.contents().0, names(&expected), &dropped),
                "seed {seed}, without {mistake}"
            );
            dropped_in_all += dropped.len();
        }
    }
    assert!(dropped_in_all > 0, "no later request has depended on a mistake");
}

#[test]
fn a_providers_staged_rename_is_judged_again_if_the_log_has_what_it_asked_for() {
    for has_run_out in [true, false] {
        let mut leader = Leader::new();
        let (id, hiring) = hire("ana");
        assert!(is_done(&leader.log(&leader.provision(&hiring))));
        leader.given((0..COUNT).map(|it| join("ana", it)));
        let mut logger = Logger::after(leader);
        let (mistake, _) = logger.send(&write([on_ward("grant", "ana")]), 0);
        let rename = logger.leader.provision(&revise(id, json!({"userName": "anna"})));
        if has_run_out {
            assert!(logger.log(command::fueled(MAX_FUEL, &rename)).is_empty());
        }
        logger.stage(rename);
        let (node, mishaps) = logger.undo(mistake);
        assert!(node.state.directory.has_user("anna") && node.state.ledger.is_member("anna", "7"));
        match has_run_out {
            true => assert!(!node.allows("anna") && mishaps.is_empty()),
            false => assert!(matches!(mishaps[..], [(_, Mishap::NotJudged)]), "{mishaps:?}"),
        }
    }
}

#[test]
fn a_providers_staged_request_that_was_refused_at_its_commit_stays_refused() {
    let mut leader = Leader::new();
    let (id, hiring) = hire("ana");
    assert!(is_done(&leader.log(&leader.provision(&hiring))));
    let provider = leader.appoint("provider", json!({"provision": true}));
    leader.given((0..COUNT).map(|it| join("ana", it)));
    let mut logger = Logger::after(leader);
    let (mistake, _) = logger.send(&write([on_ward("grant", "a-new-name")]), 0);
    let rename = revise(id, json!({"userName": "anna"}));
    let rename = command::provision(&provider, &rename, logger.position(), InForceStamp::default());
    let commit = logger.prepare(&mut logger.job(rename.clone()));
    // Its token expires.
    logger.leader.now_ms += 120_000;
    logger.start.now_ms += 120_000;
    let refusal = logger.log(commit);
    logger.log(command::declined(&rename, logger.position(), &refusal).unwrap());
    assert!(!logger.leader.state.directory.has_user("anna"));
    for node in [logger.undo(mistake).0, logger.without(0)] {
        assert!(!node.state.directory.has_user("anna"));
    }
}

#[test]
fn a_rename_that_root_has_repeated_during_a_hold_is_not_taken_for_judged() {
    let mut leader = Leader::new();
    leader.state.mode.held = true;
    let mut logger = Logger::after(leader);
    let (mistake, _) = logger.send(&write([on_ward("grant", "ana")]), 0);
    logger.send(&write([on_ward("grant", "bo")]), 0);
    let naming = json!({"op": "leave", "subject": "anna", "group": "scim/left-out/user-0-1"});
    let changes = [on_ward("grant", "anna"), of("revoke_all", "ana"), naming];
    let (rename, _) = logger.send(&write(changes), 0);
    assert_eq!(logger.undo(mistake).1, [(rename, Mishap::NotJudged)]);
}
