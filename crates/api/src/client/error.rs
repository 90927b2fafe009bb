//! Why a call failed, and whether it may have changed something all the same.

use crate::{Outcome, Problem, ProblemKind};

/// Why a call failed. Ask [`outcome`](Self::outcome) before assuming that nothing changed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A node said what is wrong.
    #[error(transparent)]
    Problem(Problem),
    /// No connection could be made, so nothing was sent.
    #[error("no node could be reached")]
    Unreachable(#[source] reqwest::Error),
    /// The request may have been sent, but no reply came back whole.
    #[error("the node did not answer")]
    NoReply(#[source] reqwest::Error),
    /// The client's timeout expired while it waited for a reply.
    #[error("no node answered in time")]
    TimedOut,
}

impl Error {
    /// Whether a write may have been applied, by any of its attempts.
    pub fn outcome(&self) -> Outcome {
        match self {
            Self::Problem(problem) => problem.outcome,
            Self::Unreachable(_) => Outcome::NotApplied,
            Self::NoReply(_) | Self::TimedOut => Outcome::Unknown,
        }
    }

    /// What a node said is wrong, if one did.
    pub fn kind(&self) -> Option<ProblemKind> {
        match self {
            Self::Problem(problem) => Some(problem.kind),
            _ => None,
        }
    }

    /// Whether the very same request may succeed later, or on another node.
    pub fn is_retryable(&self) -> bool {
        self.kind().is_none_or(ProblemKind::is_retryable)
    }

    /// What a node said last, if this attempt got no reply: that tells more than a failed connection.
    pub(super) fn or_last_said(self, said: Option<Problem>) -> Self {
        match said {
            Some(said) if self.kind().is_none() => {
                let detail = format!("{} (a later attempt got no reply)", said.detail);
                Self::Problem(Problem { detail, ..said })
            }
            _ => self,
        }
    }

    /// This error as the last of several attempts, one of which may have been applied. Only what
    /// the log itself decided about the id settles that doubt.
    pub fn after_doubt(self) -> Self {
        match (self.kind(), self) {
            (Some(kind), settled) if is_remembered(kind) => settled,
            (_, Self::Problem(problem)) => {
                Self::Problem(Problem { outcome: Outcome::Unknown, ..problem })
            }
            (_, Self::Unreachable(error)) => Self::NoReply(error),
            (_, unknown) => unknown,
        }
    }
}

/// Whether every attempt under one id gets this refusal, so that none of them has applied the request.
fn is_remembered(kind: ProblemKind) -> bool {
    matches!(
        kind,
        ProblemKind::IdReused
            | ProblemKind::PreconditionFailed
            | ProblemKind::UnknownSubject
            | ProblemKind::LiftsLockout
            | ProblemKind::NotAGroup
            | ProblemKind::Conflict
            | ProblemKind::InvalidTuple
            | ProblemKind::InvalidModel
    )
}

impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        if error.is_connect() { Self::Unreachable(error) } else { Self::NoReply(error) }
    }
}

/// Settings that no client can be made from.
#[derive(Debug, thiserror::Error)]
pub enum BadConfig {
    /// The list of nodes is empty.
    #[error("give the URL of at least one node")]
    NoNodes,
    /// A node's address is not a URL.
    #[error("{0:?} is not a URL such as https://node-1.example:7400")]
    Url(String),
    /// Requests would go to the host's root, which behind a gateway could be another cluster.
    #[error("{0} must have no path and no query")]
    Path(String),
    /// The token would cross the network in the clear.
    #[error("{0} is not encrypted: use https, except on loopback")]
    Unencrypted(String),
    /// The token cannot be sent in a header.
    #[error("the token holds characters that no token has")]
    Token,
    /// The certificate authorities could not be loaded.
    #[error("cannot set up TLS")]
    Tls(#[from] reqwest::Error),
    /// The revocation lists that came with them could not.
    #[error("cannot use the list of revoked certificates: {0}")]
    Revocations(String),
}
