//! Starts a member again in its own process, so that it needs no supervisor for that.

use std::ffi::{CString, OsString};
use std::os::unix::ffi::OsStringExt;
use std::{env, io};

use crate::stderr;

/// Replaces this process by a new run of the same command. It returns only if that fails.
pub(crate) fn start_again() -> io::Error {
    stderr::flush();
    // An upgrade may have replaced the file, and this is no moment to switch releases.
    let program = env::current_exe().ok().filter(|it| it.exists());
    let program = program.unwrap_or_else(|| "/proc/self/exe".into());
    let c_string = |it: OsString| CString::new(it.into_vec()).expect("the kernel has passed it");
    let args = Vec::from_iter(env::args_os().map(c_string));
    // `Command::exec` would first stop ignoring SIGPIPE, while other threads still write to sockets.
    let Err(error) = nix::unistd::execv(&c_string(program.into()), &args);
    error.into()
}
