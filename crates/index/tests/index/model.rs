//! The index against its reference model, on random histories.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use inforce_index::{Delta, Edge, Id, Relation, Space, Verdict, View, Writer};
use inforce_protocol::Position;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::history::History;
use crate::reference::Model;
use crate::{ana_reads_chart, apply, check, open_writer, snapshot};

const SEEDS: u64 = 40;

#[test]
fn checks_agree_with_the_reference_model() {
    let mut answers = [0; 2];
    for seed in 0..SEEDS {
        let mut history = History::new(seed);
        let mut writer = open_writer(None);
        for _ in 0..300 {
            apply(&mut writer, &history.step());
            for _ in 0..5 {
                let question = history.question();
                let question = question.each_ref().map(String::as_str);
                let allowed = history.model.allows(question);
                assert_eq!(check(&writer.reader(), question), Ok(allowed), "{question:?}");
                answers[usize::from(allowed)] += 1;
            }
        }
        assert_eq!(Model::of(writer.view()), history.model);
    }
    assert!(answers.iter().all(|&count| count > 5_000), "too one-sided: {answers:?}");
}

#[test]
fn a_view_explains_its_verdicts() {
    for seed in 0..SEEDS {
        let mut history = History::new(seed);
        let mut writer = open_writer(None);
        for _ in 1..200 {
            apply(&mut writer, &history.step());
            let question = history.question();
            assert_explained(
                writer.view(),
                &history.model,
                question.each_ref().map(String::as_str),
            );
        }
        assert_eq!(Model::of(writer.view()), history.model);
    }
}

fn assert_explained(view: View, model: &Model, question: [&str; 3]) {
    let ids = Space::ALL.map(|space| view.id(space, question[space as usize]));
    assert_eq!(ids, Space::ALL.map(|space| model.id(space, question[space as usize])));
    let [Some(subject), Some(action), Some(resource)] = ids else { return };
    let assert_leads = |relation, from, to| {
        let path = view.path(relation, from, to).unwrap();
        assert_eq!((path[0], path[path.len() - 1]), (from, to));
        assert!(path.windows(2).all(|hop| view.contains(Edge::link(relation, hop[0], hop[1]))));
        let reached = view.reach(relation, from);
        assert_eq!(BTreeSet::from_iter(reached), model.closure(relation, from));
    };
    let verdict = view.decide(subject, action, resource);
    assert_eq!(matches!(verdict, Verdict::Granted(_)), model.allows(question));
    match verdict {
        Verdict::Granted(grant) => {
            assert!(model.edges.contains(&grant));
            assert_leads(Relation::Groups, subject, grant.from);
            assert_leads(Relation::Roles, action, grant.action);
            assert_leads(Relation::Parents, resource, grant.to);
        }
        Verdict::Suspended(group) => {
            assert!(model.edges.contains(&Edge::suspension(group)));
            assert_leads(Relation::Groups, subject, group);
        }
        Verdict::NotGranted => {}
    }
}

#[test]
fn a_merged_delta_leads_to_its_end_from_anywhere_in_its_range() {
    for seed in 0..SEEDS {
        let mut history = History::new(seed);
        let deltas: Vec<Delta> = (0..80).map(|_| history.step()).collect();
        let start = history.random.random_range(0..deltas.len());
        let mut merged = Delta::default();
        deltas[start..].iter().for_each(|delta| merged.merge(delta.clone()));
        for standing in start..=deltas.len() {
            let mut writer = open_writer(None);
            deltas[..standing].iter().for_each(|delta| apply(&mut writer, delta));
            apply(&mut writer, &merged);
            assert_holds(&writer, &history.model);
        }
    }
}

#[test]
fn encodings_end_to_end_mean_the_same_as_their_deltas_merged() {
    for seed in 0..SEEDS {
        let mut history = History::new(seed);
        let mut writer = open_writer(None);
        for position in 1..5 {
            let joined: Vec<u8> = (0..40).flat_map(|_| history.step().encode()).collect();
            writer.apply(&joined, inforce_protocol::Position(position)).unwrap();
            assert_holds(&writer, &history.model);
        }
    }
}

fn assert_holds(writer: &Writer, model: &Model) {
    assert_eq!(&Model::of(writer.view()), model);
    for (&(space, id), name) in &model.names {
        assert_eq!(writer.view().id(space, name), Some(id));
    }
}

#[test]
fn a_pin_holds_still_while_the_writer_goes_on() {
    for seed in 0..SEEDS {
        let mut history = History::new(seed);
        let mut writer = open_writer(None);
        let mut pins = std::collections::VecDeque::new();
        for step in 0..600 {
            apply(&mut writer, &history.step());
            if step % 70 == 0 {
                pins.push_back((writer.pin(), history.model.clone()));
            }
            if pins.len() > 3 {
                let (pinned, model) = pins.pop_front().unwrap();
                assert_eq!(Model::of(pinned.view()), model);
                let found =
                    |(&(space, id), name): (_, &String)| pinned.view().id(space, name) == Some(id);
                assert!(model.names.iter().all(found));
            }
        }
    }
}

#[test]
fn a_loaded_snapshot_carries_on_like_its_source() {
    for seed in 0..SEEDS {
        let mut history = History::new(seed);
        let mut source = open_writer(None);
        (1..100).for_each(|_| apply(&mut source, &history.step()));
        let followed = [&snapshot(&source.pin())[..], b"what follows"].concat();

        let mut copy = open_writer(None);
        let mut input = &followed[..];
        copy.load(&mut input, Position(99)).unwrap();
        assert_eq!(input, b"what follows");
        for space in Space::ALL {
            assert_eq!(copy.view().id_limit(space), source.view().id_limit(space));
        }
        for position in 100..200 {
            if position % 50 == 0 {
                assert_holds(&copy, &history.model);
            }
            apply(&mut copy, &history.step());
        }
    }
}

/// Sets of up to four levels, grown, thinned, cut in ranges and emptied, with ids of every width.
#[test]
fn a_huge_set_agrees_with_a_plain_one() {
    for seed in 0..4 {
        println!("seed {seed}");
        let mut random = SmallRng::seed_from_u64(seed);
        let limit = [200_000, Id::LIMIT][seed as usize % 2];
        let any_grant = |random: &mut SmallRng| {
            let action = Id(random.random_range(0..=limit / 100_000 * 99_999) % limit);
            Edge::grant(Id(3), action, Id(random.random_range(0..limit)))
        };
        let mut writer = open_writer(None);
        let mut model = Model::default();
        for round in 0..60 {
            let mut delta = Delta::default();
            let size = 1 << random.random_range(0..17);
            let start = any_grant(&mut random);
            let stride = random.random_range(1..4);
            let doomed = model.edges.range(start..).step_by(stride).take(size);
            match round % 4 {
                _ if round == 40 => model.edges.iter().for_each(|&it| delta.set_edge(it, false)),
                0 => (0..size).for_each(|_| delta.set_edge(any_grant(&mut random), true)),
                _ => doomed.for_each(|&edge| delta.set_edge(edge, false)),
            }
            model.apply(&delta);
            apply(&mut writer, &delta);
            if round % 20 == 9 {
                let bytes = snapshot(&writer.pin());
                writer = open_writer(None);
                writer.load(&bytes[..], Position(1)).unwrap();
            }
            assert!(writer.view().all_edges(Relation::Grants).eq(model.edges.iter().copied()));
            assert!(writer.view().edges_from(start).eq(model.edges.range(start..).copied()));
        }
    }
}

/// An export asks for a popular resource's name once for each holder, while every new holder adds a
/// version. Walking back through them each time would take this test hours.
#[test]
fn a_pin_is_not_slowed_by_the_versions_written_since() {
    let mut writer = open_writer(None);
    apply(&mut writer, &ana_reads_chart(true));
    let pinned = writer.pin();
    (0..100_000).for_each(|_| apply(&mut writer, &ana_reads_chart(false)));
    for _ in 0..1_000_000 {
        assert!(pinned.view().contains(Edge::grant(Id(0), Id(0), Id(0))));
    }
}

/// As when a node replays its log, and each write holds a pin until its receipt is ready.
#[test]
fn the_writer_is_not_slowed_by_the_pins_that_are_held() {
    let mut writer = open_writer(None);
    let mut pins = Vec::new();
    let began = Instant::now();
    for nth in 0..300_000 {
        apply(&mut writer, &ana_reads_chart(nth % 2 == 0));
        pins.push(writer.pin());
        drop(writer.pin());
        // A look at every pin for every write takes minutes, and all else under 1 s.
        assert!(began.elapsed() < Duration::from_secs(60), "only {nth} writes so far");
    }
    for (nth, pinned) in pins.iter().enumerate().rev().take(1_000) {
        assert_eq!(pinned.view().contains(Edge::grant(Id(0), Id(0), Id(0))), nth % 2 == 0);
    }
}
