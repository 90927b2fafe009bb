//! Ends a member that panics, without waiting for its standard error.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::Write;
use std::panic::PanicHookInfo;
use std::thread;

use crate::stderr::{self, Stderr};

/// A member that has lost a thread may go on making promises that nothing keeps any more. A dead one
/// is a fault that the protocol is built for. But a panic in a condition loses no thread, and a
/// caller who could provoke one could otherwise end every member.
pub(super) fn abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        if report_panic(panic) {
            stderr::flush();
            std::process::abort();
        }
    }));
}

/// Returns whether the panic is fatal.
pub(super) fn report_panic(panic: &PanicHookInfo<'_>) -> bool {
    let is_fatal = !inforce_condition::panics::is_contained();
    if is_fatal {
        stderr::make_room();
    }
    _ = Stderr.write_all(describe(panic).as_bytes());
    is_fatal
}

/// The standard hook would say the same, but might block in doing so.
fn describe(panic: &PanicHookInfo<'_>) -> String {
    let trace = Some(Backtrace::capture()).filter(|it| it.status() == BacktraceStatus::Captured);
    let trace = trace.map(|it| it.to_string()).unwrap_or_default();
    format!("thread '{}' {panic}\n{trace}", thread::current().name().unwrap_or("<unnamed>"))
}
