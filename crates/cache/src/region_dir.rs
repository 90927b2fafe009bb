//! The directory that holds a shared region. Its mode and group decide which workers can read.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::time::sleep;

/// For a directory that was never there: like the region, it is open to the agent's group.
const DEFAULT_MODE: u32 = 0o750;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Remembers how the directory was set up, in case a cleaner deletes it.
pub(crate) struct RegionDir {
    path: PathBuf,
    mode: u32,
    group: Option<u32>,
}

impl RegionDir {
    pub(crate) fn of(region: &Path) -> io::Result<Self> {
        let path = std::path::absolute(region)?.with_file_name("");
        let dir = Self { path, mode: DEFAULT_MODE, group: None };
        if !dir.path.exists() {
            dir.create()?;
        }
        Ok(dir)
    }

    /// Returns once the directory is there. If it cannot be made as it was, an operator must make
    /// it: with another mode or group, the agent would be ready and its workers locked out.
    pub(crate) async fn ensure(&mut self) {
        loop {
            if let Ok(found) = fs::metadata(&self.path) {
                self.mode = found.mode();
                self.group = Some(found.gid());
                return;
            }
            if let Err(error) = self.create() {
                let Self { path, mode, group } = self;
                let mode = format!("{:o}", *mode & 0o7777);
                tracing::error!(%error, ?path, mode, group, "make the region's directory again");
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    fn create(&self) -> io::Result<()> {
        fs::create_dir_all(&self.path)?;
        chown(&self.path, None, self.group)
            .and_then(|()| fs::set_permissions(&self.path, Permissions::from_mode(self.mode)))
            .inspect_err(|_| _ = fs::remove_dir(&self.path))
    }
}
