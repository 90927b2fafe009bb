//! Private directories with one owner, and files that are replaced atomically. Every call blocks.
//!
//! Nearly all that inforce stores names people, so a directory is made with mode 0700 and a file
//! with 0600, whatever the umask.

mod atomic;
mod directory;

pub use atomic::{AtomicFile, remove_drafts, write};
pub use directory::{create_dir, lock_dir, restrict_dir, sync_dir};
