//! A region's size follows the state that it holds, not the history that led there.

use inforce_index::{Delta, Edge, Id, Space, Writer};
use inforce_protocol::Position;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::{ana_reads_chart, apply, open_writer, snapshot};

const SUBJECTS: u32 = 20_000;

#[test]
fn a_small_state_takes_a_small_region() {
    let mut writer = open_writer(None);
    (0..10_000).for_each(|nth| apply(&mut writer, &ana_reads_chart(nth % 2 == 0)));
    assert!(writer.bytes() <= 32 << 10, "{} bytes", writer.bytes());
}

/// A cache applies quick deltas on the thread that renews its leases.
#[test]
fn a_small_delta_is_quick_unless_it_might_make_a_large_table_grow() {
    const NAMES_A_DELTA: u32 = 10;
    let mut writer = open_writer(None);
    let mut slow = 0;
    let mut growths = 0;
    for first in (0..600_000).step_by(NAMES_A_DELTA as usize) {
        let mut delta = Delta::default();
        for id in first..first + NAMES_A_DELTA {
            delta.set_name(Space::Subject, Id(id), Some(&id.to_string()));
        }
        let quick = writer.is_quick(&delta.encode());
        let before = writer.bytes();
        apply(&mut writer, &delta);
        // Only a new table makes a region grow by more than a small step.
        if first >= 100_000 && writer.bytes() > before + before / 16 {
            assert!(!quick, "a table grew at {first} names");
            growths += 1;
        }
        slow += usize::from(!quick);
    }
    assert!(growths >= 5 && slow < 300, "{growths} growths, {slow} slow deltas");
}

/// Replaces `count` subjects with new ones, whose names and grants are of any size.
fn replace_subjects(writer: &mut Writer, random: &mut SmallRng, count: usize) {
    for _ in 0..count / 100 {
        let mut delta = Delta::default();
        for _ in 0..100 {
            let id = Id(random.random_range(0..SUBJECTS));
            let name = format!("{:0>1$}", random.random::<u64>(), random.random_range(0..60));
            delta.set_name(Space::Subject, id, Some(&name));
            let held = writer.view().edges(inforce_index::Relation::Grants, id);
            held.for_each(|edge| delta.set_edge(edge, false));
            for _ in 0..200 / random.random_range(1..200) {
                delta.set_edge(Edge::grant(id, Id(0), Id(random.random_range(0..1 << 20))), true);
            }
        }
        apply(writer, &delta);
    }
}

#[test]
fn it_stays_flat_while_names_come_and_go() {
    let mut writer = open_writer(None);
    let mut random = SmallRng::seed_from_u64(0);
    replace_subjects(&mut writer, &mut random, 150_000);
    let settled = writer.bytes();
    replace_subjects(&mut writer, &mut random, 450_000);
    assert!(writer.bytes() <= settled + settled / 20, "{settled} became {}", writer.bytes());
}

/// An import in no order makes every record pass through every size.
#[test]
fn sizes_that_records_have_outgrown_are_not_stranded() {
    let mut writer = open_writer(None);
    let mut random = SmallRng::seed_from_u64(0);
    for _ in 0..1_000 {
        let mut delta = Delta::default();
        for _ in 0..1_000 {
            let [subject, resource] = [SUBJECTS, 1 << 20].map(|n| Id(random.random_range(0..n)));
            delta.set_edge(Edge::grant(subject, Id(0), resource), true);
        }
        apply(&mut writer, &delta);
    }
    let mut compact = open_writer(None);
    compact.load(&snapshot(&writer.pin())[..], Position(1)).unwrap();
    let grown = writer.bytes();
    let compact = compact.bytes();
    assert!(grown < compact * 3 / 2, "{grown} bytes for a state of {compact}");
}
