//! Checks through very deep and very wide hierarchies.

use inforce_index::relate::Unanswerable;
use inforce_index::{Delta, Edge, Expiry, Id, Relation, Space, Watchlist};

use crate::watchlist::Held;
use crate::{ANA_READS_CHART, ana_reads_chart, apply, check, open_writer};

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
fn a_cycle_of_any_length_is_walked_to_its_end() {
    for relation in [Relation::Groups, Relation::Roles, Relation::Parents] {
        for length in [1_023, 1_024, 1_025, 20_000] {
            let mut writer = open_writer(None);
            let cycle = cycle(relation, length);
            apply(&mut writer, &cycle);
            assert_eq!(check(&writer.reader(), ANA_READS_CHART), Ok(true));
            assert_eq!(writer.view().reach(relation, Id(0)).len(), length as usize);

            let last = Edge::link(relation, Id(length - 2), Id(length - 1));
            apply(&mut writer, &Delta::from_iter([(last, None)]));
            assert_eq!(check(&writer.reader(), ANA_READS_CHART), Ok(false));
        }
    }
}

#[test]
fn a_check_that_walks_too_far_is_not_held() {
    for relation in [Relation::Groups, Relation::Roles, Relation::Parents] {
        for (length, outcome) in
            [(10_001, Ok(true)), (10_002, Err(Unanswerable::TooComplex.into()))]
        {
            let mut writer = open_writer(None);
            apply(&mut writer, &cycle(relation, length));
            assert_eq!(Watchlist::default().add(&writer, 0, Box::new(Held)), outcome);
        }
    }
}

#[test]
fn among_ten_thousand_roles_only_those_that_include_the_action_allow_it() {
    const WIDE: u32 = 10_000;
    let [head, chief, clerk, file] = [1, 2, 3, 4].map(|nth| WIDE + nth);
    let mut delta = ana_reads_chart(false);
    (1..=file).for_each(|id| delta.set_name(Space::Action, Id(id), Some(&id.to_string())));
    let nested = [(WIDE, head), (head, chief), (clerk, chief), (file, clerk)];
    for (part, role) in (1..=WIDE).map(|role| (0, role)).chain(nested) {
        delta.set_edge(Edge::link(Relation::Roles, Id(part), Id(role)), true);
    }
    let mut writer = open_writer(None);
    apply(&mut writer, &delta);
    for held in [0, 1, WIDE, head, chief, clerk, file] {
        let grant = |until| Delta::from_iter([(Edge::grant(Id(0), Id(held), Id(0)), until)]);
        apply(&mut writer, &grant(Some(Expiry::NEVER)));
        assert_eq!(check(&writer.reader(), ANA_READS_CHART), Ok(held < clerk), "{held}");
        apply(&mut writer, &grant(None));
    }
}

#[test]
fn suspending_the_farthest_group_overrides_a_direct_grant() {
    let mut writer = open_writer(None);
    let mut delta = cycle(Relation::Groups, 2_000);
    delta.merge(ana_reads_chart(true));
    delta.set_edge(Edge::suspension(Id(1_999)), true);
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
