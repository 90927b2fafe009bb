//! The load generator: the administrator's side of a benchmark.
//!
//! The load is open-loop: a change is sent when it is due, however many are still waiting, and
//! its wait is timed from then.

mod admin;
mod overload;
mod picker;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use inforce_api::LeaseLengths;
use inforce_api::client::Client;
use inforce_protocol::{Moment, Position};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::timeout;

pub(crate) use self::admin::Timed;
use self::admin::{Acknowledged, Admin, Draft};
pub(crate) use self::overload::Overload;
use self::picker::Picker;
use crate::bench::baseline::Baseline;
use crate::bench::board::Toggle;
use crate::bench::clock::{self, sleep_until};
use crate::bench::data::{Data, Key};
use crate::bench::news::{Audience, Cue, News};
use crate::bench::scenario::{Burst, Scenario};
use crate::bench::size::Size;
use crate::bench::traffic::Traffic;

/// Changes flow for this long before anything is measured.
const WARM_UP: Duration = Duration::from_secs(2);
const BETWEEN_LEASE_SAMPLES: Duration = Duration::from_secs(1);

/// The first write after a pause lets every worker judge its waiting answers at once, and on a new
/// fleet map the history too. That takes every core, so it is given this long before the warm-up.
const JUDGING: Duration = Duration::from_secs(1);

const BETWEEN_BURSTS: Duration = Duration::from_secs(4);
const BETWEEN_BASELINE_ROUNDS: Duration = Duration::from_millis(20);

/// Many requests come from many clients. One connection would be the bottleneck.
const COLLEAGUES: usize = 8;

const IMPORT_BATCH: u64 = 100_000;
const IMPORTS_AT_ONCE: usize = 3;
const RESTORE_BATCH: usize = 10_000;

/// What the administrator saw of one scenario.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Writes {
    /// Since the zero of this machine's clock.
    pub began: Duration,
    pub waits: Vec<Wait>,
    /// With `--trace`, what the receipts said.
    pub timed: BTreeMap<Position, Timed>,
    pub bursts: Vec<BurstWait>,
    pub overload: Option<Overload>,
    /// As a node showed them, once a second.
    pub leases: Vec<LeaseLengths>,
    /// All that the nodes sent to caches, if they are on this machine.
    pub bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Wait {
    /// Since the scenario began.
    pub due: Duration,
    pub took: Duration,
    pub position: Position,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BurstWait {
    /// Until the last of its revocations was in force.
    pub wait: Wait,
    pub revocations: usize,
    /// All that the nodes sent to caches meanwhile, leases and other changes included.
    pub bytes: Option<u64>,
}

pub(crate) struct Load {
    size: Size,
    data: Data,
    runtime: Handle,
    audience: Arc<dyn Audience>,
    admin: Admin,
    /// They send the bursts.
    colleagues: Vec<Admin>,
    observer: Client,
    traffic: Traffic,
}

impl Load {
    pub(crate) fn new(
        size: &Size,
        runtime: Handle,
        connect: impl Fn() -> Result<Client>,
        audience: Arc<dyn Audience>,
        traffic: Traffic,
    ) -> Result<Self> {
        let admin = Admin::new(connect()?, audience.clone(), size.trace);
        let colleagues = (0..COLLEAGUES).map(|_| Ok(admin.colleague(connect()?)));
        let colleagues = colleagues.collect::<Result<_>>()?;
        let size = size.clone();
        let data = size.data();
        Ok(Self { size, data, runtime, audience, admin, colleagues, observer: connect()?, traffic })
    }

    /// Makes the grants that the run begins with.
    pub(crate) fn import(&self) -> Result<()> {
        let grants = self.data.grants();
        let batches = (0..grants).step_by(IMPORT_BATCH as usize).map(|first| {
            let keys = first..grants.min(first + IMPORT_BATCH);
            let toggles = keys.map(|key| Toggle { key: Key(key), granted: true }).collect();
            self.dispatch(&self.admin, Draft::new(&self.data, toggles).unannounced())
        });
        let sent = stream::iter(batches).buffer_unordered(IMPORTS_AT_ONCE);
        self.runtime.block_on(sent.err_into().try_for_each(async |sent| sent.map(drop)))
    }

    pub(crate) fn play(&self, scenario: Scenario) -> Result<Writes> {
        let mut picker = Picker::new(self.data);
        let writes = match scenario {
            Scenario::Baseline => self.baseline(),
            _ => self.changes(scenario, &mut picker),
        };
        let writes = writes.or_else(|error| self.cue(Cue::GiveUp).and(Err(error)))?;
        for toggles in picker.restore().chunks(RESTORE_BATCH) {
            self.send(Draft::new(&self.data, toggles.to_vec()))?;
        }
        // Lands above every answer of the scenario, so that all of them can be judged.
        self.send(Draft::new(&self.data, Vec::new()))?;
        Ok(writes)
    }

    fn changes(&self, scenario: Scenario, picker: &mut Picker) -> Result<Writes> {
        let bursts = scenario.burst().map(|burst| self.draft_bursts(burst, picker));
        self.send(Draft::new(&self.data, Vec::new()))?;
        thread::sleep(JUDGING);
        let begin = Instant::now() + WARM_UP;
        let began = clock::now().since(Moment::ZERO) + WARM_UP;
        thread::scope(|scope| {
            let waits = scope.spawn(|| self.singles(scenario, picker, begin));
            let end = begin + scenario.length(&self.size);
            let leases = scope.spawn(move || self.sample_leases(begin, end));
            sleep_until(begin);
            self.cue(Cue::Begin)?;
            let before = self.traffic.read();
            let bursts = self.bursts(bursts.unwrap_or_default(), begin)?;
            let overload =
                (scenario == Scenario::Overload).then(|| self.overload(end)).transpose()?;
            sleep_until(end);
            self.cue(Cue::End)?;
            let bytes = self.traffic.since(before);
            let waits = waits.join().expect("the pacer does not panic")?;
            let leases = leases.join().expect("sampling does not panic");
            let timed = self.admin.take_timed();
            Ok(Writes { began, waits, timed, bursts, overload, leases, bytes })
        })
    }

    fn sample_leases(&self, begin: Instant, end: Instant) -> Vec<LeaseLengths> {
        let times = (0..).map(|step| begin + BETWEEN_LEASE_SAMPLES * step);
        let sample = |due| {
            sleep_until(due);
            let ask = async { timeout(BETWEEN_LEASE_SAMPLES, self.observer.status()).await };
            self.runtime.block_on(ask).ok()?.ok()?.leases
        };
        times.take_while(|&due| due < end).filter_map(sample).collect()
    }

    /// Paced by a thread, because the runtime's timers would add a millisecond to every wait.
    fn singles(
        &self,
        scenario: Scenario,
        picker: &mut Picker,
        begin: Instant,
    ) -> Result<Vec<Wait>> {
        let gap = Duration::from_secs(1) / scenario.changes_per_second(&self.size);
        let schedule = (0..).map(|step| begin - WARM_UP + gap * step);
        let mut sent = Vec::new();
        for due in schedule.take_while(|&due| due < begin + scenario.length(&self.size)) {
            let draft = Draft::new(&self.data, vec![picker.single()]);
            sleep_until(due);
            sent.push((due, self.dispatch(&self.admin, draft)));
        }
        let mut waits = Vec::new();
        for (due, request) in sent {
            let Acknowledged { at, position } = self.runtime.block_on(request)??;
            let took = at - due;
            waits.extend(due.checked_duration_since(begin).map(|due| Wait { due, took, position }));
        }
        Ok(waits)
    }

    fn draft_bursts(&self, burst: Burst, picker: &mut Picker) -> Vec<Vec<Draft>> {
        let count = (self.size.length.div_duration_f64(BETWEEN_BURSTS) as usize).max(1);
        let draft = |part: &[Toggle]| Draft::new(&self.data, part.to_vec());
        let bursts = picker.bursts(count, burst);
        bursts.iter().map(|all| all.chunks(burst.per_request).map(draft).collect()).collect()
    }

    fn bursts(&self, bursts: Vec<Vec<Draft>>, begin: Instant) -> Result<Vec<BurstWait>> {
        let gap = self.size.length / bursts.len().max(1) as u32;
        let mut waits = Vec::new();
        for (drafts, step) in bursts.into_iter().zip(0..) {
            let revocations = drafts.iter().map(Draft::changes).sum();
            sleep_until(begin + gap / 4 + gap * step);
            let before = self.traffic.read();
            let wait = self.burst(drafts, begin)?;
            waits.push(BurstWait { wait, revocations, bytes: self.traffic.since(before) });
        }
        Ok(waits)
    }

    fn burst(&self, drafts: Vec<Draft>, begin: Instant) -> Result<Wait> {
        self.cue(Cue::BurstBegins)?;
        let due = Instant::now();
        let shared_out = self.colleagues.iter().cycle().zip(drafts);
        let sent: Vec<_> = shared_out.map(|(admin, draft)| self.dispatch(admin, draft)).collect();
        let mut last = due;
        let mut highest = Position::ZERO;
        for request in sent {
            let Acknowledged { at, position } = self.runtime.block_on(request)??;
            last = last.max(at);
            highest = highest.max(position);
        }
        self.cue(Cue::BurstEnds)?;
        Ok(Wait { due: due - begin, took: last - due, position: highest })
    }

    fn baseline(&self) -> Result<Writes> {
        let started = Instant::now();
        let baseline = Baseline::start(self.size.caches())?;
        eprintln!("the bare processes have started after {:.1?} more", started.elapsed());
        self.cue(Cue::Begin)?;
        let begin = Instant::now();
        let mut waits = Vec::new();
        while begin.elapsed() < self.size.length {
            waits.push(Wait {
                due: begin.elapsed(),
                took: baseline.round()?,
                position: Position::ZERO,
            });
            thread::sleep(BETWEEN_BASELINE_ROUNDS);
        }
        self.cue(Cue::End)?;
        Ok(Writes { waits, ..Writes::default() })
    }

    fn dispatch(&self, admin: &Admin, draft: Draft) -> JoinHandle<Result<Acknowledged>> {
        self.runtime.spawn(admin.clone().send(draft))
    }

    fn send(&self, draft: Draft) -> Result<Acknowledged> {
        self.runtime.block_on(self.admin.clone().send(draft))
    }

    fn cue(&self, cue: Cue) -> Result<()> {
        self.audience.tell(News::Cue(cue))
    }
}
