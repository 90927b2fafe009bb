//! K2: where a cache posts the [notice] of its founding records, for its workers.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use inforce_protocol::notice;

/// As the region's.
const MODE: u32 = 0o640;

/// Posts a notice in the place of the last, which may be the same.
pub type Board = Arc<dyn Fn(&str) -> io::Result<()> + Send + Sync>;

/// A file beside the `region`, and so in memory. It is made again if a cleaner deletes it.
pub(crate) fn beside(region: &Path) -> Board {
    let path = notice::path_beside(region);
    Arc::new(move |notice| {
        if fs::read(&path).is_ok_and(|posted| posted == notice.as_bytes()) {
            return Ok(());
        }
        // An empty file takes no room, and lets workers believe no neighbour.
        replace(&path, notice).inspect_err(|_| drop(File::create(&path)))
    })
}

fn replace(path: &Path, notice: &str) -> io::Result<()> {
    let draft = path.with_extension("histories-draft");
    let mut file = File::create(&draft)?;
    file.set_permissions(Permissions::from_mode(MODE))?;
    file.write_all(notice.as_bytes())?;
    fs::rename(draft, path)
}
