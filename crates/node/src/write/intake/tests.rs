//! The order in which the intake takes its locks, and how it cuts its appends.

use std::thread;

use super::*;
use crate::node::tests::Cluster;

/// Whoever has the grantor may wait for the tally, whose holder may be announcing a position.
#[tokio::test(flavor = "multi_thread")]
async fn a_position_can_come_into_force_while_the_intake_waits_for_the_grantor() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let (orders, own) = mpsc::unbounded_channel();
    let (_submit, submitted) = mpsc::unbounded_channel();
    let intake = Intake { orders, holds: Arc::default() };
    let mut driver = Driver::new(node.writer.clone(), node.reader.state.clone(), &intake).unwrap();

    // It asks the grantor only while a bulk entry is on its way.
    let bulk = Demand { lane: Lane::Bulk, caller: "".into(), entries: 1, work: 1, pacing: None };
    driver.obey((bulk, Own { entry: Bytes::new(), attempt: None, done: oneshot::channel().0 }));
    assert!(driver.scheduler.pop(Instant::now()).is_some() && driver.scheduler.awaits_half());

    let (in_force, watched) = watch::channel(Position::ZERO);
    let (done, announced) = std::sync::mpsc::channel();
    let apart = crate::runtimes::runtime("intake", 1).unwrap();
    let outcome = node.writer.leases.granting.read(|_, _| {
        let running = apart.spawn(driver.run(submitted, own, watched));
        thread::spawn(move || {
            for position in 1..=100 {
                thread::sleep(TICK);
                in_force.send_replace(Position(position));
            }
            done.send(())
        });
        let outcome = announced.recv_timeout(Duration::from_secs(60));
        running.abort();
        outcome
    });
    assert_eq!(outcome, Ok(()), "the intake has kept the watch borrowed");
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_has_one_kind_of_entry_and_a_piece_of_work() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let intake = Intake { orders: mpsc::unbounded_channel().0, holds: Arc::default() };
    let mut driver = Driver::new(node.writer.clone(), node.reader.state.clone(), &intake).unwrap();
    let bulk = [(Lane::Bulk, 900); 2];
    let small = [(Lane::Ordinary, 400), (Lane::Ordinary, 400), (Lane::Revocation, 400)];
    let mut outcomes = Vec::new();
    for (nth, (lane, work)) in (0..).zip(bulk.into_iter().chain(small).chain([(Lane::LockOut, 1)]))
    {
        let (done, outcome) = oneshot::channel();
        outcomes.push(outcome);
        let own = Own { entry: vec![nth].into(), attempt: None, done };
        driver.obey((Demand::of_node(lane, work), own));
    }
    let appends = Vec::from_iter(driver.next_appends().iter().map(|it| it.commands.concat()));
    assert_eq!(appends, [&[5u8][..], &[4, 2], &[3], &[0], &[1]]);
    cluster.stop().await;
}
