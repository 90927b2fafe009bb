//! A benchmark spread over machines, against nodes that are running already.
//!
//! Each machine of servers runs `servers`, and one more runs `load`, all with the same scenarios
//! and size. Each writes a file, and `merge` makes one report of them.

pub(crate) mod load;
pub(crate) mod merge;
pub(crate) mod servers;

use std::fs;
use std::io::{Read, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::bench::Plan;
use crate::bench::load::Writes;
use crate::bench::scenario::Scenario;
use crate::bench::servers::Checks;
use crate::bench::size::Size;

/// What all the parts of one run must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Run {
    size: Size,
    scenarios: Vec<Scenario>,
}

/// The first thing that a machine of servers says. After it, it only says when it is ready.
#[derive(Serialize, Deserialize)]
struct Hello {
    run: Run,
    servers: Range<usize>,
}

const READY: u8 = b'R';

/// The file that each part writes.
#[derive(Serialize, Deserialize)]
struct Results {
    run: Run,
    part: Part,
}

#[derive(Serialize, Deserialize)]
enum Part {
    Load(Vec<Writes>),
    Servers(Range<usize>, Vec<Checks>),
}

impl Run {
    fn new(plan: &Plan) -> Result<Self> {
        ensure!(
            plan.size_flags.is_explicit(),
            "give --servers, --grants and --seed, so that all machines agree on them"
        );
        for scenario in &plan.scenarios {
            ensure!(!scenario.needs_one_machine(), "{scenario} can be played only on one machine");
        }
        Ok(Self { size: plan.size_flags.size()?, scenarios: plan.scenarios.clone() })
    }

    fn ensure_same(&self, other: &Self) -> Result<()> {
        ensure!(self == other, "parts of different runs:\n{self:?}\n{other:?}");
        Ok(())
    }

    /// Fails unless `shares` hold every server exactly once.
    fn ensure_whole(&self, shares: impl Iterator<Item = Range<usize>>) -> Result<()> {
        let mut servers: Vec<_> = shares.flatten().collect();
        servers.sort_unstable();
        let (found, all) = (servers.len(), self.size.servers);
        ensure!(
            servers.into_iter().eq(0..all),
            "{found} servers do not make up the {all} of the run"
        );
        Ok(())
    }
}

impl Results {
    fn write(&self, path: &Path) -> Result<()> {
        fs::write(path, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn read(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }
}

fn send(mut to: impl Write, message: &impl Serialize) -> Result<()> {
    Ok(to.write_all(&postcard::to_stdvec(message)?)?)
}

fn receive<T: DeserializeOwned>(from: impl Read) -> Result<T> {
    Ok(postcard::from_io((from, &mut [0; 64]))?.0)
}
