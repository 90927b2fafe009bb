//! The clocks and markers that a guest can read by itself, and that neither stop nor go back with it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use inforce_index::boottime;
use inforce_index::machine::{HostClock, HostReading, MachineClock, VmClock};
use inforce_protocol::Moment;
use serde::{Deserialize, Serialize};

use super::offset::{Hidden, Offset, SHORTEST_PAUSE, Sample};

/// After a pause this long, nothing can rule out a revert. A live migration stops a machine for less.
pub(super) const LONG_PAUSE: Duration = Duration::from_secs(2);

const RECORD_INTERVAL: Duration = Duration::from_secs(10);

/// The real-time clock, which a hypervisor derives from its own. Anybody may read this file.
#[derive(Debug)]
struct Rtc;

impl HostClock for Rtc {
    fn read(&self) -> Option<HostReading> {
        let seconds: u64 =
            fs::read_to_string("/sys/class/rtc/rtc0/since_epoch").ok()?.trim().parse().ok()?;
        Some(HostReading { unix_ns: seconds.checked_mul(1_000_000_000)?, marker: 0 })
    }
}

pub(super) struct Finding {
    pub(super) hidden: Hidden,
    pub(super) needs_restart: bool,
}

#[derive(Debug)]
struct Source {
    clock: Arc<dyn HostClock>,
    resolution: Duration,
    offset: Option<Offset>,
    /// When it last answered, and its marker then.
    last: Option<(Moment, u64)>,
    /// What it made of this machine's boot at the last look, in Unix milliseconds, if it answered.
    boot_ms: Option<u64>,
}

impl Source {
    fn new(clock: Arc<dyn HostClock>, resolution: Duration) -> Self {
        Self { clock, resolution, offset: None, last: None, boot_ms: None }
    }

    fn look(&mut self) -> Option<Finding> {
        self.boot_ms = None;
        let asked = boottime();
        let HostReading { unix_ns: nanos, marker } = self.clock.read()?;
        let sample = Sample { asked, answered: boottime(), nanos, resolution: self.resolution };
        self.boot_ms = Some(nanos.saturating_sub(asked.0) / 1_000_000);
        let length = self.offset.get_or_insert(Offset::of(sample)).observe(sample).at_least;
        let (after, old_marker) = self.last.replace((asked, marker))?;
        (length > SHORTEST_PAUSE || marker != old_marker).then(|| Finding {
            hidden: Hidden { after: after - self.resolution, length },
            needs_restart: length + self.resolution >= LONG_PAUSE,
        })
    }
}

/// What the next process needs to tell that the machine was paused or reverted in between.
#[derive(Serialize, Deserialize)]
struct Record {
    boots_ms: [Option<u64>; 2],
    generation: Option<u64>,
}

#[derive(Debug, Default)]
pub(super) struct Outside {
    is_steady: bool,
    host: Option<Source>,
    rtc: Option<Source>,
    vmclock: Option<VmClock>,
    generation: Option<u64>,
    looked: Moment,
    /// The file for the [`Record`], and when that is next to be written.
    record: Option<(PathBuf, Moment)>,
}

impl Outside {
    pub(super) fn of(clock: &MachineClock) -> Self {
        if let MachineClock::Steady = clock {
            return Self { is_steady: true, ..Self::default() };
        }
        let vmclock = VmClock::open();
        Self {
            host: clock.host().map(|it| Source::new(it, Duration::ZERO)),
            rtc: Rtc.read().map(|_| Source::new(Arc::new(Rtc), Duration::from_secs(1))),
            generation: vmclock.as_ref().and_then(VmClock::generation),
            vmclock,
            ..Self::default()
        }
    }

    pub(super) fn has_no_device(&self) -> bool {
        self.host.is_none() && self.rtc.is_none() && self.generation.is_none()
    }

    /// Takes over the record at `path`. Returns whether the machine may have been reverted since.
    pub(super) fn resume(&mut self, path: &Path) -> bool {
        self.look(boottime());
        let now = self.current_record();
        if now.boots_ms == [None; 2] && now.generation.is_none() {
            return false;
        }
        self.record = Some((path.to_owned(), Moment::ZERO));
        let Ok(bytes) = fs::read(path) else { return false };
        let Ok(then) = postcard::from_bytes::<Record>(&bytes) else { return true };
        let mut boots = then.boots_ms.into_iter().zip(now.boots_ms).filter_map(|it| it.0.zip(it.1));
        then.generation != now.generation
            || boots
                .any(|(then, now)| Duration::from_millis(now.saturating_sub(then)) >= LONG_PAUSE)
    }

    /// Reads them all, unless somebody has done so since the caller was `called`.
    pub(super) fn look(&mut self, called: Moment) -> Option<Finding> {
        if self.is_steady || self.looked > called {
            return None;
        }
        let after = std::mem::replace(&mut self.looked, boottime());
        let generation = self.vmclock.as_ref().and_then(VmClock::generation);
        let is_loaded = std::mem::replace(&mut self.generation, generation) != generation;
        let hidden = Hidden { after, length: Duration::ZERO };
        let loaded = is_loaded.then_some(Finding { hidden, needs_restart: true });
        let findings = self.host.iter_mut().chain(&mut self.rtc).filter_map(Source::look);
        let worst = findings.chain(loaded).max_by_key(|it| (it.needs_restart, it.hidden.length));
        if worst.as_ref().is_some_and(|it| it.needs_restart) {
            // The old record must still show that, should this process die before it has acted on it.
            self.record = None;
        }
        self.keep_record();
        worst
    }

    /// Whether the last look would have shown any pause that matters.
    pub(super) fn shows_short_pauses(&self) -> bool {
        self.is_steady || self.host.as_ref().is_some_and(|it| it.boot_ms.is_some())
    }

    fn current_record(&self) -> Record {
        let boots_ms = [&self.host, &self.rtc].map(|it| it.as_ref()?.boot_ms);
        Record { boots_ms, generation: self.generation }
    }

    fn keep_record(&mut self) {
        let record = self.current_record();
        let Some((path, due)) = self.record.as_mut().filter(|it| it.1 <= self.looked) else {
            return;
        };
        *due = self.looked + RECORD_INTERVAL;
        // A record that is too old can only make the next start more careful.
        _ = inforce_files::write(path, postcard::to_stdvec(&record).expect("it is plain data"));
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::*;

    /// A host that has paused this machine for so many milliseconds in all.
    #[derive(Debug, Default)]
    pub(crate) struct Host(pub(crate) AtomicU64);

    impl HostClock for Host {
        fn read(&self) -> Option<HostReading> {
            let unix_ns = (1 << 60) + boottime().0 + self.0.load(Relaxed) * 1_000_000;
            Some(HostReading { unix_ns, marker: 0 })
        }
    }

    fn guest_of(host: &Arc<Host>) -> Outside {
        Outside { host: Some(Source::new(host.clone(), Duration::ZERO)), ..Outside::default() }
    }

    #[test]
    fn only_a_long_pause_needs_a_restart_at_once() {
        let host = Arc::<Host>::default();
        let mut outside = guest_of(&host);
        let after_pause = |ms| {
            (0..3).for_each(|_| _ = outside.look(boottime()));
            host.0.fetch_add(ms, Relaxed);
            outside.look(boottime()).map(|it| it.needs_restart)
        };
        assert_eq!([100, 1_000, 3_000].map(after_pause), [None, Some(false), Some(true)]);
    }

    #[test]
    #[should_panic(expected = "a step passes for a revert")]
    fn known_issue_a_step_of_one_clock_restarts_no_node_whose_peers_see_no_pause() {
        let host = Arc::<Host>::default();
        let clock = MachineClock::Host(host.clone());
        let node = crate::pauses::Pauses::new(&clock, inforce_log::WallClock::default());
        node.peer_clocks.follow(&inforce_protocol::Roster((0..3).map(Into::into).collect()));
        let hear_a_peer = || {
            node.peer_clocks.ping_now();
            node.hear(1.into(), node.peer_clocks.answer(node.peer_clocks.ping().unwrap()));
            node.look();
        };
        (0..3).for_each(|_| hear_a_peer());
        host.0.fetch_add(3_600_000, Relaxed);
        (0..3).for_each(|_| hear_a_peer());
        assert!(!node.reverted.is_cancelled(), "a step passes for a revert");
    }

    #[test]
    fn a_start_notices_a_revert_that_no_process_has_acted_on() {
        let dir = tempfile::tempdir().unwrap();
        let host = Arc::<Host>::default();
        let start = || {
            let mut outside = guest_of(&host);
            let was_reverted = outside.resume(&dir.path().join("record"));
            outside.look(boottime());
            was_reverted
        };
        assert_eq!([start(), start()], [false; 2]);
        host.0.store(60_000, Relaxed);
        assert_eq!([start(), start()], [true, false]);
    }
}
