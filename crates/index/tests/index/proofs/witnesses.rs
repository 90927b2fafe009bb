//! The same reader with a warrant (Q3), and the tests playing its witnesses too.

use inforce_index::{Edge, Expiry, Id};
use inforce_protocol::WallTime;

use super::*;

const MS: u64 = 1_000_000;
const NOON: u64 = 1_800_000_000_000;

/// Every witness's clock last showed zero, when it was noon, and the lease has 50 ms left.
fn witnessed(round_trip: Duration) -> (Writer, Reader, [Node; 3], [Node; 3]) {
    let (writer, reader, nodes) = guest(round_trip);
    let witnesses = [4, 5, 6].map(Node::new);
    let mut all = contacts(&nodes, FAR);
    let seated = contacts(&witnesses, round_trip).list.into_iter().zip(0..);
    all.list.extend(seated.map(|(it, nth)| Contact { role: Role::Witness(nth), ..it }));
    writer.gate().set_contacts(&all);
    let terms = witnesses.each_ref().map(|it| [it.pass.ticket, 0, 0, 50 * MS, NOON]);
    let words = [&[u64::MAX], terms.as_flattened()].concat();
    writer.gate().set_warrant(Warrant::from_words(words.try_into().unwrap()));
    (writer, reader, nodes, witnesses)
}

fn tell_the_time(witness: &Node, ms: u64) {
    let Asked { nonce, by } = witness.read();
    let reading = Reading { boot: witness.pass.ticket, start: 0, at: Moment(ms * MS) };
    let reply =
        witness.pass.reply(&Reply { nonce, reading, statement: None, thinning: witness.thinning });
    witness.socket.send_to(&reply, by).unwrap();
}

#[test]
fn two_witnesses_prove_a_check_and_nobody_else_is_asked() {
    let (_writer, reader, nodes, witnesses) = witnessed(FAR);
    let mut began = begin(&reader);
    tell_the_time(&witnesses[0], 10);
    assert_eq!(wait_briefly(&reader, &mut began), UNCONFIRMED);
    tell_the_time(&witnesses[1], 10);
    assert_eq!(finish(&reader, &mut began, FAR), Ok(true));
    assert!(!nodes.iter().chain([&witnesses[2]]).any(Node::is_asked));
}

#[test]
fn the_third_stands_in_for_a_silent_one_which_is_then_asked_last() {
    let (_writer, reader, _nodes, witnesses) = witnessed(Duration::from_millis(1));
    let mut began = begin(&reader);
    tell_the_time(&witnesses[1], 10);
    assert_eq!(wait_briefly(&reader, &mut began), UNCONFIRMED);
    tell_the_time(&witnesses[2], 10);
    assert_eq!(finish(&reader, &mut began, FAR), Ok(true));
    witnesses[0].read();
    begin(&reader);
    assert_eq!(witnesses.each_ref().map(Node::is_asked), [false, true, true]);
}

#[test]
fn a_check_whose_witnesses_show_that_the_lease_is_over_asks_the_nodes() {
    let (_writer, reader, nodes, witnesses) = witnessed(FAR);
    let mut began = begin(&reader);
    for witness in &witnesses {
        tell_the_time(witness, 50);
        assert_eq!(wait_briefly(&reader, &mut began), UNCONFIRMED);
    }
    nodes[..2].iter().for_each(|node| _ = node.answer(1));
    assert_eq!(finish(&reader, &mut began, FAR), Ok(true));
}

#[test]
fn an_expiry_is_overdue_by_the_witnesses_clocks_though_the_servers_has_stood_still() {
    let (mut writer, reader, _nodes, witnesses) = witnessed(FAR);
    let mut delta = ana_reads_chart(true);
    delta.merge(
        [(Edge::grant(Id(0), Id(0), Id(0)), Some(Expiry::at(NOON + 30)))].into_iter().collect(),
    );
    apply(&mut writer, &delta);
    for (ms, outcome) in [(20, Ok(true)), (40, Err(ReadError::ExpiryOverdue))] {
        writer.gate().set_overdue(WallTime::showing(NOON - 1_900, boottime()));
        let mut began = begin(&reader);
        witnesses[..2].iter().for_each(|it| tell_the_time(it, ms));
        assert_eq!(finish(&reader, &mut began, FAR), outcome);
    }
}
