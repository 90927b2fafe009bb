//! Stalls the fleet's processes, as busy hosts stall virtual machines.
//!
//! A *machine* is one relay with an equal share of the servers, and their workers. All its processes
//! are stopped and continued together, for spans that are drawn from exponential distributions. Three
//! machines in eight are *bad*, and lose 35% of their time. The others lose 3%. The nodes run freely.
//! A process that a scenario has frozen stays frozen when its machine runs again.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use clap::ValueEnum;
use inforce_local::{Process, Relay};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::Exp1;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use super::Servers;
use crate::bench::cpu_priority;
use crate::bench::size::Size;

const BAD_HOST: Host = Host { mean_stall: Duration::from_millis(25), share_lost: 0.35 };
const GOOD_HOST: Host = Host { mean_stall: Duration::from_millis(5), share_lost: 0.03 };
const LONGEST_STALL: Duration = Duration::from_millis(300);

/// How many machines the servers share, in a fleet without relays of its own.
const MACHINES_WITHOUT_RELAYS: usize = 16;

/// What stalls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Stalls {
    /// Each relay, together with its share of the servers and their workers
    Hosts,
    /// The relays alone
    Relays,
}

#[derive(Clone, Copy, PartialEq)]
struct Host {
    mean_stall: Duration,
    share_lost: f64,
}

struct Machine<'a> {
    host: Host,
    processes: Vec<&'a Process>,
    is_stalled: bool,
    changes_at: Instant,
}

impl Host {
    fn of(machine: usize) -> Self {
        if machine * 3 % 8 < 3 { BAD_HOST } else { GOOD_HOST }
    }

    /// Draws the length of a stall, or else of the run until the next.
    fn span(self, is_stalled: bool, rng: &mut impl Rng) -> Duration {
        let span = self.mean_stall.mul_f64(rng.sample(Exp1));
        if is_stalled { span.min(LONGEST_STALL) } else { span.mul_f64(1.0 / self.share_lost - 1.0) }
    }
}

impl Size {
    fn machines(&self) -> usize {
        match self.geography.sites * self.geography.relays {
            0 => MACHINES_WITHOUT_RELAYS.min(self.servers),
            relays => relays,
        }
    }

    fn machine_of(&self, server: usize) -> usize {
        server * self.machines() / self.servers
    }

    /// Whether this server loses 35% of its time.
    pub(crate) fn is_on_bad_host(&self, server: usize) -> bool {
        self.stalls == Some(Stalls::Hosts) && Host::of(self.machine_of(server)) == BAD_HOST
    }
}

impl Servers {
    /// Runs `work` while the machines stall, if `--stalls` says so.
    pub(crate) fn under_stalls<T>(&self, relays: &[Arc<Relay>], work: impl FnOnce() -> T) -> T {
        let Some(stalls) = self.size.stalls else { return work() };
        let mut machines = vec![Vec::<&Process>::new(); self.size.machines()];
        machines.iter_mut().zip(relays).for_each(|(own, relay)| own.push(relay));
        if stalls == Stalls::Hosts {
            for (number, server) in (self.first..).zip(&self.servers) {
                machines[self.size.machine_of(number)].extend(server.processes());
            }
        }
        thread::scope(|scope| {
            let (_working, ended) = mpsc::channel();
            scope.spawn(move || self.stall(machines, &ended));
            work()
        })
    }

    /// Goes on until the sender of `ended` is dropped, and leaves every machine running.
    fn stall(&self, machines: Vec<Vec<&Process>>, ended: &Receiver<()>) {
        if let Err(error) = cpu_priority::put_this_thread_first() {
            eprintln!("on busy cores the stalls will last longer than they should: {error}");
        }
        let rng = &mut SmallRng::seed_from_u64(self.size.seed);
        let machine = |(number, processes)| {
            let host = Host::of(number);
            let changes_at = Instant::now() + host.span(false, rng);
            Machine { host, processes, is_stalled: false, changes_at }
        };
        let mut machines = Vec::from_iter(machines.into_iter().enumerate().map(machine));
        while let Some(next) = machines.iter_mut().min_by_key(|it| it.changes_at) {
            let left = next.changes_at.saturating_duration_since(Instant::now());
            if ended.recv_timeout(left) != Err(RecvTimeoutError::Timeout) {
                break;
            }
            next.is_stalled = !next.is_stalled;
            self.signal(next, if next.is_stalled { Signal::STOP } else { Signal::CONT });
            next.changes_at = Instant::now() + next.host.span(next.is_stalled, rng);
        }
        machines.iter().for_each(|machine| self.signal(machine, Signal::CONT));
    }

    fn signal(&self, machine: &Machine<'_>, signal: Signal) {
        let frozen = self.frozen.lock();
        let is_frozen = |it: &Process| !frozen.is_empty() && frozen.contains(&it.pid());
        machine.processes.iter().filter(|it| !is_frozen(it)).for_each(|it| it.signal(signal));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn six_hosts_in_sixteen_lose_35_percent_and_the_others_3() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let mut percent_lost = |machine| {
            let [stalled, running] = [true, false].map(|is_stalled| {
                (0..100_000).map(|_| Host::of(machine).span(is_stalled, rng)).sum::<Duration>()
            });
            (100.0 * stalled.div_duration_f64(stalled + running)).round() as u32
        };
        let mut all = Vec::from_iter((0..16).map(&mut percent_lost));
        all.sort_unstable();
        assert_eq!(all, [&[3; 10][..], &[35; 6]].concat());
    }
}
