//! The rules for runs with several histories.

use inforce_checker::history::{Event, Fault, Moment, Position, Reach, Span, Stage};
use inforce_checker::restores::{Check, Founding, Key, Origin, Point, Record};
use inforce_checker::{Checker, Rule};

const OLD: Origin = 1;
const NEW: Origin = 2;
const REHEARSAL: Origin = 3;

/// Each is revoked: before the backup, after it, after the restore, and in the rehearsal.
const KEPT: Key = Key(0);
const LOST: Key = Key(2);
const LATEST: Key = Key(4);
const REHEARSED: Key = Key(6);

fn at(second: u64) -> Span {
    Span { from: Moment(second * 1_000_000), to: Moment(second * 1_000_000) }
}

fn point(origin: Origin, position: Position) -> Point {
    Point { origin, position }
}

fn check(server: usize, second: u64, key: Key, answer: Option<(bool, Position)>) -> Record {
    let reply = answer.ok_or_else(|| "no lease".to_owned());
    Record::Check(Check { server, span: at(second), told: point(NEW, 12), key, reply })
}

/// The rules that a sound run breaks once it has `more`. The cluster is restored at 10 s. Its old
/// nodes return at 30 s, and server 1 reaches only those until 50 s.
fn broken(more: Record) -> Vec<Rule> {
    let founding = |origin, second, backup| {
        let is_rehearsal = origin == REHEARSAL;
        Record::Founding(Founding { origin, began: at(second).from, backup, is_rehearsal })
    };
    let span = Span { from: at(10).from, to: at(50).to };
    let records = [
        founding(OLD, 0, None),
        founding(NEW, 10, Some(point(OLD, 10))),
        founding(REHEARSAL, 20, Some(point(NEW, 12))),
        Record::Change(KEPT, at(1), Some(point(OLD, 10))),
        Record::Change(LOST, at(2), Some(point(OLD, 11))),
        Record::Change(LATEST, at(15), Some(point(NEW, 12))),
        Record::Change(REHEARSED, at(25), Some(point(REHEARSAL, 13))),
        Record::Uninformed(1, span),
        Record::Return(OLD, at(30).from),
        check(1, 45, LATEST, None),
        more,
        check(0, 70, LATEST, Some((false, 12))),
        check(1, 70, LOST, Some((true, 12))),
    ];
    let reach = Reach::Hampered(vec![0, 1]);
    let mut events = Vec::from(records.map(Event::Restores));
    events.push(Event::Staged(Stage { lease: None, nodes: 3, servers: 2, ..Stage::default() }));
    events.push(Event::Fault(Fault {
        kind: "restore".into(),
        reach,
        span,
        held: span,
        fired: true,
    }));
    Checker::new(&events).conclude([]).broken()
}

#[test]
fn a_restored_history_has_what_its_backup_had_and_no_more() {
    assert_eq!(broken(check(0, 60, KEPT, Some((false, 20)))), []);
    assert_eq!(broken(check(0, 60, KEPT, Some((true, 20)))), [Rule::Fresh]);
    assert_eq!(broken(check(0, 60, LOST, Some((false, 20)))), [Rule::Fresh]);
    assert_eq!(broken(check(0, 60, KEPT, Some((false, 11)))), [Rule::Fresh]);
}

#[test]
fn an_answer_from_old_nodes_is_excused_only_while_neither_they_nor_the_server_can_know() {
    let stale = |server, second| broken(check(server, second, LATEST, Some((true, 99))));
    assert_eq!(stale(1, 39), []);
    assert_eq!(stale(1, 41), [Rule::Fresh]);
    assert_eq!(stale(0, 39), [Rule::Fresh]);
}

#[test]
fn no_answer_is_from_a_rehearsal() {
    assert_eq!(broken(check(1, 35, REHEARSED, Some((true, 13)))), []);
    assert_eq!(broken(check(1, 35, REHEARSED, Some((false, 13)))), [Rule::Fresh]);
}

#[test]
fn old_nodes_that_have_had_time_to_hear_acknowledge_nothing() {
    let write = |second| broken(Record::Change(Key(8), at(second), Some(point(OLD, 99))));
    assert_eq!(write(39), []);
    assert_eq!(write(41), [Rule::Retired]);
}

#[test]
fn servers_answer_again_after_a_restore() {
    assert_eq!(broken(check(0, 54, KEPT, None)), []);
    assert_eq!(broken(check(0, 56, KEPT, None)), [Rule::Available]);
}
