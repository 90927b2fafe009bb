//! The real writer against the real reader under loom, which tries their interleavings and every
//! stale value that the memory model lets a load return.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use inforce_protocol::{Incarnation, Moment, Origin};
use loom::sync::atomic::{AtomicBool, Ordering};

use crate::layout::state::State;
use crate::{Delta, Edge, Id, Question, ReadError, Reader, Relation, Space, Writer};

const FOREVER: Moment = Moment(u64::MAX);
const ANA: Id = Id(0);
const BO: Id = Id(1);

/// What a reader saw: a position and the answer at it, or a refusal.
type Seen = Option<(u64, bool)>;

/// Runs `write` against `read` in every order, and gives everything that `read` ever returned.
fn race<T: Ord + Send + 'static>(
    prepare: fn(&mut Writer),
    write: fn(&mut Writer, &AtomicBool),
    read: fn(&Reader, &AtomicBool) -> T,
) -> BTreeSet<T> {
    let outcomes = Arc::new(Mutex::new(BTreeSet::new()));
    let collected = Arc::clone(&outcomes);
    let mut model = loom::model::Builder::new();
    model.max_branches = 100_000;
    model.preemption_bound = Some(3);
    model.check(move || {
        let outcomes = Arc::clone(&collected);
        let both = spawn(move || {
            let mut writer = populated();
            prepare(&mut writer);
            let reader = writer.reader();
            let reported = Arc::new(AtomicBool::new(false));
            let heard = Arc::clone(&reported);
            let reading = spawn(move || read(&reader, &heard));
            write(&mut writer, &reported);
            let outcome = reading.join().unwrap();
            outcomes.lock().unwrap().insert(outcome);
        });
        both.join().unwrap();
    });
    std::mem::take(&mut outcomes.lock().unwrap())
}

/// Loom's own stacks are too small for a check.
fn spawn<T: Send + 'static>(
    run: impl FnOnce() -> T + Send + 'static,
) -> loom::thread::JoinHandle<T> {
    loom::thread::Builder::new().stack_size(1 << 15).spawn(run).unwrap()
}

/// At position 1, Ana may read the chart. Bo has a name and nothing else.
fn populated() -> Writer {
    let mut writer = Writer::create(None, Origin(1), Incarnation([1; 16])).unwrap();
    apply(&mut writer, |delta| {
        delta.set_name(Space::Subject, ANA, Some("ana"));
        delta.set_name(Space::Subject, BO, Some("bo"));
        delta.set_name(Space::Action, Id(0), Some("read"));
        delta.set_name(Space::Resource, Id(0), Some("chart"));
        delta.set_edge(grant(ANA), true);
    });
    writer
}

fn apply(writer: &mut Writer, fill: impl FnOnce(&mut Delta)) {
    let mut delta = Delta::default();
    fill(&mut delta);
    writer.apply(&delta.encode(), writer.position().next()).unwrap();
}

fn grant(subject: Id) -> Edge {
    Edge::grant(subject, Id(0), Id(0))
}

fn open(writer: &mut Writer) {
    writer.gate().set_deadline(FOREVER);
}

fn may_ana_read(reader: &Reader) -> Seen {
    let question = Question { scope: None, subject: "ana", action: "read", resource: "chart" };
    let mut allowed = [false];
    match reader.check(&[question], &mut allowed) {
        Ok(position) => Some((position.0, allowed[0])),
        Err(ReadError::Lapsed(_) | ReadError::Overtaken) => None,
        Err(error) => panic!("a race must not pass for {error:?}"),
    }
}

/// The answers among `seen`. Loom lets a load return a stale value for ever, so a reader that was
/// overtaken may keep finding the old position, and refuse.
fn answers(seen: BTreeSet<Seen>) -> Vec<(u64, bool)> {
    seen.into_iter().flatten().collect()
}

#[test]
fn a_deadline_never_covers_the_state_before_its_floor() {
    let catch_up_and_open = |writer: &mut Writer, _: &AtomicBool| {
        apply(writer, |delta| delta.set_edge(grant(ANA), false));
        open(writer);
    };
    let seen = race(|_| {}, catch_up_and_open, |reader, _| may_ana_read(reader));
    assert_eq!(seen, [None, Some((2, false))].into(), "K1, C3");
}

#[test]
fn half_a_batch_is_never_seen() {
    let hand_the_grant_to_a_group = |writer: &mut Writer, _: &AtomicBool| {
        apply(writer, |delta| {
            delta.set_edge(grant(ANA), false);
            delta.set_edge(Edge::link(Relation::Groups, ANA, BO), true);
            delta.set_edge(grant(BO), true);
        });
    };
    let seen = race(open, hand_the_grant_to_a_group, |reader, _| may_ana_read(reader));
    assert_eq!(seen, [Some((1, true)), Some((2, true))].into());
}

#[test]
fn a_reader_whose_record_is_reused_reads_again() {
    fn grant_to_bo(writer: &mut Writer) {
        apply(writer, |delta| delta.set_edge(grant(BO), true));
    }
    fn address_of(writer: &Writer, subject: Id) -> u32 {
        let pinned = writer.pin();
        let state = State::at(&pinned.region, pinned.position()).unwrap();
        state.heads(Space::Subject).unwrap().get(subject).unwrap()
    }
    let use_up_the_heap = |writer: &mut Writer| {
        (0..3).for_each(|_| grant_to_bo(writer));
        open(writer);
    };
    let revoke_and_reuse = |writer: &mut Writer, _: &AtomicBool| {
        let held_the_grant = address_of(writer, ANA);
        apply(writer, |delta| delta.set_edge(grant(ANA), false));
        grant_to_bo(writer);
        assert_eq!(address_of(writer, BO), held_the_grant, "the record was not reused");
    };
    let seen = race(use_up_the_heap, revoke_and_reuse, |reader, _| may_ana_read(reader));
    assert_eq!(answers(seen), [(4, true), (5, false), (6, false)]);
}

#[test]
fn a_name_is_found_while_it_moves_to_another_id() {
    let move_ana = |writer: &mut Writer, _: &AtomicBool| {
        apply(writer, |delta| {
            delta.set_name(Space::Subject, ANA, None);
            delta.set_edge(grant(ANA), false);
            delta.set_name(Space::Subject, BO, Some("ana"));
            delta.set_edge(grant(BO), true);
        });
        apply(writer, |_| {});
    };
    let seen = race(open, move_ana, |reader, _| may_ana_read(reader));
    assert_eq!(answers(seen), [(1, true), (2, true), (3, true)]);
}

#[test]
fn a_name_is_found_while_both_tables_grow() {
    let add_names = |writer: &mut Writer, _: &AtomicBool| {
        apply(writer, |delta| {
            (2..6).for_each(|id| delta.set_name(Space::Subject, Id(id), Some(&id.to_string())));
        });
    };
    let seen = race(open, add_names, |reader, _| may_ana_read(reader));
    assert_eq!(seen, [Some((1, true)), Some((2, true))].into());
}

/// A report travels by a socket, which promises no ordering of the writer's earlier stores.
fn after_a_report(reader: &Reader, reported: &AtomicBool) -> Option<Seen> {
    reported.load(Ordering::Acquire).then(|| may_ana_read(reader))
}

#[test]
fn a_reported_position_is_visible() {
    let apply_and_report = |writer: &mut Writer, reported: &AtomicBool| {
        apply(writer, |delta| delta.set_edge(grant(ANA), false));
        reported.store(true, Ordering::Relaxed);
    };
    let seen = race(open, apply_and_report, after_a_report);
    assert_eq!(seen, [None, Some(Some((2, false)))].into(), "C4");
}

#[test]
fn nothing_answers_once_the_cache_says_that_it_left() {
    let close_and_report = |writer: &mut Writer, reported: &AtomicBool| {
        writer.gate().close();
        reported.store(true, Ordering::Relaxed);
    };
    assert_eq!(race(open, close_and_report, after_a_report), [None, Some(None)].into(), "C5");
}

/// Here, since only under loom is the key of a region's hashes the same in every run.
#[test]
fn golden() {
    let check = || {
        let writer = populated();
        let words = (0..).map_while(|at| Some(writer.region.words(at, 1).ok()?[0].get()));
        // The rest of the label says which machine and file this is.
        let portable = words.enumerate().filter(|(at, _)| !(2..16).contains(at));
        let bytes = Vec::from_iter(portable.flat_map(|(_, word)| word.to_le_bytes()));
        inforce_golden::Golden::default().bytes("a region", &bytes).check("region");
    };
    let mut model = loom::model::Builder::new();
    model.max_branches = 100_000;
    model.check(move || spawn(check).join().unwrap());
}
