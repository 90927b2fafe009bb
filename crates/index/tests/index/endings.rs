//! Edges that end by the clock or with their set, against a plain map of deadlines.

use std::collections::BTreeMap;

use inforce_index::{Delta, Edge, Expiry, Id, ReadError, Relation, Space, Writer, boottime};
use inforce_protocol::{Position, WallTime};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::starts::unread_copy;
use crate::{ANA_READS_CHART, ana_reads_chart, apply, check, open_writer, snapshot};

const OWNERS: u32 = 2;
const RESOURCES: u32 = 100_000;

struct History {
    random: SmallRng,
    stored: BTreeMap<Edge, Expiry>,
    clock: u64,
}

impl History {
    fn any_grant(&mut self) -> Edge {
        let [owner, action, resource] =
            [OWNERS, 2, RESOURCES].map(|limit| Id(self.random.random_range(0..limit)));
        Edge::grant(owner, action, resource)
    }

    /// Runs of like deadlines end whole subtrees, and scattered ones end parts of leaves.
    fn step(&mut self) -> Delta {
        let mut delta = Delta::default();
        let size = 1 << self.random.random_range(0..14);
        let soon = Expiry::at(self.clock + self.random.random_range(1..4));
        let deadline = if self.random.random_ratio(1, 3) { Expiry::NEVER } else { soon };
        let start = self.any_grant();
        let run = Vec::from_iter(self.stored.range(start..).take(size).map(|(&edge, _)| edge));
        match self.random.random_range(0..11) {
            0 => {
                delta.end_set(Relation::Grants, start.from);
                let of_set = self.stored.iter_mut().filter(|(edge, _)| edge.from == start.from);
                of_set.for_each(|(_, deadline)| *deadline = Expiry::ENDED);
                delta.assign(start, Some(deadline));
            }
            1 | 2 => {
                self.clock += 1;
                delta.set_clock(Expiry::at(self.clock));
            }
            3 | 4 => run.into_iter().for_each(|edge| delta.assign(edge, None)),
            5 | 6 => run.into_iter().for_each(|edge| delta.assign(edge, Some(deadline))),
            10 => {
                let of_set = self.stored.keys().filter(|edge| edge.from == start.from);
                of_set.for_each(|&edge| delta.assign(edge, None));
                (0..size % 3).for_each(|_| delta.assign(self.any_grant(), Some(deadline)));
            }
            _ => (0..size).for_each(|_| delta.assign(self.any_grant(), Some(deadline))),
        }
        for (edge, deadline) in delta.assignments().filter(|(edge, _)| *edge != Edge::CLOCK) {
            match deadline.before {
                Some(deadline) => self.stored.insert(edge, deadline),
                None => self.stored.remove(&edge),
            };
        }
        delta
    }

    fn assert_held_by(&mut self, writer: &Writer) {
        let view = writer.view();
        let clock = Expiry::at(self.clock);
        assert_eq!(view.clock(), clock);
        let firsts = (0..OWNERS).map(|owner| Edge::link(Relation::Grants, Id(owner), Id(0)));
        assert!(
            firsts
                .flat_map(|it| view.lifetimes_from(it))
                .map(|(edge, it)| (edge, it.after.unwrap()))
                .eq(self.stored.clone())
        );
        let starts = Vec::from_iter((0..20).map(|_| self.any_grant()));
        let live = self.stored.iter().filter(|(_, deadline)| **deadline > clock).map(|it| *it.0);
        assert!(view.all_edges(Relation::Grants).eq(live.clone()));
        for start in starts {
            let next = live.clone().find(|&it| it >= start).filter(|it| it.from == start.from);
            assert_eq!(view.edges_from(start).next(), next);
        }
    }
}

/// Each copy stands somewhere within a range, and gets that range merged, or end to end.
#[test]
fn every_copy_agrees_on_what_has_ended() {
    for seed in 0..12 {
        println!("seed {seed}");
        let random = SmallRng::seed_from_u64(seed);
        let mut history = History { random, stored: BTreeMap::new(), clock: 0 };
        let mut source = open_writer(None);
        for _ in 0..15 {
            let mut merged = Delta::default();
            let mut joined = Vec::new();
            let mut snapshots = Vec::new();
            for _ in 0..5 {
                snapshots.push(snapshot(&source.pin()));
                let mut delta = history.step();
                delta.find_emptied_sets(source.view());
                apply(&mut source, &delta);
                joined.extend(delta.encode());
                merged.merge(delta);
            }
            history.assert_held_by(&source);
            for range in [merged.encode(), joined] {
                let base = &snapshots[history.random.random_range(0..5)];
                for advance in [Writer::apply, Writer::replay] {
                    let mut copy = unread_copy(base);
                    advance(&mut copy, &range, Position(2)).unwrap();
                    history.assert_held_by(&copy);
                }
            }
        }
    }
}

fn holder_of_many(deadline: Expiry) -> Writer {
    let mut writer = open_writer(None);
    let mut delta = ana_reads_chart(true);
    delta.merge(
        (0..1_000_000).map(|n| (Edge::grant(Id(0), Id(0), Id(n)), Some(deadline))).collect(),
    );
    apply(&mut writer, &delta);
    assert_eq!(check(&writer.reader(), ANA_READS_CHART), Ok(true));
    writer
}

/// Visiting the ended grants would take this test hours, and rewriting them would take megabytes.
#[test]
fn a_million_grants_end_without_being_written_or_read() {
    let mut by_set = Delta::default();
    by_set.end_set(Relation::Grants, Id(0));
    let mut by_clock = Delta::default();
    by_clock.set_clock(Expiry::at(7));
    for (deadline, ending) in [(Expiry::NEVER, by_set), (Expiry::at(7), by_clock)] {
        let mut writer = holder_of_many(deadline);
        let before = writer.pin();
        let bytes = writer.bytes();
        apply(&mut writer, &ending);
        assert!(writer.bytes() <= bytes + (1 << 20));
        let reader = writer.reader();
        (0..200_000).for_each(|_| assert_eq!(check(&reader, ANA_READS_CHART), Ok(false)));
        assert_eq!(before.view().edges(Relation::Grants, Id(0)).count(), 1_000_000);

        apply(&mut writer, &ana_reads_chart(true));
        assert_eq!(check(&reader, ANA_READS_CHART), Ok(true));
        assert_eq!(writer.view().edges(Relation::Grants, Id(0)).count(), 1);
        assert_eq!(writer.view().id(Space::Subject, "ana"), Some(Id(0)));
    }
}

#[test]
fn removing_a_whole_set_takes_a_few_bytes_and_frees_its_memory() {
    let all = |deadline: Option<Expiry>| {
        Delta::from_iter((0..100_000).map(|n| (Edge::grant(Id(0), Id(0), Id(n)), deadline)))
    };
    let mut writer = open_writer(None);
    let sizes = [(); 12].map(|()| {
        apply(&mut writer, &all(Some(Expiry::NEVER)));
        let mut removal = all(None);
        removal.find_emptied_sets(writer.view());
        assert_eq!(removal.encode().len(), 3);
        apply(&mut writer, &removal);
        assert_eq!(writer.view().edges(Relation::Grants, Id(0)).count(), 0);
        writer.bytes()
    });
    assert!(sizes[11] < 3 * sizes[0], "{sizes:?}");
}

#[test]
fn a_check_is_refused_only_if_an_overdue_expiry_changes_its_answer() {
    const HOUR: u64 = 3_600_000;
    const NOW: u64 = 500_000 * HOUR;
    let own = Edge::grant(Id(0), Id(0), Id(0));
    let teams = Edge::grant(Id(1), Id(0), Id(0));
    let [ended, overdue, later] = [NOW - 2 * HOUR, NOW - HOUR, NOW + HOUR].map(Expiry::at);
    for (deadlines, answer) in [
        ([Some(overdue), None], Err(ReadError::ExpiryOverdue)),
        ([Some(overdue), Some(overdue)], Err(ReadError::ExpiryOverdue)),
        ([Some(ended), Some(overdue)], Err(ReadError::ExpiryOverdue)),
        ([Some(overdue), Some(later)], Ok(true)),
        ([Some(overdue), Some(Expiry::NEVER)], Ok(true)),
        ([Some(later), None], Ok(true)),
        ([Some(ended), None], Ok(false)),
    ] {
        let mut writer = open_writer(None);
        let mut delta = ana_reads_chart(true);
        delta.set_name(Space::Subject, Id(1), Some("team"));
        delta.set_edge(Edge::link(Relation::Groups, Id(0), Id(1)), true);
        delta.merge([own, teams].into_iter().zip(deadlines).collect());
        delta.set_clock(ended);
        apply(&mut writer, &delta);
        writer.gate().set_overdue(WallTime::showing(NOW, boottime()));
        assert_eq!(check(&writer.reader(), ANA_READS_CHART), answer, "{deadlines:?}");
    }
}
