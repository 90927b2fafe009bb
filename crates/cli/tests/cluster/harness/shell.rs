//! A shell that a test types into, one command at a time.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdout, Command};
use tokio::time::{Instant, timeout_at};

use super::TIMEOUT;

const SEPARATOR: u8 = 0x1e;

/// It ends when it is dropped, since its input does.
pub(crate) struct Shell {
    child: Child,
    output: BufReader<ChildStdout>,
    deadline: Instant,
}

impl Shell {
    /// One on this machine, in the directory `dir` and with only these variables.
    pub(crate) fn local(dir: &Path, variables: &[(&str, String)]) -> Self {
        let mut shell = Command::new("sh");
        shell.current_dir(dir).env_clear().env("PATH", "/usr/bin:/bin").kill_on_drop(true);
        Self::start(shell.envs(variables.iter().cloned()), TIMEOUT)
    }

    /// The one that `command` starts. All of its commands together may take `patience`.
    pub(crate) fn start(command: &mut Command, patience: Duration) -> Self {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        Self { child, output, deadline: Instant::now() + patience }
    }

    /// What `command` prints, on either stream and however it exits.
    pub(crate) async fn try_run(&mut self, command: &str) -> String {
        let line = format!("{{ {command}\n}} </dev/null 2>&1; printf {}\n", SEPARATOR as char);
        self.child.stdin.as_mut().unwrap().write_all(line.as_bytes()).await.unwrap();
        let mut said = Vec::new();
        let _late = timeout_at(self.deadline, self.output.read_until(SEPARATOR, &mut said)).await;
        let has_ended = said.pop_if(|last| *last == SEPARATOR).is_some();
        let said = String::from_utf8(said).unwrap();
        eprintln!("$ {command}\n{said}");
        assert!(has_ended, "that command failed or hung");
        said
    }

    /// What `script` prints. Each of its commands must succeed.
    pub(crate) async fn run(&mut self, script: &str) -> String {
        let said = self.try_run(&format!("set -e\n{script}\nset +e")).await;
        // `set -e` overlooks a failure to the left of `&&`.
        assert!(!said.lines().any(|it| it.starts_with("error")), "`{script}` printed\n{said}");
        said
    }

    /// Ends it, and waits until it has cleaned up.
    pub(crate) async fn exit(mut self) {
        self.child.wait().await.unwrap();
    }
}
