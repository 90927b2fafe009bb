//! A benchmark spread over machines, against nodes and relays that are running already.
//!
//! Each machine of servers runs `servers`, and one more runs `load`, all with the same scenarios
//! and size. Each writes a file, and `merge` makes one report of them. If a machine of servers is
//! lost, the others go on, and the report says so.

pub(crate) mod load;
mod machines;
pub(crate) mod merge;
pub(crate) mod servers;
mod time;

use std::io::{Read, Write};
use std::ops::Range;
use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::bench::Plan;
use crate::bench::load::Writes;
use crate::bench::report::{Cause, Loss};
use crate::bench::scenario::Scenario;
use crate::bench::servers::Checks;
use crate::bench::size::Size;

/// What all the parts of one run must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Run {
    size: Size,
    scenarios: Vec<Scenario>,
}

/// One machine's share of the servers.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::Args, Serialize, Deserialize,
)]
struct Share {
    /// How many machines share the servers
    #[arg(long)]
    machines: usize,
    /// Which of them this is, from 0
    #[arg(long, value_name = "NUMBER")]
    machine: usize,
}

/// The first thing that a machine of servers says. After it, it says only the bytes below.
#[derive(Serialize, Deserialize)]
struct Hello {
    run: Run,
    share: Share,
}

/// Said once a second, since a machine that vanishes closes no connection.
const ALIVE: u8 = b'A';
/// Said before each scenario, and after the last.
const READY: u8 = b'R';
const FAILED: u8 = b'F';

/// The file that each part writes.
#[derive(Serialize, Deserialize)]
struct Results {
    run: Run,
    part: Part,
}

#[derive(Serialize, Deserialize)]
enum Part {
    Load(LoadResults),
    /// Of the scenarios that the machine has finished.
    Servers(Share, Vec<Checks>),
}

#[derive(Serialize, Deserialize)]
struct LoadResults {
    writes: Vec<Writes>,
    /// The machines that came.
    present: Vec<Share>,
    losses: Vec<Loss>,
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
        let size = plan.size_flags.size()?;
        ensure!(size.stalls.is_none(), "--stalls is only for a fleet on one machine");
        ensure!(
            !size.geography.has_lines(&size, &[]) && size.geography.node_distance.is_none(),
            "on several machines, the distances and the lines are those of their network"
        );
        Ok(Self { size, scenarios: plan.scenarios.clone() })
    }

    fn ensure_same(&self, other: &Self) -> Result<()> {
        ensure!(self == other, "parts of different runs:\n{self:?}\n{other:?}");
        Ok(())
    }
}

impl Share {
    fn servers(self, size: &Size) -> Range<usize> {
        let edge = |machine| size.servers * machine / self.machines.max(1);
        edge(self.machine)..edge(self.machine + 1)
    }

    /// The share of every machine, this one included.
    fn all(self) -> impl Iterator<Item = Self> {
        (0..self.machines).map(move |machine| Self { machine, ..self })
    }

    fn loss(self, size: &Size, cause: Cause) -> Loss {
        let servers = self.servers(size).len();
        Loss { machine: self.machine, servers, cause, during: None, noticed_after_s: None }
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "machine {} of {}", self.machine, self.machines)
    }
}

impl Results {
    /// Replaces the file at once, so that a part that is killed leaves no half of one.
    fn write(&self, path: &Path) -> Result<()> {
        let draft = path.with_extension("draft");
        fs::write(&draft, serde_json::to_vec(self)?)
            .and_then(|()| fs::rename(&draft, path))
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
