//! Walks at and beyond their bounds.

use inforce_index::{
    Delta, Edge, Id, MAX_ANCESTORS, MAX_GROUPS, MAX_ROLES, ReadError, Relation, Space, WalkTooLong,
};

use crate::{ANA_READS_CHART, ana_reads_chart, apply, check, open_writer};

const BOUNDS: [(Relation, usize); 3] = [
    (Relation::Groups, MAX_GROUPS),
    (Relation::Roles, MAX_ROLES),
    (Relation::Parents, MAX_ANCESTORS),
];

/// A cycle of `length` ids from id zero, and a grant on the last of them.
fn cycle(relation: Relation, length: u32) -> Delta {
    let mut delta = ana_reads_chart(false);
    for id in 1..length {
        delta.set_name(relation.space(), Id(id), Some(&id.to_string()));
    }
    for id in 0..length {
        delta.set_edge(Edge::link(relation, Id(id), Id((id + 1) % length)), true);
    }
    let [subject, action, resource] =
        Space::ALL.map(|space| if space == relation.space() { Id(length - 1) } else { Id(0) });
    delta.set_edge(Edge::grant(subject, action, resource), true);
    delta
}

#[test]
fn a_cycle_as_long_as_the_bound_is_walked_to_its_end() {
    for (relation, bound) in BOUNDS {
        let mut writer = open_writer(None);
        apply(&mut writer, &cycle(relation, bound as u32));
        assert_eq!(check(&writer.reader(), ANA_READS_CHART), Ok(true));
    }
}

#[test]
fn one_step_more_is_an_error_even_with_a_direct_grant() {
    for (relation, bound) in BOUNDS {
        let mut writer = open_writer(None);
        apply(&mut writer, &cycle(relation, bound as u32 + 1));
        apply(&mut writer, &ana_reads_chart(true));
        let too_long = WalkTooLong(relation);
        assert_eq!(check(&writer.reader(), ANA_READS_CHART), Err(ReadError::WalkTooLong(too_long)));
        assert_eq!(writer.view().decide(Id(0), Id(0), Id(0)), Err(too_long));
    }
}

#[test]
fn suspending_the_farthest_group_overrides_a_direct_grant() {
    let mut writer = open_writer(None);
    let mut delta = cycle(Relation::Groups, MAX_GROUPS as u32);
    delta.merge(ana_reads_chart(true));
    delta.set_edge(Edge::suspension(Id(MAX_GROUPS as u32 - 1)), true);
    apply(&mut writer, &delta);
    assert_eq!(check(&writer.reader(), ANA_READS_CHART), Ok(false));
}

/// The table keeps 32 bits of each hash, so about twenty of these pairs collide.
#[test]
fn a_name_with_the_same_hash_is_not_the_same_name() {
    const NAMES: u32 = 300_000;
    let mut delta = ana_reads_chart(true);
    for id in 0..NAMES {
        delta.set_name(Space::Subject, Id(id), Some(&format!("holder-{id:06}")));
        delta.set_edge(Edge::grant(Id(id), Id(0), Id(0)), true);
    }
    let mut writer = open_writer(None);
    apply(&mut writer, &delta);
    let reader = writer.reader();
    for id in 0..NAMES {
        assert_eq!(check(&reader, [&format!("holder-{id:06}"), "read", "chart"]), Ok(true));
        assert_eq!(check(&reader, [&format!("nobody-{id:06}"), "read", "chart"]), Ok(false));
    }
}
