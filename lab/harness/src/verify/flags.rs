//! The flags of a whole run on one machine.

use std::{num::NonZero, path::PathBuf, time::Duration};

use inforce_protocol::{ClockSetting, LeaseLength};

use crate::verify::{administrator::Load, geography::Geography};

#[derive(Debug, clap::Args)]
#[group(id = "trial")]
pub(crate) struct Args {
    /// Log nodes: 3 or 5
    #[arg(long, default_value_t = 3)]
    pub(crate) nodes: usize,
    /// Servers. The first is spared, to show that a healthy one refuses nothing
    #[arg(long, default_value_t = 6)]
    pub(crate) servers: usize,
    /// Worker processes on each server
    #[arg(long, default_value_t = 2)]
    pub(crate) workers: usize,
    #[command(flatten)]
    pub(crate) geography: Geography,
    /// Where the caches live
    #[arg(long, value_enum, default_value_t = Layout::Shared)]
    pub(crate) layout: Layout,
    /// Fix the caches' lease [default: it adapts, and the run is judged by what was granted]
    #[arg(long, value_parser = crate::verify::lease)]
    pub(crate) lease: Option<LeaseLength>,
    /// The --clock of every member [default: steady]
    #[arg(long)]
    pub(crate) clock: Option<ClockSetting>,
    /// Checks a second, by all workers together
    #[arg(long, default_value_t = 20_000)]
    pub(crate) checks: u64,
    /// Checks in a row, each time that a worker wakes. More costs less CPU, and looks less often
    #[arg(long, default_value = "8")]
    pub(crate) round: NonZero<u8>,
    #[command(flatten)]
    pub(crate) load: Load,
    /// How long to go on with faults. Every kind comes up within about four minutes
    #[arg(long, default_value = "4m", value_parser = humantime::parse_duration)]
    pub(crate) duration: Duration,
    /// Inject only the faults whose names contain this
    #[arg(long, default_value = "")]
    pub(crate) only: String,
    /// Instead of the nodes' usual faults, restart them all while one stays dead or cut off
    #[arg(long)]
    pub(crate) absences: bool,
    /// Instead of those, upset the nodes and the sender while a large request is staged
    #[arg(long, requires = "large", conflicts_with_all = ["absences", "restores"])]
    pub(crate) stages: bool,
    /// Also take backups in those stages, and restore them in the end. No grant then expires
    #[arg(long, requires = "stages")]
    pub(crate) backups: bool,
    /// Also keep changing the scopes of servers and relays
    #[arg(long, conflicts_with = "restores")]
    pub(crate) scopes: bool,
    /// Instead of the usual changes and faults, restore and rehearse, while old nodes come back
    #[arg(long, conflicts_with_all = ["absences", "layout", "sites", "node_distances"])]
    pub(crate) restores: bool,
    /// Keep sessions open under holds, on the first 8 servers
    #[arg(long, conflicts_with_all = ["restores", "layout"])]
    pub(crate) holds: bool,
    /// Instead of the usual faults, start with this earlier build of inforce, upgrade, go back and
    /// upgrade for good. The inforce-lab beside it runs all workers but one on each server
    #[arg(long, value_name = "PATH", requires = "sites")]
    #[arg(conflicts_with_all = ["restores", "absences", "stages", "scopes", "layout", "lease"])]
    pub(crate) upgrade_from: Option<PathBuf>,
    /// Chooses the changes, the faults and their victims [default: a new one]
    #[arg(long)]
    pub(crate) seed: Option<u64>,
    /// A new directory for logs and records [default: a temporary one, kept if the run fails]
    #[arg(long)]
    pub(crate) dir: Option<PathBuf>,
    /// The build of inforce to test [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    pub(crate) binary: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Layout {
    /// One in an agent on each server
    Shared,
    /// One in each worker
    Private,
}
