//! Who can decide which file is at a region's path. Whoever can, decides every answer.
//!
//! The path is walked from `/` as the kernel would, through symbolic links. Each directory and link
//! on the way can be changed by its owner, so the walk collects those owners. A directory that its
//! group or everybody may write to ends the walk, unless it has the sticky bit, as `/dev/shm` does.
//! Since each step is secured before the next is looked at, only the collected owners can make the
//! path lead elsewhere afterwards.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{PROC_SUPER_MAGIC, statfs};
use rustix::io::Errno;
use rustix::process::{getegid, geteuid, getgroups};

use crate::OpenError;

/// As many as the kernel follows.
const MAX_LINKS: usize = 40;

const OTHERS_WRITE: u32 = 0o022;
const STICKY: u32 = 0o1000;

/// Fails unless only root and this process's user can change the way to `place`, as far as it exists.
pub fn check_place(place: &Path) -> io::Result<()> {
    let mut custody = Custody::new()?;
    let walked = custody.enter(place);
    let fault = match (custody.keepers.first(), walked) {
        (Some(Keeper { path, user, .. }), _) => {
            format!("{} belongs to user {user}", path.display())
        }
        (None, Err(Fault::Shared(path))) => format!("other users may write to {}", path.display()),
        (None, Err(Fault::Io(error))) if error.kind() != io::ErrorKind::NotFound => {
            return Err(error);
        }
        (None, _) => return Ok(()),
    };
    let message = format!(
        "{fault}, so the cache could be replaced. Give it a directory of its own that only \
         the agent's user and root can change, such as /dev/shm/inforce with mode 750"
    );
    Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
}

/// What a walk along a path has found.
pub(super) struct Custody {
    /// Where the walk is.
    at: PathBuf,
    /// Root, this process's user, and the owner of `/`, which is how a user namespace shows root.
    trusted: [u32; 3],
    keepers: Vec<Keeper>,
    links: usize,
}

/// A user who is not trusted as such, and owns a step of the way.
struct Keeper {
    path: PathBuf,
    user: u32,
    /// The step is in a directory such as `/dev/shm`, where any user could have made it.
    is_self_appointed: bool,
}

enum Fault {
    Shared(PathBuf),
    Io(io::Error),
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

impl Custody {
    /// Walks to the region at `place`, for a worker. Open it only afterwards.
    pub(super) fn of_region(place: &Path) -> Result<Self, OpenError> {
        let mut custody = Self::new()?;
        match custody.enter(place) {
            Ok(()) => Ok(custody),
            Err(Fault::Shared(_)) => Err(OpenError::Replaceable),
            Err(Fault::Io(error)) => Err(error.into()),
        }
    }

    /// Whether a worker may believe the `region` that it found at the end of the way.
    ///
    /// A worker is not told which user runs the agent, so that may be any one user who owns the file
    /// and all that leads to it. One who merely came first to `/dev/shm` must also have given the
    /// region one of the worker's groups, which takes a member of that group, or root. A worker
    /// that is root can read it without the group, and so also believes the package's account.
    pub(super) fn is_sound_for(&self, region: &Metadata) -> bool {
        let is_for_this_worker = || {
            let mut groups = getgroups().into_iter().flatten().chain([getegid()]);
            groups.any(|group| group.as_raw() == region.gid())
                || geteuid().is_root() && packaged_account() == Some(region.uid())
        };
        self.keepers.iter().all(|keeper| {
            keeper.user == region.uid() && (!keeper.is_self_appointed || is_for_this_worker())
        })
    }

    fn new() -> io::Result<Self> {
        let trusted = [0, geteuid().as_raw(), fs::metadata("/")?.uid()];
        Ok(Self { at: PathBuf::new(), trusted, keepers: Vec::new(), links: 0 })
    }

    fn enter(&mut self, path: &Path) -> Result<(), Fault> {
        self.follow(&std::path::absolute(path)?)
    }

    fn follow(&mut self, path: &Path) -> Result<(), Fault> {
        for component in path.components() {
            match component {
                Component::CurDir => {}
                Component::ParentDir => _ = self.at.pop(),
                _ => self.step(self.at.join(component))?,
            }
        }
        Ok(())
    }

    fn step(&mut self, path: PathBuf) -> Result<(), Fault> {
        let mut found = fs::symlink_metadata(&path)?;
        // The text of a link such as `/proc/PID/root` is not where it leads.
        if found.is_symlink() && statfs(&self.at).is_ok_and(|it| it.f_type == PROC_SUPER_MAGIC) {
            found = fs::metadata(&path)?;
        }
        if !self.trusted.contains(&found.uid()) {
            let is_self_appointed = is_shared(&fs::metadata(&self.at)?);
            self.keepers.push(Keeper { path: path.clone(), user: found.uid(), is_self_appointed });
        }
        if found.is_symlink() {
            self.links += 1;
            if self.links > MAX_LINKS {
                return Err(Fault::Io(Errno::LOOP.into()));
            }
            return self.follow(&fs::read_link(path)?);
        }
        if is_shared(&found) && !(found.is_dir() && found.mode() & STICKY != 0) {
            return Err(Fault::Shared(path));
        }
        self.at = path;
        Ok(())
    }
}

/// The user that the package runs the agent as. Only root can have made that account.
fn packaged_account() -> Option<u32> {
    let accounts = fs::read("/etc/passwd").ok()?;
    let accounts = String::from_utf8_lossy(&accounts);
    let fields = accounts.lines().find_map(|line| line.strip_prefix("inforce:"))?;
    fields.split(':').nth(1)?.parse().ok()
}

/// With an access control list, the group's bits are the most that any entry gives.
fn is_shared(found: &Metadata) -> bool {
    found.mode() & OTHERS_WRITE != 0
}
