//! How long a cache takes to apply revocations: few or many, scattered or all of one subject's.

use anyhow::{Result, ensure};
use foldhash::HashSet;
use inforce_index::Delta;
use inforce_protocol::Position;

use crate::bench::data::hospital::{GIANT, Hospital, edge};
use crate::bench::index::baseline::{self, Baseline};
use crate::bench::index::checks;
use crate::bench::index::server::{Server, timed};
use crate::bench::index::traffic::Case;
use crate::bench::rows::{Figure, Report, Times};

type Grant = [u32; 3];

const BURST: u32 = 20_000;

/// Whose grants are revoked.
#[derive(Clone, Copy)]
enum Victims {
    /// One each, of as many subjects as there are revocations. This rewrites the most records.
    Scattered,
    Giant,
}

impl Victims {
    /// Other grants in each round, for as long as there are others.
    fn grants(self, hospital: Hospital, round: u32, count: u32) -> Vec<Grant> {
        let grant = |nth: u32| match self {
            Self::Scattered => {
                let subject = hospital.scattered(nth);
                hospital.grant(subject, nth / hospital.subjects % hospital.grant_count(subject))
            }
            Self::Giant => hospital.grant(GIANT, nth % hospital.grant_count(GIANT)),
        };
        let distinct: HashSet<_> = (round * count..(round + 1) * count).map(grant).collect();
        distinct.into_iter().collect()
    }
}

pub(crate) fn measure(
    server: &mut Server,
    baseline: &mut Baseline,
    report: &mut Report,
) -> Result<()> {
    for (what, victims, count, rounds) in [
        ("applying 20,000 revocations, scattered", Victims::Scattered, BURST, 30),
        ("applying 20,000, all of the largest subject", Victims::Giant, BURST, 30),
        ("applying 200,000, scattered", Victims::Scattered, 10 * BURST, 5),
        ("applying 5, scattered", Victims::Scattered, 5, 10_000),
        ("applying 1, of any subject", Victims::Scattered, 1, 10_000),
        ("applying 1, of the largest subject", Victims::Giant, 1, 10_000),
    ] {
        let (mut indexed, mut bare) = (Times::default(), Times::default());
        let (mut bytes, mut revocations) = (0, 0);
        for round in 0..rounds {
            let grants = victims.grants(server.hospital, round, count);
            let revoking = encode(&grants, false);
            indexed.record(Server::apply(&mut server.writer, &revoking)?);
            expect(server, &grants, false)?;
            Server::apply(&mut server.writer, &encode(&grants, true))?;
            expect(server, &grants, true)?;
            bare.record(remove_and_restore(baseline, server.hospital, &grants)?);
            (bytes, revocations) = (bytes + revoking.len(), revocations + grants.len());
        }
        let mut figures = indexed.figures();
        figures.push(Figure::bytes("each", bytes as f64 / revocations as f64));
        report.add(what, figures);
        report.add("  floor: removing as many keys", bare.figures());
    }
    during_bursts(server, report)
}

/// Revokes and restores bursts back to back. The position of an answer says which is revoked.
fn during_bursts(server: &mut Server, report: &mut Report) -> Result<()> {
    const DIFFERENT_BURSTS: u32 = 20;
    const BATCHES: usize = 200;
    let bursts =
        (0..DIFFERENT_BURSTS).map(|it| Victims::Scattered.grants(server.hospital, it, BURST));
    let bursts: Vec<Vec<Grant>> = bursts.collect();
    let deltas: Vec<_> =
        bursts.iter().flat_map(|it| [encode(it, false), encode(it, true)]).collect();
    let revoked: Vec<HashSet<Grant>> = bursts.into_iter().map(HashSet::from_iter).collect();
    let start = server.writer.position();
    let truth = |case: Case, position: Position| {
        let applied = (position.0 - start.0) as usize % deltas.len();
        case.allowed && !(applied % 2 == 1 && revoked[applied / 2].contains(&case.numbers))
    };
    checks::during("bursts are applied", server, report, truth, |writer| {
        deltas.iter().cycle().take(BATCHES).try_for_each(|it| Server::apply(writer, it).map(drop))
    })
}

fn encode(grants: &[Grant], present: bool) -> Vec<u8> {
    let mut delta = Delta::default();
    grants.iter().for_each(|&grant| delta.set_edge(edge(grant), present));
    delta.encode()
}

fn expect(server: &Server, grants: &[Grant], allowed: bool) -> Result<()> {
    grants.iter().try_for_each(|&grant| server.expect(grant, allowed))
}

/// Says how long the removal took.
fn remove_and_restore(
    baseline: &mut Baseline,
    hospital: Hospital,
    grants: &[Grant],
) -> Result<std::time::Duration> {
    let keys: Vec<_> = grants.iter().map(|&grant| baseline::key(&hospital.names(grant))).collect();
    let mut removed = Vec::with_capacity(keys.len());
    let ((), time) =
        timed(|| removed.extend(keys.iter().flat_map(|it| baseline.0.take(it.as_bytes()))));
    ensure!(removed.len() == keys.len(), "the baseline lacks a grant");
    baseline.0.extend(removed);
    Ok(time)
}
