//! Whether a region stays the same size while its names turn over and a worker is frozen on it.

use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use inforce_index::Delta;
use inforce_worker::Cache;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};

use crate::bench::data::hospital::Hospital;
use crate::bench::index::server::Server;
use crate::bench::index::traffic::{Mix, Traffic, as_imported};
use crate::bench::rows::{Figure, Report};

const CHANGES: usize = 10_000_000;
const SEATS_A_BATCH: u32 = 25;
/// The region's size is reported after each of these shares of the changes.
const STAGES: [&str; 4] = ["a quarter", "half", "three quarters", "all"];

/// Newcomers take the seats of subjects, until they have brought ten million changes. Then the
/// subjects return, so that the frozen worker's questions have their old answers again.
pub(crate) fn through_turnover(server: &mut Server, report: &mut Report) -> Result<()> {
    let worker = freeze_a_worker(server)?;
    let hospital = server.hospital;
    let mut figures = vec![server.size("before")];
    let mut seated: Vec<u32> = (0..hospital.subjects).collect();
    let (mut arrivals, mut changes) = (0, 0);
    for (nth, stage) in STAGES.into_iter().enumerate() {
        while changes < (nth + 1) * CHANGES / STAGES.len() {
            let newcomers = (arrivals..arrivals + SEATS_A_BATCH)
                .map(|nth| (hospital.scattered(nth), hospital.first_newcomer() + nth));
            changes += reseat(server, &mut seated, newcomers)?;
            arrivals += SEATS_A_BATCH;
        }
        figures.push(server.size(stage));
    }
    figures.push(Figure::count("new names", arrivals.into()));
    report.add("region through 10 million changes, a worker frozen", figures);

    let taken: Vec<u32> = (0..hospital.subjects).filter(|&it| seated[it as usize] != it).collect();
    for seats in taken.chunks(SEATS_A_BATCH as usize) {
        reseat(server, &mut seated, seats.iter().map(|&seat| (seat, seat)))?;
    }
    thaw(worker)
}

/// Puts people into seats in one batch, checks the result, and says how many changes it took.
fn reseat(
    server: &mut Server,
    seated: &mut [u32],
    moves: impl Iterator<Item = (u32, u32)>,
) -> Result<usize> {
    let hospital = server.hospital;
    let (mut delta, mut answers) = (Delta::default(), Vec::new());
    for (seat, arriving) in moves {
        let leaving = std::mem::replace(&mut seated[seat as usize], arriving);
        for (person, present) in [(leaving, false), (arriving, true)] {
            hospital.seat(&mut delta, person, seat, present);
            answers.push((hospital.grant(person, 0), present));
        }
    }
    Server::apply(&mut server.writer, &delta.encode())?;
    answers.into_iter().try_for_each(|(grant, allowed)| server.expect(grant, allowed))?;
    Ok(delta.len())
}

/// Starts this command again as a worker, and stops it once it is checking.
fn freeze_a_worker(server: &Server) -> Result<Child> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1)).arg("--frozen-worker").arg(&server.place);
    command.arg(format!("--seed={}", server.hospital.seed));
    let mut worker = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let said = worker.stdout.as_mut().context("the worker has no output")?;
    BufReader::new(said).read_line(&mut String::new())?;
    kill_process(Pid::from_child(&worker), Signal::STOP)?;
    Ok(worker)
}

fn thaw(worker: Child) -> Result<()> {
    kill_process(Pid::from_child(&worker), Signal::CONT)?;
    ensure!(worker.wait_with_output()?.status.success(), "the frozen worker failed on waking");
    Ok(())
}

/// Checks, and judges the answers, until its input is closed.
pub(crate) fn be_the_frozen_worker(hospital: Hospital, place: &Path) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let (cache, mut traffic) = (Cache::open(place), Traffic::new(hospital, Mix::Uniform));
    let listening = std::thread::spawn(|| std::io::stdin().read(&mut [0]));
    println!("checking");
    while !listening.is_finished() {
        traffic.ask(&cache, as_imported)?;
    }
    traffic.ask(&cache, as_imported)
}
