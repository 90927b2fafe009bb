//! What a token must say, and must not, to stand for an administrator.

use inforce_api::Name;
use inforce_rights::{Actor, Credential};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, Header, TokenData, Validation};
use serde_json::Value;

use super::ProviderConfig;

/// The claims in which providers say what a token is for, [`folded`]. No standard names one.
const KIND_CLAIMS: [&str; 5] = ["typ", "type", "tokenname", "tokentype", "tokenuse"];

/// Why a token that the provider has signed is refused. It names claims, and quotes none.
#[derive(Debug, thiserror::Error)]
pub(super) enum Flaw {
    #[error("its `iss` is not {0:?}")]
    Issuer(String),
    #[error("its `aud` does not include {0:?}")]
    Audience(String),
    #[error("its `exp` has passed")]
    Expired,
    #[error("its `nbf` has yet to come")]
    Early,
    #[error("its `{0}` is missing or unusable")]
    Claim(String),
    #[error(
        "it does not say `email_verified: true`; if the provider never does, give the nodes \
         another --oidc-name-claim"
    )]
    UnverifiedEmail,
    #[error("it is an ID token: send an access token")]
    IdToken,
    #[error("it names another purpose: send an access token")]
    OtherKind,
    #[error("its `cnf` binds it to a key, and only bearer tokens are accepted")]
    Bound,
}

/// The bearer of `token`, or what is wrong with its claims. `None` unless `key` has signed it.
pub(super) fn verify(
    config: &ProviderConfig,
    token: &str,
    key: &DecodingKey,
    algorithm: Algorithm,
) -> Option<Result<Actor, Flaw>> {
    let mut rules = Validation::new(algorithm);
    rules.set_issuer(&[&config.issuer]);
    rules.set_audience(&[&config.audience]);
    rules.set_required_spec_claims(&["iss", "aud", "exp"]);
    rules.validate_nbf = true;
    // The library looks at no claim until the signature has passed.
    let flaw = match jsonwebtoken::decode(token, key, &rules).map_err(|it| it.into_kind()) {
        Ok(signed) => return Some(bearer(config, &signed)),
        Err(ErrorKind::InvalidIssuer) => Flaw::Issuer(config.issuer.clone()),
        Err(ErrorKind::InvalidAudience) => Flaw::Audience(config.audience.clone()),
        Err(ErrorKind::ExpiredSignature) => Flaw::Expired,
        Err(ErrorKind::ImmatureSignature) => Flaw::Early,
        Err(ErrorKind::MissingRequiredClaim(it) | ErrorKind::InvalidClaimFormat(it)) => {
            Flaw::Claim(it)
        }
        Err(_) => return None,
    };
    Some(Err(flaw))
}

/// The expiry goes into the credential, to be judged again at each use.
fn bearer(config: &ProviderConfig, signed: &TokenData<Value>) -> Result<Actor, Flaw> {
    let TokenData { header, claims } = signed;
    // RFC 7800: whoever issued it counts on a copy being useless without the key.
    if !claims["cnf"].is_null() {
        return Err(Flaw::Bound);
    }
    if is_id_token(header, claims, &config.audience) {
        return Err(Flaw::IdToken);
    }
    if names_another_kind(header, claims) {
        return Err(Flaw::OtherKind);
    }
    let name = claims[&config.name_claim].as_str().and_then(|it| Name::new(it).ok());
    let name = name.ok_or_else(|| Flaw::Claim(config.name_claim.clone()))?;
    // Some providers spell it as a string.
    let is_verified = claims["email_verified"] == true || claims["email_verified"] == "true";
    if config.name_claim == "email" && !is_verified {
        return Err(Flaw::UnverifiedEmail);
    }
    let expiry = claims["exp"].as_f64().ok_or_else(|| Flaw::Claim("exp".to_owned()))?;
    let expires_unix_ms = (expiry * 1_000.0) as u64;
    Ok(Actor { name, credential: Credential::Provider { expires_unix_ms } })
}

/// Whether a token says that it is for something else than calling an API.
fn names_another_kind(header: &Header, claims: &Value) -> bool {
    let all = claims.as_object().into_iter().flatten();
    let named = all.filter(|(name, _)| KIND_CLAIMS.contains(&folded(name).as_str()));
    let mut kinds = named.filter_map(|(_, kind)| kind.as_str()).chain(header.typ.as_deref());
    let is_other = |kind: String| match kind.strip_suffix("+jwt") {
        // RFC 8725, section 3.11.
        Some(kind) => !kind.ends_with("at") && !kind.contains("access"),
        None => ["id", "logout", "offline", "refresh"].contains(&kind.trim_end_matches("token")),
    };
    // A logout token need have no type, but always has its events.
    claims["events"].is_object() || kinds.any(|kind| is_other(folded(kind)))
}

/// The same for `refresh_token`, `refresh-token` and `RefreshToken`.
fn folded(word: &str) -> String {
    word.to_lowercase().replace(['_', '-'], "")
}

/// An ID token tells an application who signed in. It is passed around as no secret, and is no
/// leave to call an API. Few providers mark access tokens as RFC 9068 asks, so this goes by the signs.
fn is_id_token(header: &Header, claims: &Value, audience: &str) -> bool {
    let has_any = |names: &[&str]| names.iter().any(|name| !claims[name].is_null());
    let says_access = has_any(&["scope", "scp"])
        || header.typ.as_deref().is_some_and(|kind| kind.to_ascii_lowercase().ends_with("at+jwt"));
    // An ID token's audience is the client that it was issued to.
    let looks_like_id = has_any(&["nonce"]) || claims["azp"] == audience;
    has_any(&["at_hash", "c_hash"]) || (looks_like_id && !says_access)
}
