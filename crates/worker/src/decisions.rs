//! What the decision log says about a check.

use std::path::PathBuf;

use inforce_decisions::DecisionLog;
use inforce_index::Question;

use crate::demand::{Answered, Via};
use crate::error::CheckError;

/// Names a directory for every handle's decision log, so that an operator can turn it on.
const VARIABLE: &str = "INFORCE_DECISION_LOG";

/// A decision log that takes checks.
pub struct Decisions(DecisionLog);

impl Decisions {
    /// A log in `directory`, which is made for the first check if need be.
    pub fn new(directory: PathBuf) -> Self {
        Self(DecisionLog::new(directory, "decisions"))
    }

    pub(crate) fn from_environment() -> Option<Self> {
        std::env::var_os(VARIABLE).filter(|it| !it.is_empty()).map(|it| Self::new(it.into()))
    }

    /// Adds a line for each question. A malformed name is no decision, and gets none.
    pub fn record(
        &self,
        event: &str,
        questions: &[Question],
        allowed: &[bool],
        outcome: &Result<Answered, CheckError>,
    ) {
        let outcome = match outcome {
            Ok(answered) => Ok(answered),
            Err(CheckError::NotCurrent(refusal)) => Err(("refused", refusal.code())),
            Err(CheckError::Unanswerable(why)) => Err(("error", why.code())),
            Err(CheckError::BadName(_)) => return,
        };
        for (&Question { subject, action, resource, scope }, &allowed) in
            questions.iter().zip(allowed)
        {
            self.0.record(event, |line| {
                line.text("subject", subject).text("action", action).text("resource", resource);
                if let Some(scope) = scope {
                    line.text("store", scope.store);
                    scope.model.inspect(|model| _ = line.text("model", model));
                }
                match outcome {
                    Ok(Answered { token, via }) => line
                        .text("decision", if allowed { "allow" } else { "deny" })
                        .number("position", token.position.0)
                        .text("via", if *via == Via::Neighbour { "neighbour" } else { "cache" }),
                    Err((decision, code)) => line.text("decision", decision).text("reason", code),
                };
            });
        }
    }

    /// How many lines this process has dropped.
    pub fn dropped(&self) -> u64 {
        self.0.dropped()
    }
}
