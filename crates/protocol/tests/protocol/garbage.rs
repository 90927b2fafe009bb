//! Damaged messages. Members are assumed not to lie, so a message that still decodes may mislead;
//! but it must never crash its receiver, take a position back, or stand in for a majority.

use std::time::Duration;

use bytes::Bytes;
use inforce_protocol::cache::Replica;
use inforce_protocol::node::{Collector, Relay};
use inforce_protocol::policy::FeedLoad;
use inforce_protocol::{
    Author, FromFeeder, Gossip, Head, Incarnation, LeaseLength, LeaseReply, MAX_LEASE, Position,
    Report, Rosters, ToFeeder, ToGrantor, Token, Vouch,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::stage::{ROUND, Stage, node, request, roster, server};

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
fn rich_range(stage: &Stage, head: &Head) -> FromFeeder {
    let mut later = Head { history: head.history.clone(), ..stage.log[0].clone() };
    (8..11).for_each(|run_id| later.history.append(Author::Leader { term: 2, run_id }));
    FromFeeder::Range(later.range_since(head, Bytes::from_static(b"delta")))
}

fn garble_for_cache(stage: &mut Stage, damage: &[Damage]) {
    let before = stage.cache.head().history.position();
    stage.wait(ROUND);
    stage.tell_cache(Replica::tick);
    let heard = stage.grant().into_iter().filter(|&(number, _)| number == 0);
    stage.deliver(
        heard.filter_map(|(_, it)| Some((0, damaged::<LeaseReply>(&it, damage)?))).collect(),
    );

    let range = rich_range(stage, stage.cache.head());
    if let Some(FromFeeder::Range(range)) = damaged(&range, damage) {
        stage.feed(range);
    }
    assert!(stage.cache.head().history.position() >= before);
    let alone = stage.cache.head().membership.roster == roster([0]);
    assert!(alone || stage.check().is_none(), "one node's leases have opened the cache");
}

fn garble_for_node(stage: &mut Stage, collector: &mut Collector, damage: &[Damage]) {
    let applied = stage.commit();
    stage.wait(ROUND);
    let now = stage.now;
    let history = &stage.log[applied.0 as usize].history;
    let grantor = &mut stage.nodes[0];
    let mark = history.mark();
    let who = Incarnation([1; 16]);

    let asked = ToGrantor::Request(request(1, mark, LeaseLength::DEFAULT));
    if let Some(ToGrantor::Request(request)) = damaged(&asked, damage) {
        assert!(request.length.get() <= MAX_LEASE);
        let floor = grantor.request(now, server("ward"), request).floor;
        assert!(floor.into_iter().all(|floor| history.contains(floor)));
    }
    let follow = ToFeeder::Follow {
        incarnation: who,
        origin: Default::default(),
        applied: mark,
        relayed: false,
    };
    if let Some(ToFeeder::Follow { incarnation, applied, .. }) = damaged(&follow, damage) {
        grantor.report(now, Report::Applied(incarnation, applied));
    }
    let reports = vec![Report::Applied(who, mark), Report::Left(Incarnation([2; 16]))];
    let gossip = Gossip { reports, vouch: Vouch { mark, ..Vouch::default() }, ..Gossip::default() };
    if let Some(Gossip { reports, vouch, .. }) = damaged(&gossip, damage) {
        reports.into_iter().for_each(|report| grantor.report(now, report));
        collector.hear(node(1), vouch);
    }

    grantor.survey(now);
    assert!(grantor.vouch(now).is_none_or(|vouch| history.contains(vouch.mark)));
    assert!(grantor.caches(now).all(|cache| cache.applied <= applied));
    let mut rosters = Rosters::default();
    rosters.change(Position(1), roster(0..3));
    assert_eq!(collector.in_force(history, &rosters).position, Position::ZERO);
}

/// Every node that fed such a cache would crash at the next burst.
#[test]
fn a_feeder_survives_repeating_a_request_that_claims_the_longest_silence() {
    let stage = Stage::new();
    let mut relay = Relay::default();
    let load = FeedLoad::default();
    let mut request = request(1, stage.cache.head().history.mark(), LeaseLength::DEFAULT);
    request.health.unheard_for = Duration::MAX;
    relay.deliver(stage.now + MAX_LEASE, load, true).unwrap();
    relay.request(stage.now + MAX_LEASE, request, load).unwrap();
    assert!(relay.repeat(stage.now + MAX_LEASE + Duration::from_millis(1), load).is_some());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3_000))]

    #[test]
    fn a_cache_survives_damaged_heads_replies_and_ranges(
        to_head in damage(),
        to_messages in vec(damage(), 1..12),
    ) {
        let head = Stage::new().cache.head().clone();
        let head = damaged(&head, &to_head).unwrap_or(head);
        let mut stage = Stage::with_cache(head, LeaseLength::DEFAULT);
        to_messages.iter().for_each(|damage| garble_for_cache(&mut stage, damage));
    }

    #[test]
    fn a_node_survives_damaged_requests_reports_and_vouches(all in vec(damage(), 1..12)) {
let mut stage = Stage::new();
let mut collector = Collector::default();
        all.iter().for_each(|damage| garble_for_node(&mut stage, &mut collector, damage));
    }

    #[test]
    fn any_text_is_a_token_or_is_turned_down(text in "[0-9+]{0,22}-?[0-9a-fé+-]{14,17}|.*") {
        if let Ok(token) = text.parse::<Token>() {
            prop_assert_eq!(token.to_string().parse::<Token>().ok(), Some(token));
        }
    }
}
