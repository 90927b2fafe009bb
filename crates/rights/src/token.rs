//! API tokens, which read `inforce_ID_SECRET`. Only the secret's hash enters the log.
//!
//! The id is the position that the token was issued at. So a node can tell a wrong token from one
//! that it has not heard of yet, without asking anybody.

use inforce_protocol::Position;

/// Lets a scanner recognize a token that has leaked.
const PREFIX: &str = "inforce_";

/// The secret part of a token that is about to be issued.
pub struct ApiSecret(String);

impl ApiSecret {
    /// 256 random bits, which is why a fast hash is enough.
    pub fn random() -> Self {
        Self(format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>()))
    }

    /// What the replicated state keeps.
    pub fn hash(&self) -> [u8; 32] {
        blake3::hash(self.0.as_bytes()).into()
    }

    /// The token, now that it has been issued at `id`.
    pub fn into_token(self, id: Position) -> String {
        format!("{PREFIX}{id}_{}", self.0)
    }
}

/// A bearer token that has the form of an API token.
pub struct Presented {
    /// The position that it claims to have been issued at.
    pub id: Position,
    pub(crate) hash: blake3::Hash,
}

impl Presented {
    /// Reads `token`, if it has the form.
    pub fn parse(token: &str) -> Option<Self> {
        let (id, secret) = token.strip_prefix(PREFIX)?.split_once('_')?;
        Some(Self { id: Position(id.parse().ok()?), hash: blake3::hash(secret.as_bytes()) })
    }
}
