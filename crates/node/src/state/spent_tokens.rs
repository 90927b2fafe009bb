//! The enrolment tokens that have been used, so that each works once, whichever node is asked.

use inforce_enrol::Token;
use inforce_rights::Refusal;
use serde::{Deserialize, Serialize};

/// About 80 bytes each, in every snapshot.
const MAX_SPENT: usize = 100_000;

/// A day longer than any token lasts, for a node whose clock is behind.
const KEPT_MS: u64 = Token::MAX_LIFETIME.as_millis() as u64 + 86_400_000;

/// For each token's id, the key that it was spent on, and when.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SpentTokens(imbl::OrdMap<String, (String, u64)>);

impl SpentTokens {
    /// The same key again is a server that lost the reply. A certificate for that key is of no use
    /// to anybody else.
    pub(crate) fn spend(&mut self, token: &str, key: &str, now_ms: u64) -> Result<(), Refusal> {
        if let Some((first, _)) = self.0.get(token) {
            let why = "this token has been used already. If not by you, revoke the server";
            return (first == key).then_some(()).ok_or_else(|| Refusal::Invalid(why.to_owned()));
        }
        // Only when full, since to a clock that is ahead every token looks expired.
        if self.0.len() == MAX_SPENT {
            let spent = std::mem::take(&mut self.0).into_iter();
            self.0 = spent.filter(|(_, (_, spent_ms))| spent_ms + KEPT_MS > now_ms).collect();
        }
        if self.0.len() == MAX_SPENT {
            return Err(Refusal::Invalid(format!("{MAX_SPENT} enrolments in 8 days are the most")));
        }
        self.0.insert(token.to_owned(), (key.to_owned(), now_ms));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_list_forgets_only_tokens_that_have_expired() {
        let mut spent = SpentTokens::default();
        for token in 0..MAX_SPENT as u64 {
            spent.spend(&token.to_string(), "first", token).unwrap();
        }
        spent.spend("new", "first", KEPT_MS - 1).unwrap_err();
        spent.spend("new", "first", KEPT_MS).unwrap();
        spent.spend("1", "second", KEPT_MS).unwrap_err();
        spent.spend("1", "first", KEPT_MS).unwrap();
    }
}
