//! Running the binary as a person or a script would.

use std::ffi::OsStr;
use std::fs::File;
use std::path::Path;
use std::process::Stdio;

use inforce_protocol::ClockSetting;
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};

use super::{BINARY, TIMEOUT};

/// A command that has not run yet.
pub(crate) struct Inforce(Command);

/// A command that has ended.
#[derive(Debug)]
pub(crate) struct Ran {
    pub(crate) code: Option<i32>,
    pub(crate) stdout: String,
    pub(crate) stderr: String,
}

/// A command, split at spaces, that the developer's own variables do not reach.
pub(crate) fn inforce(line: &str) -> Inforce {
    let mut command = Command::new(BINARY);
    command.args(line.split_whitespace()).env_clear().env("PATH", "/usr/bin:/bin");
    command.env(ClockSetting::VARIABLE, super::clock().to_string());
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    inforce_local::tether(command.as_std_mut()).unwrap();
    Inforce(command)
}

impl Inforce {
    pub(crate) fn arg(mut self, arg: impl AsRef<OsStr>) -> Self {
        self.0.arg(arg);
        self
    }

    pub(crate) fn env(mut self, name: &str, value: impl AsRef<OsStr>) -> Self {
        self.0.env(name, value);
        self
    }

    pub(crate) fn stdout(mut self, file: File) -> Self {
        self.0.stdout(file);
        self
    }

    /// Makes `dir` both its working directory and its home.
    pub(crate) fn within(mut self, dir: &Path) -> Self {
        self.0.current_dir(dir).env("HOME", dir);
        self
    }

    pub(crate) fn spawn(mut self) -> Child {
        self.0.spawn().unwrap()
    }

    pub(crate) async fn run(self) -> Ran {
        self.feed("").await
    }

    /// Runs it with `input` on its standard input.
    pub(crate) async fn feed(self, input: &str) -> Ran {
        let mut child = self.spawn();
        let mut stdin = child.stdin.take().unwrap();
        // A command that rejects its input need not read all of it.
        let write = async move { stdin.write_all(input.as_bytes()).await.ok() };
        tokio::join!(write, Ran::wait(child)).1
    }
}

impl Ran {
    pub(crate) async fn wait(child: Child) -> Self {
        let output = tokio::time::timeout(TIMEOUT, child.wait_with_output()).await;
        let output = output.expect("the command ends").unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        Self {
            code: output.status.code(),
            stdout: text(output.stdout),
            stderr: text(output.stderr),
        }
    }

    /// Its output, after it has exited with 0.
    #[track_caller]
    pub(crate) fn succeeded(self) -> String {
        assert_eq!(self.code, Some(0), "{self:#?}");
        self.stdout
    }

    /// Its output, after it has exited with 3: in force, but not verified.
    #[track_caller]
    pub(crate) fn unverified(self) -> String {
        assert_eq!(self.code, Some(3), "{self:#?}");
        self.stdout
    }

    /// Its output as JSON, after it has exited with 0.
    #[track_caller]
    pub(crate) fn json(self) -> Value {
        serde_json::from_str(&self.succeeded()).unwrap()
    }

    /// Asserts that it exited with `code`, and said `words`.
    #[track_caller]
    pub(crate) fn ended(&self, code: i32, words: &str) {
        assert_eq!(self.code, Some(code), "{self:#?}");
        assert!(self.stdout.contains(words) || self.stderr.contains(words), "{words:?}: {self:#?}");
    }
}
