//! SCIM's error responses (RFC 7644 §3.12).

use inforce_api::{ADOPTABLE, MAX_CHANGES, Problem, ProblemKind};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// A request that changed nothing, unless it is a [`Problem`] whose outcome is unknown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The body is not what its method takes.
    #[error("{0}")]
    Syntax(String),
    /// The filter is malformed, or cannot be judged by what is kept.
    #[error(
        "a filter is malformed or too long, or compares what is not kept here; select members by `value` with `eq` or `ne`"
    )]
    Filter,
    /// The path of a patch is malformed, or names no attribute.
    #[error("a path is malformed, or names no attribute")]
    Path,
    /// A removal has no path, or a filter has nothing to replace.
    #[error("`remove` needs a path, and `replace` an item that its filter matches")]
    NoTarget,
    /// The value of this attribute is missing, too long or of the wrong type.
    #[error("the value of `{0}` is missing, too long or of the wrong type")]
    Value(String),
    /// A patch removes this attribute, which is required.
    #[error("`{0}` cannot be removed")]
    Required(String),
    /// Another resource has this value of an attribute that is unique.
    #[error("this `{0}` is taken")]
    Taken(String),
    /// The request would take more changes than one position may hold.
    #[error(
        "this takes over {MAX_CHANGES} changes or 64 MiB at once; remove members or grants first"
    )]
    TooMany,
    /// There is no such endpoint or resource.
    #[error("there is no such resource")]
    NotFound,
    /// What can go wrong with any request.
    #[error("{}", .0.detail)]
    Problem(#[from] Problem),
    /// The name is one of the administrators' groups.
    #[error(
        "{0:?} is an administrator's group; one can hand it over with `inforce join NAME {ADOPTABLE}`"
    )]
    NotHandedOver(String),
    /// A user's subject must be their `userName`, and one with a slash could pass for a group.
    #[error("a `userName` may not have a slash")]
    Slash,
    /// A member is named by something else than an id, so nobody would join, stay or leave.
    #[error("a member must be named by their `id`")]
    NoId,
    /// A patch edits a user's `groups`.
    #[error("`groups` is read-only; patch the group's `members` instead")]
    Groups,
    /// Applications would check the name without its spaces, which a deactivation would miss.
    #[error("a `userName` may not begin or end with a space")]
    Padded,
}

impl Error {
    /// The request would restore access that was removed after it arrived. The provider may retry.
    pub(crate) fn overtaken() -> Self {
        let detail = "this request was held up, and would undo a later one";
        Problem::new(ProblemKind::Unavailable, detail).into()
    }

    /// Its joins must wait for a store's copy of the memberships. The provider may retry.
    pub(crate) fn copying() -> Self {
        let detail = "memberships are being copied to a store; send this again";
        Problem::new(ProblemKind::Unavailable, detail).into()
    }

    /// A rename could not take a tuple along. It does not say which, since a provider may not read.
    pub(crate) fn unspellable() -> Self {
        let detail = "a tuple cannot move: its ids may not be `*`, or have a space, `#` or `:`";
        Problem::new(ProblemKind::Conflict, detail).into()
    }

    /// The HTTP status.
    pub fn status(&self) -> u16 {
        match self {
            Self::Problem(problem) => problem.status,
            Self::NotFound => 404,
            Self::Taken(_) | Self::NotHandedOver(_) => 409,
            _ => 400,
        }
    }

    /// The body of the reply.
    pub fn document(&self) -> Value {
        let mut document = json!({
            "schemas": ["urn:ietf:params:scim:api:messages:2.0:Error"],
            "status": self.status().to_string(),
            "detail": self.to_string(),
        });
        if let Some(scim_type) = self.scim_type() {
            document["scimType"] = scim_type.into();
        }
        document
    }

    fn scim_type(&self) -> Option<&'static str> {
        Some(match self {
            Self::Syntax(_) => "invalidSyntax",
            Self::Problem(problem) if problem.kind == ProblemKind::BadRequest => "invalidSyntax",
            Self::Filter => "invalidFilter",
            Self::Path => "invalidPath",
            Self::NoTarget => "noTarget",
            Self::Value(_) | Self::Slash | Self::Padded | Self::NoId => "invalidValue",
            Self::Required(_) | Self::Groups => "mutability",
            Self::Taken(_) | Self::NotHandedOver(_) => "uniqueness",
            Self::TooMany => "tooMany",
            Self::NotFound | Self::Problem(_) => return None,
        })
    }
}
