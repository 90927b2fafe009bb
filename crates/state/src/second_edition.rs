//! Replays the plans that release 0.2 logged. It had no guards: a plan's last entry applied only if
//! no other entry had done anything since the leader last looked. Nothing here may ever change.

use std::io;

use bytes::Bytes;
use inforce_ledger::{Findings, SecondEnding};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::command::Command;
use crate::stage::{Conclusion, Judgement, Verdict};
use crate::{At, Consequences, State};

/// The result of the search for the write that follows it.
#[derive(Debug, Serialize, Deserialize)]
pub struct SecondSearch {
    pub(crate) as_of: Position,
    pub(crate) verdict: Verdict,
    pub(crate) findings: Findings,
}

/// What a commit knew of its plan.
#[derive(Debug, Serialize, Deserialize)]
pub struct SecondConclusion {
    fingerprint: u64,
    verdict: Option<Verdict>,
    ending: SecondEnding,
    has_memberships: bool,
    has_tuples: bool,
}

/// Whether `command` counts as having done something, given whether it has a reply.
pub(crate) fn spoils_plans(command: &Command) -> fn(&Bytes) -> bool {
    match command {
        Command::Expire(..) | Command::Sweep(_) => |_| true,
        Command::Write { .. } | Command::Act(..) | Command::Provision(_) | Command::Stage(_) => {
            |reply| !reply.is_empty()
        }
        _ => |_| false,
    }
}

impl State {
    pub(crate) fn is_unchanged_since(&self, position: Position) -> bool {
        self.last_change <= position
    }

    /// No piece has told the directory of the request's memberships, so the sweep does that.
    pub(crate) fn commit_in_second(
        &mut self,
        at: At,
        conclusion: SecondConclusion,
        consequences: &mut Consequences,
    ) -> io::Result<Bytes> {
        let SecondConclusion { fingerprint, verdict, ending, has_memberships, has_tuples } =
            conclusion;
        let judgement = Judgement::Write { verdict, has_tuples };
        let conclusion =
            Conclusion { fingerprint, planned_ms: 0, ending: ending.into(), judgement };
        self.commit(at, &conclusion, has_memberships, consequences)
    }
}
