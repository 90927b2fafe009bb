//! Private directories with one owner, files that are replaced atomically, and reading text. Every call blocks.
//!
//! Nearly all that inforce stores names people, so a directory is made with mode 0700 and a file
//! with 0600, whatever the umask.

mod atomic;
mod chain;
mod checked;
mod directory;
mod format;
mod pending;
mod text;

pub use atomic::{AtomicFile, remove_drafts, write};
pub use chain::Chain;
pub use checked::{read_checked, write_checked};
pub use directory::{create_dir, lock_dir, sync_dir};
pub use format::{other_format, refuse_other_version};
pub use pending::{overdue, timed};
pub use text::{decoded, read_text, text_of};

/// Raises this process's soft limit on open files to its hard limit.
pub fn raise_open_file_limit() -> std::io::Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}
