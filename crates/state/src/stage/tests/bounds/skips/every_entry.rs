//! A skip, or a restore, at each entry of a stage leaves its request whole or absent.

use super::*;
use crate::stage::{StageCommand, Step};

/// Whether `entry` is one that would change something even after a skip.
fn is_essential(entry: &Bytes) -> bool {
    let (command, _) = Command::decode(entry).unwrap();
    matches!(
        command,
        Command::Stage(StageCommand::Step { step: Step::Commit(_) | Step::Amend(_), .. })
    )
}

fn offboarding() -> Logger {
    let mut leader = Leader::new();
    leader.given(grants(0..COUNT));
    let mut logger = Logger::after(leader);
    logger.stage(write((0..COUNT).map(|it| of("revoke_all", it))));
    logger.sweep();
    logger
}

fn rename() -> Logger {
    let mut leader = Leader::new();
    let (id, hiring) = hire("ana");
    assert!(is_done(&leader.log(&leader.provision(&hiring))));
    leader.given((0..COUNT).map(|it| join("ana", it)).chain(grants(0..1)));
    let mut logger = Logger::after(leader);
    let user = json!({"userName": "anna", "active": true});
    let revision = Revision::of_document(Kind::User, user.as_object().unwrap()).unwrap();
    logger.stage(logger.leader.provision(&Operation::Revise(id, revision)));
    logger.sweep();
    logger
}

fn is_same(one: &Leader, other: &Leader) -> bool {
    let has_anna =
        |it: &Leader| [it.state.directory.has_user("anna"), it.state.ledger.is_person("anna")];
    one.contents() == other.contents() && has_anna(one) == has_anna(other)
}

#[test]
fn only_the_skip_of_a_commit_or_an_amendment_loses_a_request_and_then_shows_it() {
    for logger in [offboarding(), rename()] {
        for (nth, entry) in logger.log.iter().enumerate() {
            let (node, lost) = logger.skip(nth);
            let expected = if is_essential(entry) { &logger.start } else { &logger.leader };
            assert!(is_same(&node, expected), "without entry {nth}");
            assert_eq!(lost.len() > COUNT as usize, is_essential(entry), "without entry {nth}");
        }
    }
}

#[test]
fn a_restore_has_a_request_only_if_its_backup_has_the_commit() {
    for Logger { leader, start, log } in [offboarding(), rename()] {
        let commit = log.iter().rposition(is_essential).unwrap();
        let mut node = start.twin();
        for (nth, entry) in log.iter().enumerate() {
            node.log(entry);
            let mut restored = node.twin();
            restored.restart(Some(Founding { id: 7, generation: 7, nodes: Vec::new() }));
            assert!(!restored.state.has_open_stage(), "after entry {nth}");
            restored.sweep();
            let expected = if nth < commit { &start } else { &leader };
            assert!(is_same(&restored, expected), "after entry {nth}");
        }
    }
}
