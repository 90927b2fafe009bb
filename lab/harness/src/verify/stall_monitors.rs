//! Threads that record when the machine itself stalls, so that the product is not blamed.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use inforce_checker::history::{Event, StallMonitor};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::verify::{clock::Clock, event_log::EventLog};

/// How long a stall monitor sleeps between two measurements.
const NAP: Duration = Duration::from_millis(5);
/// Waking this late, or syncing for this long, is a stall.
const STALL: Duration = Duration::from_millis(10);

/// The stall monitors go home when this is dropped.
pub(crate) struct StallMonitors {
    _needed: Arc<()>,
}

impl StallMonitors {
    /// Starts one on each core, and one on the disk that holds `directory`.
    pub(crate) fn start(directory: &Path, clock: Clock, event_log: &EventLog) -> io::Result<Self> {
        let needed = Arc::new(());
        let post = |who| Post {
            who,
            clock,
            event_log: event_log.clone(),
            needed: Arc::downgrade(&needed),
        };
        let allowed = sched_getaffinity(None)?;
        for core in (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)) {
            let post = post(StallMonitor::Core(core));
            thread::spawn(move || {
                let mut only = CpuSet::new();
                only.set(core);
                sched_setaffinity(None, &only)?;
                post.keep(|| Ok(()))
            });
        }
        let file = File::create(directory.join("bystander"))?;
        let post = post(StallMonitor::Disk);
        thread::spawn(move || {
            post.keep(|| file.write_all_at(b".", 0).and_then(|()| file.sync_all()))
        });
        Ok(Self { _needed: needed })
    }
}

struct Post {
    who: StallMonitor,
    clock: Clock,
    event_log: EventLog,
    needed: Weak<()>,
}

impl Post {
    /// A stall monitor that fails excuses nothing more, which only makes the run stricter.
    fn keep(self, chore: impl Fn() -> io::Result<()>) -> io::Result<()> {
        while self.needed.strong_count() > 0 {
            let due = self.clock.now() + NAP;
            thread::sleep(NAP);
            // The disk is not to blame for a late start.
            let from = if self.who == StallMonitor::Disk { self.clock.now() } else { due };
            chore()?;
            let lost = self.clock.until_now(from);
            if lost.length() >= STALL {
                self.event_log.record(&Event::Stall(self.who, lost));
            }
        }
        Ok(())
    }
}
