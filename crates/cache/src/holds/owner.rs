//! Whose a session is, and what shows that its application has gone (L9).

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;

use rustix::io::Errno;
use rustix::process::{Pid, getpid, test_kill_process};
use tokio::sync::mpsc::UnboundedSender;

use super::Revocation;

/// A process of this machine, as the agent's namespaces show it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pub(super) id: Pid,
    /// Tells it from a later one with its id. It is zero if `/proc` does not say.
    pub(super) started: u64,
}

/// What `/proc` says of a process.
struct Status {
    started: u64,
    has_exited: bool,
}

impl Process {
    /// The one that has this `id` now.
    pub fn with_id(id: i32) -> Option<Self> {
        let id = Pid::from_raw(id.max(0))?;
        Some(Self { id, started: status(id).map_or(0, |it| it.started) })
    }

    /// Names the namespaces in which an id and a time of starting mean what they do here.
    pub(super) fn namespaces() -> Option<u64> {
        let number = |kind| fs::metadata(format!("/proc/self/ns/{kind}")).map(|it| it.ino());
        Some(number("pid").ok()? ^ number("time").unwrap_or(0).rotate_left(32))
    }

    fn has_exited(self) -> bool {
        let is_another = |it: &Status| self.started != 0 && self.started != it.started;
        test_kill_process(self.id) == Err(Errno::SRCH)
            || status(self.id).is_some_and(|it| it.has_exited || is_another(&it))
    }
}

fn status(id: Pid) -> Option<Status> {
    // That of another namespace has other processes under the same ids.
    static IS_OWN_PROC: LazyLock<bool> = LazyLock::new(|| {
        fs::read_link("/proc/self").is_ok_and(|it| it.as_os_str() == &*getpid().to_string())
    });
    let line = IS_OWN_PROC.then(|| fs::read(format!("/proc/{id}/stat")).ok())??;
    let line = String::from_utf8_lossy(&line);
    // The name comes second and may hold anything. proc_pid_stat(5) numbers the fields.
    let fields = Vec::from_iter(line.rsplit_once(')')?.1.split_whitespace());
    let field = |number: usize| fields.get(number - 3).copied();
    // A first thread that has ended before the others is a zombie too.
    let has_exited = matches!(field(3)?, "Z" | "X") && matches!(field(20)?, "0" | "1");
    Some(Status { started: field(22)?.parse().ok()?, has_exited })
}

/// A session's application. It has gone once all that is known of it has, and never if nothing is.
#[derive(Clone, Default)]
pub struct Owner {
    /// The process that has opened its stream, unless that is hidden from the agent.
    pub process: Option<Process>,
    /// Its shared stream at a Unix socket, which it keeps for as long as a session is open.
    pub stream: Option<UnboundedSender<Revocation>>,
}

/// One look at some owners, which asks the kernel about each process once.
#[derive(Default)]
pub(super) struct Census(HashMap<Process, bool>);

impl Census {
    pub(super) fn has_gone(&mut self, Owner { process, stream }: &Owner) -> bool {
        (process.is_some() || stream.is_some())
            && stream.as_ref().is_none_or(UnboundedSender::is_closed)
            && process.is_none_or(|it| *self.0.entry(it).or_insert_with(|| it.has_exited()))
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use rustix::process::{WaitId, WaitIdOptions, waitid};
    use tokio::sync::mpsc::unbounded_channel;

    use super::*;

    fn has_gone(process: Option<Process>, stream: Option<&UnboundedSender<Revocation>>) -> bool {
        Census::default().has_gone(&Owner { process, stream: stream.cloned() })
    }

    #[test]
    fn a_closed_stream_counts_only_once_its_process_has_exited_or_if_that_is_hidden() {
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let process = Process::with_id(child.id().try_into().unwrap());
        let (open, _listener) = unbounded_channel();
        let (closed, _) = unbounded_channel();
        assert!(!has_gone(None, None) && !has_gone(None, Some(&open)));
        assert!(has_gone(None, Some(&closed)));
        assert!(!has_gone(process, None) && !has_gone(process, Some(&closed)));
        assert!(has_gone(process.map(|it| Process { started: it.started + 1, ..it }), None));

        child.kill().unwrap();
        let unreaped = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(process.unwrap().id), unreaped).unwrap();
        assert!(has_gone(process, None) && !has_gone(process, Some(&open)));
        child.wait().unwrap();
        assert!(has_gone(process, Some(&closed)));
    }
}
