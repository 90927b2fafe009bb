//! Runs that proved nothing or ended badly, and the way of a history through its files.

use std::fs;

use inforce_checker::{Count, Rule, history::*, record::Recorder};

use crate::history::*;

#[test]
fn the_sound_history_passes() {
    History::sound().passes();
}

#[test]
fn a_run_of_refusals_proves_nothing() {
    let mut history = History::sound();
    (0..10).for_each(|ms| _ = history.check(1, 2000 + ms, 30, Reply::Refused(None)));
    history.breaks(&[Rule::Evidence]);
}

#[test]
fn a_run_in_which_no_check_raced_a_change_proves_nothing() {
    let mut history = History::sound();
    history.rounds[0].retain(|round| round.began != at(195));
    history.breaks(&[Rule::Evidence]);
}

#[test]
fn a_fault_that_did_not_fire_proves_nothing() {
    let mut history = History::sound();
    history.fault(Reach::Workers, span(5000, 6000)).fired = false;
    history.breaks(&[Rule::Evidence]);
}

#[test]
fn a_machine_that_stalled_throughout_proves_nothing() {
    let mut history = History::sound();
    history.stall(StallMonitor::Core(0), span(0, 60_000));
    history.breaks(&[Rule::Evidence]);
}

#[test]
fn a_run_proves_nothing_of_a_rate_that_it_did_not_offer() {
    let offering = |sent, late| {
        let mut history = History::sound();
        history.events.push(Event::Offer(Offer { due: 500, sent, late }));
        history
    };
    offering(499, 100).passes();
    offering(280, 0).breaks(&[Rule::Evidence]);
    offering(500, 300).breaks(&[Rule::Evidence]);
}

#[test]
fn a_wave_in_which_no_agent_loaded_from_another_proves_nothing_of_sharing() {
    let sharing = |disturbed, whole, part| {
        let mut history = History::sound();
        history.events.push(Event::Sharing(Sharing { disturbed, whole, part }));
        history
    };
    sharing(false, 1, 0).passes();
    sharing(true, 0, 1).passes();
    sharing(false, 0, 2).breaks(&[Rule::Evidence]);
    sharing(true, 2, 0).breaks(&[Rule::Evidence]);
}

#[test]
fn every_server_must_answer_in_the_end() {
    let mut history = History::sound();
    history.rounds[1].pop();
    history.breaks(&[Rule::Progress]);
}

#[test]
fn no_member_may_die_unbidden() {
    let mut history = History::sound();
    history.events.push(Event::Failure(at(5000), "node-1 exited".into()));
    history.breaks(&[Rule::Progress]);
}

#[test]
fn files_keep_a_flaw_even_if_their_recorder_was_killed_in_the_middle_of_a_record() {
    let mut history = History::sound();
    history.check(1, 201, 20, Reply::Allow(-10));
    history.check(1, 61_000, 30, Reply::Deny(0));
    let directory = tempfile::tempdir().unwrap();
    let mut events = Recorder::of_events(directory.path(), "all").unwrap();
    history.all_events().iter().for_each(|event| events.record(event).unwrap());
    events.flush().unwrap();
    for (server, rounds) in history.rounds.iter().enumerate() {
        let handle = Handle { server, name: format!("worker-{server}"), neighbours: 0 };
        let mut recorder = Recorder::of_rounds(directory.path(), &handle).unwrap();
        rounds.iter().for_each(|round| recorder.record(round).unwrap());
    }
    let torn = directory.path().join("worker-1.rounds");
    let bytes = fs::read(&torn).unwrap();
    fs::write(&torn, &bytes[..bytes.len() - 3]).unwrap();

    let report = inforce_checker::judge(directory.path()).unwrap();
    assert_eq!(report.broken(), [Rule::Fresh]);
    assert_eq!(report.count(Count::Answered), history.report().count(Count::Answered) - 1);
}
