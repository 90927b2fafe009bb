//! Where a node keeps its watermark (D5): on a tmpfs, in one file for each node and authority.
//!
//! ```text
//! node-1-9f2c41d07a3b5e68          the watermark; the number stands for ca.pem
//! node-1-9f2c41d07a3b5e68.owner    a link to the node's credentials
//! ```

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use inforce_link::{CA_FILE, Identity};
use inforce_protocol::NodeName;
use rustix::process::geteuid;

const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
const OWNER: &str = "owner";

/// The watermark's file for the node whose credentials are in `tls`. A node can do without one, so
/// a default directory that is unfit only earns a warning.
pub(crate) fn place(dir: Option<&Path>, tls: &Path, owner: &Identity) -> Result<Option<PathBuf>> {
    let &Identity::Node(name) = owner else { return Ok(None) };
    let default = PathBuf::from(format!("/dev/shm/inforce-watermarks-{}", geteuid().as_raw()));
    let chosen = dir.unwrap_or(&default);
    let context = || format!("cannot keep the watermark in {}", chosen.display());
    match prepare(chosen).with_context(context) {
        Err(error) if dir.is_none() => {
            tracing::warn!("{error:#}. Set --watermark-dir, or every restart counts as a reboot");
            Ok(None)
        }
        // From here on, going without would leave the last run's watermark to go stale.
        prepared => {
            prepared.and_then(|()| claim(chosen, tls, name).with_context(context)).map(Some)
        }
    }
}

fn prepare(dir: &Path) -> Result<()> {
    inforce_files::create_dir(dir)?;
    let found = fs::symlink_metadata(dir)?;
    ensure!(
        found.is_dir() && found.uid() == geteuid().as_raw() && found.mode() & 0o022 == 0,
        "it must be a directory that only this user can write to"
    );
    // On a disk, a watermark could go back together with the log.
    ensure!(is_on_tmpfs(dir)?, "it is not on a tmpfs");
    Ok(())
}

pub(crate) fn is_on_tmpfs(dir: &Path) -> Result<bool> {
    Ok(rustix::fs::statfs(dir)?.f_type == TMPFS_MAGIC)
}

/// Also removes the watermarks of deleted clusters, and this node's from before `ca.pem` changed.
fn claim(dir: &Path, tls: &Path, name: NodeName) -> Result<PathBuf> {
    let tls = std::path::absolute(tls)?;
    let authority = blake3::hash(&fs::read(tls.join(CA_FILE))?);
    let file = dir.join(format!("{name}-{}", &authority.to_hex()[..16]));
    let link = file.with_added_extension(OWNER);
    for other in fs::read_dir(dir)?.flatten().map(|other| other.path()) {
        let Ok(owner) = fs::read_link(&other) else { continue };
        if other != link && (owner == tls || matches!(owner.try_exists(), Ok(false))) {
            // Another node may be doing the same.
            _ = fs::remove_file(other.with_extension(""));
            _ = fs::remove_file(other);
        }
    }
    _ = fs::remove_file(&link);
    symlink(tls, link)?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use tempfile::TempDir;

    use super::*;

    #[test]
    fn a_watermark_is_for_one_node_of_one_cluster_and_goes_with_its_credentials() {
        let parent = TempDir::new_in("/dev/shm").unwrap();
        let dir = parent.path().join("watermarks");
        prepare(&dir).unwrap();
        let start = |tls: &TempDir, authority: &str| {
            fs::write(tls.path().join(CA_FILE), authority).unwrap();
            let file = claim(&dir, tls.path(), 1.into()).unwrap();
            let kept = file.exists();
            fs::write(&file, "watermark").unwrap();
            kept
        };
        let one = TempDir::new().unwrap();
        let other = TempDir::new().unwrap();
        assert!(!start(&one, "first") && !start(&other, "second") && start(&one, "first"));
        assert!(!start(&one, "third") && !start(&one, "first"), "a stale watermark came back");
        drop(other);
        assert!(start(&one, "first"));
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 2);

        fs::set_permissions(&dir, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(prepare(&dir).is_err());
    }
}
