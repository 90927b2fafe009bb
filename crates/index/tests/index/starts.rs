//! Loading and replaying on all cores, against the one writer that applied each delta in turn.

use inforce_index::{Delta, Edge, Id, Relation, Space, WriteError, Writer};
use inforce_protocol::{Origin, Position};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::history::History;
use crate::reference::Model;
use crate::{INCARNATION, apply, open_writer, snapshot};

/// Enough for several stretches of the table of names, and for threads in each space.
const IDS: u32 = 70_000;

/// A region that holds `base`, and that nobody reads.
pub(crate) fn unread_copy(base: &[u8]) -> Writer {
    let mut copy = Writer::create(None, Origin(1), INCARNATION).unwrap();
    copy.load(base, Position(1)).unwrap();
    copy
}

/// Renames some ids of each large space, and changes grants, of which a few subjects have very many.
fn churn(random: &mut SmallRng, ids: u32, names: u32, grants: u32) -> Delta {
    let mut grant = |_| {
        let subject = Id(random.random_range(0..ids) >> random.random_range(0..16));
        let edge = Edge::grant(subject, Id(0), Id(random.random_range(0..IDS) & !3));
        (edge, random.random_ratio(2, 3))
    };
    let mut delta = Delta::default();
    (0..grants).map(&mut grant).for_each(|(edge, is_there)| delta.set_edge(edge, is_there));
    for space in [Space::Subject, Space::Resource] {
        for nth in 0..names {
            let id = if names == ids { nth } else { random.random_range(0..ids) };
            let name = format!("a-name-of-some-length-{id}-{}", random.random_range(0..2));
            delta.set_name(space, Id(id), Some(&*name).filter(|_| random.random_ratio(9, 10)));
        }
    }
    delta
}

fn assert_same(copy: &Writer, source: &Writer) {
    let model = Model::of(source.view());
    assert!(Model::of(copy.view()) == model);
    for (&(space, id), name) in &model.names {
        assert_eq!(copy.view().id(space, name), Some(id));
        assert_eq!(copy.view().id(space, &format!("{name}?")), None);
    }
}

#[test]
fn a_large_base_and_its_deltas_make_the_same_state_which_carries_on() {
    let random = &mut SmallRng::seed_from_u64(1);
    let mut source = open_writer(None);
    apply(&mut source, &churn(random, IDS, IDS, 200_000));
    let mut copy = unread_copy(&snapshot(&source.pin()));
    assert_same(&copy, &source);
    // The second outgrows both tables.
    for (position, ids, names) in [(2, IDS, 100), (3, 3 * IDS, 1_500)] {
        let deltas = Vec::from_iter((0..50).map(|_| churn(random, ids, names, 1_000)));
        deltas.iter().for_each(|delta| apply(&mut source, delta));
        copy.replay(&Vec::from_iter(deltas.iter().flat_map(Delta::encode)), Position(position))
            .unwrap();
    }
    for _ in 0..100 {
        let delta = churn(random, 3 * IDS, 100, 500);
        [&mut source, &mut copy].into_iter().for_each(|writer| apply(writer, &delta));
    }
    assert_same(&copy, &source);
}

#[test]
fn replaying_agrees_with_the_reference_model() {
    for seed in 0..40 {
        let mut history = History::new(seed);
        let mut source = open_writer(None);
        (0..50).for_each(|_| apply(&mut source, &history.step()));
        let mut copy = unread_copy(&snapshot(&source.pin()));
        for position in 2..5 {
            let joined: Vec<u8> = (0..60).flat_map(|_| history.step().encode()).collect();
            copy.replay(&joined, Position(position)).unwrap();
            assert_eq!(Model::of(copy.view()), history.model);
            for (&(space, id), name) in &history.model.names {
                assert_eq!(copy.view().id(space, name), Some(id));
            }
        }
    }
}

/// The deltas are longer than one stretch, and replace every record again and again.
#[test]
fn replaying_reuses_what_it_replaces() {
    let names = |round: u32| {
        let mut delta = Delta::default();
        for id in 0..5_000 {
            delta.set_name(Space::Subject, Id(id), Some(&format!("{:x<1000}", id * 10 + round)));
        }
        delta
    };
    let mut source = open_writer(None);
    apply(&mut source, &names(0));
    let mut copy = unread_copy(&snapshot(&source.pin()));
    let loaded = copy.bytes();
    copy.replay(&Vec::from_iter((1..4).flat_map(|it| names(it).encode())), Position(2)).unwrap();
    apply(&mut source, &names(3));
    assert_same(&copy, &source);
    assert!(copy.bytes() < loaded * 9 / 5, "{loaded} bytes became {}", copy.bytes());
}

#[test]
fn replaying_spares_what_a_pin_reads() {
    let grants = |to| {
        Delta::from_iter(
            (0..1_000)
                .map(|id| (Edge::grant(Id(id), Id(0), Id(to)), Some(inforce_index::Expiry::NEVER))),
        )
    };
    let mut source = open_writer(None);
    apply(&mut source, &grants(0));
    let mut copy = unread_copy(&snapshot(&source.pin()));
    let pinned = copy.pin();
    copy.replay(&grants(1).encode(), Position(2)).unwrap();
    assert_eq!(pinned.view().all_edges(Relation::Grants).count(), 1_000);
    assert_eq!(copy.view().all_edges(Relation::Grants).count(), 2_000);
}

#[test]
fn damage_to_a_large_base_or_to_its_deltas_is_an_error() {
    let random = &mut SmallRng::seed_from_u64(2);
    let mut source = open_writer(None);
    let delta = churn(random, IDS, IDS, 0);
    apply(&mut source, &delta);
    let base = snapshot(&source.pin());
    for at in (1..8).map(|eighth| base.len() * eighth / 8) {
        let mut flipped = base.clone();
        flipped[at] ^= 1;
        for damaged in [&base[..at], &flipped] {
            let loaded = open_writer(None).load(damaged, Position(1));
            assert!(matches!(loaded, Err(WriteError::BadSnapshot(_))), "{loaded:?}");
        }
    }
    let encoded = delta.encode();
    let replayed = unread_copy(&base).replay(&encoded[..encoded.len() - 1], Position(2));
    assert!(matches!(replayed, Err(WriteError::BadDelta)), "{replayed:?}");
}

/// So old caches read it, and all nodes write the same.
#[test]
fn a_snapshot_from_several_threads_is_that_from_one_and_they_end_when_its_reader_does() {
    let mut source = open_writer(None);
    apply(&mut source, &churn(&mut SmallRng::seed_from_u64(3), IDS, IDS, 200_000));
    let [alone, shared] = [1, 3].map(|threads| {
        let mut bytes = Vec::new();
        source.pin().write_snapshot_on(threads, &mut bytes).map(|()| bytes).unwrap()
    });
    assert!(alone == shared);
    let cut_short = source.pin().write_snapshot_on(3, &mut vec![0; alone.len() / 8][..]);
    assert!(matches!(cut_short, Err(WriteError::Io(_))), "{cut_short:?}");
}

/// A few names at each of the table's 17 borders belong to the stretch beyond it.
#[test]
fn every_name_is_found_when_the_table_was_filled_in_stretches() {
    let mut names = Delta::default();
    names.set_names((0..600_000).map(|id| (Space::Subject, Id(id), Some(id.to_string().into()))));
    let mut source = open_writer(None);
    apply(&mut source, &names);
    let copy = unread_copy(&snapshot(&source.pin()));
    for id in 0..600_000 {
        assert_eq!(copy.view().id(Space::Subject, &id.to_string()), Some(Id(id)));
    }
}
