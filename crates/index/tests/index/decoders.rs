//! Deltas and snapshots as bytes: how small they are, and what happens when they are wrong.

use inforce_index::{Delta, Edge, Id, Space, WriteError};
use inforce_protocol::Position;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::history::History;
use crate::{apply, check, open_writer, snapshot};

#[test]
fn a_revocation_takes_under_eight_bytes_however_scattered() {
    let mut random = SmallRng::seed_from_u64(0);
    let mut merged = Delta::default();
    for _ in 0..20_000 {
        let [subject, action, resource] =
            [3_000_000, 50, 20_000_000].map(|limit| Id(random.random_range(0..limit)));
        let mut single = Delta::default();
        single.set_edge(Edge::grant(subject, action, resource), false);
        merged.merge(single);
    }
    assert!(merged.encode().len() < 7 * 20_000);
}

#[test]
fn ids_and_names_beyond_their_limits_are_refused() {
    let mut deltas = [(); 3].map(|()| Delta::default());
    deltas[0].set_name(Space::Subject, Id(Id::LIMIT), Some("ana"));
    deltas[1].set_name(Space::Subject, Id(0), Some(&"a".repeat(1025)));
    deltas[2].set_edge(Edge::grant(Id(0), Id(0), Id(u32::MAX)), true);
    let mut writer = open_writer(None);
    for delta in deltas {
        assert!(matches!(writer.apply(&delta.encode(), Position(1)), Err(WriteError::BadDelta)));
    }
}

/// Overwrites, inserts or removes a byte, or cuts the rest off.
fn mutate(bytes: &mut Vec<u8>, random: &mut SmallRng) {
    let at = random.random_range(0..bytes.len());
    match random.random_range(0..4) {
        0 => bytes[at] = random.random(),
        1 => bytes.insert(at, random.random()),
        2 => drop(bytes.remove(at)),
        _ => bytes.truncate(at),
    }
}

fn ask_around(history: &mut History, writer: &inforce_index::Writer) {
    for _ in 0..5 {
        check(&writer.reader(), history.question().each_ref().map(String::as_str)).ok();
    }
}

#[test]
fn a_mangled_delta_is_applied_whole_or_changes_nothing() {
    let mut outcomes = [0; 2];
    for seed in 0..100 {
        let mut history = History::new(seed);
        let mut writer = open_writer(None);
        for _ in 0..100 {
            let mut bytes = history.step().encode();
            bytes.resize(bytes.len().max(1), 0);
            mutate(&mut bytes, &mut history.random);
            let before = writer.position();
            let applied = writer.apply(&bytes, before.next());
            assert!(matches!(applied, Ok(()) | Err(WriteError::BadDelta)), "{applied:?}");
            assert_eq!(writer.position() == before, applied.is_err());
            outcomes[usize::from(applied.is_ok())] += 1;
            ask_around(&mut history, &writer);
        }
    }
    assert!(outcomes.iter().all(|&count| count > 500), "too one-sided: {outcomes:?}");
}

fn history_and_snapshot(seed: u64) -> (History, Vec<u8>) {
    let mut history = History::new(seed);
    let mut writer = open_writer(None);
    (0..30).for_each(|_| apply(&mut writer, &history.step()));
    (history, snapshot(&writer.pin()))
}

#[test]
fn a_mangled_snapshot_is_refused() {
    for seed in 0..10 {
        let (mut history, intact) = history_and_snapshot(seed);
        for _ in 0..300 {
            let mut bytes = intact.clone();
            mutate(&mut bytes, &mut history.random);
            let loaded = open_writer(None).load(&bytes[..], Position(1));
            let refused = matches!(loaded, Err(WriteError::BadSnapshot(_)));
            assert_eq!(refused, !bytes.starts_with(&intact), "{loaded:?}");
        }
    }
}

/// Gets past the checksums, to the code that parses records.
#[test]
fn a_mangled_snapshot_with_good_checksums_crashes_nothing() {
    // A small snapshot is a preamble, a count and three limits; its records; a checksum; and an
    // empty frame.
    const FRAME: usize = 24;
    const RECORDS: usize = FRAME + 24;
    let mut outcomes = [0; 2];
    for seed in 0..10 {
        let (mut history, intact) = history_and_snapshot(seed);
        for _ in 0..500 {
            let mut bytes = intact[..intact.len() - 24].to_vec();
            let at = history.random.random_range(RECORDS..bytes.len());
            bytes[at] ^= 1 << history.random.random_range(0..8);
            let checksum = xxh3_64_with_seed(&bytes[FRAME..], 0);
            bytes.extend(
                [checksum, 0, xxh3_64_with_seed(&[], checksum)].map(u64::to_le_bytes).concat(),
            );

            let mut writer = open_writer(None);
            let loaded = writer.load(&bytes[..], Position(1));
            outcomes[usize::from(loaded.is_ok())] += 1;
            writer.apply(&history.step().encode(), Position(2)).ok();
            ask_around(&mut history, &writer);
        }
    }
    assert!(outcomes.iter().all(|&count| count > 100), "too one-sided: {outcomes:?}");
}
