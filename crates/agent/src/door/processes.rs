//! The groups that a user's processes run with.
//!
//! A socket has an owner but no groups, and `/etc/group` lacks those that systemd, Kubernetes or
//! nginx hand out. So this reads `/proc`, and takes a user to have what any process of theirs has.
//! The process that was found is read again for that user's next connection, which saves the search.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::task::spawn_blocking;

#[derive(Default)]
pub(super) struct Processes {
    /// For each user, the id of the process whose groups sufficed last.
    witnesses: Mutex<HashMap<u32, u32>>,
    /// One search runs at a time, and serves everybody who asked before it began.
    listing: Arc<tokio::sync::Mutex<Listing>>,
}

#[derive(Default)]
struct Listing {
    began: Option<Instant>,
    processes: Vec<Process>,
}

#[derive(Debug, PartialEq)]
struct Process {
    id: u32,
    user: u32,
    groups: Vec<u32>,
}

impl Processes {
    /// Whether the process that the last search found for `user` still has groups that `suffice`.
    pub(super) fn recall(&self, user: u32, suffice: impl Fn(&[u32]) -> bool) -> bool {
        let witness = self.witnesses.lock().get(&user).copied();
        witness.and_then(Process::read).is_some_and(|it| it.user == user && suffice(&it.groups))
    }

    /// Whether any process of `user` has groups that `suffice`.
    pub(super) async fn search(&self, user: u32, suffice: impl Fn(&[u32]) -> bool) -> bool {
        let asked = Instant::now();
        let mut listing = Arc::clone(&self.listing).lock_owned().await;
        if listing.began.is_none_or(|began| began <= asked) {
            // The thread holds the lock, so that a caller who hangs up does not free it.
            let listed = spawn_blocking(move || {
                *listing = Listing { began: Some(Instant::now()), processes: list() };
                listing
            });
            let Ok(listed) = listed.await else { return false };
            listing = listed;
        }
        let found = listing.processes.iter().find(|it| it.user == user && suffice(&it.groups));
        found.inspect(|it| _ = self.witnesses.lock().insert(user, it.id)).is_some()
    }
}

/// All processes but root's, which needs no group and has most of them.
fn list() -> Vec<Process> {
    let read = |entry: fs::DirEntry| {
        let id = entry.file_name().to_str()?.parse().ok()?;
        entry.metadata().ok().filter(|it| it.uid() != 0).and_then(|_| Process::read(id))
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(read).collect()
}

impl Process {
    fn read(id: u32) -> Option<Self> {
        Self::parse(id, &String::from_utf8_lossy(&fs::read(format!("/proc/{id}/status")).ok()?))
    }

    /// A set-user-id or set-group-id program has ids that differ, and lends its user nothing.
    fn parse(id: u32, status: &str) -> Option<Self> {
        let ids = |field: &str| -> Option<Vec<u32>> {
            let line = status.lines().find_map(|line| line.strip_prefix(field))?;
            line.split_whitespace().map(|it| it.parse().ok()).collect()
        };
        let only = |field: &str| {
            let ids = ids(field)?;
            ids.first().copied().filter(|first| ids.iter().all(|it| it == first))
        };
        let mut groups = ids("Groups:")?;
        groups.push(only("Gid:")?);
        Some(Self { id, user: only("Uid:")?, groups })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_process_whose_ids_are_its_users_own_counts() {
        let parse = |user, group| {
            Process::parse(
                1,
                &format!("Name:\tUid: 0\nUid:\t{user}\nGid:\t{group}\nGroups:\t8 9 \n"),
            )
        };
        let plain = Process { id: 1, user: 5, groups: vec![8, 9, 7] };
        assert_eq!(parse("5\t5\t5\t5", "7\t7\t7\t7"), Some(plain));
        assert_eq!(parse("5\t0\t0\t0", "7\t7\t7\t7"), None);
        assert_eq!(parse("5\t5\t5\t5", "7\t6\t6\t6"), None);
    }
}
