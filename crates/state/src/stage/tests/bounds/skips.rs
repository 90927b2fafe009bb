//! S1: what becomes of the entries after a skipped one.

mod every_entry;
mod outcomes;
mod sweeps;
mod undoing;

use inforce_log::Skipped;

use super::*;

const COUNT: u32 = 6_000;

/// A leader that keeps its log, and the snapshot that the log follows.
struct Logger {
    leader: Leader,
    start: Leader,
    log: Vec<Bytes>,
}

impl Logger {
    fn after(leader: Leader) -> Self {
        Self { start: leader.twin(), leader, log: Vec::new() }
    }

    fn log(&mut self, entry: Bytes) -> Bytes {
        self.log.push(entry.clone());
        self.leader.log(&entry)
    }

    /// Logs all of the job but its last entry, which it gives.
    fn prepare(&mut self, job: &mut Job) -> Bytes {
        loop {
            match self.leader.next_of(job).unwrap() {
                (entry, true) => return entry,
                (entry, false) => self.log(entry),
            };
        }
    }

    fn finish(&mut self, mut job: Job) {
        loop {
            let last = self.prepare(&mut job);
            let reply = self.log(last);
            if !reply.is_empty() {
                job.finished(reply);
                break;
            }
        }
        while let Some((sweep, _)) = self.leader.next_of(&mut job) {
            self.log(sweep);
        }
    }

    fn job(&self, entry: Bytes) -> Job {
        Job::with_stage(entry, self.leader.state.ledger.position().0 << 8)
    }

    fn stage(&mut self, entry: Bytes) {
        self.finish(self.job(entry));
    }

    /// The state that a node rebuilds without the `nth` entry.
    fn without(&self, nth: usize) -> Leader {
        self.skip(nth).0
    }

    /// The same, and the staged request that the operator is shown.
    fn skip(&self, nth: usize) -> (Leader, Bytes) {
        let mut node = self.start.twin();
        let mut lost = Bytes::new();
        let first = node.state.ledger.position().0 + 1;
        let stamp = Stamp { run_id: 1, unix_ms: node.now_ms, lead_ms: 0, steady_ms: node.now_ms };
        let entries = Vec::from_iter(self.log.iter().cloned().zip(first..).map(|(command, at)| {
            let body = Body::Proposed { stamp, command: Some(command) };
            Committed { position: Position(at), term: 1, body }
        }));
        for (at, Committed { position, body, .. }) in entries.iter().cloned().enumerate() {
            if at == nth {
                lost = node.state.prepare_skip(&self.log[at], &entries[at + 1..]);
                let skipped = Skipped {
                    position,
                    operator: "operator".into(),
                    maybe_acknowledged: true,
                    node: "node-1".parse().unwrap(),
                    file: "skipped".into(),
                };
                node.log_body(Body::Skipped { stamp, skipped });
            } else {
                node.log_body(body);
            }
        }
        node.sweep();
        (node, lost)
    }
}

fn own_chart(nurse: u32) -> Value {
    let chart = format!("chart/{nurse}");
    json!({"op": "grant", "subject": format!("nurse-{nurse}"), "action": "read", "resource": chart})
}

#[test]
fn later_staged_requests_apply_to_the_people_whom_they_name() {
    let requests = [
        write(grants(0..COUNT)),
        write((0..COUNT).map(own_chart)),
        write((0..COUNT).map(|it| of("revoke_all", it))),
    ];
    let mut logger = Logger::after(Leader::new());
    logger.log(write([on_ward("grant", "a-new-name")]));
    let mut expected = Leader::new();
    for request in requests {
        assert_eq!(reply(&expected.log(&request)), APPLIED);
        logger.stage(request);
    }
    expected.sweep();
    let node = logger.without(0);
    assert!(node.contents() == expected.contents());
    assert!(node.audited == expected.audited);
}

#[test]
fn whichever_entry_of_a_stage_is_skipped_the_next_stage_applies() {
    let logger = || {
        let mut logger = Logger::after(Leader::new());
        logger.stage(write((0..COUNT).map(own_chart)));
        let entries = logger.log.len();
        logger.stage(write(grants(0..COUNT)));
        (logger, entries)
    };
    for nth in 0..logger().1 {
        let node = logger().0.without(nth);
        assert!(node.allows(0) && node.allows(COUNT - 1), "without entry {nth}");
    }
}

#[test]
fn a_stage_that_is_open_at_the_skip_applies_as_its_bytes_say() {
    let mut logger = Logger::after(Leader::new());
    let mut job = logger.job(write((0..COUNT).map(own_chart)));
    for _ in 0..3 {
        let (entry, _) = logger.leader.next_of(&mut job).unwrap();
        logger.log(entry);
    }
    logger.log(write([on_ward("grant", "a-new-name")]));
    logger.finish(job);
    let mut expected = Leader::new();
    expected.given((0..COUNT).map(own_chart));
    assert!(logger.without(3).contents() == expected.contents());
}

#[test]
fn a_verdict_is_judged_again_without_the_skipped_entry() {
    let mut leader = Leader::new();
    let maria = leader.appoint("maria", json!({"change_under": ["hospital"]}));
    let mut logger = Logger::after(leader);
    logger.log(write([json!({"op": "set_parent", "resource": "ward", "parent": "hospital"})]));
    logger.stage(write_as(&maria, json!({"changes": Vec::from_iter(grants(0..COUNT))})));
    assert!(logger.leader.allows(7));
    assert!(!logger.without(0).allows(7));
}

#[test]
fn a_request_applies_where_it_was_decided_and_not_at_a_commit_that_was_overtaken() {
    let mut leader = Leader::new();
    leader.given(grants(0..COUNT));
    let mut logger = Logger::after(leader);
    logger.log(write([on_ward("grant", "a-new-name")]));
    let mut job = logger.job(write((0..COUNT).map(|it| of("revoke_all", it))));
    let commit = logger.prepare(&mut job);
    logger.log(write([join(7, "nurses"), on_ward("grant", "nurses")]));
    assert!(logger.log(commit).is_empty());
    logger.log(write([on_ward("grant", 8)]));
    logger.finish(job);
    let node = logger.without(0);
    assert!(!node.allows(7) && !node.allows(8));
}

#[test]
fn an_abandoned_request_stays_out() {
    let mut logger = Logger::after(Leader::new());
    logger.log(write([on_ward("grant", "a-new-name")]));
    let changes = grants(0..COUNT).chain([of("revoke_all", "ana")]);
    let commit = logger.prepare(&mut logger.job(write(changes)));
    logger.log(write([join("ana", "nurses")]));
    assert!(logger.log(commit).is_empty());
    logger.log(crate::stage::abort());
    assert!(!logger.without(0).allows(7));
}

#[test]
fn an_offboarding_that_the_skip_has_made_costly_still_applies() {
    let mut leader = Leader::new();
    leader.given((0..COUNT).map(|it| join("ana", it)).chain(grants(0..1)));
    let mut logger = Logger::after(leader);
    logger.log(write([of("revoke_all", "ana")]));
    while logger.leader.state.needs_sweep() {
        logger.log(Command::Sweep(InForceStamp::default()).encode());
    }
    let repeat = command::fueled(100, &write([of("revoke_all", "ana")]));
    assert_eq!(reply(&logger.log(repeat)), APPLIED);
    assert!(!logger.without(0).allows("ana"));
}

#[test]
fn a_providers_staged_rename_moves_what_its_user_holds() {
    let mut leader = Leader::new();
    let (id, hiring) = hire("ana");
    assert!(is_done(&leader.log(&leader.provision(&hiring))));
    leader.given((0..COUNT).map(|it| join("ana", it)).chain(grants(0..1)));
    let mut logger = Logger::after(leader);
    logger.log(write([on_ward("grant", "a-new-name")]));
    let user = json!({"userName": "anna", "active": true});
    let revision = Revision::of_document(Kind::User, user.as_object().unwrap()).unwrap();
    logger.stage(logger.leader.provision(&Operation::Revise(id, revision)));
    let node = logger.without(0);
    assert!(node.allows("anna") && !node.allows("ana") && !node.allows("a-new-name"));
    assert!(node.state.directory.has_user("anna"));
}
