//! An enrolment token: a whole directory of credentials, on one line.

use std::path::Path;
use std::str::FromStr;
use std::time::Duration;
use std::{fs, io};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use inforce_link::{
    AuthorityError, CA_FILE, CERT_FILE, Credentials, Generation, Issuer, KEY_FILE, new_key,
};
use inforce_protocol::{CacheName, Position};
use serde::{Deserialize, Serialize};

/// Lets a scanner recognize a token that has leaked.
const PREFIX: &str = "inforce_enrol_";

/// Lets one server get its first certificate. It has no `Debug`, so that it cannot end up in a log.
#[derive(Serialize, Deserialize)]
pub struct Token {
    /// The only authorities whose nodes the server will talk to.
    pub(crate) authorities: String,
    chain: String,
    key: String,
}

/// Text that is not a whole token.
#[derive(Debug, thiserror::Error)]
#[error("that is no enrolment token, or only part of one: `inforce cert tokens` makes them")]
pub struct BadToken;

impl Token {
    /// The longest that a token can last, and so how long a used one must be remembered.
    pub const MAX_LIFETIME: Duration = Duration::from_hours(7 * 24);

    /// Makes a token for each of `servers`, with the issuer of `node`, for the entry at `issued_at`.
    pub fn mint(
        node: &Credentials,
        servers: impl Iterator<Item = (CacheName, Generation)>,
        issued_at: Position,
        may_hold: bool,
        lifetime: Duration,
    ) -> Result<Vec<Self>, AuthorityError> {
        let issuer = Issuer::of(node)?;
        let file = node.dir().join(CA_FILE);
        let authorities = fs::read_to_string(&file).map_err(|it| AuthorityError::File(file, it))?;
        let mint = |server| {
            let key = new_key()?;
            let chain = issuer.sign_token(
                server,
                issued_at,
                may_hold,
                &key,
                lifetime.min(Self::MAX_LIFETIME),
            )?;
            Ok(Self { authorities: authorities.clone(), chain, key: key.serialize_pem() })
        };
        servers.map(mint).collect()
    }

    /// The secret text.
    pub fn encode(&self) -> String {
        let bytes = postcard::to_stdvec(self).expect("a token is plain text");
        format!("{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }

    /// Lays the token out in `dir`, as a member's credentials.
    pub fn unpack(&self, dir: &Path) -> io::Result<()> {
        let files = [(CA_FILE, &self.authorities), (CERT_FILE, &self.chain), (KEY_FILE, &self.key)];
        files.iter().try_for_each(|(name, text)| inforce_files::write(&dir.join(name), text))
    }
}

impl FromStr for Token {
    type Err = BadToken;

    fn from_str(text: &str) -> Result<Self, BadToken> {
        let encoded = text.trim().strip_prefix(PREFIX).ok_or(BadToken)?;
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(encoded).map_err(|_| BadToken)?;
        postcard::from_bytes(&bytes).map_err(|_| BadToken)
    }
}
