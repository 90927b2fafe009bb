//! Injects a scenario's faults on schedule, and marks the workers whose refusals are expected.

use std::ops::Range;
use std::slice;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use inforce_faults::{Flow, ProcessFault, disk};
use inforce_local::Process;
use inforce_protocol::Moment;

use super::server::Server;
use super::{Servers, TIMEOUT, Upstream};
use crate::bench::board::Mark;
use crate::bench::clock::{self, poll, sleep_until};
use crate::bench::scenario::{Fault, FaultKind, Victim};

/// A server counts as healthy again this long after its fault has ended.
const GRACE: Duration = Duration::from_secs(5);

/// No check that began during a fault waits for longer than this.
const LAST_WAIT: Duration = inforce_protocol::GRACE_PERIOD;

/// A fault whose victim is on this machine.
pub(super) struct LocalFault<'a> {
    fault: Fault,
    server: Option<&'a Server>,
    processes: &'a [Process],
    excused_tallies: Range<usize>,
}

impl Servers {
    /// This machine's share of `faults`.
    pub(super) fn aim<'a>(
        &'a self,
        faults: &[Fault],
        Upstream { nodes, relays }: Upstream<'a>,
    ) -> Vec<LocalFault<'a>> {
        let workers = self.size.workers;
        let local = |&fault: &Fault| match fault.victim {
            Victim::Server(number) => self.server(number).map(|server| LocalFault {
                fault,
                server: Some(server),
                processes: server.lease_holders(),
                excused_tallies: server.first_tally..server.first_tally + workers,
            }),
            Victim::Worker(number) => self.server(number / workers).map(|server| {
                let tally = server.first_tally + number % workers;
                let processes = slice::from_ref(&server.workers[number % workers]);
                LocalFault { fault, server: None, processes, excused_tallies: tally..tally + 1 }
            }),
            Victim::Relay(number) => {
                let processes = slice::from_ref(&**relays[number]);
                Some(LocalFault { fault, server: None, processes, excused_tallies: 0..0 })
            }
            Victim::Site(site) => {
                let excused_tallies = self.tallies_by_site().swap_remove(site);
                Some(LocalFault { fault, server: None, processes: &[], excused_tallies })
            }
            Victim::AllNodes | Victim::SlowNode | Victim::Cores => None,
            Victim::Leader | Victim::Follower => {
                let node =
                    if fault.victim == Victim::Leader { nodes.first() } else { nodes.last() };
                let processes = slice::from_ref(&***node.expect("the nodes are on this machine"));
                Some(LocalFault { fault, server: None, processes, excused_tallies: 0..0 })
            }
        };
        faults.iter().filter_map(local).collect()
    }

    /// Returns once the last fault has ended.
    pub(super) fn inject(&self, local_faults: &[LocalFault<'_>], begin: Instant) -> Result<()> {
        let starts = local_faults.iter().map(|local| (local.fault.at, false, local));
        let ends =
            local_faults.iter().map(|local| (local.fault.at + local.fault.lasts, true, local));
        let mut events: Vec<_> = starts.chain(ends).collect();
        // A whole wave goes down before any of it comes back.
        events.sort_by_key(|&(at, is_end, _)| (at, is_end));
        for (at, is_end, local) in events {
            sleep_until(begin + at);
            if local.fault.harm == FaultKind::Freeze {
                let mut frozen = self.frozen.lock();
                for pid in local.processes.iter().map(Process::pid) {
                    if is_end {
                        frozen.remove(&pid)
                    } else {
                        frozen.insert(pid)
                    };
                }
            }
            if is_end {
                local.end()?;
                self.excuse(local, clock::now() + GRACE);
            } else {
                self.excuse(local, Moment(u64::MAX));
                local.start();
            }
        }
        Ok(())
    }

    /// The longest that a victim refused, or kept a check waiting, after its last fault was due to end.
    pub(super) fn recovery(&self, local_faults: &[LocalFault<'_>], begin: Moment) -> Duration {
        let mut ended = vec![None; self.board.tallies.workers()];
        for LocalFault { fault, excused_tallies, .. } in local_faults {
            ended[excused_tallies.clone()].fill(Some(begin + fault.at + fault.lasts));
        }
        let victims = self.board.tallies.all().zip(ended);
        let spans = victims.filter_map(|(tally, end)| {
            let end = end?;
            // A wait long after the fault has some other cause.
            let waited = Some(tally.mark(Mark::LastWait).since(end)).filter(|it| *it < LAST_WAIT);
            Some(tally.mark(Mark::LastRefusal).since(end).max(waited.unwrap_or_default()))
        });
        spans.max().unwrap_or_default()
    }

    fn excuse(&self, local: &LocalFault<'_>, until: Moment) {
        for tally in local.excused_tallies.clone() {
            self.board.tallies.of(tally).set(Mark::ExcusedUntil, until);
        }
    }
}

impl LocalFault<'_> {
    /// Waits for nothing, so that the faults of a wave strike together.
    fn start(&self) {
        match self.process_fault() {
            Some(fault) => self.processes.iter().for_each(|process| fault.signal(process)),
            None => self.set_flow(Flow::Cut),
        }
    }

    fn end(&self) -> Result<()> {
        let Some(fault) = self.process_fault() else {
            self.set_flow(Flow::Open);
            return Ok(());
        };
        if fault != ProcessFault::Freeze {
            let stopped = poll(TIMEOUT, || !self.processes.iter().any(Process::is_running));
            ensure!(stopped, "{:?} does not stop", self.fault.victim);
        }
        if self.fault.harm == FaultKind::StopAndEmptyDisk {
            disk::wipe(self.processes, &self.server().data)?;
        }
        self.processes.iter().try_for_each(|process| fault.heal(process))
    }

    /// The line of a site is not the servers' to cut.
    fn set_flow(&self, flow: Flow) {
        if !matches!(self.fault.victim, Victim::Site(_)) {
            self.server().set_flow(flow);
        }
    }

    fn process_fault(&self) -> Option<ProcessFault> {
        match self.fault.harm {
            FaultKind::CutOff
            | FaultKind::Delay
            | FaultKind::ThrottleCpu
            | FaultKind::ThrottleLinks => None,
            FaultKind::Freeze => Some(ProcessFault::Freeze),
            FaultKind::Kill => Some(ProcessFault::Kill),
            FaultKind::Stop | FaultKind::StopAndEmptyDisk => Some(ProcessFault::Stop),
        }
    }

    fn server(&self) -> &Server {
        self.server.expect("only whole servers are cut off or lose their disks")
    }
}
