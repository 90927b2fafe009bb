//! What the trail costs a day at 500 changes a second, and how long it takes to read.
//!
//! It writes an hour of single changes under random ids, on uneven subjects and resources.

use std::error::Error;
use std::time::Instant;

use inforce_api::{AuditOutcome, AuditQuery, Grant, PageSize, WriteRequest, time};
use inforce_audit::{Event, EventKind, InForceStamp, Reader, TrailWriter};
use inforce_ledger::{Ledger, Request};
use inforce_protocol::Position;
use rand_distr::{Distribution, Zipf};

const CHANGES: u64 = 500 * 3_600;
const START_MS: u64 = 1_800_000_000_000;
const REASONS: [&str; 4] = ["shift change", "transfer to another ward", "admission", "discharge"];

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

fn main() -> Outcome {
    let dir = tempfile::tempdir()?;
    let (writer, archive) = TrailWriter::start(dir.path())?;
    let (ledger, check) = write_an_hour(&writer)?;
    writer.copy()()?;
    let sizes = std::fs::read_dir(dir.path())?.map(|file| Ok(file?.metadata()?.len()));
    let sizes: Vec<u64> = sizes.collect::<Outcome<_>>()?;
    let bytes = sizes.iter().sum::<u64>() as f64;
    println!("an hour: {} segments, {:.1} bytes a change", sizes.len(), bytes / CHANGES as f64);
    println!("a day: {:.2} GB on each node", 24.0 * bytes / 1e9);

    let trail = archive.latest();
    timed("verify", || {
        let mut after = Some(Position::ZERO);
        while let Some(position) = after {
            after = trail.verify(position, trail.position())?.next;
        }
        Ok(())
    })?;
    timed("search for a rare subject", || search(&trail, &check.subject))?;
    timed("search for a subject that is not there", || search(&trail, "nobody"))?;
    timed("search for the busiest subject", || search(&trail, &subject(1.0)))?;
    timed("explain a check of an hour ago", || {
        Ok(trail.explain_at(&check, time(START_MS + 10), &ledger.pin()).map(drop)?)
    })
}

fn subject(rank: f64) -> String {
    format!("staff/larkspur-{:07}", scatter(rank, 3_000_000))
}

/// Busy names must not be short runs of zeros, which would flatter the compression.
fn scatter(rank: f64, among: u64) -> u64 {
    rank as u64 * 2_654_435_761 % among
}

/// Returns the state at the end, and the grant of the rarest subject.
fn write_an_hour(writer: &TrailWriter) -> Outcome<(Ledger, Grant)> {
    let (subjects, resources) = (Zipf::new(3e6, 0.8)?, Zipf::new(1e6, 0.8)?);
    let (mut ledger, mut random) = (Ledger::new()?, rand::rng());
    let mut rarest = (0.0, Grant::new("-", "-", "-")?);
    for position in (1..=CHANGES).map(Position) {
        let (unix_ms, rank) = (START_MS + 2 * position.0, subjects.sample(&mut random));
        let resource =
            format!("chart/larkspur-{:06}", scatter(resources.sample(&mut random), 1_000_000));
        let grant =
            Grant::new(&subject(rank), ["read", "write"][rand::random_range(0..2)], &resource)?;
        if rank > rarest.0 {
            rarest = (rank, grant.clone());
        }
        let mut request =
            WriteRequest::new(vec![if rand::random() { grant.grant() } else { grant.revoke() }]);
        request.reason = Some(REASONS[rand::random_range(0..REASONS.len())].parse()?);
        let actor = format!("administrator-{}", rand::random_range(0..20));
        let request = Request::new(&request, &actor);
        ledger.apply(position, unix_ms, &request)?;
        let behind = rand::random_range(3..12);
        let in_force = InForceStamp {
            position: Position(position.0.saturating_sub(behind)),
            unix_ms: unix_ms - behind,
        };
        let kind = EventKind::Write(request.encode().into(), ledger.take_effects());
        let outcome = AuditOutcome::Applied;
        let event = Event { position, unix_ms, in_force, outcome, kind, api_token: None };
        writer.record(vec![event.into()], position);
    }
    Ok((ledger, rarest.1))
}

fn search(trail: &Reader, subject: &str) -> Outcome {
    let subject = Some(subject.parse()?);
    let mut query = AuditQuery { subject, limit: PageSize::MAX, ..AuditQuery::default() };
    loop {
        query.after = trail.search(&query)?.next;
        if query.after.is_none() {
            return Ok(());
        }
    }
}

fn timed(what: &str, work: impl FnOnce() -> Outcome) -> Outcome {
    let started = Instant::now();
    work()?;
    println!("{what}: {:.1?}", started.elapsed());
    Ok(())
}
