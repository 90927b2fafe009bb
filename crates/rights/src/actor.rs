//! Who sent a request, what it needs, and why it can be refused.

use inforce_api::{AuditOutcome, Name, Problem, ProblemKind, Rights};
use inforce_protocol::Position;
use serde::{Deserialize, Serialize};

/// The holder of the nodes' token file. No administrator can have this name.
pub const ROOT_ACTOR: &str = "root";

/// The actor of expiries in the audit trail. No administrator can have this name either.
pub const EXPIRY_ACTOR: &str = "inforce";

/// Someone who has proved their name. That alone gives them no right.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Actor {
    /// Who.
    pub name: Name,
    /// How they proved it.
    pub credential: Credential,
}

impl Actor {
    /// The holder of the nodes' token file, who has every right and cannot be dismissed.
    pub fn root() -> Self {
        Self { name: Name::new(ROOT_ACTOR).expect("it is a name"), credential: Credential::Root }
    }
}

/// As much of a proof as the log needs to tell whether it still holds. It is no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Credential {
    /// The token in the nodes' token file.
    Root,
    /// The API token that was issued at this position.
    Token(Position),
    /// A token that the identity provider signed.
    Provider {
        /// When it expires.
        expires_unix_ms: u64,
    },
}

/// The right that a request needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// None, beyond being an administrator.
    Nothing,
    /// `read`.
    Read,
    /// `read` or `own_stores`. What is read must then be [confined](Rights::confinement).
    ReadOwn,
    /// `change`, `change_under` or `own_stores`. Whether that covers a write is for its position to tell.
    Change,
    /// `operate`.
    Operate,
    /// `provision`.
    Provision,
}

impl Need {
    /// Whether `rights` meet it.
    pub fn check(self, rights: &Rights) -> Result<(), Refusal> {
        let (met, right) = match self {
            Self::Nothing => return Ok(()),
            Self::Read => (rights.read, "read"),
            Self::ReadOwn => (rights.read || !rights.own_stores.is_empty(), "read"),
            Self::Change => (rights.change || rights.has_scope(), "change"),
            Self::Operate => (rights.operate, "operate"),
            Self::Provision => (rights.provision, "provision"),
        };
        if met { Ok(()) } else { Err(Refusal::Lacks(right.to_owned())) }
    }
}

/// Why a request was refused. It changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Which of these it is, is not for a stranger to learn.
    #[error("the token is wrong, expired or revoked")]
    BadToken,
    /// The identity provider knows them, but they are no administrator.
    #[error("{0:?} is not an administrator")]
    Stranger(String),
    /// They lack this right.
    #[error("this needs the right `{0}`")]
    Lacks(String),
    /// The write reaches beyond their `change_under`.
    #[error("{0} is not within the resources that you may change")]
    OutOfScope(String),
    /// The administrator or token that the request names is not there.
    #[error("there is no such {0}")]
    NoSuch(String),
    /// The id was used before.
    #[error("this id was used before, for another change")]
    IdReused,
    /// The request breaks a rule about administrators or their tokens.
    #[error("{0}")]
    Invalid(String),
    /// They, or a group that they are in, are suspended.
    #[error("{0:?} is locked out, and so has no rights")]
    LockedOut(String),
    /// Whoever issued a token has seen it, and so must not regain rights through it.
    #[error("this token was issued by {0:?}, who is locked out or has lost the right `operate`")]
    Issuer(String),
    /// No right is enough.
    #[error("this needs the root token")]
    RootOnly,
    /// The cluster that is restored from this one will take the request.
    #[error("the cluster is sealed, and accepts no change")]
    Sealed,
    /// A review takes a second person.
    #[error("nobody may review their own emergency access, even with a token that they issued")]
    OwnAccess,
    /// They may break the glass, but that would not give them the access.
    #[error("the glass was not broken, and nothing changed: {0}")]
    OpensNothing(String),
    /// The state or the list of revoked certificates is full, or their share of it is used up.
    #[error("{0}")]
    NoRoom(String),
    /// It may repeat an attempt that applied, and nothing can tell any more.
    #[error("this attempt was held up for so long that its id may have been forgotten")]
    HeldUp,
    /// A restore may have brought back an administrator who had been dismissed (H2).
    #[error("the cluster is held after a restore: until it is released, only root may do this")]
    Held,
    /// They could be any user of the directory, and one has left, or they ask to change the directory.
    #[error(
        "{0:?} is locked out, since nothing says which user of the directory they are: an operator \
         must appoint them again, with all their rights and --user or --outside-directory"
    )]
    Unidentified(String),
    /// The change at this index could lock an identity provider out.
    #[error("change {0} could stop an identity provider, so it needs the right `operate`")]
    StopsProvider(usize),
    /// It would stop with its issuer, who has seen it, and with it all deactivations.
    #[error("only the root token may issue a token to a holder of the right `provision`")]
    ProvidersToken,
    /// A minority's wrong clocks could prolong a token or an emergency access, or let a trim through.
    #[error("this needs the time, and too few of the nodes' clocks agree on it")]
    NoTime,
}

impl Refusal {
    /// How the audit trail records it.
    pub fn outcome(&self) -> AuditOutcome {
        match self.kind() {
            ProblemKind::Unauthenticated | ProblemKind::Forbidden => AuditOutcome::Forbidden,
            _ => AuditOutcome::Rejected,
        }
    }

    fn kind(&self) -> ProblemKind {
        match self {
            Self::BadToken => ProblemKind::Unauthenticated,
            Self::Stranger(_) | Self::Lacks(_) | Self::OutOfScope(_) => ProblemKind::Forbidden,
            Self::LockedOut(_) | Self::Issuer(_) | Self::RootOnly => ProblemKind::Forbidden,
            Self::Unidentified(_) | Self::StopsProvider(_) => ProblemKind::Forbidden,
            Self::ProvidersToken => ProblemKind::Forbidden,
            Self::OwnAccess | Self::OpensNothing(_) => ProblemKind::Forbidden,
            Self::NoRoom(_) => ProblemKind::NoRoom,
            Self::Sealed | Self::Held | Self::HeldUp | Self::NoTime => ProblemKind::Unavailable,
            Self::NoSuch(_) => ProblemKind::NotFound,
            Self::IdReused => ProblemKind::IdReused,
            Self::Invalid(_) => ProblemKind::BadRequest,
        }
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::HeldUp => Self::unknown(refusal.kind(), refusal),
            _ => Self::new(refusal.kind(), refusal),
        }
    }
}
