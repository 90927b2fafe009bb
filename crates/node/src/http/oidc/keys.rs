//! Which of a provider's published keys can verify a token.

use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{AlgorithmFamily, DecodingKey};
use serde_json::Value;

const ED25519_KEY_BYTES: usize = 32;

/// How the names begin of the algorithms that encrypt to a public key (RFC 7518, section 4.1).
const ENCRYPTING: [&str; 3] = ["RSA1_5", "RSA-OAEP", "ECDH-"];

/// The members of a public key that are in base64.
const ENCODED: [&str; 4] = ["n", "e", "x", "y"];

/// A published key with its id, if tokens can be verified with it.
pub(super) fn usable_key(mut published: Value) -> Option<(Option<String>, DecodingKey)> {
    // Some providers pad these, which the library refuses.
    for member in ENCODED {
        if let Some(Value::String(text)) = published.get_mut(member) {
            text.truncate(text.trim_end_matches('=').len());
        }
    }
    let published = Some(published).filter(is_for_signatures)?;
    let jwk: Jwk = serde_json::from_value(published).ok()?;
    let key = DecodingKey::from_jwk(&jwk).ok()?;
    // The library panics on a shorter one, when a token names it.
    let is_whole = key.family() != AlgorithmFamily::Ed
        || key.try_get_as_bytes().is_ok_and(|it| it.len() == ED25519_KEY_BYTES);
    is_whole.then_some((jwk.common.key_id, key))
}

/// A key has three ways to say what it is for, and need use none. The private half of one for
/// encryption is often guarded less, and whatever decrypts with it may be led to sign.
fn is_for_signatures(key: &Value) -> bool {
    let is_signing = |operation: &Value| operation == "verify" || operation == "sign";
    let algorithm = key["alg"].as_str().unwrap_or_default();
    key["use"].as_str().is_none_or(|it| it == "sig")
        && key["key_ops"].as_array().is_none_or(|it| it.iter().any(is_signing))
        && !ENCRYPTING.iter().any(|it| algorithm.starts_with(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ed25519_key_that_is_too_short_is_left_out() {
        let key = |x: String| serde_json::json!({"kty": "OKP", "crv": "Ed25519", "x": x});
        assert!(usable_key(key("A".repeat(43))).is_some());
        assert!(usable_key(key("A".repeat(42))).is_none());
    }
}
