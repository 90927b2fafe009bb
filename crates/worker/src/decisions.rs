//! What the decision log says about a check or a plan.

use std::path::PathBuf;

use inforce_decisions::DecisionLog;
use inforce_index::{FilterQuestion, MAX_NAME_BYTES, Question};

use crate::demand::{Answered, Plan, Via};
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
        let Some(outcome) = reportable(outcome) else { return };
        for (&Question { subject, action, resource, scope }, &allowed) in
            questions.iter().zip(allowed)
        {
            self.0.record(event, |line| {
                line.text("subject", subject).text("action", action).text("resource", resource);
                if let Some(scope) = scope.filter(|it| it.parents().is_none()) {
                    line.text("store", scope.store);
                    scope.model.inspect(|model| _ = line.text("model", model));
                }
                match outcome {
                    Ok(Answered { token, via }) => line
                        .text("decision", if allowed { "allow" } else { "deny" })
                        .number("position", token.position.0)
                        .text("via", source(*via)),
                    Err((decision, code)) => line.text("decision", decision).text("reason", code),
                };
            });
        }
    }

    /// Adds a line for a plan. It says how many ids the filter has, but not which.
    pub fn record_plan(
        &self,
        event: &str,
        &FilterQuestion { subject, action, kind, scope, .. }: &FilterQuestion,
        outcome: &Result<Plan, CheckError>,
    ) {
        let Some(outcome) = reportable(outcome) else { return };
        self.0.record(event, |line| {
            line.text("subject", subject).text("action", action);
            line.text("type", &kind[..kind.floor_char_boundary(MAX_NAME_BYTES)]);
            if let Some(scope) = scope {
                line.text("store", scope.store);
                scope.model.inspect(|model| _ = line.text("model", model));
            }
            match outcome {
                Ok(Plan { filter, token, via }) => line
                    .text("decision", if filter.id_count() == 0 { "deny" } else { "filter" })
                    .number("ids", filter.id_count() as u64)
                    .number("position", token.position.0)
                    .text("via", source(*via)),
                Err((decision, code)) => line.text("decision", decision).text("reason", code),
            };
        });
    }

    /// How many lines this process has dropped.
    pub fn dropped(&self) -> u64 {
        self.0.dropped()
    }
}

/// The answer, or else the decision and the reason of its line, if it gets one.
fn reportable<T>(outcome: &Result<T, CheckError>) -> Option<Result<&T, (&str, &str)>> {
    match outcome {
        Ok(answer) => Some(Ok(answer)),
        Err(CheckError::NotCurrent(refusal)) => Some(Err(("refused", refusal.code()))),
        Err(CheckError::Unanswerable(why)) => Some(Err(("error", why.code()))),
        Err(CheckError::BadName(_)) => None,
    }
}

fn source(via: Via) -> &'static str {
    if via == Via::Neighbour { "neighbour" } else { "cache" }
}
