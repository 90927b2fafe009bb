//! A machine of servers that did not see a run through.

use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

use crate::bench::scenario::Scenario;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Loss {
    pub machine: usize,
    /// How many it ran.
    pub servers: usize,
    pub cause: Cause,
    pub during: Option<Scenario>,
    /// Since the servers began to start.
    pub noticed_after_s: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Cause {
    NeverCame,
    Silent,
    Disconnected,
    /// It gave up, because an agent crashed, for example. That is a result, and fails the run.
    Failed,
    ResultsMissing,
}

impl Display for Loss {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let what = match self.cause {
            Cause::NeverCame => "never came",
            Cause::Silent => "fell silent",
            Cause::Disconnected => "disconnected",
            Cause::Failed => "failed, as its own output explains,",
            Cause::ResultsMissing => "left no results",
        };
        write!(f, "lost {} servers: machine {} {what}", self.servers, self.machine)?;
        match (self.during, self.noticed_after_s) {
            (Some(scenario), Some(seconds)) => write!(f, " in {scenario}, after {seconds} s"),
            (None, Some(seconds)) => write!(f, " while it started them, after {seconds} s"),
            (_, None) => Ok(()),
        }
    }
}
