//! A region's size follows the state that it holds, not the history that led there.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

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

/// A cache applies small deltas on the thread that renews its leases. The pages that a delta takes
/// stand for its time, which would depend on the machine.
#[test]
fn a_large_table_grows_a_little_with_each_delta_and_loses_no_name() {
    const NAMES_A_DELTA: u32 = 10;
    let mut writer = open_writer(None);
    let reader = writer.reader();
    let taken = || reader.file().unwrap().metadata().unwrap().blocks() * 512;
    let mut growths = 0;
    for first in (0..600_000).step_by(NAMES_A_DELTA as usize) {
        let mut delta = Delta::default();
        for id in first..first + NAMES_A_DELTA {
            delta.set_name(Space::Subject, Id(id), Some(&id.to_string()));
        }
        // So old records and hints change too, on both sides of what has been copied.
        delta.set_name(Space::Subject, Id(first / 2), Some(&format!("new-{}", first / 2)));
        assert!(writer.is_quick(&delta.encode()));
        let before = [writer.bytes(), taken()];
        apply(&mut writer, &delta);
        assert!(taken() - before[1] <= 3 << 19, "a table grew at once, at {first} names");
        // Only a new table makes a region grow by more than a small step.
        growths += usize::from(first >= 100_000 && writer.bytes() > before[0] + before[0] / 16);
    }
    assert!(growths >= 5, "{growths} growths");
    for id in 0..600_000 {
        let names =
            [id.to_string(), format!("new-{id}")].map(|it| writer.view().id(Space::Subject, &it));
        let is_renamed = id < 300_000 && id % 5 == 0;
        assert_eq!(names, [!is_renamed, is_renamed].map(|it| it.then_some(Id(id))));
    }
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

fn name(id: u32, name: Option<&str>) -> Delta {
    let mut delta = Delta::default();
    delta.set_name(Space::Subject, Id(id), name);
    delta
}

/// A slow export is such a pin on a node.
#[test]
fn a_name_that_comes_and_goes_under_a_pin_does_no_damage() {
    let mut writer = open_writer(None);
    let pin = writer.pin();
    for locum in [Some("locum"), None].repeat(70_000) {
        apply(&mut writer, &name(0, locum));
    }
    assert!(pin.footprint().held_bytes() < 16 << 20, "equal hints crowd the table");
    drop(pin);
    for locum in [Some("locum"), None].repeat(100) {
        apply(&mut writer, &name(0, locum));
        assert_eq!(writer.view().id(Space::Subject, "locum"), locum.map(|_| Id(0)));
    }
}

/// Its hints all begin at one bucket, and are more than that bucket can count.
#[test]
fn a_name_that_takes_id_after_id_under_a_pin_does_no_damage_and_soon_makes_the_pin_costly() {
    let mut writer = open_writer(None);
    let pin = writer.pin();
    for id in 0..66_000 {
        apply(&mut writer, &name(id, Some("locum")));
        apply(&mut writer, &name(id, None));
        assert!(id != 10_000 || pin.footprint().held_bytes() > 256 << 20);
    }
    apply(&mut writer, &name(66_000, Some("locum")));
    assert_eq!(writer.view().id(Space::Subject, "locum"), Some(Id(66_000)));
}

/// Replaces 1,000 names of 1,000 bytes, which leaves 1 MB of garbage.
fn rename_all(writer: &mut Writer) {
    let mut delta = Delta::default();
    for id in 0..1_000 {
        let name = format!("{:x<1000}", format!("{}-{id}", writer.position()));
        delta.set_name(Space::Subject, Id(id), Some(&name));
    }
    apply(writer, &delta);
}

#[test]
fn a_pin_knows_the_size_of_its_state_and_of_what_it_keeps_alive() {
    let mut writer = open_writer(None);
    (0..3).for_each(|_| rename_all(&mut writer));
    let pin = writer.pin();
    (0..20).for_each(|_| rename_all(&mut writer));
    let footprint = pin.footprint();
    assert_eq!(footprint.state_bytes() / 1_000_000, 1);
    assert_eq!(footprint.held_bytes() / 1_000_000, 20);
}

/// What is not reused is still there for a call that began before those batches.
#[test]
fn large_batches_leave_young_garbage_alone_within_a_bound() {
    let megabytes_after_40_batches = |time| {
        let mut writer = open_writer(None);
        writer.give_readers_time(time);
        (0..40).for_each(|_| rename_all(&mut writer));
        writer.bytes() >> 20
    };
    assert!((8..14).contains(&megabytes_after_40_batches(Duration::from_secs(3_600))));
    assert!(megabytes_after_40_batches(Duration::from_nanos(1)) < 4);
}
