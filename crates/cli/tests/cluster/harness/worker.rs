//! A worker in a process of its own: `inforce check --stdin`.

use std::path::Path;

use inforce_api::Grant;
use inforce_local::{Fleet, Server};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout};

use super::{Inforce, TIMEOUT, inforce, lease_flag, leases_are_fixed};

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Answer {
    Allow,
    Deny,
    Refused,
}

pub(crate) struct Worker {
    child: Child,
    questions: ChildStdin,
    answers: Lines<BufReader<ChildStdout>>,
}

impl Worker {
    /// One that reads the region at `cache`, whose agent has this run's leases.
    pub(crate) fn shared(cache: &Path) -> Self {
        if leases_are_fixed() { Self::without_grace(cache) } else { Self::with_grace(cache) }
    }

    /// One that waits for no renewal, since a fixed lease must not lapse at all.
    pub(crate) fn without_grace(cache: &Path) -> Self {
        Self::start(inforce("check --stdin --wait 0s --cache").arg(cache))
    }

    /// One with the default grace period, on which short adaptive leases rely.
    pub(crate) fn with_grace(cache: &Path) -> Self {
        Self::start(inforce("check --stdin --cache").arg(cache))
    }

    /// One whose checks are a user, a relation and an object of this store.
    pub(crate) fn in_store(cache: &Path, store: &str) -> Self {
        Self::start(inforce(&format!("check --stdin --store {store} --cache")).arg(cache))
    }

    /// One that asks the agent at `url` when that region refuses.
    pub(crate) fn with_fallback(cache: &Path, url: &str) -> Self {
        Self::start(inforce(&format!("check --stdin --fallback {url} --cache")).arg(cache))
    }

    /// One that runs a cache of its own, under the name of `server`.
    pub(crate) fn private(fleet: &Fleet, server: &Server) -> Self {
        let nodes: Vec<String> = fleet.node_addresses().iter().map(ToString::to_string).collect();
        let wait = if leases_are_fixed() { "--wait 0s" } else { "" };
        let line =
            format!("check --stdin {wait} {} --node {} --tls", lease_flag(), nodes.join(","));
        let clock = fleet.config().clock.unwrap_or_else(super::clock);
        Self::start(inforce(&line).arg(&server.tls).arg(format!("--clock={clock}")))
    }

    fn start(command: Inforce) -> Self {
        let mut child = command.spawn();
        let questions = child.stdin.take().unwrap();
        let answers = child.stdout.take().unwrap();
        Self { child, questions, answers: BufReader::new(answers).lines() }
    }

    /// One check, at once.
    pub(crate) async fn check(&mut self, grant: &Grant) -> Answer {
        self.decide(json!(grant)).await
    }

    /// One check that waits for the cache to become current.
    pub(crate) async fn check_waiting(&mut self, grant: &Grant) -> Answer {
        let mut question = json!(grant);
        question["wait_ms"] = json!(TIMEOUT.as_millis() / 2);
        self.decide(question).await
    }

    async fn decide(&mut self, question: Value) -> Answer {
        Answer::deserialize(&self.ask(&question.to_string()).await["decision"]).unwrap()
    }

    /// Sends any line, and returns the line that answers it.
    pub(crate) async fn ask(&mut self, line: &str) -> Value {
        self.questions.write_all(format!("{line}\n").as_bytes()).await.unwrap();
        let answer = tokio::time::timeout(TIMEOUT, self.answers.next_line()).await;
        serde_json::from_str(&answer.unwrap().unwrap().expect("the worker lives")).unwrap()
    }

    pub(crate) fn signal(&self, signal: Signal) {
        let pid = Pid::from_raw(self.child.id().unwrap().cast_signed()).unwrap();
        kill_process(pid, signal).unwrap();
    }

    /// Ends its input, and waits for it to exit.
    pub(crate) async fn finish(mut self) {
        drop(self.questions);
        assert!(self.child.wait().await.unwrap().success());
    }
}
