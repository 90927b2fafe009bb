//! A reader that asks for its own proofs (Q6, Q7), with the tests playing the nodes.

mod witnesses;

use std::net::{SocketAddr, UdpSocket};
use std::thread;
use std::time::Duration;

use inforce_index::machine::MachineClock;
use inforce_index::{Began, Proof, Question, ReadError, Reader, Writer, boottime};
use inforce_protocol::proof::{
    Contact, Contacts, DATAGRAM_BYTES, MAX_TIES, NodeTag, Pass, Reading, Reply, Role, Statement,
    Thinning, Tie, Ties, Weight,
};
use inforce_protocol::witness::Warrant;
use inforce_protocol::{Mark, Moment, Origin, Position};

use crate::fork::Child;
use crate::{ANA_READS_CHART, ana_reads_chart, apply, open_writer};

const UNCONFIRMED: Result<bool, ReadError> = Err(ReadError::Unconfirmed);

/// With such round trips, no test is slow enough to cause a hedge.
const FAR: Duration = Duration::from_secs(60);

struct Node {
    socket: UdpSocket,
    pass: Pass,
    thinning: Thinning,
}

/// A request that a node has read.
#[derive(Clone, Copy)]
struct Asked {
    nonce: u64,
    by: SocketAddr,
}

impl Node {
    fn new(ticket: u64) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        Self { socket, pass: Pass { ticket, key: [ticket as u8; 16] }, thinning: Thinning::NONE }
    }

    fn read(&self) -> Asked {
        let mut bytes = [0; DATAGRAM_BYTES];
        let (_, by) = self.socket.recv_from(&mut bytes).expect("it is asked");
        Asked { nonce: self.pass.open_request(&bytes).unwrap().0, by }
    }

    fn is_asked(&self) -> bool {
        self.socket.set_nonblocking(true).unwrap();
        let is_asked = self.socket.peek(&mut [0]).is_ok();
        self.socket.set_nonblocking(false).unwrap();
        is_asked
    }

    fn reply(&self, Asked { nonce, by }: Asked, floor: u64) {
        let floor = Mark { position: Position(floor), hash: 0 };
        // With one tag for all, each is tied to every other.
        let tie = Tie { peer: NodeTag(1), ..Tie::default() };
        let ties = Ties { own: tie.peer, list: [tie; MAX_TIES] };
        let statement =
            Statement { origin: Origin(1), floor, unix_ms: 0, weight: Weight::Vote, ties };
        let reply = Reply {
            nonce,
            reading: Reading::default(),
            statement: Some(statement),
            thinning: self.thinning,
        };
        self.socket.send_to(&self.pass.reply(&reply), by).unwrap();
    }

    fn answer(&self, floor: u64) -> Asked {
        let asked = self.read();
        self.reply(asked, floor);
        asked
    }
}

fn contacts(nodes: &[Node], round_trip: Duration) -> Contacts {
    let contact = |node: &Node| Contact {
        address: node.socket.local_addr().unwrap(),
        pass: node.pass,
        role: Role::Voter,
        is_steady: false,
        round_trip,
        thinning: Thinning::NONE,
    };
    let list = nodes.iter().map(contact).collect();
    Contacts { origin: Origin(1), from: Position::ZERO, era: 0, voters: nodes.len(), list }
}

/// A region at position 1, in which Ana may read the chart. No round is ever confirmed in it.
fn guest(round_trip: Duration) -> (Writer, Reader, [Node; 3]) {
    let guest = guest_without_warrant(round_trip);
    let mut words = [0; Warrant::WORDS];
    words[0] = u64::MAX;
    guest.0.gate().set_warrant(Warrant::from_words(words));
    guest
}

fn guest_without_warrant(round_trip: Duration) -> (Writer, Reader, [Node; 3]) {
    let mut writer = open_writer(None);
    writer.set_clock(&MachineClock::Untrusted);
    apply(&mut writer, &ana_reads_chart(true));
    let nodes = [1, 2, 3].map(Node::new);
    writer.gate().set_contacts(&contacts(&nodes, round_trip));
    let reader = writer.reader();
    (writer, reader, nodes)
}

fn attempt(reader: &Reader, began: &mut Began) -> Result<bool, ReadError> {
    let [subject, action, resource] = ANA_READS_CHART;
    let mut allowed = [false];
    reader.attempt(&[Question::new(subject, action, resource)], &mut allowed, began)?;
    Ok(allowed[0])
}

/// A check whose datagrams have just been sent.
fn begin(reader: &Reader) -> Began {
    let mut began = Began::default();
    assert_eq!(attempt(reader, &mut began), UNCONFIRMED);
    began
}

/// Its outcome, unless it is still unconfirmed after this much `patience`.
fn finish(reader: &Reader, began: &mut Began, patience: Duration) -> Result<bool, ReadError> {
    let end = boottime() + patience;
    loop {
        reader.await_renewal(began, Duration::from_millis(5));
        match attempt(reader, began) {
            UNCONFIRMED if boottime() < end => {}
            outcome => return outcome,
        }
    }
}

fn check(reader: &Reader) -> Result<bool, ReadError> {
    let mut began = Began::default();
    attempt(reader, &mut began).or_else(|_| finish(reader, &mut began, Duration::from_secs(20)))
}

fn wait_briefly(reader: &Reader, began: &mut Began) -> Result<bool, ReadError> {
    finish(reader, began, Duration::from_millis(20))
}

#[test]
fn a_check_asks_a_bare_majority_and_counts_each_node_once() {
    let (_writer, reader, nodes) = guest(FAR);
    let mut began = begin(&reader);
    let asked = nodes[0].answer(1);
    nodes[0].reply(asked, 1);
    assert_eq!(wait_briefly(&reader, &mut began), UNCONFIRMED);
    nodes[1].answer(1);
    assert_eq!(finish(&reader, &mut began, FAR), Ok(true));
    assert_eq!((nodes[2].is_asked(), reader.proofs()), (false, 1));
}

#[test]
fn replies_to_an_earlier_check_do_not_answer_a_later_one() {
    let (_writer, reader, nodes) = guest(FAR);
    let mut first = begin(&reader);
    let asked = [0, 1].map(|nth| nodes[nth].answer(1));
    assert_eq!(finish(&reader, &mut first, FAR), Ok(true));
    let mut second = begin(&reader);
    (0..2).for_each(|nth| nodes[nth].reply(asked[nth], 1));
    assert_eq!(wait_briefly(&reader, &mut second), UNCONFIRMED);
}

#[test]
fn a_proof_serves_the_checks_that_began_before_it_and_no_other() {
    let (_writer, reader, nodes) = guest(FAR);
    let mut checks = [(); 3].map(|()| begin(&reader));
    let asked = [0, 1].map(|nth| [(); 3].map(|()| nodes[nth].read()));
    (0..2).for_each(|nth| nodes[nth].reply(asked[nth][1], 1));
    assert_eq!(finish(&reader, &mut checks[1], FAR), Ok(true));
    assert_eq!(attempt(&reader, &mut checks[0]), Ok(true));
    assert_eq!(wait_briefly(&reader, &mut checks[2]), UNCONFIRMED);
}

#[test]
fn a_check_waits_for_its_cache_to_reach_the_floors_and_answers_from_there() {
    let (mut writer, reader, nodes) = guest(FAR);
    let mut began = begin(&reader);
    nodes[..2].iter().zip([1, 2]).for_each(|(node, floor)| _ = node.answer(floor));
    assert_eq!(wait_briefly(&reader, &mut began), UNCONFIRMED);
    assert!(nodes[2].is_asked(), "its floor may be lower");
    apply(&mut writer, &ana_reads_chart(false));
    assert_eq!(finish(&reader, &mut began, FAR), Ok(false));
}

#[test]
fn replies_count_by_the_roster_of_the_state_that_answers() {
    let (mut writer, reader, nodes) = guest(FAR);
    let mut began = begin(&reader);
    let successors = [4, 5, 6].map(Node::new);
    writer.gate().set_contacts(&Contacts { from: Position(2), ..contacts(&successors, FAR) });
    apply(&mut writer, &ana_reads_chart(true));
    nodes[..2].iter().for_each(|node| _ = node.answer(1));
    assert_eq!(wait_briefly(&reader, &mut began), UNCONFIRMED);
    successors[1..].iter().for_each(|node| _ = node.answer(2));
    assert_eq!(finish(&reader, &mut began, FAR), Ok(true));
}

#[test]
fn a_silent_node_costs_one_hedge_and_is_then_left_out() {
    let (writer, reader, nodes) = guest(Duration::ZERO);
    let mut began = begin(&reader);
    nodes[1].answer(1);
    assert_eq!(wait_briefly(&reader, &mut began), UNCONFIRMED);
    nodes[2].answer(1);
    nodes[0].read();
    assert!(nodes.iter().all(|node| !node.is_asked()), "nobody is asked twice");
    writer.gate().set_contacts(&contacts(&nodes, FAR));
    assert_eq!(finish(&reader, &mut began, FAR), Ok(true));
    begin(&reader);
    assert_eq!(nodes.each_ref().map(Node::is_asked), [false, true, true]);
}

#[test]
fn a_process_whose_replies_keep_coming_late_hedges_later_and_later() {
    let (_writer, reader, nodes) = guest(Duration::ZERO);
    let time_to_hedge = |_| {
        let start = boottime();
        let mut began = begin(&reader);
        while !nodes.iter().all(Node::is_asked) {
            assert_eq!(finish(&reader, &mut began, Duration::ZERO), UNCONFIRMED);
        }
        let took = boottime().since(start);
        nodes.iter().for_each(|node| _ = node.answer(1));
        assert_eq!(finish(&reader, &mut began, FAR), Ok(true));
        took
    };
    let times = Vec::from_iter((0..15).map(time_to_hedge));
    assert!(times[10..].iter().all(|&it| it >= Duration::from_millis(16)), "{times:?}");
}

#[test]
fn a_proof_does_not_stand_in_for_a_deadline() {
    let (writer, reader, nodes) = guest(FAR);
    let mut began = begin(&reader);
    nodes[..2].iter().for_each(|node| _ = node.answer(1));
    writer.gate().set_deadline(Moment::ZERO);
    assert!(matches!(finish(&reader, &mut began, FAR), Err(ReadError::Lapsed(_))));
}

#[test]
fn checks_whose_datagrams_are_lost_call_for_rounds_and_send_few_more() {
    let (writer, reader, nodes) = guest(Duration::ZERO);
    let sent = sent_while_only_rounds_answer(&writer, &reader, &nodes);
    assert!(sent.iter().all(|sent| (1..100).contains(sent)), "{sent:?}");
}

#[test]
fn a_busy_node_is_asked_by_few_checks_and_by_no_hedge() {
    for is_known_to_agent in [false, true] {
        let (writer, reader, mut nodes) = guest(FAR);
        let mut contacts = contacts(&nodes, Duration::ZERO);
        if is_known_to_agent {
            contacts.list[0].thinning = Thinning::of(6);
        } else {
            nodes[0].thinning = Thinning::of(6);
            let mut began = begin(&reader);
            nodes[..2].iter().for_each(|node| _ = node.answer(1));
            assert_eq!(finish(&reader, &mut began, FAR), Ok(true));
        }
        writer.gate().set_contacts(&contacts);
        let asks = |_: &u32| {
            attempt(&reader, &mut Began::default()).unwrap_err();
            nodes[0].is_asked().then(|| nodes[0].read()).is_some()
        };
        let asked = (0..100).filter(asks).count();
        assert!(asked < 12, "{asked} of 100");
        if is_known_to_agent {
            assert_eq!(sent_while_only_rounds_answer(&writer, &reader, &nodes)[2], 0);
        }
    }
}

/// How many requests each node gets from 400 checks.
fn sent_while_only_rounds_answer(
    writer: &Writer,
    reader: &Reader,
    nodes: &[Node; 3],
) -> [usize; 3] {
    let gate = writer.gate();
    let bell = gate.bell();
    let agent = thread::spawn(move || {
        bell.listen(|round| {
            gate.begin_round(round);
            gate.set_confirmed(round);
        });
    });
    let mut sent = [0; 3];
    for _ in 0..400 {
        assert_eq!(check(reader), Ok(true));
        for (node, sent) in nodes.iter().zip(&mut sent) {
            *sent += std::iter::from_fn(|| node.is_asked().then(|| node.read())).count();
        }
    }
    writer.gate().close();
    agent.join().unwrap();
    sent
}

#[test]
fn the_checks_of_a_request_share_a_proof_but_each_needs_a_running_lease() {
    let (writer, reader, nodes) = guest(FAR);
    let proof = Proof::from(<[u64; 4]>::from(reader.prove()));
    nodes[..2].iter().for_each(|node| _ = node.answer(1));
    for _ in 0..10 {
        assert_eq!(attempt(&reader, &mut proof.began()), Ok(true));
    }
    assert_eq!((nodes[0].is_asked(), reader.proofs()), (false, 1));
    writer.gate().set_deadline(boottime());
    assert!(matches!(attempt(&reader, &mut proof.began()), Err(ReadError::Lapsed(_))));
}

/// The deadline only says that the cache is well, and writes no longer wait for it.
#[test]
fn a_check_shares_no_proof_once_the_lease_behind_the_deadline_has_ended() {
    let (writer, reader, nodes) = guest_without_warrant(FAR);
    let proof = reader.prove();
    nodes[..2].iter().for_each(|node| _ = node.answer(1));
    assert!(!reader.honours(&proof), "only a warrant says when the lease ends");
    for (until, outcome) in [(boottime() + FAR, Ok(true)), (boottime(), UNCONFIRMED)] {
        let mut words = [0; Warrant::WORDS];
        words[0] = until.0;
        writer.gate().set_warrant(Warrant::from_words(words));
        assert_eq!(attempt(&reader, &mut proof.began()), outcome);
    }
}

/// K1 holds by the check's own reading of the clock, and not by that of its request.
#[test]
fn a_check_that_shares_a_proof_is_refused_after_the_deadline_whatever_the_warrant_says() {
    let (writer, reader, nodes) = guest(FAR);
    let mut words = [0; Warrant::WORDS];
    words[0] = (boottime() + FAR).0;
    writer.gate().set_warrant(Warrant::from_words(words));
    let proof = reader.prove();
    nodes[..2].iter().for_each(|node| _ = node.answer(1));
    assert_eq!(attempt(&reader, &mut proof.began()), Ok(true));
    writer.gate().set_deadline(boottime());
    assert!(matches!(attempt(&reader, &mut proof.began()), Err(ReadError::Lapsed(_))));
}

#[test]
fn a_request_whose_proof_was_slow_makes_no_other_and_an_older_handle_gains_nothing() {
    let (_writer, reader, nodes) = guest(FAR);
    let kept = reader.prove();
    nodes[..2].iter().for_each(|node| _ = node.answer(1));
    assert_eq!(attempt(&reader, &mut kept.began()), Ok(true));
    thread::sleep(Duration::from_secs(1));
    let proof = reader.prove();
    let mut first = proof.began();
    assert_eq!(finish(&reader, &mut first, Duration::from_millis(1_100)), UNCONFIRMED);
    nodes[..2].iter().for_each(|node| _ = node.answer(1));
    assert_eq!(finish(&reader, &mut first, FAR), Ok(true));
    assert!((0..40).all(|_| attempt(&reader, &mut proof.began()) == Ok(true)));
    assert!(!nodes.iter().any(Node::is_asked));
    assert_eq!(attempt(&reader, &mut kept.began()), UNCONFIRMED);
    thread::sleep(Duration::from_secs(1));
    assert_eq!(attempt(&reader, &mut proof.began()), UNCONFIRMED);
}

#[test]
fn a_proof_that_is_kept_for_long_or_taken_to_another_region_is_not_shared() {
    let (_writer, reader, nodes) = guest(FAR);
    let (_other_writer, other, other_nodes) = guest(FAR);
    let proof = reader.prove();
    let mut began = begin(&other);
    nodes[..2].iter().chain(&other_nodes[..2]).for_each(|node| _ = node.answer(1));
    assert_eq!(finish(&other, &mut began, FAR), Ok(true));
    assert_eq!(attempt(&other, &mut proof.began()), UNCONFIRMED);
    assert_eq!(attempt(&reader, &mut proof.began()), Ok(true));
    thread::sleep(Duration::from_secs(1));
    assert_eq!(attempt(&reader, &mut proof.began()), UNCONFIRMED);
}

#[test]
fn a_forked_child_asks_from_a_socket_of_its_own() {
    let (_writer, reader, nodes) = guest(FAR);
    let mut began = begin(&reader);
    let parents = nodes[0].answer(1).by;
    nodes[1].answer(1);
    assert_eq!(finish(&reader, &mut began, FAR), Ok(true));
    Child::fork(|| _ = begin(&reader)).run();
    assert_ne!(nodes[0].read().by, parents);
}

#[test]
fn more_threads_than_sockets_are_all_answered() {
    let (_writer, reader, nodes) = guest(FAR);
    thread::scope(|scope| {
        for node in &nodes[..2] {
            scope.spawn(|| {
                let mut bytes = [0; DATAGRAM_BYTES];
                while let Ok((DATAGRAM_BYTES, by)) = node.socket.recv_from(&mut bytes) {
                    node.reply(Asked { nonce: node.pass.open_request(&bytes).unwrap().0, by }, 1);
                }
            });
        }
        let work = || (0..100).all(|_| check(&reader) == Ok(true));
        let workers = [(); 40].map(|()| scope.spawn(work));
        let are_answered = workers.map(|it| it.join().unwrap());
        for node in &nodes[..2] {
            nodes[2].socket.send_to(&[], node.socket.local_addr().unwrap()).unwrap();
        }
        assert_eq!(are_answered, [true; 40]);
    });
}

#[test]
fn the_table_is_read_as_it_was_written_and_outlasts_the_records_around_it() {
    let (mut writer, reader, nodes) = guest(FAR);
    let mut written = Contacts { from: Position(3), era: 4, ..contacts(&nodes, FAR) };
    let address = "[2001:db8::1]:7".parse().unwrap();
    written.list[2] = Contact {
        address,
        role: Role::Relay,
        is_steady: true,
        thinning: Thinning::of(15),
        ..written.list[2]
    };
    writer.gate().set_contacts(&written);
    (0..100).for_each(|nth| apply(&mut writer, &ana_reads_chart(nth % 2 == 0)));
    assert_eq!(reader.contacts(), written);
    assert_eq!(open_writer(None).reader().contacts(), Contacts::default());
}
