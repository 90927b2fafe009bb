//! How large a run is: what was asked for, or else what this machine can hold.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use inforce_protocol::ClockSetting;
use procfs::{Current, Meminfo};
use serde::{Deserialize, Serialize};

use crate::bench::board::{SHARDS, Shards};
use crate::bench::data::Data;
use crate::bench::scenario::CHANGES_PER_SECOND;
use crate::bench::servers::Stalls;
use crate::bench::sites::Geography;
use crate::chance;

const FULL_CORES: usize = 32;
pub(crate) const FULL_SERVERS: usize = 1_200;
const WORKERS_PER_SERVER: usize = 8;
pub(crate) const FULL_WORKERS: usize = FULL_SERVERS * WORKERS_PER_SERVER;
const FULL_CHECKS_PER_SECOND: u64 = 2_000_000;
const FULL_GRANTS: u64 = 60_000_000;
const LEAST_WIDE_GRANTS: u64 = 500_000;
const PRIVATE_GRANTS: u64 = 50_000;

/// What a copy of a grant is assumed to take, with room for a checkpoint in the page cache.
const BYTES_PER_GRANT: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Shape {
    /// 1,200 agents of 8 workers each, with as many grants as fit
    Wide,
    /// 60 million grants, on as many servers as fit
    Deep,
    /// No agents: 9,600 workers with caches and leases of their own, and few grants
    Private,
}

/// The flags that decide a run's size.
#[derive(Clone, Debug, clap::Args)]
pub(crate) struct SizeFlags {
    /// Which axis is to be full size
    #[arg(long, value_enum, default_value = "wide")]
    shape: Shape,
    /// Servers in the whole fleet [default: what the machine can hold]
    #[arg(long)]
    servers: Option<usize>,
    /// Workers on each server [default: 8, or fewer to stay within 9,600 in all]
    #[arg(long)]
    workers: Option<usize>,
    /// Grants to begin with [default: what the machine can hold]
    #[arg(long)]
    grants: Option<u64>,
    /// Checks a second in the whole fleet [default: 2 million for each 9,600 workers]
    #[arg(long)]
    checks: Option<u64>,
    /// The workers check in requests of this many, each of which is one call and has one proof
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    checks_per_request: u16,
    /// Stall 3 machines in 8 for 35% of the time, and the others for 3%
    #[arg(long, value_enum)]
    stalls: Option<Stalls>,
    /// Single changes a second, in every scenario but flood
    #[arg(long, default_value_t = CHANGES_PER_SECOND)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    changes: u32,
    /// A worker's checks fall due in batches, this often: waking costs more than checking does
    #[arg(long, default_value = "200ms", value_parser = humantime::parse_duration)]
    tick: Duration,
    /// Fix the length of a cache's leases [default: that of the binary]
    #[arg(long, value_parser = humantime::parse_duration)]
    lease: Option<Duration>,
    /// Give each worker 8 other agents on its machine to ask when its cache refuses
    #[arg(long)]
    fallback: bool,
    /// Have agents that start without a checkpoint share the download, as `inforce agent --share`
    #[arg(long)]
    share: bool,
    #[command(flatten)]
    geography: Geography,
    /// The --clock of the servers alone [default: that of INFORCE_CLOCK, or else steady]
    #[arg(long, value_name = "auto|steady|none")]
    server_clock: Option<ClockSetting>,
    /// Also report where the time of a write went. Watching costs each machine part of a core
    #[arg(long)]
    trace: bool,
    /// How long each scenario is measured
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Decides the data and the faults [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Size {
    pub shape: Shape,
    pub servers: usize,
    /// On each server.
    pub workers: usize,
    pub grants: u64,
    pub checks_per_second: u64,
    pub checks_per_request: u16,
    pub stalls: Option<Stalls>,
    pub changes_per_second: u32,
    pub tick: Duration,
    pub lease: Option<Duration>,
    pub fallback: bool,
    pub share: bool,
    pub trace: bool,
    pub geography: Geography,
    pub server_clock: Option<String>,
    /// Of each scenario.
    pub length: Duration,
    pub seed: u64,
}

impl SizeFlags {
    pub(crate) fn size(&self) -> Result<Size> {
        let (servers, grants) = self.what_fits()?;
        let servers = self.servers.unwrap_or(servers);
        ensure!(servers > 0 && self.workers != Some(0), "a fleet needs a server and a worker");
        ensure!(self.seconds > 0 && !self.tick.is_zero(), "--seconds and --tick cannot be zero");
        ensure!(!self.fallback || self.shape != Shape::Private, "--fallback needs agents to ask");
        ensure!(!self.share || self.shape != Shape::Private, "--share needs agents");
        ensure!(!self.trace || self.shape != Shape::Private, "--trace needs agents");
        let has_victims = self.stalls != Some(Stalls::Relays) || self.geography.has_relays();
        ensure!(has_victims, "--stalls relays needs --sites, with relays");
        self.geography.check(servers)?;
        let workers = self.workers.unwrap_or((FULL_WORKERS / servers).clamp(1, WORKERS_PER_SERVER));
        let checks = FULL_CHECKS_PER_SECOND * (servers * workers) as u64 / FULL_WORKERS as u64;
        let seed = chance::seed(self.seed);
        let size = Size {
            shape: self.shape,
            servers,
            workers,
            grants: Data::new(seed, self.grants.unwrap_or(grants)).grants(),
            checks_per_second: self.checks.unwrap_or(checks),
            checks_per_request: self.checks_per_request,
            stalls: self.stalls,
            changes_per_second: self.changes,
            tick: self.tick,
            lease: self.lease,
            fallback: self.fallback,
            share: self.share,
            trace: self.trace,
            geography: self.geography.clone(),
            server_clock: self.server_clock.map(|it| it.to_string()),
            length: Duration::from_secs(self.seconds),
            seed,
        };
        ensure!(Shards::of(&size).are_enough(), "hosts can stall in {} sites at most", SHARDS / 2);
        let are_some_spared = (0..servers).any(|server| !size.is_on_bad_host(server));
        ensure!(are_some_spared, "every server would be on a bad host: add servers or relays");
        Ok(size)
    }

    /// Whether the size is the same on every machine.
    pub(crate) fn is_explicit(&self) -> bool {
        self.servers.is_some() && self.grants.is_some() && self.seed.is_some()
    }

    /// Servers and grants. The grants do not grow when fewer servers are asked for, so that
    /// fleets of different sizes can be compared.
    fn what_fits(&self) -> Result<(usize, u64)> {
        let cores = std::thread::available_parallelism()?.get();
        let by_cores = FULL_SERVERS * cores.min(FULL_CORES) / FULL_CORES;
        let copies = Meminfo::current()?.mem_total / 3 / BYTES_PER_GRANT;
        let servers_with = |grants: u64| by_cores.min((copies / grants) as usize).max(1);
        Ok(match self.shape {
            Shape::Wide => {
                let grants = copies / by_cores as u64 / LEAST_WIDE_GRANTS * LEAST_WIDE_GRANTS;
                (servers_with(LEAST_WIDE_GRANTS), grants.clamp(LEAST_WIDE_GRANTS, FULL_GRANTS))
            }
            Shape::Deep => (servers_with(FULL_GRANTS), FULL_GRANTS),
            Shape::Private => {
                (servers_with(PRIVATE_GRANTS * WORKERS_PER_SERVER as u64), PRIVATE_GRANTS)
            }
        })
    }
}

impl Size {
    pub(crate) fn lease_in_words(&self) -> String {
        self.lease.map_or("the default length".into(), |lease| format!("{lease:?}"))
    }

    pub(crate) fn data(&self) -> Data {
        Data::new(self.seed, self.grants)
    }

    pub(crate) fn all_workers(&self) -> usize {
        self.servers * self.workers
    }

    pub(crate) fn site_of(&self, server: usize) -> Option<usize> {
        self.geography.site_of(server, self.servers)
    }

    pub(crate) fn caches(&self) -> usize {
        if self.shape == Shape::Private { self.all_workers() } else { self.servers }
    }

    #[cfg(test)]
    pub(crate) fn full() -> Self {
        Self {
            shape: Shape::Wide,
            servers: FULL_SERVERS,
            workers: WORKERS_PER_SERVER,
            grants: FULL_GRANTS,
            checks_per_second: FULL_CHECKS_PER_SECOND,
            checks_per_request: 1,
            stalls: None,
            changes_per_second: CHANGES_PER_SECOND,
            tick: Duration::from_millis(200),
            lease: None,
            fallback: false,
            share: false,
            trace: false,
            geography: Geography::default(),
            server_clock: None,
            length: Duration::from_secs(60),
            seed: 1,
        }
    }
}

/// Says of each axis whether it is full size.
impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let axes = [
            ("servers", self.servers as u64, FULL_SERVERS as u64),
            ("workers", self.all_workers() as u64, FULL_WORKERS as u64),
            ("checks/s", self.checks_per_second, FULL_CHECKS_PER_SECOND),
            ("grants", self.grants, FULL_GRANTS),
        ];
        for (axis, size, full) in axes {
            if size >= full {
                write!(f, "{size} {axis} (full), ")?;
            } else {
                write!(f, "{size} {axis} (of {full}), ")?;
            }
        }
        if let Geography { sites: sites @ 1.., relays, .. } = self.geography {
            write!(f, "{sites} sites of {relays} relays, ")?;
        }
        match self.stalls {
            Some(Stalls::Hosts) => write!(f, "hosts stall, ")?,
            Some(Stalls::Relays) => write!(f, "relays stall, ")?,
            None => {}
        }
        if self.checks_per_request > 1 {
            write!(f, "{} checks a request, ", self.checks_per_request)?;
        }
        write!(
            f,
            "{} caches, leases of {}, seed {}",
            self.caches(),
            self.lease_in_words(),
            self.seed
        )
    }
}
