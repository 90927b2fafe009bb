//! Threads that have nothing to do with the product, and record when the machine stalls them.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use inforce_checker::history::{Bystander, Event};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::verify::{clock::Clock, scribe::Scribe};

/// How long a bystander sleeps between two measurements.
const NAP: Duration = Duration::from_millis(5);
/// Waking this late, or syncing for this long, is a stall.
const STALL: Duration = Duration::from_millis(10);

/// The bystanders go home when this is dropped.
pub(crate) struct Bystanders {
    _needed: Arc<()>,
}

impl Bystanders {
    /// Starts one on each core, and one on the disk that holds `folder`.
    pub(crate) fn start(folder: &Path, clock: Clock, scribe: &Scribe) -> io::Result<Self> {
        let needed = Arc::new(());
        let post =
            |who| Post { who, clock, scribe: scribe.clone(), needed: Arc::downgrade(&needed) };
        let allowed = sched_getaffinity(None)?;
        for core in (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)) {
            let post = post(Bystander::Core(core));
            thread::spawn(move || {
                let mut only = CpuSet::new();
                only.set(core);
                sched_setaffinity(None, &only)?;
                post.keep(|| Ok(()))
            });
        }
        let (file, post) = (File::create(folder.join("bystander"))?, post(Bystander::Disk));
        thread::spawn(move || {
            post.keep(|| file.write_all_at(b".", 0).and_then(|()| file.sync_all()))
        });
        Ok(Self { _needed: needed })
    }
}

struct Post {
    who: Bystander,
    clock: Clock,
    scribe: Scribe,
    needed: Weak<()>,
}

impl Post {
    /// A bystander that fails excuses nothing more, which only makes the run stricter.
    fn keep(self, chore: impl Fn() -> io::Result<()>) -> io::Result<()> {
        while self.needed.strong_count() > 0 {
            let due = self.clock.now() + NAP;
            thread::sleep(NAP);
            // The disk is not to blame for a late start.
            let from = if self.who == Bystander::Disk { self.clock.now() } else { due };
            chore()?;
            let lost = self.clock.until_now(from);
            if lost.length() >= STALL {
                self.scribe.record(&Event::Stall(self.who, lost));
            }
        }
        Ok(())
    }
}
