//! `inforce doctor`'s account of how checks here notice a pause, and of what that costs them.

use std::path::Path;
use std::time::{Duration, Instant};

use inforce_index::Reader;
use inforce_index::machine::{MachineClock, host_clock, hypervisor};
use inforce_protocol::{ClockSetting, ClockTrust};
use inforce_worker::{Cache, Demand};

use super::Grade;

/// What to do about a clock that is not trusted.
pub(crate) const QUICKER_CLOCK: &str = "For local checks, let the agent and its workers read the \
    host's clock (ptp_kvm or ptp_vmw), or give --clock steady if the machine is never paused. See \
    docs/virtual-machines.md.";

/// A distant server takes a round trip for each.
const TIMED_CHECKS: usize = 9;

pub(super) fn examine(setting: ClockSetting, cache: Option<&Path>) -> (Grade, String) {
    let agents = cache.and_then(|path| Reader::open(path).ok()).map(|region| region.clock());
    let cost =
        cache.and_then(|path| median_check(&Cache::open(path))).map_or_else(String::new, |took| {
            format!(" A check takes {:.1} µs.", took.as_secs_f64() * 1e6)
        });
    let guest = hypervisor().map(|name| format!("this is a guest (hypervisor: {name})"));
    match agents.unwrap_or_else(|| MachineClock::of(setting).trust()) {
        ClockTrust::Steady => {
            let why = guest.map(|guest| format!("{guest}, which by your word is never paused"));
            let why = why.as_deref().unwrap_or("there is no hypervisor");
            (Grade::Ok, format!("its own clock is trusted: {why}.{cost}"))
        }
        ClockTrust::Host if host_clock().is_some() => {
            let allowance = ClockTrust::Host.allowance();
            let writes = format!("writes wait {allowance:?} longer if this server falls silent");
            (Grade::Ok, format!("each check reads the host's clock, and {writes}.{cost}"))
        }
        ClockTrust::Host => (
            Grade::Warning,
            format!(
                "the agent reads the host's clock but this user cannot, so each check waits for a \
                 round trip.{cost} Let workers read /dev/ptp* and /dev/vmclock0."
            ),
        ),
        ClockTrust::None => (
            Grade::Warning,
            format!(
                "{}no clock is trusted, so each check waits for a round trip.{cost} {QUICKER_CLOCK}",
                guest.map(|guest| guest + " and ").unwrap_or_default()
            ),
        ),
    }
}

/// Which proof checks use, if they need any and the cache answers.
pub(super) fn examine_proof(path: &Path) -> Option<(Grade, String)> {
    let region = Reader::open(path).ok()?;
    let is_local = match region.clock() {
        ClockTrust::Steady => true,
        ClockTrust::Host => host_clock().is_some(),
        ClockTrust::None => false,
    };
    let cache = Cache::open(path);
    (!is_local && median_check(&cache).is_some())
        .then(|| super::proofs::examine(&region, cache.proofs() > 0))
}

/// How long a check with no questions takes, if the cache answers.
fn median_check(cache: &Cache) -> Option<Duration> {
    let time = |_| {
        let began = Instant::now();
        cache.check_many(&[], &mut [], Demand::default()).ok().map(|_| began.elapsed())
    };
    let mut times: Vec<_> = (0..TIMED_CHECKS).map(time).collect::<Option<_>>()?;
    Some(*times.select_nth_unstable(TIMED_CHECKS / 2).1)
}
