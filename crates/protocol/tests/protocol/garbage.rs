//! Damaged messages. Members are assumed not to lie, so a message that still decodes may mislead;
//! but it must never crash its receiver, take a position back, or stand in for a majority.

use bytes::Bytes;
use inforce_protocol::cache::Settings;
use inforce_protocol::node::Collector;
use inforce_protocol::{
    Author, FromFeeder, FromNode, FromRelay, Head, Position, Range, Rosters, Token, Vouch,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::world::{At, Message, World, log_of, ms, node, roster};

/// Random bytes seldom get past a decoder's first field, so most damage is done to sound messages.
#[derive(Clone, Debug)]
enum Damage {
    Overwrite(Index, u8),
    Insert(Index, Vec<u8>),
    Truncate(Index),
    Replace(Vec<u8>),
}

fn damage() -> impl Strategy<Value = Vec<Damage>> {
    // In front of a small number, this makes it one of the largest.
    let inserted = prop_oneof![Just(vec![0xff; 9]), vec(any::<u8>(), 1..4)];
    let one = prop_oneof![
        8 => (any::<Index>(), prop_oneof![0..4u8, any::<u8>()])
            .prop_map(|(at, byte)| Damage::Overwrite(at, byte)),
        4 => (any::<Index>(), inserted).prop_map(|(at, bytes)| Damage::Insert(at, bytes)),
        1 => any::<Index>().prop_map(Damage::Truncate),
        1 => vec(any::<u8>(), 0..100).prop_map(Damage::Replace),
    ];
    vec(one, 0..4)
}

/// What `message` decodes to after the damage, if anything.
fn damaged<T: Serialize + DeserializeOwned>(message: &T, damage: &[Damage]) -> Option<T> {
    let mut bytes = postcard::to_stdvec(message).unwrap();
    for damage in damage {
        let place = |at: &Index| at.index(bytes.len() + 1);
        match damage {
            Damage::Overwrite(at, byte) => {
                let at = place(at);
                bytes.get_mut(at).into_iter().for_each(|old| *old = *byte);
            }
            Damage::Insert(at, more) => drop(bytes.splice(place(at)..place(at), more.clone())),
            Damage::Truncate(at) => bytes.truncate(place(at)),
            Damage::Replace(other) => bytes = other.clone(),
        }
    }
    postcard::from_bytes(&bytes).ok()
}

/// A range that crosses an election and describes the nodes, so that it has every field.
fn rich_range(head: &Head) -> Range {
    let mut later = Head { history: head.history.clone(), ..log_of(3, 0, 7).remove(0) };
    (8..11).for_each(|run_id| later.history.append(Author::Leader { term: 2, run_id }));
    later.range_since(head, Bytes::from_static(b"delta"))
}

/// Damages all that passes for a while to those whom `is_victim` picks.
fn garble(is_victim: fn(At, At) -> bool, damages: &[Vec<Damage>]) -> World {
    let mut world = World::new(3);
    world.add_cache(Settings::default(), &[]);
    world.run(ms(30));
    world.is_judged = false;
    world.hold(move |from, to, _| is_victim(from, to));
    for damage in damages {
        world.run(ms(30));
        for (from, to, message) in std::mem::take(&mut world.held) {
            let message = match message {
                Message::ToNode(it) => damaged(&it, damage).map(Message::ToNode),
                Message::ToRelay(it) => damaged(&it, damage).map(Message::ToRelay),
                Message::FromNode(it @ FromNode::Grant(_)) => {
                    damaged(&it, damage).map(Message::FromNode)
                }
                Message::FromRelay(it) => damaged(&it, damage).map(Message::FromRelay),
                other => Some(other),
            };
            message.into_iter().for_each(|it| world.deliver(from, to, it));
        }
        let _ = (world.views(), Vec::from_iter(world.nodes[0].grantor.relays(world.now)));
    }
    world
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3_000))]

    #[test]
    fn a_cache_survives_damaged_grants_and_ranges(all in vec(damage(), 1..12)) {
        let mut world = garble(|_, to| to == At::Cache(0), &all);
        for damage in &all {
            let before = world.caches[0].replica.head().clone();
            if let Some(range) = damaged(&rich_range(&before), damage) {
                world.deliver(At::Relay(0), At::Cache(0), Message::FromRelay(FromRelay::Range(range)));
            }
            assert!(world.caches[0].replica.head().history.position() >= before.history.position());
        }
    }

    #[test]
    fn a_relay_survives_damaged_requests_grants_and_ranges(all in vec(damage(), 1..12)) {
        let mut world = garble(|_, to| matches!(to, At::Relay(_)), &all);
        let idle = world.add_site(1, ms(0))[0];
        world.holds = None;
        world.run(ms(5));
        for damage in &all {
            let Some(before) = world.relays[idle].upstream.head() else { break };
            if let Some(range) = damaged(&rich_range(before), damage) {
                world.deliver(At::Node(0), At::Relay(idle), Message::FromFeeder(FromFeeder::Range(range)));
            }
        }
    }

    #[test]
    fn a_node_survives_damaged_requests_reports_and_vouches(all in vec(damage(), 1..12)) {
        let world = garble(|_, to| matches!(to, At::Node(_)), &all);
        let history = &world.head().history;
        let mut collector = Collector::default();
        let mut rosters = Rosters::default();
        rosters.change(Position(1), roster(0..3));
        for damage in &all {
            let vouch = Vouch { mark: history.mark(), ..Vouch::default() };
            damaged(&vouch, damage).into_iter().for_each(|it| collector.hear(node(1), it));
            assert_eq!(collector.in_force(history, &rosters).position, Position::ZERO);
        }
    }

    #[test]
    fn any_text_is_a_token_or_is_turned_down(text in "[0-9+]{0,22}-?[0-9a-fé+-]{14,17}|.*") {
        if let Ok(token) = text.parse::<Token>() {
            prop_assert_eq!(token.to_string().parse::<Token>().ok(), Some(token));
        }
    }
}
