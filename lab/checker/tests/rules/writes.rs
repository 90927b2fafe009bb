//! Flaws in what the administrator was told.

use inforce_checker::{Rule, history::*};

use crate::history::*;

#[test]
fn a_write_must_follow_those_acknowledged_before_it() {
    let mut history = History::sound();
    history.write(25, span(4000, 4010), vec![]);
    history.breaks(&[Rule::Order]);
}

#[test]
fn a_position_given_out_twice_shows_a_lost_write() {
    let mut history = History::sound();
    history.request(31, vec![], None);
    history.attempt(31, span(1020, 1500), Outcome::InForce(30));
    history.breaks(&[Rule::Order, Rule::Trail]);
}

#[test]
fn a_retry_must_get_the_first_position() {
    let mut history = History::sound();
    history.attempt(10, span(4000, 4010), Outcome::InForce(10));
    history.passes();
    history.attempt(10, span(5000, 5010), Outcome::InForce(40));
    history.breaks(&[Rule::Once]);
}

#[test]
fn an_old_id_with_other_changes_must_conflict() {
    let mut history = History::sound();
    history.attempt(10, span(4000, 4010), Outcome::Conflict).altered = true;
    history.passes();
    history.attempt(10, span(5000, 5010), Outcome::InForce(10)).altered = true;
    history.breaks(&[Rule::Once]);
}

#[test]
fn a_faithful_retry_must_not_conflict() {
    let mut history = History::sound();
    history.attempt(REVOCATION, span(4000, 4010), Outcome::Conflict);
    history.breaks(&[Rule::Retryable, Rule::Once]);
}

#[test]
fn not_applied_must_mean_not_applied() {
    let mut history = History::sound();
    history.request(40, vec![grant(CHART)], None);
    history.attempt(40, span(70_000, 70_010), Outcome::NotApplied);
    history.check(0, 71_000, 30, Reply::Allow(10));
    history.breaks(&[Rule::Prefix]);
}

#[test]
fn a_write_left_unknown_permits_either_answer_but_is_a_lack_of_progress() {
    let mut history = History::sound();
    history.request(40, vec![grant(CHART)], None);
    history.attempt(40, span(70_000, 70_010), Outcome::Unknown);
    history.attempt(40, span(70_020, 70_030), Outcome::NotApplied);
    history.check(0, 71_000, 30, Reply::Allow(10));
    history.check(1, 71_000, 30, Reply::Deny(10));
    history.breaks(&[Rule::Progress]);
    history.attempt(40, span(72_000, 72_010), Outcome::InForce(40));
    history.breaks(&[Rule::Prefix]);
}

#[test]
fn a_precondition_decides_at_the_writes_position() {
    for (exists, outcome, broken) in [
        (false, Outcome::InForce(40), &[][..]),
        (true, Outcome::InForce(40), &[Rule::Precondition]),
        (true, Outcome::PreconditionFailed, &[]),
        (false, Outcome::PreconditionFailed, &[Rule::Precondition]),
    ] {
        let mut history = History::sound();
        let precondition = Precondition { ward: WARD, grant: CHART, exists };
        history.request(40, vec![grant(CHART)], Some(precondition));
        history.attempt(40, span(70_000, 70_010), outcome);
        history.breaks(broken);
    }
}

#[test]
fn an_export_must_be_whole_exact_and_fresh() {
    for (told, position, grants) in
        [(10, 10, &[][..]), (20, 20, &[CHART]), (20, 10, &[CHART]), (10, 10, &[CHART, CHART])]
    {
        let mut history = History::sound();
        history.export(told, position, grants);
        history.breaks(&[Rule::Export]);
    }
}

#[test]
fn a_list_must_be_whole_exact_and_fresh() {
    for (told, position, allowed, broken) in [
        (10, 10, vec![Some(CHART)], &[][..]),
        (10, 10, vec![], &[Rule::Inquiry]),
        (20, 20, vec![Some(CHART)], &[Rule::Inquiry]),
        (20, 10, vec![Some(CHART)], &[Rule::Inquiry]),
        (10, 10, vec![Some(CHART), None], &[Rule::Inquiry]),
    ] {
        let mut history = History::sound();
        let inquiry = Inquiry { told, position, ward: WARD, asked: vec![CHART], allowed };
        history.events.push(Event::Inquiry(inquiry));
        history.breaks(broken);
    }
}

#[test]
fn the_trail_must_be_whole_exact_in_order_and_the_same_everywhere() {
    let flaws: [fn(&mut Trail); 5] = [
        |trail| _ = trail.watched.pop(),
        |trail| trail.watched.push((40, Some(10))),
        |trail| trail.watched.reverse(),
        |trail| trail.hashes[1] = Ok("b".into()),
        |trail| trail.hashes.fill(Err("a volume is missing".into())),
    ];
    for flaw in flaws {
        let mut history = History::sound();
        flaw(&mut history.trail);
        history.breaks(&[Rule::Trail]);
    }
}

#[test]
fn a_silent_cache_may_cost_one_lease_plus_what_the_machine_stalled() {
    let mut history = History::sound();
    history.write(40, span(1600, 2400), vec![]);
    history.stall(StallMonitor::Core(0), span(1700, 1730));
    history.stall(StallMonitor::Core(1), span(1800, 1830));
    history.breaks(&[Rule::Wait]);
    history.stall(StallMonitor::Disk, span(1900, 1930));
    history.passes();
}

#[test]
fn a_slow_cache_may_cost_two_seconds_and_no_more() {
    let mut history = History::sound();
    history.fault(Reach::Hampered(vec![1]), span(10_000, 20_000));
    history.write(40, span(11_000, 13_200), vec![]);
    history.passes();
    history.write(50, span(14_000, 16_300), vec![]);
    history.breaks(&[Rule::Wait]);
}

#[test]
fn nothing_is_acknowledged_without_a_majority() {
    let mut history = History::sound();
    history.fault(Reach::Leaderless, span(10_000, 20_000));
    history.write(40, span(9_999, 10_010), vec![]);
    history.passes();
    history.write(50, span(11_000, 11_010), vec![]);
    history.breaks(&[Rule::Majority]);
}

#[test]
fn writes_must_go_on_without_a_minority() {
    let mut history = History::sound();
    history.fault(Reach::Minority, span(10_000, 20_000));
    history.write(40, span(10_010, 20_010), vec![]);
    history.breaks(&[Rule::Progress]);
}
