//! The node's failures, as the API reports them.

use inforce_api::{Problem, ProblemKind};
use inforce_log::ProposeError;

use crate::write::WriteError;

impl From<WriteError> for Problem {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Overloaded
            | WriteError::Overdrawn
            | WriteError::Rationed
            | WriteError::HeldBack => Self::new(ProblemKind::Overloaded, error),
            WriteError::OffTheRoster
            | WriteError::Returning
            | WriteError::JustFounded
            | WriteError::Paused
            | WriteError::Retired(_)
            | WriteError::Log(ProposeError::NotApplied) => {
                Self::new(ProblemKind::Unavailable, error)
            }
            WriteError::Log(ProposeError::Unknown) | WriteError::NotInForce(_) => {
                Self::unknown(ProblemKind::Unavailable, error)
            }
        }
    }
}

/// The problem with a read that could not be ordered after earlier writes. A read changes nothing.
pub(super) fn unavailable(error: impl ToString) -> Problem {
    Problem::new(ProblemKind::Unavailable, error)
}
