//! Random transactions while feeds, nodes and the database are killed and frozen. After each commit that
//! is confirmed, every server is held to a query. `SEED` and `ROUNDS` give other and longer runs.

use std::cell::Cell;
use std::collections::HashSet;
use std::time::Duration;

use futures_util::future::join_all;
use inforce_api::{CommitWait, Grant, NAME_THE_SERVER, ProblemKind};
use inforce_local::Process;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use tokio::time::sleep;
use tokio_postgres::{Client, Error};

use super::scene::Scene;
use crate::harness::{Answer, Worker, eventually};

const SERVERS: usize = 2;

/// Each has two wards to itself, so its query says what must be in force after its commit.
const CLERKS: usize = 4;
const NURSES: usize = 3;

/// The commits that each clerk must have had confirmed and checked between two faults.
const BETWEEN_FAULTS: u32 = 5;

const READERS: &str =
    "SELECT nurse, ward FROM shifts WHERE ward / 2 = $1 AND coalesce(ends > now(), true)
    AND nurse IS NOT NULL EXCEPT SELECT who, ward FROM blocks";

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillFeeds,
    FreezeFeed,
    KillLeader,
    FreezeNode,
    CrashDatabase,
    FreezeDatabase,
    FreezeServer,
}

#[derive(Default)]
struct Tally {
    checked: [Cell<u32>; CLERKS],
    is_over: Cell<bool>,
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

#[tokio::test]
#[ignore = "needs PostgreSQL: run `cargo xtask test sync`"]
async fn every_confirmed_commit_is_in_force_through_faults() {
    let seed = setting("SEED", 1);
    let scene = Scene::start(SERVERS).await;
    let feeds = [scene.feed("one").await, scene.plan_feed("two")];
    feeds[1].start().unwrap();
    scene.wait_for_standbys("inforce_rota");
    let tally = Tally::default();
    let clerks = (0..CLERKS).map(|nth| clerk(&scene, nth, seed, &tally));
    tokio::join!(
        join_all(clerks),
        watch_the_blocked(&scene, &tally),
        strike(&scene, &feeds, seed, &tally)
    );
    scene.commit("SELECT").await;
    scene.cluster.inforce("sync rota.toml --dry-run").run().await.ended(0, "0 differences");
    println!("commits checked by each clerk: {:?}", tally.checked.map(Cell::into_inner));
}

async fn strike(scene: &Scene, feeds: &[Process; 2], seed: u64, tally: &Tally) {
    use Fault::*;
    let mut random = StdRng::seed_from_u64(seed);
    let all = [
        KillFeeds,
        FreezeFeed,
        KillLeader,
        FreezeNode,
        CrashDatabase,
        FreezeDatabase,
        FreezeServer,
    ];
    let mut faults = all.repeat(setting("ROUNDS", 2) as usize);
    faults.shuffle(&mut random);
    for fault in faults {
        let pause = Duration::from_millis(random.random_range(100..1_500));
        println!("{fault:?} for {pause:?}");
        let freeze = async |process: &Process| {
            process.freeze();
            sleep(pause).await;
            process.thaw();
        };
        match fault {
            KillFeeds => feeds.iter().for_each(|it| it.restart().unwrap()),
            FreezeFeed => {
                // Whichever is running stays frozen until the other has taken over.
                let runs = |it: &&Process| {
                    !it.log_tail().lines().last().is_some_and(|it| it.contains("standing by"))
                };
                let feed = feeds.iter().find(runs).unwrap_or(&feeds[0]);
                feed.freeze();
                tally.progress().await;
                feed.thaw();
            }
            KillLeader => {
                let leader = scene.cluster.leader().await.unwrap();
                leader.kill();
                sleep(pause).await;
                leader.start().unwrap();
            }
            FreezeNode => freeze(&scene.cluster.nodes()[random.random_range(0..3)]).await,
            CrashDatabase => scene.database.crash().await,
            FreezeDatabase => {
                scene.database.signal_all(Signal::STOP);
                sleep(pause).await;
                scene.database.signal_all(Signal::CONT);
            }
            FreezeServer => freeze(&scene.cluster.server(0)).await,
        }
        tally.progress().await;
    }
    tally.is_over.set(true);
}

impl Tally {
    async fn progress(&self) {
        let goals = self.checked.each_ref().map(|it| it.get() + BETWEEN_FAULTS);
        let is_met = async || self.checked.iter().zip(goals).all(|(it, goal)| it.get() >= goal);
        eventually("every clerk's commits are confirmed again", is_met).await;
    }
}

fn workers(scene: &Scene) -> Vec<Worker> {
    (0..SERVERS).map(|it| Worker::in_store(&scene.cluster.server(it).cache, "ehr")).collect()
}

fn reads(nurse: &str, ward: usize) -> Grant {
    Grant::new(&format!("user:{nurse}"), "reader", &format!("ward:{ward}")).unwrap()
}

/// Even clerks have their commits wait for the feed, and odd ones ask the nodes.
async fn clerk(scene: &Scene, nth: usize, seed: u64, tally: &Tally) {
    let mut random = StdRng::seed_from_u64(seed << 8 | nth as u64);
    let mut workers = workers(scene);
    while !tally.is_over.get() {
        let Ok(session) = scene.database.connect().await else {
            sleep(Duration::from_millis(20)).await;
            continue;
        };
        while !tally.is_over.get() {
            let statements = transaction(nth, &mut random);
            let readers = match confirm(scene, &session, nth, &statements).await {
                Ok(readers) => readers,
                Err(error) if error.code().is_some_and(|it| !it.code().starts_with("57")) => {
                    panic!("{error:?}")
                }
                Err(_) => break,
            };
            let mut is_answered = true;
            for (nurse, ward) in (0..NURSES)
                .flat_map(|it| [2 * nth, 2 * nth + 1].map(|ward| (format!("n{it}"), ward)))
            {
                let expected = if readers.contains(&(nurse.clone(), ward)) {
                    Answer::Allow
                } else {
                    Answer::Deny
                };
                for worker in &mut workers {
                    let answer = worker.check(&reads(&nurse, ward)).await;
                    is_answered &= answer != Answer::Refused;
                    assert!(
                        [expected, Answer::Refused].contains(&answer),
                        "{answer:?} for {nurse} on {ward} after {statements}"
                    );
                }
            }
            tally.checked[nth].update(|it| it + u32::from(is_answered));
        }
    }
}

/// Commits, waits for the confirmation, and says who may then read the clerk's wards.
async fn confirm(
    scene: &Scene,
    session: &Client,
    nth: usize,
    statements: &str,
) -> Result<HashSet<(String, usize)>, Error> {
    let mode = ["remote_apply", "local", "remote_apply", "off"][nth];
    let begin = format!("BEGIN; SET LOCAL synchronous_commit = {mode}; {statements}");
    session.batch_execute(&begin).await?;
    let server = session.query_one(NAME_THE_SERVER, &[]).await?;
    session.batch_execute("COMMIT").await?;
    // Before the wait, so that the checks come at once.
    let rows = session.query(READERS, &[&(nth as i32)]).await?;
    if nth % 2 == 1 {
        let server = Some(server.get::<_, &str>(0).parse().unwrap());
        let wait = CommitWait { source: "rota".parse().unwrap(), server };
        let waited = scene.cluster.client.wait_for_commit(&wait).await;
        if waited.as_ref().is_err_and(|it| it.kind() == Some(ProblemKind::Conflict)) {
            // Only a server that has restarted may give that. The commit was flushed, so it has survived.
            assert!(session.batch_execute("SELECT").await.is_err(), "{waited:?}");
            let wait = CommitWait { server: Some("any_server".parse().unwrap()), ..wait };
            scene.cluster.client.wait_for_commit(&wait).await.unwrap();
        } else {
            waited.unwrap();
        }
    }
    Ok(rows.iter().map(|it| (it.get(0), it.get::<_, i32>(1) as usize)).collect())
}

fn transaction(nth: usize, random: &mut StdRng) -> String {
    let own = format!("ward / 2 = {nth}");
    let mut statement = || {
        let nurse = format!("'n{}'", random.random_range(0..NURSES));
        let ward = 2 * nth + random.random_range(0..2);
        let ends =
            ["NULL", "'2001-01-01Z'", "'2098-01-01Z'", "'2099-01-01Z'"][random.random_range(0..4)];
        let one =
            |table| format!("ctid = (SELECT min(ctid) FROM {table} WHERE {own} AND ward = {ward})");
        match random.random_range(0..11) {
            0..3 => {
                format!("INSERT INTO shifts (nurse, ward, ends) VALUES ({nurse}, {ward}, {ends})")
            }
            3 => format!("DELETE FROM shifts WHERE {}", one("shifts")),
            4 => format!("DELETE FROM shifts WHERE {own} AND (nurse = {nurse} OR nurse IS NULL)"),
            5 => format!("UPDATE shifts SET ends = {ends}, id = DEFAULT WHERE {}", one("shifts")),
            6 => format!("UPDATE shifts SET ward = ward # 1 WHERE {own} AND nurse = {nurse}"),
            7 => {
                format!("UPDATE shifts SET nurse = nullif({nurse}, nurse) WHERE {}", one("shifts"))
            }
            8 => format!("INSERT INTO blocks VALUES ({nurse}, {ward})"),
            9 => format!("DELETE FROM blocks WHERE {own} AND (who = {nurse} OR {})", one("blocks")),
            _ => format!("SAVEPOINT s; DELETE FROM shifts WHERE {own}; ROLLBACK TO s"),
        }
    };
    let statements = [statement(), statement(), statement()].join("; ");
    // The watched nurse comes and goes together with her block, on a ward that no clerk queries.
    let ward = 100 + nth;
    let watched = format!(
        "WITH gone AS (DELETE FROM shifts WHERE ward = {ward} RETURNING 1)
        INSERT INTO shifts (nurse, ward) SELECT 'watched', {ward} WHERE NOT EXISTS (SELECT FROM gone);
        DELETE FROM blocks WHERE ward = {ward}; INSERT INTO blocks SELECT nurse, ward FROM shifts WHERE ward = {ward}"
    );
    format!("{statements}; {watched}")
}

/// Only half a transaction could let her in.
async fn watch_the_blocked(scene: &Scene, tally: &Tally) {
    let mut worker = workers(scene).remove(1);
    while !tally.is_over.get() {
        for nth in 0..CLERKS {
            assert_ne!(worker.check(&reads("watched", 100 + nth)).await, Answer::Allow);
        }
        sleep(Duration::from_millis(1)).await;
    }
}
