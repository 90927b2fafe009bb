//! This run's share of the machine, which the runs of all of a user's checkouts divide among them.
//!
//! Tests of leases fail on cores that somebody else keeps busy, so no two runs use one core. A run
//! owns a core by locking a file for it, in a directory that all runs know. It also keeps a locked
//! file there that lists the cores which it may use, so the others can count their rivals. Once a
//! second each run works out its fair share, takes free cores up to that, and gives up the rest as
//! [its schedule](crate::schedule) allows. No share is too small for the heaviest test: a run that
//! cannot have so many waits, and holds none meanwhile. The kernel drops the locks of a run that dies.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, process, thread};

use anyhow::{Context, Result};
use rustix::process::getuid;

/// Room for the heaviest stage. A run that may use fewer cores waits for all of them.
const SMALLEST: usize = 8;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Names another directory, whose runs then share only with each other.
const VARIABLE: &str = "INFORCE_CORE_POOL";

pub(crate) struct Share {
    pool: PathBuf,
    allowed: Vec<usize>,
    cores: Vec<usize>,
    /// One for each of `cores`.
    locks: Vec<File>,
    _presence: File,
}

impl Share {
    /// Returns once enough of the `allowed` cores are ours.
    pub(crate) fn wait_for(allowed: Vec<usize>) -> Result<Self> {
        let usual = || env::temp_dir().join(format!("inforce-cores-{}", getuid().as_raw()));
        let pool = env::var_os(VARIABLE).map_or_else(usual, PathBuf::from);
        let mut share = Self::join(&pool, &process::id().to_string(), allowed)
            .with_context(|| format!("cannot use {}; set {VARIABLE}", pool.display()))?;
        if !share.try_to_begin() {
            eprintln!("== waiting for cores, which other runs hold in {}", pool.display());
            while !share.try_to_begin() {
                thread::sleep(RETRY_AFTER);
            }
        }
        Ok(share)
    }

    fn join(pool: &Path, name: &str, allowed: Vec<usize>) -> io::Result<Self> {
        fs::create_dir_all(pool.join("runs"))?;
        // Others remove a run's file that is not locked, so it is locked before they can see it.
        let unseen = pool.join(format!("joining-{name}"));
        let mut presence = File::create(&unseen)?;
        presence.lock()?;
        allowed.iter().try_for_each(|core| writeln!(presence, "{core}"))?;
        fs::rename(unseen, pool.join("runs").join(name))?;
        Ok(Self { pool: pool.into(), allowed, cores: vec![], locks: vec![], _presence: presence })
    }

    fn try_to_begin(&mut self) -> bool {
        let has_enough = self.seek() >= self.allowed.len().min(SMALLEST);
        if !has_enough {
            self.keep(0);
        }
        has_enough
    }

    /// Those that are ours. Cores join and leave at the end.
    pub(crate) fn cores(&self) -> &[usize] {
        &self.cores
    }

    /// Takes free cores up to a fair share, and returns how many of our cores we should use.
    pub(crate) fn seek(&mut self) -> usize {
        let most_runs = (self.allowed.len() / SMALLEST).max(1);
        let fair = self.allowed.len() / self.runs().clamp(1, most_runs);
        for &core in &self.allowed {
            if self.cores.len() < fair
                && !self.cores.contains(&core)
                && let Ok(lock) = File::create(self.pool.join(format!("core-{core}")))
                && lock.try_lock().is_ok()
            {
                self.cores.push(core);
                self.locks.push(lock);
            }
        }
        self.cores.len().min(fair)
    }

    /// Gives up all but the first `count` cores.
    pub(crate) fn keep(&mut self, count: usize) {
        assert!(count <= self.cores.len(), "a core is in use that is not ours");
        self.cores.truncate(count);
        self.locks.truncate(count);
    }

    /// How many living runs may use one of our cores, this one included.
    fn runs(&self) -> usize {
        let entries = fs::read_dir(self.pool.join("runs")).into_iter().flatten().flatten();
        entries.filter(|entry| self.is_rival(&entry.path()).unwrap_or(false)).count()
    }

    fn is_rival(&self, run: &Path) -> io::Result<bool> {
        let file = File::open(run)?;
        if file.try_lock_shared().is_ok() {
            return fs::remove_file(run).map(|()| false);
        }
        let cores = io::read_to_string(file)?;
        Ok(cores.lines().filter_map(|it| it.parse().ok()).any(|it| self.allowed.contains(&it)))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tempfile::TempDir;

    use super::*;

    fn join(pool: &TempDir, name: &str, allowed: Range<usize>) -> Share {
        Share::join(pool.path(), name, allowed.collect()).unwrap()
    }

    #[test]
    fn two_runs_halve_the_machine_and_the_last_gets_all() {
        let pool = TempDir::new().unwrap();
        let mut first = join(&pool, "first", 0..32);
        assert_eq!(first.seek(), 32);
        let mut second = join(&pool, "second", 0..32);
        assert!(!second.try_to_begin());
        assert_eq!(first.seek(), 16);
        first.keep(16);
        assert!(second.try_to_begin());
        assert_eq!([first.cores(), second.cores()].concat(), Vec::from_iter(0..32));
        drop(first);
        assert_eq!(second.seek(), 32);
    }

    #[test]
    fn a_run_waits_with_no_core_rather_than_starve_the_others() {
        let pool = TempDir::new().unwrap();
        let mut runs = ["a", "b", "c"].map(|name| join(&pool, name, 0..20));
        assert_eq!(runs.each_mut().map(Share::try_to_begin), [true, true, false]);
        assert_eq!(runs.each_ref().map(|it| it.cores().len()), [10, 10, 0]);
    }

    #[test]
    fn runs_on_other_cores_are_no_rivals() {
        let pool = TempDir::new().unwrap();
        let mut runs = [join(&pool, "low", 0..16), join(&pool, "high", 16..32)];
        assert_eq!(runs.each_mut().map(Share::seek), [16, 16]);
    }
}
