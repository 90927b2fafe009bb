//! The directory that holds a shared region. Its mode and group decide which workers can read.

use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use inforce_index::check_place;
use tokio::time::sleep;

/// For a directory that was never there: like the region, it is open to the agent's group.
const DEFAULT_MODE: u32 = 0o750;

/// For the directories above it, which the workers only pass through.
const PARENT_MODE: u32 = 0o755;

/// A directory with this bit gives its group to all that is made in it, and the bit to directories.
const SET_GROUP_ID: u32 = 0o2000;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Remembers how the directory was set up, in case a cleaner deletes it.
pub(crate) struct RegionDir {
    region: PathBuf,
    path: PathBuf,
    mode: u32,
    group: Option<u32>,
}

impl RegionDir {
    /// Makes the directory if need be. Fails if another user could replace the region.
    pub(crate) fn of(region: &Path) -> io::Result<Self> {
        let path = std::path::absolute(region)?.with_file_name("");
        let mut dir = Self { region: region.to_owned(), path, mode: DEFAULT_MODE, group: None };
        dir.prepare()?;
        Ok(dir)
    }

    /// Returns once the directory is there. If it cannot be made as it was, an operator must make
    /// it: with another mode or group, the agent would be ready and its workers locked out.
    pub(crate) async fn ensure(&mut self) {
        while let Err(error) = self.prepare() {
            let Self { path, mode, group, .. } = self;
            let mode = format!("{:o}", *mode & 0o7777);
            tracing::error!(%error, ?path, mode, group, "make the region's directory again");
            sleep(RETRY_INTERVAL).await;
        }
    }

    pub(crate) fn is_gone(&self) -> bool {
        !self.path.exists()
    }

    fn prepare(&mut self) -> io::Result<()> {
        check_place(&self.region)?;
        if self.is_gone() {
            create(&self.path, self.mode, self.group)?;
            check_place(&self.region)?;
        }
        let found = fs::metadata(&self.path)?;
        self.mode = found.mode();
        self.group = Some(found.gid());
        Ok(())
    }
}

/// Makes a directory and its missing parents. Each is private until it has its mode, whatever the
/// umask, and one that somebody else makes meanwhile is an error. With no `group`, it keeps the one
/// that it inherits and passes that on, since a volume's group may be all that the workers are in.
fn create(path: &Path, mode: u32, group: Option<u32>) -> io::Result<()> {
    if let Some(parent) = path.parent().filter(|parent| !parent.exists()) {
        create(parent, PARENT_MODE, None)?;
    }
    DirBuilder::new().mode(0o700).create(path)?;
    let inherited = if group.is_none() { fs::metadata(path)?.mode() & SET_GROUP_ID } else { 0 };
    chown(path, None, group)
        .and_then(|()| fs::set_permissions(path, Permissions::from_mode(mode | inherited)))
        .inspect_err(|_| _ = fs::remove_dir(path))
}
