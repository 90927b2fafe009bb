//! Flaws in what workers were answered.

use inforce_checker::{Rule, history::*, ward::*};

use crate::history::*;

#[test]
fn an_answer_from_before_an_acknowledged_revocation_is_stale() {
    let mut history = History::sound();
    history.check(1, 201, 20, Reply::Allow(-10));
    history.breaks(&[Rule::Fresh]);
}

#[test]
fn a_stale_answer_cannot_hide_behind_a_fresh_position() {
    let mut history = History::sound();
    history.check(1, 201, 20, Reply::Allow(0));
    history.breaks(&[Rule::Prefix]);
}

#[test]
fn servers_may_disagree_about_a_change_that_is_not_yet_acknowledged() {
    let mut history = History::sound();
    history.check(1, 196, 10, Reply::Allow(0));
    history.passes();
}

#[test]
fn half_a_batch_is_no_prefix() {
    for lead in [0, 10] {
        let mut history = History::sound();
        let other = CHART.onwards().nth(1).unwrap();
        history.write(40, span(70_000, 70_010), vec![grant(CHART), grant(other)]);
        history.check(0, 70_005, 30, Reply::Allow(lead)).replies.push(Reply::Deny(lead));
        history.breaks(&[Rule::Prefix]);
    }
}

#[test]
fn a_handle_must_not_go_back() {
    let mut history = History::sound();
    history.check(0, 196, 10, Reply::Allow(0));
    history.breaks(&[Rule::Monotonic]);
}

#[test]
fn a_token_must_be_honoured_or_refused() {
    let mut history = History::sound();
    history.check(1, 195, 10, Reply::Refused(None)).manner = Manner::AtLeast(10);
    history.passes();
    history.check(1, 196, 10, Reply::Allow(0)).manner = Manner::AtLeast(10);
    history.breaks(&[Rule::Token]);
}

#[test]
fn one_call_has_one_position() {
    let mut history = History::sound();
    let round = history.check(1, 195, 10, Reply::Allow(0));
    round.manner = Manner::Together;
    round.replies.push(Reply::Deny(10));
    history.breaks(&[Rule::Together]);
}

#[test]
fn a_silenced_server_may_answer_for_one_lease_and_no_longer() {
    let mut history = History::sound();
    history.check(1, 1499, 20, Reply::Deny(0));
    history.passes();
    history.check(1, 1501, 30, Reply::Deny(0));
    history.breaks(&[Rule::Refuse]);
}

#[test]
fn a_neighbour_may_answer_for_a_silenced_server_but_under_the_same_rules() {
    let after = |reply| {
        let mut history = History::sound();
        history.fall_back(1700, 20, Reply::Deny(5));
        history.fall_back(1701, 20, reply);
        history
    };
    after(Reply::Deny(5)).passes();
    after(Reply::Deny(4)).breaks(&[Rule::Monotonic]);
    after(Reply::Allow(5)).breaks(&[Rule::Prefix]);
    after(Reply::Allow(-1)).breaks(&[Rule::Fresh, Rule::Monotonic]);
}

#[test]
fn neighbours_that_never_answer_prove_nothing() {
    let mut history = History::sound();
    history.fall_back(1700, 20, Reply::Refused(None));
    history.breaks(&[Rule::Evidence]);
}

#[test]
fn an_error_is_not_a_refusal() {
    let mut history = History::sound();
    history.check(1, 1700, 30, Reply::Failed("damaged".into()));
    history.breaks(&[Rule::Retryable]);
}

#[test]
fn a_server_may_refuse_for_five_seconds_after_its_fault_and_no_longer() {
    let mut history = History::sound();
    history.check(1, 7999, 30, Reply::Refused(None));
    history.passes();
    history.check(1, 8001, 30, Reply::Refused(None));
    history.breaks(&[Rule::Available]);
}

#[test]
fn only_a_long_stall_of_a_core_excuses_a_refusal_through_a_leaders_death() {
    let mut history = History::sound();
    history.fault(Reach::Minority, span(10_000, 12_000));
    history.write(31, span(11_000, 11_010), vec![]);
    history.rounds.iter_mut().for_each(|rounds| rounds.last_mut().unwrap().told = 31);
    history.check(0, 10_600, 30, Reply::Refused(None));
    history.stall(StallMonitor::Disk, span(10_000, 10_600));
    history.stall(StallMonitor::Core(0), span(10_400, 10_500));
    history.stall(StallMonitor::Core(1), span(10_300, 10_400));
    history.breaks(&[Rule::Available]);
    history.stall(StallMonitor::Core(0), span(10_550, 10_580));
    history.passes();
}

/// With adaptive leases and a node down, a check on a healthy server is answered after `ms`.
fn waiting_for(ms: u64) -> History {
    let mut history = History::sound();
    history.events[0] =
        Event::Staged(Stage { lease: None, nodes: 3, servers: 2, ..Stage::default() });
    history.fault(Reach::Minority, span(10_000, 12_000));
    history.check(0, 10_100, 30, Reply::Deny(0)).took = ms * 1_000;
    history
}

fn is_available(history: &History) -> bool {
    !history.report().broken().contains(&Rule::Available)
}

#[test]
fn a_healthy_server_keeps_no_check_waiting_for_over_300_ms() {
    assert!(is_available(&waiting_for(300)));
    assert!(!is_available(&waiting_for(301)));
}

#[test]
fn a_long_wait_is_not_excused_by_trouble_that_began_after_its_first_300_ms() {
    for (began, is_excused) in [(10_390, true), (10_410, false)] {
        let mut stalled = waiting_for(900);
        stalled.stall(StallMonitor::Core(0), span(began, began + 200));
        assert_eq!(is_available(&stalled), is_excused);
        let mut hampered = waiting_for(900);
        hampered.fault(Reach::Hampered(vec![0]), span(began, began + 200));
        assert_eq!(is_available(&hampered), is_excused);
    }
}

#[test]
fn a_freeze_of_workers_excuses_only_a_wait_that_lasted_until_the_thaw() {
    for (thawed, is_excused) in [(10_990, true), (11_500, false), (10_050, false)] {
        let mut history = waiting_for(900);
        history.fault(Reach::Workers, span(10_000, thawed));
        assert_eq!(is_available(&history), is_excused, "thawed at {thawed} ms");
    }
}

/// Expires at 71 s, with a write every 100 ms around it: position 100 at 70 s, 110 at 71 s.
fn expiring() -> History {
    let mut history = History::sound();
    let expiring = Op::Grant { grant: CHART, expires: Some(at(71_000)) };
    history.write(40, span(65_000, 65_010), vec![expiring]);
    for step in 0..100 {
        history.write(100 + step, span(70_000 + step * 100, 70_010 + step * 100), vec![]);
    }
    history
}

#[test]
fn a_grant_expires_neither_early_nor_more_than_a_second_late() {
    for (told, reply, broken) in [
        (109, Reply::Deny(0), &[Rule::Prefix][..]),
        (110, Reply::Deny(0), &[]),
        (120, Reply::Allow(0), &[]),
        (121, Reply::Allow(0), &[Rule::Prefix]),
    ] {
        let mut history = expiring();
        history.check(0, 71_990, told, reply);
        history.breaks(broken);
    }
}

#[test]
fn an_expiry_may_wait_for_a_leader() {
    let mut history = expiring();
    history.fault(Reach::Minority, span(70_500, 75_000));
    history.check(0, 90_000, 155, Reply::Overdue);
    history.check(1, 90_000, 155, Reply::Deny(0));
    history.check(0, 90_500, 155, Reply::Deny(0));
    history.passes();
    history.check(0, 91_000, 165, Reply::Overdue);
    history.breaks(&[Rule::Available]);
    history.check(0, 92_000, 165, Reply::Allow(0));
    history.breaks(&[Rule::Prefix, Rule::Available]);
}

#[test]
fn a_check_waits_longer_only_for_an_expiry_that_decides_it() {
    for (began, told, ms, is_excused) in [
        (70_900, 108, 1_300, true),
        (70_900, 108, 1_301, false),
        (70_550, 104, 301, false),
        (70_550, 104, 500, false),
        (71_900, 118, 500, false),
    ] {
        let mut history = expiring();
        history.events[0] =
            Event::Staged(Stage { lease: None, nodes: 3, servers: 2, ..Stage::default() });
        history.fault(Reach::Minority, span(70_500, 75_000));
        history.check(0, began, told, Reply::Overdue).took = ms * 1_000;
        let waited = history.report().to_string().contains("waited for");
        assert_eq!(!waited, is_excused, "{ms} ms from {began}");
    }
}

#[test]
fn a_renewed_grant_outlives_its_old_expiry() {
    let mut history = expiring();
    history.write(50, span(66_000, 66_010), vec![grant(CHART)]);
    history.check(0, 90_000, 150, Reply::Deny(0));
    history.breaks(&[Rule::Prefix]);
}

#[test]
fn no_grant_allows_for_over_a_second_after_its_time_even_without_a_leader() {
    for (ms, broken) in [(71_990, &[][..]), (72_010, &[Rule::Expiry])] {
        let mut history = expiring();
        history.fault(Reach::Minority, span(70_500, 75_000));
        history.check(0, ms, 104, Reply::Allow(0));
        history.check(0, 90_000, 199, Reply::Deny(0));
        history.check(1, 90_000, 199, Reply::Deny(0));
        history.breaks(broken);
    }
}

#[test]
fn a_refusal_may_blame_only_an_expiry_that_is_due_and_decides_the_answer() {
    let other = Triple::new(1, 0, 0);
    for (ms, told, question, broken) in [
        (71_800, 115, CHART, &[][..]),
        (70_900, 108, CHART, &[Rule::Available]),
        (71_800, 115, other, &[Rule::Available]),
        // With a leader, the expiry must have committed by this position.
        (72_200, 121, CHART, &[Rule::Available]),
    ] {
        let mut history = expiring();
        history.check(0, ms, told, Reply::Overdue).first = question;
        history.breaks(broken);
    }
    let mut history = expiring();
    let join = Op::Join { subject: 0, group: 1 };
    history.write(50, span(66_000, 66_010), vec![join, grant(other)]);
    history.check(0, 71_800, 115, Reply::Overdue);
    history.breaks(&[Rule::Available]);
}
