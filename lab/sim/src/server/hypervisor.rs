//! What can be done to a virtual machine: it is paused, moved, and put back to a snapshot.

use std::rc::Rc;
use std::time::Duration;

use inforce_index::machine::HostReading;
use inforce_protocol::{ClockTrust, HOST_SKEW};

use super::region::Region;
use super::{Cache, Host, Server};
use crate::clock::{Clock, Time};
use crate::dice::Dice;
use crate::env::Env;
use crate::event::RunId;
use crate::store::Model;

/// Later than any guest's clock.
const EPOCH_NS: u64 = 1 << 60;

/// The host that a guest runs on. The default offers no clock.
#[derive(Clone, Copy, Default)]
pub(super) struct Hypervisor {
    clock: Option<Clock>,
    /// How far this host's clock is ahead of the earliest host's.
    skew: Duration,
    /// It changes with each move, unless it is zero.
    marker: u64,
    hides_clock: bool,
}

impl Hypervisor {
    pub(super) fn read(self, now: Time) -> Option<HostReading> {
        let reading = self.clock.filter(|_| !self.hides_clock)?.read(now) + self.skew;
        Some(HostReading { unix_ns: EPOCH_NS + reading.0, marker: self.marker })
    }
}

/// A server's memory and disk at one time.
pub(crate) struct Image<M: Model> {
    pub(crate) taken: Time,
    server: Server<M>,
    regions: Vec<Region>,
}

impl Host {
    /// Hosts mostly tick as their guest does, which can use up all that C2 allows for rates.
    pub(crate) fn virtualize(&mut self, trust: ClockTrust, dice: &mut Dice) {
        let clocks = [self.clock, self.clock, Clock::of_cache(dice)];
        self.trust = trust;
        self.hypervisor = Hypervisor {
            clock: Some(dice.pick(&clocks)),
            skew: HOST_SKEW,
            marker: dice.pick(&[0, 0, 1]),
            hides_clock: false,
        };
    }

    /// Pauses the whole machine, with its workers and its clock.
    pub(crate) fn freeze(&mut self, now: Time, until: Time) {
        self.clock = self.clock.stopped(now, until);
    }

    pub(crate) fn frozen_until(&self) -> Time {
        self.clock.resumes()
    }

    /// Moves it to the host whose clock is furthest behind, in just the time that this hides.
    pub(crate) fn migrate_unseen(&mut self, now: Time) {
        if self.hypervisor.marker == 0 {
            let hidden = std::mem::take(&mut self.hypervisor.skew);
            self.freeze(now, now + hidden);
        }
    }

    /// Moves it to another host. If a marker shows that, the hosts' clocks may differ by anything.
    pub(crate) fn migrate(&mut self, dice: &mut Dice) {
        let host = &mut self.hypervisor;
        let most = if host.marker == 0 { HOST_SKEW } else { Duration::from_secs(3) };
        let skews = [Duration::ZERO, most, dice.up_to(most)];
        host.skew = dice.pick(&skews);
        host.marker += u64::from(host.marker != 0);
        host.hides_clock = dice.chance(0.05);
    }
}

impl<M: Model> Server<M> {
    pub(crate) fn image(&self, now: Time) -> Image<M> {
        let regions = self.host.regions.iter().map(Rc::as_ref).cloned().collect();
        Image { taken: now, server: self.clone(), regions }
    }

    /// Goes on from `image` at the time `resumes`, with the same incarnation and request numbers.
    /// Whatever is on its way to the server still arrives, as if its connections had survived a while.
    /// With no such time it goes on at once, and its clock is moved forward by the image's age.
    pub(crate) fn revert(&mut self, env: &mut Env, image: &Image<M>, resumes: Option<Time>) {
        let run_id = RunId(self.host.run_id.0 + 1);
        let hypervisor = self.host.hypervisor;
        *self = image.server.clone();
        let host = &mut self.host;
        host.run_id = run_id;
        host.was_reverted = true;
        host.hypervisor = hypervisor;
        match resumes {
            Some(resumes) => host.freeze(image.taken, resumes),
            None => host.hypervisor.marker += u64::from(hypervisor.marker != 0),
        }
        host.regions.iter().zip(&image.regions).for_each(|(region, copy)| region.revert(copy));
        match &mut self.cache {
            Cache::Down => host.start_after(env, Duration::ZERO),
            Cache::Loading => self.load(env),
            Cache::Running(process) => process.set_timers_again(env, host),
        }
    }
}
