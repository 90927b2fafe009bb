//! The repair's decisions: scripted where a flaw would show once in millions of random runs.

mod fallbacks;
mod simulation;
mod toy_raft;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use openraft::EntryPayload;

use self::toy_raft::{HISTORY, membership, name};
use super::Report;
use super::survey::{Survey, Verdict};
use crate::Phase;
use crate::disk::{Contents, Edit};
use crate::types::{Entry, log_id};

/// A log of one term, in which each entry names these voters and all but the last are committed.
fn log(term: u64, memberships: &[&[usize]]) -> Contents {
    let mut log = Contents::default();
    log.edit(Edit::Join(HISTORY));
    for (index, voters) in (0..).zip(memberships) {
        log.last().into_iter().for_each(|id| _ = log.commit(id));
        let payload = EntryPayload::Membership(membership(voters.iter().copied().map(name)));
        log.edit(Edit::Append(vec![Entry { log_id: log_id(term, index), payload }]));
    }
    log
}

/// Node 0, whose disk is empty, hears `(node, run, log)` from each of `answers`.
fn round(survey: &mut Survey, answers: &[(usize, u64, &Contents)], excused: &[usize]) -> Verdict {
    let heard = answers.iter().map(|(node, run_id, log)| (name(*node), Report::new(*run_id, log)));
    let excused = excused.iter().copied().map(name).collect();
    survey.judge(Report::new(0, &Contents::default()), heard.collect(), Range::default(), &excused)
}

fn survey() -> Survey {
    Survey::new(name(0), BTreeMap::new())
}

fn waiting_for(nodes: &[usize]) -> Verdict {
    Verdict::Wait(Phase::WaitingFor(nodes.iter().copied().map(name).collect::<BTreeSet<_>>()))
}

const THREE: &[usize] = &[0, 1, 2];

#[test]
fn an_entry_that_commits_during_a_round_and_dies_with_its_leader_is_found() {
    let short = log(1, &[THREE]);
    let long = log(1, &[THREE, THREE]);
    let survey = &mut survey();
    assert_eq!(round(survey, &[(1, 1, &long), (2, 1, &short)], &[]), Verdict::AskAgain);
    // Node 2 answers, then takes the entry. The leader, node 1, restarts without it, then answers.
    assert_eq!(round(survey, &[(1, 2, &short), (2, 1, &short)], &[]), Verdict::AskAgain);
    let verdict = round(survey, &[(1, 2, &short), (2, 1, &long)], &[]);
    assert!(matches!(verdict, Verdict::Found(target) if target.last == long.last()));
}

#[test]
fn logs_compare_by_term_before_length() {
    let long = log(1, &[THREE, THREE]);
    let recent = log(2, &[THREE]);
    let survey = &mut survey();
    let answers = [(1, 1, &long), (2, 1, &recent)];
    round(survey, &answers, &[]);
    let verdict = round(survey, &answers, &[]);
    assert!(matches!(verdict, Verdict::Found(target) if target.last == recent.last()));
}

#[test]
fn empty_disks_never_add_up_to_a_cluster() {
    let survey = &mut survey();
    let empty = Contents::default();
    for _ in 0..3 {
        let verdict = round(survey, &[(1, 1, &empty), (2, 1, &empty)], &[]);
        assert_eq!(verdict, Verdict::Wait(Phase::AwaitingInit));
    }
}

#[test]
fn a_removed_voter_is_asked_until_a_later_change_has_committed() {
    let history = [&[0, 1, 2, 3], THREE, THREE, THREE];
    for length in 2..=4 {
        let log = log(1, &history[..length]);
        let expected = if length < 4 { waiting_for(&[3]) } else { Verdict::AskAgain };
        assert_eq!(round(&mut survey(), &[(1, 1, &log), (2, 1, &log)], &[]), expected);
    }
}

#[test]
fn excuses_count_only_while_a_majority_remains() {
    let log = log(1, &[&[0, 1, 2, 3, 4]]);
    let two = [(1, 1, &log), (2, 1, &log)];
    assert_eq!(round(&mut survey(), &two, &[3]), waiting_for(&[4]));
    // Node 0 is empty, so it is no witness either.
    let lacking = Phase::TooFewWitnesses([0, 3, 4].map(name).into());
    assert_eq!(round(&mut survey(), &two, &[3, 4]), Verdict::Wait(lacking));
    let three = [(1, 1, &log), (2, 1, &log), (3, 1, &log)];
    assert_eq!(round(&mut survey(), &three, &[4]), Verdict::AskAgain);
    assert_eq!(round(&mut survey(), &two[..1], &[2, 3, 4]), waiting_for(&[2, 3, 4]));
}
