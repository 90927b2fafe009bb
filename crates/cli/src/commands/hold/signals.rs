//! The signals that would otherwise kill `inforce hold`, and leave its command running with no hold.

use std::future::poll_fn;
use std::io;
use std::ops::RangeInclusive;
use std::task::Poll;

use rustix::process::Signal;
use tokio::signal::unix::{self, SignalKind};

/// A terminal sends these to the command too, which may well carry on.
const IGNORED: [Signal; 2] = [Signal::INT, Signal::QUIT];

/// These mean something only to the command, as when logs have been rotated.
const PASSED_ON: [Signal; 2] = [Signal::USR1, Signal::USR2];

const ENDING: [Signal; 10] = [
    Signal::TERM,
    Signal::HUP,
    Signal::ABORT,
    Signal::ALARM,
    Signal::VTALARM,
    Signal::PROF,
    Signal::XCPU,
    Signal::XFSZ,
    Signal::IO,
    Signal::POWER,
];

/// They end the session too. The C libraries keep those below for themselves.
const REAL_TIME: RangeInclusive<i32> = 35..=64;

pub(super) struct Signals(Vec<(i32, unix::Signal)>);

impl Signals {
    pub(super) fn catch() -> io::Result<Self> {
        let named = IGNORED.into_iter().chain(PASSED_ON).chain(ENDING).map(Signal::as_raw);
        let catch = |number| Ok((number, unix::signal(SignalKind::from_raw(number))?));
        named.chain(REAL_TIME).map(catch).collect::<io::Result<_>>().map(Self)
    }

    /// Waits for a signal that is to be passed on, or gives none once the session must end.
    pub(super) async fn next(&mut self) -> Option<Signal> {
        poll_fn(|context| {
            for (number, stream) in &mut self.0 {
                let is_it = |signal: &Signal| signal.as_raw() == *number;
                if !IGNORED.iter().any(is_it) && stream.poll_recv(context).is_ready() {
                    return Poll::Ready(PASSED_ON.into_iter().find(is_it));
                }
            }
            Poll::Pending
        })
        .await
    }
}
