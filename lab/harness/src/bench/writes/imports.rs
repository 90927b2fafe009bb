//! The cases of `bench writes` that run `inforce import`, and what the members write to disk.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use inforce_api::{Change, StoreName};
use inforce_local::{Fleet, Process};
use inforce_worker::{Question, Scope};

use super::readers::Readers;
use crate::bench::models::datasets::{Case, Kind};
use crate::bench::rows::Figure;
use crate::bench::scale::phases::{Phases, import_to_its_end, importer};
use crate::{chance, models};

const STORE: &str = "bench";
const SAMPLES: usize = 10_000;

/// The bytes that the first node and the first agent have had written to disk since they started.
pub(super) struct Written {
    node: u64,
    agent: u64,
}

impl Written {
    pub(super) fn read(fleet: &Fleet) -> Result<Self> {
        let by = |member: &Process| {
            let pid = member.pid().context("a member has stopped")?;
            anyhow::Ok(procfs::process::Process::new(pid.cast_signed())?.io()?.write_bytes)
        };
        Ok(Self { node: by(&fleet.nodes()[0])?, agent: by(&fleet.server(0))? })
    }

    pub(super) fn figures(&self) -> [Figure; 2] {
        [
            Figure::bytes("written by a node", self.node as f64),
            Figure::bytes("by an agent", self.agent as f64),
        ]
    }

    pub(super) fn each_second_since(&self, earlier: &Self, span: Duration) -> [Figure; 2] {
        let rate = |bytes: u64| bytes as f64 / span.as_secs_f64();
        [
            Figure::bytes("written a second by a node", rate(self.node - earlier.node)),
            Figure::bytes("by an agent", rate(self.agent - earlier.agent)),
        ]
    }
}

pub(super) async fn grants(fleet: &Fleet, phases: &Phases<'_>) -> Result<Vec<Figure>> {
    fleet.write_cluster_file()?;
    phases.write_file(false)?;
    let began = Instant::now();
    phases.finish_import(&phases.importer()).await?;
    let took = began.elapsed();
    phases.await_answers(&fleet.server(0)).await?;
    costs(fleet, took)
}

/// Imports a store, its model, and about so many `tuples`, which are spread by Pareto's law.
pub(super) async fn tuples(fleet: &Fleet, tuples: u64) -> Result<Vec<Figure>> {
    fleet.write_cluster_file()?;
    let data = Kind::Direct.dataset(chance::seed(None), tuples);
    let store: StoreName = STORE.parse()?;
    let definition = data.model().context("tuples have a model")?;
    let preamble = [
        Change::CreateStore { name: store.clone(), id: None, allow_same_name: false },
        Change::WriteModel { store: store.clone(), definition, id: None },
    ];
    let path = fleet.dir().join("tuples.jsonl");
    let mut file = BufWriter::new(File::create(&path)?);
    let mut count = 0;
    let changes = data.tuples().inspect(|_| count += 1).map(|it| models::write(store.clone(), it));
    for change in preamble.into_iter().chain(changes) {
        writeln!(file, "{}", serde_json::to_string(&change)?)?;
    }
    // Or the nodes' first syncs would wait for it.
    file.into_inner()?.sync_all()?;

    let began = Instant::now();
    import_to_its_end(&importer(fleet, &path)).await?;
    let took = began.elapsed();
    let readers = Readers::open(fleet);
    let rng = &mut chance::generator();
    for turn in 0..SAMPLES {
        let Case { names: [user, relation, object], allowed } = &data.case(rng);
        let scope = Some(Scope::new(STORE));
        readers.verify(
            turn,
            Question { scope, ..Question::new(user, relation, object) },
            *allowed,
        )?;
    }
    let rate = [Figure::rate(count, took)];
    Ok(rate.into_iter().chain(costs(fleet, took)?).chain(readers.figures()).collect())
}

fn costs(fleet: &Fleet, took: Duration) -> Result<Vec<Figure>> {
    Ok([Figure::time("took", took)].into_iter().chain(Written::read(fleet)?.figures()).collect())
}
