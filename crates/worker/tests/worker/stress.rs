//! Real processes on one region: writers killed in the middle of a batch, and readers frozen in
//! the middle of a check while the memory under them is reused.
//!
//! The state is a function of the position, so a reader can judge every answer by itself. Each
//! position replaces one cohort of subjects with new ones, which have new names and other grants.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use inforce_index::{Delta, Edge, Id, Relation, Space, Writer, close_abandoned};
use inforce_protocol::{Incarnation, Origin, Position};
use inforce_worker::{Cache, CheckError, Demand, Question, Reason, Refusal};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};

use crate::{FOREVER, role, temp_path, this_test};

const COHORTS: u64 = 8;
const SUBJECTS: u64 = 10 * COHORTS;
const RESOURCES: u64 = 500;

const READERS: usize = 3;
const KILLS_IN_MID_BATCH: usize = 15;
/// More batches than a writer leaves replaced records alone for.
const FROZEN_FOR_BATCHES: u64 = 100;
/// Only a broken run takes this long. Every child process exits by then.
const TIMEOUT: Duration = Duration::from_secs(120);

/// The position at which the subject that holds `seat` at `position` came.
fn arrival(seat: u64, position: u64) -> u64 {
    position - (position - seat % COHORTS) % COHORTS
}

/// Sets of every size from none to several leaves.
fn holds(seat: u64, arrival: u64, resource: u64) -> bool {
    (resource + 7 * arrival) % RESOURCES < (seat * arrival) % 300
}

fn subject_name(seat: u64, arrival: u64) -> String {
    format!("subject-{seat}-{arrival}")
}

/// Numbers that the processes share by way of a file, which has nothing to do with the region.
struct Board(File);

#[derive(Clone, Copy)]
enum Entry {
    /// The position that a writer is applying, or has applied.
    Begun,
    /// The last position that a writer applied, as if acknowledged to an administrator.
    Acknowledged,
    Stop,
}

impl Board {
    fn beside(path: &Path) -> Self {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).open(path.with_extension("board"));
        Self(file.unwrap())
    }

    fn set(&self, entry: Entry, value: u64) {
        self.0.write_all_at([value.to_le_bytes(); 2].as_flattened(), 16 * entry as u64).unwrap();
    }

    /// A read may see half of a write, so each number is written twice and the halves must agree.
    fn get(&self, entry: Entry) -> u64 {
        loop {
            let mut twice = [[0; 8]; 2];
            self.0.read_at(twice.as_flattened_mut(), 16 * entry as u64).unwrap();
            if twice[0] == twice[1] {
                return u64::from_le_bytes(twice[0]);
            }
        }
    }

    fn await_batches(&self, count: u64) {
        let goal = self.get(Entry::Acknowledged) + count;
        let start = Instant::now();
        while self.get(Entry::Acknowledged) < goal {
            assert!(start.elapsed() < TIMEOUT, "the writer is stuck");
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

fn write_until_killed(path: &Path) {
    let board = Board::beside(path);
    let start = Instant::now();
    let mut writer = Writer::create(Some(path), Origin(1), Incarnation([1; 16])).unwrap();
    let mut delta = Delta::default();
    delta.set_name(Space::Action, Id(0), Some("read"));
    (0..RESOURCES)
        .for_each(|n| delta.set_name(Space::Resource, Id(n as u32), Some(&n.to_string())));
    let first = board.get(Entry::Begun).max(COHORTS) + 1;
    for position in (first..).take_while(|_| start.elapsed() < TIMEOUT) {
        let seats =
            (0..SUBJECTS).filter(|&seat| position == first || arrival(seat, position) == position);
        for seat in seats {
            let id = Id(seat as u32);
            let arrival = arrival(seat, position);
            delta.set_name(Space::Subject, id, Some(&subject_name(seat, arrival)));
            writer.view().edges(Relation::Grants, id).for_each(|old| delta.set_edge(old, false));
            for resource in (0..RESOURCES).filter(|&resource| holds(seat, arrival, resource)) {
                delta.set_edge(Edge::grant(id, Id(0), Id(resource as u32)), true);
            }
        }
        let encoded = std::mem::take(&mut delta).encode();
        board.set(Entry::Begun, position);
        writer.apply(&encoded, Position(position)).unwrap();
        writer.gate().set_deadline(FOREVER);
        writer.install().unwrap();
        board.set(Entry::Acknowledged, position);
    }
}

/// Asks a page of questions, many times over so that a freeze is likely to land in a check, and
/// judges the answers. Gives the number that were allowed.
fn ask_and_judge(cache: &Cache, board: &Board, random: &mut StdRng) -> Result<usize, CheckError> {
    let acknowledged = board.get(Entry::Acknowledged);
    let page = [(); 40].map(|()| {
        let seat = random.random_range(0..SUBJECTS);
        let came = arrival(seat, acknowledged.max(COHORTS) + random.random_range(0..3));
        let resource = random.random_range(0..RESOURCES);
        (seat, came, resource, [subject_name(seat, came), resource.to_string()])
    });
    let questions = page.each_ref().map(|(.., [subject, resource])| Question {
        scope: None,
        subject,
        action: "read",
        resource,
    });
    let questions = questions.repeat(10);
    let mut allowed = vec![false; questions.len()];
    let position = cache.check_many(&questions, &mut allowed, Demand::default())?.token.position.0;
    assert!(position >= acknowledged, "answered from {position} after {acknowledged}");
    for (&(seat, came, resource, _), &allowed) in page.iter().cycle().zip(&allowed) {
        let expected = came == arrival(seat, position) && holds(seat, came, resource);
        assert_eq!(allowed, expected, "seat {seat} since {came} on {resource} at {position}");
    }
    Ok(allowed.into_iter().filter(|&allowed| allowed).count())
}

/// Each reader asks other questions.
fn generator(reader: usize) -> StdRng {
    let seed: u64 = std::env::var("INFORCE_SEED").map_or(1, |it| it.parse().unwrap());
    StdRng::seed_from_u64(seed ^ (reader as u64) << 48)
}

fn read_until_stopped(path: &Path, reader: usize) {
    let mut random = generator(reader);
    let cache = Cache::open(path);
    let board = Board::beside(path);
    let start = Instant::now();
    let mut allowed = 0;
    while board.get(Entry::Stop) == 0 && start.elapsed() < TIMEOUT {
        match ask_and_judge(&cache, &board, &mut random) {
            Ok(count) => allowed += count,
            Err(CheckError::NotCurrent(
                Refusal::NoCache | Refusal::Lapsed(Reason::Closed) | Refusal::Overtaken,
            )) => std::thread::yield_now(),
            Err(error) => panic!("{error}"),
        }
    }
    assert!(allowed > 1_000, "only {allowed} checks were allowed");
}

/// A child that is killed when it is dropped.
struct Process(Child);

impl Process {
    fn start(role: &str, path: &Path) -> Self {
        Self(this_test(&[], role, path).stdout(Stdio::null()).spawn().unwrap())
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

#[test]
fn every_answer_is_right_while_writers_die_and_readers_freeze() {
    match role() {
        Some((role, path)) if role == "writer" => return write_until_killed(&path),
        Some((reader, path)) => return read_until_stopped(&path, reader.parse().unwrap()),
        None => {}
    }
    let (path, _directory) = temp_path();
    let board = Board::beside(&path);
    let cache = Cache::open(&path);
    let readers = Vec::from_iter((0..READERS).map(|it| Process::start(&it.to_string(), &path)));
    let mut random = generator(READERS);
    let mut kills_in_mid_batch = 0;
    let start = Instant::now();
    while kills_in_mid_batch < KILLS_IN_MID_BATCH {
        let writer = Process::start("writer", &path);
        board.await_batches(20);
        readers[1..].iter().for_each(|reader| reader.signal(Signal::STOP));
        board.await_batches(FROZEN_FOR_BATCHES);
        readers[1..].iter().for_each(|reader| reader.signal(Signal::CONT));
        board.await_batches(5);
        while board.get(Entry::Begun) == board.get(Entry::Acknowledged) {
            assert!(start.elapsed() < TIMEOUT, "no kill lands in the middle of a batch");
        }
        drop(writer);

        ask_and_judge(&cache, &board, &mut random).expect("a dead writer's lease still runs");
        kills_in_mid_batch +=
            usize::from(cache.status().unwrap().position.0 < board.get(Entry::Begun));
        assert_eq!(
            close_abandoned(&path).unwrap().unwrap().incarnation(),
            Some(Incarnation([1; 16]))
        );
        assert_eq!(cache.status(), Err(Refusal::Lapsed(Reason::Closed)), "C6");
    }
    board.set(Entry::Stop, 1);
    for mut reader in readers {
        assert!(reader.0.wait().unwrap().success());
    }
}
