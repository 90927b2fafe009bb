//! What each signal does to a member.

use std::io;

use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};

use crate::runtime::interrupted;

/// Resolves when this member is told to stop, which it logs. Other signals would end it without a
/// word, and are caught.
pub(crate) fn told_to_stop() -> io::Result<impl Future<Output = ()> + Send + 'static> {
    // A write beyond the limit on the size of files then fails, and that is reported.
    drop(signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?);
    // Log rotators send these. The kernel sends the first to a frozen process whose shell has ended.
    let ignored = [(Signal::HUP, "SIGHUP"), (Signal::USR1, "SIGUSR1"), (Signal::USR2, "SIGUSR2")];
    for (kind, name) in ignored {
        let mut signals = signal(SignalKind::from_raw(kind.as_raw()))?;
        tokio::spawn(async move {
            while signals.recv().await.is_some() {
                tracing::warn!("ignoring {name}: nothing needs a reload, and SIGTERM stops it");
            }
        });
    }
    let interrupted = interrupted()?;
    Ok(async move {
        let name = interrupted.await;
        tracing::info!("stopping on {name}");
    })
}
