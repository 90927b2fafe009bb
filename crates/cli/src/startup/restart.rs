//! Starts a member again in its own process, so that it needs no supervisor for that.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{env, io};

use crate::stderr;

/// Replaces this process by a new run of the same command. It returns only if that fails.
pub(crate) fn start_again() -> io::Error {
    stderr::flush();
    // An upgrade may have replaced the file, and this is no moment to switch releases.
    let program = env::current_exe().ok().filter(|it| it.exists());
    let mut args = env::args_os();
    Command::new(program.unwrap_or_else(|| "/proc/self/exe".into()))
        .arg0(args.next().unwrap_or_default())
        .args(args)
        .exec()
}
