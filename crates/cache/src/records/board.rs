//! K2: where a cache posts the [notice] of its founding records, for its workers.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use inforce_index::Seal;
use inforce_protocol::notice;

/// As the region's.
const MODE: u32 = 0o640;

/// Posts a notice in the place of the last, which may be the same.
pub type Board = Arc<dyn Fn(&str) -> io::Result<()> + Send + Sync>;

/// A file beside the `region`, and so in memory. It is made again if a cleaner deletes it. While it
/// is missing or out of date, its [`Seal`] has workers believe no neighbour.
pub(crate) fn beside(region: &Path) -> Board {
    let path = notice::path_beside(&std::path::absolute(region).unwrap_or(region.to_owned()));
    let sealed = Mutex::new(None::<(String, Seal)>);
    Arc::new(move |notice| {
        let is_posted = fs::read(&path).is_ok_and(|posted| posted == notice.as_bytes());
        let mut sealed = sealed.lock().unwrap_or_else(PoisonError::into_inner);
        // A seal locks directories that all agents of a machine share, so it is not renewed for nothing.
        if is_posted && sealed.as_ref().is_some_and(|(text, _)| text == notice) {
            return Ok(());
        }
        let posted = if is_posted { Ok(()) } else { replace(&path, notice) };
        *sealed = Some((notice.to_owned(), Seal::on(&path, notice)));
        // An empty file takes no room, and outlasts the agent.
        posted.inspect_err(|_| drop(File::create(&path)))
    })
}

fn replace(path: &Path, notice: &str) -> io::Result<()> {
    let draft = path.with_extension("histories-draft");
    let mut file = File::create(&draft)?;
    file.set_permissions(Permissions::from_mode(MODE))?;
    file.write_all(notice.as_bytes())?;
    fs::rename(draft, path)
}

#[cfg(test)]
mod tests {
    use inforce_protocol::{FoundingRecord, Foundings, Origin, SignedRecord};

    use super::*;

    /// A new seal opens the directory again, while the last still has its descriptor.
    #[test]
    fn a_notice_is_sealed_again_only_if_it_has_changed_or_was_missing() {
        let directory = tempfile::tempdir().unwrap();
        let region = directory.path().canonicalize().unwrap().join("cache");
        let descriptors = || {
            let all = fs::read_dir("/proc/self/fd").unwrap().map(|it| it.unwrap().path());
            Vec::from_iter(all.filter(|it| fs::read_link(it).ok().as_deref() == region.parent()))
        };
        let board = beside(&region);
        let is_sealed_again = |notice| {
            let before = descriptors();
            board(notice).unwrap();
            before != descriptors()
        };
        assert_eq!(["a", "a", "b", "b"].map(is_sealed_again), [true, false, true, false]);
        fs::remove_file(notice::path_beside(&region)).unwrap();
        assert_eq!(["b", "b"].map(is_sealed_again), [true, false]);
    }

    /// A file in the place of its directory stops even root from posting.
    #[test]
    fn a_notice_that_cannot_be_written_is_seen_to_be_missing_for_as_long_as_its_agent_runs() {
        let above = tempfile::tempdir().unwrap();
        let directory = above.path().join("memory");
        let path = notice::path_beside(&directory.join("cache"));
        let is_doubted = || Seal::is_broken(&path, fs::read_to_string(&path).ok().as_deref());
        let mut known = Foundings::default();
        let board = beside(&directory.join("cache"));
        fs::write(&directory, "").unwrap();
        assert!(!is_doubted());
        board(&known.notice()).unwrap_err();
        assert!(is_doubted());

        fs::remove_file(&directory).and_then(|()| fs::create_dir(&directory)).unwrap();
        board(&known.notice()).unwrap();
        assert!(!is_doubted());
        let old = known.notice();
        let record = FoundingRecord { history: Origin(2), replaces: vec![Origin(1)] };
        known.learn(SignedRecord::unsigned(record));
        board(&known.notice()).unwrap();
        assert!(!is_doubted() && Seal::is_broken(&path, Some(&old)));

        fs::remove_dir_all(&directory).unwrap();
        assert!(is_doubted());
        drop(board);
        assert!(!is_doubted());
    }
}
