//! The cases of `bench writes` in which each request has one change.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::try_join_all;
use inforce_local::Fleet;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until};

use super::readers::Readers;
use super::roamer::Roamer;
use super::sender::{Fact, Sender, request};
use super::{Args, cores_of_the_nodes, nodes_cpu};
use crate::bench::rows::{Figure, Times};

/// Long enough for every thread to fall asleep.
const IDLE_GAP: Duration = Duration::from_millis(5);

const STEADY_GAP: Duration = Duration::from_millis(2);

const RATE_CLIENTS: usize = 2_000;

const PATIENCE: Duration = Duration::from_millis(250);

/// The servers are asked about one write in this many: at the highest rates, and in an open loop.
const VERIFY_EVERY: usize = 101;
const VERIFY_OPEN_EVERY: usize = 10;

pub(super) async fn idle(sender: &Sender, args: &Args) -> Result<Vec<Figure>> {
    let mut times = Times::default();
    let began = Instant::now();
    for turn in (0usize..).take_while(|_| began.elapsed() < args.length) {
        let fact = Fact("idle", turn / 2);
        let is_granted = turn.is_multiple_of(2);
        let sent = Instant::now();
        sender.set(0, fact, is_granted).await?;
        times.record(sent.elapsed());
        sender.verify([fact], is_granted).await?;
        sleep(IDLE_GAP).await;
    }
    Ok(times.figures())
}

pub(super) async fn steady(fleet: &Fleet, sender: &Sender, args: &Args) -> Result<Vec<Figure>> {
    let began = Instant::now();
    let before = nodes_cpu(fleet);
    let waits = open_loop(sender, "steady", STEADY_GAP, || began.elapsed() < args.length).await?;
    let cores = cores_of_the_nodes(nodes_cpu(fleet) - before, began.elapsed());
    let mut times = Times::default();
    waits.into_iter().for_each(|wait| times.record(wait));
    Ok([cores].into_iter().chain(times.figures()).collect())
}

/// Grants the facts of `set`, one in each `gap` and none waiting for another, while it `goes_on`.
/// Returns their waits, each counted from when it was sent.
pub(super) async fn open_loop(
    sender: &Sender,
    set: &'static str,
    gap: Duration,
    goes_on: impl Fn() -> bool,
) -> Result<Vec<Duration>> {
    let began = Instant::now();
    let mut writes = Vec::new();
    while goes_on() {
        let sender = sender.clone();
        let number = writes.len();
        let sent = Instant::now();
        writes.push(tokio::spawn(async move {
            sender.set(number, Fact(set, number), true).await?;
            let wait = sent.elapsed();
            let sample = number.is_multiple_of(VERIFY_OPEN_EVERY).then_some(Fact(set, number));
            sender.verify(sample, true).await.map(|()| wait)
        }));
        sleep_until(began + gap * writes.len() as u32).await;
    }
    join(writes).await
}

/// Each client grants and revokes in turn, so that the state does not grow.
pub(super) async fn rate(fleet: &Fleet, sender: &Sender, args: &Args) -> Result<[Figure; 2]> {
    let began = Instant::now();
    let before = nodes_cpu(fleet);
    let clients = args.clients.map_or(RATE_CLIENTS, usize::from);
    let length = args.length;
    let client = |client: usize| {
        let sender = sender.clone();
        tokio::spawn(async move {
            let mut turn: usize = 0;
            while began.elapsed() < length {
                let fact = Fact("rate", turn / 2 * clients + client);
                let is_granted = turn.is_multiple_of(2);
                sender.set(client, fact, is_granted).await?;
                if (turn + client).is_multiple_of(VERIFY_EVERY) {
                    sender.verify([fact], is_granted).await?;
                }
                turn += 1;
            }
            Ok(turn)
        })
    };
    let writes: usize = join((0..clients).map(client).collect()).await?.into_iter().sum();
    let rate = Figure::rate(writes, began.elapsed());
    let cpu = (nodes_cpu(fleet) - before) / writes as u32;
    Ok([rate, Figure::time("the nodes' CPU for each", cpu)])
}

pub(super) async fn burst(sender: &Sender, args: &Args) -> Result<[Figure; 1]> {
    let facts = || (0..args.burst).map(|number| Fact("burst", number));
    let bodies: Arc<[_]> = prepare_revocations(sender, facts).await?.into();
    let clients = args.clients.map_or(args.burst, usize::from);
    let began = Instant::now();
    let revoke = |client| {
        let sender = sender.clone();
        let bodies = bodies.clone();
        tokio::spawn(async move {
            for body in bodies.iter().skip(client).step_by(clients) {
                sender.send(client, body.clone()).await?;
            }
            Ok(())
        })
    };
    join((0..clients).map(revoke).collect()).await?;
    let took = began.elapsed();
    sender.verify(facts().rev().step_by(VERIFY_EVERY), false).await?;
    Ok([Figure::time("took", took)])
}

/// The same in an open loop over all nodes, from clients that leave a slow one. Each wait counts from
/// the burst's start.
pub(super) async fn impatient(fleet: &Fleet, sender: &Sender, args: &Args) -> Result<Vec<Figure>> {
    let facts = || (0..args.burst).map(|number| Fact("impatient", number));
    let bodies = prepare_revocations(sender, facts).await?;
    let roamer = Roamer::connect(fleet, args.connections, args.patience.or(Some(PATIENCE))).await?;
    let readers = Readers::open(fleet);
    let term = fleet.client().status().await?.term;
    let began = Instant::now();
    let revoke = |(fact, body): (Fact, Bytes)| {
        let roamer = roamer.clone();
        let readers = readers.clone();
        tokio::spawn(async move {
            roamer.send(fact.1, body).await?;
            let wait = began.elapsed();
            fact.verify(&readers, false).map(|()| wait)
        })
    };
    let mut times = Times::default();
    let waits = join(facts().zip(bodies).map(revoke).collect()).await?;
    waits.into_iter().for_each(|wait| times.record(wait));
    let mut figures = times.figures_with_longest();
    figures.push(Figure::count("retries", roamer.retries()));
    figures.push(Figure::count("elections", fleet.client().status().await?.term - term));
    figures.extend(readers.figures());
    Ok(figures)
}

/// Grants the `facts` and lets the fleet come to rest. Returns a request that revokes each.
async fn prepare_revocations<I: Iterator<Item = Fact>>(
    sender: &Sender,
    facts: impl Fn() -> I,
) -> Result<Vec<Bytes>> {
    sender.send(0, request(facts().map(|it| it.change(true)))).await?;
    sleep(Duration::from_secs(1)).await;
    Ok(facts().map(|it| request([it.change(false)])).collect())
}

pub(super) async fn join<T>(tasks: Vec<JoinHandle<Result<T>>>) -> Result<Vec<T>> {
    try_join_all(tasks).await?.into_iter().collect()
}
