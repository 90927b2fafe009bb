//! Why a check gave no answer, in terms that every language can turn into its own errors.

use std::any::Any;

use inforce_worker::{Cache, CheckError, MAX_NAME_BYTES, Unanswerable};

/// What a caller can do about a failure. The numbers are those of `inforce_status` in C.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The cache cannot prove that it is current. Try again, here or on another server.
    NotCurrent = 1,
    /// A name, a token or a setting is malformed. Asking again will not help.
    BadArgument = 2,
    /// The store has no answer to the question. Asking again will not help.
    Unanswerable = 3,
    /// A bug in this library.
    Internal = 4,
}

impl Kind {
    /// What the class of this failure is called in Python and JavaScript.
    pub fn class(self) -> &'static str {
        match self {
            Self::NotCurrent => "NotCurrent",
            Self::BadArgument => "BadArgument",
            Self::Unanswerable => "Unanswerable",
            Self::Internal => "InforceError",
        }
    }
}

/// Why a check was neither allowed nor denied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// What a caller can do about it.
    pub kind: Kind,
    /// A stable error code.
    pub reason: &'static str,
    /// A human-readable description.
    pub message: String,
}

impl Failure {
    /// A string that is too long to be a name, or is not Unicode.
    #[cold]
    pub fn bad_name() -> Self {
        let message = format!("a name must be 1 to {MAX_NAME_BYTES} bytes of UTF-8 with no NUL");
        Self { kind: Kind::BadArgument, reason: "bad_name", message }
    }

    /// A string that no write returned.
    #[cold]
    pub fn bad_token() -> Self {
        let message = "not a version token: pass the token of a write's receipt unchanged".into();
        Self { kind: Kind::BadArgument, reason: "bad_token", message }
    }

    pub(crate) fn panicked(panic: &(dyn Any + Send)) -> Self {
        let formatted = panic.downcast_ref::<String>().map(String::as_str);
        let words = formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic");
        let message = format!("a bug in inforce: {words}");
        Self { kind: Kind::Internal, reason: "internal", message }
    }

    /// A handle's setting that cannot be used.
    pub fn bad_setting(why: impl ToString) -> Self {
        Self { kind: Kind::BadArgument, reason: "bad_setting", message: why.to_string() }
    }

    #[cold]
    pub(crate) fn of(cache: &Cache, error: CheckError) -> Self {
        let (kind, reason, message) = match error {
            CheckError::NotCurrent(refusal) => {
                (Kind::NotCurrent, refusal.code(), format!("refused: {}", cache.explain(refusal)))
            }
            CheckError::BadName(_) => (Kind::BadArgument, "bad_name", error.to_string()),
            CheckError::Unanswerable(why @ Unanswerable::Malformed(_)) => {
                (Kind::BadArgument, why.code(), why.to_string())
            }
            CheckError::Unanswerable(why) => (Kind::Unanswerable, why.code(), why.to_string()),
        };
        Self { kind, reason, message }
    }
}
