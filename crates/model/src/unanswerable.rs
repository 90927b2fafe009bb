//! Why a check under a model can have no answer, and the limits that it must stay within.

use crate::filter::{MAX_COLUMNS, MAX_IDS, MAX_READS};
use crate::{MAX_LINKS, Malformed, Parameter};

/// A check may not follow this many usersets and links in a row. It is OpenFGA's default too.
pub const MAX_DEPTH: u8 = 25;

/// Why a check under a model is neither allowed nor denied. Asking again will not help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages explain them")]
pub enum Unanswerable {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("there is no such store")]
    NoStore,
    #[error("several stores have that name; use an id, or delete the others")]
    AmbiguousStore,
    #[error(
        "the store has no such model, or it has been retired, or the store is still being copied"
    )]
    NoModel,
    #[error("the model does not define this relation for the object's type")]
    UnknownRelation,
    #[error("the model does not define the user's type, or the relation of its userset")]
    UnknownUser,
    #[error("the check goes over {MAX_DEPTH} tuples deep, or it or its call takes too much work")]
    TooComplex,
    #[error("a condition needs `{0}`, which neither the tuple's context nor the check's has")]
    MissingParameter(Parameter),
    #[error("the context's `{0}` is not of the type that a condition declares")]
    MistypedParameter(Parameter),
    #[error(
        "a tuple's context has `{0}`, which its condition no longer declares; write the tuple again"
    )]
    UndeclaredParameter(Parameter),
    #[error("a condition failed, as on a missing key, an overflow or a malformed argument")]
    ConditionFailed,
    #[error("there are over 100 contextual tuples, or the model would not admit one in a write")]
    InvalidTuple,
    #[error(
        "the check meets a condition, and this program was built without the feature `conditions`"
    )]
    NoConditions,
    #[error(
        "this depends on `{0}`, which the application supplies: give its link, or a column for each kind of its users"
    )]
    MissingLink(Parameter),
    #[error(
        "the link `{0}` is misspelled, or names a wildcard or what the model would not admit, or there are over {MAX_LINKS} links"
    )]
    InvalidLink(Parameter),
    #[error("this names a group outside the prefix to which the store is bound")]
    HiddenGroup,
    #[error("the column `{0}` {1}")]
    InvalidColumn(Parameter, ColumnFault),
    #[error(
        "the filter needs over {MAX_IDS} ids or {MAX_READS} reads, and none is cut short; a column for the rows' parent would shorten it"
    )]
    FilterTooLarge,
    #[error(
        "the question is outside this server's scope: ask a server that holds it, or widen the scope with `inforce cert scope`"
    )]
    OutOfScope,
}

/// What is wrong with a column of a filter's question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages explain them")]
pub enum ColumnFault {
    #[error(
        "must be one of at most {MAX_COLUMNS}, named by up to 63 letters, digits and underscores, and not `id`"
    )]
    Name,
    #[error(
        "must `link` a relation of its object that takes tuples, and that no contextual tuple has"
    )]
    Link,
    #[error("links a relation that admits a wildcard or demands a condition")]
    NotPlain,
    #[error(
        "needs as its `kind` one of the kinds of user that its relation admits, or for grants a prefix"
    )]
    Kind,
    #[error("must go `via` another column, which is not `many` and does not lead back to it")]
    Via,
    /// A neighbour says no more than this.
    #[error("does not fit the model")]
    Unknown,
}

impl Unanswerable {
    /// A stable error code, for metrics and for other languages.
    pub fn code(self) -> &'static str {
        match self {
            Self::Malformed(Malformed::User) => "malformed_user",
            Self::Malformed(Malformed::Relation) => "malformed_relation",
            Self::Malformed(Malformed::Object) => "malformed_object",
            Self::NoStore => "no_store",
            Self::AmbiguousStore => "ambiguous_store",
            Self::NoModel => "no_model",
            Self::UnknownRelation => "unknown_relation",
            Self::UnknownUser => "unknown_user",
            Self::TooComplex | Self::FilterTooLarge => "too_complex",
            Self::MissingParameter(_) => "missing_parameter",
            Self::MistypedParameter(_) => "mistyped_parameter",
            Self::UndeclaredParameter(_) => "undeclared_parameter",
            Self::ConditionFailed => "condition_failed",
            Self::InvalidTuple => "invalid_tuple",
            Self::NoConditions => "no_conditions",
            Self::HiddenGroup => "hidden_group",
            Self::MissingLink(_) => "missing_link",
            Self::InvalidLink(_) => "invalid_link",
            Self::InvalidColumn(..) => "invalid_column",
            Self::OutOfScope => "out_of_scope",
        }
    }

    /// Its code and, after a space, any parameter that it names.
    pub fn spelled(self) -> String {
        match self {
            Self::MissingParameter(it)
            | Self::MistypedParameter(it)
            | Self::MissingLink(it)
            | Self::InvalidLink(it)
            | Self::InvalidColumn(it, _)
            | Self::UndeclaredParameter(it) => {
                format!("{} {it}", self.code())
            }
            _ => self.code().to_owned(),
        }
    }

    /// The error that has this code, or is [`spelled`](Self::spelled) so.
    pub fn of_code(spelled: &str) -> Option<Self> {
        let (code, parameter) = spelled.split_once(' ').unwrap_or((spelled, ""));
        let all = [
            Self::Malformed(Malformed::User),
            Self::Malformed(Malformed::Relation),
            Self::Malformed(Malformed::Object),
            Self::NoStore,
            Self::AmbiguousStore,
            Self::NoModel,
            Self::UnknownRelation,
            Self::UnknownUser,
            Self::TooComplex,
            Self::MissingParameter(Parameter::new(parameter)),
            Self::MistypedParameter(Parameter::new(parameter)),
            Self::UndeclaredParameter(Parameter::new(parameter)),
            Self::ConditionFailed,
            Self::InvalidTuple,
            Self::NoConditions,
            Self::HiddenGroup,
            Self::MissingLink(Parameter::new(parameter)),
            Self::InvalidLink(Parameter::new(parameter)),
            Self::InvalidColumn(Parameter::new(parameter), ColumnFault::Unknown),
            Self::OutOfScope,
        ];
        all.into_iter().find(|it| it.code() == code)
    }
}
