//! How a command fails: what it prints, what it advises, and its exit code.

use std::io;
use std::process::ExitCode;

use inforce_api::{Outcome, ProblemKind, client};
use serde_json::json;

use crate::output::{Output, warn};
use crate::stderr;

/// Bad usage or bad input. Trying again will not help.
pub(crate) const USAGE: u8 = 2;
/// A removal or a lock-out is in force, but access remains, or nothing has verified that none does.
pub(crate) const NOT_VERIFIED: u8 = 3;
/// `EX_TEMPFAIL`: refused or unavailable. Trying again may help.
pub(crate) const TRY_AGAIN: u8 = 75;

/// The context of an error that is the fault of what the command was given.
#[derive(Debug, thiserror::Error)]
#[error("bad input")]
pub(crate) struct BadInput;

/// The context of an error that stopped a command of many requests, some of which may be in force.
/// What the last was told is then not true of the command.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Unfinished(pub(crate) String);

/// Prints `error` and returns the exit code that goes with it.
pub(crate) fn report(error: &anyhow::Error, output: Output) -> ExitCode {
    if error.downcast_ref().is_some_and(|e: &io::Error| e.kind() == io::ErrorKind::BrokenPipe) {
        // Whoever was reading, such as `head`, has seen enough.
        return ExitCode::FAILURE;
    }
    stderr::make_room();
    let call = error.downcast_ref::<client::Error>();
    let is_unfinished = error.is::<Unfinished>();
    let advice = call.filter(|e| !is_unfinished || e.is_retryable()).and_then(advice);
    match output {
        Output::Text => {
            warn(format_args!("error: {}", describe(error)));
            advice.inspect(|advice| warn(advice));
        }
        Output::Json => {
            let kind = call.and_then(|e| e.kind());
            let may_have_changed = is_unfinished || kind == Some(ProblemKind::IdReused);
            let outcome = call.map(|e| e.outcome());
            let outcome = outcome.filter(|&it| it == Outcome::Unknown || !may_have_changed);
            let error = describe(error);
            warn(json!({"error": error, "type": kind, "outcome": outcome}));
        }
    }
    let bad_request = |kind| matches!(kind, ProblemKind::BadRequest | ProblemKind::TooLarge);
    match call {
        Some(call) if call.is_retryable() || call.outcome() == Outcome::Unknown => TRY_AGAIN.into(),
        _ if is_unfinished => ExitCode::FAILURE,
        Some(call) if call.kind().is_some_and(bad_request) => USAGE.into(),
        _ if error.is::<BadInput>() => USAGE.into(),
        _ => ExitCode::FAILURE,
    }
}

/// The error and its causes, each once: a message that is also logged alone ends with its cause.
fn describe(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    causes.fold(error.to_string(), |text, cause| {
        if text.ends_with(&cause) { text } else { format!("{text}: {cause}") }
    })
}

fn advice(error: &client::Error) -> Option<&'static str> {
    Some(match error.kind() {
        None => "Is the cluster running, at these addresses? `inforce doctor` looks into it.",
        Some(ProblemKind::Unavailable) => "`inforce status` shows which nodes are down.",
        Some(ProblemKind::Unauthenticated) => "Check --token-file, or INFORCE_TOKEN.",
        Some(ProblemKind::Forbidden) => "`inforce admin whoami` shows your rights.",
        Some(ProblemKind::IdReused) => {
            "`inforce audit` shows what it did. A different change needs a new id."
        }
        Some(ProblemKind::UnknownSubject) => "If you mean it, add --allow-unknown, under a new id.",
        Some(ProblemKind::LiftsLockout) => "If you mean it, add --lift-lockout, under a new id.",
        Some(_) => return None,
    })
}
